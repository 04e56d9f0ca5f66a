"""Follows atoms through the commands that change their ids, for `msd` and for strain."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep.apps.analysis.materials.following import GONE
from lockstep.apps.lammps.system import atoms

COMMANDS = frozenset({"delete_atoms", "reset_atoms", "reset_atom_ids", "reset_ids", "clear"})
_CELLS = 1 << 32

Pairs = NDArray[np.int64]
"""Two rows: an atom's earlier id, and its later one. An atom that is gone has no column."""


def places_of(lammps: Any, box: atoms.Box | None) -> tuple[NDArray[Any], NDArray[np.int64]]:
    """Each atom's place, which these commands keep, and its id.

    `box` is that before the command, which may move an `s` face.
    """
    if box is None or not lammps.get_natoms() or not atoms.have_ids(lammps):
        return np.empty(0, "V24"), np.empty(0, np.int64)
    upright = box.prism.upright(atoms.read_all(lammps, "x"))
    cells = np.rint((upright - box.origin) / box.lengths * _CELLS) % _CELLS
    return cells.astype(np.int64).view("V24").ravel(), atoms.read_all(lammps, "id").astype(np.int64)


def between(before: tuple[NDArray[Any], ...], after: tuple[NDArray[Any], ...]) -> Pairs:
    """Those of one command, given `places_of` on each side of it."""
    _, was, now = np.intersect1d(before[0], after[0], return_indices=True)
    return np.stack([before[1][was], after[1][now]])


def chained(pairs: Pairs | None, latest: Pairs) -> Pairs:
    if pairs is None:
        return latest
    _, earlier, later = np.intersect1d(pairs[1], latest[0], return_indices=True)
    return np.stack([pairs[0][earlier], latest[1][later]])


def renumber_starts(starts: NDArray[Any], pairs: Pairs) -> NDArray[Any]:
    _, rows, columns = np.intersect1d(starts[:, 0], pairs[0], return_indices=True)
    return np.column_stack([pairs[1][columns], starts[rows, 1:]])


@lockstep.task
def renumber(records: NDArray[Any] | None, pairs: Pairs) -> NDArray[Any] | None:
    if records is None:
        return None
    _, rows, columns = np.intersect1d(records["id"], pairs[0], return_indices=True)
    kept = records[rows]
    kept["id"] = pairs[1][columns]
    return kept


@lockstep.task
def present_ids(ids: NDArray[np.int64] | None, pairs: Pairs) -> NDArray[np.int64] | None:
    return None if ids is None else ids_now(ids, pairs)


def ids_now(ids: NDArray[Any], pairs: Pairs) -> NDArray[np.int64]:
    _, rows, columns = np.intersect1d(ids, pairs[0], return_indices=True)
    present = np.full(len(ids), GONE)
    present[rows] = pairs[1][columns]
    return present
