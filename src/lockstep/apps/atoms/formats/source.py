"""What a lattice and a file have in common."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.atoms.formats.held import Held
from lockstep.apps.atoms.periodic_table import by_label
from lockstep.apps.atoms.snapshot import System, Vector
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels.kernel import Indices, Reals

TYPES_MAX = 1000
VELOCITY_UNITS = {
    "angstrom/ps": 1.0,
    "angstrom/fs": 1000.0,
    # ASE's unit of time makes an atomic mass unit times a squared velocity an electronvolt.
    "ase": UNITS["metal"].kinetic ** -0.5,
}


class Atoms(NamedTuple):
    """In the order and with the dtypes of a piece."""

    ids: NDArray[np.int64]
    types: Indices
    positions: Reals
    velocities: Reals
    images: Indices


@dataclass(kw_only=True)
class Source:
    origin: Vector
    lengths: Vector
    count: int
    types: int
    boundary: str = "ppp"
    clearance: Vector | None = None
    is_triclinic: bool = False  # Its tilts are zero, and an export says so.
    groups: tuple[str, ...] = ()
    timestep: int = 0
    time: float | None = 0.0
    """None if the input has a timestep and no time."""
    digest: str = ""
    """Of the file."""
    has_velocities: bool = False
    lacks_velocities: bool = False
    """Its writer always ends with them, so it has been cut off or edited."""
    has_fixed_atoms: bool = False
    """The file marks some, as ASE's `move_mask` does."""
    momenta: bool = False
    """The velocities are still to be divided by the masses, which the input may not know."""
    velocity_units_vary: bool = False
    """The format's writers disagree on the unit, so the run file must name it."""
    velocity_scale: float = 1.0
    units: str | None = None
    masses: dict[int, float] = field(default_factory=dict)
    type_names: dict[int, str] = field(default_factory=dict)
    numbered: bool = True
    """False if the input names its types without numbering them."""
    is_snapshot: bool = False
    held: Held | None = None
    starts_at: int | None = None
    """Where a branch's prepared file says how its parent's atoms began, if it goes on counting."""
    is_resumed: bool = False
    """The run has a saved step, so the numbers of its types are settled."""
    pair_style: str | None = None
    pair_coefficients: dict[tuple[int, int], list[float]] = field(default_factory=dict)

    def starts_of(self, ids: NDArray[np.int64]) -> Reals | None:
        """Where displacements count from, unless that is the input."""
        return None

    def name_types(self, names: Sequence[str]) -> None:
        """There may be more names than types, as when a dump has no atom of the last type."""
        if len(names) < self.types:
            raise ProgramError(f"type_names lists {len(names)} names for {self.types} types")
        before, new = self.type_names if self.numbered else {}, dict(enumerate(names, 1))
        # An earlier release may have let a run begin whose type took the name of an added one.
        added = [] if self.is_resumed else [new[kind] for kind in new.keys() - before.keys()]
        moved = [
            kind
            for kind, name in before.items()
            if name != new[kind]
            and (name in added or (name in names and new[kind] in before.values()))
        ]
        if moved:
            raise ProgramError(
                f"type {moved[0]} is {before[moved[0]]} in the input, but {new[moved[0]]} in "
                "type_names, which cannot change the numbers that the input gives its types"
            )
        for kind, name in new.items():
            was = by_label(before.get(kind, ""))
            if was and by_label(name) not in (None, was):
                self.masses.pop(kind, None)  # It was another element's.
        self.types, self.type_names = len(names), new

    def name_velocity_units(self, name: str | None, units: str) -> None:
        if name is not None:
            if units != "metal" or self.momenta:
                why = "ASE's momenta have their own" if self.momenta else "the run is in lj units"
                raise ProgramError(f"remove velocity_units from the run file: {why}")
            self.velocity_scale = VELOCITY_UNITS[name]
        elif units == "metal" and self.has_velocities and self.velocity_units_vary:
            raise ProgramError(
                "an XYZ file does not state the units of its velocities, so set velocity_units: "
                '"angstrom/fs" for GPUMD and QUIP, "angstrom/ps" for LAMMPS in metal '
                'units, or "ase"'
            )

    def census(self) -> Reals:
        """Roughly how many atoms lie in each cell of some even grid over the box."""
        return np.full((1, 1, 1), float(self.count))

    def atoms_of(self, system: System, partition: int) -> Atoms:
        raise NotImplementedError

    def groups_of(self, system: System, partition: int) -> Indices:
        """For each of those atoms, a bit for each of the `groups`."""
        raise NotImplementedError
