"""What a short task returns is copied only where that is needed, and its call is as good as new."""

import numpy as np
import pytest

import lockstep
from lockstep.board import Queue, WorkerHandle, bytes_of, pack
from lockstep.model import context
from lockstep.model.unfold import unfold
from lockstep.node.boards import shared_board
from lockstep.node.core.scheduling.core_table import Terms
from lockstep.node.core.scheduling.partition_graph import Flow, Part
from lockstep.protocol.graph import START, Side
from lockstep.worker import execute
from lockstep.worker.values import Heap


@pytest.fixture
def run(monkeypatch):
    """Runs a `start` on one row. Gives each task's outputs, the saved values and the bytes kept."""

    def run(start):
        board = shared_board(1)
        heap = Heap(board.source)
        monkeypatch.setattr(context.current, "empty", heap.empty)
        program = lockstep.Program(partitions=1, steps=1, start=start, simulate=id, analyse=id)
        graph = pack(unfold(program, Side.SIMULATION, START, 0, {}))
        part = Part(Flow(board, Side.SIMULATION, START, "", 1, lambda _: ""), 0, graph, {})
        for name in part.counts:
            part.posting.predict(name, 0.001, True, -1)
        part.post(1 << 30)
        board.steer([Terms(1), Terms()], False, 0)
        seat, made = WorkerHandle(Queue(board, Side.SIMULATION).seat(0)), []

        def write(values):
            made.append((outputs := Heap.write(heap, values)).blobs())
            return outputs

        heap.write, runner = write, execute.Runner(heap)
        while runner.serve(seat, None):
            pass
        board.unseat(0)
        saved, _ = part.close()
        board.make_room(soil := [type(made[0][0])(b"", -1, 0, 1 << n) for n in range(6, 22)])
        for blob in soil:
            bytes_of(blob)[:] = b"\7" * blob.nbytes
        del soil, blob
        return made, {name: np.array(heap.read(each)) for name, each in saved.items()}, board.used

    return run


@lockstep.task
def count(length):
    array = lockstep.empty(length)
    array[:] = np.arange(length)
    return array


def cut_up(cut, outputs, given):
    def start(step):
        task = lockstep.task(lambda x: cut(count(100_000) if x is None else x))
        for at, block in enumerate(
            task.options(outputs=outputs)(count(100_000) if given else None)
        ):
            step.save(str(at), block)

    return start


@pytest.mark.parametrize("given", [True, False])
def test_a_whole_array_and_its_large_slices_stay_where_they_are(run, given):
    def cut(x):
        return x, x[8_000:40_000], x[40_000:].reshape(-1, 3)

    made, saved, used = run(cut_up(cut, 3, given))
    assert [blob.offset - made[0][0].offset for blob in made[-1]] == [0, 64_000, 320_000]
    assert used < 1_000_000
    np.testing.assert_equal([*saved.values()], [*cut(np.arange(100_000.0))])


@pytest.mark.parametrize("given", [True, False])
def test_other_slices_are_copied_and_keep_no_large_array_alive(run, given):
    def cut(x):
        return x[8:16], x[1:10_001], x[::100]

    made, saved, used = run(cut_up(cut, 3, given))
    assert all(blob.offset % 64 == 0 for blob in made[-1])
    assert used < 120_000
    np.testing.assert_equal([*saved.values()], [*cut(np.arange(100_000.0))])


@pytest.mark.parametrize(
    "make", [lambda: [0], lambda: {0}, lambda: bytearray(1), lambda: {"a": 1}, lambda: {(1,): 1}]
)
@pytest.mark.parametrize("twice", [True, False])
def test_each_turn_gets_constants_of_its_own(run, make, twice):
    def start(step):
        step.save("x", step.repeat(5, lambda x, turn: use_up(x, turn, one, other=other), 0))

    one = make()
    other = one if twice else make()
    assert run(start)[1]["x"] == int("".join(f"{turn}{2 - twice}" for turn in range(5)))


@lockstep.task
def use_up(digits, turn, one, other):
    found = len(one)
    one.clear()
    found += len(other)
    other.clear()
    return 100 * digits + 10 * turn + found
