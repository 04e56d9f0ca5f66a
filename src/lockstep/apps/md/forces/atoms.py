"""What a many-body potential is given. docs/reference/potentials.md describes it for users."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces import neighbours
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

    @classmethod
    def of(cls, points: Reals, owned: int, tally: bool, cutoff: float, box: Reals) -> "Atoms":
        """From rows of a point and an id."""
        parts = (
            points[:, :3].copy(),
            points[:, TYPE].astype(np.int32) + 1,
            points[:, ID].astype(int),
        )
        return cls(*parts, owned, tally, cutoff, box, points[:, :0])

    def neighbours(self) -> tuple[Indices, Indices]:
        """Owned atom `i` has `others[firsts[i] : firsts[i + 1]]` within the cutoff."""
        return neighbours.within(self.positions, self.owned, self.cutoff, 0.0)


class Forces(NamedTuple):
    energies: Reals
    """Of the owned atoms, or of the ghosts too. Only tallies read them."""
    forces: Reals
    virial: float | None = None
    """The sum of r . f, which by default is taken from the forces."""
    virials: Reals | None = None
    """For each position, once `tally_stresses` has been called."""


class Sample(NamedTuple):
    """A small periodic system, in a cube that starts at zero."""

    positions: Reals
    types: Indices
    side: float
