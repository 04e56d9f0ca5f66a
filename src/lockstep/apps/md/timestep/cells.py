"""Brings a copy of each atom to the worker that saves its cell.

So a piece has the same bytes on any cluster, and the analysis finds its atoms in place.
"""

from collections.abc import Iterator

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out1,
    Reals,
    inlined,
    unsigned,
)
from lockstep.apps.md.timestep.crew import Longs, Longs2
from lockstep.apps.md.timestep.layout import ANCHOR, ID
from lockstep.apps.md.timestep.placement import Placement

_ROWS_MAX = 1 << 28


class Cells:
    def __init__(self, rank: lockstep.Rank, placement: Placement, system: System, width: int):
        """Tallies have so many columns."""
        self._placement, self._crew, self._width = placement, placement.crew, ANCHOR + width
        cells = [
            sorted(cell for each in ranks for cell in rank.partitions_of(each))
            for ranks in placement.crews
        ]
        self._ends = np.cumsum([0, *map(len, cells)])
        self._numbers = np.argsort(np.concatenate(cells)).astype(np.int32)
        """Of each cell, if they are counted domain by domain."""
        self.first_domain = [0 in each for each in cells].index(True)
        """Its first worker saves partition 0."""
        self._own, self._first = cells[here := placement.domain.number], self._ends[here]
        self._ids = self._crew.array("cell ids", (min(system.atoms, _ROWS_MAX),))
        self._table = self._crew.array("cells", (len(self._ids) * self._width,))
        self._counts = self._crew.array("counts", (self._crew.seats, len(self._own) + 1), np.int64)

    def sort(
        self, atoms: Reals, tallies: Reals, frame: System
    ) -> Iterator[tuple[int, Reals, Reals, Indices]]:
        """From all workers' atoms to those of this worker's cells, and their order by id."""
        homes = self._homes(atoms, frame)
        parts = [(atoms, tallies, 0, homes)]
        if len(self._ends) > 2:
            arrived = self._placement.deliver(self._parcels(atoms, tallies, homes))
            parts += [(each, each, ANCHOR, self._homes(each, frame)) for each in arrived]
        crew, count = self._crew, len(self._own)
        self._counts[crew.worker] = 0
        for *_, homes in parts:
            _count(homes, self._first, self._counts[crew.worker, :count])
        crew.meet()
        places, ends = _places(self._counts[: crew.size], crew.worker)
        for part in parts:
            _spread(*part, self._first, places[:count], self._width, self._table, self._ids)
        crew.meet()
        rows = self._table.reshape(-1, self._width)
        for at in range(*self._share()):
            own = slice(ends[at], ends[at + 1])
            order = np.argsort(self._ids[own]).astype(np.int32)
            yield self._own[at], rows[own, :ANCHOR], rows[own, ANCHOR:], order

    def _share(self) -> tuple[int, int]:
        """The first worker has the first cell."""
        worker, size, count = self._crew.worker, self._crew.size, len(self._own)
        return -(-count * worker // size), -(-count * (worker + 1) // size)

    def _homes(self, atoms: Reals, frame: System) -> Indices:
        x, y, z = map(frame.edges, range(3))
        return _find_homes(atoms, x, y, z, self._numbers)

    def _parcels(self, atoms: Reals, tallies: Reals, homes: Indices) -> dict[int, Reals]:
        _count(homes, 0, counts := np.zeros(len(self._numbers), np.int64))
        own = slice(self._first, self._first + len(self._own))
        counts[own] = 0
        places = np.append(0, counts.cumsum())
        rows, ends, places[own] = np.empty((places[-1], self._width)), places[self._ends], -1
        _spread(
            atoms, tallies, 0, homes, 0, places, self._width, rows.reshape(-1), np.empty(len(rows))
        )
        return {to: rows[ends[to] : ends[to + 1]] for to in np.flatnonzero(np.diff(ends)).tolist()}


@Kernel
def _find_homes(atoms: In2, x: In1, y: In1, z: In1, numbers: IndicesIn) -> Indices:
    """As `System.partitions_of`. Most atoms lie in or beside the cell of the one before."""
    homes, a, b, c = np.empty(len(atoms), np.int32), 0, 0, 0
    for i in range(len(atoms)):
        a, b, c = _walk(x, a, atoms[i, 0]), _walk(y, b, atoms[i, 1]), _walk(z, c, atoms[i, 2])
        homes[i] = numbers[unsigned((a * (len(y) - 1) + b) * (len(z) - 1) + c)]
    return homes


@inlined
def _walk(edges: Reals, at: int, to: float) -> int:
    while at < len(edges) - 2 and to >= edges[unsigned(at + 1)]:
        at += 1
    while at and to < edges[unsigned(at)]:
        at -= 1
    return at


@Kernel
def _count(homes: IndicesIn, first: int, counts: Longs) -> None:
    for home in homes:
        if 0 <= home - first < len(counts):
            counts[unsigned(home - first)] += 1


@Kernel
def _places(counts: Longs2, worker: int) -> tuple[Longs, Longs]:
    """For each cell, where the worker's rows begin, and where all do."""
    places, starts, at = np.empty(counts.shape[1], np.int64), np.empty(counts.shape[1], np.int64), 0
    for cell in range(counts.shape[1]):
        starts[cell] = at
        for other in range(len(counts)):
            if other == worker:
                places[cell] = at
            at += counts[other, cell]
    return places, starts


@Kernel
def _spread(
    atoms: In2,
    tallies: In2,
    skipped: int,
    homes: IndicesIn,
    first: int,
    places: Longs,
    width: int,
    table: Out1,
    ids: Out1,
) -> None:
    """Puts each row at the next place of its home, counted from the `first`, if that has one."""
    for i in range(len(atoms)):
        home = homes[i] - first
        if 0 <= home < len(places) and places[home] >= 0:
            at, ids[unsigned(places[home])] = places[home] * width, atoms[i, ID]
            places[home] += 1
            for column in range(ANCHOR):
                table[unsigned(at + column)] = atoms[i, column]
            for column in range(width - ANCHOR):
                table[unsigned(at + ANCHOR + column)] = tallies[i, unsigned(skipped + column)]
