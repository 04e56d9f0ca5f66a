"""The board alone: real processes take tasks from it, and die at the worst moment."""

import gc
import mmap
import os
import signal
import weakref
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lockstep.board import Board, Queue, Seat, Space
from lockstep.node.arena import sparse_memory
from lockstep.node.core.flow import Flow, Part
from lockstep.protocol.graph import Blob, Export, Graph, Hold, Imports, Side, Task, View
from lockstep.protocol.work import Usage
from tests.board.fatal import Fatal

USAGE = Usage(0.001, 0.001, 0.001)
NOBODY = (0, 0)


class Extent(Hold, weakref=True):
    pass


@pytest.fixture
def space():
    fd = sparse_memory("boards", Space.BYTES)
    yield Space(fd)
    os.close(fd)


def number(value, hold=None, offset=0):
    return Blob(b"%d" % value, -1, offset, 8, b"", hold)


def mix(inputs):
    return hash(tuple(inputs)) % 1000003


def run(call, offset=0):
    return [number(mix(int(blob.form) for blob in call.inputs), offset=offset)]


def ring(partition, partitions, rounds):
    """In each round, a task reads its own last output and that of both neighbours."""
    around = [(partition + by) % partitions for by in (-1, 1)]
    graph = Graph(1 + 3 * rounds, groups=[around], given={"x": 0}, kept={"x": 3 * rounds})
    for turn in range(rounds):
        mine, base = 3 * turn, turn * partitions
        graph.exports.append(Export(mine, base + partition, 0))
        graph.imports.append(Imports(mine + 1, base, 0, "the halo"))
        graph.tasks.append(Task("mix", b"", [mine, mine + 1, mine + 2], mine + 3, 1, turn))
    return graph


def ring_expected(partitions, rounds):
    values = list(range(partitions))
    for _ in range(rounds):
        values = [
            mix([values[p], values[p - 1], values[(p + 1) % partitions]]) for p in range(partitions)
        ]
    return values


def post(board, graphs, pieces=None, short=True, step=0, owner=lambda partition: "here"):
    flow = Flow(board, Side.SIMULATION, step, "here", len(graphs), owner)
    for partition, graph in enumerate(graphs):
        part = Part(flow, partition, graph)
        for name in part.counts:
            part.posting.predict(name, 0.001, short, -1)
        flow.post(part, {"x": pieces[partition] if pieces else number(partition)})
    return flow


def open_queue(board, keep=99, linger_s=0.0):
    queue = Queue(board, Side.SIMULATION)
    queue.steer(keep, 0, 0, 0, NOBODY, linger_s)
    return queue


def serve(address, offset=0):
    seat, count = Seat(address), 0
    while (call := seat.next()) is not None:
        seat.finish(run(call, offset), USAGE)
        count += 1
    return count


def kept(board):
    _, _, ended = board.collect()
    return {part.partition: int(part.close()[0]["x"].form) for part in ended}


def in_child(work):
    if pid := os.fork():
        return pid
    try:
        work()
        os._exit(0)
    finally:
        os._exit(1)


def test_processes_that_share_a_board_run_each_task_once(space):
    partitions, rounds, rows = 12, 400, 4
    board = Board(rows, space)
    flow = post(board, [ring(p, partitions, rounds) for p in range(partitions)])
    queue, counts = open_queue(board, linger_s=0.5), memoryview(mmap.mmap(-1, 8 * rows)).cast("q")
    seats = [queue.seat(row) for row in range(rows)]
    pids = [in_child(lambda r=r: counts.__setitem__(r, serve(seats[r]))) for r in range(rows)]
    assert [os.waitpid(pid, 0)[1] for pid in pids] == [0] * rows
    assert sum(counts) == partitions * rounds
    assert [part.posting.harvest()[0][1] for part in flow.parts.values()] == [rounds] * partitions
    assert kept(board) == dict(enumerate(ring_expected(partitions, rounds)))


@given(st.integers(1, 6), st.integers(1, 5), st.randoms())
def test_any_mix_of_agent_and_workers_gives_the_same_blocks(partitions, rounds, random):
    board = Board(3)
    post(board, [ring(p, partitions, rounds) for p in range(partitions)])
    queue, seats, jobs = open_queue(board), {}, []
    while queue.look() or queue.count or seats or jobs:
        row, move = random.randrange(3), random.randrange(4)
        if row not in seats and move:
            seats[row] = Seat(queue.seat(row))
        elif row not in seats:
            jobs += filter(None, [queue.take(random.random() < 0.5)])
        elif move and (call := seats[row].next()):
            seats[row].finish(run(call), USAGE)
        else:  # Its worker returns, or dies in a task.
            del seats[row]
            jobs += filter(None, [board.unseat(row)])
        if jobs:
            job = jobs.pop()
            job.finish(run(SimpleNamespace(inputs=job.blobs())))
    assert kept(board) == dict(enumerate(ring_expected(partitions, rounds)))


def test_steps_reuse_the_boards_memory_and_let_go_of_every_extent():
    board, sizes, extents = Board(1), [], []
    queue = open_queue(board)
    for step in range(50):
        given, slab = Extent(), Extent()
        extents += [weakref.ref(given), weakref.ref(slab)]
        pieces = [number(p, given) for p in range(4)]
        flow = post(board, [ring(p, 4, 10) for p in range(4)], pieces, step=step)
        seat = queue.seat(0)
        board.lend(0, slab, 4096, 4096, slab=True)
        del given, slab, pieces
        serve(seat, offset=4096)
        board.unseat(0)
        _, _, ended = board.collect()
        assert extents[-2]() is None  # Its last reader has ended.
        assert all(part.close()[0]["x"].hold is extents[-1]() is not None for part in ended)
        flow.mailbox.close()
        sizes.append(board.nbytes)
    assert not any(extent() for extent in extents)
    assert sizes[1] == sizes[-1]


def test_a_view_is_a_run_of_rows_that_keeps_its_extent():
    views = [View(1 + index, 0, index, 3) for index in range(3)]
    graph = Graph(5, [Task("read", b"", [1, 2, 3], 4, 1, 0)], views, given={"x": 0})
    board, extent = Board(), Extent()
    post(board, [graph], [Blob(b"a", 7, 640, 70, b"sum", extent)], short=False)
    [job], _, _ = board.collect()
    spans = [(blob.rows, blob.offset, blob.nbytes, blob.digest) for blob in job.blobs()]
    assert spans == [(2, 640, 20, b""), (2, 660, 20, b""), (3, 680, 30, b"")]
    assert all(blob.hold is extent for blob in job.blobs())


def test_a_task_does_not_keep_a_block_that_it_only_waits_for():
    tasks = [
        Task("first", b"", [], 1, 1, 0),
        Task("second", b"", [], 2, 1, 0),
        Task("last", b"", [], 3, 1, 0, after=[0, 1, 2]),
    ]
    board, extents = Board(), [Extent(), Extent()]
    flow = post(board, [Graph(4, tasks, given={"x": 0})], [number(0, extents[0])], short=False)
    (first, second), _, _ = board.collect()
    first.finish([number(1, extents[1])])
    extents = [weakref.ref(each) for each in extents]
    board.tidy()
    assert [extent() for extent in extents] == [None, None]
    assert flow.parts[0].posting.blocked() == (2, [2])
    second.finish([number(2)])
    assert [job.task.name for job in board.collect()[0]] == ["last"]


def test_blocks_for_and_from_another_node_pass_through_the_agent():
    board = Board(1)
    flow = post(board, [ring(0, 2, 1)], owner=lambda p: "there" if p else "here")
    assert board.collect()[1] == [((Side.SIMULATION, 0, ("there",)), 0, number(0))]
    assert list(flow.waits()) == [
        "simulation step 0, partition 0: task mix waits for the halo from partition 1"
    ]
    flow.mailbox.deliver([1], [number(1)])
    assert serve(open_queue(board).seat(0)) == 1
    assert kept(board) == {0: ring_expected(2, 1)[0]}


@pytest.mark.parametrize(
    ("terms", "tasks"),
    [
        ((1, 0, 0, 0, NOBODY, 0.0), 12),
        ((0, 0, 0, 0, NOBODY, 0.0), 1),  # The row is owed to another program.
        ((1, 0, 0, 1, (-1, 0), 0.0), 1),  # The agent has a task of an older step.
        ((1, 0, 0, 1, (1, 0), 0.0), 12),
    ],
)
def test_a_worker_leaves_between_tasks_when_the_agent_says_so(terms, tasks):
    board = Board(1)
    post(board, [ring(p, 4, 3) for p in range(4)])
    queue = open_queue(board)
    seat = queue.seat(0)
    queue.steer(*terms)
    assert serve(seat) == tasks
    assert board.unseat(0) is None


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_worker_that_ends_or_stops_under_the_lock_breaks_the_board_only(space, number):
    board, other = Board(1, space), Board(1, space)
    flow = post(board, [ring(p, 2, 3) for p in range(2)])
    post(other, [ring(p, 2, 3) for p in range(2)])
    queue = open_queue(board)
    seat = Seat(queue.seat(0))
    pid = in_child(lambda: seat.finish([Fatal(number)], USAGE))
    os.waitid(os.P_PID, pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
    assert (board.unseat(0), queue.take(True), board.collect()) == (None, None, None)
    assert board.broken
    lent = weakref.ref(extent := Extent())
    board.lend(0, extent, 0, 64, slab=False)
    del extent
    assert lent() is not None  # Another worker's task may still be writing to it.
    post(board, [ring(0, 1, 1)], step=1)
    assert list(flow.waits()) == []
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    assert serve(open_queue(other).seat(0)) == 6


def test_a_dropped_board_makes_room_for_a_clean_one(space):
    boards = []
    while (board := Board(1, space)).reachable:
        boards.append(board)
    post(boards[-1], [ring(0, 1, 1)])
    del boards[-1]
    gc.collect()
    board = Board(1, space)
    assert board.reachable
    assert serve(open_queue(board).seat(0)) == 0
