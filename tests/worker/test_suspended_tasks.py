"""A long task makes way for more urgent ones, on real processes."""

from collections import Counter

import pytest

import lockstep
from benchmarks.sharing.lab import running_lab
from tests.gang.programs import AS_BUNDLED
from tests.waiting import eventually

# The first node's only core has a task of step 2, which lasts until result 1 is out. That result
# needs the same core, once the other node has seen the task begin.
PROGRAM = """
import os, tempfile, time
from pathlib import Path
import lockstep

HERE = Path({folder!r})

@lockstep.task
def long_advance():
    tempfile.mkdtemp(prefix=f"began-{{os.getppid()}}-", dir=HERE)
    while not (HERE / "published").exists():
        time.sleep(0.001)
    return 2

@lockstep.task
def look(x, waits):
    while waits and not [*HERE.glob("began*")]:
        time.sleep(0.001)
    return x

def simulate(step):
    step.save("x", long_advance() if (step.number, step.partition) == (2, 0) else step.number)

def analyse(step):
    waits = (step.number, step.partition) == (1, 1)
    step.publish("x", step.gather(look(step.snapshot("x"), waits)))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps={steps})
"""


# The same, but the task of step 2 has a lock, for which a task of result 1 spins.
LOCKING = """
import contextlib, fcntl

@lockstep.task
def long_advance():
    with (HERE / "log").open("a") as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        tempfile.mkdtemp(prefix=f"began-{{os.getppid()}}-", dir=HERE)
        while not (HERE / "wanted").exists():
            pass
    return 2

@lockstep.task
def take_the_lock(values):
    (HERE / "wanted").touch()
    with (HERE / "log").open("a") as log:
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return values

def analyse(step):
    values = step.gather(look(step.snapshot("x"), (step.number, step.partition) == (1, 1)))
    if step.partition == 0:
        step.publish("x", take_the_lock(values) if step.number == 1 else values)

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps={steps})
"""


@pytest.mark.parametrize(
    "code",
    [AS_BUNDLED + PROGRAM, PROGRAM, PROGRAM + LOCKING],
    ids=["bundled", "a user's", "a user's with a lock"],
)
def test_the_first_result_after_a_resume_does_not_wait_for_a_task_of_a_later_step(tmp_path, code):
    """A user's task makes way by being ended, and then runs again."""
    path, values = tmp_path / "sim.py", []
    options = {"out": tmp_path / "out", "virtual_cores": True, "policy": "auto:no-ship"}
    for steps in (1, 4):
        path.write_text(code.format(folder=str(tmp_path), steps=steps))
        values.clear()
        for line in lockstep.run(path, nodes=2, cores=1, **options):
            values.append(line["x"])
            if line["step"] == 1:
                (tmp_path / "published").touch()
    assert values == [[step, step] for step in range(4)]
    starts = Counter(each.name.split("-")[1] for each in tmp_path.glob("began*"))  # By node.
    first = min(tmp_path.glob("began*"), key=lambda each: each.stat().st_mtime_ns)
    assert starts.pop(first.name.split("-")[1]) == (1 if AS_BUNDLED in code else 2)
    assert sum(starts.values()) <= (AS_BUNDLED not in code)  # A sample may repeat the brief second.


# Each task leaves a file while it is under way. A node's tasks outnumber its cores only if some of
# them are suspended, so the run goes on until a task of the simulation sees that.
LOANS = """
import os, time
from pathlib import Path
import lockstep

HERE, CORES = Path({folder!r}), 4

@lockstep.task
def work(x, seconds, tag):
    (mark := HERE / f"node-{{os.getppid()}}-{{os.getpid()}}").touch()
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass
    if len([*HERE.glob(f"node-{{os.getppid()}}-*")]) > CORES:
        (HERE / "seen").touch()
    mark.unlink()
    return x + tag

@lockstep.task
def total(parts):
    return sum(parts)

def simulate(step):
    x = work(step.number, 0.3, 0)  # The analysis borrows the other cores meanwhile.
    step.save("x", total([work(x, 0.12, tag) for tag in range(4)]))

def analyse(step):
    parts = [work(step.snapshot("x"), 0.25, tag) for tag in range(5)]
    step.publish("x", step.gather(total(parts)))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps=200)
"""


def test_the_simulation_takes_its_cores_back_from_long_tasks_of_the_analysis(tmp_path):
    (path := tmp_path / "sim.py").write_text(AS_BUNDLED + LOANS.format(folder=str(tmp_path)))
    seen = []
    with lockstep.run(path, out=tmp_path / "out", nodes=2, cores=4, virtual_cores=True) as run:
        for line in run:
            assert line["x"] == [5 * (4 * line["step"] + 6) + 10] * 2
            seen += [line["step"]] * (tmp_path / "seen").exists()
            if len(seen) > 3:  # So the steps of the suspended tasks are out.
                break
        run.stop()
    assert seen


# Each task of the analysis reports all that a suspension would show: a signal or a stop.
WATCHFUL = """
import ctypes, subprocess, sys

TOOL = "import os, signal, time; signal.signal(signal.SIGCONT, print); time.sleep(0.15)"

@lockstep.task
def watch(x):
    is_cut_short = ctypes.CDLL(None).usleep(150_000) != 0
    said = subprocess.check_output([sys.executable, "-S", "-c", TOOL])
    return int(is_cut_short or bool(said) or "PYTHONUNBUFFERED" in os.environ)

def analyse(step):
    step.publish("x", step.gather(total([watch(step.snapshot("x")) for _ in range(5)])))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps=12)
"""


def test_but_no_signal_reaches_a_user_s_task_or_its_tools(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    (path := tmp_path / "sim.py").write_text(LOANS.format(folder=str(tmp_path)) + WATCHFUL)
    run = lockstep.run(path, out=tmp_path / "out", nodes=2, cores=4, virtual_cores=True)
    assert [line["x"] for line in run] == [[0, 0]] * 12


SLEEPERS = """app = "synthetic"
mode = "sleep"
steps = 100_000
rounds = 3
partitions = 2
sim = { cost = 2.25, tasks = 5 }
analysis = { cost = 1.5, tasks = 3 }
"""


def test_sleeping_tasks_that_are_suspended_free_their_cores_when_their_run_is_cancelled(tmp_path):
    (path := tmp_path / "sleepers.toml").write_text(SLEEPERS)
    with running_lab(2, 4, tmp_path) as lab:
        for _ in range(3):
            run = lab.user("ada").submit(path)
            next(line for line in run if line["step"] == 2)
            run.cancel()
            eventually(lambda: not any(node.busy for node in lab.admin.status().nodes))
