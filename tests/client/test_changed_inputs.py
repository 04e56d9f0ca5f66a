"""A run does not go on with other input files, unless its user says so."""

import json

import pytest

import lockstep
from lockstep.bundle import loading
from lockstep.client.continuing import changed_inputs
from lockstep.client.packing import pack
from tests.client.test_run_command import SMALL
from tests.client.test_shared_cluster import running

PROGRAM = """
import operator
import lockstep

RATE = int(lockstep.input_file("rate.txt").read_text())
UNIT = int(lockstep.input_file("unit.txt", may_change=True).read_text())
add, times = lockstep.task(operator.add), lockstep.task(operator.mul)

program = lockstep.Program(
    start=lambda step: step.save("x", 0),
    simulate=lambda step: step.save("x", add(step.previous("x"), RATE)),
    analyse=lambda step: step.publish("x", step.reduce(max, times(step.snapshot("x"), UNIT))),
    partitions=2,
    steps={steps},
)
"""


@pytest.fixture
def write(tmp_path):
    def write(steps, rate=1, unit=1):
        (tmp_path / "rate.txt").write_text(str(rate))
        (tmp_path / "unit.txt").write_text(str(unit))
        (path := tmp_path / "growth.py").write_text(PROGRAM.format(steps=steps))
        return path

    return write


def values(out):
    return [json.loads(line)["x"] for line in (out / "results.jsonl").read_text().splitlines()]


def test_on_this_machine(cli, write, tmp_path):
    options = (*SMALL, "--out", out := tmp_path / "out")
    cli("run", write(2), *options)
    assert "another version of rate.txt" in cli("run", write(2, rate=100), *options, code=1)
    assert "input file rate.txt" in cli("run", write(4, rate=100), *options, code=1)
    with pytest.raises(lockstep.LockstepError, match="accept_changed_inputs"):
        lockstep.run(write(4, rate=100), out=out, nodes=2, cores=1, virtual_cores=True)
    cli("run", write(3, rate=100), *options, "--accept-changed-inputs")
    cli("run", write(4, rate=100, unit=-1), *options)
    assert values(out) == [1, 2, 102, -202]


def test_on_a_running_cluster_and_from_a_checkpoint(cli, write, tmp_path):
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(write(2))
        run.wait()
        assert "input file rate.txt" in cli("resume", run.id, write(3, rate=100), code=1)
        cli("resume", run.id, write(3, rate=100), "--accept-changed-inputs")
        run.wait()
        run.resume(write(4, rate=100, unit=-1))
        assert [each["x"] for each in run] == [1, 2, 102, -202]

        saved, path = run.checkpoint(tmp_path / "saved"), write(5, rate=1000)
        assert "input file rate.txt" in cli("submit", path, "--from", saved, code=1)
        later = lockstep.connect().submit(path, checkpoint=saved, accept_changed_inputs=True)
        assert [each["x"] for each in later] == [1202]


@pytest.mark.parametrize(
    ("calls", "changed"),
    [
        (["'same'", "'b'"], []),
        (["'a'", "'b'", "'other'"], []),
        (["'b'"], []),
        (["'other'", "'b'"], ["other"]),
        (["'other', may_change=True", "'b'"], []),
    ],
    ids=["renamed", "added", "dropped", "replaced", "replaced by one that may change"],
)
def test_a_file_under_another_name_counts_by_its_contents(tmp_path, calls, changed):
    def manifest(calls):
        lines = "".join(f"lockstep.input_file({each})\n" for each in calls)
        program = "program = lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1)"
        (tmp_path / "p.py").write_text(f"import lockstep\n{lines}{program}")
        return pack(tmp_path / "p.py").manifest

    for name, text in {"a": "1", "same": "1", "b": "2", "other": "3"}.items():
        (tmp_path / name).write_text(text)
    assert changed_inputs(manifest(["'a'", "'b'"]), manifest(calls)) == changed


def test_a_scripts_file_may_change_only_if_every_call_says_so(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(loading, "script_inputs", {})
    manifests = []
    for text in "12":
        for name in ("free", "fixed"):
            (tmp_path / name).write_text(text)
            lockstep.input_file(name, may_change=True)
        lockstep.input_file("fixed")
        manifests.append(pack(lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1)))
    assert changed_inputs(*(each.manifest for each in manifests)) == ["fixed"]
