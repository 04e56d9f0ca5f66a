"""Where a run's partitions lie, and how to cut them into compact regions.

Partitions are the cells of a periodic grid. Those of any other graph lie on a line, in an order
in which the client has put neighbours close together.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from statistics import median_low

from lockstep.protocol.layout import Topology, unpack_indices

Place = tuple[int, ...]
"""How far along each axis something lies."""


class Geometry:
    def __init__(self, topology: Topology, partitions: int) -> None:
        self.topology = topology
        self._shape = [size for size in topology.grid if size > 1] or [partitions]
        self._partition_in = unpack_indices(topology.order) or range(partitions)
        self._cell_of = sorted(range(partitions), key=self._partition_in.__getitem__)
        self._strides = [math.prod(self._shape[axis + 1 :]) for axis in range(len(self._shape))]
        self._coordinates = [
            [cell // stride % size for cell in self._cell_of]
            for size, stride in zip(self._shape, self._strides, strict=True)
        ]
        self._ranks = [self._sweep(axis) for axis in range(len(self._shape))]

    def beside(self, partition: int) -> list[int]:
        """The partitions with which it shares a face."""
        cell, found = self._cell_of[partition], []
        for size, stride, each in zip(self._shape, self._strides, self._coordinates, strict=True):
            at = each[partition]
            found.append(self._partition_in[cell + stride * (1 if at + 1 < size else -at)])
            found.append(self._partition_in[cell + stride * (-1 if at else size - 1)])
        return found

    def outwards(self, partitions: Sequence[int]) -> Iterator[int]:
        """All other partitions, the nearest first."""
        queue, seen = list(partitions), set(partitions)
        for partition in queue:
            for other in self.beside(partition):
                if other not in seen:
                    seen.add(other)
                    queue.append(other)
                    yield other

    def place(self, partition: int) -> Place:
        return tuple(ranks[partition] for ranks in self._ranks)

    def centres(self, owners: Sequence[str]) -> dict[str, Place]:
        regions = defaultdict(list)
        for partition, owner in enumerate(owners):
            regions[owner].append(partition)
        return {
            name: tuple(median_low(map(ranks.__getitem__, cells)) for ranks in self._ranks)
            for name, cells in regions.items()
        }

    def divide(
        self,
        partitions: Sequence[int],
        costs: Sequence[float],
        rooms: Mapping[str, float],
        places: Mapping[str, Place],
        before: Sequence[str] = (),
        leeway: float = 0.0,
    ) -> dict[int, str]:
        """Recursive coordinate bisection: each node gets a brick that costs at most about its room.

        A brick lies towards its node's place. Without places, nodes that are listed together get
        adjacent bricks. A cut stays where the owners `before` have it, if both sides have room.
        """
        owners: dict[int, str] = {}
        pending = [(list(partitions), list(rooms))]
        while pending:
            cells, names = pending.pop()
            if len(names) == 1 or not cells:
                owners.update(dict.fromkeys(cells, names[0]))
                continue
            axis, left = self._choose_cut(cells, len(names))
            cells.sort(key=self._ranks[axis].__getitem__)
            if places:
                names = [name for _, name in sorted((places[name][axis], name) for name in names)]
            sums = [0.0, *itertools.accumulate(map(costs.__getitem__, cells))]
            sizes = [rooms[name] for name in names]
            first, second = sum(sizes[:left]), sum(sizes[left:])
            at = _nearest(sums, sums[-1] * first / (first + second))
            if before:
                old = sum(map(set(names[:left]).__contains__, map(before.__getitem__, cells)))
                if max(sums[old] / first, (sums[-1] - sums[old]) / second) <= 1 + leeway:
                    at = old
            if len(cells) >= len(names):  # No node is left empty.
                at = min(max(at, left), len(cells) - len(names) + left)
            pending += (cells[:at], names[:left]), (cells[at:], names[left:])
        return owners

    def _choose_cut(self, cells: list[int], nodes: int) -> tuple[int, int]:
        """The longest axis, and how many nodes go before the cut so that all can have cubes."""
        if len(self._shape) == 1:
            return 0, nodes // 2
        extents = [len(set(map(each.__getitem__, cells))) for each in self._coordinates]
        longest = max(extents)
        layers = max(2.0, longest / (math.prod(extents) / nodes) ** (1 / len(extents)))
        choices = range(max(2, math.floor(layers)), math.ceil(layers) + 1)
        count = min(choices, key=lambda each: (nodes % each > 0, abs(each - layers)))
        return extents.index(longest), max(1, round(nodes * (count // 2) / count))

    def _sweep(self, axis: int) -> list[int]:
        """Numbers the cells plane by plane along an axis, and to and fro within each plane."""
        ranks = self._coordinates[axis]
        for other, size in enumerate(self._shape):
            if other != axis:
                pairs = zip(ranks, self._coordinates[other], strict=True)
                ranks = [rank * size + (size - 1 - at if rank % 2 else at) for rank, at in pairs]
        return ranks


def _nearest(ascending: Sequence[float], value: float) -> int:
    above = bisect.bisect_left(ascending, value, 1, len(ascending) - 1)
    return above - (value - ascending[above - 1] < ascending[above] - value)
