"""P4 for all that a task starts: a core belongs to its whole tree, which ends with it."""

import contextlib
import signal

import psutil
import pytest

import lockstep
from benchmarks.sharing.lab import running_lab
from lockstep.linux import syscalls
from tests.cluster.rig import alive
from tests.processes import send
from tests.waiting import eventually

# The first try of each task starts a solver and a daemon, each in a session of its own.
PROGRAM = """
import os, subprocess, time
from pathlib import Path
import lockstep

HERE = Path({folder!r})

@lockstep.task
def solve(partition, share):
    if not (note := HERE / f"task {{partition}} {{share}}").exists():
        start = ["sh", "-c", "sleep 600 >/dev/null & echo $!"]
        daemon = int(subprocess.check_output(start, start_new_session=True))
        solver = subprocess.Popen(["sleep", "600"], start_new_session=True)
        (HERE / str(daemon)).write_text(f"{{os.getpid()}} {{solver.pid}} {{daemon}}")
        (HERE / str(daemon)).rename(note)
        while not (HERE / "over").exists():
            time.sleep(0.01)
    return partition

def simulate(step):
    step.save("x", [solve(step.partition, share) for share in range(2)])

def analyse(step):
    step.publish("x", step.gather(step.snapshot("x")))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=2, steps=1)
"""


@contextlib.contextmanager
def trees(folder):
    """Each task's worker, solver and daemon."""
    notes = eventually(lambda: sorted(folder.glob("task *")), holds=lambda found: len(found) == 4)
    found = [[psutil.Process(int(pid)) for pid in each.read_text().split()] for each in notes]
    try:
        yield found
    finally:
        (folder / "over").touch()
        send([each for tree in found for each in tree[1:]], signal.SIGKILL)


@pytest.mark.parametrize("victim", ["worker", "fork server", "agent"])
def test_what_a_task_has_started_ends_with_its(tmp_path, victim):
    (path := tmp_path / "sim.py").write_text(PROGRAM.format(folder=str(tmp_path)))
    options = {"out": tmp_path / "out", "virtual_cores": True, "policy": "auto:no-ship"}
    with lockstep.run(path, nodes=2, cores=2, **options) as run:
        with trees(tmp_path) as ((worker, *started), neighbour, *_):
            server = worker.parent()
            assert neighbour[0].parent() == server
            {"worker": worker, "fork server": server, "agent": server.parent()}[victim].kill()
            eventually(lambda: not alive(started))
            assert victim != "worker" or alive(neighbour) == neighbour
        assert [line["x"] for line in run] == [[[0, 0], [1, 1]]]


# Its solver looks at the clock and at its output, and so notices any stop.
NOTICING = """
import subprocess, sys
import lockstep

SOLVER = '''
import os, signal, time
signal.signal(signal.SIGCONT, lambda *_: print("stopped"))
open({note!r}, "a").write(f"{{os.getpid()}} ")
while not os.path.exists({over!r}):
    time.sleep(0.01)
'''

@lockstep.task
def solve():
    return subprocess.check_output(["timeout", "600", sys.executable, "-c", SOLVER], text=True)

program = lockstep.Program(
    simulate=lambda step: step.save("x", solve()),
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=2,
    steps=1,
)
"""


def test_a_freeze_for_another_run_stops_the_whole_tree_and_changes_no_result(tmp_path):
    note, over = tmp_path / "solvers", tmp_path / "over"
    (path := tmp_path / "long.py").write_text(NOTICING.format(note=str(note), over=str(over)))
    (other := tmp_path / "other.toml").write_text('app = "synthetic"\nsteps = 3\npartitions = 2\n')
    with running_lab(2, 1, tmp_path) as lab:
        run = lab.user("ada").submit(path, nodes_min=2)
        pids = eventually(
            lambda: note.exists() and note.read_text().split(), holds=lambda p: p and len(p) == 2
        )
        lab.user("bob").submit(other, nodes_min=2)
        eventually(lambda: any(syscalls.Thread(int(pid)).is_stopped() for pid in pids))
        over.touch()
        assert [line["x"] for line in run] == [["", ""]]
