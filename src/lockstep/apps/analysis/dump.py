"""Writes atoms as a LAMMPS text dump, with every digit. Each partition formats its own."""

import functools
from typing import Any, NamedTuple

import msgspec
import numpy as np

import lockstep
from lockstep import RESULT_BYTES_MAX
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.halo import Periodic
from lockstep.apps.analysis.quantities import Column, Quantity, Values
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.periodic_table import SYMBOLS
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array

ROW_BYTES_MAX = 200
"""An id of 19 digits, six floats of 24 characters, a type, an element, images and spaces."""
_NUMBER_BYTES_MAX = 25
_ROWS_PER_TASK = 30_000
_USUAL = ("id", "type", "x", "y", "z", "vx", "vy", "vz", "ix", "iy", "iz")
_ELEMENT = "element"
_ADVICE = "In an md run, keep_every and `lockstep export` work at any size."


class Rows(NamedTuple):
    atoms: int
    parts: list[bytes]


def row_bytes(columns: list[str] | None) -> int:
    return _NUMBER_BYTES_MAX * len(columns) if columns else ROW_BYTES_MAX


def check_fits(atoms: int, bytes_per_atom: int, other_bytes: int) -> None:
    limit = max(RESULT_BYTES_MAX - other_bytes, 0) // bytes_per_atom
    if atoms > limit:
        raise lockstep.ProgramError(
            f"a step's result holds at most {RESULT_BYTES_MAX >> 20} MiB, which is a dump of "
            f"{limit:,} atoms, not {atoms:,}; remove analysis.dump_every, or choose fewer atoms "
            f"with show or hide. {_ADVICE}"
        )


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
        rows = step.reduce(join_rows, join_shares(shares) if count > 1 else shares[0])
        return join_dump(rows, system, timestep, self._titles)


@lockstep.task
def format_rows(
    columns: list[Column], shown: Array | None, elements: tuple[str, ...], share: int, shares: int
) -> Rows:
    rows = np.arange(len(columns[0].array)) if shown is None else np.flatnonzero(shown)
    rows, fields = np.array_split(rows, shares)[share], []
    for column in columns:
        numbers = column._replace(array=column.array.take(rows, axis=0)).numbers()
        fields.append(np.take(elements, numbers - 1) if column.name == _ELEMENT else numbers)
    return Rows(len(rows), [format_columns(*fields).replace(b"null", b"nan")])


def join_rows(a: Rows, b: Rows) -> Rows:
    joined = Rows(a.atoms + b.atoms, a.parts + b.parts)
    if sum(map(len, joined.parts)) > RESULT_BYTES_MAX:  # Before it all meets on one core.
        raise lockstep.ProgramError(
            f"a step's result holds at most {RESULT_BYTES_MAX >> 20} MiB, and the dump has more: "
            f"choose fewer atoms with show or hide, or fewer dump_columns. {_ADVICE}"
        )
    return joined


@lockstep.task
def join_shares(shares: list[Rows]) -> Rows:
    return functools.reduce(join_rows, shares)


@lockstep.task
def join_dump(rows: Rows, system: System, timestep: int, titles: list[str]) -> lockstep.File:
    header = format_header(timestep, rows.atoms, system.true_box, system.periodic, titles, ())
    return lockstep.File(b"".join([header.encode(), *rows.parts]), ".lammpstrj")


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
