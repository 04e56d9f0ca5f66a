"""Writes a kept snapshot as a LAMMPS data file or dump, with every digit, on all cores."""

from collections.abc import Callable, Iterator
from pathlib import PurePath

import numpy as np

import lockstep
from lockstep.apps.md.analysis.dump import element_symbols, format_columns, format_header
from lockstep.apps.md.inputs.kept import Kept
from lockstep.apps.md.inputs.source import Atoms
from lockstep.apps.md.inputs.text import CODECS

Section = tuple[str, Callable[[Atoms], bytes]]
"""A heading, and how to write the rows below it."""


def export(stored: lockstep.Snapshot, name: str) -> Iterator[bytes]:
    """The contents of a file of that name, a part at a time."""
    path = PurePath(name.lower())
    codec = CODECS.get(path.suffix)
    layout = _FORMATS.get(PurePath(path.stem).suffix if codec else path.suffix)
    if layout is None:
        raise lockstep.LockstepError(
            f"cannot tell the format of {name}: end its name in {', '.join(_FORMATS)}, "
            f"and add {', '.join(CODECS)} to compress it"
        )
    kept = Kept(stored, stored.path.name)
    # Compressed parts that follow each other make one valid file.
    compress: Callable[[bytes], bytes] = codec.compress if codec else bytes
    sections = layout(kept)
    jobs = [(section, at) for section in sections for at in range(len(kept.batches))]

    def write(job: tuple[Section, int]) -> bytes:
        (heading, rows), at = job
        return compress((b"" if at else heading.encode()) + rows(kept.atoms(kept.batches[at])))

    return lockstep.parallel_map(write, jobs, f"Writing {name}")


def _data_file(kept: Kept) -> list[Section]:
    header = kept.header
    sides = zip(header.origin, header.lengths, "xyz", strict=True)
    comments = {kind: f" # {name}" for kind, name in header.type_names.items() if name.isalnum()}
    heading = [
        f"LAMMPS data file from Lockstep, timestep = {header.timestep}, units = {header.units}\n",
        f"{kept.count} atoms\n{len(header.masses)} atom types\n",
        *(f"{low} {low + length} {axis}lo {axis}hi" for low, length, axis in sides),
        "\nMasses\n",
        *(f"{kind} {mass}{comments.get(kind, '')}" for kind, mass in enumerate(header.masses, 1)),
        "\nAtoms # atomic\n\n",
    ]
    return [
        ("\n".join(heading), lambda a: format_columns(a.ids, a.types, *a.positions.T, *a.images.T)),
        ("\nVelocities\n\n", lambda a: format_columns(a.ids, *a.velocities.T)),
    ]


def _dump(kept: Kept) -> list[Section]:
    header = kept.header
    kinds = range(1, len(header.masses) + 1)
    elements = element_symbols(tuple(header.type_names.get(kind, "") for kind in kinds))
    more = {"mass": header.masses} | ({"element": elements} if elements else {})
    heading = format_header(
        header.timestep, kept.count, header.origin, header.lengths, (True, True, True), [*more]
    )

    def rows(atoms: Atoms) -> bytes:
        ids, types, vectors = atoms.ids, atoms.types, atoms[2:]
        columns = [column for each in vectors for column in each.T]
        return format_columns(
            ids, types, *columns, *(np.take(each, types - 1) for each in more.values())
        )

    return [(f"ITEM: UNITS\n{header.units}\n{heading}", rows)]


_FORMATS = {".data": _data_file, ".lmp": _data_file, ".dump": _dump, ".lammpstrj": _dump}
