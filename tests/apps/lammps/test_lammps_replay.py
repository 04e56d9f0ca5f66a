"""A script goes on after LAMMPS has been upgraded, although its memory image no longer loads."""

import itertools
from unittest import mock

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build, image, program
from lockstep.apps.lammps.driver import replay, stepping
from tests.apps.lammps import comparing, styles

pytest.importorskip("lammps")

NOISY = styles.COMMON["averages"].replace("run 24", "fix noise all langevin 1 2 1 3\nrun 48")
TILTED = (
    NOISY.replace("block 0 3 0 3 0 3", "prism 0 3 0 3 0 3 1 0 0")
    .replace("bin/1d z lower 0.25 units reduced", "type")
    .replace("density/number ", "")
)
UPGRADED_AT = 3


@pytest.fixture
def run(tmp_path, monkeypatch):
    """Runs a script with another build from `UPGRADED_AT` on, which may draw with another seed."""

    def run(text, seed=3, **settings):
        def command(instance, text, *rest, real=image.Instance.command):
            real(instance, text.replace("langevin 1 2 1 3", f"langevin 1 2 1 {seed}"), *rest)

        script = tmp_path / "in.test"
        script.write_text(text)
        table = {"input": str(script), "timesteps_per_step": 12, "analysis": {"frame_every": 0}}
        results = differential.ThisProcess().results(build(table | settings))
        first = list(itertools.islice(results, UPGRADED_AT))
        monkeypatch.setattr(image.instance, "build_id", lambda: "another")
        monkeypatch.setattr(image.Instance, "command", command)
        return [*first, *results]

    return run


@pytest.mark.parametrize("text", [NOISY, TILTED], ids=["upright", "tilted"])
def test_a_replay_keeps_sums_noise_and_files_exact(text, run, tmp_path, capfd):
    results = run(text)
    expected = differential.unbroken(tmp_path / "in.test")
    assert differential.differences(expected, differential.joined(results)) == []
    assert not any("trajectory_changed" in each for each in results)
    assert capfd.readouterr().err.count("cannot load the snapshot of step 2") == 1


@pytest.mark.parametrize("text", [NOISY, TILTED], ids=["upright", "tilted"])
def test_a_replay_that_takes_another_trajectory_stops_the_run(text, run):
    with pytest.raises(lockstep.ProgramError, match=r"another trajectory.*replay_may_differ"):
        run(text, 4)


def test_a_replay_stops_within_a_minimisation(run, tmp_path, monkeypatch):
    monkeypatch.setattr(program, "_MINIMISED_PER_STEP", 0)
    results = run(NOISY.replace("run 48", "run 12\nmin_style sd\nminimize 0 0 40 999\nrun 9"))
    assert results[UPGRADED_AT - 1]["minimising"]
    expected = differential.unbroken(tmp_path / "in.test")
    assert differential.differences(expected, differential.joined(results)) == []


def test_another_trajectory_can_be_accepted_and_is_marked_in_its_first_step(run):
    results = run(NOISY, 4, replay_may_differ=True)
    assert [each["step"] for each in results if "trajectory_changed" in each] == [UPGRADED_AT]
    assert [each["timestep"] for each in results] == [12, 24, 36, 48, 60]


BEGINS_AGAIN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only the user's cache has its progress."
)


@pytest.mark.parametrize(
    ("damage", "home", "steps"),
    [(b"", "cache", 2), (b"rot", "cache", 4), pytest.param(b"", "other", 2, marks=BEGINS_AGAIN)],
)
def test_a_replay_that_was_cut_off_goes_on(damage, home, steps, run, tmp_path, monkeypatch):
    def take_step(*arguments, real=differential._take_step):
        if arguments[1] != UPGRADED_AT:
            return real(*arguments)
        with mock.patch.object(stepping, "_run_one_step", wraps=stepping._run_one_step) as done:
            done.side_effect = [mock.DEFAULT, mock.DEFAULT, InterruptedError]
            with pytest.raises(InterruptedError):
                real(*arguments)
            [kept] = (tmp_path / "cache").rglob("replay-*")
            with kept.open("r+b") as file:
                file.seek(5000)
                file.write(damage)
            done.reset_mock(side_effect=True)
            monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / home))
            blocks = real(*arguments)
        assert done.call_count == steps and not kept.exists()
        return blocks

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(replay, "_SAVE_EVERY_S", 0)
    monkeypatch.setattr(differential, "_take_step", take_step)
    found = differential.joined(run(NOISY))
    assert differential.differences(differential.unbroken(tmp_path / "in.test"), found) == []


def test_an_image_of_an_earlier_format_is_replayed_too(tmp_path, monkeypatch, capfd):
    (tmp_path / "in.test").write_text(NOISY)
    program = build({"input": str(tmp_path / "in.test"), "timesteps_per_step": 12})
    results = differential.ThisProcess().results(program)
    next(results)
    monkeypatch.setattr(stepping, "FORMAT", stepping.FORMAT + 1)
    assert [each["timestep"] for each in results] == [24, 36, 48, 60]
    assert "the replay has arrived" in capfd.readouterr().err


def test_a_script_that_is_extended_after_an_upgrade_closes_its_files_once(tmp_path, monkeypatch):
    def take_step(main, number, before, real=differential._take_step):
        if number == 1:
            monkeypatch.setattr(image.instance, "build_id", lambda: "another")
        return real(longer.simulate.main if number else short.simulate.main, number, before)

    script = f"{styles.NVE}; fix a all ave/time 1 5 5 c_thermo_temp file a.yaml; run 10"
    short = comparing.load(tmp_path, script)
    longer = comparing.load(tmp_path, f"{script}; run 10")
    monkeypatch.setattr(differential, "_take_step", take_step)
    found = differential.joined([*differential.ThisProcess().results(longer)])
    assert differential.differences(differential.unbroken(tmp_path / "in.test"), found) == []
