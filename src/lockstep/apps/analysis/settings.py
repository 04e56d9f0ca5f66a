"""The run file's `[analysis]` table."""

import functools
import itertools
import math
import re
from typing import Annotated, Any, Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec import Meta, Struct, field

import lockstep
from lockstep import ProgramError
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import ANGSTROM

Length = Annotated[float, Meta(gt=0, le=1e9)]
Number = Annotated[float, Meta(ge=-1e300, le=1e300)]
Point = tuple[Number, Number, Number]
Every = Annotated[int, Meta(ge=0)]
Pixels = Annotated[int, Meta(ge=1, le=8192)]
Elevation = Annotated[float, Meta(ge=-90, le=90)]
Zoom = Annotated[float, Meta(ge=0.01, le=1000)]
Step = Annotated[int, Meta(ge=0, le=2**40)]
Template = Literal[
    "fcc", "hcp", "bcc", "ico", "sc", "cubic_diamond", "hexagonal_diamond", "graphene"
]
Conditions = str | dict[str, Any]

_Value = TypeVar("_Value")
Schedule = Annotated[tuple[tuple[Step, _Value], ...], Meta(min_length=1)]

TOUCHING = 2.2
"""A partition must see every sphere that may touch its own: those within this many radii."""

FAR = 2.5
"""A g(r) that ends beyond this many neighbour distances has its own halo and tasks."""

_STRUCTURE_SPACINGS, _STRUCTURE_NEIGHBOURS = 1.8, 1.6
"""Either holds the second shell of hot diamond."""
_ROOM_CUTOFFS = 3
_ATOMIC_UNITS = ("metal", "real", "electron")
_GAS_SPACING_MAX = 1000  # In angstroms. In other units, sparser particles are no atoms.
_CROWD_MAX = 200  # Nor are more in a cube of the neighbour distance, as with metres under `lj`.
_RDF_SPACINGS = 2.5


class Usual(NamedTuple):
    """The lengths of atoms, which follow from the units."""

    neighbour: float
    radius: float
    shell_max: float
    """Holds the nearest 14 atoms of any solid or liquid, even of caesium."""


def usual_lengths(system: System) -> Usual | None:
    """`None` for grains, colloids and the like, whose size no unit tells."""
    usual = Usual(1.5, 0.5, 3.0)
    if angstrom := ANGSTROM.get(system.units):
        if system.units not in _ATOMIC_UNITS and system.spacing > _GAS_SPACING_MAX * angstrom:
            return None
        usual = Usual(3.2 * angstrom, 1.25 * angstrom, 9 * angstrom)
    shares = zip((usual.neighbour / side for side in system.sides), system.periodic, strict=False)
    crowd = max(system.atoms, 1) * math.prod(
        each if wraps else min(each, 1) for each, wraps in shares
    )
    return usual if crowd < _CROWD_MAX else None


class Slice(Struct, forbid_unknown_fields=True, frozen=True):
    normal: Point
    through: Point | None = None
    thickness: Length | None = None

    def __post_init__(self) -> None:
        if not 1e-100 < max(map(abs, self.normal)) < 1e100:
            raise ValueError("The normal has no direction")


class CameraSettings(Struct, forbid_unknown_fields=True, frozen=True):
    azimuth: Number | Schedule[Number] | None = None
    elevation: Elevation | Schedule[Elevation] | None = None
    field_of_view: Annotated[float, Meta(ge=0, le=90)] | None = None
    """In degrees; 0 gives a parallel projection."""
    zoom: Zoom | Schedule[Zoom] = 1.0
    look_at: Point | None = None

    def __post_init__(self) -> None:
        for points in self._schedules():
            if any(later[0] <= earlier[0] for earlier, later in itertools.pairwise(points)):
                raise ValueError("The steps of a camera's schedule must rise")

    @property
    def moves(self) -> bool:
        return bool(self._schedules())

    def angles(self, step: int, dimensions: int) -> list[float]:
        """The azimuth, the elevation and the field of view. A plane is seen from above."""
        given = (self.azimuth, self.elevation, self.field_of_view)
        usual = (30.0, 20.0, 25.0) if dimensions == 3 else (0.0, 90.0, 0.0)
        return [b if a is None else value_at(step, a) for a, b in zip(given, usual, strict=True)]

    def _schedules(self) -> list[Schedule[float]]:
        values = self.azimuth, self.elevation, self.zoom
        return [each for each in values if isinstance(each, tuple)]


def value_at(step: int, value: float | Schedule[float]) -> float:
    if not isinstance(value, tuple):
        return value
    steps, values = zip(*value, strict=True)
    return float(np.interp(step, steps, values))


class _LaterKeys(Struct, frozen=True, kw_only=True):
    """Stored pickles give a struct's fields by position, and keywords come after all of those."""

    bond_radius: Annotated[float, Meta(ge=0, le=1e9)] | None = None
    line_radius: Annotated[float, Meta(ge=0, le=1e9)] | None = None


class ViewSettings(_LaterKeys, forbid_unknown_fields=True, frozen=True):
    frame_every: Every = 1
    width: Pixels = 640
    height: Pixels = 480
    samples: Literal[1, 2, 4, 8] = 4
    camera: CameraSettings = field(default_factory=CameraSettings)
    radius: Length | list[Length] | None = None
    occlusion_distance: Length | None = None
    colour: str | None = None
    colour_map: str | Annotated[list[str], Meta(min_length=2)] | None = None
    colour_range: tuple[Number, Number] | None = None
    type_colours: list[str] | None = None
    background: str = "white"
    outline: bool = True
    fog: Annotated[float, Meta(ge=0, le=1)] = 0.15
    legend: bool = True

    show: Conditions = field(default_factory=dict)
    hide: Conditions = field(default_factory=dict)
    dump_every: Every = 0
    dump_columns: Annotated[list[str], Meta(min_length=1, max_length=256)] | None = None
    dump_format: Literal["text", "binary"] = "text"


class AnalysisSettings(ViewSettings, forbid_unknown_fields=True, frozen=True):
    views: Annotated[dict[str, dict[str, Any]], Meta(max_length=64)] = field(default_factory=dict)

    rdf_bins: Annotated[int, Meta(ge=0, le=100_000)] = 100
    rdf_distance: Length | None = None
    clusters: bool = True
    neighbour_distance: Length | None = None
    msd: bool = True
    structures: bool = False
    structure_distance: Length | None = None
    centrosymmetry_neighbours: Annotated[int, Meta(ge=2, le=32, multiple_of=2)] | None = None

    measure: str | list[str] = field(default_factory=list)
    total: str | list[str] = field(default_factory=list)
    reach: Annotated[float, Meta(ge=0, le=1e9)] | None = None
    longest_bond: Length | None = None

    partial_rdf: bool = False
    templates: bool | Annotated[list[Template], Meta(min_length=1)] = False
    rmsd_max: Annotated[float, Meta(gt=0, le=1)] = 0.1
    grains: bool = False
    grain_angle: Annotated[float, Meta(ge=0.01, le=20)] = 2.0
    grain_atoms_min: Annotated[int, Meta(ge=2, le=2**40)] = 100
    dislocations: Literal["", "fcc", "hcp", "bcc", "cubic_diamond", "hexagonal_diamond"] = ""
    surface: bool = False
    probe_radius: Length | None = None
    strain: bool = False
    strain_distance: Length | None = None
    vacancies: bool = False
    reference: Step | None = None
    every: dict[str, Annotated[int, Meta(ge=1)]] = field(default_factory=dict)

    @property
    def has_reference(self) -> bool:
        return self.strain or self.vacancies


def settings_of_views(settings: AnalysisSettings) -> dict[str, AnalysisSettings]:
    """By name. The table's own view, which has none, leaves the frames to any others."""
    replace = msgspec.structs.replace
    views = {"": replace(settings, frame_every=0) if settings.views else settings}
    for name, table in settings.views.items():
        if not re.fullmatch(r"\w[\w-]{0,63}", name):
            raise ProgramError(f"a view's name has letters, digits, '_' and '-', not {name!r}")
        try:
            given = lockstep.read_settings(table, ViewSettings)
        except ProgramError as error:
            raise in_view(name, error) from None
        own: dict[str, Any] = {"dump_every": 0}
        own |= {"colour_range": None} if "colour" in table else {}
        own |= {key: getattr(given, key) for key in table}
        camera = {key: getattr(given.camera, key) for key in table.get("camera", ())}
        views[name] = replace(settings, **own | {"camera": replace(settings.camera, **camera)})
    return views


def in_view(name: str, error: ProgramError) -> ProgramError:
    return ProgramError(f"in [analysis.views.{name}]: {error}") if name else error


def is_due(every: int, step: int) -> bool:
    return every > 0 and step % every == 0


class Distances:
    """The settings' lengths. No default of a measurement depends on the box or the partitions."""

    def __init__(self, system: System, settings: AnalysisSettings) -> None:
        reduced, of_atoms = system.units == "lj", usual_lengths(system) or Usual(0, math.inf, 0)
        rdf_max = math.inf if of_atoms.neighbour else _RDF_SPACINGS * system.spacing
        # Pictures and users' functions get no periodic images, so an undivided axis has all atoms.
        is_divided = [count > 1 for count in system.grid.shape]
        divided = min(itertools.compress(system.lengths, is_divided), default=math.inf)
        # The halo takes any number of images. This limit only catches a slip of the pen.
        mean_side = system.volume ** (1 / system.dimensions)
        longest = max(mean_side, _ROOM_CUTOFFS * system.cutoff, of_atoms.shell_max)

        self._structure, self._shell_max = settings.structure_distance, of_atoms.shell_max
        _check("structure_distance", self._structure or 0, longest)

        self.rdf = settings.rdf_distance or min(system.cutoff, rdf_max)
        self.neighbour = settings.neighbour_distance or of_atoms.neighbour
        """0 if it is not known."""
        full = min(of_atoms.radius, system.cutoff / TOUCHING / 1.01)
        small = full * (0.6 if reduced else 0.3)  # It leaves a bond in sight.
        if not system.bonded_types and (settings.bond_radius or settings.longest_bond):
            raise ProgramError("analysis.bond_radius and longest_bond need atoms that have bonds")
        usual = 0.42 * small * bool(system.bonded_types)
        self.bond_radius = usual if settings.bond_radius is None else settings.bond_radius
        self.longest_bond = settings.longest_bond or system.cutoff
        _check("longest_bond", settings.longest_bond or 0, longest)
        radius = settings.radius or [
            small if self.bond_radius and kind + 1 in system.bonded_types else full
            for kind in range(len(system.masses))
        ]
        self.radii = radius if isinstance(radius, list) else [radius] * len(system.masses)
        if len(self.radii) != len(system.masses):
            raise ProgramError(
                f"analysis.radius lists {len(self.radii)} radii for {len(system.masses)} types"
            )
        self.occlusion = settings.occlusion_distance or system.cutoff
        self.reach = system.cutoff if settings.reach is None else settings.reach
        _check("reach", settings.reach or 0, divided)

        self.rdf_is_far = settings.rdf_bins > 0 and self.rdf > FAR * self.neighbour
        is_near = settings.rdf_bins and not self.rdf_is_far
        self.halo = max(self.rdf if is_near else 0, self.neighbour)
        _check("rdf_distance", self.rdf * bool(settings.rdf_bins), longest)
        _check("neighbour_distance", self.neighbour, longest)
        self.picture = max(self.occlusion, TOUCHING * max(self.radii))
        self.drawn = max(self.radii)
        """How far from an atom its ball and its sticks reach."""
        if self.bond_radius:
            self.drawn = max(self.drawn, self.longest_bond / 2 + self.bond_radius)
            self.picture = max(self.occlusion + self.longest_bond / 4, TOUCHING * self.drawn)
        if settings.line_radius and not settings.dislocations:
            raise ProgramError("analysis.line_radius needs dislocations")
        usual = full * bool(settings.dislocations)
        self.line_radius = usual if settings.line_radius is None else settings.line_radius
        self.line_stick = max(self.line_radius, full)
        """The longest of those that a dislocation is drawn with."""
        if self.line_radius:
            self.drawn = max(self.drawn, self.line_radius + self.line_stick / 2)
            self.picture = max(self.picture, self.occlusion + self.drawn, TOUCHING * self.drawn)
        _check("strain_distance", settings.strain_distance or 0, longest / 2)
        if settings.frame_every:
            _check("line_radius", settings.line_radius or 0, divided / TOUCHING / 1.5)
            _check("bond_radius", self.bond_radius, divided / TOUCHING)
            _check("occlusion_distance", settings.occlusion_distance or 0, divided)
            _check("radius", max(self.radii), divided / TOUCHING)

    def shell_max(self, neighbour: float) -> float:
        """How far an atom's nearest 14 can lie, in any dense part of the system."""
        return max(self._shell_max, _STRUCTURE_NEIGHBOURS * neighbour)

    def structure(self, system: System) -> tuple[float, float]:
        """How far to look for an atom's nearest neighbours in one step: at first, and at most."""
        by_density = _STRUCTURE_SPACINGS * system.spacing  # It is too long beside a vacuum.
        most = self._structure or max(by_density, self.shell_max(self.neighbour))
        return min(by_density, _STRUCTURE_NEIGHBOURS * self.neighbour or most, most), most

    def centrosymmetry(self, cutoff: float) -> float:
        return self._structure or max(cutoff, _STRUCTURE_NEIGHBOURS * self.neighbour)


@functools.lru_cache(maxsize=4)
def cell_widths(system: System) -> tuple[list[float], list[float]]:
    """From face to face, the narrowest and the widest. Those at an open boundary grow."""
    slants = enumerate(system.prism.slants)
    widths = [(np.diff(system.edges(axis)) / slant).tolist() for axis, slant in slants]
    return [*map(min, widths)], [*map(max, widths)]


def _check(key: str, value: float, limit: float) -> None:
    if value > limit:
        raise ProgramError(
            f"analysis.{key} is {value:g}, but the box's shortest side allows {limit:.6g}"
        )


def listed(names: str | list[str]) -> list[str]:
    return [names] if isinstance(names, str) else names
