"""Tells a flip of the box from a shear. Both give the same box, so only the atoms can.

A few atoms, the witnesses, are compared with their places in the step before.
A table of them has a row for each, with its id and position.
"""

import itertools

import numpy as np

from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels.kernel import Array

NOBODY = np.empty((0, 4))
_WITNESSES = 128
_SCATTER = np.uint64(0x9E3779B97F4A7C15)  # Spreads consecutive ids evenly.
_SHEAR_MAX, _LAPS_MAX = 0.5, 8  # In one step.
_KEPT, _LOST = 0.95, 0.5  # Agreements. Slip by one side, on up to five planes, stays between.
_WITNESSES_MIN = 16  # Fewer could agree by chance.

Witnesses = tuple[Array, Array]
"""Those of the step before, and of this one."""


def witnesses(ids: Array, positions: Array) -> Array:
    """The same atoms in each step, however they are dealt out."""
    ranks = ids.astype(np.uint64) * _SCATTER
    chosen = np.argpartition(ranks, _WITNESSES)[:_WITNESSES] if len(ids) > _WITNESSES else ...
    return np.column_stack([ids[chosen], positions[chosen]]).astype(float)


def merge(left: Witnesses, right: Witnesses) -> Witnesses:
    tables = map(np.concatenate, zip(left, right, strict=True))
    before, now = (witnesses(each[:, 0].astype(np.int64), each[:, 1:]) for each in tables)
    return before, now


def unflipped(now: Prism, then: Prism, periodic: tuple[bool, ...], seen: Witnesses) -> Prism:
    """The same periodic lattice, with the edges that the atoms have followed.

    If they have moved too far to show that, the edges are those that have changed least.
    """
    nearest = _nearest(now, then, periodic)
    ids, earlier, later = np.intersect1d(seen[0][:, 0], seen[1][:, 0], return_indices=True)
    if len(ids) < _WITNESSES_MIN or np.allclose(_leans(nearest), _leans(then)):
        return nearest
    was = _shares(then, seen[0][earlier, 1:])

    def agreement(box: Prism) -> float:
        """1 if all have kept their places in the box, apart from a drift, and near 0 by chance."""
        moves = (_shares(box, seen[1][later, 1:]) - was)[:, np.flatnonzero(periodic)]
        return float(np.abs(np.exp(2j * np.pi * moves).mean(axis=0))[:2].min(initial=1))

    if agreement(nearest) > _LOST:
        return nearest
    best = max(_equals(nearest, periodic), key=agreement)
    return best if agreement(best) > _KEPT else nearest


def _nearest(now: Prism, then: Prism, periodic: tuple[bool, ...]) -> Prism:
    (lx, ly, _), (xy, xz, yz) = now.lengths, now.tilts
    was_xy, was_xz, was_yz = _leans(then).tolist()
    laps = round(yz / ly - was_yz) * periodic[1]
    yz, xz = yz - laps * ly, xz - laps * xy
    xy -= round(xy / lx - was_xy) * periodic[0] * lx
    xz -= round(xz / lx - was_xz) * periodic[0] * lx
    return now._replace(tilts=(xy, xz, yz))


def _equals(box: Prism, periodic: tuple[bool, ...]) -> list[Prism]:
    """The boxes with the same periodic lattice that a shear can reach in one step."""
    (lx, ly, _), (xy, xz, yz) = box.lengths, box.tilts

    def laps(along: int, edge: int) -> range:
        most = min(round(_SHEAR_MAX * box.lengths[edge] / box.lengths[along]), _LAPS_MAX)
        most *= periodic[along] and periodic[edge]
        return range(-most, most + 1)

    return [
        box._replace(tilts=(xy + i * lx, xz + j * lx + k * xy, yz + k * ly))
        for i, j, k in itertools.product(laps(0, 1), laps(0, 2), laps(1, 2))
    ]


def _leans(box: Prism) -> Array:
    """Each tilt, as a share of the side that it lies along."""
    return np.asarray(np.divide(box.tilts, np.take(box.lengths, [0, 0, 1])))


def _shares(box: Prism, points: Array) -> Array:
    return np.asarray((box.upright(points) - box.origin) / box.lengths)
