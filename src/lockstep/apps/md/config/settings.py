"""The keys of an MD run file. docs/reference/md.md describes them."""

import re
from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

from lockstep.apps.analysis import AnalysisSettings
from lockstep.apps.md.config.conditions import (
    AdaptiveDt,
    Barostat,
    Count,
    Force,
    Group,
    Minimize,
    NotNegative,
    Point,
    Positive,
    Region,
    Stage,
    Stretch,
    Table,
    Thermostat,
    Velocity,
)

# Not tuple[Count, Count, Count]: msgspec 0.23 crashes on that in a union with a bounded number.
Triple = Annotated[tuple[Count, ...], Meta(min_length=3, max_length=3)]


class Lattice(Table, frozen=True, kw_only=True):
    kind: Literal["fcc", "bcc", "sc", "diamond", "hcp"] = "fcc"
    cells: Count | Triple
    density: Positive | None = None
    constant: Positive | None = None
    fractions: Annotated[tuple[Positive, ...], Meta(min_length=1)] = (1.0,)
    # These stay out of a run's identity unless they are given, so that earlier runs resume.
    c_over_a: Positive | UnsetType = UNSET
    basis_types: tuple[Count, ...] | UnsetType = UNSET
    regions: Annotated[tuple[Region, ...], Meta(min_length=1)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if (self.density is None) == (self.constant is None):
            raise ValueError("Give either density or constant")
        if self.c_over_a is not UNSET and self.kind != "hcp":
            raise ValueError("Only an hcp lattice has a c_over_a")
        if self.basis_types is not UNSET and len(self.fractions) > 1:
            raise ValueError("Give either fractions or basis_types")


class Pair(Table, frozen=True, kw_only=True):
    types: tuple[Count, Count]
    epsilon: NotNegative
    sigma: NotNegative
    cutoff: Positive | None = None


class LennardJones(Table, frozen=True, kw_only=True):
    epsilon: NotNegative | tuple[NotNegative, ...] | None = None
    sigma: NotNegative | tuple[NotNegative, ...] | None = None
    mix: Literal["geometric", "arithmetic"] = "geometric"
    pairs: tuple[Pair, ...] = ()

    @property
    def has_coefficients(self) -> bool:
        return self.epsilon is not None or self.sigma is not None or bool(self.pairs)


class Settings(Table, frozen=True, kw_only=True):
    steps: Count | None = None
    timesteps_per_step: Count = 1
    keep_every: Annotated[int, Meta(ge=0, le=2**40)] = 0
    keep_on_request: Annotated[int, Meta(ge=0, le=1000)] = 0
    keep_last: bool = True
    units: Literal["lj", "metal"] | None = None
    dt: Positive | None = None
    cutoff: Positive | None = None
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 1
    grid: Triple | None = None
    domains: Annotated[int, Meta(ge=1, le=2**22)] | None = None

    input: str | None = None
    frame: int = -1
    atom_style: Literal["atomic", "charge", "bond", "angle", "molecular", "full"] | None = None
    velocity_units: Literal["angstrom/ps", "angstrom/fs", "ase"] | None = None
    lattice: Lattice | None = None
    boundary: str | None = None
    keep_counting: bool | None = None
    masses: tuple[Positive, ...] | None = None
    type_names: tuple[str, ...] | None = None
    initial_temperature: NotNegative | None = None

    lj: LennardJones | None = None
    eam: str | Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    force: str | None = None
    potential: dict[str, Any] | None = None
    pair_style: str | None = None
    pair_coeff: str | tuple[str, ...] | None = None
    pair_modify: str | None = None
    vectorised: bool | None = None
    precision: Literal["double", "mixed"] | None = None
    """Mixed makes many-body forces up to twice as fast. It is off, since they then err by 1e-6.

    Turn it on where only the potential's own error matters. See journal/md-mixed-precision.md.
    """

    # These are those of a `Stage`.
    groups: dict[str, Group] | None = None
    velocities: tuple[Velocity, ...] | None = None
    forces: tuple[Force, ...] | None = None
    integrate: tuple[str, ...] | None = None
    freeze: tuple[str, ...] | None = None
    move: dict[str, Point] | None = None
    thermostat: Thermostat | tuple[Thermostat, ...] | None = None
    barostat: Barostat | None = None
    deform: dict[Literal["x", "y", "z"], Stretch] | None = None
    adaptive_dt: AdaptiveDt | None = None
    minimize: Minimize | None = None
    stages: tuple[Stage, ...] = ()

    pressure_tensor: bool = False
    analysis: AnalysisSettings = msgspec.field(default_factory=AnalysisSettings)

    def __post_init__(self) -> None:
        if (self.input is None) == (self.lattice is None):
            raise ValueError("Give either input or a [lattice]")
        potentials = (self.lj, self.eam, self.force, self.potential, self.pair_style)
        if sum(each is not None for each in potentials) > 1:
            raise ValueError("Give only one of [lj], eam, force, [potential] and pair_style")
        if self.pair_style is None and (self.pair_coeff or self.pair_modify):
            raise ValueError("pair_coeff and pair_modify need a pair_style")
        if self.pair_style is not None and not self.pair_coeff:
            raise ValueError("A pair_style needs pair_coeff")
        if self.boundary is not None and not re.fullmatch(r"(\s*[pfsm]){3}\s*", self.boundary):
            raise ValueError('The boundary needs p, f, s or m for each axis, as in "p p s"')
        if not self.all_stages:
            raise ValueError("Give steps, or some [[stages]]")

    @property
    def conditions(self) -> dict[str, Any]:
        """Those that are given outside the stages."""
        values = {key: getattr(self, key) for key in _CONDITIONS}
        return {key: value for key, value in values.items() if value is not None}

    @property
    def all_stages(self) -> tuple[Stage, ...]:
        """With `steps`, the keys outside the stages make the first one."""
        if self.steps is not None:
            return Stage(steps=self.steps, **self.conditions), *self.stages
        if stray := [key for key in self.conditions if key != "groups" and self.stages]:
            raise ValueError(f"Give {stray[0]} in the stages that are to have it")
        if not (self.groups and self.stages):
            return self.stages
        first, *later = self.stages
        if twice := self.groups.keys() & (first.groups or {}).keys():
            raise ValueError(f"The group {min(twice)} is defined twice before the first timestep")
        return msgspec.structs.replace(first, groups=self.groups | (first.groups or {})), *later


_CONDITIONS = Stage.__struct_fields__[Stage.__struct_fields__.index("groups") :]
