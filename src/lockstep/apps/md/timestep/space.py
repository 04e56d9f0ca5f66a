"""Coordinates in which shifting an atom by a box length changes no digit of what follows.

Along a periodic axis, the box and its nearer images lie between two powers of two, where doubles
are evenly spaced. So an image moves exactly as its atom does, and a pair's distance is the same in
any domain. No result depends on the cuts, on the skin, or on when the lists were made. An open axis
has no images, and keeps its coordinates.

Entering rounds a coordinate, which could take a lattice plane out of a region or across a face. So
an atom carries the coordinates that it came with, and leaves with those that it has not changed.
"""

import math

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import In1, In2, Kernel, Out2, Reals, inlined
from lockstep.apps.md.timestep.layout import IMAGE, RESTING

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
        self.grain = floor * 2.0**-51  # Two spacings, since a tie rounds to an even one.
        low, high = self.snapped(origin), -self.snapped(-(origin + lengths))
        self.lengths = np.where(periodic, high - low, lengths)
        self.periods = self.lengths * periodic
        self.origin = np.where(periodic, self.snapped(floor + room), origin)
        self._offset = (self.origin - low) * periodic
        self._faces = np.array([origin, origin + lengths])

    def snapped(self, lengths: Reals | float) -> Reals:
        """The next larger ones that can be added to a position without rounding."""
        return np.asarray(np.ceil(lengths / self.grain) * self.grain)

    def shares(self, positions: Reals) -> Reals:
        """How far across the box they lie. Along a periodic axis that is from 0 to 1."""
        across = (positions - self.origin) / self.lengths
        return np.asarray(across - np.floor(across) * self.periodic)

    def enter(self, atoms: Reals) -> None:
        _enter(atoms, self._offset, self.origin, self.periods, self._faces)

    def note_moves(self, atoms: Reals) -> None:
        """For all copies of the atoms, before any `leave`. A resumed run then has the same rows."""
        _note_moves(atoms, self._offset, self.periods)

    def leave(self, atoms: Reals) -> None:
        """`enter` undoes it exactly."""
        _leave(atoms, self._offset, self.origin, self.periods)


@inlined
def _wrapped(atoms: Reals, i: int, axis: int, x: float, origin: float, period: float) -> float:
    """Counts the laps in the atom's image flag."""
    if period and not 0 <= x - origin < period:
        laps = np.floor((x - origin) / period)
        atoms[i, IMAGE + axis] += laps
        return float(x - laps * period)
    return x


@Kernel
def _enter(atoms: Out2, offset: In1, origin: In1, periods: In1, faces: In2) -> None:
    for i in range(len(atoms)):
        for axis in range(3):
            x = atoms[i, axis]
            is_rounded_in_place = periods[axis] > 0 and faces[0, axis] <= x < faces[1, axis]
            atoms[i, RESTING + axis] = x if is_rounded_in_place else np.nan
            atoms[i, axis] = _wrapped(atoms, i, axis, x + offset[axis], origin[axis], periods[axis])


@Kernel
def _note_moves(atoms: Out2, offset: In1, periods: In1) -> None:
    for i in range(len(atoms)):
        for axis in range(3):
            away = atoms[i, axis] - (atoms[i, RESTING + axis] + offset[axis])
            if not math.isnan(away) and away != np.rint(away / periods[axis]) * periods[axis]:
                atoms[i, RESTING + axis] = np.nan


@Kernel
def _leave(atoms: Out2, offset: In1, origin: In1, periods: In1) -> None:
    for i in range(len(atoms)):
        for axis in range(3):
            x, resting, period = atoms[i, axis], atoms[i, RESTING + axis], periods[axis]
            if math.isnan(resting):
                atoms[i, axis] = _wrapped(atoms, i, axis, x, origin[axis], period) - offset[axis]
            else:
                atoms[i, IMAGE + axis] += np.rint((x - (resting + offset[axis])) / period)
                atoms[i, axis] = resting
