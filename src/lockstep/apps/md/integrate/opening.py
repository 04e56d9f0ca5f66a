"""Gives groups their members and their velocities, where a run or a stage begins."""

import math
from collections.abc import Callable

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import exact_sums, noise
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.config.conditions import ALL, Axes, Velocity
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate import groups
from lockstep.apps.md.integrate.integrator import LONE_ATOM, freedoms
from lockstep.apps.md.timestep.layout import GROUPS, ID, TYPE, VELOCITY

_MASS, _TWICE, _ATOMS = 3, 4, 5  # After the momentum.
_VELOCITIES = slice(VELOCITY, VELOCITY + 3)


class Opening:
    """Changes one worker's atoms in place. All workers make the same calls."""

    def __init__(self, system: System, atoms: Reals, reduce: Callable[..., Reals]) -> None:
        """`reduce` combines an array of all workers."""
        self._system, self._atoms, self._reduce = system, atoms, reduce
        self._ids, self._types = atoms[:, ID].astype(np.int64), atoms[:, TYPE].astype(np.int32) + 1
        self._masks = atoms[:, GROUPS].astype(np.int32)

    def begin(self, stage: Stage, seed: int) -> None:
        keys, atoms = stage.keys, self._atoms
        if stage.groups or len(keys.thermostats) > 1:
            self._assign(stage)
        held = (ALL,) if keys.minimize else keys.freeze or ()
        changes = [*(keys.velocities or ())]
        changes += [Velocity(group=name, set=Axes(x=0, y=0, z=0)) for name in held]
        for number, change in enumerate(changes):
            rows = groups.members(self._masks, stage.bit(change.group))
            if change.temperature is not None:
                key = noise.key(seed, noise.STAGES - (stage.first_step << 16) - number)
                self.warm(change.temperature, key, rows)
            elif change.scale_to is not None:
                self.warm(change.scale_to, None, rows)
            for axis, value in change.set.given.items() if change.set else ():
                atoms[rows, VELOCITY + axis] = value
            for axis, value in change.add.given.items() if change.add else ():
                atoms[rows, VELOCITY + axis] += value

    def warm(
        self, temperature: float, seed: int | None, rows: groups.Flags | slice = slice(None)
    ) -> None:
        """To exactly a temperature: Gaussian velocities with no momentum, or else their own."""
        units, drawn = UNITS[self._system.units], self._atoms[rows, _VELOCITIES]
        masses = np.array(self._system.masses)[self._types[rows] - 1, None]
        if seed is not None:
            drawn = noise.normal_vectors(seed, self._ids[rows]) / np.sqrt(masses)
        x, y, z = (masses * drawn * drawn).T
        terms = np.column_stack([masses * drawn, masses, x + y + z, np.ones(len(drawn))])
        moments = exact_sums.total(self._reduce(exact_sums.of_columns(np.ascontiguousarray(terms))))
        if moments[_ATOMS] == 1 < self._system.atoms and temperature:
            raise lockstep.ProgramError(LONE_ATOM)
        drift = moments[:3] / moments[_MASS] if seed is not None and moments[_MASS] else 0.0
        has = (moments[_TWICE] - (moments[:3] * drift).sum()) * units.kinetic
        wants = freedoms(moments[_ATOMS]) * units.boltzmann * temperature
        if seed is None and moments[_ATOMS] and wants > has == 0:
            raise lockstep.ProgramError(
                "scale_to cannot warm atoms that are at rest; use temperature"
            )
        factor = math.sqrt(wants / has if has > 0 else 0.0)
        self._atoms[rows, _VELOCITIES] = (drawn - drift) * factor

    def _assign(self, stage: Stage) -> None:
        atoms = self._atoms
        self._masks = groups.assign(stage, self._masks, self._ids, self._types, atoms[:, :3])
        atoms[:, GROUPS] = self._masks
        clashing = atoms[groups.Roles(stage).of(self._masks)[:, groups.CLASHES] > 0, ID]
        [first] = self._reduce(clashing.min(initial=np.inf, keepdims=True), np.minimum)
        if first < np.inf:
            raise lockstep.ProgramError(
                f"in {stage}, atom {first:.0f} is in the groups of two thermostats; only "
                "a Langevin thermostat and one of another kind may overlap"
            )
