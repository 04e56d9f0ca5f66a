"""A kept snapshot as the start of a new run."""

import functools
from pathlib import Path

import numpy as np

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.frame import Batch, Columns, Frame
from lockstep.apps.atoms.formats.kept import Kept, Slice, held_in
from lockstep.apps.atoms.formats.table import Places
from lockstep.apps.kernels.kernel import Reals

_INHERITED = ("units", "type_names", "pair_style", "pairs", "boundary", "timestep", "time")


def append_starts(path: Path, target: Path, boundary: str) -> int | None:
    """Adds the snapshot's `starts` in the order of ids, a column at a time, and returns where."""
    stored = lockstep.read_snapshot(path, trusted=False)
    if (starts := _starts_of(stored)) is None:
        return None
    starts, lengths = starts[np.argsort(starts[:, 0])], Kept(stored, path.name).header.lengths
    # Along an open axis the atoms lose their image flags, and their starting points follow.
    if opened := [axis for axis, letter in enumerate(boundary) if letter != "p"]:
        ids = starts[:, 0].copy()
        for piece in stored:
            rows = np.searchsorted(ids, piece[snapshot.IDS])
            for axis in opened:
                starts[rows, 1 + axis] -= piece[snapshot.IMAGES][:, axis] * lengths[axis]
    with target.open("ab") as file:
        offset = file.tell()
        for column in starts.T:
            file.write(column.astype("<f8").data)
    return offset


def _starts_of(stored: lockstep.Snapshot) -> Reals | None:
    """Only step 0 is sure to have them. A run that 0.2.0 began counts from that step's atoms."""
    if snapshot.STARTS not in stored.piece(0):
        if not (first := _step_0_beside(stored)):
            return None
        stored = first
    if snapshot.STARTS in stored.piece(0):
        return np.concatenate([piece[snapshot.STARTS] for piece in stored])
    header = Kept(stored, stored.path.name).header
    if header.time is not None:  # The run has measured no displacements.
        return None
    names = (snapshot.IDS, snapshot.POSITIONS, snapshot.IMAGES)
    ids, positions, images = (np.concatenate([piece[n] for piece in stored]) for n in names)
    return np.column_stack([ids, positions + images * header.lengths])


def _step_0_beside(stored: lockstep.Snapshot) -> lockstep.Snapshot | None:
    path = stored.path.with_name("step-000000.snapshot")
    if not path.is_file():
        return None
    first = lockstep.read_snapshot(path, trusted=False)
    is_same = all(stored.identity.get(key) == value for key, value in first.identity.items())
    return first if is_same and (first.name, first.step) == (stored.name, 0) else None


def read_kept(path: Path, name: str) -> Frame:
    kept = Kept(stored := lockstep.read_snapshot(path, trusted=False), name)

    def load(batch: list[Slice]) -> tuple[Places, Columns]:
        atoms = kept.atoms(batch)
        columns = dict(zip(("id", "type", "position", "velocity", "image"), atoms, strict=True))
        return Places(name, np.zeros(len(atoms.ids), int)), columns

    header = kept.header
    return Frame(
        name,
        np.array([header.origin, np.add(header.origin, header.lengths)]),
        [
            Batch(sum(end - first for _, first, end in batch), functools.partial(load, batch))
            for batch in kept.batches
        ],
        known={
            "types": len(header.masses),
            "masses": dict(enumerate(header.masses, 1)),
            **{key: getattr(header, key) for key in _INHERITED},
            "held": held_in(stored),
        },
    )
