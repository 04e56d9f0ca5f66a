"""Coordinates in which shifting an atom by a box length changes no digit of what follows.

Along a periodic axis, the box and its nearer images lie between two powers of two, where doubles
are evenly spaced. So an image moves exactly as its atom does, and a pair's distance is the same in
any domain. No result depends on the cuts, on the skin, or on when the lists were made. An open axis
has no images, and keeps its coordinates.
"""

import math

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import In1, Kernel, Out2, Reals
from lockstep.apps.md.timestep.layout import IMAGE

_ROOM_MIN = 15  # In cutoffs.


class Space:
    def __init__(self, system: System) -> None:
        origin, lengths = np.array(system.origin), np.array(system.lengths)
        self.periodic = periodic = np.array(system.periodic)
        room = np.maximum(1.005 * lengths, _ROOM_MIN * system.cutoff)
        self.room = float(room[periodic].min(initial=np.inf))
        """How far beyond the box an image may lie."""
        needed = np.maximum(lengths + 2 * room, np.abs(origin) + 2 * lengths)
        floor = np.array([math.ldexp(1, math.frexp(each)[1]) for each in needed])
        self._grain = floor * 2.0**-51  # Two spacings, since a tie rounds to an even one.
        low, high = self.snapped(origin), -self.snapped(-(origin + lengths))
        self.lengths = np.where(periodic, high - low, lengths)
        self.periods = self.lengths * periodic
        self.origin = np.where(periodic, self.snapped(floor + room), origin)
        self._offset = (self.origin - low) * periodic

    def snapped(self, lengths: Reals | float) -> Reals:
        """The next larger ones that can be added to a position without rounding."""
        return np.asarray(np.ceil(lengths / self._grain) * self._grain)

    def shares(self, positions: Reals) -> Reals:
        """How far across the box they lie. Along a periodic axis that is from 0 to 1."""
        across = (positions - self.origin) / self.lengths
        return np.asarray(across - np.floor(across) * self.periodic)

    def enter(self, atoms: Reals) -> None:
        _wrap(atoms, self._offset, self.origin, self.periods, np.zeros(3))

    def leave(self, atoms: Reals) -> None:
        """`enter` undoes it exactly."""
        _wrap(atoms, np.zeros(3), self.origin, self.periods, -self._offset)


@Kernel
def _wrap(atoms: Out2, before: In1, origin: In1, periods: In1, after: In1) -> None:
    """Adds one offset `before` that, and another `after` it."""
    for i in range(len(atoms)):
        for axis in range(3):
            x = atoms[i, axis] + before[axis]
            along = x - origin[axis]
            if periods[axis] and not 0 <= along < periods[axis]:
                laps = np.floor(along / periods[axis])
                x -= laps * periods[axis]
                atoms[i, IMAGE + axis] += laps
            atoms[i, axis] = x + after[axis]
