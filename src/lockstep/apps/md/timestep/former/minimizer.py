"""Finds a minimum of the potential energy by FIRE (Bitzek, Koskinen, Gähler, Moseler and Gumbsch).

It is dynamics that turns the velocities towards the forces, takes longer timesteps while it goes
downhill, and stops all atoms when it goes uphill. So it needs one sum for each evaluation of the
forces, as a thermostat does, and no line search.
"""

import math
from typing import Any

import numpy as np

from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import In1, In2, IndicesIn, Kernel, Out2, Reals, load_all
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.domains.charts import owns
from lockstep.apps.md.integrate.groups import Roles, felt, role_of
from lockstep.apps.md.timestep.former.integrator import SWERVE_GROWTH, Integrator
from lockstep.apps.md.timestep.layout import ANCHOR, GROUPS, TYPE, VELOCITY

# The variables begin with the sums of f . v, m v^2, f^2 / m and f^2.
_POWER, _MOTION, _PULL, _SQUARE, _DT, _TURN, _DOWNHILL, _VARIABLES = range(8)

_PATIENCE, _LONGER, _SHORTER, _DT_RANGE = 20, 1.1, 0.5, (0.02, 10)
_FIRST_TURN, _LESS_TURN = 0.25, 0.99
_MOVE_MAX = 0.02  # In cutoffs.
_GOLDEN = (math.sqrt(5) - 1) / 2  # Its multiples have fractions that never repeat.


def force_norm(variables: Reals) -> float:
    return math.sqrt(variables[_SQUARE])


class Minimizer(Integrator):
    measures = True

    def __init__(self, system: System, stage: Stage, seed: int) -> None:
        super().__init__(system, stage, seed)
        assert stage.keys.minimize is not None
        roles, self._tolerance = Roles(stage), stage.keys.minimize.force_tolerance
        self._rules = (self._inertia, roles.bits, roles.table)

    def load(self) -> None:
        super().load()
        load_all(_measure, _descend)

    def resume(self, saved: Reals | None, box: Box, volume: float, is_new: bool) -> Reals | None:
        return np.array([0, 0, 0, math.inf, self.dt, _FIRST_TURN, 0]) if is_new else saved

    def is_done(self, shared: Any) -> bool:
        return force_norm(shared) <= self._tolerance

    def set_up(self, shared: Any, sums: Any) -> Any:
        return np.concatenate([sums, shared[_DT:]])

    def start(self, atoms: Reals, forces: Reals, timestep: int, shared: Any) -> Any:
        return self.advance(atoms, forces, timestep, shared, shared[:_DT])[1]

    def advance(
        self, atoms: Reals, forces: Reals, timestep: int, shared: Any, sums: Any
    ) -> tuple[Reals, Any]:
        shared = self.set_up(shared, sums)
        power, motion, pull, _, dt, turn, downhill = shared.tolist()
        kept, push, (shortest, longest) = 0.0, 0.0, (each * self.dt for each in _DT_RANGE)
        if power < 0:
            dt, turn, downhill = max(dt * _SHORTER, shortest), _FIRST_TURN, 0
            push = dt
        elif not self.is_done(shared):
            if (downhill := downhill + 1) > _PATIENCE:
                dt, turn = min(dt * _LONGER, longest), turn * _LESS_TURN
            kept, motion = 1 - turn, motion + (2 * power + dt * pull) * dt
            push = kept * dt + turn * math.sqrt(motion / pull)
        shared[_DT:], move = (dt, turn, downhill), _MOVE_MAX * self._system.cutoff
        if power < 0:  # Moves of one length could take a pair to and fro over a cliff for ever.
            move *= 1 - timestep * _GOLDEN % 1 / 2
        push *= not self.is_done(shared)
        broken = _descend(atoms, forces, *self._rules, kept, push, dt, move)
        self._check(atoms, broken, timestep, dt)
        return np.full(len(atoms), move / SWERVE_GROWTH), shared

    def finish(self, atoms: Reals, forces: Reals, timestep: int, shared: Any, sums: Any) -> Any:
        shared, stage = self.set_up(shared, sums), self._stage
        if self.is_done(shared) or timestep == stage.first_timestep + stage.timesteps:
            atoms[:, VELOCITY : VELOCITY + 3] = shared[_POWER] = shared[_MOTION] = 0
        return shared

    def measure(
        self, atoms: Reals, forces: Reals, chart: Reals, virial: Reals | None, shared: Any
    ) -> Reals:
        return _measure(atoms, forces, chart, *self._rules)

    def view(self, points: Reals, chart: Reals, shared: Any) -> float:
        """A velocity says little of the next move, so anchors go by the longest one."""
        return 0.0


@Kernel
def _measure(
    atoms: In2, forces: In2, chart: In2, inertia: In1, bits: IndicesIn, roles: In2
) -> Reals:
    power = motion = pull = square = 0.0
    for i in range(len(atoms)):
        if not len(chart) or owns(chart, atoms, i, ANCHOR):
            role, mass = role_of(atoms[i, GROUPS], bits), inertia[int(atoms[i, TYPE])]
            for axis in range(3):
                force, speed = felt(forces[i, axis], roles, role, axis), atoms[i, VELOCITY + axis]
                power, motion = power + force * speed, motion + mass * speed * speed
                pull, square = pull + force * force / mass, square + force * force
    return np.array([power, motion, pull, square])


@Kernel
def _descend(
    atoms: Out2,
    forces: In2,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    kept: float,
    push: float,
    dt: float,
    move: float,
) -> int:
    """The result is the first atom whose force is not finite, or -1."""
    for i in range(len(atoms)):
        role, mass, square = role_of(atoms[i, GROUPS], bits), inertia[int(atoms[i, TYPE])], 0.0
        for axis in range(3):
            force = felt(forces[i, axis], roles, role, axis)
            atoms[i, VELOCITY + axis] = speed = (
                atoms[i, VELOCITY + axis] * kept + force * push / mass
            )
            square += speed * speed
        if not square < np.inf:
            return i
        brake = min(move / (math.sqrt(square) * dt), 1.0)
        for axis in range(3):
            atoms[i, VELOCITY + axis] *= brake
            atoms[i, axis] += atoms[i, VELOCITY + axis] * dt
    return -1
