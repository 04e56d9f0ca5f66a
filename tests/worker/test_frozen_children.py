"""What a suspended task has started stands still with it, but not beyond its end."""

import signal

import psutil
import pytest

import lockstep
from tests.cluster.rig import alive
from tests.processes import send
from tests.waiting import eventually

# The first node's only core has a task of step 2, whose child holds a lock. Result 1 is overdue
# after a resume, so it takes that core, and keeps it until the test has struck.
PROGRAM = """
import subprocess, time
from pathlib import Path
import lockstep

HERE = Path({folder!r})

@lockstep.task
def long_advance():
    script = "echo $$ >> children; until [ -e struck ]; do sleep 0.05; done"
    subprocess.run(["flock", "lock", "sh", "-c", script], cwd=HERE, start_new_session=True)
    return 2

@lockstep.task
def look(x, waits):
    while waits and not (HERE / "children").exists():
        time.sleep(0.001)
    return x

@lockstep.task
def urgent(xs):
    while xs == [1, 1] and not (HERE / "struck").exists():
        pass
    return xs

def simulate(step):
    step.save("x", long_advance() if (step.number, step.partition) == (2, 0) else step.number)

def analyse(step):
    waits = (step.number, step.partition) == (1, 1)
    step.publish("x", urgent(step.gather(look(step.snapshot("x"), waits))))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps={steps})
"""


@pytest.mark.parametrize("end", ["the worker dies", "the run stops"])
def test_a_suspended_task_s_children_do_not_stay_frozen_after_its_end(tmp_path, end):
    path, children = tmp_path / "sim.py", tmp_path / "children"
    options = {"out": tmp_path / "out", "virtual_cores": True, "policy": "auto:no-ship,no-move"}
    path.write_text(PROGRAM.format(folder=str(tmp_path), steps=1))
    lockstep.run(path, nodes=2, cores=1, **options).wait()
    path.write_text(PROGRAM.format(folder=str(tmp_path), steps=4))
    with lockstep.run(path, nodes=2, cores=1, **options) as run:
        eventually(lambda: children.exists() and children.read_text())
        holder = psutil.Process(int(children.read_text().split()[0])).parent()
        eventually(lambda: holder.status() == psutil.STATUS_STOPPED)
        try:
            worker = holder.parent()
            worker.kill() if end == "the worker dies" else run.stop()
            eventually(lambda: not alive([worker]))
            (tmp_path / "struck").touch()
            eventually(lambda: not alive([holder]))
        finally:
            send(alive([holder]), signal.SIGKILL)
    assert [line["x"] for line in lockstep.run(path, nodes=2, cores=1, **options)] == [
        [step, step] for step in range(4)
    ]
