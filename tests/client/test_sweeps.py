"""A sweep's members are runs of their own, with one table."""

import csv
import functools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import lockstep
from lockstep.bundle import parameters
from lockstep.output import folder, sweep
from tests.client.test_shared_cluster import running
from tests.client.test_steering import OWN
from tests.waiting import eventually

PROGRAM = """
import os
import lockstep

rate = lockstep.parameter("rate", 1)

@lockstep.task
def grow(x):
    if x == 9 and not os.path.exists({mended!r}):
        raise ValueError("too hot")
    return rate * x

program = lockstep.Program(
    start=lambda step: step.save("x", 1),
    simulate=lambda step: step.save("x", grow(step.previous("x"))),
    analyse=lambda step: step.publish_all({{"x": step.snapshot("x"), "rate": "=own"}}),
    partitions=1, steps=3,
)
"""


def xs(out):
    with (out / sweep.TABLE).open() as file:
        rows = list(csv.DictReader(file))
    assert {(row["member"][5:] == row["rate"], row["result.rate"]) for row in rows} == {
        (True, "'=own")
    }
    return [(int(row["rate"]), int(row["step"]), int(row["x"])) for row in rows]


def powers(rate, steps=3):
    return [(rate, step, rate ** (step + 1)) for step in range(steps)]


def test_a_member_fails_and_resumes_alone_and_another_is_added(tmp_path, cli):
    file, mended, out = tmp_path / "grow.py", tmp_path / "mended", tmp_path / "out"
    file.write_text(PROGRAM.format(mended=str(mended)))
    two, three = lockstep.sweep(file, {"rate": [2, 3]}, out=out, virtual_cores=True)
    assert not two.error and "too hot" in three.error
    assert xs(out) == powers(2) + powers(3, 2)
    runs = [folder.read_provenance(each.out).run for each in (two, three)]
    mended.touch()
    cli("sweep", file, "rate=[2,3,4]", "--out", out, "--virtual-cores")
    assert xs(out) == powers(2) + powers(3) + powers(4)
    assert runs == [folder.read_provenance(each.out).run for each in (two, three)]
    assert not lockstep.verify(three.out).problems


@lockstep.task
def times(x, rate):
    return x * rate


def growth(rate, steps=3):
    return lockstep.Program(
        start=lambda step: step.save("x", 1),
        simulate=lambda step: step.save("x", times(step.previous("x"), rate)),
        analyse=lambda step: step.publish_all({"x": step.snapshot("x"), "rate": "=own"}),
        partitions=1,
        steps=steps,
    )


def test_a_factory_is_swept_on_a_running_cluster_and_given_more_steps(tmp_path):
    out, access = tmp_path / "out", tmp_path / "state/access.pem"
    with running(tmp_path / "state", 2):
        for factory, steps in (growth, 3), (functools.partial(growth, steps=5), 5):
            members = lockstep.sweep(factory, {"rate": [2, 3]}, out=out, cluster=access)
            assert [each.error for each in members] == ["", ""]
            assert xs(out) == powers(2, steps) + powers(3, steps)
        assert len(lockstep.connect().runs()) == 2


def test_a_member_of_a_local_sweep_is_steered_by_its_folder(tmp_path, cli):
    file, gate, out = tmp_path / "own.py", tmp_path / "gate", tmp_path / "out"
    file.write_text(OWN.format(gate=str(gate)) + "lockstep.parameter('a', 0)")
    with ThreadPoolExecutor() as pool:
        swept = pool.submit(lockstep.sweep, file, {"a": 1}, out=out, virtual_cores=True)
        try:
            eventually(lambda: swept.done() or folder.last_step(out / "a=1") >= 0, 240)
            cli("steer", out / "a=1", "factor=10", "--from-step=9")
        finally:
            gate.touch()
    assert not swept.result()[0].error
    with (out / sweep.TABLE).open() as table:
        assert [row["x"] for row in csv.DictReader(table)][8:10] == ["8", "90"]


def test_a_parameter_that_the_program_does_not_read_is_refused(tmp_path, monkeypatch):
    (file := tmp_path / "grow.py").write_text(PROGRAM.format(mended=""))
    monkeypatch.setattr(parameters, "given", {"rat": 2})
    with pytest.raises(lockstep.ProgramError, match="for rat"):
        next(lockstep.run_inline(file))


@pytest.mark.parametrize("use", ["$Tk", "${T}", "$(2*v_T)"])
def test_so_is_a_variable_that_a_script_never_names(tmp_path, monkeypatch, use):
    (tmp_path / "in.part").write_text(f"print {use} # Temp\n")
    (file := tmp_path / "in.box").write_text(
        "include in.part\nregion box block 0 4 0 4 0 4\ncreate_box 1 box\n"
        "create_atoms 1 single 1 1 1\nmass 1 1\nrun 1\n"
    )
    monkeypatch.setattr(parameters, "given", {"T": 2})
    assert [*lockstep.run_inline(file)]
    monkeypatch.setattr(parameters, "given", {"Temp": 2})
    with pytest.raises(lockstep.ProgramError, match="sets Temp, which the script never names"):
        next(lockstep.run_inline(file))


def test_parameters_find_their_places_in_a_run_file(monkeypatch):
    monkeypatch.setattr(parameters, "given", {"stages.1.bath.T": 3, "seed": 2})
    table = parameters.put_into({"seed": 1, "stages": [{}, {"dt": 1}]})
    assert table == {"seed": 2, "stages": [{}, {"dt": 1, "bath": {"T": 3}}]}
    with pytest.raises(lockstep.ProgramError, match="no place"):
        parameters.put_into({"stages": [{}]})


def test_each_combination_has_a_folder_of_its_own():
    values = {"a": [1, "1", 1.0, True, "True", "../x", "1,b=0", [1, 2]], "b": np.arange(2)}
    names = {sweep.name_of(each) for each in sweep.expand(values)}
    assert len(names) == 16 and "a=1,b=0" in names and not any("/" in each for each in names)


@pytest.mark.parametrize("values", [{"a": []}, {"a": range(10**9)}, {"a": [np.nan]}, [1], {}])
def test_bad_values_are_refused_before_anything_is_made(values, tmp_path):
    with pytest.raises(lockstep.LockstepError):
        lockstep.sweep(__file__, values, out=tmp_path / "out")
    assert not (tmp_path / "out").exists()
