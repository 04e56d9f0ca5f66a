"""Writes the atoms in a snapshot of a script, and the restart file for one of md."""

import math
import os
import re
import tempfile
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np

import lockstep
from lockstep import LockstepError
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.kept import HEADER, Header
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.lammps import children
from lockstep.apps.lammps.driver.failures import FAILED
from lockstep.apps.lammps.driver.replica import Report
from lockstep.apps.lammps.gang import pieces
from lockstep.apps.lammps.system import atoms, final_state, restart_files, whole_state
from lockstep.apps.md import exporting

_TOO_OLD = (
    "would lack some of the atoms' values, which releases before 0.8.1 did not save for export: "
    "resume the run for a step and export that, or run it anew if its script has ended"
)
_PART_BYTES = 4 << 20
_CLEARANCE = 1e-4  # Of a length, as LAMMPS leaves it at an `s` face.


class _AsOfMd:
    """One replica, with what md reads of a snapshot."""

    partitions = 1

    def __init__(self, path: Path, blocks: Mapping[str, Any]) -> None:
        self.path, self.identity, self._blocks = path, {"md format": ""}, blocks

    def piece(self, _: int) -> Mapping[str, Any]:
        return self._blocks


def export(stored: lockstep.Snapshot, name: str) -> Iterator[bytes]:
    """With several replicas, the file's name says which."""
    if restart_files.is_named(name) and "md format" in stored.identity:
        return _written_by_lammps(restart_files.write_for_md, stored, name)
    replicas = pieces.replicas_in(stored)
    named = re.search(r"replica(\d+)", name) if replicas > 1 else None
    if replicas > 1 and not named:
        raise LockstepError(f"this run has replicas: say which in the name, as in replica0.{name}")
    if (replica := int(named[1]) if named else 0) >= replicas:
        raise LockstepError(f"this run has the replicas 0 to {replicas - 1}")
    piece = final_state.or_last_seen(pieces.of_replica(stored, replica))
    if restart_files.is_named(name):
        return _restart_file(piece.get(whole_state.BLOCK) or {}, stored.step)
    is_data = exporting.is_data_file(name)
    if (
        is_data
        and (whole := piece.get(whole_state.BLOCK))
        and whole_state.ONLY_RESTART not in whole
    ):
        return _written_by_lammps(whole_state.write_data, whole, name)
    report: Report = piece.get("last report") or piece["report"]
    if not (box := report.box) or not (kinds := report.kinds):
        if report.values.get("atoms") and whole_state.BLOCK not in piece:
            raise LockstepError(f"{name} {_TOO_OLD}")
        raise LockstepError(f"step {stored.step} has no atoms to write: {why_no_atoms(report)}")
    blocks = {name: piece[name] for name in atoms.EXPORTED} | piece.get("per_atom", {})
    lacks_masses = any(map(math.isnan, kinds.masses)) and (is_data or snapshot.MASSES not in blocks)
    if lacks_masses or (is_data and kinds.atom_style != "atomic"):
        raise LockstepError(f"{name} {_TOO_OLD}")
    if is_data and not all(kinds.masses):
        raise LockstepError(f"the script gives some types no mass, which {name} needs")
    header = Header(
        timestep=report.timestep,
        **box.prism._asdict(),
        units=kinds.units,
        masses=tuple(np.nan_to_num(kinds.masses).tolist()),  # JSON has no NaN.
        type_names={},
        pair_style=None,
        pairs=[],
    )
    return export_atoms(stored.path, header, box, blocks, name)


def export_atoms(
    source: Path, header: Header, box: atoms.Box, blocks: Mapping[str, Any], name: str
) -> Iterator[bytes]:
    origin, lengths, tilts = _enclosing(box, blocks[snapshot.POSITIONS])
    header = msgspec.structs.replace(
        header,
        origin=origin,
        lengths=lengths,
        tilts=tilts if box.is_triclinic or any(tilts) else msgspec.UNSET,
        boundary=box.boundary,
    )
    blocks = {**blocks, HEADER: np.frombuffer(msgspec.json.encode(header), np.uint8)}
    return exporting.export(cast(lockstep.Snapshot, _AsOfMd(source, blocks)), name)


def why_no_atoms(report: Report) -> str:
    values = report.values
    return str(values.get("not_analysed") or values.get(FAILED, "the script did not run in it"))


def _restart_file(whole: dict[str, Any], step: int) -> Iterator[bytes]:
    if restart_files.BASE not in whole:
        why = whole.get(whole_state.FAILURE) or "it has no atoms, or is of a release before 0.10.0"
        raise LockstepError(f"step {step} has no restart file: {why}")
    return restart_files.joined(whole)


def _written_by_lammps(
    write: Callable[[Any, Path], None], whole: Any, name: str
) -> Iterator[bytes]:
    with tempfile.TemporaryDirectory(prefix="lockstep-export-") as folder:
        try:
            with children.child() as child:
                child.submit(write, whole, path := Path(folder, "data")).result()
        except BrokenProcessPool:
            raise LockstepError(f"LAMMPS crashed while it wrote {name}. Export a dump") from None

        def read(offset: int) -> bytes:
            with path.open("rb") as file:
                return os.pread(file.fileno(), _PART_BYTES, offset)

        offsets = [*range(0, path.stat().st_size, _PART_BYTES)]
        yield from exporting.in_parts(read, offsets, name, f"Writing {name}")


def _enclosing(box: atoms.Box, positions: Any) -> Prism:
    """Between two rebuilds of its lists, LAMMPS lets atoms stray beyond an open face."""
    origin, lengths, positions = [*box.origin], [*box.lengths], box.prism.upright(positions)
    for axis in (at for at, is_periodic in enumerate(box.periodic) if not is_periodic):
        along, low, high = positions[:, axis], origin[axis], origin[axis] + lengths[axis]
        if along.min() < low or along.max() >= high:
            room = _CLEARANCE * lengths[axis]
            origin[axis] = min(low, float(along.min()) - room)
            lengths[axis] = max(high, float(along.max()) + room) - origin[axis]
    # The edges keep their directions.
    tilts = box.tilts * np.divide(lengths, box.lengths)[[1, 2, 2]]
    corner = box.prism.tilted(np.array(origin)) if origin != [*box.origin] else origin
    return Prism(*map(tuple, np.array([corner, lengths, tilts]).tolist()))
