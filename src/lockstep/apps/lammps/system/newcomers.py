"""Finds the atoms that a fix adds within a run, which may take the ids of atoms that have gone."""

import contextlib
from collections.abc import Collection, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.lammps.driver.failures import InDoubt
from lockstep.apps.lammps.image import Instance, ranks
from lockstep.apps.lammps.system import atoms

_ADDING = ("deposit", "pour", "gcmc", "append/atoms", "bond/react", "charge/regulation")
_SPARE_GROUPS = 6  # Some fixes make groups of their own as a run begins.
NO_ROOM = (
    "msd and strain need one of LAMMPS's 32 groups, to tell added atoms from earlier ones with "
    "their ids. Delete a group, or set msd = false in [analysis] and use no strain or displacement"
)


def may_come(features: Collection[str]) -> bool:
    return any(f"fix {style}" in features for style in _ADDING)


def free_bits(lammps: Any) -> list[int]:
    """Those of the atoms' masks that no group has, and so no new atom. LAMMPS takes the lowest."""
    return [bit for bit, name in enumerate(lammps.available_ids("group")) if not name]


class Watch:
    def __init__(self, lammps: Any, bit: int = 0) -> None:
        self._lammps, self._mark, self._is_marked = lammps, np.uint32(1 << bit), False
        self.stayers: NDArray[np.int64] | None = None
        """The ids of the atoms that were there throughout, if any others have come."""

    def mark(self, is_marked: bool) -> None:
        count = self._lammps.extract_setting("nlocal")
        masks = self._lammps.numpy.extract_atom("mask")[:count] if count else np.empty(0, int)
        masks, mark = masks.view(np.uint32), self._mark
        if self._is_marked and ranks.anywhere(not (masks & mark).all()):
            is_old = atoms.read_all(self._lammps, "mask").view(np.uint32) & mark != 0
            old = atoms.read_all(self._lammps, "id")[is_old].astype(np.int64)
            self.stayers = old if self.stayers is None else np.intersect1d(self.stayers, old)
        masks[:] = masks | mark if is_marked else masks & ~mark
        self._is_marked = is_marked


@contextlib.contextmanager
def watched(instance: Instance, features: Collection[str], is_needed: bool) -> Iterator[Watch]:
    """It also watches without need if that is safe, since a resume may change the analysis."""
    lammps = instance.lammps
    if not may_come(features) or (len(bits := free_bits(lammps)) < _SPARE_GROUPS and not is_needed):
        yield Watch(lammps)
        return
    if not bits:
        raise InDoubt(NO_ROOM)
    watch = Watch(lammps, bits[-1])
    watch.mark(True)
    try:
        with instance.around_restarts(watch.mark):  # Such a file holds the groups.
            yield watch
    finally:
        if bits[-1] not in free_bits(lammps):  # A fix has taken it, with all atoms in it.
            raise InDoubt(NO_ROOM)
    watch.mark(False)
