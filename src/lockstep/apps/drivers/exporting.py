"""Writes the atoms in a snapshot of a driver."""

from collections.abc import Iterator

import numpy as np

import lockstep
from lockstep import LockstepError
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.kept import Header
from lockstep.apps.drivers.sights import SIGHT, sight_in
from lockstep.apps.lammps.exporting import export_atoms
from lockstep.apps.lammps.system import atoms, restart_files, whole_state
from lockstep.apps.md.exporting import is_data_file

_OF_MOLECULES = {snapshot.CHARGES, snapshot.MOLECULES}


def export(stored: lockstep.Snapshot, name: str) -> Iterator[bytes]:
    if not (sight := sight_in(stored.piece(0)[SIGHT])):
        raise LockstepError(f"step {stored.step} has no atoms to write")
    if restart_files.is_named(name):
        return _restart_file(stored, name)
    names = {*stored.piece(0)} & {*atoms.EXPORTED, snapshot.MASSES, *_OF_MOLECULES}
    blocks = {each: np.concatenate([piece[each] for piece in stored]) for each in names}
    first, kinds = sight.first, enumerate(sight.first.type_names, 1)
    by_type = np.take(first.sample.masses, blocks[snapshot.TYPES] - 1)
    if is_data_file(name) and (
        names & _OF_MOLECULES or (blocks.get("masses", by_type) != by_type).any()
    ):
        raise LockstepError(
            f"{name} would lack the atoms' own masses, charges or bonds. "
            "Export a dump or extended XYZ, or let the driver write the file"
        )
    header = Header(
        timestep=sight.timestep,
        **sight.box.prism._asdict(),
        units=first.sample.units,
        masses=first.sample.masses,
        type_names={kind: each for kind, each in kinds if each != str(kind)},
        pair_style=None,
        pairs=[],
    )
    return export_atoms(stored.path, header, sight.box, blocks, name)


def _restart_file(stored: lockstep.Snapshot, name: str) -> Iterator[bytes]:
    whole = {n: e for piece in stored for n, e in (piece.get(whole_state.BLOCK) or {}).items()}
    if restart_files.BASE not in whole:
        why = whole.get(whole_state.FAILURE, "only a LAMMPS driver after 0.10.0 saves one")
        raise LockstepError(f"{name} would be a restart file, but {why}. Export a data file")
    return restart_files.joined(whole)
