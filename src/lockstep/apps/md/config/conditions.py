"""The keys that say what is done to the atoms in a stage.

docs/reference/physics.md describes them.
"""

import itertools
from typing import Annotated, Literal

import msgspec
import numpy as np
from msgspec import UNSET, Meta, UnsetType

from lockstep.apps.kernels import elementary

Positive = Annotated[float, Meta(gt=0, le=1e100)]
NotNegative = Annotated[float, Meta(ge=0, le=1e100)]
Finite = Annotated[float, Meta(ge=-1e100, le=1e100)]
Count = Annotated[int, Meta(ge=1, le=2**40)]
Point = Annotated[tuple[Finite, ...], Meta(min_length=3, max_length=3)]
Interval = Annotated[tuple[float, ...], Meta(min_length=2, max_length=2)]

CHAIN_MAX = 10
ALL = "all"
_NEVER = 1e100


class Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Sparse(Table, frozen=True, kw_only=True, omit_defaults=True):
    """A run's identity has only the keys that are given, so a later release can add more."""


class Axes(Sparse, frozen=True, kw_only=True):
    x: Finite | None = None
    y: Finite | None = None
    z: Finite | None = None

    @property
    def given(self) -> dict[int, float]:
        return {at: each for at, each in enumerate((self.x, self.y, self.z)) if each is not None}


class Region(Sparse, frozen=True, kw_only=True):
    x: Interval | None = None
    y: Interval | None = None
    z: Interval | None = None
    centre: Point | None = None
    radius: Positive | None = None
    axis: Literal["x", "y", "z"] | None = None
    outside: bool = False

    def __post_init__(self) -> None:
        if (self.centre is None) != (self.radius is None) or (self.axis and not self.radius):
            raise ValueError("A sphere or a cylinder needs both centre and radius")
        if any(each and not each[0] <= each[1] for each in (self.x, self.y, self.z)):
            raise ValueError("An interval must be [low, high]")


class Group(Region, frozen=True, kw_only=True):
    types: tuple[Count, ...] | None = None
    ids: tuple[tuple[int, int], ...] | None = None
    any_of: tuple[str, ...] = ()
    all_of: tuple[str, ...] = ()
    without: tuple[str, ...] = ()


class Velocity(Sparse, frozen=True, kw_only=True):
    group: str = ALL
    set: Axes | None = None
    add: Axes | None = None
    temperature: NotNegative | None = None
    scale_to: NotNegative | None = None

    def __post_init__(self) -> None:
        _require_one(self, "set", "add", "temperature", "scale_to")


class Force(Sparse, frozen=True, kw_only=True):
    group: str = ALL
    set: Axes | None = None
    add: Axes | None = None

    def __post_init__(self) -> None:
        _require_one(self, "set", "add")


class Thermostat(Table, frozen=True, kw_only=True):
    kind: Literal["langevin", "csvr", "nose-hoover", "berendsen", "rescale"] = "langevin"
    temperature: NotNegative | Annotated[tuple[tuple[int, NotNegative], ...], Meta(min_length=1)]
    damping: Positive = _NEVER
    # These stay out of a run's identity unless they are given, so that earlier runs resume.
    group: str | UnsetType = UNSET
    final_temperature: NotNegative | UnsetType = UNSET
    chain: Annotated[int, Meta(ge=1, le=CHAIN_MAX)] | UnsetType = UNSET
    loops: Annotated[int, Meta(ge=1, le=100)] | UnsetType = UNSET
    drag: NotNegative | UnsetType = UNSET
    keep_state: bool | UnsetType = UNSET
    every: Count | UnsetType = UNSET
    offset: int | UnsetType = UNSET
    window: NotNegative | UnsetType = UNSET
    fraction: Annotated[float, Meta(gt=0, le=1)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if (self.kind == "rescale") != (self.damping == _NEVER):
            raise ValueError("Every kind of thermostat but rescale needs a damping")
        if self.kind != "rescale" and {self.every, self.offset, self.window, self.fraction} != {
            UNSET
        }:
            raise ValueError("Only a rescale thermostat has every, offset, window and fraction")
        points = self.temperature if isinstance(self.temperature, tuple) else ()
        if any(later[0] <= earlier[0] for earlier, later in itertools.pairwise(points)):
            raise ValueError("The timesteps of a temperature schedule must rise")
        if points and self.final_temperature is not UNSET:
            raise ValueError("Give either a temperature schedule or final_temperature")
        if self.kind == "nose-hoover":
            if 0 in (self.temperature, self.final_temperature, *(each[1] for each in points)):
                raise ValueError("A Nose-Hoover thermostat needs a temperature above zero")
        elif {self.chain, self.loops, self.drag, self.keep_state} != {UNSET}:
            raise ValueError("Only a Nose-Hoover thermostat has chain, loops, drag and keep_state")

    @property
    def acts_on(self) -> str:
        return ALL if self.group is UNSET else self.group

    def temperature_at(self, timestep: int, of: int) -> float:
        """So many timesteps into a stage `of` so many."""
        if isinstance(self.temperature, tuple):
            timesteps, temperatures = zip(*self.temperature, strict=True)
            return float(np.interp(timestep, timesteps, temperatures))
        if self.final_temperature is UNSET:
            return self.temperature
        return self.temperature + timestep / of * (self.final_temperature - self.temperature)


class Barostat(Sparse, frozen=True, kw_only=True):
    pressure: Finite | Axes
    final_pressure: Finite | Axes | None = None
    damping: Positive | Axes
    couple: Literal["xyz", "xy", "yz", "xz", "none"] | None = None
    group: str = ALL
    chain: Annotated[int, Meta(ge=0, le=CHAIN_MAX)] = 3
    loops: Annotated[int, Meta(ge=1, le=100)] = 1
    mtk: bool = True
    drag: NotNegative = 0.0
    keep_state: bool = False

    def __post_init__(self) -> None:
        terms = self.terms
        if not terms or min(damping for _, _, damping in terms.values()) <= 0:
            raise ValueError("A barostat needs a pressure and a positive damping for some axis")
        if len({terms.get(axis) for axis in self.coupled}) > 1 or {*self.coupled} - {*terms}:
            raise ValueError("Coupled axes all need the same pressures and damping")

    @property
    def terms(self) -> dict[int, tuple[float, float, float]]:
        """For each axis that it acts on: the first and the last pressure, and the damping."""
        axes = self.pressure.given if isinstance(self.pressure, Axes) else range(3)
        final = self.pressure if self.final_pressure is None else self.final_pressure
        first, last, damping = (
            each.given if isinstance(each, Axes) else dict.fromkeys(axes, each)
            for each in (self.pressure, final, self.damping)
        )
        if not first.keys() == last.keys() == damping.keys():
            raise ValueError("The pressures and the damping of a barostat must name the same axes")
        return {axis: (first[axis], last[axis], damping[axis]) for axis in axes}

    @property
    def coupled(self) -> list[int]:
        couple = self.couple or ("none" if isinstance(self.pressure, Axes) else "xyz")
        return [axis for axis, name in enumerate("xyz") if name in couple]


class Stretch(Sparse, frozen=True, kw_only=True):
    rate: Finite | None = None
    true_rate: Finite | None = None
    velocity: Finite | None = None
    scale: Positive | None = None
    length: Positive | None = None

    def __post_init__(self) -> None:
        _require_one(self, "rate", "true_rate", "velocity", "scale", "length")

    def length_after(self, first: float, done: int, timesteps: int, dt: float) -> float:
        """When so many of its stage's `timesteps` are `done`."""
        if self.true_rate is not None:
            return first * float(elementary.exp(self.true_rate * done * dt))
        if last := self.length or first * (self.scale or 0):
            return first + (last - first) * done / timesteps
        return first + (self.velocity or first * (self.rate or 0)) * done * dt


class AdaptiveDt(Sparse, frozen=True, kw_only=True):
    move: Positive
    energy: Positive | None = None
    min: NotNegative | None = None
    max: Positive | None = None
    every: Count = 1
    offset: int = 0
    before_rescaling: bool = False
    first_forces: Annotated[int, Meta(ge=0)] | None = None
    group: str = ALL

    def __post_init__(self) -> None:
        if self.min and self.max and self.min > self.max:
            raise ValueError("The min must not be above the max")


class Minimize(Sparse, frozen=True, kw_only=True):
    force_tolerance: NotNegative


class Stage(Sparse, frozen=True, kw_only=True):
    name: str | None = None
    steps: Count | None = None
    timesteps: Count | None = None
    timesteps_per_step: Count | None = None
    dt: Positive | None = None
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

    def __post_init__(self) -> None:
        _require_one(self, "steps", "timesteps")
        if self.barostat and self.barostat.terms.keys() & self.stretches.keys():
            raise ValueError("An axis cannot have both a barostat and deform")
        if self.adaptive_dt and self.deform:
            raise ValueError("Give either adaptive_dt or deform")
        others = ("velocities", "move", "thermostat", "barostat", "deform", "adaptive_dt")
        if self.minimize and (given := [key for key in others if getattr(self, key)]):
            raise ValueError(f"Give either minimize or {given[0]}")

    @property
    def thermostats(self) -> tuple[Thermostat, ...]:
        given = self.thermostat or ()
        return given if isinstance(given, tuple) else (given,)

    @property
    def hottest(self) -> float:
        """The highest temperature that it names."""
        named = [each.temperature or each.scale_to or 0.0 for each in self.velocities or ()]
        for each in self.thermostats:
            given = each.temperature
            named += [at[1] for at in given] if isinstance(given, tuple) else [given]
            named.append(each.final_temperature or 0.0)
        return max(named, default=0.0)

    @property
    def stretches(self) -> dict[int, Stretch]:
        return {"xyz".index(name): each for name, each in (self.deform or {}).items()}

    @property
    def changing_axes(self) -> list[int]:
        return [*self.stretches, *(self.barostat.terms if self.barostat else ())]

    @property
    def has_ramp(self) -> bool:
        """Whether what it does depends on how long it is."""
        return (
            self.minimize is not None
            or any(each.final_temperature is not UNSET for each in self.thermostats)
            or any(each.scale or each.length for each in self.stretches.values())
            or (self.barostat is not None and self.barostat.final_pressure is not None)
        )


def _require_one(table: Table, *keys: str) -> None:
    if sum(getattr(table, key) is not None for key in keys) != 1:
        raise ValueError(f"Give exactly one of {', '.join(keys[:-1])} and {keys[-1]}")
