"""Cuts the box into one domain for each crew, and says where the domains overlap.

A box is a row with a low and a high corner. A domain *owns* the atoms that lay in its box when the
lists were made. It *holds* and moves those, and all atoms and images within the lists' reach above
it (the eighth-shell method).
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Reals, also_compiled
from lockstep.apps.md.resident.space import Space

HIGH = 3
ORIGIN, LENGTH, RATE, COUNT, FIRST, SHAPE, LOW, CORNER, TOP = range(9)
"""The rows of `Layout.bins`, which has a column for each axis."""

_LAPS = np.array([*itertools.product((-1.0, 0.0, 1.0), repeat=3)])
_BINS_PER_REACH = (1, 1, 12)
_BINS_PER_ATOM = 4
# Workers share a domain out along y, so a cut across x gives each a part of the border. The cells
# in which ranks read and analyse the atoms are also numbered along x first.
_LIKING = np.array([1.0, 0.9, 0.6])


class Division(NamedTuple):
    boxes: Reals
    skin: float


def bisect(box: Reals, sample: Reals, cores: Sequence[int]) -> Reals:
    """A box for each number of `cores`. The `sample` has rows of a position and a cost."""
    if len(cores) == 1:
        return box[None]
    half, lower, upper = len(cores) // 2, box.copy(), box.copy()
    axis, cut = 0, box[0]
    if len(sample):
        axis = int(np.argmax(sample[:, :3].std(axis=0) * _LIKING))
        sample = sample[np.argsort(sample[:, axis])]
        costs = sample[:, 3].cumsum()
        cut = sample[costs.searchsorted(costs[-1] * sum(cores[:half]) / sum(cores)), axis]
    lower[HIGH + axis] = upper[axis] = cut
    below = bisect(lower, sample[sample[:, axis] < cut], cores[:half])
    return np.concatenate([below, bisect(upper, sample[sample[:, axis] >= cut], cores[half:])])


class Layout:
    """A division as one domain sees it. A *view* is a domain, shifted by whole box lengths."""

    def __init__(self, division: Division, here: int, space: Space, cutoff: float, atoms: int):
        self.division, self.reach = division, cutoff + division.skin
        count, held = len(division.boxes), division.boxes.copy()
        held[:, HIGH:] += space.snapped(self.reach)
        self.owned, self.held = division.boxes[here], held[here]
        self.bins = self._bins(space, atoms)

        # Two domains list their overlaps in the same order. This one's own images come last.
        self.partners = [other for other in range(count) if other != here]
        laps = [_LAPS if here < other else -_LAPS for other in self.partners]
        self.laps = np.concatenate([*laps, _LAPS[_LAPS.any(axis=1)]])
        self.domains = np.repeat([*self.partners, here], len(_LAPS))[:-1]
        self.views = held[self.domains] + np.tile(self.laps * space.lengths, 2)
        """What each holds."""
        meets = (self.views[:, :HIGH] < self.held[HIGH:]) & (
            self.held[:HIGH] < self.views[:, HIGH:]
        )
        self.overlaps = self.views[meets.all(axis=1)]
        self.places = np.flatnonzero(meets.all(axis=1)) // len(_LAPS)
        """For each of the `overlaps`, its domain's place among the `partners`, or after them."""

    def _bins(self, space: Space, atoms: int) -> Reals:
        """All domains use one grid, so that they sort the atoms that they share alike."""
        counts = np.floor(space.lengths / (self.reach * (1 + 1e-9)) * _BINS_PER_REACH)
        while counts.prod() > _BINS_PER_ATOM * atoms:  # A thin gas.
            counts = np.maximum(np.floor(counts / 1.25), 1)
        bins = np.zeros((TOP + 1, 3))
        bins[:FIRST] = space.origin, space.lengths, counts / space.lengths, counts
        bins[LOW:] = self.owned[:HIGH], self.owned[HIGH:], self.held[HIGH:]
        bins[FIRST] = [bin_of(bins, axis, bins[LOW, axis]) for axis in range(3)]
        bins[SHAPE] = [bin_of(bins, axis, bins[TOP, axis]) + 1 for axis in range(3)]
        return bins


@also_compiled
def bin_of(bins: Reals, axis: int, x: float) -> int:
    along = x - bins[ORIGIN, axis]
    lap = along >= bins[LENGTH, axis]
    within = min((along - lap * bins[LENGTH, axis]) * bins[RATE, axis], bins[COUNT, axis] - 1)
    return int(within) + int(lap * bins[COUNT, axis] - bins[FIRST, axis])
