"""A timestep that follows the fastest atom, by the rule of LAMMPS's `dt/reset`.

The rule takes velocities as the thermostats leave them, which is known only after the sums. So the
sums bring the *pacer* of each row of `couplings` along: the atom that allows the shortest timestep.
"""

import math

import numpy as np

from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    In3,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    load_all,
)
from lockstep.apps.md.config.conditions import AdaptiveDt
from lockstep.apps.md.domains.charts import owns
from lockstep.apps.md.integrate.groups import DRIFTS, PACES, Roles, felt, role_of, row_of
from lockstep.apps.md.timestep.former.couplings import ROW, VIRIAL
from lockstep.apps.md.timestep.layout import ANCHOR, GROUPS, TYPE, VELOCITY

# A pacer has the timestep that it allows, its mass, its velocity and its force.
_MASS, _SPEED, _FORCE, _PACER = 1, 2, 5, 8


class Pacing:
    def __init__(self, keys: AdaptiveDt, roles: Roles, inertia: Reals) -> None:
        self._keys, self._rules = keys, (inertia, roles.bits)
        self._first, self._later = map(roles.for_pacing, (keys.first_forces, None))
        self._limits = (keys.move, keys.energy or math.inf)

    def load(self) -> None:
        load_all(_find, _shortest)

    def is_due(self, timestep: int) -> bool:
        return (timestep + self._keys.offset) % self._keys.every == 0

    def with_pacers(
        self, sums: Reals, atoms: Reals, forces: Reals, chart: Reals, kick: float
    ) -> Reals:
        pacers = np.zeros(((len(sums) - VIRIAL) // ROW, _PACER))
        table = self._later if kick else self._first  # Only a stage's start has no kick.
        _find(atoms, forces, chart, *self._rules, table, kick, *self._limits, pacers)
        return np.concatenate([sums, pacers.ravel()])

    def choose(self, sums: Reals, factors: Reals, dt: float) -> float:
        """With no atom to limit it, and no `max`, the timestep stays `dt`."""
        shortest = _shortest(_split(sums)[1].copy(), factors, *self._limits)
        chosen = min(max(shortest, self._keys.min or 0.0), self._keys.max or math.inf)
        return chosen if chosen < math.inf else dt

    def leap(self, dt: float) -> tuple[float, float]:
        """How much longer the next timestep can be, and the next move."""
        return max((self._keys.max or 1e100) - dt, 0.0), self._keys.move


def combine(one: Reals, other: Reals) -> Reals:
    (sums, pacers), (more, rivals) = _split(one), _split(other)
    chosen = np.where(rivals[:, :1] < pacers[:, :1], rivals, pacers)
    return np.concatenate([sums + more, chosen.ravel()])


def _split(sums: Reals) -> tuple[Reals, Reals]:
    at = len(sums) - (len(sums) - VIRIAL) // (ROW + _PACER) * _PACER
    return sums[:at], sums[at:].reshape(-1, _PACER)


@inlined
def _allowed(atom: Reals, move: float, energy: float) -> float:
    speed = math.sqrt(atom[_SPEED] ** 2 + atom[_SPEED + 1] ** 2 + atom[_SPEED + 2] ** 2)
    force = math.sqrt(atom[_FORCE] ** 2 + atom[_FORCE + 1] ** 2 + atom[_FORCE + 2] ** 2)
    if not speed + force:
        return math.inf
    dt = min(move / speed, math.sqrt(2 * move * atom[_MASS] / force), energy / (force * speed))
    square = 0.0
    for axis in range(3):
        square += (dt * atom[_SPEED + axis] + dt * dt * atom[_FORCE + axis] / atom[_MASS] / 2) ** 2
    return float(dt * min(move / math.sqrt(square), 1.0))


@Kernel
def _find(
    atoms: In2,
    forces: In2,
    chart: In2,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    kick: float,
    move: float,
    energy: float,
    pacers: Out2,
) -> None:
    atom, pacers[:, 0] = np.empty(_PACER), np.inf
    for i in range(len(atoms)):
        role = role_of(atoms[i, GROUPS], bits)
        if roles[role, PACES] and (not len(chart) or owns(chart, atoms, i, ANCHOR)):
            atom[_MASS] = mass = inertia[int(atoms[i, TYPE])]
            own_kick = kick * roles[role, DRIFTS]
            for axis in range(3):
                atom[_FORCE + axis] = force = felt(forces[i, axis], roles, role, axis)
                atom[_SPEED + axis] = atoms[i, VELOCITY + axis] + force * own_kick / mass
            atom[0], row = _allowed(atom, move, energy), row_of(roles, role)
            if atom[0] < pacers[row, 0]:
                pacers[row] = atom


@Kernel
def _shortest(pacers: Out2, factors: In3, move: float, energy: float) -> float:
    shortest = np.inf
    for row in range(len(pacers)):
        for axis in range(3):
            pacers[row, _SPEED + axis] *= factors[row // 2, row % 2, axis]
        shortest = min(shortest, _allowed(pacers[row], move, energy))
    return shortest
