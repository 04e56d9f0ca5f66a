"""Steering as users do it: of a program of their own, of md and of scripts."""

import functools
import json
import math
from pathlib import Path

import pytest
from xxhash import xxh3_128_hexdigest

import lockstep
from lockstep.client.inline import inline_results
from lockstep.client.steering import change_of
from lockstep.output.folder import last_step, values_of
from lockstep.output.steering import read as read_steering
from lockstep.output.steering import write as write_steering
from lockstep.protocol.steering import Change, in_force, settings_of
from tests.client.test_shared_cluster import running
from tests.waiting import eventually

OWN = """
import os, time
import lockstep

@lockstep.task
def grow(x, partition):
    # Only one waits, or two could take all cores of a node from the analysis of earlier steps.
    while (x, partition) == (4, 0) and not os.path.exists({gate!r}):
        time.sleep(0.02)
    return x + 1

@lockstep.task
def scaled(x, factor):
    return {{"x": x * factor, "run_ended": x >= 12, "keep_snapshots": x in (1, 6, 7)}}

def analyse(step):
    step.publish_all(scaled(step.reduce(max, step.snapshot("x")), step.steering.get("factor", 1)))

def check(settings):
    if settings.keys() != {{"factor"}}:
        raise lockstep.ProgramError("only the factor can change")

program = lockstep.Program(
    start=lambda step: step.save("x", -1),
    simulate=lambda step: step.save("x", grow(step.previous("x"), step.partition)),
    analyse=analyse, check_steering=check, partitions=2, steps=100, keep_last=True,
    keep_on_request=3,
)
"""
MD = 'app = "md"\nsteps = 5\ntimesteps_per_step = 5\ninitial_temperature = 1\n'
MD += "lattice = {cells = 5, density = 0.8}\n"
SCRIPT = 'app = "lammps"\ninput = "in.melt"\ntimesteps_per_step = 5\n'
MELT = """lattice fcc 0.8442
region box block 0 5 0 5 0 5
create_box 1 box
create_atoms 1 box
mass 1 1
velocity all create 1 7
pair_style lj/cut 2.5
pair_coeff 1 1 1 1
fix 1 all nve
run 25
"""


def test_a_running_run_is_steered_and_ended_and_a_rerun_gives_its_bytes(tmp_path, cli):
    file, gate, out = tmp_path / "own.py", tmp_path / "gate", tmp_path / "out"
    file.write_text(OWN.format(gate=str(gate)))
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(file)
        eventually(lambda: run.status().record.published == 4)
        with pytest.raises(lockstep.ProgramError, match="only the factor"):
            run.steer({"facter": 2})
        with pytest.raises(lockstep.LockstepError, match="from steps 9 to 99, not 8"):
            run.steer({"factor": 2}, 8)
        assert not run.status().record.spec.steering
        cli("steer", run.id, "--reset", "factor", "--from-step", "14")
        assert run.steer({"factor": 10}) == 9
        run.resume(file)
        gate.touch()
        run.fetch(out, follow=True)
        assert [each["x"] for each in run] == [n * (10 if 9 <= n < 14 else 1) for n in range(17)]
    assert lockstep.kept_steps(out) == [0, 1, 4, 5, 6, 7, 16]
    cli("run", file, "--inline", "--out", tmp_path / "again", "--steering", out / "steering.json")
    assert lockstep.kept_steps(tmp_path / "again") == lockstep.kept_steps(out)
    for each in out, tmp_path / "again":
        assert [lockstep.read_snapshot(each, n).piece(1)["x"] for n in (4, 5, 6)] == [4, 5, 6]
    for name in ("results.jsonl", "steering.json"):
        assert (tmp_path / "again" / name).read_bytes() == (out / name).read_bytes()


def test_a_checkpoint_has_every_change_that_came_before_it(tmp_path, cli):
    file, gate, out = tmp_path / "own.py", tmp_path / "gate", tmp_path / "out"
    file.write_text(OWN.format(gate=str(gate)))
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(file)
        eventually(lambda: run.status().record.published == 4)
        run.steer({"factor": 10}, 12)
        run.pause(wait=False)
        gate.touch()
        assert run.checkpoint(tmp_path / "saved", out).name == "step-000008"
        cli("steer", out, "factor=2")
        assert read_steering(out / "steering.json") == run.status().record.spec.steering
        run.checkpoint(tmp_path / "saved", out)
        later = lockstep.connect().submit(checkpoint=tmp_path / "saved")
        assert [each["x"] for each in later] == [n * (2 if n < 12 else 10) for n in range(9, 17)]


def test_a_local_run_that_a_result_has_ended_goes_on_with_more_steps(tmp_path):
    file, out, shape = tmp_path / "own.py", tmp_path / "out", {"cores": 1, "virtual_cores": True}
    text = OWN.format(gate=str(tmp_path)).replace("x >= 12", "x == 2")
    for steps, last in (12, 6), (14, 13):
        file.write_text(text.replace("steps=100", f"steps={steps}"))
        lockstep.run(file, out=out, nodes=2, **shape).wait()
        assert last_step(out) == last


MINE = "def count(ids): return len(ids)\ndef spare(ids): return 1\n"
ADDED = """import dataclasses, numpy as np
@dataclasses.dataclass
class Unused: x: "int"
def height(positions): return positions[:, 2]
def heights(positions): return positions[:, 2].sum()
def lowest(positions): return np.min(positions[:, 2]) / {}
"""


def test_functions_are_added_to_a_running_run(tmp_path, cli, monkeypatch):
    monkeypatch.chdir(tmp_path)
    wait = "def gate(step):\n    while step == 1 and not os.path.exists({!r}): time.sleep(0.02)\n"
    Path("mine.py").write_text(f"import os, time\n{MINE}{wait.format(str(tmp_path / 'gate'))}")
    Path("new.py").write_text(ADDED.format("positions.size"))
    Path("broken.py").write_text("def f(velocitys): pass")
    table = "[analysis]\nwidth = 48\nheight = 48\nmeasure = ['mine.py:count', 'mine.py:gate']\n"
    Path("run.toml").write_text(MD.replace("steps = 5", "steps = 9\ngrid = [2, 1, 1]") + table)
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit("run.toml")
        eventually(lambda: run.status().record.published == 0)
        with pytest.raises(lockstep.ProgramError, match="velocitys"):
            run.steer({"measure": "broken.py:f"})
        for text, said in ("import new", "imports new.py"), ("input_file('x')", "names an input"):
            Path("broken.py").write_text(f"def f(ids):\n    {text}")
            with pytest.raises(lockstep.LockstepError, match=said):
                run.steer({"measure": "broken.py:f"})
        measures = "measure=['mine.py:count', 'mine.py:spare', 'new.py:lowest']"
        cli("steer", run.id, measures, "total=new.py:heights", "colour=new.py:height")
        Path("new.py").write_text(ADDED.format("int('zero')"))
        assert run.steer({"total": "new.py:heights"}, 7) == 7
        Path("new.py").write_text(ADDED.format(2))
        with pytest.raises(lockstep.LockstepError, match=r"another new\.py at step 7"):
            run.steer({"total": "new.py:heights"})
        Path("gate").touch()
        with pytest.raises(lockstep.RunFailed, match=r"(?s)new\.py, as steered.*int\('zero'\)"):
            run.wait()
        Path("new.py").write_text(ADDED.format(1))
        Path("run.toml").write_text(Path("run.toml").read_text() + "total = 'new.py:heights'")
        run.resume("run.toml")
        run.fetch("out", follow=True)
        lines = [*run]
        run.checkpoint("saved", "out")
        run.delete()
        Path("run.toml").write_text(Path("run.toml").read_text().replace("= 9", "= 10"))
        with pytest.raises(lockstep.LockstepError, match="may be another user's"):
            lockstep.connect().submit("run.toml", checkpoint="saved")
        trusted = {"checkpoint": "saved", "steering": "out/steering.json"}
        assert "lowest" in next(iter(lockstep.connect().submit("run.toml", **trusted)))
    assert [each.get("spare") for each in lines] == [None] * 5 + [1] * 4
    assert all(each["count"] == 500 for each in lines)
    for each in lines[5:]:
        lowest = each["colour_range"][0] / (1500 if each["step"] < 7 else 1)
        assert each["lowest"] == pytest.approx(lowest, abs=1e-2 * (each["step"] > 6) + 1e-5)
        assert each["heights"] == pytest.approx(500 * 4.27, rel=0.1)


def _write_job(steps, value):
    Path("mine.py").write_text(f"def value(ids): return {value}\n")
    table = "[analysis]\nwidth = 48\nheight = 48\nmeasure = 'mine.py:value'\n"
    Path("run.toml").write_text(MD.replace("steps = 5", f"steps = {steps}", 1) + table)


def test_a_resume_refuses_a_restored_file_whose_steered_text_would_run(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    refusal = functools.partial(pytest.raises, lockstep.LockstepError, match="another text of mine")
    _write_job(2, 1)
    with running(tmp_path / "state", 2):
        (run := lockstep.connect().submit("run.toml")).wait()
        _write_job(10_000, 1)
        run.resume("run.toml"), run.pause()
        _write_job(10_000, 2)
        steered = run.steer({"measure": "mine.py:value"})
        run.checkpoint("saved", "out")
        _write_job(steered + 1, 1)
        with refusal():
            run.resume("run.toml")
        with refusal():
            lockstep.connect().submit("run.toml", checkpoint="saved")
        _write_job(steered + 1, 2)
        run.resume("run.toml"), run.wait()
        _write_job(steered + 2, 1)
        with refusal():
            run.resume("run.toml")
        _write_job(steered + 2, "1  # As at first.")
        run.resume("run.toml")
        values = [each["value"] for each in run]
    assert (values[0], *values[steered:]) == (1, 2, 1)


def test_a_local_run_keeps_a_steered_text_if_it_is_given_again(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    _write_job(2, 2)
    Path("new.py").write_text("def more(ids): return 3")
    texts = {name: Path(name).read_text() for name in ("mine.py", "new.py")}
    _write_job(2, 1)
    own = {"mine.py": xxh3_128_hexdigest(Path("mine.py").read_bytes())}
    sent = {name: {"text": text, "replaces": own.get(name, "")} for name, text in texts.items()}
    write_steering(tmp_path, (change_of(1, {"total": "new.py:more", "sent_files": sent}),))
    start = functools.partial(lockstep.run, "run.toml", out="out", cores=1, virtual_cores=True)
    start(steering="steering.json").wait()
    _write_job(3, 1)
    with pytest.raises(lockstep.LockstepError, match=r"text of mine\.py.*by a comment"):
        start().wait()
    start(steering="steering.json").wait()
    _write_job(4, 2)
    Path("new.py").write_text("def more(ids): return 4")
    with pytest.raises(lockstep.LockstepError, match=r"text of new\.py.*in the program"):
        start().wait()
    lines = map(json.loads, Path("out/results.jsonl").read_text().splitlines())
    assert [each["value"] for each in lines] == [1, 2, 2]


def results(folder, head, table, *changes):
    (folder / "in.melt").write_text(MELT)
    (folder / "run.toml").write_text(f"{head}[analysis]\nwidth = 48\nheight = 48\n{table}")
    steering = tuple(change_of(*each) for each in changes)
    return [values_of(each) for each in inline_results(folder / "run.toml", steering)]


@pytest.mark.parametrize("head", [MD, SCRIPT + "ranks = 1\n"], ids=["md", "script"])
def test_a_steered_step_is_as_if_the_run_file_had_said_so(tmp_path, head):
    first = "camera.zoom = 2\ncolour = 'energy'\ncolour_range = [-7, -5]"
    change = {"camera": {"azimuth": 70}, "colour": "speed", "rdf_bins": 7}
    later = "camera = {zoom = 2, azimuth = 70}\ncolour = 'speed'\nrdf_bins = 7"
    change, later = change | {"colour_range": [0, 3]}, later + "\ncolour_range = [0, 3]"
    steered = results(tmp_path, head, first, (2, change))
    plain = results(tmp_path, head, first)[:2] + results(tmp_path, head, later)[2:]
    for name in ("frame", "rdf", "msd"):
        assert [each[name] for each in steered] == [each[name] for each in plain]


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"color": "type"}, "did you mean 'colour'"),
        ({"camera": {"elevation": 100}}, "camera.elevation"),
        ({"rdf_distance": 1000}, "shortest side"),
        ({"colour": "von_mises"}, "no virials"),
        ({"msd": False}, "from the run's start"),
        ({"measure": "mine.py:count"}, "has no file mine.py"),
    ],
)
def test_what_md_cannot_honour_is_refused(tmp_path, change, reason):
    with pytest.raises(lockstep.ProgramError, match=reason):
        results(tmp_path, MD, "", (4, change))


VIEWS = "views.top.colour_range = [-7, -6]\nviews.side = {}\ncolour = 'energy'"


@pytest.mark.parametrize(
    ("table", "changes", "later"),
    [
        ("", [{"show": {"y": [0, 2]}}, {"show": {"x": [2, math.inf]}}], "show.x = [2, inf]"),
        ("", [{"show": {"x": [0, 2], "y": [0, 2]}}, {"show": {"y": None}}], "show.x = [0, 2]"),
        ("", [{"colour_range": [8, 9]}, {"colour": "speed"}], "colour = 'speed'"),
        (
            "show.x = [2, inf]",
            [{"camera": {"zoom": 2}}, {"camera": {"azimuth": 70}}],
            "show.x = [2, inf]\ncamera = {zoom = 2, azimuth = 70}",
        ),
        (
            VIEWS,
            [{"views": {}}, {"views": {"new": {"width": 32}}}],
            "colour = 'energy'\nviews.new.width = 32",
        ),
        (VIEWS, [{"colour": "speed"}], "colour = 'speed'\nviews = {top = {}, side = {}}"),
    ],
)
def test_so_is_one_after_several_changes(tmp_path, table, changes, later):
    assert results(tmp_path, MD, table, *((0, each) for each in changes)) == results(
        tmp_path, MD, later
    )


def test_changes_that_are_planned_after_a_steer_of_a_stopped_run_keep_their_steps():
    steering = (change_of(15, {"k": "older"}), Change(11, '{"k":"newer"}', overrides_to=15))
    steering += tuple(change_of(step, {"k": step}) for step in (15, 14, 12, 17, 10))
    values = [settings_of(in_force(steering, step))["k"] for step in range(10, 18)]
    assert values == [10, "newer", 12, 12, 14, 15, 15, 17]


def test_changes_add_up_in_the_order_of_their_steps():
    changes = [(9, {"a": {"x": None}}), (3, {"a": {"x": 1}, "b": 1}), (3, {"a": {"y": 2}, "b": 2})]
    steering = tuple(change_of(*each) for each in changes)
    assert in_force(steering, 2) == ""
    assert settings_of(in_force(steering, 8)) == {"a": {"x": 1, "y": 2}, "b": 2}
    assert settings_of(in_force(steering, 9)) == {"a": {"y": 2}, "b": 2}
