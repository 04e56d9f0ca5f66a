"""The analysis runs in the waits of a gang's ranks, on real processes."""

import pytest

from tests.gang.programs import gang, values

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
    run = cluster.submit(gang(tmp_path, OVERLAPPING, ranks=4, steps=6), policy=POLICY)
    assert values(run) == [[4 * step] * 4 for step in range(6)]
    assert run.status().record.totals.recoveries == 0


# A task has a lock from before step 3, or from its first waits, until a rank of the other node
# wants it. By then no rank waits in a way that lends its core.
LOCKING = """
import contextlib, fcntl

def wait_for(name):
    while not (HERE / name).exists():
        time.sleep(0.001)

@lockstep.task
def look(x, partition, step):
    if (step, partition) == (2, 3):
        with (HERE / "log").open("a") as log:
            fcntl.flock(log, fcntl.LOCK_EX)
            (HERE / "locked").touch()
            wait_for("wanted")
    return x

def analyse(step):
    step.publish("x", step.gather(look(step.snapshot("x"), step.partition, step.number)))

def sleep_for(log):
    fcntl.flock(log, fcntl.LOCK_EX)

def spin_for(log):
    while True:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)

def take_the_lock(rank, world):
    if rank.number == 0:
        while not (HERE / "locked").exists():
            pass
    world.Barrier()
    (HERE / f"busy {rank.number}").touch()
    if rank.number == 0:
        [wait_for(f"busy {each}") for each in range(rank.count)]
        (HERE / "wanted").touch()
        with (HERE / "log").open("a") as log:
            take(log)
        (HERE / "taken").touch()
    while not (HERE / "taken").exists():
        pass

def main(rank):
    from mpi4py import MPI
    for step in rank.steps():
        if rank.number == 0:
            time.sleep(0.3)
        if step.number == 3:
            take_the_lock(rank, MPI.COMM_WORLD)
        step.save("x", MPI.COMM_WORLD.allreduce(step.number))
"""


@pytest.mark.parametrize("how", ["sleep_for", "spin_for"])
def test_a_rank_gets_the_lock_that_a_suspended_task_of_another_node_has(cluster, tmp_path, how):
    run = cluster.submit(gang(tmp_path, f"{LOCKING}take = {how}", ranks=4, steps=6), policy=POLICY)
    assert values(run) == [[4 * step] * 4 for step in range(6)]
    assert run.status().record.totals.recoveries == 0
