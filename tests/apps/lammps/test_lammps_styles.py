"""The evidence for tested.toml: each script, cut into steps, against an unbroken LAMMPS."""

import pytest

from benchmarks.lammps import differential
from lockstep.apps.lammps import commands, program, rehearsal
from tests.apps.lammps import styles
from tests.apps.lammps.keywords import IGNORED, KEYWORDS
from tests.apps.lammps.rarer_styles import RARER
from tests.apps.lammps.test_lammps_on_one_node import LIQUID

pytest.importorskip("lammps")

THREADED = styles.THREADED | KEYWORDS
SERIAL = styles.SERIAL | RARER


def write(folder, text):
    for name, content in (styles.FILES | {"in.test": text}).items():
        (folder / name).write_text(content)
    return folder / "in.test"


@pytest.mark.parametrize("name", THREADED | SERIAL)
def test_a_script_gives_what_an_unbroken_lammps_gives(name, machines, tmp_path, monkeypatch):
    path = write(tmp_path, (THREADED | SERIAL)[name])
    expected = differential.unbroken(path)
    results = machines.run(path, timesteps_per_step=10)
    assert len(results) >= 3
    # A timestep that tallies energies may round otherwise.
    assert differential.differences(expected, differential.joined(results), 1e-11) == []
    if name in THREADED:
        monkeypatch.setattr(program, "_ATOMS_PER_THREAD", 8)
        results = machines.run(path, cores=(4, 1, 3, 2), timesteps_per_step=10)
        assert [each["threads"] for each in results[:3]] == [4, 1, 3]
        assert differential.differences(expected, differential.joined(results), 1e-8) == []


@pytest.mark.parametrize("name", IGNORED)
def test_a_setting_that_threads_would_ignore_runs_on_one(name, machines, tmp_path, monkeypatch):
    monkeypatch.setattr(program, "_ATOMS_PER_THREAD", 8)
    path = write(tmp_path, IGNORED[name])
    found = differential.joined(machines.run(path, cores=[3], timesteps_per_step=10))
    assert differential.differences(differential.unbroken(path), found, 1e-11) == []


@pytest.mark.parametrize("command", ["run 3", "minimize 0 0 3 99"])
def test_a_run_within_every_goes_on_threads_as_on_one(command, machines, tmp_path):
    fixes = "fix hold all setforce 0 NULL NULL; thermo_style custom step time temp pe press"
    path = write(tmp_path, f'{LIQUID}; {fixes}; run 30 every 10 "{command}"'.replace("; ", "\n"))
    results = machines.run(path, cores=(3, 2), timesteps_per_step=10, threads=3)
    assert results[0]["threads"] == 3
    found = differential.joined(results)
    assert differential.differences(differential.unbroken(path), found, 1e-8) == []


def test_a_style_from_a_restart_file_counts_against_threads(machines, tmp_path, monkeypatch):
    monkeypatch.setattr(program, "_ATOMS_PER_THREAD", 8)
    first = write(tmp_path, styles.SERIAL["mie/cut"] + "write_restart s.bin\n")
    (tmp_path / "s.bin").write_bytes(differential.unbroken(first).files["s.bin"])
    [result] = machines.run(write(tmp_path, "read_restart s.bin\nrun 5"), cores=[3])
    assert result["threads"] == 1


def test_the_lists_hold_what_these_scripts_use_and_no_more(tmp_path):
    def features(scripts, kind="features"):
        request = rehearsal.Request(str(tmp_path / "in.test"), 10, None, [], 1 << 28)
        found = set()
        for text in scripts.values():
            write(tmp_path, text)
            found.update(getattr(rehearsal.survey_all(request, [{}])[0], kind))
        return found

    assert commands.listed("threaded") == features(THREADED)
    assert commands.listed("keywords") == features(THREADED, "keywords")


@pytest.mark.parametrize(
    "change",
    [("1.2 11", "1.2000001 11"), ("thermo 4", "thermo 3"), ("1 all atom 9", "1 all atom 5")],
)
def test_the_comparison_sees_a_difference(change, tmp_path):
    text = styles.SERIAL["binary dump"]
    outcomes = [
        differential.unbroken(write(tmp_path, each)) for each in (text, text.replace(*change))
    ]
    assert differential.differences(*outcomes, 1e-11)
