"""Asks the atoms what a box does not tell: whether it has flipped, and whether they went with it.

Both concern the bulk, so a few hundred atoms answer, which are chosen by their ids. They can put
a measurement in doubt, and they confirm a flip only if they have all kept their places.
"""

import itertools
from typing import NamedTuple

import numpy as np

from lockstep.apps.atoms.history import Flips, flipped
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels.kernel import Array

Table = tuple[Array, Array]
"""Ids and positions."""

_COUNT, _COUNT_MIN = 512, 16  # Fewer could agree by chance.
_SCATTER = np.uint64(0x9E3779B97F4A7C15)  # Spreads consecutive ids evenly.
_BULK = 0.9  # The share of the atoms that counts as all. A cut may throw a layer across the box.
_WIDTH_NOISE = 1.2  # Over the root of their number: four standard deviations of a `_width`.
_RIGID = 0.25  # Of `Moves._rigidity`. 512 atoms that mix have about 0.04.

_FLIPS_AT = 0.6  # Of a side. `fix deform` flips a tilt at 0.5, and the barostats here.
_SMALL = 0.25  # Of a side. Any other reading of such a change of a tilt is three times as large.
_SHEAR_MAX, _LAPS_MAX = 0.5, 8  # Between two frames, for the readings that are looked at.
_KEPT, _LOST, _LEAD = 0.95, 0.5, 0.1  # Of `Moves.agreement`.


def chosen(ids: Array, positions: Array) -> Table:
    """The same atoms in each step, however they are dealt out."""
    ranks = ids.astype(np.uint64) * _SCATTER
    rows = np.argpartition(ranks, _COUNT)[:_COUNT] if len(ids) > _COUNT else np.arange(len(ids))
    return ids[rows].astype(np.int64), positions.reshape(-1, 3)[rows]


def merge(left: list[Table], right: list[Table]) -> list[Table]:
    pairs = zip(left, right, strict=True)
    return [chosen(*map(np.concatenate, zip(*pair, strict=True))) for pair in pairs]


class Moves(NamedTuple):
    """Of the witnesses, from an earlier box to the present."""

    box: Prism
    periodic: tuple[bool, ...]
    was: Array
    now: Array
    are_unwrapped: bool

    @classmethod
    def between(
        cls, box: Prism, periodic: tuple[bool, ...], tables: list[Table], are_unwrapped: bool
    ) -> "Moves":
        (old_ids, was), (ids, now) = tables
        _, earlier, later = np.intersect1d(old_ids, ids, return_indices=True)
        return cls(box, periodic, was[earlier], now[later], are_unwrapped)

    def agreement(self, box: Prism) -> float:
        """1 if all have kept their places in the box, apart from a drift, and near 0 by chance."""
        if len(self.was) < _COUNT_MIN:
            return 0
        moves = (box.shares(self.now) - self.box.shares(self.was))[:, :2]
        moves = moves[:, np.flatnonzero(self.periodic[:2])]
        if self.are_unwrapped:
            turns = (moves - np.median(moves, axis=0)).clip(-0.5, 0.5)
            return float(np.cos(2 * np.pi * turns).mean(axis=0).min(initial=1))
        return float(np.abs(np.exp(2j * np.pi * moves).mean(axis=0)).min(initial=1))

    def are_astray(self, box: Prism, tolerance: float) -> Array:
        """For each axis: whether the box has moved the sites away from their atoms."""
        carried = self._carried(box)
        has_moved = np.abs(carried - self._inside).max(axis=0, initial=0) > tolerance
        return np.asarray(has_moved & (self._size(self._from(carried, box)) > tolerance))

    def are_left_behind(self, box: Prism, tolerance: float, by_tilts: bool) -> tuple[Array, Array]:
        """For each axis: whether they are astray because they missed some of the box's change,
        and whether that includes a change of the side's own length, which opens or closes a gap.

        Their moves are fitted by a share of each part of that change: the shift of the centre, and
        the change of each edge. Slip and cracks within the box cannot be fitted so.
        """
        is_astray = self.are_astray(box, tolerance)
        has_gap = np.zeros(3, bool)
        if not is_astray.any():
            return is_astray, has_gap
        changes = (box.vectors - self.box.vectors) * np.array(self.periodic)[:, None]
        places = self.box.shares(self._inside) - 0.5
        carried = self._carried(box)
        astray, moved = self._from(carried, box), self._from(self._inside, box)
        for axis in np.flatnonzero(is_astray).tolist():
            parts = places * changes[:, axis]
            shift = (carried - self._inside)[:, axis] - parts.sum(axis=1)
            free = [edge for edge in range(3) if by_tilts or edge == axis]
            missed = moved[:, axis] - np.delete(parts, free, axis=1).sum(axis=1)
            shares, rest = _fit(missed, np.column_stack([parts[:, free], shift]))
            is_astray[axis] = 2 * self._size(rest) < self._size(astray[:, axis])
            has_gap[axis] = abs(changes[axis, axis]) * (1 - shares[free.index(axis)]) > tolerance
        return is_astray, has_gap & is_astray

    def keep_their_width(self, box: Prism, tolerance: float) -> Array:
        """For each axis: whether they are astray, and span what they did before the box changed.

        So there is a gap, wherever in the box it lies. Atoms that mix change the sample's span by
        chance, so a narrow gap counts only if those on each side of it have moved as one.
        """
        is_astray = self.are_astray(box, tolerance)
        for axis in np.flatnonzero(is_astray).tolist():
            old, new = self.box.lengths[axis], box.lengths[axis]
            was, now = (
                _width(b.shares(e)[:, axis]) for b, e in ((self.box, self.was), (box, self.now))
            )
            stretch = abs(was * (new - old))
            is_kept = 3 * abs(now * new - was * old) < stretch
            is_wide = abs(now - was) > _WIDTH_NOISE / np.sqrt(len(self.was))
            is_gap = self.periodic[axis] and stretch > tolerance and is_kept
            is_astray[axis] = is_gap and (is_wide or self._rigidity(box, axis) > _RIGID)
        return is_astray

    def _rigidity(self, box: Prism, axis: int) -> float:
        """1 if their moves differ only by the side's whole change, and near 0 if they share it."""
        change = box.lengths[axis] - self.box.lengths[axis]
        astray = self._from(self._carried(box), box)[:, axis]
        turns = astray / change + self.box.shares(self._inside)[:, axis]
        return float(np.abs(np.exp(2j * np.pi * turns).mean()))

    @property
    def _inside(self) -> Array:
        return self.box.wrap(self.was, self.periodic)[0]

    def _carried(self, box: Prism) -> Array:
        return self.box.carry(self._inside, box, self.periodic)

    def _from(self, places: Array, box: Prism) -> Array:
        return box.shortest(self.now - places, self.periodic)

    @staticmethod
    def _size(moves: Array) -> Array:
        return np.asarray(np.quantile(np.abs(moves), _BULK, axis=0) if len(moves) else 0)


def _width(shares: Array) -> float:
    """The shortest part of a periodic side that holds the bulk."""
    shares = np.sort(shares % 1)
    ends = np.append(shares, shares + 1)[int(_BULK * len(shares)) :][: len(shares)]
    return float((ends - shares).min())


def _fit(values: Array, parts: Array) -> tuple[Array, Array]:
    """The share of each column in the best sum, which heeds only the bulk, and what that leaves."""
    rest = values - np.median(values)
    for _ in range(3):
        rows = np.abs(rest) <= np.quantile(np.abs(rest), _BULK)
        shares = np.linalg.lstsq(parts[rows], values[rows])[0].clip(0, 1)
        rest = values - parts @ shares
    return shares, np.asarray(rest)


def unflipping(now: Prism, so_far: Flips, moves: Moves) -> Flips | None:
    """What gives a frame's box the edges that go on from `moves.box`, or `None` if that is open.

    `so_far` did so for the frame before. A box and its flipped forms are the same lattice, so any
    shear by whole sides may lie between two frames.
    """
    then, periodic = moves.box, moves.periodic
    can_flip = np.array([periodic[a] and periodic[b] for a, b in ((0, 1), (0, 2), (1, 2))])
    nearest = _nearest(now, then, periodic)
    change = np.abs(_leans(flipped(now, nearest)) - _leans(then))
    never_flips = (np.abs(_leans(now))[can_flip] > _FLIPS_AT).any()
    plain = so_far if never_flips else nearest if (change[can_flip] < _SMALL).all() else None

    def agreement(flips: Flips) -> float:
        return moves.agreement(flipped(now, flips))

    if plain and agreement(plain) + _LEAD > 1:
        return plain
    found = {each: agreement(each) for each in _around(nearest, now, can_flip)}
    best = max(found, key=found.__getitem__)
    if plain and found[best] <= max(_LOST, agreement(plain) + _LEAD):
        return plain
    # Without images, a slip by a whole side on any one plane would look just like that shear.
    if plain and (never_flips or not moves.are_unwrapped):
        return None
    is_alone = sum(each > _LOST for each in found.values()) == 1
    return best if is_alone and found[best] > _KEPT else None


def _nearest(now: Prism, then: Prism, periodic: tuple[bool, ...]) -> Flips:
    p = round((_leans(then) - _leans(now))[2]) * (periodic[1] and periodic[2])
    xy, xz, _ = ((_leans(then) - _leans(flipped(now, (0, 0, p)))) * periodic[0]).tolist()
    return round(xy) * periodic[1], round(xz) * periodic[2], p


def _around(flips: Flips, box: Prism, can_flip: Array) -> list[Flips]:
    aspects = np.take(box.lengths, [1, 2, 2]) / np.take(box.lengths, [0, 0, 1])
    most = (np.rint(_SHEAR_MAX * aspects).clip(1, _LAPS_MAX) * can_flip).astype(int).tolist()
    ranges = (range(at - far, at + far + 1) for at, far in zip(flips, most, strict=True))
    return [(m, n, p) for m, n, p in itertools.product(*ranges)]


def _leans(box: Prism) -> Array:
    """Each tilt, as a share of the side that it lies along."""
    return np.asarray(np.divide(box.tilts, np.take(box.lengths, [0, 0, 1])))
