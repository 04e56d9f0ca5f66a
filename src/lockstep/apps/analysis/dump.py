"""Writes atoms as a LAMMPS dump, binary or with every digit. Each partition stores its own."""

import functools
import struct
from typing import Any, NamedTuple

import msgspec
import numpy as np

import lockstep
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.halo import Periodic
from lockstep.apps.analysis.quantities import Column, Quantity, Values
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.periodic_table import SYMBOLS
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array

_ROWS_PER_TASK, _BINARY_ROWS_PER_TASK = 30_000, 500_000
_USUAL = ("id", "type", "x", "y", "z", "vx", "vy", "vz", "ix", "iy", "iz")
_ELEMENT = "element"
_OF_ASE = ["id", "type", "x", "y", "z", "vx", "vy", "vz", "fx", "fy", "fz"]
"""ASE takes any binary dump of so many columns for these, so others get one more, of zeros."""


class Rows(NamedTuple):
    atoms: int
    text: lockstep.Stored


class Dump:
    _is_binary = False  # For one that an earlier release has stored.

    def __init__(
        self, system: System, names: list[str] | None, workshop: Workshop, is_binary: bool
    ) -> None:
        if is_binary and _ELEMENT in (names or ()):
            raise lockstep.ProgramError(
                "analysis.dump_columns has 'element', but a binary dump holds only numbers: "
                "use 'type'"
            )
        self._is_binary = is_binary
        self._elements = () if is_binary else element_symbols(system.type_names)
        known = [e for e in _USUAL if not workshop.lacking.keys() & Quantity("", e, workshop).needs]
        names = names or [*known, *[_ELEMENT] * bool(self._elements)]
        if _ELEMENT in names and not self._elements:
            raise lockstep.ProgramError(
                "analysis.dump_columns has 'element', but the types' elements are not known"
            )
        self._quantities = [
            Quantity("dump_columns", "type" if name == _ELEMENT else name, workshop)
            for name in names
        ]
        pairs = zip(names, self._quantities, strict=True)
        self._titles = [name if name == _ELEMENT else each.title for name, each in pairs]
        if is_binary and len(self._titles) == len(_OF_ASE) and self._titles != _OF_ASE:
            self._titles.append("proc")
        self.needs = [name for each in self._quantities for name in each.needs]

    def declare(
        self,
        step: lockstep.AnalysisStep,
        values: Values,
        shown: Any,
        system: System,
        timestep: int,
    ) -> Any:
        """The file, on partition 0."""
        per_task = _BINARY_ROWS_PER_TASK if self._is_binary else _ROWS_PER_TASK
        count = len(step.snapshot(snapshot.IDS).value) // per_task + 1
        columns = [
            each.declare(step, values)._replace(name=title if title == _ELEMENT else each.name)
            for each, title in zip(self._quantities, self._titles, strict=False)
        ]
        if self._is_binary:
            width = len(self._titles)
            shares = [pack_rows(columns, shown, width, at, count) for at in range(count)]
        else:
            shares = [format_rows(columns, shown, self._elements, at, count) for at in range(count)]
        atoms, texts = map(list, zip(*shares, strict=True))
        rows = step.reduce(join_rows, join_shares(atoms, step.store(texts)))
        join = join_binary_dump if self._is_binary else join_dump
        return join(rows, system, timestep, self._titles)


@lockstep.task(outputs=2)
def format_rows(
    columns: list[Column], shown: Array | None, elements: tuple[str, ...], share: int, shares: int
) -> tuple[int, bytes]:
    pairs = zip(columns, _numbers(columns, shown, share, shares), strict=True)
    fields = [np.take(elements, its - 1) if each.name == _ELEMENT else its for each, its in pairs]
    return len(fields[0]), format_columns(*fields).replace(b"null", b"nan")


@lockstep.task(outputs=2)
def pack_rows(
    columns: list[Column], shown: Array | None, width: int, share: int, shares: int
) -> tuple[int, Array]:
    """One chunk of a binary dump: the count of its numbers, and those as doubles, row by row.

    Without rows it is empty, since LAMMPS cannot read a chunk of none.
    """
    fields = _numbers(columns, shown, share, shares)
    room = lockstep.empty(1 + width * len(fields[0]), np.dtype("<f8"))
    for at in range(width):
        room[1 + at :: width] = fields[at] if at < len(fields) else 0
    room.view("<i4")[1] = len(room) - 1
    return len(fields[0]), room.view(np.uint8)[4 if len(room) > 1 else 8 :]


def _numbers(columns: list[Column], shown: Array | None, share: int, shares: int) -> list[Array]:
    if shown is None and shares == 1:
        return [each.numbers() for each in columns]
    rows = np.arange(len(columns[0].array)) if shown is None else np.flatnonzero(shown)
    rows = np.array_split(rows, shares)[share]
    return [each._replace(array=each.array.take(rows, axis=0)).numbers() for each in columns]


def join_rows(a: Rows, b: Rows) -> Rows:
    return Rows(a.atoms + b.atoms, a.text + b.text)


@lockstep.task
def join_shares(atoms: list[int], texts: list[lockstep.Stored]) -> Rows:
    return functools.reduce(join_rows, map(Rows, atoms, texts))


@lockstep.task
def join_dump(rows: Rows, system: System, timestep: int, titles: list[str]) -> lockstep.File:
    header = format_header(
        timestep, rows.atoms, system.true_box, system.periodic, titles, (), system.is_triclinic
    )
    return lockstep.File(header.encode() + rows.text, ".lammpstrj")


@lockstep.task
def join_binary_dump(rows: Rows, system: System, timestep: int, titles: list[str]) -> lockstep.File:
    """In revision 2 of LAMMPS's format, without units and time."""
    prism, magic, names = system.true_box, b"DUMPCUSTOM", " ".join(titles).encode()
    faces = (0 if each else 1 for each in system.periodic for _ in range(2))
    is_triclinic = system.is_triclinic or any(prism.tilts)
    box = [*_bounds(prism).ravel(), *(prism.tilts if is_triclinic else ())]
    header = struct.pack(
        f"<q{len(magic)}s2i2q7i{len(box)}d2i?i{len(names)}si",
        *(-len(magic), magic, 1, 2, timestep, rows.atoms, is_triclinic, *faces, *box),
        *(len(titles), 0, False, len(names), names, sum(map(bool, rows.text.parts))),
    )
    return lockstep.File(header + rows.text, ".bin")


def _bounds(prism: Prism) -> Array:
    """Of the upright box around it, as a dump has them."""
    bounds = np.column_stack([prism.origin, np.add(prism.origin, prism.lengths)])
    xy, xz, yz = prism.tilts
    bounds[0] += min(0, xy, xz, xy + xz), max(0, xy, xz, xy + xz)
    bounds[1] += min(0, yz), max(0, yz)
    return bounds


def element_symbols(type_names: tuple[str, ...]) -> tuple[str, ...]:
    """Readers take any `element` column for symbols, so no "1", "A" or "D" may appear in one."""
    return type_names if all(name in SYMBOLS for name in type_names) else ()


def format_header(
    timestep: int,
    atoms: int,
    prism: Prism,
    periodic: Periodic,
    more: list[str],
    first: tuple[str, ...] = _USUAL,
    is_triclinic: bool = False,
) -> str:
    faces = ["pp" if each else "ff" for each in periodic]
    bounds = _bounds(prism)
    if is_triclinic or any(prism.tilts):
        faces, bounds = ["xy xz yz", *faces], np.column_stack([bounds, prism.tilts])
    lines = [
        f"ITEM: TIMESTEP\n{timestep}",
        f"ITEM: NUMBER OF ATOMS\n{atoms}",
        " ".join(["ITEM: BOX BOUNDS", *faces]),
        *(" ".join(map(str, row)) for row in bounds.tolist()),
        " ".join(["ITEM: ATOMS", *first, *more]),
    ]
    return "\n".join(lines) + "\n"


def format_columns(*columns: Array) -> bytes:
    # The JSON encoder finds the shortest exact digits ten times faster than `repr`.
    rows = zip(*(column.tolist() for column in columns), strict=True)
    return msgspec.json.Encoder().encode_lines(rows).translate(bytes.maketrans(b",", b" "), b'[]"')
