"""Writes atoms as a LAMMPS text dump, with every digit. Each partition stores its own."""

import functools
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

_ROWS_PER_TASK = 30_000
_USUAL = ("id", "type", "x", "y", "z", "vx", "vy", "vz", "ix", "iy", "iz")
_ELEMENT = "element"


class Rows(NamedTuple):
    atoms: int
    text: lockstep.Stored


class Dump:
    def __init__(self, system: System, names: list[str] | None, workshop: Workshop) -> None:
        self._elements = element_symbols(system.type_names)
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
        count = len(step.snapshot(snapshot.IDS).value) // _ROWS_PER_TASK + 1
        columns = [
            each.declare(step, values)._replace(name=title if title == _ELEMENT else each.name)
            for each, title in zip(self._quantities, self._titles, strict=True)
        ]
        shares = [format_rows(columns, shown, self._elements, at, count) for at in range(count)]
        atoms, texts = map(list, zip(*shares, strict=True))
        rows = step.reduce(join_rows, join_shares(atoms, step.store(texts)))
        return join_dump(rows, system, timestep, self._titles)


@lockstep.task(outputs=2)
def format_rows(
    columns: list[Column], shown: Array | None, elements: tuple[str, ...], share: int, shares: int
) -> tuple[int, bytes]:
    rows = np.arange(len(columns[0].array)) if shown is None else np.flatnonzero(shown)
    rows, fields = np.array_split(rows, shares)[share], []
    for column in columns:
        numbers = column._replace(array=column.array.take(rows, axis=0)).numbers()
        fields.append(np.take(elements, numbers - 1) if column.name == _ELEMENT else numbers)
    return len(rows), format_columns(*fields).replace(b"null", b"nan")


def join_rows(a: Rows, b: Rows) -> Rows:
    return Rows(a.atoms + b.atoms, a.text + b.text)


@lockstep.task
def join_shares(atoms: list[int], texts: list[lockstep.Stored]) -> Rows:
    return functools.reduce(join_rows, map(Rows, atoms, texts))


@lockstep.task
def join_dump(rows: Rows, system: System, timestep: int, titles: list[str]) -> lockstep.File:
    header = format_header(timestep, rows.atoms, system.true_box, system.periodic, titles, ())
    return lockstep.File(header.encode() + rows.text, ".lammpstrj")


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
    bounds = np.column_stack([prism.origin, np.add(prism.origin, prism.lengths)])
    if is_triclinic or any(prism.tilts):  # A dump then has the upright box around it.
        xy, xz, yz = prism.tilts
        bounds[0] += min(0, xy, xz, xy + xz), max(0, xy, xz, xy + xz)
        bounds[1] += min(0, yz), max(0, yz)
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
