"""Where a run's partitions lie, and how to cut them into compact regions.

Partitions are the cells of a periodic grid. Those of any other graph lie on a line, in an order
in which the client has put neighbours close together.
"""

import bisect
import itertools
import math
from collections.abc import Iterator, Mapping, Sequence

from lockstep.protocol.layout import Topology, unpack_indices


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

    def regions(self, owners: Sequence[str]) -> Iterator[list[int]]:
        """Each connected set of partitions that has one owner."""
        seen = [False] * len(owners)
        for first, owner in enumerate(owners):
            if not seen[first]:
                seen[first], region = True, [first]
                for partition in region:
                    for other in self.beside(partition):
                        if not seen[other] and owners[other] == owner:
                            seen[other] = True
                            region.append(other)
                yield region

    def divide(
        self,
        partitions: Sequence[int],
        costs: Sequence[float],
        shares: Mapping[str, float],
        anchors: Mapping[str, int] | None = None,
    ) -> dict[int, str]:
        """Recursive coordinate bisection: each node gets a brick that costs about its share.

        Nodes that are listed together get adjacent bricks, or each gets one towards its anchor.
        """
        owners: dict[int, str] = {}
        pending = [(list(partitions), list(shares))]
        while pending:
            cells, names = pending.pop()
            if len(names) == 1 or not cells:
                owners.update(dict.fromkeys(cells, names[0]))
                continue
            axis, left = self._choose_cut(cells, len(names))
            rank = self._ranks[axis]
            cells.sort(key=rank.__getitem__)
            if anchors:
                names = [name for _, name in sorted((rank[anchors[name]], name) for name in names)]
            sums = [0.0, *itertools.accumulate(map(costs.__getitem__, cells))]
            sizes = [shares[name] for name in names]
            at = _nearest(sums, sums[-1] * sum(sizes[:left]) / sum(sizes))
            if len(cells) >= len(names):  # However dear one partition is, it fills only one node.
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
