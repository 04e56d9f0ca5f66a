"""Finds the frames of a text dump, and parses any share of one's atoms with all their columns."""

import io
import mmap
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from lockstep import ProgramError
from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels.kernel import Array

_HEAD = re.compile(
    rb"(?:ITEM: UNITS\s+(?P<units>\w+)\s+)?(?:ITEM: TIME\s+(?P<time>\S+)\s+)?"
    rb"ITEM: TIMESTEP\s+(?P<timestep>\d+)\s+ITEM: NUMBER OF ATOMS\s+(?P<atoms>\d+)\s+"
    rb"ITEM: BOX BOUNDS(?P<tilted> xy xz yz)?(?P<sides>(?: [pfsm]{2}){3})\s+(?P<box>[^I]{1,400})"
    rb"ITEM: ATOMS (?P<columns>.*)\n"
)
_POSITIONS = ("{}u", "{}su", "{}", "{}s")
_VECTORS = {snapshot.VELOCITIES: "v{}", snapshot.FORCES: "f{}", snapshot.IMAGES: "i{}"}
_SCALARS = {"id": snapshot.IDS, "type": snapshot.TYPES, "mass": "masses"}
_SCALARS |= {"q": snapshot.CHARGES, "mol": snapshot.MOLECULES}
_WHOLE: dict[str, type] = {snapshot.IDS: np.int64, snapshot.MOLECULES: np.int64}
_WHOLE |= {snapshot.TYPES: np.int32, snapshot.IMAGES: np.int32}


class Frame(NamedTuple):
    timestep: int
    time: float | None
    units: str
    atoms: int
    box: dict[str, Any]  # Fields of a `System`.
    columns: tuple[str, ...]
    span: range  # The bytes of its atoms' lines.


def find_frames(path: Path) -> Iterator[Frame]:
    if not (size := path.stat().st_size):
        raise ProgramError(f"{path.name} is empty")
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as text:
        end = 0
        while end < size:
            try:
                if not (head := _HEAD.match(text[end : end + (1 << 16)])):
                    raise ValueError
                box, time = _box_of(head), float(head["time"]) if head["time"] else None
            except ValueError:
                raise ProgramError(
                    f"{path.name} has no frame of an uncompressed LAMMPS text dump at byte {end:,}"
                ) from None
            start = end + head.end()
            end = text.find(b"\nITEM: ", start - 1) + 1 or size
            if text[end - 1 : end] != b"\n":
                raise ProgramError(f"{path.name} is cut off within its last line")
            units, columns = (head["units"] or b"").decode(), head["columns"].decode("latin-1")
            when = int(head["timestep"]), time, units
            yield Frame(*when, int(head["atoms"]), box, (*columns.split(),), range(start, end))


def blocks_in(columns: tuple[str, ...]) -> dict[str, int | list[int]]:
    """The column or columns of each block."""
    found: dict[str, Any] = {to: columns.index(n) for n, to in _SCALARS.items() if n in columns}
    form = _form_of_positions(columns)
    for name, each in (_VECTORS | {snapshot.POSITIONS: form}).items():
        if (places := _vector(columns, each)) and not (name == snapshot.IMAGES and "u" in form):
            found[name] = places
    for at, column in enumerate(columns):
        if re.fullmatch(r"[cfvid]_\w+", column):
            found[column] = at
        elif re.fullmatch(r"[cf]_\w+\[1\]", column):
            found[name := column[:-3]] = places = []
            while (part := f"{name}[{len(places) + 1}]") in columns:
                places.append(columns.index(part))
    if not {snapshot.IDS, snapshot.TYPES} <= found.keys():
        raise ProgramError("the dump needs the columns id and type")
    return found


def read_share(path: Path, frame: Frame, share: int, shares: int) -> dict[str, Array]:
    """The atoms whose lines begin in one of so many equal parts of the frame's bytes."""
    with path.open("rb") as file:
        ends = []
        for edge in share, share + 1:
            file.seek(frame.span.start + edge * len(frame.span) // shares - 1)
            file.readline()
            ends.append(file.tell())
        file.seek(ends[0])
        lines = file.read(ends[1] - ends[0])
    places, width = blocks_in(frame.columns), len(frame.columns)
    unused: Any = dict.fromkeys({*range(width)} - {*np.hstack([*places.values()]).tolist()}, len)
    values = np.empty((0, width))
    try:
        if lines.strip():
            values = np.loadtxt(io.BytesIO(lines), converters=unused, ndmin=2, comments=None)
        if values.shape[1] != width:
            raise ValueError(f"it has {values.shape[1]} of the {width} columns")
        blocks = {name: np.ascontiguousarray(values[:, at]) for name, at in places.items()}
        blocks.setdefault(snapshot.IMAGES, np.zeros((len(values), 3)))
        for name in blocks.keys() & _WHOLE.keys():
            with np.errstate(invalid="ignore"):
                given, blocks[name] = blocks[name], blocks[name].astype(_WHOLE[name])
            if (given != blocks[name]).any():
                raise ValueError(f"{name} must be whole numbers")
    except ValueError as error:
        raise ProgramError(
            f"{path.name} has a bad line at timestep {frame.timestep}: {error}"
        ) from None
    if "s" in _form_of_positions(frame.columns):
        (x, y, z), (xy, xz, yz) = frame.box["lengths"], frame.box["tilts"]
        a, b, c = blocks[snapshot.POSITIONS].T
        offsets = np.column_stack([a * x + b * xy + c * xz, b * y + c * yz, c * z])
        blocks[snapshot.POSITIONS] = offsets + frame.box["origin"]
    return blocks


def follows_atoms(columns: tuple[str, ...]) -> bool:
    """Whether the dump says how often an atom has crossed the box."""
    return "u" in _form_of_positions(columns) or bool(_vector(columns, "i{}"))


def _vector(columns: tuple[str, ...], form: str) -> list[int]:
    names = [form.format(axis) for axis in "xyz"]
    return [*map(columns.index, names)] if {*names} <= {*columns} else []


def _form_of_positions(columns: tuple[str, ...]) -> str:
    for form in _POSITIONS:
        if _vector(columns, form):
            return form
    raise ProgramError("the dump has no positions: x y z, xs ys zs, xu yu zu or xsu ysu zsu")


def _box_of(head: re.Match[bytes]) -> dict[str, Any]:
    """A dump gives the upright box that encloses a tilted one."""
    rows = np.array(head["box"].split(), float).reshape(3, 3 if head["tilted"] else 2)
    xy, xz, yz = rows[:, 2].tolist() if head["tilted"] else (0.0, 0.0, 0.0)
    low = rows[:, 0] - [min(0, xy, xz, xy + xz), min(0, yz), 0]
    high = rows[:, 1] - [max(0, xy, xz, xy + xz), max(0, yz), 0]
    if not (np.isfinite(rows).all() and (high > low).all()):
        raise ValueError
    return {
        "origin": tuple(low.tolist()),
        "lengths": tuple((high - low).tolist()),
        "tilts": (xy, xz, yz),
        "boundary": "".join("p" if side == b"pp" else "f" for side in head["sides"].split()),
    }
