"""Ranks and their connections outlast moves and other nodes' faults, on real processes."""

import psutil
import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from lockstep.protocol import client
from tests import processes
from tests.gang.programs import gang, values
from tests.waiting import eventually

# Each step adds up all partitions' counts over the links. Before that, the first try of step 2
# `falters`, and leaves bytes on its links that nobody reads.
SUMMING = """
def note(rank):
    sockets = [os.readlink(each) for each in Path("/proc/self/fd").iterdir() if each.exists()]
    with (HERE / f"rank {os.getpid()}").open("a") as file:
        print(rank.first_step, *(each for each in sockets if "socket" in each), file=file)

def swap(link, value):
    room = memoryview(theirs := bytearray(8))
    while not link.send(value.to_bytes(8)):
        pass
    while room:
        room = room[link.receive_into(room) :]
    return int.from_bytes(theirs)

def stand_still(rank):
    if rank.number == rank.count - 1:
        (HERE / "stuck").write_text(str(os.getpid()))
        time.sleep(1000)
    while True:
        os.sched_yield()

def main(rank):
    assert not any(rank.scratch.glob(f"mark {rank.number}"))
    (rank.scratch / f"mark {rank.number}").touch()
    counts = {p: piece.get("x", p) for p, piece in rank.pieces.items()}
    links = rank.connect({*range(rank.count)} - {rank.number})
    note(rank)
    is_first = not (HERE / "stuck").exists()
    for step in rank.steps():
        if step.number == 2 and is_first:
            [link.send(bytes(1 << 24)) for link in links.values() if FLOODS]
            falter(rank)
        own = sum(counts.values())
        total = own + sum(swap(link, own) for _, link in sorted(links.items()))
        for p in counts:
            counts[p] = (counts[p] + total) %% 1009
            step.save("x", counts[p], partition=p)

FLOODS = %s

def falter(rank):
    %s
"""
PARTITIONS = 6
OPTIONS = {"mpi": False, "ranks_max": 99, "lasting": True, "keeps_files": False}


def expected(steps):
    counts = [*range(PARTITIONS)]
    return [counts := [(each + sum(counts)) % 1009 for each in counts] for _ in range(steps)]


@pytest.fixture
def local(tmp_path):
    (written := tmp_path / "out/written").mkdir(parents=True)
    with LocalCluster(tmp_path / "cluster", 3, 2, virtual=True, written=written) as local:
        yield local


def submit(local, folder, falter, steps=5, floods=True, more="", **limits):
    path = gang(folder, SUMMING % (floods, falter) + more, PARTITIONS, steps, **OPTIONS)
    cluster = lockstep.Cluster(Leader(local.access))
    eventually(lambda: len(cluster.status().nodes) == 3)
    # With moves, a node that seems slow on a crowded machine would lose its ranks.
    return cluster.submit(path, policy="auto:no-move", **limits)


def stuck_rank(folder):
    eventually((note := folder / "stuck").exists)
    return psutil.Process(int(eventually(note.read_text)))


def node_of(local, rank):
    pids = {each.pid for each in rank.parents()}
    [name] = (name for name, pid in local.pids().items() if pid in pids)
    return name


def launches(folder):
    """For each process that was in the first: the sockets that it had in each."""
    notes = ([line.split() for line in f.read_text().splitlines()] for f in folder.glob("rank *"))
    return [[{*line[1:]} for line in lines] for lines in notes if lines[0][0] == "0"]


def test_the_ranks_of_other_nodes_outlast_a_machine_with_their_connections(local, tmp_path):
    run = submit(local, tmp_path, "stand_still(rank)")
    node = psutil.Process(local.pids()[node_of(local, stuck_rank(tmp_path))])
    with processes.frozen([node]):
        assert values(run) == expected(5)
    survivors = [each for each in launches(tmp_path) if len(each) > 1]
    assert (len(survivors), len(launches(tmp_path))) == (4, 6)
    for before, after in survivors:  # Two lines have closed, and only the listener is new.
        assert (len(before - after), len(after - before)) == (3, 1)
    assert run.status().record.totals.recoveries == 1


def test_only_the_node_of_a_rank_that_dies_gets_new_processes(local, tmp_path):
    run = submit(local, tmp_path, "stand_still(rank)")
    stuck_rank(tmp_path).kill()
    assert values(run) == expected(5)
    assert sorted(map(len, launches(tmp_path))) == [1, 1, 2, 2, 2, 2]


@pytest.mark.parametrize(
    "deed",
    ["time.sleep(1000)", "Path('log').write_text('a')"],
    ids=["that does not wait", "that has written a file"],
)
def test_a_rank_that_cannot_last_is_replaced_at_no_further_cost(local, tmp_path, deed):
    falter = f"rank.number or ((HERE / 'did').touch(), {deed}); stand_still(rank)"
    run = submit(local, tmp_path, falter)
    eventually((tmp_path / "did").exists)
    stuck_rank(tmp_path).kill()
    assert values(run) == expected(5)
    assert sum(len(each) > 1 for each in launches(tmp_path)) == 2
    assert run.status().record.totals.recoveries == 1


# It draws from the file's seed before its first step, and has a monitor throughout.
MONITORED = """
import random, threading
from lockstep.linux.syscalls import signal_trees
np.random.seed(1), random.seed(2)
summing = main

def main(rank):
    (HERE / f"drew {np.random.random()} {random.random()}").touch()
    is_over = threading.Event()
    child = subprocess.Popen(["sh", "-c", "while sleep 0.1; do :; done"])
    (thread := threading.Thread(target=is_over.wait, args=[1000])).start()
    try:
        summing(rank)
    finally:
        left = "nothing" if rank.first_step else %r
        if left != "child":
            signal_trees([child.pid], signal.SIGKILL), child.wait()
        if left != "thread":
            is_over.set(), thread.join()
"""


@pytest.mark.parametrize("left", ["nothing", "child", "thread"])
def test_a_second_call_of_main_begins_like_the_first(local, tmp_path, left):
    """Ranks whose first call has left something behind are replaced."""
    run = submit(local, tmp_path, "stand_still(rank)", more=MONITORED % left)
    stuck_rank(tmp_path).kill()
    assert values(run) == expected(5)
    assert len([*tmp_path.glob("drew *")]) == 1
    assert sum(len(each) > 1 for each in launches(tmp_path)) == 4 * (left == "nothing")
    assert run.status().record.totals.recoveries == 1


def test_ranks_outlast_a_node_that_leaves_and_one_that_comes(local, tmp_path):
    code = "(HERE / 'stuck').write_text(str(os.getpid())) if rank.number == 5 else None"
    run = submit(local, tmp_path, code, steps=100_000, floods=False)
    leader, name = Leader(local.access), node_of(local, stuck_rank(tmp_path))

    def has_steps_on(count):
        record = run.status().record
        return len(record.plan.placement(record.published).nodes) == count

    for count in (2, 3):
        leader.call(client.Drain(name, draining=count == 2))
        eventually(lambda: has_steps_on(count))  # noqa: B023
    lines = zip(range(run.status().record.saved + 5), run.results(), strict=False)
    found = [line["x"] for _, line in lines]
    assert found == expected(len(found))
    assert sum(len(each) >= 3 for each in launches(tmp_path)) == 4


def test_only_an_elastic_gang_without_mpi_and_files_can_last():
    for change in ({"mpi": True}, {"ranks_max": None}, {"keeps_files": True}):
        with pytest.raises(lockstep.ProgramError, match="a lasting gang needs"):
            lockstep.Gang(print, **OPTIONS | change)
