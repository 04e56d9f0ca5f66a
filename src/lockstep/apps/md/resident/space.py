"""Coordinates in which shifting an atom by a box length changes no digit of what follows.

Along each axis, the box and its nearest images lie between two powers of two, where doubles are
evenly spaced. So an image moves exactly as its atom does, and a pair's distance is the same in any
domain. No result depends on the cuts, on the skin, or on when the lists were made.
"""

import math

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import In1, Kernel, Out2, Reals
from lockstep.apps.md.timestep.layout import IMAGE

_ROOM = 3.01  # In box lengths: half of one below the box, and one and a half above it.


class Space:
    def __init__(self, system: System) -> None:
        origin, lengths = np.array(system.origin), np.array(system.lengths)
        needed = np.maximum(_ROOM * lengths, np.abs(origin) + 2 * lengths)
        self._floor = np.array([math.ldexp(1, math.frexp(each)[1]) for each in needed])
        self._grain = self._floor * 2.0**-51  # Two spacings, since a tie rounds to an even one.
        low = np.ceil(origin / self._grain) * self._grain
        self.lengths = np.floor((origin + lengths) / self._grain) * self._grain - low
        self.origin = self.snapped(self._floor + lengths / 2)
        self._offset = self.origin - low

    def snapped(self, lengths: Reals | float) -> Reals:
        """The next larger ones that can be added to a position without rounding."""
        return np.asarray(np.ceil(lengths / self._grain) * self._grain)

    def enter(self, atoms: Reals) -> None:
        atoms[:, :3] += self._offset
        _wrap(atoms, self.origin, self.lengths)

    def leave(self, atoms: Reals) -> None:
        """`enter` undoes it exactly."""
        _wrap(atoms, self.origin, self.lengths)
        atoms[:, :3] -= self._offset


@Kernel
def _wrap(atoms: Out2, origin: In1, lengths: In1) -> None:
    for i in range(len(atoms)):
        for axis in range(3):
            along = atoms[i, axis] - origin[axis]
            laps = int(along >= lengths[axis]) - int(along < 0)
            atoms[i, axis] -= laps * lengths[axis]
            atoms[i, IMAGE + axis] += laps
