"""A kept snapshot as the start of a new run."""

import functools
from pathlib import Path

import numpy as np

import lockstep
from lockstep.apps.md import snapshot
from lockstep.apps.md.inputs.frame import Batch, Columns, Frame
from lockstep.apps.md.inputs.kept import Kept, Slice
from lockstep.apps.md.inputs.table import Places

_INHERITED = ("units", "type_names", "pair_style", "pairs", "boundary", "timestep", "time")


def append_starts(path: Path, target: Path, boundary: str) -> int | None:
    """Adds the snapshot's `starts` in the order of ids, a column at a time, and returns where."""
    stored = lockstep.read_snapshot(path, trusted=False)
    if snapshot.STARTS not in stored.piece(0):
        return None
    starts = np.concatenate([piece[snapshot.STARTS] for piece in stored])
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


def read_kept(path: Path, name: str) -> Frame:
    kept = Kept(lockstep.read_snapshot(path, trusted=False), name)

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
        },
    )
