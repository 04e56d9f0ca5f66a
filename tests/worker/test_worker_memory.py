"""Blocks stay right however a task treats shared memory."""

import ctypes
import pickle
from pathlib import Path

import numpy as np
import pytest

from lockstep.board import WorkerHandle, bytes_of
from lockstep.errors import ProgramError
from lockstep.node.boards import shared_board
from lockstep.protocol.graph import Blob
from lockstep.worker.values import Heap

MAPS = Path("/proc/self/maps")
ATOM = np.dtype([("kind", "i1"), ("x", "f8")], align=True)
NESTED = np.dtype([("atoms", ATOM, 2), ("sum", np.longdouble)])


class Bench:
    """Runs functions as tasks, on blobs."""

    def __init__(self):
        self.board = shared_board(1)
        self.heap = Heap(self.board.source)

    def run(self, function, *inputs):
        self.heap.begin(WorkerHandle(self.board.seat(0)))
        [blob] = self.heap.write([function(*map(self.heap.read, inputs))]).blobs()
        self.heap.end()
        assert self.board.claim(0, [blob])
        return blob

    def value(self, blob):
        return pickle.loads(pickle.dumps(self.heap.read(blob)))

    def soil(self, byte):
        """Fills free memory, as later blocks would."""
        blobs = [Blob(b"", -1, 0, 1 << power) for power in range(20, 5, -1)]
        self.board.make_room(blobs)
        for blob in blobs:
            bytes_of(blob)[:] = bytes([byte]) * blob.nbytes
        return blobs


@pytest.fixture
def bench():
    return Bench()


def test_an_input_is_copied_even_if_an_empty_array_has_its_address(bench):
    given = bench.run(lambda: np.arange(4.0))
    returned = bench.run(lambda x: (bench.heap.empty((0, 3), float), x)[1], given)
    del given
    bench.soil(7)
    assert bench.value(returned).tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize(
    "write",
    [lambda x: np.add.at(x, [0, 1], 1), lambda x: ctypes.memset(x.ctypes.data, 1, x.nbytes)],
)
def test_a_write_to_an_input_fails_and_changes_nothing(bench, write):
    given = bench.run(lambda: np.zeros(5000))
    with pytest.raises((ProgramError, ValueError), match="read-only"):
        bench.run(write, given)
    assert not bench.value(given).any()
    assert bench.value(bench.run(lambda x: x + 1, given)).sum() == 5000


@pytest.mark.parametrize("wrap", [lambda x: x, lambda x: {"in a pickle": x}])
def test_an_input_that_is_kept_never_changes(bench, wrap):
    given, kept = bench.run(lambda: wrap(np.arange(5000.0))), []
    bench.run(kept.append, given)
    del given
    bench.soil(7)
    np.testing.assert_equal(kept[0], wrap(np.arange(5000.0)))


@pytest.mark.parametrize("returned", [True, False])
def test_an_array_that_outlives_its_task_is_apart_from_all_blocks(bench, returned):
    kept = []

    def task():
        array = bench.heap.empty(6000, float)
        array[:] = 1
        kept.append(array.reshape(-1, 3))
        return array if returned else np.ones(6000)

    output = bench.run(task)
    later = bench.soil(7)
    assert kept[0].sum() == 6000
    kept[0][:] = 0
    assert bench.value(output).sum() == 6000
    assert all(bytes_of(blob) == b"\7" * blob.nbytes for blob in later)
    assert bench.value(bench.run(lambda: np.full(6000, 2.0))).sum() == 12000
    assert not kept[0].any()


def test_arrays_stay_right_while_the_mapping_grows(bench):
    kept = []

    def task():
        kept.append(bench.heap.empty(10, float))
        kept[0][:] = 3
        return bench.heap.empty(1 << 25, float)[:1]

    bench.run(task)
    bench.soil(7)
    assert kept[0].tolist() == [3] * 10


def dirty(dtype, byte, make=np.empty):
    array = make(100, dtype)
    array.view(np.uint8)[:] = byte
    array[...] = np.ones((), dtype).item() if dtype is not NESTED else ((1, 1), 1)
    return array


@pytest.mark.parametrize("dtype", [ATOM, NESTED, np.dtype(np.longdouble)])
@pytest.mark.parametrize("wrap", [lambda x: x, lambda x: [x, x[::2], x[3]], "empty"])
def test_padding_is_no_part_of_a_block(dtype, wrap):
    contents = set()
    for byte in (1, 2):
        bench = Bench()
        bench.soil(byte)
        if wrap == "empty":
            blob = bench.run(lambda: dirty(dtype, byte, bench.heap.empty))  # noqa: B023
        else:
            blob = bench.run(lambda: wrap(dirty(dtype, byte)))  # noqa: B023
        contents.add(bytes(bytes_of(blob)))
    assert len(contents) == 1


@pytest.mark.parametrize("dtype", [np.longdouble, np.clongdouble])
def test_padding_is_cleared_in_a_workers_later_arrays_too(bench, dtype):
    blobs = [bench.run(lambda byte=byte: dirty(np.dtype(dtype), byte)) for byte in (1, 2, 3)]
    assert len({bytes(bytes_of(blob)) for blob in blobs}) == 1


@pytest.mark.parametrize(
    "array",
    [
        np.asfortranarray(np.arange(6.0).reshape(2, 3)),
        np.arange(24).reshape(2, 3, 4).transpose(1, 0, 2),
        np.arange(24).reshape(4, 6)[::-1, 1:4],
        np.ones(3, [("x", "f8"), ("y", "f8")])[["y", "x"]],
        np.ones(3, np.dtype(float, metadata={"unit": "nm"})),
        np.ones(3, np.dtype([("kind", "i4"), ("mass", "f8")], align=True)),
        np.ones(3, [("pair", np.dtype([("kind", "i4"), ("mass", "f8")], align=True), 2)]),
        np.ones(3, np.dtype((np.record, [("x", "f8")]))),
        np.arange(3).astype(">i4"),
        np.array(["2027-01-06"], "M8[D]"),
        np.ma.masked_less(np.arange(4), 2),
        np.zeros((0, 3)),
        np.array(2.5),
    ],
)
def test_a_task_gets_the_array_that_pickle_would_give_it(bench, array):
    def traits(x):
        values = str(x.ravel(order="K").tolist())
        return type(x), x.dtype, pickle.dumps(x.dtype), x.shape, values

    expected = traits(pickle.loads(pickle.dumps(array, protocol=5)))
    assert bench.value(bench.run(traits, bench.run(lambda: array))) == expected


def test_tasks_that_keep_many_arrays_do_not_use_up_the_mappings_of_their_process(bench):
    def keep(given):
        kept.extend([given, made := bench.heap.empty(4, float)])
        made[:] = given + 1
        return made

    kept, blob, before = [], bench.run(lambda: np.zeros(4)), len(MAPS.read_text().splitlines())
    for _ in range(2000):
        blob = bench.run(keep, blob)
    assert [each[0] for each in kept] == [turn + made for turn in range(2000) for made in (0, 1)]
    assert len(MAPS.read_text().splitlines()) < before + 500


def test_only_an_equal_dtype_is_taken_for_a_known_one(bench):
    twin = pickle.loads(pickle.dumps(np.dtype("f8")))  # As Numba's arrays have.
    for dtype in ("f8", twin, ">f8", np.dtype("f8", metadata={"unit": "eV"}), twin, "i8"):
        given = np.arange(6).astype(dtype).reshape(2, 3)
        found = bench.heap.read(bench.run(given.copy))
        assert (found.dtype, found.dtype.metadata) == (given.dtype, given.dtype.metadata)
        assert found.tolist() == given.tolist()
        del found
