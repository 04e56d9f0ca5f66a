"""Turns bonds into *sticks*: each reaches from an atom to the middle of one of its bonds.

An atom's partition draws its sticks, in its colour. A bond through a periodic face shows as a
stick on each side.
"""

import operator
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.halo import Around, Halo
from lockstep.apps.analysis.quantities import Values
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels.kernel import Array

FOUND = "found bonds"
"""The name of `Bonds` among a step's values."""


class Bonds(NamedTuple):
    """Those of a partition's atoms. One between two of them is listed from each end."""

    atoms: Array
    partners: Array  # Counted on into the halo.
    vectors: Array


class Sticks(NamedTuple):
    starts: Array
    vectors: Array
    labels: Array  # Their colours, or for a neighbour their atoms' places in the border.


def declare_bonds(
    step: lockstep.AnalysisStep,
    values: Values,
    near: tuple[Any, Any, Prism],
    border: tuple[Around, Any],
    longest: float,
) -> Any:
    """`near` are the positions, the halo and the box."""
    (around, rows), listed = border, (values[snapshot.IDS], values[snapshot.BONDED_TO])
    theirs = around.swap(step, list_border(*listed, rows))
    bonds, missed = find_bonds(*listed, theirs, *near, longest)
    step.publish_all(name_missed(step.reduce(operator.add, missed)))
    return bonds


def declare_sticks(
    step: lockstep.AnalysisStep,
    bonds: Any,
    atoms: list[Any],
    shown: Any,
    halo: Any,
    border: tuple[Around, Any],
) -> tuple[Any, Any]:
    """The partition's and the halo's. `shown` has a value for the atoms of both, or is `None`."""
    (around, rows), (positions, _, colours) = border, atoms
    own, on_border = make_sticks(bonds, positions, colours, shown, rows)
    return own, sticks_of_halo(around.swap(step, on_border), halo)


@lockstep.task
def list_border(ids: Array, bonded_to: Array, rows: Array) -> tuple[Array, Array]:
    return ids.take(rows), bonded_to.take(rows, axis=0)


@lockstep.task(outputs=2)
def find_bonds(
    ids: Array,
    bonded_to: Array,
    borders: list[tuple[Array, Array]],
    positions: Array,
    halo: Halo,
    prism: Prism,
    longest: float,
) -> tuple[Bonds, int]:
    """Also counts the partners that its atoms name, and that are not within reach."""
    owned = len(ids)
    if not owned or np.isnan(bonded_to).all():  # The snapshot may lack them.
        return Bonds(np.empty(0, int), np.empty(0, int), np.empty((0, 3))), 0
    named = int((bonded_to >= 0).sum())
    if filled := [each for each in borders if len(each[0])]:
        theirs = [
            np.concatenate(each).take(halo.rows, axis=0) for each in zip(*filled, strict=True)
        ]
        ids, bonded_to = np.concatenate([ids, theirs[0]]), np.concatenate([bonded_to, theirs[1]])
    listers = np.nonzero(bonded_to >= 0)[0]
    entries, found = _all_matches(bonded_to[bonded_to >= 0], ids)
    ends = np.array([listers[entries], found])
    forward, backward = np.flatnonzero(ends[0] < owned), np.flatnonzero(ends[1] < owned)
    atoms, partners = np.hstack([ends[:, forward], ends[::-1, backward]])

    shifts = np.concatenate([np.zeros((owned, 3)), prism.shifts(halo.wraps)])
    places = np.concatenate([positions, halo.positions])
    vectors = places.take(partners, 0) - places.take(atoms, 0) + shifts.take(partners, 0)
    x, y, z = np.square(vectors).T
    squares = x + y + z
    near = np.flatnonzero((squares <= longest * longest) & (squares > 0))
    reached = np.count_nonzero(np.diff(entries[forward[near[near < len(forward)]]], prepend=-1))

    # Both atoms may list a bond, and a small box has several images of a partner within reach.
    near = near[np.lexsort((squares[near], ids[partners[near]], atoms[near]))]
    is_new = np.diff([atoms[near], ids[partners[near]]], prepend=-1).any(axis=0)
    kept = near[is_new]
    return Bonds(atoms[kept], partners[kept], vectors.take(kept, 0)), named - int(reached)


def _all_matches(wanted: Array, ids: Array) -> tuple[Array, Array]:
    """Places in both arrays. An id occurs once for each of its atom's images."""
    order = np.argsort(ids)
    first, end = ids[order].searchsorted([wanted, wanted + 1])
    entries = np.repeat(np.arange(len(wanted)), end - first)
    return entries, order[np.arange(len(entries)) + (end - np.cumsum(end - first))[entries]]


@lockstep.task
def name_missed(count: int) -> dict[str, int]:
    return {"bonds_not_drawn": count} if count else {}


@lockstep.task(outputs=2)
def make_sticks(
    bonds: Bonds, positions: Array, colours: Array, shown: Array | None, rows: Array
) -> tuple[Sticks, tuple[int, Sticks]]:
    """Also returns the border's length and its sticks."""
    atoms, partners, vectors = bonds
    if shown is not None:
        is_shown = shown[atoms] & shown[partners]
        atoms, vectors = atoms[is_shown], vectors[is_shown]
    sticks = Sticks(positions.take(atoms, axis=0), vectors / 2, colours[atoms])
    places = np.full(len(positions), -1)
    places[rows] = np.arange(len(rows))
    return sticks, (len(rows), _only(sticks._replace(labels=places[atoms]), places[atoms] >= 0))


@lockstep.task
def sticks_of_halo(borders: list[tuple[int, Sticks]], halo: Halo) -> Sticks:
    lengths, parts = zip(*borders, strict=True)
    joined = Sticks._make(map(np.concatenate, zip(*parts, strict=True)))
    firsts = np.repeat(np.cumsum([0, *lengths[:-1]]), [len(each.labels) for each in parts])
    return _only(joined, np.isin(joined.labels + firsts, halo.rows[~halo.wraps.any(axis=1)]))


def _only(sticks: Sticks, chosen: Array) -> Sticks:
    return Sticks._make(each.compress(chosen, axis=0) for each in sticks)
