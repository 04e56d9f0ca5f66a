"""Joins the pieces of a replica's ranks into the one that a single process would have saved."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import STARTS
from lockstep.apps.lammps.system import atoms, final_state, whole_state

GRID = "grid of ranks"
"""A block of a gang's pieces: how many of the replica's ranks lie along each axis."""
IS_IDLE = "is idle"
"""Another: whether the script has ended, and has nothing left for later steps to publish."""
GOES_BACK = "goes back"
"""Another: a script that had failed goes on, as corrected, from before its failed step."""
WAS_SKIPPED = "follows a skipped analysis"


class Joined(Mapping[str, Any]):
    """A block is read when it is looked up."""

    def __init__(self, pieces: Sequence[Mapping[str, Any]]) -> None:
        self._pieces = pieces

    def __getitem__(self, name: str) -> Any:
        first, kind = self._pieces[0][name], name.removeprefix(final_state.PREFIX)
        if first is None or kind not in (*atoms.BLOCKS, STARTS, "per_atom", whole_state.BLOCK):
            return first
        blocks = [first, *(piece[name] for piece in self._pieces[1:])]
        if kind == whole_state.BLOCK:
            return {suffix: data for block in blocks for suffix, data in block.items()}
        if kind == "per_atom":
            return {key: np.concatenate([block[key] for block in blocks]) for key in first}
        return np.concatenate(blocks)

    def __iter__(self) -> Iterator[str]:
        return iter(self._pieces[0])

    def __len__(self) -> int:
        return len(self._pieces[0])


def replicas_in(stored: lockstep.Snapshot) -> int:
    return stored.partitions // int(math.prod(stored.piece(0).get(GRID, ())))


def of_replica(stored: lockstep.Snapshot, number: int) -> Mapping[str, Any]:
    each = stored.partitions // replicas_in(stored)
    return Joined([stored.piece(number * each + rank) for rank in range(each)])
