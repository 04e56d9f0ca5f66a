"""A crew: the ranks on one node that share a domain's arrays. Each is a *worker*."""

import functools
import math
import os
import pickle
import typing
from pathlib import Path
from typing import Annotated, Any

import numpy as np
from numba import types
from numpy.typing import DTypeLike, NDArray

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import Indices, Kernel, Reals, inlined
from lockstep.apps.md.timestep import pages

WORKERS_MAX = 32
LINE = 16
"""So many int64 keep two workers' counters in cache lines of their own."""

Longs = Annotated[NDArray[np.int64], types.Array(types.int64, 1, "C")]
Longs2 = Annotated[NDArray[np.int64], types.Array(types.int64, 2, "C")]
Indices2 = Annotated[Indices, types.Array(types.int32, 2, "C")]
Indices4 = Annotated[Indices, types.Array(types.int32, 4, "C")]
Out3 = Annotated[Reals, types.Array(types.float64, 3, "C")]

WORKER, SIZE, MEETING, ROUND, WAITED, STALLED, ABSENT = range(7)
"""The entries of `Crew.standing`. No meeting's or round's number comes again. Times are in ns."""

_ABSENCE_NS = 1_000_000  # No look at the links takes so long, and no loan of the core.
_NOTE_BYTES_MIN = 1 << 20
_VALUES_MAX = 1 << 14


def fields_of(kind: Any) -> Any:
    """The type in kernels of a named tuple of annotated arrays."""
    hints = typing.get_type_hints(kind, include_extras=True).values()
    return types.BaseTuple.from_types([hint.__metadata__[0] for hint in hints], kind)


class Crew:
    def __init__(self, folder: Path, seat: int, seats: int) -> None:
        folder.mkdir(exist_ok=True)
        self._folder, self.seats = folder, seats
        self.worker, self.size = seat, seats
        """Among those that work in this step."""
        self.standing = np.array([seat, seats, 0, 0, 0, 0, 0])
        self.arrivals = self.array("arrivals", (seats, LINE), np.int64)
        self._note_sizes = self.array("note sizes", (seats, LINE), np.int64)
        self._pads: dict[str, Any] = {}
        self.shown = self.array("values", (2, seats, _VALUES_MAX + LINE))
        """Each worker's values, on the side of the last meeting's parity."""

    def array(
        self, name: str, shape: tuple[int, ...], dtype: DTypeLike = float, may_be_huge: bool = False
    ) -> Any:
        """Zeros that all workers see. Only the pages that they touch take memory."""
        fd = os.open(self._folder / name, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            size = math.prod(shape) * np.dtype(dtype).itemsize
            return pages.mapped(fd, size, may_be_huge).view(dtype).reshape(shape)
        finally:
            os.close(fd)

    def muster(self, worker: int, size: int, turn: int) -> None:
        """Each `turn` is later than the last, which this worker may have sat out."""
        self.worker, self.size = worker, size
        self.standing[:] = worker, size, (turn + 1) << 32, (turn + 1) << 36, 0, 0, 0

    def meet(self) -> None:
        _meet(self.arrivals, self.standing)

    def gather(self, value: Any, for_all: bool = True) -> list[Any]:
        """Every worker's value. Unless it is `for_all`, only the first worker gets any."""
        self._write_note(value)
        self.meet()
        values = [*map(self._read_note, range(self.size))] if for_all or not self.worker else []
        self.meet()
        return values

    def tell(self, value: Any) -> Any:
        """The first worker's value."""
        if not self.worker:
            self._write_note(value)
        self.meet()
        value = self._read_note(0) if self.worker else value
        self.meet()
        return value

    def _write_note(self, value: Any) -> None:
        note = pickle.dumps(value)
        self._note_sizes[self.worker, 0] = len(note)
        self._note_of(self.worker)[:] = np.frombuffer(note, np.uint8)

    def _read_note(self, worker: int) -> Any:
        return pickle.loads(self._note_of(worker).data)

    def _note_of(self, worker: int) -> Any:
        """A note lies on the smallest of its worker's pads that holds it."""
        size = int(self._note_sizes[worker, 0])
        nbytes = max(1 << size.bit_length(), _NOTE_BYTES_MIN)
        if (name := f"notes {worker} {nbytes}") not in self._pads:
            self._pads[name] = self.array(name, (nbytes,), np.uint8)
        return self._pads[name][:size]

    def reduce(self, values: Reals, combine: Any) -> Reals:
        """Of all workers' values, which have one shape."""
        each = self.show(values)
        return np.array(each.sum(axis=0) if combine is np.add else functools.reduce(combine, each))

    def broadcast(self, values: Reals) -> Reals:
        """Those of the first worker."""
        return np.array(self.show(values)[0])

    def show(self, values: Reals) -> Reals:
        """Every worker's values, which last until the next meeting."""
        side: Reals = self.shown[self.standing[MEETING] & 1, : self.size, : values.size]
        side[self.worker] = values.ravel()
        self.meet()
        return side.reshape(self.size, *values.shape)

    def share(self, count: int, grain: int) -> tuple[int, int]:
        """This worker's part of a range."""
        grains = -(-count // grain)
        first, end = (grains * n // self.size * grain for n in (self.worker, self.worker + 1))
        return min(first, count), min(end, count)


@Kernel
def _meet(arrivals: Longs2, standing: Longs) -> None:
    meet(arrivals, standing)


@inlined
def meet(arrivals: Longs2, standing: Longs) -> None:
    """Waits for all workers."""
    standing[MEETING] += 1
    meeting, since = standing[MEETING], atomics.now_ns()
    atomics.store(arrivals, standing[WORKER] * LINE, meeting)
    while True:
        least = meeting
        for other in range(standing[SIZE]):  # Without a branch on each, their misses overlap.
            least = min(least, atomics.load(arrivals, other * LINE))
        before, since = since, atomics.now_ns()
        note_wait(standing, since - before)
        if least == meeting:
            break
        atomics.give_way()


@inlined
def note_wait(standing: Longs, took_ns: int) -> None:
    """Of one turn of a loop that waits. In a long one, the core was taken away."""
    standing[WAITED] += took_ns
    standing[ABSENT] += took_ns * (took_ns > _ABSENCE_NS)
