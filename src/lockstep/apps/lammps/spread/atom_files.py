"""Writes atoms as LAMMPS's dumps and data files do. Each partition formats its own."""

import gzip
import itertools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep.apps.analysis.dump import format_columns
from lockstep.apps.atoms import snapshot
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.spread import per_atom
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.per_atom import Blocks, Constants
from lockstep.apps.lammps.spread.plan import Data, Frame

WHOLE = ("id", "type", "element", "ix", "iy", "iz")
DATA_ROW_BYTES = 110  # The longest of either section.

Rows = tuple[NDArray[np.int64], bytes]
"""Some atoms' ids, and their lines."""


class Section(NamedTuple):
    """A data file's positions or velocities, for the ids from `first` to before `end`."""

    data: Data
    is_velocities: bool
    first: int
    end: int


def blocks_for(frame: Frame) -> set[str]:
    return per_atom.blocks_for(frame.group, *frame.columns, frame.where)


def frame_bytes(frame: Frame, atoms: int) -> int:
    """At most."""
    widest = [
        "x" * 16
        if name == "element"
        else atoms
        if name == "id"
        else -99
        if name in WHOLE
        else -1 / 3e5
        for name in frame.headings
    ]
    return atoms * len(frame.row % tuple(widest))


@lockstep.task
def frame_rows(frame: Frame, blocks: Blocks, values: Values, ends: Any, given: Constants) -> Rows:
    atoms = per_atom.Atoms(blocks, values, given).of(frame.group)
    atoms = atoms if frame.where is None else atoms.where(frame.where, ends)
    found = [atoms.evaluate(each, ends) for each in frame.columns]
    columns = [
        (np.take(frame.elements, each - 1) if heading == "element" else each).tolist()
        for heading, each in zip(frame.headings, found, strict=True)
    ]
    flat = tuple(itertools.chain.from_iterable(zip(*columns, strict=True)))
    return atoms["id"], (frame.row * len(columns[0]) % flat).encode()


@lockstep.task
def join_frame(frame: Frame, parts: list[list[Rows]], values: Values, given: Constants) -> Piece:
    (count, rows), timestep = _in_order(parts), values["timestep"]
    head = [str(count), f" Atoms. Timestep: {timestep}"]
    if frame.style != "xyz":
        names, tilt = ("xy xz yz ", f" {0:.16e}") if given.is_triclinic else ("", "")
        head = [
            f"ITEM: TIMESTEP\n{timestep}\nITEM: NUMBER OF ATOMS\n{count}",
            f"ITEM: BOX BOUNDS {names}" + " ".join(face * 2 for face in given.boundary),
            *(f"{low:.16e} {high:.16e}{tilt}" for _, low, high in _sides(values)),
            " ".join(["ITEM: ATOMS", *frame.headings]),
        ]
    text = "\n".join([*head, ""]).encode() + rows
    if frame.file.endswith(".gz"):
        text = gzip.compress(text, 1, mtime=0)
    name = frame.file.replace("*", str(timestep).zfill(frame.pad), 1)
    return Piece(name, text, name == frame.file and timestep != frame.opens_at)


@lockstep.task
def section_rows(section: Section, atoms: Blocks) -> Rows:
    ids = atoms[snapshot.IDS]
    inside = (section.first <= ids) & (ids < section.end)
    names = (snapshot.TYPES, snapshot.POSITIONS, snapshot.IMAGES)
    blocks = [
        atoms[n][inside] for n in ((snapshot.VELOCITIES,) if section.is_velocities else names)
    ]
    columns = itertools.chain(*(np.atleast_2d(block.T) for block in blocks))
    return ids[inside], format_columns(ids[inside], *columns)


@lockstep.task
def join_section(
    section: Section, parts: list[list[Rows]], values: Values, given: Constants
) -> Piece:
    data, head = section.data, "\nVelocities\n\n"
    if not section.is_velocities:
        head = (
            f"{data.title}, timestep = {values['timestep']}, units = {given.units}\n\n"
            f"{values['atoms']} atoms\n{len(given.masses)} atom types\n\n"
            + "".join(f"{low} {high} {axis}lo {axis}hi\n" for axis, low, high in _sides(values))
            + f"{data.tables}Atoms # atomic\n\n"
        )
    text = (b"" if section.first else head.encode()) + _in_order(parts)[1]
    return Piece(data.file, text, section.is_velocities or section.first > 0)


def _sides(values: Values) -> list[tuple[str, float, float]]:
    origin, lengths = values["origin"], values["lengths"]
    return [(axis, origin[axis], origin[axis] + lengths[axis]) for axis in "xyz"]


def _in_order(parts: list[list[Rows]]) -> tuple[int, bytes]:
    ids, texts = zip(*itertools.chain(*parts), strict=True)
    lines = b"".join(texts).splitlines(keepends=True)
    order = np.argsort(np.concatenate(ids), kind="stable").tolist()
    return len(lines), b"".join([lines[at] for at in order])
