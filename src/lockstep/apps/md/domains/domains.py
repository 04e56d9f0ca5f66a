"""Who simulates which part of the box during one step.

A partition saves the atoms of its *cell* of the regular grid, and simulates those of its *domains*.
The box is cut along x, each slice along y, and each rod along z. Every partition gets an equal
brick of those domains, and they are numbered partition by partition.
A table of boxes has rows of a low corner, a high corner and a number.
"""

import bisect
import functools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.domains import charts, shapes
from lockstep.apps.md.domains.charts import HIGH, NUMBER, Margins
from lockstep.apps.md.domains.shapes import Shape
from lockstep.apps.md.integrate.integrator import MOVE_MAX, BlowUp

_LAPS_MAX = 64  # Of the periodic images within reach, along one axis.

Cuts = Sequence[Reals]
"""For each axis, a row of edges for each part that the earlier axes have made."""


class Domain(NamedTuple):
    number: int
    partners: list[int]
    """The other domains that may hold one of its atoms."""
    chart: bytes
    cells: list[int]
    """Those in which one of its atoms may begin or end the step."""
    cells_chart: bytes


class Links(NamedTuple):
    """One partition's messages."""

    domains: list[Domain]
    nearby: list[int]
    """The domains that have its cell among their `cells`."""
    cell: bytes
    """The chart of those."""


@dataclass(frozen=True)
class Division:
    system: System
    count: int
    """Of each partition's domains."""
    skin: float
    margins: Margins
    borders: shapes.Borders
    is_given: bool
    """The run file has set the count."""

    def widened(self, frame: System, extra: float) -> "Division":
        """For another box, and with so much more skin."""
        skin = self.skin + extra
        if not frame.cutoff + skin < _LAPS_MAX * min(frame.periods):
            raise BlowUp("the box has collapsed; check the barostat, or deform")
        margins = Margins.of(frame.cutoff + skin, is_pairwise=not self.margins.below)
        return replace(self, system=frame, skin=skin, margins=margins)

    def shape(self, extents: Sequence[float]) -> Shape:
        """The grid of domains for atoms that fill these lengths."""
        return shapes.best(self.borders, tuple(extents), self.system.grid.shape, self.count)

    def regular_cuts(self, shape: Shape) -> Cuts:
        return [
            np.broadcast_to(self.system.edges(axis, count), (math.prod(shape[:axis]), count + 1))
            for axis, count in enumerate(shape)
        ]

    def excerpt(self, cuts: Cuts, partition: int) -> Reals:
        """The boxes of a partition's domains, and of all others that can matter to it."""
        grid, shape = self.system.grid, [each.shape[1] - 1 for each in cuts]
        brick = np.floor_divide(shape, grid.shape)
        places = np.indices(brick.tolist()).reshape(3, -1).T + grid.cell(partition) * brick
        own = self._boxes(cuts, np.ravel_multi_index(tuple(places.T), shape))
        around = [*own[:, :HIGH].min(axis=0), *own[:, HIGH:NUMBER].max(axis=0)]
        found = self._near(cuts, around) | self._near(cuts, self.system.bounds(partition).ravel())
        table = self._boxes(cuts, np.fromiter(found, np.int64))
        return table[np.argsort(table[:, NUMBER])]

    @functools.lru_cache(maxsize=256)  # noqa: B019
    def regular_links(self, partition: int) -> Links:
        cuts = self.regular_cuts(self.shape(self.system.lengths))
        return self.links(self.excerpt(cuts, partition), partition)

    def links(self, table: Reals, partition: int) -> Links:
        """From an `excerpt`."""
        system, numbers = self.system, table[:, NUMBER].astype(int)
        chart_of = functools.partial(charts.chart_of, self._head)
        own = table[numbers // self.count == partition]
        around = [*own[:, :HIGH].min(axis=0), *own[:, HIGH:NUMBER].max(axis=0)]
        regular, cells = self.regular_cuts(system.grid.shape), replace(self, count=1)
        places = sorted({partition, *self._near(regular, around)})
        boxes = cells._boxes(regular, np.array(places))
        held, held_own = self._held(table), self._held(own)
        partnered = self._touch(held_own, held) & (own[:, NUMBER, None] != numbers)
        reached = self._touch(held_own, boxes)
        cell = boxes[[places.index(partition)]]
        nearby = self._touch(held, cell)[:, 0]
        table, own, boxes, cell = map(system.opened, (table, own, boxes, cell))
        domains = [
            Domain(
                int(box[NUMBER]),
                numbers[partners].tolist(),
                chart_of(self.margins, box, table[partners]),
                boxes[near, NUMBER].astype(int).tolist(),
                chart_of(Margins(), box, boxes[near]),
            )
            for box, partners, near in zip(own, partnered, reached, strict=True)
        ]
        chart = chart_of(self.margins, cell[0], table[nearby])
        return Links(domains, numbers[nearby].tolist(), chart)

    def undivided(self) -> tuple[bytes, bytes]:
        """The chart of one domain that is the whole box, and its chart of all cells."""
        grid, whole = self.system.grid, np.append(self._head[charts.ORIGIN, :NUMBER], 0)
        cells = replace(self, count=1)._boxes(self.regular_cuts(grid.shape), np.arange(grid.size))
        chart_of = functools.partial(charts.chart_of, self._head)
        cells = self.system.opened(cells)
        return chart_of(self.margins, whole, cells[:0]), chart_of(Margins(), whole, cells)

    @property
    def _head(self) -> Reals:
        system = self.system
        frame = np.array([[*system.origin, *np.add(system.origin, system.lengths), self.skin]])
        return charts.head_of(system.opened(frame)[0], system.periods, frame[0])

    @property
    def span(self) -> float:
        """How far apart two boxes can be and still matter to each other."""
        return sum(self.margins) + self._jump

    @property
    def _jump(self) -> float:
        """How far an anchor can get in one timestep."""
        return (self.skin + MOVE_MAX * self.system.cutoff) * (1 + 1e-6)

    def _held(self, boxes: Reals) -> Reals:
        below, above = self.margins
        held: Reals = boxes + np.array([*[-below] * 3, *[above] * 3, 0])
        return held

    def _touch(self, ones: Reals, others: Reals) -> NDArray[np.bool_]:
        """Whether an anchor can jump between two boxes. Rounding is the same from both ends."""
        (centres, sides), (other_centres, other_sides) = (
            (each[:, :HIGH] + each[:, HIGH:NUMBER], each[:, HIGH:NUMBER] - each[:, :HIGH])
            for each in (ones[:, None].swapaxes(1, 2), others.T[None])
        )
        lengths = self.system.periods[:, None]
        apart = np.abs(centres - other_centres) / 2 % lengths
        gaps = np.minimum(apart, lengths - apart) - (sides + other_sides) / 2
        return np.asarray((gaps < self._jump).all(axis=1))

    def _boxes(self, cuts: Cuts, flat: NDArray[np.int64]) -> Reals:
        """`flat` counts through the grid of domains."""
        grid, shape = self.system.grid.shape, [each.shape[1] - 1 for each in cuts]
        table, parts = np.empty((len(flat), charts.BOX)), np.zeros_like(flat)
        partitions, within = np.zeros_like(flat), np.zeros_like(flat)
        for axis, places in enumerate(np.unravel_index(flat, shape)):
            edges, brick = cuts[axis], shape[axis] // grid[axis]
            table[:, axis], table[:, HIGH + axis] = edges[parts, places], edges[parts, places + 1]
            parts = parts * shape[axis] + places
            partitions = partitions * grid[axis] + places // brick
            within = within * brick + places % brick
        table[:, NUMBER] = partitions * self.count + within
        return table

    def _near(self, cuts: Cuts, box: Sequence[float] | Reals) -> set[int]:
        """At least the boxes whose margins an anchor can reach from those of `box`."""
        found, distance = {0}, self.span * 1.001
        for axis, (edges, length) in enumerate(zip(cuts, self.system.lengths, strict=True)):
            low, high = float(box[axis]) - distance, float(box[HIGH + axis]) + distance
            found = {
                part * (edges.shape[1] - 1) + index
                for part in found
                for index in _along(edges[part].tolist(), length, low, high)
            }
        return found


def subdivided(table: Reals, parts: int) -> Reals:
    """Cuts each box into so many of one size, always across its longest side."""
    while parts > 1:
        count = next(each for each in range(2, parts + 1) if parts % each == 0)
        table, parts = table.repeat(count, axis=0), parts // count
        rows, axes = np.arange(len(table)), (table[:, HIGH:NUMBER] - table[:, :HIGH]).argmax(axis=1)
        low, high, place = table[rows, axes], table[rows, HIGH + axes], rows % count
        for column, share in ((axes, place / count), (HIGH + axes, (place + 1) / count)):
            table[rows, column] = np.where(share < 1, low + (high - low) * share, high)
        table[:, NUMBER] = table[:, NUMBER] * count + place
    return table


def _along(edges: list[float], length: float, low: float, high: float) -> Iterator[int]:
    """The intervals that meet some periodic image of the one from `low` to `high`."""
    for shift in (-length, 0, length):
        first = max(bisect.bisect_left(edges, low + shift) - 1, 0)
        yield from range(first, min(bisect.bisect(edges, high + shift), len(edges) - 1))
