"""What the simulation saves and the analysis reads: the blocks of a piece, and the system.

A piece holds the `n` atoms of one partition (`n` may be 0), in no particular order:

| Block        | dtype   | Shape  | Meaning                                                       |
|--------------|---------|--------|---------------------------------------------------------------|
| `ids`        | int64   | (n,)   | As in the input: unique, perhaps sparse                       |
| `types`      | int32   | (n,)   | From 1; `System.masses[type - 1]`                             |
| `positions`  | float64 | (n, 3) | Inside `System.bounds(partition)`: low <= x < high            |
| `velocities` | float64 | (n, 3) | At the same instant as the positions                          |
| `images`     | int32   | (n, 3) | Unwrapped position = position + image * `System.lengths`      |
| `forces`     | float64 | (n, 3) | At these positions; absent in the initial state and in 0.2.0  |
| `energies`   | float64 | (n,)   | Each atom's share of the potential energy                     |
| `sums`       | float64 | (4,)   | Totals over these atoms, indexed by `Sum`                     |
| `domains`    | float64 | (m, 7) | The next step's boxes (see `balance`); may be empty or absent |

Pieces of earlier releases have a block `plan` or `domain` instead of `domains`, and a fifth sum.
Those are not read.

The box is periodic along all three axes. Along an axis with more than one partition, a cell is
wider than the cutoff. An axis with one partition may be shorter than the cutoff.
"""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

import lockstep

IDS = "ids"
TYPES = "types"
POSITIONS = "positions"
VELOCITIES = "velocities"
IMAGES = "images"
FORCES = "forces"
ENERGIES = "energies"
SUMS = "sums"
DOMAINS = "domains"

BYTES_PER_ATOM = 104

Vector = tuple[float, float, float]


class Sum(IntEnum):
    ATOMS = 0
    POTENTIAL = 1
    KINETIC = 2
    VIRIAL = 3  # The sum of r . f over pairs, in energy units.


@dataclass(frozen=True, kw_only=True)
class System:
    """What stays the same during a run."""

    origin: Vector
    lengths: Vector
    grid: lockstep.Grid
    atoms: int
    masses: tuple[float, ...]
    type_names: tuple[str, ...]
    """Element symbols where they are known, else "1", "2" and so on."""
    units: str
    """As in LAMMPS: "lj", or "metal" (angstrom, picosecond, eV, kelvin, bar)."""
    cutoff: float
    dt: float
    timesteps_per_step: int

    @property
    def volume(self) -> float:
        return self.lengths[0] * self.lengths[1] * self.lengths[2]

    def timestep(self, step: int) -> int:
        """How many timesteps lie between the input and the snapshot of a step."""
        return (step + 1) * self.timesteps_per_step

    def edges(self, axis: int, count: int = 0) -> NDArray[np.float64]:
        """Where the cells, or `count` equal parts, begin along an axis, and where the last ends."""
        count = count or self.grid.shape[axis]
        return self.origin[axis] + self.lengths[axis] * (np.arange(count + 1) / count)

    def bounds(self, partition: int) -> NDArray[np.float64]:
        """A partition's cell, with shape (2, 3): the low corner and the high corner."""
        cell = self.grid.cell(partition)
        return np.stack([self.edges(axis)[at : at + 2] for axis, at in enumerate(cell)], axis=1)
