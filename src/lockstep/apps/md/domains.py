"""Who simulates which part of the box during one step.

A partition saves the atoms of its cell of the regular grid, but simulates those of its domain.
The box is cut along x, each slice along y, and each rod along z, into as many domains as cells.
"""

import bisect
import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.snapshot import System


class Image(NamedTuple):
    """A periodic image of a domain, as seen from some box."""

    partition: int
    laps: tuple[int, ...]
    sides: tuple[int, ...]
    """Along each axis: -1 if it lies below the box, 1 if above, and 0 if they overlap."""


class Domains:
    def __init__(self, system: System, cuts: Sequence[Reals]) -> None:
        """`cuts[axis]` has a row of edges for each part that the earlier axes have made."""
        self.system, self._cuts = system, cuts

    def bounds(self, partition: int) -> Reals:
        """The low corner and the high corner."""
        part, edges = 0, []
        for cuts, index in zip(self._cuts, self.system.grid.cell(partition), strict=True):
            edges.append(cuts[part, index : index + 2])
            part = part * (cuts.shape[1] - 1) + index
        return np.array(edges).T

    def near(self, bounds: Reals, distance: float) -> list[Image]:
        """The images that are closer to a box than `distance` along every axis.

        Rounding is the same from both ends, so two partitions always agree that they are near.
        """
        found = [Image(0, (), ())]
        for cuts, length, ends in zip(self._cuts, self.system.lengths, bounds.T, strict=True):
            count, (low, high) = cuts.shape[1] - 1, ends.tolist()
            found = [
                Image(part * count + index, (*laps, lap), (*sides, side))
                for part, laps, sides in found
                for index, lap, side in _along(cuts[part].tolist(), length, low, high, distance)
            ]
        return found

    def overlapping(self, bounds: Reals) -> list[int]:
        return [image.partition for image in self.near(bounds, 0.0) if not any(image.sides)]


@functools.lru_cache(maxsize=4)
def cells(system: System) -> Domains:
    """The domains that are the cells themselves."""
    shapes = cut_shapes(system)
    return Domains(system, [np.broadcast_to(system.edges(a), shapes[a]) for a in range(3)])


def cut_shapes(system: System) -> list[tuple[int, int]]:
    shape = system.grid.shape
    return [(math.prod(shape[:axis]), shape[axis] + 1) for axis in range(3)]


def _along(
    edges: list[float], length: float, low: float, high: float, distance: float
) -> Iterator[tuple[int, int, int]]:
    laps = int(distance / length) + 1
    for lap in range(-laps, laps + 1):
        shift = lap * length
        first = max(bisect.bisect(edges, low - distance - shift) - 2, 0)
        last = bisect.bisect(edges, high + distance - shift) + 2
        for index, (begin, end) in enumerate(itertools.pairwise(edges[first:last]), first):
            if max(begin - high + shift, low - end - shift) < distance:
                yield index, lap, (lap > 0) - (lap < 0) or (begin >= high) - (end <= low)
