"""A long task makes way for more urgent ones, on real processes."""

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
    tempfile.mkdtemp(prefix="began", dir=HERE)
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


@pytest.mark.parametrize("kind", [AS_BUNDLED, ""], ids=["bundled", "a user's"])
def test_the_first_result_after_a_resume_does_not_wait_for_a_task_of_a_later_step(tmp_path, kind):
    """A user's task makes way by being ended, and then runs again."""
    path, values = tmp_path / "sim.py", []
    options = {"out": tmp_path / "out", "virtual_cores": True, "policy": "auto:no-ship"}
    for steps in (1, 4):
        path.write_text((kind + PROGRAM).format(folder=str(tmp_path), steps=steps))
        values.clear()
        for line in lockstep.run(path, nodes=2, cores=1, **options):
            values.append(line["x"])
            if line["step"] == 1:
                (tmp_path / "published").touch()
    assert values == [[step, step] for step in range(4)]
    tries = (1,) if kind else (2, 3)  # The second is so brief that a sample may repeat it.
    assert len([*tmp_path.glob("began*")]) in tries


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
