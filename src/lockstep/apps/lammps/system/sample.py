"""What the analysis's default distances follow from."""

from typing import Any

from msgspec import Struct, structs

from lockstep.apps.analysis.measures import shells
from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.system import atoms

_SHORT_RANGE = {"lj": 2.5, "metal": 5.0, "real": 5.0}
_SPACINGS = 2.3  # The same range in other units, in mean distances between atoms.


class Sample(Struct, frozen=True):
    """A system as it first runs."""

    box: atoms.Box
    masses: tuple[float, ...]
    units: str
    dt: float
    gap: float | None  # Behind the first shell of neighbours.
    bonded_types: tuple[int, ...] = ()

    @classmethod
    def read(cls, lammps: Any, is_analysed: bool) -> "Sample":
        """All ranks call it together."""
        units, dt = lammps.extract_global("units"), lammps.extract_global("dt")
        box = atoms.read_box(lammps)
        gap = _find_gap(lammps, box) if is_analysed and units != "lj" else None
        bonded = ranks.reduce(set.union, {*atoms.read_bonded_types(lammps)})
        masses = atoms.read_masses(lammps)
        return ranks.broadcast(cls(box, masses, units, dt, gap, tuple(sorted(bonded))))

    @property
    def outer_shells(self) -> float:
        """An atom at a defect or a surface finds its nearest twelve within this, if it is known."""
        return 2 * (self.gap or 0)

    def short_range(self, count: int, neighbour_distance: float | None = None) -> float:
        """What the analysis takes for the cutoff, with so many atoms in the box."""
        spacing = self.box.spacing(count)
        scaled = 5 / 3 * neighbour_distance if neighbour_distance else _SPACINGS * spacing
        return float(_SHORT_RANGE.get(self.units) or scaled)


def _find_gap(lammps: Any, box: atoms.Box) -> float | None:
    """Each rank measures its own atoms. Only rank 0 learns the gap."""
    positions = atoms.read(lammps, "x")
    offered = shells.centres_among(atoms.read(lammps, "id"), positions)
    _, centres = ranks.broadcast(ranks.reduce(shells.first_centres, offered))
    own = shells.nearest_distances(centres, positions, box.prism, box.imaged)
    distances = ranks.reduce(shells.nearer, own)
    return None if ranks.number() else shells.gap_among(distances)


Counted = tuple[Sample, int]
"""With the number of atoms in its box."""


class Succession(Struct):
    """Samples each system that follows a `clear`, and a first one that is too large to rehearse."""

    latest: Counted | None = None
    kinds: atoms.Kinds | None = None  # Of the system that ran last.
    is_due: bool = False
    is_provisional: bool = False  # The sample is of a `minimize` or `run 0` before the first run.

    def note_command(self, name: str, lammps: Any) -> None:
        if name == "clear":
            self.is_due = self.kinds is not None
        elif name == "read_restart" and repr(atoms.read_kinds(lammps)) == repr(self.kinds):
            self.is_due = False  # The same material goes on.

    def note_run(self, lammps: Any, is_preparing: bool, is_dynamics: bool, is_large: bool) -> None:
        """A unit cell that is relaxed and then replicated is sampled again."""
        self.is_due |= is_large and self.latest is None
        self.is_provisional |= is_preparing and not is_dynamics and (self.is_due or not self.kinds)
        self.kinds, count = atoms.read_kinds(lammps), lammps.get_natoms()
        has_grown = is_preparing and self.latest is not None and count > self.latest[1]
        if (self.is_due or has_grown) and not atoms.obstacle_to_analysis(lammps):
            self.latest, self.is_due = (Sample.read(lammps, True), count), False

    def note_first_run(self, lammps: Any, rehearsed: Counted) -> None:
        """The preparation may have moved the first shell. The box stays, and so do pictures."""
        was_provisional, self.is_provisional = self.is_provisional, False
        if was_provisional and not atoms.obstacle_to_analysis(lammps):
            sample, count = self.latest or rehearsed
            if (gap := Sample.read(lammps, True).gap) not in (None, sample.gap):
                self.latest = structs.replace(sample, gap=gap), count
