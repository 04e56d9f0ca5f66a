"""A prepared input is converted once, and a run that has published a step no longer needs it."""

import os
import signal

import pytest

import lockstep
from tests.client.test_shared_cluster import running

PROGRAM = """
from pathlib import Path
import lockstep

def prepare(source, target, scale):
    with open({calls!r}, "a") as calls:
        calls.write("x")
    numbers = [int(word) * scale for word in source.read_text().split()]
    target.write_bytes(bytes(numbers))
    return len(numbers)

prepared = lockstep.prepared_input("numbers.txt", prepare, scale=2)

@lockstep.task
def first(partition):
    return Path(prepared.file).read_bytes()[partition]

@lockstep.task
def grow(number):
    return number + 1

program = lockstep.Program(
    start=lambda step: step.save("n", first(step.partition)),
    simulate=lambda step: step.save("n", grow(step.previous("n"))),
    analyse=lambda step: step.publish("n", step.gather(step.snapshot("n"))),
    partitions=prepared.summary,
    steps={steps},
)
"""


def test_nodes_resumes_and_checkpoints_never_prepare_again(tmp_path):
    calls, numbers, path = (tmp_path / name for name in ("calls", "numbers.txt", "count.py"))

    def program(steps):
        path.write_text(PROGRAM.format(calls=str(calls), steps=steps))
        return path

    numbers.write_text("10 20 30")
    with running(tmp_path, 2):
        run = lockstep.connect().submit(program(1))
        run.wait()
        run.resume(program(2))
        run.wait()
        assert calls.read_text() == "x"
        numbers.write_text("10 20 31")
        with pytest.raises(lockstep.LockstepError, match=r"numbers\.txt is not what"):
            run.resume(program(3))
        numbers.unlink()
        run.resume(program(3))
        assert [each["n"] for each in run] == [[21, 41, 61], [22, 42, 62], [23, 43, 63]]
        saved = run.checkpoint(tmp_path / "saved")
        later = lockstep.connect().submit(program(4), checkpoint=saved)
        assert [each["n"] for each in later] == [[24, 44, 64]]
        with pytest.raises(lockstep.ProgramError, match=r"numbers\.txt does not exist"):
            lockstep.connect().submit(program(4))


@pytest.fixture
def two_processes(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    monkeypatch.setattr("lockstep.model.parallel.processes_max", 2)  # Loading a bundle lowers it.


def test_parallel_map_keeps_the_order_and_passes_errors_on(two_processes):
    results = [*lockstep.parallel_map(lambda n: (n, os.getpid()), range(20), "")]
    assert [n for n, _ in results] == [*range(20)]
    assert os.getpid() not in {pid for _, pid in results}
    with pytest.raises(ZeroDivisionError):
        list(lockstep.parallel_map(lambda n: 1 / (n - 7), range(20), ""))
    with pytest.raises(lockstep.LockstepError, match="was killed"):
        list(lockstep.parallel_map(lambda _: signal.raise_signal(signal.SIGKILL), range(3), ""))


WRITER = """
import os
import numpy as np
import lockstep

def prepare(source, target):
    numbers = np.loadtxt(source)
    {write}

prepared = lockstep.prepared_input("numbers.txt", prepare)
total = lockstep.task(lambda: float(np.load(prepared.file).sum()))
program = lockstep.Program(
    start=lambda step: step.save("x", total()),
    simulate=lambda step: step.save("x", step.previous("x")),
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=1,
    steps=1,
)
"""


def prepared_by(folder, write):
    (folder / "numbers.txt").write_text("1 2 3 4")
    (folder / "sum.py").write_text(WRITER.format(write=write))
    return next(lockstep.run_inline(folder / "sum.py"))["x"]


@pytest.mark.parametrize("then", ["", "; os.replace(f'{target}.npy', target)"])
def test_a_writer_may_add_a_suffix_or_rename_a_file_onto_the_target(tmp_path, then):
    assert prepared_by(tmp_path, f"np.save(target, numbers){then}") == [10.0]


def test_a_second_prepared_file_is_refused(tmp_path):
    with pytest.raises(lockstep.ProgramError, match="as one file, not as several"):
        prepared_by(tmp_path, "np.save(target, numbers); target.write_text('index')")
