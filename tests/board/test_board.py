"""The board alone: real processes take tasks from it, and die at the worst moment."""

import contextlib
import gc
import itertools
import mmap
import os
import signal
import sys
import weakref

import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

import lockstep
from lockstep.board import Board, Queue, WorkerHandle, bytes_of, pack
from lockstep.model.unfold import unfold
from lockstep.node.boards import shared_board
from lockstep.node.core.scheduling.core_table import Terms
from lockstep.node.core.scheduling.partition_graph import Flow, Part
from lockstep.protocol.graph import Blob, Export, Graph, Imports, Loop, Side, Task, View
from lockstep.protocol.work import Usage
from tests.board.fatal import Fatal
from tests.model.small import add, everywhere, nothing, same
from tests.waiting import eventually

USAGE = Usage(0.001, 0.001, 0.001)


def number(value, offset=0):
    return Blob(b"%d" % value, -1, offset, 8)


def placed(board, blob):
    assert board.make_room([blob])
    return blob


def mix(inputs):
    return hash(tuple(inputs)) % 1000003


def run(call, offset=0):
    return [number(mix(int(blob.form) for blob in call.inputs), offset)]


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


def looped_ring(partition, partitions, rounds):
    """The same, declared once."""
    body = ring(partition, partitions, 1)
    loop = Loop(rounds, Graph(4, body.tasks, [], body.imports, body.exports), [0], [3], 1, 1, 0)
    return Graph(2, loops=[loop], groups=body.groups, given={"x": 0}, kept={"x": 1})


def ring_expected(partitions, rounds):
    values = list(range(partitions))
    for _ in range(rounds):
        values = [
            mix([values[p], values[p - 1], values[(p + 1) % partitions]]) for p in range(partitions)
        ]
    return values


def post(
    board, graphs, pieces=None, short=True, step=0, owner=lambda _: "here", side=Side.SIMULATION
):
    flow = Flow(board, side, step, "here", len(graphs), owner)
    for partition, graph in enumerate(graphs):
        piece = {"x": pieces[partition] if pieces else number(partition)}
        part = Part(flow, partition, pack(graph), piece)
        for name in part.counts:
            part.posting.predict(name, 0.001, short, -1)
        while not part.post(20)[1]:
            pass
    return flow


def open_queue(board, keep=99, linger_s=0.0):
    board.steer([Terms(keep, linger_s=linger_s), Terms()], False, 0)
    return Queue(board, Side.SIMULATION)


def serve(address, allocates=False):
    seat, count = WorkerHandle(address), 0
    while (call := seat.next()) is not None:
        seat.finish(run(call, *seat.allocate([8] * allocates)), USAGE)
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


@pytest.mark.parametrize("ring", [ring, looped_ring])
def test_processes_that_share_a_board_run_each_task_once(ring):
    partitions, rounds, rows = 12, 400, 4
    board = shared_board(rows)
    flow = post(board, [ring(p, partitions, rounds) for p in range(partitions)])
    queue, counts = open_queue(board, linger_s=0.5), memoryview(mmap.mmap(-1, 8 * rows)).cast("q")
    seats = [queue.seat(row) for row in range(rows)]
    pids = [in_child(lambda r=r: counts.__setitem__(r, serve(seats[r]))) for r in range(rows)]
    assert [os.waitpid(pid, 0)[1] for pid in pids] == [0] * rows
    assert sum(counts) == partitions * rounds
    assert [part.posting.harvest()[0][1] for part in flow.parts.values()] == [rounds] * partitions
    assert kept(board) == dict(enumerate(ring_expected(partitions, rounds)))


@given(st.integers(1, 6), st.integers(1, 5), st.sampled_from([ring, looped_ring]), st.randoms())
def test_any_mix_of_agent_and_workers_gives_the_same_blocks(partitions, rounds, ring, random):
    board = Board(3)
    post(board, [ring(p, partitions, rounds) for p in range(partitions)])
    queue, seats, jobs = open_queue(board), {}, []
    while queue.look() or queue.count or seats or jobs:
        row, move = random.randrange(3), random.randrange(4)
        if row not in seats and move:
            seats[row] = WorkerHandle(queue.seat(row))
        elif row not in seats:
            jobs += filter(None, [queue.take(random.random() < 0.5)])
        elif move and (call := seats[row].next()):
            seats[row].finish(run(call), USAGE)
        else:  # Its worker returns, or dies in a task.
            del seats[row]
            jobs += filter(None, [board.unseat(row)])
        if jobs:
            job = jobs.pop()
            job.finish(run(job.call()))
    assert kept(board) == dict(enumerate(ring_expected(partitions, rounds)))


@pytest.mark.parametrize("ring", [ring, looped_ring])
def test_steps_reuse_the_boards_memory_and_let_go_of_every_extent(ring):
    board, sizes = shared_board(1), []
    queue = open_queue(board)
    for step in range(50):
        pieces = [placed(board, number(p)) for p in range(4)]
        post(board, [ring(p, 4, 10) for p in range(4)], pieces, step=step)
        del pieces
        serve(queue.seat(0), allocates=True)
        board.unseat(0)
        saved = [part.close() for part in board.collect()[2]]
        assert board.used == 4 * 64  # All else has had its last reader.
        board.close_through(Side.SIMULATION, step)
        del saved
        assert board.used == 0
        sizes.append(board.nbytes)
    assert sizes[1] == sizes[-1]


def test_a_loop_takes_no_more_memory_for_more_turns():
    sizes = []
    for rounds in (10, 10_000):
        board = shared_board(1)
        post(board, [looped_ring(p, 4, rounds) for p in range(4)])
        assert serve(open_queue(board).seat(0), allocates=True) == 4 * rounds
        assert kept(board) == dict(enumerate(ring_expected(4, rounds)))
        sizes.append(board.nbytes)
    assert sizes[0] == sizes[1]


@given(st.lists(st.integers(-20, 1_000_000), max_size=200))
def test_extents_never_overlap_and_all_come_back(moves):
    board, blobs = shared_board(0), []
    start = placed(board, Blob(b"", -1, 0, 1 << 30)).offset
    for move in moves:
        if move > 0:
            blobs.append(placed(board, Blob(b"", -1, 0, move)))
        elif blobs:
            del blobs[move % len(blobs)]
        spans = sorted((blob.offset, blob.offset + blob.nbytes) for blob in blobs)
        assert all(one[1] <= later[0] for one, later in itertools.pairwise(spans))
    blobs.clear()
    assert board.used == 0
    assert placed(board, Blob(b"", -1, 0, 1 << 30)).offset == start


def test_an_output_keeps_only_the_bytes_that_it_fills():
    board = shared_board(1)
    _, offset = WorkerHandle(board.seat(0)).allocate([1 << 20, 1 << 20])
    assert board.claim(0, [output := number(1, offset)])
    assert (board.used, output.hold is None) == (64, False)
    assert not board.claim(0, [number(1, offset)])  # That task had taken nothing.


def test_trimming_returns_free_pages_only():
    board = shared_board(0)
    freed, used = (placed(board, Blob(b"", -1, 0, 4 << 20)) for _ in range(2))
    bytes_of(freed)[:] = bytes_of(used)[:] = b"x" * (4 << 20)
    del freed
    board.trim()
    assert os.fstat(board.source.arena_fd).st_blocks * 512 == board.used == 4 << 20
    assert bytes_of(used) == b"x" * (4 << 20)


def test_a_view_is_a_run_of_rows_that_keeps_its_extent():
    views = [View(1 + index, 0, index, 3) for index in range(3)]
    graph = Graph(5, [Task("read", b"", [1, 2, 3], 4, 1, 0)], views, given={"x": 0})
    board = shared_board(0)
    post(board, [graph], [placed(board, Blob(b"a", 7, 0, 70, b"sum"))], short=False)
    [job], _, _ = board.collect()
    spans = [(blob.rows, blob.offset, blob.nbytes, blob.digest) for blob in job.call().inputs]
    assert spans == [(2, 0, 20, b""), (2, 20, 20, b""), (3, 40, 30, b"")]
    assert board.used == 128


def test_a_task_does_not_keep_a_block_that_it_only_waits_for():
    tasks = [
        Task("first", b"", [], 1, 1, 0),
        Task("second", b"", [], 2, 1, 0),
        Task("last", b"", [], 3, 1, 0, after=[0, 1, 2]),
    ]
    board = shared_board(0)
    post(board, [Graph(4, tasks, given={"x": 0})], [placed(board, number(0))], short=False)
    (first, second), _, _ = board.collect()
    first.finish([placed(board, number(1))])
    assert (board.used, board.collect()) == (0, None)
    second.finish([number(2)])
    assert [job.name for job in board.collect()[0]] == ["last"]


def test_blocks_for_and_from_another_node_pass_through_its_link():
    board = Board(1)
    flow = post(board, [ring(0, 2, 1)], owner=lambda p: "there" if p else "here")
    assert board.collect()[1] == ["there"]
    label = {"side": Side.SIMULATION, "step": 0, "address": 0, "turn": 0, "pile": 0}
    assert board.take("there") == [(label, number(0))]
    assert list(flow.waits()) == [
        "simulation step 0, partition 0: task mix waits for the halo from partition 1"
    ]
    assert board.deliver([(label | {"address": 1}, number(1))], "there", 0)  # No worker takes it.
    assert serve(open_queue(board).seat(0)) == 1
    assert kept(board) == {0: ring_expected(2, 1)[0]}


@pytest.mark.parametrize(
    ("terms", "tasks"),
    [
        (Terms(keep=1), 12),
        (Terms(keep=0), 1),  # The row is owed to another program.
        (Terms(keep=1, rivals=1, rival=(-1, 0)), 1),  # The agent has a task of an older step.
        (Terms(keep=1, rivals=1, rival=(1, 0)), 12),
    ],
)
def test_a_worker_leaves_between_tasks_when_the_agent_says_so(terms, tasks):
    board = Board(1)
    post(board, [ring(p, 4, 3) for p in range(4)])
    queue = open_queue(board)
    seat = queue.seat(0)
    board.steer([terms, Terms()], False, 0)
    assert serve(seat) == tasks
    assert board.unseat(0) is None


@pytest.mark.parametrize(
    ("lending", "shares", "sides"),
    [(False, (1, 0), "0000"), (True, (1, 0), "00001111"), (True, (0, 1), "01111000")],
)
def test_a_row_takes_the_other_programs_tasks_by_their_shares(lending, shares, sides):
    board = Board(1)
    for side in Side:
        post(board, [ring(p, 2, 2) for p in range(2)], side=side)
    seat, taken = WorkerHandle(Queue(board, Side.SIMULATION).seat(0)), ""
    board.steer([Terms(keep=1, share=share) for share in shares], lending, 0)
    while call := seat.next():
        taken += str(seat.where()[0])
        seat.finish(run(call), USAGE)
    assert taken == sides


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_worker_that_ends_or_stops_under_the_lock_breaks_the_board_only(number):
    board, other = shared_board(1), shared_board(1)
    flow = post(board, [ring(p, 2, 3) for p in range(2)])
    post(other, [ring(p, 2, 3) for p in range(2)])
    queue = open_queue(board)
    seat = WorkerHandle(queue.seat(0))
    pid = in_child(lambda: seat.finish([Fatal(number)], USAGE))
    os.waitid(os.P_PID, pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
    assert (board.unseat(0), queue.take(True), board.collect()) == (None, None, None)
    assert board.broken
    assert not board.make_room([Blob(b"", -1, 0, 64)])  # A task may still be writing anywhere.
    post(board, [ring(0, 1, 1)], step=1)
    assert list(flow.waits()) == []
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    assert serve(open_queue(other).seat(0)) == 6


@given(st.integers(0, 60), st.integers(-3, 1 << 62))
def test_any_wrong_word_in_a_graph_breaks_no_more_than_its_board(index, word):
    board, graph = shared_board(1), pack(looped_ring(0, 1, 3))
    words = memoryview(bytearray(graph.words)).cast("q")
    words[index % len(words)] = word
    graph.words = words.tobytes()
    flow = Flow(board, Side.SIMULATION, 0, "here", 1, lambda _: "here")
    Part(flow, 0, graph, {"x": number(0)}).post(1000)
    assert len(list(flow.waits())) <= 1
    assert board.broken == bool(board.fault)


def test_a_dropped_board_leaves_no_descriptor():
    before = len(os.listdir("/proc/self/fd"))  # noqa: PTH208
    for _ in range(5000):
        placed(shared_board(1), number(0))
    assert len(os.listdir("/proc/self/fd")) <= before  # noqa: PTH208


def declared(simulate, partitions=1):
    program = lockstep.Program(simulate=simulate, analyse=nothing, partitions=partitions, steps=1)
    return [unfold(program, Side.SIMULATION, 0, p, {"x": int}) for p in range(partitions)]


def names_in_order(board, limit=10_000):
    """Runs tasks as a worker does."""
    seat, names = WorkerHandle(open_queue(board).seat(0)), []
    while len(names) < limit and seat.next() is not None:
        names.append(seat.where()[3])
        seat.finish([number(0)], USAGE)
    return names


def test_a_block_is_used_up_before_more_are_made():
    def simulate(step):
        samples = [same.options(name="make")(seed) for seed in range(50)]
        step.save("x", add(*[same.options(name="use")(each) for each in samples]))

    post(board := shared_board(1), declared(simulate))
    assert names_in_order(board) == ["make", "use"] * 50 + ["add"]


def test_a_task_that_needs_nothing_stays_within_a_few_turns_of_its_loop():
    def simulate(step):
        def body(x, turn):
            return add(x, step.receive("never", 0), same(turn))

        step.save("x", step.repeat(1000, body, step.previous("x")))

    post(board := shared_board(1), declared(simulate))
    assert names_in_order(board) == ["same"] * 4


def test_a_loop_may_start_from_what_only_its_own_end_gives():
    def simulate(step):
        def body(state, turn):
            return [*map(same, state)]

        early, late = step.repeat(20, body, [step.previous("x"), step.receive("end", 0)])
        step.send("end", early, 0)
        step.save("x", late)

    post(board := shared_board(1), declared(simulate))
    assert names_in_order(board) == ["same"] * 40


def test_readers_that_are_many_turns_apart_each_get_their_turn():
    def simulate(step):
        first = step.receive("go", 1) if step.partition == 2 else 0
        last = step.repeat(300, lambda x, turn: add(x, step.broadcast(same(turn))), first)
        if step.partition == 1:
            step.send("go", last, 2)
        return last

    total = sum(range(300))
    assert everywhere(simulate) == [total, total, 2 * total]


@pytest.mark.parametrize("reader", ["sender", "reader"])
def test_a_sender_waits_for_a_slow_reader_once_memory_is_short(reader):
    def simulate(step):
        def body(x, turn):
            return step.broadcast(same.options(name=f"make {step.partition}")(x))

        step.save("x", step.repeat(60, body, step.previous("x")))

    boards = {node: shared_board(1) for node in {"sender", reader}}
    owners, graphs = ["sender", reader], declared(simulate, 2)
    for node, board in boards.items():
        board.limit(40 << 20)
        flow = Flow(board, Side.SIMULATION, 0, node, owners.count(node), owners.__getitem__)
        for partition in (each for each in (0, 1) if owners[each] == node):
            Part(flow, partition, pack(graphs[partition]), {"x": number(0)}).post(sys.maxsize)

    ready, ended, most = [], [], 0
    while len(ended) < 2:
        for node, board in [*boards.items()] * 2:
            jobs, _, done = board.collect() or ([], [], [])
            ready, ended = ready + [(job, board) for job in jobs], ended + done
            for other in {"sender", reader} - {node}:
                with contextlib.suppress(KeyError):  # It has not yet heard of that node.
                    blocks = [(at, Blob(b"", -1, 0, each.nbytes)) for at, each in board.take(other)]
                    boards[other].deliver(
                        [(at, placed(boards[other], b)) for at, b in blocks], node, 0
                    )
                    del blocks
            most = max(most, board.used)
        if len(ended) < 2:
            ready.sort(key=lambda each: each[0].name)  # The sender whenever it can.
            job, board = ready.pop(0)
            job.finish([placed(board, Blob(b"", -1, 0, 1 << 20))])
    assert most < 20 << 20


def test_outputs_are_found_in_any_order_however_many_they_are():
    """A search from one extent to the next would take minutes."""
    board = shared_board(1)
    offsets = WorkerHandle(board.seat(0)).allocate([8] * 300_000)
    outputs = [number(1, offset) for offset in reversed(offsets)]
    assert board.claim(0, outputs) and all(each.hold for each in outputs)


def test_a_worker_stops_waiting_for_the_lock_once_the_board_is_broken():
    post(board := shared_board(2), [ring(p, 2, 3) for p in range(2)])
    queue = open_queue(board)
    holder, waiter = (WorkerHandle(queue.seat(row)) for row in range(2))
    pids = [in_child(lambda: holder.finish([Fatal(signal.SIGSTOP)], USAGE))]
    os.waitid(os.P_PID, pids[0], os.WSTOPPED | os.WNOWAIT)
    pids.append(in_child(lambda: waiter.finish([number(0)], USAGE)))
    try:
        eventually(lambda: psutil.Process(pids[1]).status() == psutil.STATUS_SLEEPING)
        assert board.unseat(0) is None and board.broken
        eventually(lambda: os.waitid(os.P_PID, pids[1], os.WEXITED | os.WNOHANG | os.WNOWAIT))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def test_a_board_that_is_dropped_while_a_graph_is_posted_is_freed():
    board = shared_board(1)
    flow = Flow(board, Side.SIMULATION, 0, "here", 1, lambda _: "here")
    assert not Part(flow, 0, pack(ring(0, 1, 50)), {"x": placed(board, number(0))}).post(20)[1]
    left = weakref.ref(board)
    del board, flow
    gc.collect()
    assert left() is None


def test_pages_that_are_being_returned_do_not_count_against_a_task():
    board = shared_board(1)
    board.limit(5 << 20)
    post(board, [ring(0, 1, 1)])
    seat = WorkerHandle(open_queue(board).seat(0))
    freed, used = (placed(board, Blob(b"", -1, 0, size << 20)) for size in (4, 2))
    del freed
    board.trim()  # Until the agent next takes the lock, the board may be as during the trim.
    assert seat.allocate([1 << 20]) and used.hold


def test_a_missing_key_is_named_through_a_loop_and_a_split():
    def simulate(step):
        halves = step.repeat(3, lambda x, turn: (add(turn), step.receive("typo", 0)), (0, 0))[1]
        step.save("x", add(*halves.split(2)))

    flow = post(board := shared_board(1), declared(simulate))
    names_in_order(board)
    assert "add waits for 'typo'" in next(flow.waits())
