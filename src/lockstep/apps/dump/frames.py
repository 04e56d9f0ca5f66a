"""Finds the frames of a dump, and parses any share of one's atoms with all their columns."""

import contextlib
import io
import itertools
import mmap
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from lockstep import ProgramError
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism, is_tilt
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.dump import binary
from lockstep.apps.kernels.kernel import Array

_HEAD = re.compile(
    rb"(?:\xef\xbb\xbf)?\s*"
    rb"(?:ITEM: UNITS\s+(?P<units>\w+)\s+)?(?:ITEM: TIME\s+(?P<time>\S+)\s+)?"
    rb"ITEM: TIMESTEP\s+(?P<timestep>\d+)\s+ITEM: NUMBER OF ATOMS\s+(?P<atoms>\d+)\s+"
    rb"ITEM: BOX BOUNDS(?:(?P<tilted> xy xz yz)|(?P<general> abc origin))?"
    rb"(?P<sides>(?: [pfsm]{2}){3})?\s+(?P<box>[^I]{1,600})"
    rb"ITEM: ATOMS (?P<columns>.*)\n"
)
_POSITIONS = ("{}u", "{}su", "{}", "{}s")
_VECTORS = {snapshot.VELOCITIES: "v{}", snapshot.FORCES: "f{}"}
_SCALARS = {"id": snapshot.IDS, "type": snapshot.TYPES, "mass": "masses"}
_SCALARS |= {"q": snapshot.CHARGES, "mol": snapshot.MOLECULES}
_WHOLE: dict[str, type] = {snapshot.IDS: np.int64, snapshot.MOLECULES: np.int64}
_WHOLE |= {snapshot.TYPES: np.int32, snapshot.IMAGES: np.int32}
_UNKNOWN, _ZERO = -2, -1  # Two columns that are added to a frame's own.

Axes = tuple[tuple[float, ...], ...]


class Frame(NamedTuple):
    path: Path
    timestep: int
    time: float | None
    units: str
    atoms: int
    box: dict[str, Any]  # Fields of a `System`.
    columns: tuple[str, ...]
    span: range  # The bytes of its atoms' lines.
    axes: Axes = ()  # Of that box, if the file has it turned.
    chunks: tuple[range, ...] | None = None  # In a binary dump: the parts of `span` that are rows.


def find_frames(path: Path) -> Iterator[Frame]:
    if not (size := path.stat().st_size):
        raise ProgramError(f"{path.name} is empty")
    with path.open("rb") as file:
        is_binary = binary.is_binary(file.read(64))
    return _binary_frames(path) if is_binary else _text_frames(path, size)


def _binary_frames(path: Path) -> Iterator[Frame]:
    for head in binary.heads_in(path):
        try:
            box = _fields_of(_bounded_box(head.bounds), head.boundary, head.bounds.shape[1] > 2)
        except ValueError:
            raise ProgramError(f"{path.name} has no box at timestep {head.timestep}") from None
        span = range(head.chunks[0].start, head.chunks[-1].stop) if head.chunks else range(0)
        yield Frame(path, *head[:4], box, head.columns, span, (), head.chunks)


def _text_frames(path: Path, size: int) -> Iterator[Frame]:
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as text:
        end = 0
        while end < size:
            try:
                if not (head := _HEAD.match(text[end : end + (1 << 16)])):
                    raise ValueError
                (box, axes), time = _box_of(head), float(head["time"]) if head["time"] else None
            except ValueError:
                raise ProgramError(
                    f"{path.name} has no frame of an uncompressed LAMMPS text dump at byte {end:,}"
                ) from None
            start = end + head.end()
            end = text.find(b"\nITEM: ", start - 1) + 1 or size
            if text[end - 1 : end] != b"\n":
                raise ProgramError(f"{path.name} is cut off within its last line")
            units, columns = (head["units"] or b"").decode(), head["columns"].decode("latin-1")
            when = path, int(head["timestep"]), time, units
            yield Frame(
                *when, int(head["atoms"]), box, (*columns.split(),), range(start, end), axes
            )


def blocks_in(frame: Frame, dimensions: int) -> dict[str, int | list[int]]:
    """The column or columns of each block. Those that a compute's array lacks are NaN."""
    columns = frame.columns
    at = {name: place for place, name in enumerate(columns)}
    found: dict[str, Any] = {to: at[name] for name, to in _SCALARS.items() if name in at}
    forms = _forms_of_positions(frame, dimensions)
    found[snapshot.POSITIONS] = [at.get(name, _ZERO) for name in forms]
    found[snapshot.IMAGES] = [_ZERO if "u" in e else at.get(f"i{e[0]}", _ZERO) for e in forms]
    absent = {"x": _UNKNOWN, "y": _UNKNOWN, "z": _UNKNOWN if dimensions == 3 else _ZERO}
    for name, form in _VECTORS.items():
        places = [at.get(form.format(axis), absent[axis]) for axis in "xyz"]
        by_themselves = {columns[place]: place for place in places if place >= 0}
        found |= by_themselves if _UNKNOWN in places else {name: places}
    for column, place in at.items():
        if re.fullmatch(r"[cfvid]_\w+", column):
            found[column] = place
        elif (part := re.fullmatch(r"([cf]_\w+)\[([1-9]\d{0,3})\]", column)) and part[1] not in at:
            places = found.setdefault(part[1], [])
            places += [_UNKNOWN] * (int(part[2]) - len(places))
            places[int(part[2]) - 1] = place
    if not {snapshot.IDS, snapshot.TYPES} <= found.keys():
        raise ProgramError("the dump needs the columns id and type")
    return found


def read_share(frame: Frame, share: int, shares: int) -> bytes:
    """The atoms whose rows begin in one of so many equal parts of the frame's bytes."""
    if frame.chunks is not None:
        return binary.read_rows(frame.path, frame.chunks, len(frame.columns), share, shares)
    with frame.path.open("rb") as file:
        ends = []
        for edge in share, share + 1:
            file.seek(frame.span.start + edge * len(frame.span) // shares - 1)
            file.readline()
            ends.append(file.tell())
        file.seek(ends[0])
        return file.read(ends[1] - ends[0])


def parse(frame: Frame, rows: bytes, dimensions: int) -> dict[str, Array]:
    places, width = blocks_in(frame, dimensions), len(frame.columns)
    unused: Any = dict.fromkeys({*range(width)} - {*np.hstack([*places.values()]).tolist()}, len)
    values = np.empty((0, width))
    try:
        if frame.chunks is not None:
            values = np.frombuffer(rows, "<f8").reshape(-1, width)
        elif rows.strip():
            values = np.loadtxt(io.BytesIO(rows), converters=unused, ndmin=2, comments=None)
        if values.shape[1] != width:
            raise ValueError(f"it has {values.shape[1]} of the {width} columns")
        values = np.hstack([values, np.tile([np.nan, 0], (len(values), 1))])
        blocks = {name: np.ascontiguousarray(values[:, at]) for name, at in places.items()}
        for name in blocks.keys() & _WHOLE.keys():
            with np.errstate(invalid="ignore"):
                given, blocks[name] = blocks[name], blocks[name].astype(_WHOLE[name])
            if (given != blocks[name]).any():
                raise ValueError(f"{name} must be whole numbers")
    except ValueError as error:
        raise ProgramError(
            f"{frame.path.name} has a bad line at timestep {frame.timestep}: {error}"
        ) from None
    return _in_box(blocks, frame, dimensions)


def ids_in(frame: Frame, rows: bytes) -> Array:
    return parse(frame, rows, 2)[snapshot.IDS]  # A plane asks for the fewest columns.


def highest_type(frame: Frame, rows: bytes) -> int:
    """A bad line is left for its own step to report."""
    with contextlib.suppress(ValueError, OverflowError):
        column, width = frame.columns.index("type"), len(frame.columns)
        if frame.chunks is not None:
            return int(np.frombuffer(rows, "<f8")[column::width].max())
        if rows.strip():
            return int(np.loadtxt(io.BytesIO(rows), usecols=column, comments=None).max())
    return 1


def _in_box(blocks: dict[str, Array], frame: Frame, dimensions: int) -> dict[str, Array]:
    """With positions that are not scaled, and all vectors along the axes of `frame.box`."""
    forms = _forms_of_positions(frame, dimensions)
    is_scaled = ["s" in each for each in forms]
    prism = Prism._make(frame.box[key] for key in Prism._fields)
    wrapping = itertools.compress(forms[:dimensions], snapshot.periodic_axes(frame.box["boundary"]))
    if (frame.axes or any(prism.tilts)) and len({"u" in each for each in wrapping}) > 1:
        raise ProgramError("in a tilted box, all periodic coordinates must be unwrapped, or none")
    given = positions = blocks[snapshot.POSITIONS]
    if frame.axes:
        if len({*is_scaled[:dimensions]}) > 1:
            raise ProgramError("in a box of `abc origin`, all coordinates must be scaled, or none")
        blocks |= {name: _along(blocks[name], frame.axes) for name in blocks.keys() & _VECTORS}
        positions = _along(given - prism.origin, frame.axes) + prism.origin
    if any(is_scaled):
        scaled = given.copy()
        for axis in (axis for axis in (2, 1) if not is_scaled[axis]):  # The tilts need these too.
            sheared = scaled[:, 2] * prism.tilts[2] * (axis == 1)
            scaled[:, axis] = (given[:, axis] - prism.origin[axis] - sheared) / prism.lengths[axis]
        positions = np.where(is_scaled, prism.shifts(scaled) + prism.origin, positions)
    if dimensions == 2 and is_scaled[2]:  # Its few digits do not lead back to z = 0 exactly.
        positions[np.abs(positions[:, 2]) < 1e-5 * prism.lengths[2], 2] = 0
    return blocks | {snapshot.POSITIONS: positions}


def follows_atoms(frame: Frame, system: System) -> bool:
    """Whether the dump says how often an atom has crossed the periodic faces."""
    forms = itertools.compress(_forms_of_positions(frame, system.dimensions), system.imaged)
    return all("u" in each or f"i{each[0]}" in frame.columns for each in forms)


def _forms_of_positions(frame: Frame, dimensions: int) -> list[str]:
    """The name of each axis's column, in one form if possible. A plane needs none for z."""
    columns, axes = frame.columns, "xyz"[:dimensions]
    whole = [e for e in _POSITIONS if {*map(e.format, axes)} <= {*columns}]
    periodic = [*itertools.compress(axes, snapshot.periodic_axes(frame.box["boundary"]))]
    if "{}" in whole and periodic and all(f"{axis}u" in columns for axis in periodic):
        whole.insert(whole.index("{}"), "{}u")  # An open axis has nothing to unwrap.
    order = [*whole, *_POSITIONS]
    known = (*columns, *"z" * (dimensions == 2))
    forms = [[name for e in order if (name := e.format(axis)) in known] for axis in "xyz"]
    if not all(forms):
        hint = ". For a run in a plane, set dimensions = 2" if all(forms[:2]) else ""
        raise ProgramError(
            f"the dump has no positions: x y z, xs ys zs, xu yu zu or xsu ysu zsu{hint}"
        )
    return [each[0] for each in forms]


def _box_of(head: re.Match[bytes]) -> tuple[dict[str, Any], Axes]:
    """With its `Frame.axes`."""
    width = 4 if head["general"] else 3 if head["tilted"] else 2
    rows = np.array(head["box"].split(), float).reshape(3, width)
    prism, axes = _general_box(rows) if head["general"] else (_bounded_box(rows), ())
    sides = (head["sides"] or b"pp pp pp").split()
    boundary = "".join("p" if each == b"pp" else "f" for each in sides)
    return _fields_of(prism, boundary, width > 2), axes


def _fields_of(prism: Prism, boundary: str, is_triclinic: bool) -> dict[str, Any]:
    if not (np.isfinite(prism).all() and min(prism.lengths) > 0):
        raise ValueError
    return prism._asdict() | {"boundary": boundary, "is_triclinic": is_triclinic}


def _bounded_box(rows: Array) -> Prism:
    """The rows give the upright box that encloses a tilted one."""
    xy, xz, yz = rows[:, 2].tolist() if rows.shape[1] > 2 else (0.0, 0.0, 0.0)
    low = rows[:, 0] - [min(0, xy, xz, xy + xz), min(0, yz), 0]
    high = rows[:, 1] - [max(0, xy, xz, xy + xz), max(0, yz), 0]
    return Prism(tuple(low.tolist()), tuple((high - low).tolist()), (xy, xz, yz))


def _general_box(rows: Array) -> tuple[Prism, Axes]:
    """From edges and an origin. It is turned as within LAMMPS: a lies along x, and b in xy."""
    edges, axes = rows[:, :3], np.empty((0, 3))
    if is_tilt(np.triu(edges, 1), edges) or edges.diagonal().min() < 0:
        normal = np.cross(edges[0], edges[1])
        axes = np.array([edges[0], np.cross(normal, edges[0]), normal])
        with np.errstate(all="ignore"):
            axes /= np.sqrt(np.square(axes).sum(axis=1, keepdims=True))
        edges = _along(edges, axes)
    (x, _, _), (xy, y, _), (xz, yz, z) = edges.tolist()
    if z < 0:
        raise ProgramError("the dump's box is left-handed, which LAMMPS does not allow either")
    return Prism(tuple(rows[:, 3].tolist()), (x, y, z), (xy, xz, yz)), (*map(tuple, axes.tolist()),)


def _along(vectors: Array, axes: Any) -> Array:
    """Without `@`, whose rounding varies."""
    x, y, z = vectors.T
    return np.column_stack([x * a + y * b + z * c for a, b, c in axes])
