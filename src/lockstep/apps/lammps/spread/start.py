"""The file in which the set-up's result travels: its atoms, their groups, and what it wrote."""

import functools
import os
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from lockstep.apps.atoms.formats.configuration import Configuration
from lockstep.apps.atoms.formats.conversion import GROUP_ATOMS, convert
from lockstep.apps.atoms.formats.frame import Batch, Columns, Frame
from lockstep.apps.atoms.formats.table import Places
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels.kernel import Indices
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.spread.membership import Groups
from lockstep.apps.lammps.spread.plan import Start
from lockstep.apps.lammps.spread.vocabulary import EVERY_ATOM
from lockstep.apps.lammps.system import atoms

_MEMBER = np.dtype("<i8")

Members = NDArray[np.int64]
"""Two rows: the ids in order, and for each a bit for each of some groups."""


def members_of(lammps: Any, names: list[str], groups: Groups) -> Members:
    ids = atoms.read(lammps, "id")
    members, order = np.zeros((2, len(ids)), _MEMBER), np.argsort(ids, kind="stable")
    members[0] = ids[order]
    for at, name in enumerate(names):
        members[1, groups.members("all" if name == EVERY_ATOM else name)[order]] |= 1 << at
    return members


def write(
    lammps: Any,
    boundary: str,
    groups: list[str],
    members: Members,
    pieces: list[Piece],
    target: Path,
) -> Start:
    count, box, units = lammps.get_natoms(), atoms.read_box(lammps), lammps.extract_global("units")
    ids, types, x, v, images = (
        lammps.numpy.extract_atom(name)[:count] for name in ("id", "type", "x", "v", "image")
    )
    corners, room = np.array([box.origin, np.add(box.origin, box.lengths)]), UNITS[units].spacing
    for axis in (at for at, face in enumerate(boundary) if face == "s"):
        corners[:, axis] = x[:, axis].min() - room, x[:, axis].max() + room
    image_bits = lammps.extract_setting("IMGBITS")

    def load(rows: slice) -> tuple[Places, Columns]:
        columns = {"id": ids[rows], "type": types[rows], "position": x[rows], "velocity": v[rows]}
        columns["image"] = atoms.unpack_images(images[rows], image_bits)
        return Places("the set-up", np.zeros(len(ids[rows]), int)), columns

    slices = [slice(at, at + GROUP_ATOMS) for at in range(0, count, GROUP_ATOMS)]
    batches = [Batch(len(ids[each]), functools.partial(load, each)) for each in slices]
    masses = atoms.read_masses(lammps)
    known = {"types": len(masses), "masses": dict(enumerate(masses, 1)), "units": units}
    summary = convert(
        Frame("the set-up", corners, batches, [], known | {"boundary": boundary}), target
    )
    with target.open("ab") as file:
        members_at = file.tell()
        if groups:
            file.write(np.ascontiguousarray(members).data)
        pieces_at = file.tell()
        file.write(msgspec.msgpack.encode(pieces))
    described = msgspec.to_builtins(summary, str_keys=True)
    return Start(described, groups, int(ids.max()), members_at, pieces_at)


class SetUp(Configuration):
    def __init__(self, start: Start, file: "os.PathLike[str] | None") -> None:
        super().__init__(start.summary, file)
        self._start, self._file = start, file
        self.groups, self.has_velocities = tuple(start.groups), True  # Rest is meant as rest.

    def groups_of(self, system: System, partition: int) -> Indices:
        assert self._file is not None
        shape, offset = (2, self.count), self._start.members_at
        ids, masks = np.memmap(Path(self._file), _MEMBER, "r", offset, shape)
        found: Indices = masks[np.searchsorted(ids, self.atoms_of(system, partition).ids)]
        return np.array(found, np.int32)

    def written(self) -> list[Piece]:
        assert self._file is not None
        with Path(self._file).open("rb") as file:
            file.seek(self._start.pieces_at)
            return [Piece(**each) for each in msgspec.msgpack.decode(file.read())]
