"""Single cores leave a gang's step and come back to it, on real processes."""

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.gang.programs import gang, values
from tests.waiting import eventually

# Step 2 ends only once the file "left" exists, for which the analysis of step 1 waits too, and all
# ranks are present after that. No rank waits in a way that would lend its core.
BREATHING = """
def present(step):
    return len([*HERE.glob(f"in {step} *")])

@lockstep.task
def look(x, step):
    while step == 1 and not (HERE / "left").exists():
        time.sleep(0.001)
    return x

def analyse(step):
    step.publish("x", step.gather(look(step.snapshot("x"), step.number)))

def lead(rank, step):
    while step.number == 2 and not (HERE / "left").exists():
        time.sleep(0.001)
    while step.number == 2 and present(2) < rank.count - 2 and not (HERE / "done 2").exists():
        time.sleep(0.001)
    for partition in rank.partitions_beside:
        step.save("x", [step.number, os.getpid(), rank.count], partition=partition)
    (HERE / f"done {step.number}").touch()

def help_out(rank, step):
    (mark := HERE / f"in {step.number} {rank.number}").touch()
    (HERE / f"joined {step.number}").touch() if step.is_joining else None
    while not (step.should_leave[0] or (HERE / f"done {step.number}").exists()):
        time.sleep(0.001)
    mark.unlink()

def main(rank):
    for step in rank.steps():
        if rank.number == rank.beside[0]:
            lead(rank, step)
        elif step.is_joining or rank.number in step.first_on_cores:
            help_out(rank, step)
        %s
"""
OPTIONS = {"ranks": 2, "mpi": False, "ranks_max": 99, "malleable": True}
POLICY = "auto:no-move"  # On a crowded machine, `auto` may take a node for slow, and leave it out.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("malleable"), 2, 4, virtual=True) as local:
        yield lockstep.Cluster(Leader(local.access))


def test_cores_that_the_analysis_has_done_with_join_the_step(cluster, tmp_path):
    code = BREATHING % "(HERE / 'left').touch() if step.number == 2 else None"
    run = cluster.submit(gang(tmp_path, code, steps=5, **OPTIONS), nodes_min=2, policy=POLICY)
    steps, pids, counts = zip(*(each for each, _ in values(run)), strict=True)
    assert (steps, len({*pids}), {*counts}) == ((0, 1, 2, 3, 4), 1, {8})
    assert (tmp_path / "joined 2").exists()
    assert run.status().record.totals.recoveries == 0


def test_another_run_gets_its_share_within_a_step_and_gives_it_back(cluster, tmp_path):
    code = BREATHING.replace("step == 1", "False") % ""
    run = cluster.submit(gang(tmp_path, code, steps=4, **OPTIONS), nodes_min=2, policy=POLICY)
    eventually(lambda: len([*tmp_path.glob("in 2 *")]) == 6)
    (folder := tmp_path / "other").mkdir()
    code = "def main(rank): [step.save('x', step.number) for step in rank.steps()]"
    other = cluster.submit(gang(folder, code, mpi=False), nodes_min=2)
    assert values(other) == [[0, 0], [1, 1], [2, 2]]
    (tmp_path / "left").touch()
    assert len({pid for (_, pid, _), _ in values(run)}) == 1
    assert (tmp_path / "joined 2").exists()


def test_only_an_elastic_gang_without_mpi_can_be_malleable():
    for options in ({"mpi": False}, {"ranks_max": 4}):
        with pytest.raises(lockstep.ProgramError, match="needs ranks_max and mpi=False"):
            lockstep.Gang(print, malleable=True, **options)
