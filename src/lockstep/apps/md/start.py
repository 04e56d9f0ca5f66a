"""The initial state: each partition's atoms, and thermal velocities if they are asked for."""

import math
import operator
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.md import noise, snapshot
from lockstep.apps.md.balance import Balancer
from lockstep.apps.md.inputs.source import Source
from lockstep.apps.md.integrator import freedoms
from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.simulation import STATE
from lockstep.apps.md.snapshot import System
from lockstep.apps.md.units import UNITS


class Start:
    def __init__(
        self,
        system: System,
        source: Source,
        temperature: float | None,
        seed: int,
        balancer: Balancer,
    ) -> None:
        self._system, self._source, self._balancer = system, source, balancer
        self._temperature, self._seed = temperature, seed
        self._place = lockstep.task(outputs=len(STATE))(self.place)
        self._draw = lockstep.task(outputs=2)(self.draw)
        self._settle = lockstep.task(self.settle)

    def declare(self, step: lockstep.SimulationStep) -> None:
        piece = dict(zip(STATE, self._place(step.partition), strict=True))
        if self._temperature is not None:
            drawn, moments = self._draw(piece[snapshot.IDS], piece[snapshot.TYPES])
            piece[snapshot.VELOCITIES] = self._settle(drawn, step.allreduce(operator.add, moments))
        for name, block in piece.items():
            step.save(name, block)
        self._balancer.declare(step, piece[snapshot.POSITIONS])

    def place(self, partition: int) -> tuple[Any, ...]:
        return self._source.atoms_of(self._system, partition)

    def draw(self, ids: Any, types: Any) -> tuple[Reals, Reals]:
        """Gaussian velocities, with their momentum, mass and twice their kinetic energy."""
        masses = np.array(self._system.masses)[types - 1, None]
        velocities = noise.normal_vectors(self._seed, ids) / np.sqrt(masses)
        momenta = masses * velocities
        return velocities, np.array([*momenta.sum(0), masses.sum(), (momenta * velocities).sum()])

    def settle(self, velocities: Reals, moments: Reals) -> Reals:
        """Stops the centre of mass, and gives the system exactly the temperature."""
        assert self._temperature is not None
        units, drift = UNITS[self._system.units], moments[:3] / moments[3]
        has = (moments[4] - (moments[:3] * drift).sum()) * units.kinetic
        wants = freedoms(self._system) * units.boltzmann * self._temperature
        settled: Reals = (velocities - drift) * math.sqrt(wants / has if has > 0 else 0.0)
        return settled
