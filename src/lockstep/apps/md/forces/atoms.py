"""What a many-body potential is given. docs/reference/potentials.md describes it for users."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.kernels.kernel import In2, Indices, IndicesIn, Kernel, Reals, load_all, unsigned
from lockstep.apps.md.forces import columns
from lockstep.apps.md.timestep.layout import ID, TYPE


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
    listed: tuple[Reals, Indices, Indices] | None = None
    """The positions again, and candidates for `neighbours`."""

    @classmethod
    def of(cls, points: Reals, owned: int, tally: bool, cutoff: float, box: Reals) -> "Atoms":
        """From rows of a point and an id."""
        parts = take_apart(points, points, np.arange(len(points), dtype=np.int32))
        return cls(*parts, owned, tally, cutoff, box, points[:, :0])

    def neighbours(self) -> tuple[Indices, Indices]:
        """Owned atom `i` has `others[firsts[i] : firsts[i + 1]]` within the cutoff."""
        if self.listed is None:
            return columns.near(self.positions, self.owned, self.cutoff, 0.0)
        return _within(*self.listed, self.cutoff)


class Sample(NamedTuple):
    """A small periodic system, in a cube that starts at zero."""

    positions: Reals
    types: Indices
    side: float


def load() -> None:
    load_all(take_apart, _within)


@Kernel
def take_apart(
    points: In2, atoms: In2, sources: IndicesIn
) -> tuple[Reals, Indices, NDArray[np.int64]]:
    """Positions, types and ids. They are always of one kind, so Numba compiles a potential once."""
    positions, types = np.empty((len(sources), 3)), np.empty(len(sources), np.int32)
    ids = np.empty(len(sources), np.int64)
    for i in range(len(sources)):
        for axis in range(3):
            positions[i, axis] = points[i, axis]
        types[i], ids[i] = points[i, TYPE] + 1, atoms[unsigned(sources[i]), ID]
    return positions, types, ids


@Kernel
def _within(
    points: In2, starts: IndicesIn, listed: IndicesIn, cutoff: float
) -> tuple[Indices, Indices]:
    firsts, others = np.zeros(len(starts), np.int32), np.empty(len(listed) + 1, np.int32)
    count = 0
    for i in range(len(starts) - 1):
        x, y, z = points[i, 0], points[i, 1], points[i, 2]
        for at in range(starts[i], starts[i + 1]):
            others[unsigned(count)] = j = listed[unsigned(at)]
            dx, dy = points[unsigned(j), 0] - x, points[unsigned(j), 1] - y
            dz = points[unsigned(j), 2] - z
            count += dx * dx + dy * dy + dz * dz < cutoff * cutoff
        firsts[i + 1] = count
    return firsts, others[:count]
