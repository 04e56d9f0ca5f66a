"""What the simulation saves and the analysis reads: the blocks of a piece, and the system.

A piece holds the `n` atoms of one partition (`n` may be 0), in no particular order:

| Block        | dtype   | Shape  | Meaning                                                       |
|--------------|---------|--------|---------------------------------------------------------------|
| `ids`        | int64   | (n,)   | As in the input: unique, perhaps sparse                       |
| `types`      | int32   | (n,)   | From 1; `System.masses[type - 1]`                             |
| `positions`  | float64 | (n, 3) | If upright, inside `System.bounds(partition)`                 |
| `velocities` | float64 | (n, 3) | At the same instant as the positions                          |
| `images`     | int32   | (n, 3) | Unwrapped position = position + `Prism.shifts(images)`        |
| `forces`     | float64 | (n, 3) | At these positions; absent in the initial state and in 0.2.0  |
| `energies`   | float64 | (n,)   | Each atom's share of the potential energy                     |
| `virials`    | float64 | (n, 6) | Each atom's share of the virial `TENSOR`, if something asks   |
| `sums`       | float64 | (4,)   | Totals over these atoms, indexed by `Sum`                     |
| `groups`     | int32   | (n,)   | A bit for each of `Stage.groups`; absent if there are none    |
| `box`        | float64 | (16,)  | A `box.Box`; absent if the run file has no use for it         |
| `virial`     | float64 | (6,)   | Its sum over partitions is the `TENSOR`; absent as `box` is   |
| `variables`  | float64 | (k,)   | Those of `couplings`; absent in a stage that needs none       |
| `dense`      | float64 | (1,)   | How many atoms lie beyond an EAM table, if an observer asks   |
| `starts`     | float64 | (m, 4) | Id and unwrapped position of the atoms that began here        |

Some systems also have `masses`, `charges`, an `extrapolation_grade` (float64) and `molecules`
(int64), one for each atom. `bonded_to` has a row of ids for each, filled up with -1. Either atom
of a bond, or both, lists it.

`starts` never changes. It is in step 0 if displacements are measured, and in every step if the run
also has `keep_every`, so that a branch can go on with them.

If strain or vacancies are measured, the step with the first timesteps also has the state before
them: a `first_box`, and `first atoms` with the columns of `starts`, unless those serve.
If a script has renumbered them within that step, it also has their present ids.
The toolkit saves those two unlisted, and its atoms are a pair of ids and unwrapped positions.

Pieces of earlier releases have a block `plan`, `domain` or `domains`, and perhaps a fifth sum.
Those are not read.

Where a piece has a `box`, its `System` is `Box.enclosing`. A cell may be narrower than the cutoff.
"""

import math
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep.apps.atoms.history import History
from lockstep.apps.atoms.prism import UPRIGHT, Prism
from lockstep.apps.atoms.prism import Vector as Vector

ID_MAX = 2**53 - 1  # A double holds each id exactly.

IDS = "ids"
TYPES = "types"
POSITIONS = "positions"
VELOCITIES = "velocities"
IMAGES = "images"
FORCES = "forces"
ENERGIES = "energies"
NET_FORCES = "net forces"
"""With what a script's fixes do to `FORCES`, in whose place the analysis takes them."""
VIRIALS = "virials"
MASSES = "masses"
CHARGES = "charges"
MOLECULES = "molecules"
BONDED_TO = "bonded_to"
STARTS = "starts"
FIRST_ATOMS = "first atoms"
FIRST_BOX = "first box"
FIRST_IDS_NOW = "first atoms' present ids"
SUMS = "sums"
GROUPS = "groups"
BOX = "box"
VIRIAL = "virial"
VARIABLES = "variables"
DENSE = "dense"
GRADES = "extrapolation_grade"

TENSOR = {"xx": (0, 0), "yy": (1, 1), "zz": (2, 2), "xy": (0, 1), "xz": (0, 2), "yz": (1, 2)}

BYTES_PER_ATOM = 104
_BEYOND = 1e15

Dividers = tuple[tuple[float, ...], ...]


def periodic_axes(boundary: str) -> tuple[bool, bool, bool]:
    x, y, z = (letter == "p" for letter in boundary)
    return x, y, z


def first_box(
    prism: Prism, periodic: tuple[bool, ...], timestep: int, history: History | None
) -> NDArray[np.float64]:
    """Rows of three: the prism, the timestep between zeros, the periodic axes and any history.

    Before 0.10.0 it ended with the timestep, and its atoms may have been wrapped.
    """
    rows: list[Any] = [*prism, (0, timestep, 0), periodic]
    if history:
        rows += [history.flips, (history.reboxings, history.loose_changes, history.reimagings)]
    return np.array(rows, float)


def prism_in(box: NDArray[np.float64]) -> Prism:
    return Prism._make(map(tuple, box[:3].tolist()))


def periodic_in(box: NDArray[np.float64]) -> tuple[bool, ...] | None:
    return tuple(map(bool, box[4])) if len(box) > 4 else None


def history_in(box: NDArray[np.float64]) -> History | None:
    if len(box) < 7:
        return None
    flips, counts = box[5:7].astype(int).tolist()
    return History(tuple(flips), *counts)


class Sum(IntEnum):
    ATOMS = 0
    POTENTIAL = 1
    KINETIC = 2
    VIRIAL = 3  # The sum of r . f over pairs, in energy units.


@dataclass(frozen=True, kw_only=True)
class System:
    """What stays the same during a run, with the box of its start or of one step."""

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
    """0 for a dump that does not tell it."""
    timesteps_per_step: int
    boundary: str = "ppp"
    """LAMMPS's letter for each axis: p is periodic, and f, s and m are open."""
    tilts: Vector = UPRIGHT
    """xy, xz and yz, as in `Prism`. The cells are tilted with the box."""
    dimensions: int = 3
    """With two, all atoms lie at z = 0, and the grid has one layer."""
    bonded_types: tuple[int, ...] = ()
    """Those that have bonds, which pictures then show."""
    clearance: Vector | None = None
    """Between a face that follows the atoms and the outermost one, if the input has its own."""
    dividers: Dividers = ()
    """Unless the cells are equal: where they meet along each axis, in shares of its length."""
    gridded: tuple[Vector, Vector] | None = None
    """The origin and lengths that the cells divide, if the outermost reach further."""
    faces: tuple[Vector, Vector] | None = None
    """The origin and lengths of the true box, if this one has been widened to hold all cells."""
    history: History | None = field(default_factory=History)
    """`None` for a dump and for the user's own code, which tell none."""
    is_triclinic: bool = False
    """As LAMMPS has it, even if it is upright now. Without a history, it may then have flipped."""

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update({"history": None} | state)  # Before 0.9.2, none was told.

    @property
    def prism(self) -> Prism:
        return Prism(self.origin, self.lengths, self.tilts)

    @property
    def true_box(self) -> Prism:
        """The box that a user sees, as LAMMPS has it."""
        return Prism(*self.faces, self.tilts) if self.faces else self.prism

    @property
    def sides(self) -> tuple[float, ...]:
        """The lengths along which the atoms lie."""
        return self.lengths[: self.dimensions]

    @property
    def periodic(self) -> tuple[bool, bool, bool]:
        return periodic_axes(self.boundary)

    @property
    def imaged(self) -> tuple[bool, bool, bool]:
        """The axes along which atoms have images. LAMMPS calls z periodic in two dimensions."""
        x, y, z = self.periodic
        return x, y, z and self.dimensions == 3

    @property
    def spacing(self) -> float:
        """The mean distance between atoms, with so few digits that every machine has the same."""
        return float(f"{(self.volume / max(self.atoms, 1)) ** (1 / self.dimensions):.6g}")

    @property
    def volume(self) -> float:
        """In two dimensions, the area."""
        return math.prod(self.sides)

    def timestep(self, step: int) -> int:
        """How many timesteps lie between the input and the snapshot of a step."""
        return (step + 1) * self.timesteps_per_step

    def edges(self, axis: int, count: int = 0) -> NDArray[np.float64]:
        """Where the cells, or `count` equal parts, begin along an axis, and where the last ends."""
        origin, lengths = self.gridded or (self.origin, self.lengths)
        shares = np.arange((parts := count or self.grid.shape[axis]) + 1) / parts
        if self.dividers and not count:
            shares[1:-1] = self.dividers[axis]
        edges = origin[axis] + lengths[axis] * shares
        edges[0], edges[-1] = self.origin[axis], self.origin[axis] + self.lengths[axis]
        return edges

    def bounds(self, partition: int) -> NDArray[np.float64]:
        """A partition's cell, with shape (2, 3): the low corner and the high corner."""
        cell = self.grid.cell(partition)
        return np.stack([self.edges(axis)[at : at + 2] for axis, at in enumerate(cell)], axis=1)

    def partitions_of(self, positions: NDArray[np.float64]) -> NDArray[np.intp]:
        """Whose cells they lie in. The outermost cells take all that lies beyond them."""
        upright = self.prism.upright(positions)
        cells = [self.edges(at)[1:-1].searchsorted(upright[:, at], "right") for at in range(3)]
        return np.asarray(np.ravel_multi_index(cells, self.grid.shape))

    def opened(self, boxes: NDArray[np.float64]) -> NDArray[np.float64]:
        """Rows that begin with two corners, with those on an open face moved beyond all atoms."""
        boxes = np.array(boxes)
        for axis in np.flatnonzero(np.logical_not(self.periodic)).tolist():
            low, high = self.edges(axis, 1)
            boxes[boxes[:, axis] <= low, axis] = -_BEYOND
            boxes[boxes[:, 3 + axis] >= high, 3 + axis] = _BEYOND
        return boxes

    @property
    def periods(self) -> NDArray[np.float64]:
        """The lengths, but along an open axis so long that no atom has an image in reach."""
        return np.where(self.periodic, self.lengths, 2 * _BEYOND)
