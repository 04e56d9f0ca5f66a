"""Who simulates which part of the box during one step.

A partition saves the atoms of its cell of the regular grid, but simulates those of its domain.
The box is cut along x, each slice along y, and each rod along z, into as many domains as cells.
A table of boxes has rows of a low corner, a high corner and a partition.
"""

import bisect
import functools
import itertools
import math
from collections.abc import Iterator, Sequence

import numpy as np

from lockstep.apps.md import halo
from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.snapshot import System


class Domains:
    def __init__(self, system: System, cuts: Sequence[Reals]) -> None:
        """`cuts[axis]` has a row of edges for each part that the earlier axes have made."""
        self.system, self._cuts = system, cuts

    def boxes(self, partitions: Sequence[int]) -> Reals:
        table, numbers = np.empty((len(partitions), 7)), np.asarray(partitions)
        table[:, 6], parts = numbers, np.zeros_like(numbers)
        for axis, places in enumerate(np.unravel_index(numbers, self.system.grid.shape)):
            cuts = self._cuts[axis]
            table[:, axis], table[:, 3 + axis] = cuts[parts, places], cuts[parts, places + 1]
            parts = parts * (cuts.shape[1] - 1) + places
        return table

    def partners(self, partition: int) -> Reals:
        """Its own box, and those of the domains whose atoms can matter to it."""
        near = self._near(self.boxes([partition])[0], halo.HEARING * self.system.cutoff)
        return self.boxes([partition, *sorted(near - {partition})])

    def overlapping(self, box: Reals) -> Reals:
        return self.boxes(sorted(self._near(box, 0.0)))

    def _near(self, box: Reals, distance: float) -> set[int]:
        """The domains that are closer to a box than `distance` along every axis.

        Rounding is the same from both ends, so two partitions always agree that they are near.
        """
        found, corners = {0}, box.tolist()
        for axis, (cuts, length) in enumerate(zip(self._cuts, self.system.lengths, strict=True)):
            low, high = corners[axis], corners[3 + axis]
            found = {
                part * (cuts.shape[1] - 1) + index
                for part in found
                for index in _along(cuts[part].tolist(), length, low, high, distance)
            }
        return found


class _Cells(Domains):
    def partners(self, partition: int) -> Reals:
        """The same, found faster: no cell is narrow enough to hear beyond its neighbours."""
        grid = self.system.grid
        return self.boxes([partition, *sorted({*grid(partition, grid.size)} - {partition})])


@functools.lru_cache(maxsize=4)
def cells(system: System) -> Domains:
    """The domains that are the cells themselves."""
    return _Cells(system, [regular_cuts(system, axis) for axis in range(3)])


def regular_cuts(system: System, axis: int) -> Reals:
    shape = system.grid.shape
    return np.broadcast_to(system.edges(axis), (math.prod(shape[:axis]), shape[axis] + 1))


def numbers_of(boxes: Reals) -> list[int]:
    numbers: list[int] = boxes[:, 6].astype(int).tolist()
    return numbers


def _along(
    edges: list[float], length: float, low: float, high: float, distance: float
) -> Iterator[int]:
    laps = int(distance / length) + 1 if distance else 0
    for lap in range(-laps, laps + 1):
        shift = lap * length
        first = max(bisect.bisect(edges, low - distance - shift) - 2, 0)
        last = bisect.bisect(edges, high + distance - shift) + 2
        for index, (begin, end) in enumerate(itertools.pairwise(edges[first:last]), first):
            if max(begin - high + shift, low - end - shift) < distance:
                yield index
