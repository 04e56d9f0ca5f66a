"""The board puts each idle second down to what ended it. Its clock here is set by hand."""

import pytest

from lockstep.board import Board, Stopwatch, WorkerHandle
from lockstep.protocol.graph import Export, Graph, Imports, Side, Task
from lockstep.protocol.work import Usage
from tests.board.test_board import number, open_queue, post

CORES = 3


class Bench:
    """Partition 0 runs `first`, then `second`, and then `third`, which also needs a halo."""

    def __init__(self, side=Side.SIMULATION):
        self.now = 0.0
        self.board = Board(CORES, clock=lambda: self.now)
        self.stopwatch = Stopwatch(self.board)
        self.stopwatch.watch(CORES, 0, side)
        tasks = [Task("first", b"", [0], 1, 1, 0), Task("second", b"", [1], 2, 1, 0)]
        tasks.append(Task("third", b"", [2, 3], 4, 1, 0))
        graph = Graph(5, tasks, groups=[[1]], given={"x": 0}, kept={"x": 4})
        graph.imports.append(Imports(3, 0, 0, "the halo"))
        graph.exports.append(Export(1, 0, 0))
        self.queue = open_queue(self.board, linger_s=0.01)
        flow = post(self.board, [graph], owner=["here", "there"].__getitem__)
        self.posting = flow.parts[0].posting

    def sit(self):
        self.seat = WorkerHandle(self.queue.seat(0))

    def work(self, seconds, usage=None):
        assert self.seat.next(wait=False)
        self.now += seconds
        self.seat.finish([number(0)], usage or Usage(seconds, seconds, seconds))

    def halo(self, after_s, transit_s):
        self.now += after_s
        label = {"side": 0, "step": 0, "address": 1, "turn": 0, "pile": 0}
        self.board.deliver([(label, number(1))], "there", transit_s)


def test_idle_time_goes_to_the_task_or_the_block_that_came_last():
    bench = Bench()
    bench.sit()
    bench.work(4)
    bench.work(2)  # This readies nothing, so the halo is what the others have waited for.
    bench.halo(after_s=5, transit_s=1)
    bench.work(3)
    assert bench.posting.awaited() == [("first", 2 * 4), ("third", 2 * 3)]
    assert bench.stopwatch.senders() == [("there", [2 * 2 + 3 * 4, 0], 3 * 1)]
    assert bench.stopwatch.times()["busy_s"] == [4 + 2 + 3, 0]
    assert bench.stopwatch.explain() == 0 and not bench.posting.awaited()


def test_a_slow_block_that_nothing_waits_for_costs_nothing():
    bench = Bench()
    bench.sit()
    bench.work(4)
    bench.halo(after_s=0, transit_s=100)
    bench.work(2)
    assert bench.stopwatch.senders() == []
    assert bench.posting.awaited() == [("first", 2 * 4), ("second", 2 * 2)]


def test_the_tasks_of_the_other_program_explain_nothing():
    bench = Bench(Side.ANALYSIS)
    bench.sit()
    bench.work(4)
    assert not bench.posting.awaited() and bench.stopwatch.explain() == 2 * 4


def test_a_core_that_a_ready_task_could_have_had_is_counted_apart():
    bench = Bench()
    bench.now += 7
    assert bench.stopwatch.watch(CORES, 0, Side.SIMULATION) == 1 * 7
    assert bench.stopwatch.explain() == 2 * 7


def test_a_task_s_time_on_its_row_is_split():
    bench = Bench()
    bench.sit()
    bench.work(10, Usage(wall_s=9, cost_s=6, useful_s=3.5, blocked_s=2))
    times = {name: each[Side.SIMULATION] for name, each in bench.stopwatch.times().items()}
    assert times == pytest.approx({"busy_s": 10, "off_cpu_s": 3, "blocked_s": 2, "overhead_s": 1.5})
