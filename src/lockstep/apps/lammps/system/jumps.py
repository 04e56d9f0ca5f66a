"""Tells the motion of atoms from what else a command adds to their unwrapped positions."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.lammps.system import atoms

Array = NDArray[Any]
Jumps = NDArray[np.float64]
"""A row for each atom: its id, and what has been added to its unwrapped position."""

_FLAT = 1e-6  # Of the box's length. A thinner layer does not show how it is stretched.


class Placed(NamedTuple):
    """The atoms and their box, which may be tilted."""

    ids: Array
    masks: Array
    positions: Array
    images: Array
    low: Array
    high: Array
    tilts: Array
    periodic: Array

    @classmethod
    def read(cls, lammps: Any) -> "Placed | None":
        if not lammps.get_natoms() or not atoms.have_ids(lammps):
            return None
        ids, masks, positions, packed = (
            atoms.read_all(lammps, name) for name in ("id", "mask", "x", "image")
        )
        images = atoms.unpack_images(packed, lammps.extract_setting("IMGBITS"))
        low, high, *tilts, periodic, _ = lammps.extract_box()
        return cls(ids, masks, positions, images, *map(np.array, (low, high, tilts, periodic)))

    def take(self, rows: Array) -> "Placed":
        return Placed._make([*(each[rows] for each in self[:4]), *self[4:]])

    @property
    def lengths(self) -> Array:
        return np.asarray(self.high - self.low)

    @property
    def prism(self) -> Prism:
        xy, yz, xz = self.tilts
        return Prism(tuple(self.low), tuple(self.lengths), (xy, xz, yz))

    @property
    def edges(self) -> Array:
        return self.prism.vectors

    @property
    def unwrapped(self) -> Array:
        return np.asarray(self.positions + _times(self.images, self.edges))

    def upright(self, positions: Array) -> Array:
        return self.prism.upright(positions)


def may_cause(words: list[str]) -> bool:
    """Whether a command may change unwrapped positions without moving the atoms."""
    sets_flags = words[0] in ("set", "reset_atoms") and "image" in words
    return sets_flags or words[0] in ("change_box", "read_data")


def since(before: Placed | None, words: list[str], lammps: Any) -> Jumps | None:
    """Those of the command that LAMMPS has just executed."""
    if before is None or (after := Placed.read(lammps)) is None:
        return None
    _, was, now = np.intersect1d(before.ids, after.ids, return_indices=True)
    before, after = before.take(was), after.take(now)
    moves = after.unwrapped - before.unwrapped
    if words[0] == "change_box" and "remap" in words[2:]:  # Only that moves atoms.
        bit = lammps.available_ids("group").index(words[1])
        if len(rows := np.flatnonzero(after.masks >> bit & 1)):
            moves[rows] -= _motion(words[2:], before.take(rows), after.take(rows))
    return np.column_stack([after.ids, moves])


def added(earlier: Jumps | None, later: Jumps) -> Jumps:
    jumps = later.copy()
    if earlier is not None:
        _, old, new = np.intersect1d(earlier[:, 0], jumps[:, 0], return_indices=True)
        jumps[new, 1:] += earlier[old, 1:]
    return jumps


def _motion(keywords: list[str], before: Placed, after: Placed) -> Array:
    """Of remapped atoms: their own moves in the box, and the same stretch for their images."""
    # LAMMPS wraps them first. Rounding decides the side for an atom on a face.
    upright = before.upright(before.positions)
    below = (upright < before.low) * before.periodic
    above: Array = upright + below * before.lengths >= before.high
    crossed = above * before.periodic - below
    start, images = before.positions - _times(crossed, before.edges), before.images + crossed
    laps = (after.images - images * _stays_periodic(keywords)) * after.periodic
    end = after.positions + _times(laps, after.edges)

    edges = _fitted(before.upright(start) / before.lengths, end, after.edges)
    images = images * _stays_periodic(keywords[: keywords.index("remap")])
    return np.asarray(end - start + _times(images, edges - before.edges))


def _fitted(fractions: Array, ends: Array, guess: Array) -> Array:
    """The edges that take the fractions to the ends, by least squares. Flat atoms keep `guess`."""
    edges, rest = guess, ends - _times(fractions, guess)
    rest -= rest.mean(axis=0)
    columns, mixes = (fractions - fractions.mean(axis=0)).T.copy(), np.eye(3)
    for at, column in enumerate(columns):  # Gram and Schmidt's method.
        if (size := np.square(column).mean()) > _FLAT**2:
            edges = edges + np.outer(mixes[at], (column[:, None] * rest).mean(axis=0) / size)
            for later in range(at + 1, 3):
                share = (column * columns[later]).mean() / size
                columns[later] -= share * column
                mixes[later] -= share * mixes[at]
    return edges


def _times(rows: Array, matrix: Array) -> Array:
    """Unlike `@`, it rounds alike on every processor."""
    return np.asarray(sum(rows[:, at, None] * matrix[at] for at in range(3)))


def _stays_periodic(keywords: list[str]) -> Array:
    """For each axis. One that is opened loses its image flags."""
    faces = [keywords[at + 1 : at + 4] for at, word in enumerate(keywords) if word == "boundary"]
    return np.array([all(each[axis] == "p" for each in faces) for axis in range(3)])


@lockstep.task
def move_origins(records: Array | None, jumps: Jumps) -> Array | None:
    if records is None:
        return None
    _, rows, found = np.intersect1d(records["id"], jumps[:, 0], return_indices=True)
    moved = records.copy()
    moved["position"][rows] += jumps[found, 1:]
    return moved
