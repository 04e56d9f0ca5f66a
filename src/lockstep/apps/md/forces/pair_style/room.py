"""Keeps ML-IAP from overrunning a table.

In LAMMPS 22 Jul 2025, a call with more neighbours than any before cuts one table to that call's
number of atoms, and a later call with more atoms writes beyond it. So before a call sets a record
in atoms or in neighbours, a made-up call sets a higher one in both.
"""

import math

import numpy as np

from lockstep.apps.md.forces.atoms import Atoms

_GROWTH = 1.5


class Room:
    def __init__(self, types: int) -> None:
        self._types, self._atoms, self._neighbours = types, 0, 0

    def to_make_for(self, atoms: Atoms) -> Atoms | None:
        """The atoms of a call that must come first, if any."""
        neighbours = len(atoms.neighbours()[1])
        if atoms.owned <= self._atoms and neighbours <= self._neighbours:
            return None
        self._atoms = max(self._atoms, math.ceil(_GROWTH * atoms.owned))
        self._neighbours = max(self._neighbours, math.ceil(_GROWTH * neighbours))
        # Tight groups, far apart. The style may apply to one type only, so each has enough.
        size = math.ceil(self._neighbours / self._atoms) + 1
        numbers = np.arange(math.ceil(self._atoms / size) * size * self._types)
        groups, along = numbers // size, numbers % size / size / 10
        points = np.zeros((len(numbers), 5))
        points[:, 2] = (2 * groups + along) * atoms.cutoff
        points[:, 3], points[:, 4] = groups % self._types, numbers + 1
        return Atoms.of(points, len(points), False, atoms.cutoff, atoms.box)
