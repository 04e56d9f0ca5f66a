"""Tasks that workers take by themselves fail, and are retried, like any others."""

import inspect
import json

import pytest

import lockstep
from lockstep.client.exports import write_trace
from lockstep.errors import LockstepError
from lockstep.output.folder import LOGS
from tests.board.fatal import Fatal

PROGRAM = """
import os, signal, sys
from pathlib import Path
import numpy as np
import lockstep

def on_shift():
    frame = sys._getframe()
    while frame and frame.f_code.co_name != "_serve":
        frame = frame.f_back
    return frame is not None

def first_time():
    try:
        Path({flag!r}).mkdir()
    except FileExistsError:
        return False
    return True

{Fatal}
def under_the_lock(number):
    sys.modules["lockstep.worker.values"].Heap.write = lambda *_: [Fatal(number)]

def fail():
    raise ValueError("no such atom")

@lockstep.task
def advance(number, x, halos):
    if number >= 2 and on_shift() and first_time():
        {fault}
    return (3 * x + halos[0] + 2 * halos[1]) % 1009

def start(step):
    step.save("x", np.arange(20_000) + step.partition)

def simulate(step):
    def body(x, turn):
        return advance(step.number, x, step.exchange(x))
    step.save("x", step.repeat(30, body, step.previous("x")))

@lockstep.task
def total(x):
    return int(x @ np.arange(len(x)))

def analyse(step):
    step.publish("totals", step.gather(total(step.snapshot("x"))))

program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse, partitions=8, steps=6,
    neighbours=lambda p, _: [(p - 1) % 8, (p + 1) % 8],
)
"""


def run(folder, fault, **options):
    path = folder / "program.py"
    flag = str(folder / "struck")
    path.write_text(PROGRAM.format(flag=flag, fault=fault, Fatal=inspect.getsource(Fatal)))
    options |= {"nodes": 2, "cores": 2, "virtual_cores": True}
    return path, list(lockstep.run(path, out=folder / "out", **options))


@pytest.mark.parametrize(
    "fault",
    [
        "os.kill(os.getpid(), signal.SIGKILL)",
        "under_the_lock(signal.SIGKILL)",
        "under_the_lock(signal.SIGSTOP)",
    ],
)
def test_a_lost_worker_costs_no_answer(tmp_path, fault):
    path, results = run(tmp_path, fault)
    assert (tmp_path / "struck").exists()
    assert results == list(lockstep.run_inline(path))


def test_an_exception_names_its_task(tmp_path):
    with pytest.raises(LockstepError, match=r"(?s)task advance failed in step \d.*no such atom"):
        run(tmp_path, "fail()")


def test_a_trace_shows_each_task(tmp_path):
    run(tmp_path, "pass", trace=True)
    assert (tmp_path / "struck").exists()
    write_trace(tmp_path / "out" / LOGS, tmp_path / "trace.json")
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    names = [event["name"].partition(" (for ")[0] for event in events]  # Some may be shipped.
    assert names.count("advance") == 8 * 30 * 6
