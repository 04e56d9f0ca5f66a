"""What a many-body potential is given. docs/potentials.md describes it for users."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.md.forces import columns
from lockstep.apps.md.kernel import Indices, IndicesIn, Kernel, Reals, unsigned
from lockstep.apps.md.layout import ID, TYPE


@dataclass(frozen=True)
class Atoms:
    """The owned atoms, and after them at least every ghost within the cutoff of one."""

    positions: Reals
    types: Indices
    """From 1."""
    ids: NDArray[np.int64]
    """Periodic images of one atom have the same."""
    owned: int
    tally: bool
    """Whether the energies are wanted."""
    cutoff: float
    box: Reals
    """The low and the high corner of the whole system."""
    sums: Reals

    @classmethod
    def of(cls, points: Reals, owned: int, tally: bool, cutoff: float, box: Reals) -> "Atoms":
        """The arrays are always of one kind, so that Numba compiles a potential once."""
        types, ids = points[:, TYPE].astype(np.int32) + 1, points[:, ID].astype(np.int64)
        return cls(points[:, :3].copy(), types, ids, owned, tally, cutoff, box, points[:, ID + 1 :])

    def neighbours(self) -> tuple[Indices, Indices]:
        """Owned atom `i` has `others[firsts[i] : firsts[i + 1]]` within the cutoff."""
        found = columns.sort(
            self.positions[: self.owned], self.positions[self.owned :], self.cutoff
        )
        return _both_ways(*found.neighbours(self.cutoff), found.slots, found.first_ghost)


class Sample(NamedTuple):
    """A small periodic system, in a cube that starts at zero."""

    positions: Reals
    types: Indices
    side: float


def load() -> None:
    columns.load(listing=True)
    _both_ways.load()


@Kernel
def _both_ways(
    starts: IndicesIn, paired: IndicesIn, slots: IndicesIn, first_ghost: int
) -> tuple[Indices, Indices]:
    """From each pair once, by slots, to every neighbour of each owned atom, by rows."""
    owned, size = len(slots), len(starts) - 1
    rows = np.arange(owned - first_ghost, owned - first_ghost + size).astype(np.int32)
    for i in range(owned):
        rows[unsigned(slots[i])] = i
    # Only the first of a pair can be a ghost.
    counts = np.zeros(size, np.int32)
    for pair in range(starts[size]):
        counts[unsigned(paired[pair])] += 1
    firsts, places = np.zeros(owned + 1, np.int32), np.empty(size, np.int32)
    for i in range(owned):
        slot = unsigned(slots[i])
        places[slot] = firsts[i]
        firsts[i + 1] = firsts[i] + counts[slot] + starts[slots[i] + 1] - starts[slot]
    others = np.empty(firsts[owned], np.int32)
    for one in range(size):
        for other in paired[starts[one] : starts[one + 1]]:
            others[unsigned(places[unsigned(other)])] = rows[one]
            places[unsigned(other)] += 1
            if one < first_ghost:
                others[unsigned(places[one])] = rows[unsigned(other)]
                places[one] += 1
    return firsts, others
