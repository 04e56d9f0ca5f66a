"""Writes atoms as LAMMPS's dumps and data files do. Each partition formats its own."""

import functools
import itertools
import operator
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.dump import format_columns
from lockstep.apps.atoms import snapshot
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.spread import deflating, per_atom, sorting
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.per_atom import Blocks, Constants
from lockstep.apps.lammps.spread.plan import Data, Frame
from lockstep.apps.lammps.spread.sorting import Rows

WHOLE = ("id", "type", "element", "ix", "iy", "iz")
DATA_ROW_BYTES = 110  # The longest of either section.


class Share(NamedTuple):
    """One partition's lines of a file."""

    atoms: int
    text: Any  # Stored.
    sum: deflating.Sum | None  # If that is compressed.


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
def join_frame(frame: Frame, shares: list[Share], values: Values, given: Constants) -> Piece:
    count, timestep = sum(each.atoms for each in shares), values["timestep"]
    head = [str(count), f" Atoms. Timestep: {timestep}"]
    if frame.style != "xyz":
        names, tilt = ("xy xz yz ", f" {0:.16e}") if given.is_triclinic else ("", "")
        head = [
            f"ITEM: TIMESTEP\n{timestep}\nITEM: NUMBER OF ATOMS\n{count}",
            f"ITEM: BOX BOUNDS {names}" + " ".join(face * 2 for face in given.boundary),
            *(f"{low:.16e} {high:.16e}{tilt}" for _, low, high in _sides(values)),
            " ".join(["ITEM: ATOMS", *frame.headings]),
        ]
    text = _text_of("\n".join([*head, ""]).encode(), shares)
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
def join_section(section: Section, shares: list[Share], values: Values, given: Constants) -> Piece:
    data, head = section.data, "\nVelocities\n\n"
    if not section.is_velocities:
        head = (
            f"{data.title}, timestep = {values['timestep']}, units = {given.units}\n\n"
            f"{values['atoms']} atoms\n{len(given.masses)} atom types\n\n"
            + "".join(f"{low} {high} {axis}lo {axis}hi\n" for axis, low, high in _sides(values))
            + f"{data.tables}Atoms # atomic\n\n"
        )
    text = _text_of(b"" if section.first else head.encode(), shares)
    return Piece(data.file, text, section.is_velocities or section.first > 0)


def _sides(values: Values) -> list[tuple[str, float, float]]:
    origin, lengths = values["origin"], values["lengths"]
    return [(axis, origin[axis], origin[axis] + lengths[axis]) for axis in "xyz"]


def declare_shares(
    step: lockstep.AnalysisStep, key: str, rows: list[Any], ids: range, is_compressed: bool = False
) -> Any:
    """The `Share` of each partition, on partition 0. They have all `rows`, ordered by id."""
    atoms, text, summed = _finished(sorting.declare(step, key, rows, ids), is_compressed)
    return step.gather(Share(atoms, step.store(text), summed))


@lockstep.task(outputs=3)
def _finished(rows: Rows, is_compressed: bool) -> tuple[int, bytes, deflating.Sum | None]:
    ids, text = rows
    text, summed = deflating.deflate(text) if is_compressed else (text, None)
    return len(ids), text, summed


def _text_of(head: bytes, shares: list[Share]) -> lockstep.Stored:
    texts = (each.text for each in shares[1:] if each.atoms)
    text: lockstep.Stored = functools.reduce(operator.add, texts, shares[0].text)
    if not (sums := [each.sum for each in shares if each.sum]):
        return head + text
    head, tail = deflating.around(head, sums)
    return head + text + tail
