"""Reads LAMMPS's binary dumps, in the revision that names its columns."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np

from lockstep import ProgramError
from lockstep.apps.kernels.kernel import Array

_STARTS = tuple(struct.pack("<q", -len(each)) + each for each in (b"DUMPCUSTOM", b"DUMPATOM"))
_REVISION = 2


class Head(NamedTuple):
    timestep: int
    time: float | None
    units: str
    atoms: int
    bounds: Array  # As the three lines of a text dump.
    boundary: str
    columns: tuple[str, ...]
    chunks: tuple[range, ...]  # The bytes of each writer's rows.


def is_binary(start: bytes) -> bool:
    return start.startswith(_STARTS)


def heads_in(path: Path) -> Iterator[Head]:
    size = path.stat().st_size
    with path.open("rb") as file:
        while (start := file.tell()) < size:
            try:
                yield _read_head(file, size)
            except (struct.error, ValueError):
                raise ProgramError(
                    f"{path.name} has no whole frame of a binary dump at byte {start:,}. "
                    "That needs the format of LAMMPS 2020 or later, without triclinic/general"
                ) from None


def read_rows(path: Path, chunks: tuple[range, ...], width: int, share: int, shares: int) -> bytes:
    """One of so many equal parts of a frame's rows."""
    rows = sum(map(len, chunks)) // (8 * width)
    first, end = (8 * width * (edge * rows // shares) for edge in (share, share + 1))
    parts = []
    with path.open("rb") as file:
        for chunk in chunks:
            if wanted := chunk[max(first, 0) : max(end, 0)]:
                file.seek(wanted.start)
                parts.append(file.read(len(wanted)))
            first, end = first - len(chunk), end - len(chunk)
    return b"".join(parts)


def _read_head(file: BinaryIO, size: int) -> Head:
    def take(form: str) -> tuple[Any, ...]:
        if struct.calcsize(form := f"<{form}") > size:
            raise ValueError
        return struct.unpack(form, file.read(struct.calcsize(form)))

    def text() -> str:
        return str(take(f"{take('i')[0]}s")[0], "latin-1")

    [mark] = take("q")
    if not is_binary(struct.pack("<q", mark) + take(f"{-mark}s")[0]) or take("2i") != (
        1,
        _REVISION,
    ):
        raise ValueError
    timestep, atoms, triclinic, *faces = take("2q7i")
    bounds = np.reshape(take("6d"), (3, 2))
    bounds = np.column_stack([bounds, take("3d")]) if triclinic else bounds
    [width], units = take("i"), text()
    time = take("d")[0] if take("?")[0] else None
    columns, chunks = (*text().split(),), []
    for _ in range(take("i")[0]):
        nbytes = 8 * take("I")[0]
        chunks.append(range(file.tell(), file.seek(nbytes, 1)))
    is_whole = file.tell() <= size and sum(map(len, chunks)) == 8 * width * atoms
    if not is_whole or triclinic > 1 or not 0 < width == len(columns):
        raise ValueError
    boundary = "".join("f" if face else "p" for face in faces[::2])
    return Head(timestep, time, units, atoms, bounds, boundary, columns, (*chunks,))
