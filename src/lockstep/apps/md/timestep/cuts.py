"""Cuts the box by recursive bisection, so that each core gets the same cost."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from lockstep.apps.kernels.kernel import In2, Indices, IndicesIn, Kernel, Reals, unsigned
from lockstep.apps.md.timestep.crew import Longs2
from lockstep.apps.md.timestep.division import HIGH
from lockstep.apps.md.timestep.tile_boxes import CUT, TILES, TOUCHING

# Atoms are sorted into columns along z. The cells in which ranks read and analyse the atoms are
# numbered along x first.
_LIKING = np.array([1.0, 0.9, 0.6])
_HABIT = 2
_WHOLE = np.repeat([-np.inf, np.inf], 3)
GOLDEN = 0.6180339887498949
_SOME = np.arange(512) * GOLDEN % 1
_CELL, _CROWD = 4.0, 16  # In spacings, and the atoms from which such a cell counts as condensed.
_LONE_COST = 0.25  # Of an atom without neighbours, relative to the pairs of a condensed one.


class Bisection:
    """All places are in shares of the box's lengths."""

    def __init__(self, homes: Reals, cells: Sequence[int] | None) -> None:
        """Each domain gets a box near its home. If there are `cells`, no cut goes through one."""
        self._homes, self._cells = homes, cells
        self._axes: dict[int, int] = {}
        """Of the last cuts, by their places in the tree. If they turn, costs never settle."""
        self._leaves: dict[int, int] = {}

    def boxes(
        self, sample: Reals, cores: Sequence[float], lengths: Reals, whole: Reals = _WHOLE
    ) -> Reals:
        """One for each number of `cores`. Each row of the `sample` costs the same.

        A domain without cores gets an empty one.
        """
        boxes, rates, cells = np.zeros((len(cores), 6)), np.array(cores), self._cells
        parts = [(1, whole, sample.T.copy(), np.flatnonzero(rates))]
        self._leaves.clear()
        while parts:
            place, box, points, domains = parts.pop()
            ends = np.round(box.reshape(2, 3).clip(0, 1) * cells) if cells else np.array([[0], [2]])
            count, may_cut = points.shape[1], ends[1] - ends[0] > 1
            if len(domains) == 1 or not (count and may_cut.any()):
                chosen = int(domains[rates[domains].argmax()])
                boxes[chosen], self._leaves[chosen] = box, place
                continue
            axis = self._axis(place, points, lengths, may_cut)
            domains = domains[self._homes[domains, axis].argsort(kind="stable")]
            shares, half = rates[domains].cumsum() / rates[domains].sum(), len(domains) // 2
            below = min(int(count * shares[half - 1]), count - 1)
            points = points.take(points[axis].argpartition(below), axis=1)
            cut, lower, upper = float(points[axis, below]), box.copy(), box.copy()
            cut = min(max(cut, box[axis]), box[HIGH + axis])
            if cells:
                cut = np.round(cut * cells[axis]).clip(*ends[:, axis] + (1, -1)) / cells[axis]
                points = points.take(points[axis].argsort(), axis=1)
                below = int(points[axis].searchsorted(cut))
                half = 1 + int(np.abs(shares[:-1] - below / count).argmin())
            lower[HIGH + axis] = upper[axis] = cut
            parts.append((2 * place, lower, points[:, :below], domains[:half]))
            parts.append((2 * place + 1, upper, points[:, below:], domains[half:]))
        return boxes

    def cuts(self) -> Longs2:
        """Those of the last `boxes`, as a `Tiled` has them."""
        rows: dict[int, list[int]] = {}
        for tile, place in self._leaves.items():
            faces = set()
            while place > 1:
                place, side = divmod(place, 2)
                row = rows.setdefault(place, [axis := self._axes[place]] + [0] * (CUT - 1))
                row[TILES + side] |= 1 << tile
                row[TOUCHING + side] |= ((axis, side) not in faces) << tile
                faces.add((axis, side))
        return np.array([rows[each] for each in sorted(rows)], np.int64).reshape(-1, CUT)

    def _axis(self, place: int, points: Reals, lengths: Reals, may_cut: Any) -> int:
        some, tail = np.sort(points[:, (_SOME * points.shape[1]).astype(int)]), len(_SOME) // 16
        spreads = (some[:, -tail] - some[:, tail]) * lengths * _LIKING
        if place in self._axes:
            spreads[self._axes[place]] *= _HABIT
        self._axes[place] = int(np.where(may_cut, spreads, -1).argmax())
        return self._axes[place]


def scattered(weights: Reals, count: int) -> Indices:
    """So many places, each from an equal part of the weights. No lattice is in step with them."""
    if not (len(weights) and count):
        return np.empty(0, np.int32)
    parts, sums = np.arange(count), weights.cumsum()
    marks = (parts + (parts + 1) * GOLDEN % 1) * (sums[-1] / count)
    return np.asarray(sums[:-1].searchsorted(marks), np.int32)


@Kernel
def weigh(atoms: In2, rows: IndicesIn, spacing: float) -> Reals:
    """The rough cost of each of some atoms, by whether it is in a vapour or condensed."""
    counts, slots = np.zeros(2 * len(rows) + 1, np.int32), np.empty(len(rows), np.uint64)
    for at, row in enumerate(rows):
        key = unsigned(0)
        for axis in range(3):
            cell = unsigned(np.int64(np.floor(atoms[row, axis] / (_CELL * spacing))))
            key = (key + cell) * unsigned(0x9E3779B97F4A7C15)
        slots[at] = (key >> unsigned(32)) * unsigned(len(counts)) >> unsigned(32)
        counts[slots[at]] += 1
    weights = np.empty(len(rows))
    for at in range(len(rows)):
        weights[at] = _LONE_COST + min((counts[slots[at]] - 1) / _CROWD, 1.0)
    return weights
