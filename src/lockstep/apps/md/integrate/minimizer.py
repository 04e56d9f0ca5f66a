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
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import In1, In2, Indices, IndicesIn, Kernel, Out2, Reals, load_all
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate.course import Course
from lockstep.apps.md.integrate.groups import Roles, felt, role_of
from lockstep.apps.md.integrate.integrator import Integrator, Strays, drift, to_blame
from lockstep.apps.md.timestep.layout import GROUPS, TYPE, VELOCITY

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

    def resume(self, saved: Reals | None, box: Box, is_new: bool) -> None:
        self.variables = np.array([0, 0, 0, math.inf, self.dt, _FIRST_TURN, 0] if is_new else saved)

    def is_done(self) -> bool:
        return force_norm(self.variables) <= self._tolerance

    def set_up(self, sums: Any) -> None:
        self.variables[:_DT] = exact_sums.total(sums.reshape(-1, _DT))

    def advance(self, atoms: Reals, forces: Reals, timestep: int, sums: Any) -> None:
        self.set_up(sums)
        self.start(atoms, forces, timestep)

    def start(self, atoms: Reals, forces: Reals, timestep: int) -> None:
        power, motion, pull, _, dt, turn, downhill = self.variables.tolist()
        kept, push, (shortest, longest) = 0.0, 0.0, (each * self.dt for each in _DT_RANGE)
        if power < 0:
            dt, turn, downhill = max(dt * _SHORTER, shortest), _FIRST_TURN, 0
            push = dt
        elif not self.is_done():
            if (downhill := downhill + 1) > _PATIENCE:
                dt, turn = min(dt * _LONGER, longest), turn * _LESS_TURN
            kept, motion = 1 - turn, motion + (2 * power + dt * pull) * dt
            push = kept * dt + turn * math.sqrt(motion / pull)
        self.variables[_DT:], move = (dt, turn, downhill), _MOVE_MAX * self._system.cutoff
        if power < 0:  # Moves of one length could take a pair to and fro over a cliff for ever.
            move *= 1 - timestep * _GOLDEN % 1 / 2
        push *= not self.is_done()
        broken, self.strays = _descend(
            atoms, forces, self.points, *self._rules, kept, push, dt, move
        )
        self._check(atoms, broken, timestep, dt)

    def compiled(self, course: Course) -> list[Term]:
        return []

    def finish(self, atoms: Reals, forces: Reals, timestep: int, sums: Any) -> None:
        self.set_up(sums)
        if self.is_done() or timestep == self._stage.first_timestep + self._stage.timesteps:
            atoms[:, VELOCITY : VELOCITY + 3] = self.variables[[_POWER, _MOTION]] = 0

    def measure(
        self, atoms: Reals, forces: Reals, rows: Indices, virial: Reals, is_level: bool
    ) -> Reals:
        return _measure(atoms, forces, rows, *self._rules).ravel()


@Kernel
def _measure(
    atoms: In2, forces: In2, rows: IndicesIn, inertia: In1, bits: IndicesIn, roles: In2
) -> Reals:
    sums = np.zeros((exact_sums.WIDE_LIMBS, _DT))
    for i in rows:
        role, mass = role_of(atoms[i, GROUPS], bits), inertia[int(atoms[i, TYPE])]
        power = motion = pull = square = 0.0
        for axis in range(3):
            force, speed = felt(forces[i, axis], roles, role, axis), atoms[i, VELOCITY + axis]
            power, motion = power + force * speed, motion + mass * speed * speed
            pull, square = pull + force * force / mass, square + force * force
        for column, term in enumerate((power, motion, pull, square)):
            exact_sums.add_widely(sums, column, term)
    exact_sums.carry(sums)
    return sums


@Kernel
def _descend(
    atoms: Out2,
    forces: In2,
    points: Out2,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    kept: float,
    push: float,
    dt: float,
    move: float,
) -> tuple[int, Strays]:
    """The first result is the row `to_blame` for a force that is not finite, or -1."""
    broken, strays = -1, (0.0, 0.0, 0.0)
    for i in range(len(atoms)):
        role, mass, square = role_of(atoms[i, GROUPS], bits), inertia[int(atoms[i, TYPE])], 0.0
        for axis in range(3):
            force = felt(forces[i, axis], roles, role, axis)
            atoms[i, VELOCITY + axis] = speed = (
                atoms[i, VELOCITY + axis] * kept + force * push / mass
            )
            square += speed * speed
        if not square < np.inf:
            broken = to_blame(atoms, broken, i)
            continue
        brake = min(move / (math.sqrt(square) * dt), 1.0)
        for axis in range(3):
            atoms[i, VELOCITY + axis] *= brake
        strays = drift(atoms, i, (dt, dt, dt), points, strays)
    return broken, strays
