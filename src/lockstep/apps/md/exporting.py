"""Writes a kept snapshot as a LAMMPS data file, a dump or extended XYZ, on all cores."""

import math
import struct
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import PurePath
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis.dump import element_symbols, format_columns, format_header
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.kept import Kept, Slice
from lockstep.apps.atoms.formats.source import Atoms
from lockstep.apps.atoms.units import UNITS

_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"
_OWN_COLUMNS = {"mass": snapshot.MASSES, "q": snapshot.CHARGES, "mol": snapshot.MOLECULES}
_OWN_PROPERTIES = {"initial_charges:R:1": snapshot.CHARGES, "mol:I:1": snapshot.MOLECULES}

Section = tuple[str, Callable[[list[Slice]], bytes]]
"""A heading, and how to write the rows below it."""


def export(stored: lockstep.Snapshot, name: str) -> Iterator[bytes]:
    """The contents of a file of that name, a part at a time."""
    layout = _layout_of(name)
    kept, label = Kept(stored, stored.path.name), f"Writing {name}"
    jobs = [(section, at) for section in layout(kept) for at in range(len(kept.batches))]

    def write(job: tuple[Section, int]) -> bytes:
        (heading, rows), at = job
        return (b"" if at else heading.encode()) + rows(kept.batches[at])

    return in_parts(write, jobs, name, label)


def is_data_file(name: str) -> bool:
    return _layout_of(name) is _data_file


def _layout_of(name: str) -> Callable[[Kept], list[Section]]:
    if (layout := _FORMATS.get(PurePath(name.lower().removesuffix(".gz")).suffix)) is None:
        raise lockstep.LockstepError(
            f"cannot tell the format of {name}: end its name in {', '.join(_FORMATS)}, "
            "and add .gz to compress it. Or end it in .restart"
        )
    return layout


def in_parts(
    write: Callable[[Any], bytes], jobs: list[Any], name: str, label: str
) -> Iterator[bytes]:
    """What `write` makes of each job, compressed if the name asks for that."""
    if not name.lower().endswith(".gz"):
        return lockstep.parallel_map(write, jobs, label)
    return _gzip(lockstep.parallel_map(lambda job: _deflate(write(job)), jobs, label))


def _deflate(text: bytes) -> tuple[bytes, bytes]:
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS)
    return text, compressor.compress(text) + compressor.flush(zlib.Z_SYNC_FLUSH)


def _gzip(parts: Iterator[tuple[bytes, bytes]]) -> Iterator[bytes]:
    """One member, made of parts that were deflated apart: OVITO reads only a file's first."""
    yield _GZIP_HEADER
    checksum = size = 0
    for text, deflated in parts:
        checksum, size = zlib.crc32(text, checksum), size + len(text)
        yield deflated
    yield zlib.compress(b"", wbits=-zlib.MAX_WBITS) + struct.pack("<II", checksum, size % 2**32)


def _data_file(kept: Kept) -> list[Section]:
    header = kept.header
    sides = zip(header.prism.origin, header.prism.lengths, "xyz", strict=True)
    comments = {kind: f" # {name}" for kind, name in header.type_names.items() if name.isalnum()}
    heading = [
        f"LAMMPS data file from Lockstep, timestep = {header.timestep}, units = {header.units}\n",
        f"{kept.count} atoms\n{len(header.masses)} atom types\n",
        *(f"{low} {low + length} {axis}lo {axis}hi" for low, length, axis in sides),
        *["{} {} {} xy xz yz".format(*header.prism.tilts)] * header.is_triclinic,
        "\nMasses\n",
        *(f"{kind} {mass}{comments.get(kind, '')}" for kind, mass in enumerate(header.masses, 1)),
        *_coefficients({} if kept.has_own_potential else dict(header.pairs), len(header.masses)),
        "\nAtoms # atomic\n\n",
    ]

    def places(batch: list[Slice]) -> bytes:
        atoms = kept.atoms(batch)
        return format_columns(atoms.ids, atoms.types, *atoms.positions.T, *atoms.images.T)

    def velocities(batch: list[Slice]) -> bytes:
        atoms = kept.atoms(batch)
        return format_columns(atoms.ids, *atoms.velocities.T)

    return [("\n".join(heading), places), ("\nVelocities\n\n", velocities)]


def _coefficients(pairs: dict[tuple[int, int], list[float]], types: int) -> list[str]:
    """Each type needs a line, also one that `type_names` has added and no atom has."""
    is_mixed, kinds = any(a != b for a, b in pairs), range(1, types + 1)
    rows = (
        " ".join(map(str, [*(a, b)[: 1 + is_mixed], *pairs.get((a, b), (1.0, 1.0))]))
        for a in kinds
        for b in (kinds[a - 1 :] if is_mixed else [a])
    )
    return [f"\n{'PairIJ' if is_mixed else 'Pair'} Coeffs # lj/cut\n", *rows] if pairs else []


def _dump(kept: Kept, states_units: bool = True) -> list[Section]:
    header = kept.header
    kinds = range(1, len(header.masses) + 1)
    elements = element_symbols(tuple(header.type_names.get(kind, "") for kind in kinds))
    more = {"mass": header.masses} | ({"element": elements} if elements else {})
    own = {title: name for title, name in _OWN_COLUMNS.items() if name in kept.names}
    more = {title: each for title, each in more.items() if title not in own}
    heading = format_header(
        header.timestep,
        kept.count,
        header.prism,
        header.periodic,
        [*more, *own],
        is_triclinic=header.is_triclinic,
    )

    def rows(batch: list[Slice]) -> bytes:
        ids, types, *vectors = kept.rows(Atoms._fields, batch)
        columns = [column for each in vectors for column in each.T]
        columns += [np.take(each, types - 1) for each in more.values()]
        return format_columns(ids, types, *columns, *kept.rows(own.values(), batch))

    return [(f"ITEM: UNITS\n{header.units}\n" * states_units + heading, rows)]


def _extended_xyz(kept: Kept) -> list[Section]:
    """In `metal` units it has ASE's momenta, since the format gives velocities no units."""
    header, prism = kept.header, kept.header.prism
    kinds = range(1, len(header.masses) + 1)
    elements = element_symbols(tuple(header.type_names.get(kind, "") for kind in kinds))
    has_momenta = header.units == "metal"
    own = {title: name for title, name in _OWN_PROPERTIES.items() if name in kept.names}
    properties = [
        *["species:S:1"] * bool(elements),
        *("pos:R:3", "momenta:R:3" if has_momenta else "velo:R:3", "masses:R:1"),
        *("id:I:1", "type:I:1", "images:I:3", *own),
    ]
    numbers = {"Lattice": prism.vectors.ravel().tolist(), "Origin": prism.origin}
    entries = [f'{key}="{" ".join(map(str, each))}"' for key, each in numbers.items()]
    entries.append('pbc="{} {} {}"'.format(*("FT"[each] for each in header.periodic)))
    entries.append(f"Properties={':'.join(properties)} timestep={header.timestep}")

    def rows(batch: list[Slice]) -> bytes:
        ids, types, positions, motion, images = kept.rows(Atoms._fields, batch)
        masses = np.take(header.masses, types - 1)
        if snapshot.MASSES in kept.names:
            [masses] = kept.rows([snapshot.MASSES], batch)
        if has_momenta:
            motion = motion * (masses * math.sqrt(UNITS["metal"].kinetic))[:, None]
        names = [np.take(elements, types - 1)] if elements else []
        columns = *names, *positions.T, *motion.T, masses, ids, types, *images.T
        return format_columns(*columns, *kept.rows(own.values(), batch))

    return [(f"{kept.count}\n{' '.join(entries)} units={header.units}\n", rows)]


_FORMATS: dict[str, Callable[[Kept], list[Section]]] = {
    ".data": _data_file,
    ".lmp": _data_file,
    ".dump": _dump,
    ".lammpstrj": _dump,
    ".lammpsdump": partial(_dump, states_units=False),  # MDAnalysis cannot read that item.
    ".xyz": _extended_xyz,
    ".extxyz": _extended_xyz,
}
