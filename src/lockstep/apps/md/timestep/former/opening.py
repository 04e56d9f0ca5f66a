"""Gives groups their members and their velocities, where a run or a stage begins."""

import math
import operator
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import GROUPS, IDS, POSITIONS, TYPES, VELOCITIES, System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import noise
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.config.conditions import ALL, Axes, Velocity
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate import groups
from lockstep.apps.md.timestep.former.integrator import freedoms

_MASS, _TWICE, _ATOMS = 3, 4, 5  # After the momentum.


def declare_thermal(
    step: lockstep.Step,
    system: System,
    piece: dict[str, Any],
    temperature: float,
    seed: int | None,
    bit: int = 0,
) -> Any:
    """A group's velocities at exactly a temperature: Gaussian ones, or without a seed its own."""
    masks = piece[GROUPS] if bit else None
    given = (piece[IDS], piece[TYPES], piece[VELOCITIES], masks)
    drawn, moments = _draw(system, *given, bit, seed)
    total = step.allreduce(operator.add, moments)
    return _settle(system, piece[VELOCITIES], masks, bit, drawn, total, temperature, seed)


class Opening:
    """What happens once, before a stage's first timestep."""

    def __init__(self, system: System, stage: Stage, seed: int) -> None:
        self._system, self._stage, self._seed = system, stage, seed
        self._roles = groups.Roles(stage)
        self._assign = lockstep.task(self.assign)

    def declare(self, step: lockstep.Step, piece: dict[str, Any]) -> None:
        stage, keys = self._stage, self._stage.keys
        if stage.groups or len(keys.thermostats) > 1:
            piece[GROUPS] = self._assign(
                piece.get(GROUPS), *map(piece.get, (IDS, TYPES, POSITIONS))
            )
        held = (ALL,) if keys.minimize else keys.freeze or ()
        changes = [*(keys.velocities or ())]
        changes += [Velocity(group=name, set=Axes(x=0, y=0, z=0)) for name in held]
        for number, change in enumerate(changes):
            bit, temperature, seed = stage.bit(change.group), change.scale_to, None
            if change.temperature is not None:
                temperature = change.temperature
                seed = noise.key(self._seed, noise.STAGES - (stage.first_step << 16) - number)
            piece[VELOCITIES] = (
                _change(piece[VELOCITIES], piece.get(GROUPS), bit, change)
                if temperature is None
                else declare_thermal(step, self._system, piece, temperature, seed, bit)
            )

    def assign(self, masks: Indices | None, ids: Any, types: Indices, positions: Reals) -> Indices:
        masks = np.zeros(len(ids), np.int32) if masks is None else masks
        masks = groups.assign(self._stage, masks, ids, types, positions)
        if len(clashing := ids[self._roles.of(masks)[:, groups.CLASHES] > 0]):
            raise lockstep.ProgramError(
                f"in {self._stage}, atom {clashing[0]} is in the groups of two thermostats; only "
                "a Langevin thermostat and one of another kind may overlap"
            )
        return masks


def _rows(masks: Indices | None, bit: int) -> Any:
    return groups.members(masks, bit) if bit else slice(None)


@lockstep.task
def _change(velocities: Reals, masks: Indices | None, bit: int, change: Velocity) -> Reals:
    velocities, rows = velocities.copy(), _rows(masks, bit)
    for axis, value in change.set.given.items() if change.set else ():
        velocities[rows, axis] = value
    for axis, value in change.add.given.items() if change.add else ():
        velocities[rows, axis] += value
    return velocities


@lockstep.task(outputs=2)
def _draw(
    system: System,
    ids: Any,
    types: Indices,
    velocities: Reals,
    masks: Indices | None,
    bit: int,
    seed: int | None,
) -> tuple[Reals, Reals]:
    rows = _rows(masks, bit)
    masses = np.array(system.masses)[types[rows] - 1, None]
    drawn = velocities[rows]
    if seed is not None:
        drawn = noise.normal_vectors(seed, ids[rows]) / np.sqrt(masses)
    momenta = masses * drawn
    return drawn, np.array([*momenta.sum(0), masses.sum(), (momenta * drawn).sum(), len(masses)])


def drawn_with_terms(system: System, ids: Any, types: Indices, seed: int) -> tuple[Reals, Reals]:
    """As `_draw` for all atoms, with a row of the moments' terms for each."""
    masses = np.array(system.masses)[types - 1, None]
    drawn = noise.normal_vectors(seed, ids) / np.sqrt(masses)
    x, y, z = (masses * drawn * drawn).T
    return drawn, np.column_stack([masses * drawn, masses, x + y + z, np.ones(len(ids))])


def settled(
    system: System,
    velocities: Reals,
    masks: Indices | None,
    bit: int,
    drawn: Reals,
    moments: Reals,
    temperature: float,
    seed: int | None,
) -> Reals:
    """New velocities also lose their momentum."""
    units, velocities = UNITS[system.units], velocities.copy()
    drift = moments[:3] / moments[_MASS] if seed is not None and moments[_MASS] else 0.0
    has = (moments[_TWICE] - (moments[:3] * drift).sum()) * units.kinetic
    wants = freedoms(moments[_ATOMS]) * units.boltzmann * temperature
    if seed is None and moments[_ATOMS] and wants > has == 0:
        raise lockstep.ProgramError("scale_to cannot warm atoms that are at rest; use temperature")
    velocities[_rows(masks, bit)] = (drawn - drift) * math.sqrt(wants / has if has > 0 else 0.0)
    return velocities


_settle = lockstep.task(settled)
