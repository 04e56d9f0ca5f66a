"""Brings atoms that have flown far out of an open box back beside it, for one call of LAMMPS.

Where LAMMPS lists the neighbours, it has bins for all the space between the atoms. A group that is
out of reach of all others feels the same forces wherever it is.
"""

import dataclasses
from collections.abc import Iterator

import numpy as np

from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.atoms import Atoms

_ROOM = 10  # In cutoffs around the box.


def packed(atoms: Atoms) -> Atoms:
    """Groups move by whole bins, which decide whose list has a pair, into a row along x."""
    positions, (low, high), gap = atoms.positions, atoms.box, 1.01 * atoms.cutoff
    is_far = ((positions < low - _ROOM * gap) | (positions > high + _ROOM * gap)).any(axis=1)
    if not is_far.any():
        return atoms
    groups = sorted(_groups(positions, gap), key=lambda rows: bool(is_far[rows].all()))
    bins = (high - low) / np.maximum(np.floor((high - low) / (atoms.cutoff / 2)), 1)
    moved, corner = positions.copy(), low.copy()
    for rows in groups:
        if is_far[rows].all():
            moved[rows] += np.ceil((corner - moved[rows].min(axis=0)) / bins) * bins
        corner[0] = max(corner[0], moved[rows, 0].max() + gap)
    return dataclasses.replace(atoms, positions=moved, listed=None)


def _groups(positions: Reals, gap: float) -> Iterator[Array]:
    """Splits wherever a slab of that width is empty."""
    left = [np.arange(len(positions))]
    while left:
        rows = left.pop()
        for axis in range(3):
            rows = rows[np.argsort(positions[rows, axis], kind="stable")]
            if len(cuts := np.flatnonzero(np.diff(positions[rows, axis]) > gap)):
                left += np.split(rows, cuts + 1)
                break
        else:
            yield rows
