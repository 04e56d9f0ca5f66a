"""When each stage of a run begins and ends, in steps, timesteps and time."""

import bisect
import functools
import hashlib
import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from lockstep import ProgramError
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.md.config import conditions
from lockstep.apps.md.config.conditions import ALL, Thermostat

GROUPS_MAX = 31
_DIGITS = 12  # An identity has little room, and a run may have hundreds of stages.


@dataclass(frozen=True, kw_only=True)
class Stage:
    keys: conditions.Stage
    number: int
    """From 1."""
    first_step: int
    first_timestep: int
    first_time: float
    timesteps_per_step: int
    dt: float
    groups: tuple[str, ...]
    """All that exist by now. An atom's mask has a bit for each."""

    @functools.cached_property
    def timesteps(self) -> int:
        return self.keys.timesteps or self.steps * self.timesteps_per_step

    @property
    def steps(self) -> int:
        return self.keys.steps or math.ceil(self.timesteps / self.timesteps_per_step)

    def timestep(self, step: int) -> int:
        """Where a step ends. The one before the first ends where the stage begins."""
        done = (step + 1 - self.first_step) * self.timesteps_per_step
        return self.first_timestep + min(done, self.keys.timesteps or done)

    def time(self, timestep: int) -> float:
        return self.first_time + (timestep - self.first_timestep) * self.dt

    def temperature(self, thermostat: Thermostat, timestep: int) -> float:
        return thermostat.temperature_at(timestep - self.first_timestep, self.timesteps)

    def bit(self, group: str) -> int:
        """Every atom is in a group without a bit."""
        if group != ALL and group not in self.groups:
            known = ", ".join((ALL, *self.groups))
            raise ProgramError(f"{self} names the group {group!r}, which is none of {known}")
        return 0 if group == ALL else 1 << self.groups.index(group)

    def __str__(self) -> str:
        return f"stage {self.number}" + (f" ({self.keys.name})" if self.keys.name else "")


def schedule(
    given: Sequence[conditions.Stage],
    system: System,
    groups: tuple[str, ...],
    timestep: int,
    time: float,
) -> list[Stage]:
    """The last three are those of the input."""
    stages: list[Stage] = []
    step = 0
    for number, keys in enumerate(given, 1):
        groups = tuple(dict.fromkeys([*groups, *(keys.groups or ())]))
        stage = Stage(
            keys=keys,
            number=number,
            first_step=step,
            first_timestep=timestep,
            first_time=time,
            timesteps_per_step=keys.timesteps_per_step or system.timesteps_per_step,
            dt=keys.dt or system.dt,
            groups=groups,
        )
        if ALL in groups or len(groups) > GROUPS_MAX:
            raise ProgramError(f"a run has at most {GROUPS_MAX} groups, and none is named {ALL!r}")
        for axis in keys.changing_axes:
            if not system.periodic[axis]:
                raise ProgramError(
                    f"{stage} has a barostat or deform along {'xyz'[axis]}, which is not periodic"
                )
        stages.append(stage)
        step, timestep = step + stage.steps, timestep + stage.timesteps
        time = stage.time(timestep)
    return stages


def place_of(stages: Sequence[Stage], step: int) -> int:
    """Which of them a step belongs to. The start belongs to the first."""
    return max(bisect.bisect(stages, step, key=lambda each: each.first_step) - 1, 0)


def identity(stages: Sequence[Stage]) -> dict[str, str]:
    """A stage may change until it has begun, and may then grow unless that alters its course."""
    entries = {}
    for stage in stages:
        values = msgspec.to_builtins(stage.keys)
        values.pop("name", None)
        if not stage.keys.has_ramp:
            values.pop("steps", None)
        digest = hashlib.sha256(msgspec.json.encode(values)).hexdigest()
        entries[f"stage from step {stage.first_step}"] = digest[:_DIGITS]
    return entries
