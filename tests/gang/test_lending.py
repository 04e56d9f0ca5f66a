"""The analysis runs in the waits of a gang's ranks, on real processes."""

import pytest

from tests.gang.programs import AS_BUNDLED, gang, values

pytest.importorskip("mpi4py")

POLICY = "auto:no-move"  # On a crowded machine, `auto` may take a node for slow, and leave it out.

# The first node's ranks compute until the analysis of the step before has written its files, and
# that does so only during this step. So the run ends only if the two overlap.
OVERLAPPING = """
@lockstep.task
def look(x, partition, step):
    if step in (2, 3) and partition == 3:
        while not (HERE / f"began {step + 1}").exists():
            time.sleep(0.001)
        (HERE / f"analysed {step}").touch()
    return x

def analyse(step):
    step.publish("x", step.gather(look(step.snapshot("x"), step.partition, step.number)))

def main(rank):
    from mpi4py import MPI
    for step in rank.steps():
        if rank.number == 0:
            time.sleep(0.3)
            (HERE / f"began {step.number}").touch()
            while step.number in (3, 4) and not (HERE / f"analysed {step.number - 1}").exists():
                time.sleep(0.001)
        step.save("x", MPI.COMM_WORLD.allreduce(step.number))
"""


def test_a_task_runs_on_the_core_of_a_rank_that_waits_in_mpi(cluster, tmp_path):
    path = gang(tmp_path, AS_BUNDLED + OVERLAPPING, ranks=4, steps=6)
    run = cluster.submit(path, policy=POLICY)
    assert values(run) == [[4 * step] * 4 for step in range(6)]
    assert run.status().record.totals.recoveries == 0


# The ranks wait for most of each step. A task holds a lock for which rank 0 sleeps.
WAITING = """
import ctypes, fcntl

def locked(work):
    with (HERE / "log").open("a") as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        return work()

def main(rank):
    from mpi4py import MPI
    for step in rank.steps():
        if rank.number == 0:
            time.sleep(0.3)
            locked(int)
        step.save("x", MPI.COMM_WORLD.allreduce(step.number))

def analyse(step):
    step.publish("x", step.gather(look(step.snapshot("x"), step.partition)))
"""

SLEEPING = """
def look(x, partition):
    return locked(lambda: ctypes.CDLL(None).usleep(100_000))

look = lockstep.task(look)
"""

# Only that task is a user's, as with a function in a run file.
BESIDE_BUNDLED = """
import lockstep.model.bundled
lockstep.model.bundled.is_bundled = lambda function: function is not look.function
"""


@pytest.mark.parametrize("others", ["", BESIDE_BUNDLED], ids=["a user's", "bundled"])
def test_a_user_s_task_is_no_guest_whether_the_others_are(cluster, tmp_path, others):
    run = cluster.submit(gang(tmp_path, WAITING + SLEEPING + others, ranks=4, steps=8))
    assert values(run) == [[0] * 4] * 8
    assert run.status().record.totals.recoveries == 0


# Once, a task starts a thread during a loan, and keeps that for longer than a rank may hang.
LATE = """
import threading
from lockstep.board import suspended_s

@lockstep.task
def look(x, partition):
    pauses, until = set(), time.thread_time() + 0.1
    while len(pauses) < 9 and time.thread_time() < until:
        pauses.add(suspended_s())
    if len(pauses) == 9 and not (HERE / "late").exists():
        (HERE / "late").touch()
        (thread := threading.Thread(target=time.sleep, args=[15])).start()
        thread.join()
    return x
"""


def test_a_late_loan_ends_with_its_task_and_accuses_no_node(cluster, tmp_path):
    run = cluster.submit(gang(tmp_path, AS_BUNDLED + WAITING + LATE, ranks=4, steps=300))
    since = 0
    for line in run.results():
        assert line["x"] == [4 * line["step"]] * 4
        if (since := since + (tmp_path / "late").exists()) == 5:
            break
    assert since == 5 and run.status().record.totals.recoveries == 0
