"""Divides the box into *tiles*, and brings each its atoms and the ghosts around them.

A library's answer near a cut may depend on where the cut is. So the system alone decides on the
tiles, and the partitions only share them out. See journal/measuring-materials.md.
"""

import itertools
import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.measures.displacement import common
from lockstep.apps.analysis.routing import Arrays, Parcel
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import IDS, POSITIONS, System
from lockstep.apps.kernels.kernel import Array

OWNER, SENDER = "owner", "sender"
"""Further arrays of a tile's atoms: the tile that each lies in, and the partition that has it."""

_OFFSET = 0.00685179995  # Of the box. People put surfaces and defects at simple fractions.


class Tiling(NamedTuple):
    prism: Prism
    periodic: tuple[bool, ...]
    shape: tuple[int, ...]
    depth: float
    """How far beyond a tile its ghosts reach."""
    closed: tuple[bool, ...] = (False, False, False)
    """Along these axes a tile has no ghosts, because it is periodic itself."""

    @classmethod
    def of(cls, system: System, count: float, depth: float, shortest: float = math.inf) -> "Tiling":
        """With about `count` tiles, as like cubes as they can be.

        The library is trusted with a periodic side that is not cut, if it exceeds `shortest`.
        """
        prism, shape = system.true_box, np.ones(3, int)
        heights = np.divide(prism.lengths, prism.slants)
        while shape.prod() * 1.4 < count and (heights / (shape + 1)).max() > 2 * depth:
            shape[(heights / (shape + 1)).argmax()] += 1
        closed = (shape == 1) & (heights > shortest) & system.periodic
        return cls(prism, system.periodic, tuple(shape.tolist()), depth, tuple(closed.tolist()))

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def widths(self) -> Array:
        """From face to face."""
        return np.asarray(np.divide(self.prism.lengths, self.prism.slants) / self.shape)

    def hosts(self, tiles: Array, partitions: int, turn: int = 0) -> Array:
        return np.asarray((tiles * partitions // self.size + turn) % partitions)

    def places(self, points: Array) -> Array:
        """Coordinates in which tiles are unit cubes."""
        prism = self.prism
        shares = (prism.upright(points) - prism.origin) / prism.lengths
        return np.asarray((shares + _OFFSET) * self.shape)

    def bounds(self, tile: int) -> Array:
        """The places of its two corners. At an open face it takes all that lies beyond."""
        low, is_open = np.array(np.unravel_index(tile, self.shape)), ~np.array(self.periodic)
        is_open |= self.closed
        high = np.where(is_open & (low + 1 == self.shape), np.inf, low + 1)
        return np.array([np.where(is_open & (low == 0), -np.inf, low), high])

    def locate(self, points: Array) -> tuple[Array, Array]:
        """Each point's tile, and its periodic image in that."""
        return self._wrap(points, self._cells(self.places(points)))

    def spread(self, points: Array) -> tuple[Array, Array, Array]:
        """A row for each tile that sees a point: the point's number, the tile and the image.

        The first rows are what `locate` gives.
        """
        places = self.places(points)
        margins = self.depth * 1.000001 / self.widths * ~np.array(self.closed)
        rows, cells = np.arange(len(points)), self._cells(places)
        below, above = (self._cells(places + way * margins) - cells for way in (-1, 1))
        for axis in range(3):
            least, most, parts = below[rows, axis], above[rows, axis], [(rows, cells)]
            for shift in filter(None, range(least.min(initial=0), most.max(initial=0) + 1)):
                seen = np.flatnonzero((least <= shift) & (shift <= most))
                parts.append((rows[seen], cells[seen] + shift * (np.arange(3) == axis)))
            rows, cells = map(np.concatenate, zip(*parts, strict=True))
        return rows, *self._wrap(points.take(rows, axis=0), cells)

    def _cells(self, places: Array) -> Array:
        ends = np.outer([0, 1], np.add(self.shape, -1))
        limits = np.where(self.periodic, [[-np.inf], [np.inf]], ends)
        return np.asarray(np.floor(places).clip(*limits), np.int64)

    def _wrap(self, points: Array, cells: Array) -> tuple[Array, Array]:
        laps, cells = np.divmod(cells, self.shape)
        tiles = np.asarray(np.ravel_multi_index(tuple(cells.T), self.shape))
        return tiles, points - self.prism.shifts(laps)


class Tile(NamedTuple):
    tiling: Tiling
    number: int
    arrays: Arrays
    """Of its atoms and ghosts, in the order of their ids."""
    is_own: Array


def declare(
    step: lockstep.Step, tiling: Tiling, arrays: Mapping[str, Any], turn: int = 0
) -> dict[int, Any]:
    """By number, blocks of this partition's tiles. Each `turn` chooses other hosts."""
    parcels = routing.route(
        step, address(dict(arrays), tiling, step.partition, step.partitions, turn)
    )
    hosts = tiling.hosts(np.arange(tiling.size), step.partitions, turn)
    mine = itertools.compress(range(tiling.size), hosts == step.partition)
    return {number: assemble(parcels, tiling, number) for number in mine}


def declare_return(step: lockstep.Step, parcels: list[Any], ids: Any, blanks: Arrays) -> Any:
    """Brings values for `IDS` to their senders, as a block for each of `blanks`.

    An atom for which none comes gets the blank.
    """
    arrived = routing.route(step, bundle(parcels))
    blocks = in_order_of.options(outputs=len(blanks))(ids, arrived, blanks)
    return dict(zip(blanks, blocks, strict=True))


@lockstep.task
def address(arrays: Arrays, tiling: Tiling, sender: int, partitions: int, turn: int = 0) -> Parcel:
    count = len(arrays[IDS])
    rows, tiles, positions = tiling.spread(arrays[POSITIONS].reshape(-1, 3))
    arrays = routing.take({k: v for k, v in arrays.items() if k != POSITIONS}, rows)
    arrays |= {POSITIONS: positions, "tile": tiles.astype(np.int32)}
    arrays |= {OWNER: arrays["tile"][rows], "is own": np.arange(len(rows)) < count}
    arrays[SENDER] = np.full(len(rows), sender, np.int32)
    return Parcel(tiling.hosts(tiles, partitions, turn).astype(np.int32), arrays)


@lockstep.task
def assemble(parcels: list[Parcel], tiling: Tiling, number: int) -> Tile:
    arrays = arrays_for(parcels, number)
    order = np.argsort(arrays[IDS], kind="stable")  # An atom's images come in one order.
    arrays = routing.take(arrays, order)
    del arrays["tile"]
    return Tile(tiling, number, arrays, arrays.pop("is own"))


def arrays_for(parcels: list[Parcel], tile: int) -> Arrays:
    chosen = [(each, np.flatnonzero(each.arrays["tile"] == tile)) for each in parcels if each[1]]
    parts = [Parcel(rows, routing.take(each.arrays, rows)) for each, rows in chosen]
    return routing.join(parts).arrays if parts else {}


@lockstep.task
def bundle(parcels: list[Parcel]) -> Parcel:
    """Without any rows, it may lack the arrays too."""
    return routing.join(parcels) if parcels else Parcel(np.empty(0, np.int32), {})


@lockstep.task
def in_order_of(ids: Array, parcels: list[Parcel], blanks: Arrays) -> list[Array]:
    homes, arrays = routing.join(parcels)
    results = [np.full((len(ids), *each.shape), each) for each in blanks.values()]
    if len(homes):
        here, there = common(ids, arrays[IDS])
        for name, result in zip(blanks, results, strict=True):
            result[here] = arrays[name].take(there, axis=0)
    return results
