"""What a domain keeps from timestep to timestep, until an anchor changes or an atom arrives.

A potential sees *points*: the periodic images of the held atoms that are near the domain. A pair
potential's domain looks only upwards, and takes a pair if the lower of the two coordinates lies in
it along each axis (the eighth-shell method). A many-body potential's domain takes the energies of
the atoms that it owns, and looks all around them.
"""

import itertools
from typing import NamedTuple

import numpy as np

import lockstep
from lockstep.apps.kernels.kernel import (
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Reals,
    inlined,
    load_all,
    unsigned,
)
from lockstep.apps.md.domains import charts
from lockstep.apps.md.domains.charts import ABOVE, BELOW, HIGH, LENGTHS, NUMBER, OWN, owns
from lockstep.apps.md.forces import Points, columns
from lockstep.apps.md.timestep.layout import ANCHOR, POINT, TYPE
from lockstep.apps.md.timestep.rows import scatter

# The three shifts of an image, in box lengths, share one integer.
_LAP_BITS, _NO_LAP = 8, 128
_UNSHIFTED = _NO_LAP * (1 + (1 << _LAP_BITS) + (1 << 2 * _LAP_BITS))
_OUTER_SKIN = 0.7  # Few pairs in this share of the skin come within the cutoff.


class Lists(NamedTuple):
    route_starts: Indices
    route_rows: Indices
    sources: Indices
    """The atom of each point."""
    laps: Indices
    owned: Indices
    """This and the next two are those of `Points`."""
    firsts: Indices
    others: Indices

    @classmethod
    def build(cls, atoms: Reals, chart: Reals) -> "Lists":
        reach, is_pairwise = chart[LENGTHS, ABOVE], not chart[LENGTHS, BELOW]
        sources, laps, count = _find_images(atoms, chart)
        anchors = _place(atoms, ANCHOR, sources, laps, chart)[:-1]
        if is_pairwise:
            inner = reach - _OUTER_SKIN * chart[charts.FRAME, charts.SKIN]
            ranks, firsts, others = columns.pairs(anchors, reach, chart[OWN, HIGH:NUMBER], inner)
            order = np.empty_like(ranks)
            order[ranks] = np.arange(len(ranks))
            sources, laps, owned = sources[order], laps[order], ranks[:count]
        else:
            # An atom's neighbours then have one order, whichever domain owns it.
            keys = sources.astype(np.int64) << 3 * _LAP_BITS | laps
            order = np.argsort(keys, kind="stable").astype(np.int32)
            firsts, others = columns.neighbours(anchors, count, reach, order)
            owned = np.arange(count, dtype=np.int32)
        routes = charts.routes(atoms, ANCHOR, chart)
        return cls(*routes, sources, laps, owned, firsts, others)

    def block(self) -> Indices:
        """As one array, which a task hands on without a copy."""
        ends = [*itertools.accumulate(map(len, self), initial=len(self) + 1)]
        return np.concatenate([ends, *self], out=lockstep.empty(ends[-1], np.int32))

    @classmethod
    def read(cls, block: Indices) -> "Lists":
        ends = block[: len(cls._fields) + 1].tolist()
        return cls(*map(block.__getitem__, map(slice, ends, ends[1:])))

    @property
    def routes(self) -> charts.Routes:
        return charts.Routes(self.route_starts, self.route_rows)

    @property
    def owned_atoms(self) -> Indices:
        return self.sources[self.owned]

    def place(self, atoms: Reals, chart: Reals) -> Reals:
        return _place(atoms, 0, self.sources, self.laps, chart)

    def points(self, rows: Reals, atoms: Reals, box: Reals) -> Points:
        return Points(rows, self.owned, self.firsts, self.others, atoms, self.sources, box)

    def by_atom(self, values: Reals, width: int, count: int) -> Reals:
        """Adds up the first `width` values of each atom's points."""
        return _fold(values, width, self.sources, count)


def load() -> None:
    load_all(_find_images, _place, _fold)


@inlined
def _laps(chart: Reals, axis: int, x: float) -> range:
    """The shifts that bring a coordinate into the own box or its margins."""
    length, below = chart[LENGTHS, axis], chart[LENGTHS, BELOW]
    start, end = chart[OWN, axis] - below, chart[OWN, HIGH + axis] + chart[LENGTHS, ABOVE]
    first = int(x < start)
    while below and x + (first - 1) * length >= start:
        first -= 1
    last = first
    while x + last * length < end:
        last += 1
    return range(first, last)


@inlined
def _gap(chart: Reals, axis: int, x: float, laps: int) -> float:
    x += laps * chart[LENGTHS, axis]
    return float(x - min(max(x, chart[OWN, axis]), chart[OWN, HIGH + axis]))


@Kernel
def _find_images(atoms: In2, chart: In2) -> tuple[Indices, Indices, int]:
    """Each point's atom and shifts, and how many of the first are owned."""
    most = 1
    for axis in range(3):
        span = chart[OWN, HIGH + axis] - chart[OWN, axis] + 2.001 * chart[LENGTHS, ABOVE]
        most *= int(span / chart[LENGTHS, axis]) + 1
    room, count = most * len(atoms) + 1, 0
    sources, laps = np.empty(room, np.int32), np.empty(room, np.int32)
    for i in range(len(atoms)):
        sources[unsigned(count)], laps[unsigned(count)] = i, _UNSHIFTED
        count += owns(chart, atoms, i, ANCHOR)
    owned, limit = count, chart[LENGTHS, BELOW] ** 2 if chart[LENGTHS, BELOW] else np.inf
    for i in range(len(atoms)):
        x, y, z = atoms[i, ANCHOR], atoms[i, ANCHOR + 1], atoms[i, ANCHOR + 2]
        listed = _UNSHIFTED if owns(chart, atoms, i, ANCHOR) else -1
        for a in _laps(chart, 0, x):
            for b in _laps(chart, 1, y):
                for c in _laps(chart, 2, z):
                    square = _gap(chart, 0, x, a) ** 2 + _gap(chart, 1, y, b) ** 2
                    code = _UNSHIFTED + a + (b << _LAP_BITS) + (c << 2 * _LAP_BITS)
                    sources[unsigned(count)], laps[unsigned(count)] = i, code
                    count += (code != listed) & (square + _gap(chart, 2, z, c) ** 2 < limit)
    return sources[:count], laps[:count], owned


@Kernel
def _place(atoms: In2, column: int, sources: IndicesIn, laps: IndicesIn, chart: In2) -> Reals:
    """The points, and one more that is far from all."""
    points = np.empty((len(sources) + 1, POINT))
    for i in range(len(sources)):
        source = unsigned(sources[i])
        for axis in range(3):
            shift = (laps[i] >> axis * _LAP_BITS & (1 << _LAP_BITS) - 1) - _NO_LAP
            points[i, axis] = atoms[source, unsigned(column + axis)] + shift * chart[LENGTHS, axis]
        points[i, TYPE] = atoms[source, TYPE]
    points[-1, :TYPE], points[-1, TYPE] = columns.FAR, 0
    return points


@Kernel
def _fold(values: In2, width: int, sources: IndicesIn, count: int) -> Reals:
    totals = np.zeros((count, width))
    scatter(totals, sources, values.reshape(-1), 0, values.shape[1])
    return totals
