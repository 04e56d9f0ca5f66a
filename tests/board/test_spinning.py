"""Workers that have a core of their own: they host the links' threads, and may be absent."""

import os
import select
import threading
import time

import pytest

from lockstep.board import Board, Stopwatch, WorkerHandle, bytes_of
from lockstep.node.boards import shared_board
from lockstep.protocol.graph import Blob, Export, Graph, Imports, Task
from tests.board.test_board import USAGE, number, open_queue, post
from tests.board.test_links import give, linked
from tests.board.test_links import post as post_at
from tests.waiting import eventually

LONG_S = 60.0


@pytest.fixture
def cpu():
    """Binds this thread to one CPU when called, as a worker is."""
    allowed = os.sched_getaffinity(0)
    yield lambda: os.sched_setaffinity(0, {max(allowed)}) or max(allowed)
    os.sched_setaffinity(0, allowed)
    WorkerHandle((board := Board(1)).seat(0)), board  # This thread hosts no more.


def lone(name):
    return Graph(2, [Task(name, b"", [0], 1, 1, 0)], given={"x": 0}, kept={"x": 1})


def idle_seat(board, row, step, spin_s, arrivals=-1):
    post(board, [lone("first")], step=step)
    seat = WorkerHandle(open_queue(board, linger_s=LONG_S).seat(row), spin_s, arrivals)
    seat.finish([Blob(b"0", -1, 0, 0)], USAGE)
    assert seat.idle
    return seat


def link_cpus():
    others = set(threading.enumerate()) - {threading.main_thread()}
    return [os.sched_getaffinity(each.native_id) for each in others if "serve" in each.name]


def test_a_task_waits_for_any_core_and_not_for_an_absent_one(cpu):
    board = Board(2)
    absent = idle_seat(board, 0, 0, LONG_S)
    time.sleep(0.01)
    idle_seat(board, 1, 1, 0)
    post(board, [lone("second"), lone("third")], step=2)
    assert board.running(0) is None and board.running(1)[-1] == "second"
    assert absent.next() and absent.where()[-1] == "third"


def test_the_wait_for_an_absent_worker_counts_as_time_off_its_core(cpu):
    now = [1.0]
    (stopwatch := Stopwatch(board := Board(1, clock=lambda: now[0]))).watch(1, 0, None)
    idle_seat(board, 0, 0, LONG_S)
    now[0] += 1
    post(board, [lone("second")], step=1)
    now[0] += 3
    assert stopwatch.times()["off_cpu_s"] == [3, 0] and stopwatch.watch(1, 0, None) == 0


def test_a_worker_that_has_gone_to_sleep_is_woken_for_a_task(cpu):
    board = Board(1)
    seat = idle_seat(board, 0, 0, 1e-3)
    (timer := threading.Timer(0.1, post, [board, [lone("second")]], {"step": 1})).start()
    assert seat.next() and seat.where()[-1] == "second"
    timer.join()


def test_a_sender_runs_on_the_core_that_has_made_its_block(tmp_path, cpu):
    giver, taker = shared_board(1), shared_board(0)
    give(giver, 98, [b"makes the outbox"])
    with linked(tmp_path, giver, taker):
        eventually(taker.in_flight)
        here, steps = cpu(), iter(range(90))

        def is_hosted():
            graph = lone("make")
            graph.groups, graph.exports = [[1]], [Export(1, 0, 0)]
            where = ["here", "taker"].__getitem__
            post(giver, [graph], [number(0)], step=next(steps), owner=where)
            seat = WorkerHandle(open_queue(giver).seat(0), LONG_S)
            seat.finish([Blob(b"0", -1, 0, 0)], USAGE)
            return {here} in link_cpus()

        eventually(is_hosted)


@pytest.mark.parametrize("looks", [True, False])
def test_blocks_arrive_whether_or_not_an_idle_worker_looks_out_for_them(tmp_path, cpu, looks):
    giver, taker = shared_board(0), shared_board(1)
    taker.announce_arrivals(arrivals := select.epoll())
    give(giver, 98, [b"makes the outbox"])
    with linked(tmp_path, giver, taker):
        eventually(taker.in_flight)
        cpu()
        for step in range(0, 40, 2):
            seat = idle_seat(taker, 0, step, 0.05, arrivals.fileno())
            graph = Graph(2, [Task("read", b"", [0], 1, 1, 0)], groups=[[0]])
            graph.imports = [Imports(0, 0, 0, "a block")]
            post_at(taker, "taker", step + 1, graph, {})
            give(giver, step + 1, [content := os.urandom(1000)])
            if looks:
                seat.next(wait=False)
            [job] = eventually(lambda: (taker.collect() or [[]])[0])
            assert bytes(bytes_of(job.call().inputs[0])) == content
            job.finish([Blob(b"0", -1, 0, 0)])
            taker.unseat(0)
