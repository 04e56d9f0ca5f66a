"""All members run the one program that the sweep was given, with the values that it was given."""

import csv

import numpy as np
import pytest

import lockstep
from lockstep.cluster.local import sweep as sweeps
from tests.bundle.test_same_program_everywhere import python
from tests.client import growing
from tests.client.growing import column

VALUES = {
    "masses": {1: 63.5, 2: -np.inf},
    "field": np.eye(2, dtype="f4"),
    "shape": (2, [3]),
    "step": range(2),
}


def echo(steps=1, **given):
    def analyse(step):
        step.publish("x", repr(sorted(given.items())))

    return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=steps)


def longer(**given):
    return echo(2, **given)


def test_values_and_libraries_settings_arrive_as_they_are(tmp_path):
    values = VALUES | {"thirds": np.ones(1) / 3}
    with np.printoptions(precision=17):
        [member] = lockstep.sweep(echo, [values], out=tmp_path, virtual_cores=True)
        [resumed] = lockstep.sweep(longer, out=tmp_path, virtual_cores=True)
        assert column(member.out) == [repr(sorted(values.items()))] * 2
        assert repr(member.parameters) == repr(resumed.parameters) == repr(values)
    with (tmp_path / "sweep.csv").open() as table:
        rows = [(row["parameter.step"], row["step"]) for row in csv.DictReader(table)]
    assert rows == [("[0, 1]", "0"), ("[0, 1]", "1")]


def test_a_file_gets_them_too(tmp_path):
    file = growing.write(tmp_path / "grow.py", 1, more='step.publish("y", repr(shape))')
    file.write_text(file.read_text() + 'shape = lockstep.parameter("shape", None)')
    [member] = lockstep.sweep(file, {"shape": [VALUES]}, out=tmp_path / "out", virtual_cores=True)
    assert column(member.out, "y") == [repr(VALUES)]


def test_further_values_need_the_same_program(tmp_path):
    file, options = tmp_path / "grow.py", {"out": tmp_path / "out", "virtual_cores": True}
    lockstep.sweep(growing.write(file), {"rate": 1}, **options)
    for rates in [2], [1, 2]:
        with pytest.raises(lockstep.LockstepError, match="has another program"):
            lockstep.sweep(growing.write(file, gain=100), {"rate": rates}, **options)
    assert column(lockstep.sweep(growing.write(file), {"rate": 2}, **options)[0].out) == [2, 4, 6]


def test_neither_more_steps_nor_a_failed_member_let_them_have_another(tmp_path):
    file, options = tmp_path / "grow.py", {"out": tmp_path / "out", "virtual_cores": True}
    fails = 'step.publish("y", lockstep.task(lambda n: 1 / (n * rate - 9))(step.number))'
    for rate in 1, 9:
        [member] = lockstep.sweep(growing.write(file, more=fails), {"rate": rate}, **options)
        assert bool(member.error) == (rate == 9)
    for steps, rates in (3, [2]), (3, [9, 2]), (4, [2]):
        with pytest.raises(lockstep.LockstepError, match="has another program"):
            lockstep.sweep(growing.write(file, steps, gain=100), {"rate": rates}, **options)
    members = lockstep.sweep(growing.write(file, 4), {"rate": [1, 9, 2]}, **options)
    assert [each.error or column(each.out)[-1] for each in members] == [4, 36, 8]


def test_they_do_not_need_the_inputs_of_earlier_members(tmp_path):
    text = (file := growing.write(tmp_path / "grow.py", 1)).read_text()
    file.write_text(f"{text}lockstep.input_file(str(rate))")
    for rate in 1, 2:
        (table := tmp_path / str(rate)).touch()
        [member] = lockstep.sweep(file, {"rate": rate}, out=tmp_path / "out", virtual_cores=True)
        assert column(member.out) == [rate]
        table.unlink()
    (tmp_path / "3").touch()
    file.write_text(file.read_text().replace("x + 1 *", "x + 100 *"))
    with pytest.raises(lockstep.LockstepError, match="has another program"):
        lockstep.sweep(file, {"rate": 3}, out=tmp_path / "out", virtual_cores=True)


@pytest.mark.parametrize("source", ["'grow.py'", "grow.make"])
def test_but_an_input_that_they_share_must_be_the_same(tmp_path, source):
    text = (file := growing.write(tmp_path / "grow.py", 1)).read_text()
    text += (
        "def make(rate): return lockstep.input_file(str(rate)) and program\n"
        "lockstep.input_file('shared', may_change=True)\n"
    )
    file.write_text(text + "make(rate)" * (source != "grow.make"))
    script = f"import lockstep{', grow' * (source == 'grow.make')}; "
    script += f"assert not lockstep.sweep({source}, dict(rate=RATE), out='out', "
    script += "virtual_cores=True)[0].error"

    def sweep(rate, shared):
        (tmp_path / "shared").write_text(shared)
        (table := tmp_path / rate).touch()
        python(tmp_path, "-c", script.replace("RATE", rate))
        table.unlink()

    sweep("1", "old"), sweep("2", "old")
    with pytest.raises(AssertionError, match="shared changed after"):
        sweep("3", "new")


def test_and_so_must_a_factorys_other_arguments(tmp_path):
    text = (file := growing.write(tmp_path / "grow.py", 1)).read_text()
    file.write_text(
        f"{text}def make(rate, gain): return lockstep.input_file(str(rate)) and program"
    )

    def sweep(n, gain):
        (table := tmp_path / str(n)).touch()
        script = (
            f"import functools, lockstep, grow; make = functools.partial(grow.make, gain={gain})\n"
        )
        script += f"lockstep.sweep(make, dict(rate={n}), out='out', virtual_cores=True)"
        python(tmp_path, "-c", script)
        table.unlink()

    sweep(1, gain=1), sweep(2, gain=1)
    with pytest.raises(AssertionError, match="has another program"):
        sweep(3, gain=2)


def test_a_member_that_is_only_listed_needs_the_same_program_too(tmp_path):
    file, options = tmp_path / "grow.py", {"out": tmp_path / "out", "virtual_cores": True}

    def sweep(rates, gain, last_line=""):
        file.write_text(growing.write(file, 1, gain).read_text() + last_line)
        return lockstep.sweep(file, {"rate": rates}, **options)

    assert sweep([2], 1, "typo")[0].error
    assert [bool(each.error) for each in sweep([1, 3], 1, "assert rate < 3")] == [False, True]
    assert sweep([4], 1, "assert rate < 3")[0].error
    waiting, *mended = sweep([2, 3, 4], 100)
    assert "has another program" in waiting.error and not waiting.out.exists()
    assert [column(each.out) for each in mended] == [[300], [400]]


def test_a_parameter_may_choose_among_modules_of_one_name(tmp_path):
    for rate in 1, 2:
        (tmp_path / str(rate)).mkdir()
        (tmp_path / f"{rate}/force.py").write_text(f"GAIN = {10 * rate}")
    text = (file := growing.write(tmp_path / "grow.py", 1, "force.GAIN")).read_text()
    file.write_text(f"{text}import sys\nsys.path.append(f'{tmp_path}/{{rate}}')\nimport force")
    members = lockstep.sweep(file, {"rate": [1, 2]}, out=tmp_path / "out", virtual_cores=True)
    assert [each.error or column(each.out) for each in members] == [[10], [40]]


@pytest.mark.parametrize("edited", ["grow.py", "model.py", "table.txt"])
def test_no_member_runs_a_file_that_was_edited_meanwhile(tmp_path, monkeypatch, edited):
    file, pack = growing.write(tmp_path / "grow.py"), sweeps.pack
    file.write_text(file.read_text() + 'import model\nlockstep.input_file("table.txt")\n')
    for name in "model.py", "table.txt":
        (tmp_path / name).touch()

    def pack_and_edit(*arguments):
        packed = pack(*arguments)
        with (tmp_path / edited).open("a") as text:
            text.write("GAIN = 1000\n")
        return packed

    monkeypatch.setattr(sweeps, "_UNDER_WAY_MAX", 1)
    monkeypatch.setattr(sweeps, "pack", pack_and_edit)
    first, second = lockstep.sweep(file, {"rate": [1, 2]}, out=tmp_path / "out", virtual_cores=True)
    assert not first.error and f"{edited} changed while" in second.error
    assert not second.out.exists()
