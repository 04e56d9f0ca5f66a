"""Between rows of atoms and the blocks of a piece."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import In1, In2, Kernel, Reals, unsigned
from lockstep.apps.md.timestep.layout import (
    ANCHOR,
    ATOM,
    ENERGY,
    FORCE,
    FULL_TALLY,
    GROUPS,
    ID,
    IMAGE,
    TALLY,
    TYPE,
    VELOCITY,
    VIRIAL,
)

STATE = (snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.IMAGES)
"""The blocks that a stage needs to start from."""

Piece = dict[str, Any]


def atoms_of(piece: Mapping[str, Any]) -> Reals:
    """With their forces in place of anchors, if the piece has them."""
    ids, types, positions, velocities, images = (piece[name] for name in STATE)
    atoms = np.empty((len(ids), ATOM))
    atoms[:, :3], atoms[:, TYPE], atoms[:, ID] = positions, types - 1, ids
    atoms[:, VELOCITY:IMAGE], atoms[:, IMAGE:GROUPS] = velocities, images
    atoms[:, GROUPS] = piece.get(snapshot.GROUPS, 0)
    atoms[:, ANCHOR:] = piece.get(snapshot.FORCES, 0)
    return atoms


def state_of(atoms: Reals, has_groups: bool) -> Piece:
    piece = {
        snapshot.IDS: atoms[:, ID].astype(np.int64),
        snapshot.TYPES: atoms[:, TYPE].astype(np.int32) + 1,
        snapshot.POSITIONS: atoms[:, :3],
        snapshot.VELOCITIES: atoms[:, VELOCITY:IMAGE],
        snapshot.IMAGES: atoms[:, IMAGE:GROUPS].astype(np.int32),
    }
    return piece | ({snapshot.GROUPS: atoms[:, GROUPS].astype(np.int32)} if has_groups else {})


def tallied(tallies: Reals, counts_dense: bool) -> Piece:
    piece = {snapshot.FORCES: tallies[:, :FORCE], snapshot.ENERGIES: tallies[:, ENERGY]}
    if tallies.shape[1] >= FULL_TALLY:
        piece[snapshot.VIRIALS] = tallies[:, TALLY:FULL_TALLY]
    if counts_dense:
        piece[snapshot.DENSE] = tallies[:, -1].sum(keepdims=True)
    return piece


@Kernel
def add_up(atoms: In2, tallies: In2, inertia: In1) -> Reals:
    """As `exact_sums`, in the order of `snapshot.Sum`."""
    sums = np.zeros((exact_sums.WIDE_LIMBS, 4))
    for i in range(len(atoms)):
        square = 0.0
        for axis in range(3):
            square += atoms[i, VELOCITY + axis] ** 2
        kinetic = inertia[unsigned(atoms[i, TYPE])] * square / 2
        for column, term in enumerate((1.0, tallies[i, ENERGY], kinetic, tallies[i, VIRIAL])):
            exact_sums.add(sums, column, exact_sums.add_excess(sums, column, term))
    return sums
