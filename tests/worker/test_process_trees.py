"""P4 for all that a task starts: a core belongs to its whole tree, which ends with it."""

import contextlib
import itertools
import os
import signal
import statistics
import subprocess
import threading
from unittest import mock

import psutil
import pytest

import lockstep
from benchmarks.sharing.lab import running_lab
from lockstep.linux import syscalls
from lockstep.linux.cpus import free_cpus, usable_cpus
from tests.cluster.rig import alive
from tests.gang.programs import AS_BUNDLED, gang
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


DETACHING = """
start = ["sh", "-c", "sleep 600 >/dev/null 2>&1 & echo $!"]
if "lockstep.worker" in sys.orig_argv:
    daemon = int(subprocess.check_output(start, start_new_session=True))
    (HERE / f"daemon {{daemon}}").touch()
"""


def test_a_stop_ends_them_too_with_what_the_load_has_started_also_if_they_stand_still(tmp_path):
    code = PROGRAM + "import sys" + DETACHING
    (path := tmp_path / "sim.py").write_text(code.format(folder=str(tmp_path)))
    options = {"out": tmp_path / "out", "virtual_cores": True, "policy": "auto:no-ship"}
    with lockstep.run(path, nodes=2, cores=2, **options) as run, trees(tmp_path) as found:
        started = [psutil.Process(int(each.name.split()[1])) for each in tmp_path.glob("daemon *")]
        assert len(started) == 2
        send(started := started + [each for tree in found for each in tree[1:]], signal.SIGSTOP)
        run.stop()
        try:
            eventually(lambda: not alive(started), timeout_s=20)
        finally:
            send(started, signal.SIGKILL)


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


def test_freezes_for_another_run_stop_the_whole_tree_and_change_no_result(tmp_path):
    """After the first a task is ended. After the second it ends by itself, and does not count."""
    note, over = tmp_path / "solvers", tmp_path / "over"
    (path := tmp_path / "long.py").write_text(NOTICING.format(note=str(note), over=str(over)))
    (other := tmp_path / "other.toml").write_text(
        'app = "synthetic"\nsteps = 100_000\nmode = "sleep"\npartitions = 2\n'
    )
    with running_lab(2, 1, tmp_path) as lab:
        run = lab.user("ada").submit(path, nodes_min=2)
        eventually(lambda: note.exists() and len(note.read_text().split()) == 2)
        rival, frozen = lab.user("bob").submit(other, nodes_min=2), {}

        def has_a_node_frozen_two():
            for pid in map(int, note.read_text().split()):
                if pid not in frozen and syscalls.Thread(pid).is_stopped():
                    frozen[pid] = psutil.Process(pid).parents()[2].pid  # Its fork server.
            return len({*frozen.values()}) < len(frozen)

        eventually(has_a_node_frozen_two, timeout_s=400)
        rival.cancel()
        over.touch()
        assert [line["x"] for line in run] == [["", ""]]


# Rank 0 makes the others wait in each step, and the analysis has enough work to fill that time.
BUSY = """
SERVER = os.getpid()

def burn(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass

def solve(seconds):
    code = f"import time\\nwhile time.thread_time() < {seconds}: pass"
    subprocess.run([sys.executable, "-S", "-c", code])

@lockstep.task
def look(x, partition):
    from lockstep.board import suspended_s
    before_s = suspended_s()
    work(0.3 + partition * (work is burn))  # With even tasks, a pause is as good as a loan.
    return suspended_s() > before_s

def analyse(step):
    step.publish("x", step.gather(look(step.snapshot("x"), step.partition)))

def main(rank):
    from mpi4py import MPI
    (HERE / f"server {SERVER}").touch()
    for step in rank.steps():
        work(0.2 if rank.number else 1.0)
        step.save("x", MPI.COMM_WORLD.allreduce(1))
"""


@pytest.mark.real_cores
@pytest.mark.skipif(len(usable_cpus()) < 2, reason="two nodes need two cores")
@pytest.mark.parametrize(
    ("code", "ranks"),
    [(AS_BUNDLED + BUSY + "work = burn", 2), (BUSY + "work = solve", 6)],
    ids=["while cores are lent", "with solvers on shared cores"],
)
def test_a_run_s_whole_tree_has_one_runnable_thread_a_core(tmp_path, code, ranks):
    """A look reads one thread after the other, so only the mean of the counts is exact."""
    pytest.importorskip("mpi4py")
    counts, is_over = {}, threading.Event()

    def count():
        while not is_over.wait(0.005):
            for note in tmp_path.glob("server *"):
                threads = map(syscalls.Thread, syscalls.threads_below(int(note.name.split()[1])))
                if states := [each.is_runnable() for each in threads]:
                    counts.setdefault(note, []).append(sum(states))

    eventually(free_cpus, holds=lambda free: len(free) >= 2)
    (counter := threading.Thread(target=count)).start()
    try:
        path = gang(tmp_path, code, ranks, steps=6)
        lines = [*lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1)]
    finally:
        is_over.set()
        counter.join()
    assert any(any(line["x"]) for line in lines) == (AS_BUNDLED in code)  # Some were guests.
    assert len(counts) == 2 and max(map(statistics.mean, counts.values())) > 0.5
    for each in counts.values():  # A node idles while it waits for a slower one's analysis.
        at_work = [count for before, count in itertools.pairwise(each) if before or count]
        assert 0.5 < statistics.mean(at_work) < 1.25


def test_a_tree_s_children_are_killed_before_their_parents():
    """Under `nohup`, a stopped child would otherwise go on for a moment."""
    with subprocess.Popen(["sh", "-c", "sleep 600; :"]) as shell:
        [child] = eventually(lambda: syscalls.children_of(shell.pid))
        with mock.patch("os.kill", side_effect=os.kill) as kill:
            syscalls.signal_trees([shell.pid], signal.SIGKILL)
    killed = [each.args[0] for each in kill.call_args_list if each.args[1] == signal.SIGKILL]
    assert killed == [child, shell.pid]
