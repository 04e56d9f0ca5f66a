"""Between rows of atoms and the blocks of a piece."""

from collections.abc import Mapping
from typing import Annotated, Any

import numpy as np
from numba import types as kinds

from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Array, In1, Indices, IndicesIn, Kernel, Reals, unsigned
from lockstep.apps.md.forces import Potential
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
_Columns = Annotated[Reals, kinds.Array(kinds.float64, 2, "A", readonly=True)]


def atoms_of(piece: Mapping[str, Any]) -> Reals:
    """With their forces in place of anchors, if the piece has them."""
    ids, types, positions, velocities, images = (piece[name] for name in STATE)
    atoms = np.empty((len(ids), ATOM))
    atoms[:, :3], atoms[:, TYPE], atoms[:, ID] = positions, types - 1, ids
    atoms[:, VELOCITY:IMAGE], atoms[:, IMAGE:GROUPS] = velocities, images
    atoms[:, GROUPS] = piece.get(snapshot.GROUPS, 0)
    atoms[:, ANCHOR:] = piece.get(snapshot.FORCES, 0)
    return atoms


def state_of(atoms: Reals, has_groups: bool, order: Indices | None = None) -> Piece:
    *state, groups = _split(atoms, _places(_order(atoms, order)))
    return dict(zip(STATE, state, strict=True)) | ({snapshot.GROUPS: groups} if has_groups else {})


def tallied(tallies: Reals, potential: Potential, order: Indices | None) -> Piece:
    forces, energies, virials = _split_tallies(tallies, _places(_order(tallies, order)))
    piece = {snapshot.FORCES: forces, snapshot.ENERGIES: energies}
    if virials.shape[1]:
        piece[snapshot.VIRIALS] = virials
    if potential.has_grades:
        piece[snapshot.GRADES] = tallies[_order(tallies, order), -1]
    if potential.counts_dense:
        piece[snapshot.DENSE] = tallies[:, -1].sum(keepdims=True)
    return piece


def add_up(atoms: Reals, tallies: Reals, inertia: Reals, order: Indices | None = None) -> Reals:
    """As `exact_sums`, with a column for each `snapshot.Sum`."""
    return _add_up(atoms, tallies, inertia, _order(atoms, order))


def _order(rows: Reals, given: Indices | None) -> Indices:
    return np.asarray(np.arange(len(rows)) if given is None else given, np.int32)


@Kernel
def _places(order: IndicesIn) -> Indices:
    places = np.empty(len(order), np.int32)
    for at, row in enumerate(order):
        places[unsigned(row)] = at
    return places


@Kernel
def _split(atoms: _Columns, places: IndicesIn) -> tuple[Array, ...]:
    """In one pass and in their order, since other cores have written the rows."""
    count = len(atoms)
    ids, types, groups = (
        np.empty(count, np.int64),
        np.empty(count, np.int32),
        np.empty(count, np.int32),
    )
    positions, velocities = np.empty((count, 3)), np.empty((count, 3))
    images = np.empty((count, 3), np.int32)
    for i in range(count):
        at = unsigned(places[i])
        ids[at], types[at], groups[at] = atoms[i, ID], atoms[i, TYPE] + 1, atoms[i, GROUPS]
        for axis in range(3):
            positions[at, axis], velocities[at, axis] = atoms[i, axis], atoms[i, VELOCITY + axis]
            images[at, axis] = atoms[i, IMAGE + axis]
    return ids, types, positions, velocities, images, groups


@Kernel
def _split_tallies(tallies: _Columns, places: IndicesIn) -> tuple[Reals, Reals, Reals]:
    count, width = len(tallies), (FULL_TALLY - TALLY) * (tallies.shape[1] >= FULL_TALLY)
    forces, energies, virials = np.empty((count, FORCE)), np.empty(count), np.empty((count, width))
    for i in range(count):
        at = unsigned(places[i])
        energies[at] = tallies[i, ENERGY]
        for axis in range(FORCE):
            forces[at, axis] = tallies[i, axis]
        for column in range(width):
            virials[at, column] = tallies[i, unsigned(TALLY + column)]
    return forces, energies, virials


@Kernel
def _add_up(atoms: _Columns, tallies: _Columns, inertia: In1, order: IndicesIn) -> Reals:
    sums = np.zeros((exact_sums.WIDE_LIMBS, 4))
    for row in order:
        i, square = unsigned(row), 0.0
        for axis in range(3):
            square += atoms[i, VELOCITY + axis] ** 2
        kinetic = inertia[unsigned(atoms[i, TYPE])] * square / 2
        for column, term in enumerate((1.0, tallies[i, ENERGY], kinetic, tallies[i, VIRIAL])):
            exact_sums.add(sums, column, exact_sums.add_excess(sums, column, term))
    exact_sums.carry(sums)
    return sums
