"""The keys of an MD run file. docs/md.md describes them."""

import itertools
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from msgspec import UNSET, Meta, UnsetType

from lockstep.apps.md.analysis import AnalysisSettings

Positive = Annotated[float, Meta(gt=0, le=1e100)]
NotNegative = Annotated[float, Meta(ge=0, le=1e100)]
Count = Annotated[int, Meta(ge=1, le=2**40)]
# Not tuple[Count, Count, Count]: msgspec 0.23 crashes on that in a union with a bounded number.
Triple = Annotated[tuple[Count, ...], Meta(min_length=3, max_length=3)]


class _Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Lattice(_Table, frozen=True, kw_only=True):
    kind: Literal["fcc", "bcc", "sc", "diamond", "hcp"] = "fcc"
    cells: Count | Triple
    density: Positive | None = None
    constant: Positive | None = None
    fractions: Annotated[tuple[Positive, ...], Meta(min_length=1)] = (1.0,)
    # These stay out of a run's identity unless they are given, so that earlier runs resume.
    c_over_a: Positive | UnsetType = UNSET
    basis_types: tuple[Count, ...] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if (self.density is None) == (self.constant is None):
            raise ValueError("Give either density or constant")
        if self.c_over_a is not UNSET and self.kind != "hcp":
            raise ValueError("Only an hcp lattice has a c_over_a")
        if self.basis_types is not UNSET and len(self.fractions) > 1:
            raise ValueError("Give either fractions or basis_types")


class Pair(_Table, frozen=True, kw_only=True):
    types: tuple[Count, Count]
    epsilon: NotNegative
    sigma: NotNegative
    cutoff: Positive | None = None


class LennardJones(_Table, frozen=True, kw_only=True):
    epsilon: NotNegative | tuple[NotNegative, ...] | None = None
    sigma: NotNegative | tuple[NotNegative, ...] | None = None
    mix: Literal["geometric", "arithmetic"] = "geometric"
    pairs: tuple[Pair, ...] = ()


class Thermostat(_Table, frozen=True, kw_only=True):
    kind: Literal["langevin", "csvr"] = "langevin"
    temperature: NotNegative | Annotated[tuple[tuple[int, NotNegative], ...], Meta(min_length=1)]
    damping: Positive

    def __post_init__(self) -> None:
        points = self.temperature if isinstance(self.temperature, tuple) else ()
        if any(later[0] <= earlier[0] for earlier, later in itertools.pairwise(points)):
            raise ValueError("The timesteps of a temperature schedule must rise")

    def temperature_at(self, timestep: int) -> float:
        if not isinstance(self.temperature, tuple):
            return self.temperature
        timesteps, temperatures = zip(*self.temperature, strict=True)
        return float(np.interp(timestep, timesteps, temperatures))


class Settings(_Table, frozen=True, kw_only=True):
    steps: Count
    timesteps_per_step: Count = 1
    keep_every: Annotated[int, Meta(ge=0, le=2**40)] = 0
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
    thermostat: Thermostat | None = None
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
