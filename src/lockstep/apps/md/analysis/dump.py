"""Writes a snapshot as a LAMMPS text dump, with every digit. Each partition formats its atoms."""

import msgspec
import numpy as np

import lockstep
from lockstep import RESULT_BYTES_MAX
from lockstep.apps.md import snapshot
from lockstep.apps.md.analysis.halo import Periodic
from lockstep.apps.md.kernel import Array
from lockstep.apps.md.snapshot import System, Vector

ROW_BYTES_MAX = 200
"""An id of 19 digits, six floats of 24 characters, a type, an element, images and spaces."""
_ROWS_PER_TASK = 30_000
_BLOCKS = (snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.IMAGES)


def check_fits(atoms: int, other_bytes: int) -> None:
    limit = max(RESULT_BYTES_MAX - other_bytes, 0) // ROW_BYTES_MAX
    if atoms > limit:
        raise lockstep.ProgramError(
            f"a step's result holds at most {RESULT_BYTES_MAX >> 20} MiB, which is a dump of "
            f"{limit:,} atoms, not {atoms:,}; remove analysis.dump_every. "
            "In an md run, keep_every and `lockstep export` work at any size."
        )


def declare_dump(
    step: lockstep.AnalysisStep, system: System, periodic: Periodic, timestep: int
) -> None:
    count = len(step.snapshot(snapshot.IDS).value) // _ROWS_PER_TASK + 1
    elements = element_symbols(system.type_names)
    slices = zip(*(step.snapshot(name).split(count) for name in _BLOCKS), strict=True)
    rows = [format_rows(*blocks, elements) for blocks in slices]
    step.publish("dump", join_dump(step.gather(rows), system, periodic, timestep, bool(elements)))


@lockstep.task
def format_rows(
    ids: Array,
    types: Array,
    positions: Array,
    velocities: Array,
    images: Array,
    elements: tuple[str, ...],
) -> tuple[int, bytes]:
    symbols = [np.take(elements, types - 1)] if elements else []
    return len(ids), format_columns(ids, types, *positions.T, *velocities.T, *images.T, *symbols)


@lockstep.task
def join_dump(
    partitions: list[list[tuple[int, bytes]]],
    system: System,
    periodic: Periodic,
    timestep: int,
    has_elements: bool,
) -> lockstep.File:
    counts, rows = zip(*(part for parts in partitions for part in parts), strict=True)
    more = ["element"] * has_elements
    header = format_header(timestep, sum(counts), system.origin, system.lengths, periodic, more)
    return lockstep.File(b"".join([header.encode(), *rows]), ".lammpstrj")


def element_symbols(type_names: tuple[str, ...]) -> tuple[str, ...]:
    """Readers take any `element` column for symbols, so "1" and "2" must not appear in one."""
    return type_names if all(name.isalpha() for name in type_names) else ()


def format_header(
    timestep: int, atoms: int, origin: Vector, lengths: Vector, periodic: Periodic, more: list[str]
) -> str:
    lines = [
        f"ITEM: TIMESTEP\n{timestep}",
        f"ITEM: NUMBER OF ATOMS\n{atoms}",
        "ITEM: BOX BOUNDS " + " ".join("pp" if each else "ff" for each in periodic),
        *(f"{low} {low + length}" for low, length in zip(origin, lengths, strict=True)),
        " ".join(["ITEM: ATOMS id type x y z vx vy vz ix iy iz", *more]),
    ]
    return "\n".join(lines) + "\n"


def format_columns(*columns: Array) -> bytes:
    # The JSON encoder finds the shortest exact digits ten times faster than `repr`.
    rows = zip(*(column.tolist() for column in columns), strict=True)
    return msgspec.json.Encoder().encode_lines(rows).translate(bytes.maketrans(b",", b" "), b'[]"')
