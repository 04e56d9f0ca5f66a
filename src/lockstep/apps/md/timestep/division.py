"""A division of the box into one domain for each crew, and where those domains overlap.

A box is a row with a low and a high corner. A domain *owns* the atoms that lay in its box when the
lists were made. It *holds* and moves those, and all atoms and images within the lists' reach above
it (the eighth-shell method), and for a many-body potential below it too. Where that would span
a period, it holds just one, so it never holds an atom twice.

With a *depth*, it holds as much around a wider box, which it *works* on in so many rounds in a row
without an exchange: see `shells`. Its own terms then *touch* only some of what it holds.
"""

import math
from typing import NamedTuple

import numpy as np

import lockstep
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    Array,
    In1,
    In2,
    Indices,
    Kernel,
    Reals,
    also_compiled,
    unsigned,
)
from lockstep.apps.md.timestep.crew import Longs, Longs2
from lockstep.apps.md.timestep.space import Space

HIGH = 3
ORIGIN, LENGTH, LOW, CORNER, BOTTOM, TOP, PERIOD, RATE, SHAPE = range(9)
"""Rows of a tile's `bins`, which has a column for each axis: the whole, owned and held boxes first.

Each axis is cut into *slabs*, `RATE` to a unit of length. A bin is one or more of them.
"""
_START, _SLABS, _PER_LAP, _FIRST, _BIN_OF_SLAB = range(9, 14)
BELOW, ABOVE, REACH, _GRAIN, WORKED_LOW, WORKED_CORNER, _FRAME = range(PERIOD + 1, PERIOD + 8)
"""A domain's `frame` begins as those do. The first two are the margins that are held."""

_SLABS_PER_REACH = (1.0, 1.0, 12.0)
_SLABS_MAX = 1 << 14
_BINS_PER_ATOM, _TILE_BINS_MAX = 4, 1 << 22
_BEYOND = 1e15  # Where the outermost domains end along an open axis.


class Survey(NamedTuple):
    """Where the atoms are, so that there are many bins there and few in a vacuum."""

    atoms: int
    shares: Reals
    """For each axis, those of some atoms, in order."""


class Views(NamedTuple):
    """Some domains, each shifted by whole box lengths."""

    domains: Longs
    laps: Reals

    @classmethod
    def of(cls, rows: Longs2) -> "Views":
        return cls(rows[:, 0].copy(), rows[:, 1:].astype(float))


class Layout:
    """A division as one domain sees it.

    The `boxes` are in shares of the whole, so that they stretch with it, and infinite at its faces.
    """

    def __init__(
        self,
        boxes: Reals,
        survey: Survey,
        here: int,
        space: Space,
        reach: float,
        around: bool,
        depth: int = 0,
    ) -> None:
        if 2 * reach > space.room:
            raise lockstep.ProgramError(
                "the box has shrunk to a fraction of its size within one step. "
                "If that is meant, set fewer timesteps_per_step"
            )
        self.boxes, self.survey, self.here, self.space = boxes, survey, here, space
        self.reach, margin = reach, space.snapped(reach)
        self.frame = frame = np.zeros((_FRAME, 3))
        frame[[ORIGIN, LENGTH, PERIOD]] = space.origin, space.lengths, space.periods
        frame[BELOW], frame[ABOVE], frame[REACH] = margin * around, margin, reach
        frame[_GRAIN], self._margins = space.grain, (frame[BELOW], margin)
        self.depth, self.stride = depth, reach * (1 + around)
        """How far the lack of an exchange spreads in one round."""
        owned, shell = _corners(boxes, frame), depth * (1 + around) * margin
        self._shell = np.where(
            space.periodic, shell.clip(0, space.snapped(space.periods / 2)), shell
        )
        worked = _within_a_period(self._widened(owned, self._shell, self._shell), owned, space)
        self._held = _within_a_period(self._widened(worked, *self._margins), worked, space)
        self._touched = np.where(
            _wraps(self._held, space), self._held, self._widened(owned, *self._margins)
        )
        self.owned, self.held = owned[here], self._held[here]
        frame[LOW:PERIOD] = np.reshape([self.owned, self.held], (4, 3))
        frame[WORKED_LOW:] = worked[here].reshape(2, 3)
        views = self.neighbours(0.0)
        partners, places = np.unique(views.domains, return_inverse=True)
        self.partners: list[int] = partners.tolist()
        wanted = _common(self.held_by(views), self._touched[here])
        self.overlaps = np.vstack([wanted, self._seen(self._touched, views)])
        """The atoms that it sends to each view, and then those that it gets from each."""
        self.places = np.concatenate([places, places + len(partners)])
        """For each of those, its domain's place in the `partners` taken twice."""

    def bins_for(self, box: Reals) -> Reals:
        """A tile's, which is in shares. They stay good while its box shifts."""
        head, owned = self.frame[: PERIOD + 1].copy(), _corners(box[None], self.frame)
        held = self._widened(owned, *(self._shell + each for each in self._margins))
        head[LOW:PERIOD] = np.reshape([owned, held], (4, 3))
        return _bins(head, self.survey.shares, self.reach, _BINS_PER_ATOM * self.survey.atoms)

    def holders_of(self, box: Reals) -> Views:
        """The views that hold some of it, apart from this domain itself."""
        return Views.of(_meeting(self._held, box, self.space.periods, self.here))

    def neighbours(self, drift: float) -> Views:
        """Those that hold an atom that it touches, after such a move, or the other way round."""
        margin, rest = self.space.snapped(drift / 2), (self.space.periods, self.here)
        held, touched = (
            self._widened(each, margin, margin) for each in (self._held, self._touched)
        )
        found = _meeting(held, touched[self.here], *rest)
        if self.depth:
            found = np.unique(np.vstack([found, _meeting(touched, held[self.here], *rest)]), axis=0)
        return Views.of(found)

    def held_by(self, views: Views) -> Reals:
        return self._seen(self._held, views)

    def _seen(self, boxes: Reals, views: Views) -> Reals:
        return np.asarray(boxes[views.domains] + np.tile(views.laps * self.space.periods, 2))

    @staticmethod
    def _widened(boxes: Reals, below: Reals, above: Reals) -> Reals:
        """An empty box stays empty."""
        return np.asarray(boxes + has_room(boxes)[:, None] * np.concatenate([-below, above]))


def has_room(boxes: Reals) -> Array:
    return np.asarray((boxes[:, :HIGH] < boxes[:, HIGH:]).all(axis=1))


def _within_a_period(held: Reals, owned: Reals, space: Space) -> Reals:
    """All this arithmetic is exact."""
    low = np.maximum(held[:, :HIGH], owned[:, HIGH:] - space.periods)
    return np.where(_wraps(held, space), np.hstack([low, low + space.periods]), held)


def _wraps(boxes: Reals, space: Space) -> Reals:
    return np.tile(space.periodic & (boxes[:, HIGH:] - boxes[:, :HIGH] >= space.periods), 2)


def _common(boxes: Reals, box: Reals) -> Reals:
    return np.hstack([np.maximum(boxes, box)[:, :HIGH], np.minimum(boxes, box)[:, HIGH:]])


@also_compiled
def compiled_corners(boxes: In2, frame: In2) -> Reals:
    """Of boxes that are in shares."""
    corners = np.empty((len(boxes), 6))
    for at in range(len(boxes)):
        for column in range(6):
            share, axis = boxes[at, column], column % HIGH
            origin, length, grain = frame[ORIGIN, axis], frame[LENGTH, axis], frame[_GRAIN, axis]
            if frame[PERIOD, axis]:
                along = np.ceil(min(max(share, 0.0), 1.0) * length / grain) * grain
                corners[at, column] = origin + along
            else:
                corners[at, column] = min(max(origin + share * length, -_BEYOND), _BEYOND)
    return corners


@also_compiled
def compiled_meeting(boxes: In2, box: In1, periods: In1, here: int) -> Longs2:
    """Rows of a domain and its laps, in order. All this arithmetic is exact."""
    found, count, ranges = np.empty((64, 4), np.int64), 0, np.empty((3, 2), np.int64)
    for domain in range(len(boxes)):
        for axis in range(3):
            low, high = boxes[domain, axis], boxes[domain, HIGH + axis]
            least, most, first, end = box[axis] - high, box[HIGH + axis] - low, 0, 0
            if low < high and box[axis] < box[HIGH + axis]:
                end = int(least < 0 < most)
                if periods[axis]:
                    first = math.floor(least / periods[axis]) + 1
                    end = math.ceil(most / periods[axis])
            ranges[axis, 0], ranges[axis, 1] = first, end
        for x in range(ranges[0, 0], ranges[0, 1]):
            for y in range(ranges[1, 0], ranges[1, 1]):
                for z in range(ranges[2, 0], ranges[2, 1]):
                    if count == len(found):
                        found = np.concatenate((found, found))
                    row = found[count]
                    row[0], row[1], row[2], row[3] = domain, x, y, z
                    count += (domain != here) | (x != 0) | (y != 0) | (z != 0)
    return found[:count]


_corners, _meeting = Kernel(compiled_corners), Kernel(compiled_meeting)


@Kernel
def _bins(head: In2, shares: In2, reach: float, most: int) -> Reals:
    """Each lap has bins of its own, so that all tiles sort an atom's images alike.

    A bin begins at each slab with a surveyed atom. In a thin gas, or if the tile would have too
    many, only some of those count.
    """
    surveyed, grid = shares.shape[1], np.zeros((_BIN_OF_SLAB, 3))
    for axis in range(3):
        origin, length = head[ORIGIN, axis], head[LENGTH, axis]
        rate = _SLABS_PER_REACH[axis] / (reach * (1 + 1e-9))
        if head[PERIOD, axis]:
            slabs = min(max(np.floor(length * rate), 1.0), _SLABS_MAX)
            rate = slabs / length
        else:
            middle = shares[axis, surveyed // 2] * length
            low = max(shares[axis, 0] * length, middle - _SLABS_MAX / 2 / rate)
            slabs = min(np.floor((shares[axis, -1] * length - low) * rate) + 1, _SLABS_MAX)
            origin += low
        grid[_START, axis], grid[RATE, axis], grid[_SLABS, axis] = origin, rate, slabs
    longest = max(grid[_SLABS, 0], grid[_SLABS, 1], grid[_SLABS, 2])
    bins, counted = np.zeros((_BIN_OF_SLAB + int(longest) + 1, 3)), surveyed
    for row in range(_BIN_OF_SLAB):
        for axis in range(3):
            bins[row, axis] = head[row, axis] if row < len(head) else grid[row, axis]
    while True:
        for axis in range(3):
            slab = number = 0
            for each in range(counted):
                share = shares[axis, each * surveyed // counted]
                x = bins[ORIGIN, axis] + share * bins[LENGTH, axis]
                edge = _slab_of(bins, axis, x - bins[_START, axis]) if each else 0
                for at in range(slab, edge):
                    bins[_BIN_OF_SLAB + at, axis] = number
                slab, number = edge, number + (edge > slab)
            for at in range(slab, int(bins[_SLABS, axis])):
                bins[_BIN_OF_SLAB + at, axis] = number
            bins[_PER_LAP, axis] = number + 1
            fit_bins(bins, axis)
        if counted == 1 or (bins[_PER_LAP].prod() <= most and bins[SHAPE].prod() <= _TILE_BINS_MAX):
            return bins
        counted = counted * 3 // 4


@also_compiled
def fit_bins(bins: Reals, axis: int) -> None:
    """To their held box."""
    bins[_FIRST, axis] = 0
    bins[_FIRST, axis] = bin_of(bins, axis, bins[BOTTOM, axis])
    bins[SHAPE, axis] = bin_of(bins, axis, bins[TOP, axis]) + 1


@also_compiled
def keys_of(table: Reals, count: int, bins: Reals) -> Indices:
    """The bins of so many anchors, column by column. Its arithmetic is that of `bin_of`."""
    keys = np.empty(count + simd.DOUBLES, np.int32)
    for first in range(0, count, simd.DOUBLES):
        key = simd.doubles(0.0)
        for axis in (1, 0, 2):
            x, period = simd.load_at(table, axis, first), bins[PERIOD, axis]
            along = simd.clamp(x, bins[BOTTOM, axis], bins[TOP, axis]) - bins[_START, axis]
            lap = simd.floor(along / period) if period else simd.doubles(0.0)
            slab = simd.clamp(
                (along - lap * period) * bins[RATE, axis], 0.0, bins[_SLABS, axis] - 1
            )
            within = simd.look_up_rows(bins, _BIN_OF_SLAB * 3 + axis, simd.floor(slab) * 3.0)[0]
            key = key * bins[SHAPE, axis] + within + lap * bins[_PER_LAP, axis] - bins[_FIRST, axis]
        simd.store_whole(keys, first, key)
    return keys[:count]


@also_compiled
def bin_of(bins: Reals, axis: int, x: float) -> int:
    """It never falls as `x` grows. The outermost bins take all that lies beyond the held box."""
    along, lap = min(max(x, bins[BOTTOM, axis]), bins[TOP, axis]) - bins[_START, axis], 0.0
    if bins[PERIOD, axis] and not 0 <= along < bins[PERIOD, axis]:
        lap = np.floor(along / bins[PERIOD, axis])
    slab = _slab_of(bins, axis, along - lap * bins[PERIOD, axis])
    within = bins[unsigned(_BIN_OF_SLAB + slab), axis]
    return int(within + lap * bins[_PER_LAP, axis] - bins[_FIRST, axis])


@also_compiled
def _slab_of(bins: Reals, axis: int, along: float) -> int:
    return int(min(max(along * bins[RATE, axis], 0.0), bins[_SLABS, axis] - 1))
