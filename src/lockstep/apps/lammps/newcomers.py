"""Finds the atoms that a fix adds within a run, which may take the ids of atoms that have gone."""

import contextlib
from collections.abc import Collection, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.lammps import atoms
from lockstep.apps.lammps.image import Instance

_ADDING = ("deposit", "pour", "gcmc", "append/atoms", "bond/react", "charge/regulation")
_MARK = 1 << 30  # The bit of a group that the script does not have, and so no new atom.
_GROUPS_MAX = 26  # Some fixes make groups of their own as a run begins.


class Watch:
    def __init__(self, lammps: Any) -> None:
        self._lammps, self._is_marked = lammps, False
        self.stayers: NDArray[np.int64] | None = None
        """The ids of the atoms that were there throughout, if any others have come."""

    def mark(self, is_marked: bool) -> None:
        count = self._lammps.extract_setting("nlocal")
        masks = self._lammps.numpy.extract_atom("mask")[:count] if count else np.empty(0, int)
        if self._is_marked and not (is_old := masks & _MARK != 0).all():
            old = atoms.read(self._lammps, "id")[is_old].astype(np.int64)
            self.stayers = old if self.stayers is None else np.intersect1d(self.stayers, old)
        masks[:] = masks | _MARK if is_marked else masks & ~_MARK
        self._is_marked = is_marked


@contextlib.contextmanager
def watched(instance: Instance, features: Collection[str]) -> Iterator[Watch]:
    watch = Watch(lammps := instance.lammps)
    may_add = any(f"fix {style}" in features for style in _ADDING)
    if not may_add or any(lammps.available_ids("group")[_GROUPS_MAX:]):
        yield watch
        return
    watch.mark(True)
    first = instance.timestep
    if "restart" in features:  # Such a file holds the groups. One that the set-up opens is a dump.
        instance.files.on_binary = lambda opens: watch.mark(not opens or instance.timestep <= first)
    try:
        yield watch
    finally:
        instance.files.on_binary = None
    watch.mark(False)
