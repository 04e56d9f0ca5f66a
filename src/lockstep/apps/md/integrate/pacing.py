"""A timestep that follows the fastest atom, by the rule of LAMMPS's `dt/reset`.

The rule takes velocities as the thermostats leave them, which is known only after the sums. So the
sums bring the *pacer* of each row of `couplings` along: the atom that allows the shortest timestep.
"""

import math

import numpy as np

from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    load_all,
)
from lockstep.apps.md.config.conditions import AdaptiveDt
from lockstep.apps.md.integrate.groups import DRIFTS, PACES, Roles, felt, role_of, row_of
from lockstep.apps.md.timestep.layout import GROUPS, ID, TYPE, VELOCITY

# A pacer has the timestep that it allows, its id, its mass, its velocity and its force.
_ID, _MASS, _SPEED, _FORCE, _PACER = 1, 2, 3, 6, 9


class Pacing:
    def __init__(self, keys: AdaptiveDt, roles: Roles, inertia: Reals, pacers: int) -> None:
        self._keys, self._rules, self._pacers = keys, (inertia, roles.bits), pacers
        self._first, self._later = map(roles.for_pacing, (keys.first_forces, None))
        self._limits = (keys.move, keys.energy or math.inf)

    def load(self) -> None:
        load_all(_find, _combine, _shortest)

    def is_due(self, timestep: int) -> bool:
        return (timestep + self._keys.offset) % self._keys.every == 0

    def find(self, atoms: Reals, forces: Reals, rows: Indices, kick: float) -> Reals:
        pacers = np.zeros((self._pacers, _PACER))
        table = self._later if kick else self._first  # Only a stage's start has no kick.
        _find(atoms, forces, rows, *self._rules, table, kick, *self._limits, pacers)
        return pacers

    def combine(self, one: Reals, other: Reals) -> Reals:
        """Of sums that end with the pacers."""
        return _combine(one, other, self._pacers)

    def choose(self, sums: Reals, factors: Reals, dt: float) -> float:
        """With no atom to limit it, and no `max`, the timestep stays `dt`."""
        pacers = sums[-self._pacers * _PACER :].reshape(-1, _PACER)
        shortest = _shortest(pacers.copy(), factors, *self._limits)
        chosen = min(max(shortest, self._keys.min or 0.0), self._keys.max or math.inf)
        return chosen if chosen < math.inf else dt


@inlined
def _wins(one: Reals, other: Reals) -> bool:
    return bool(one[0] < other[0] or (one[0] == other[0] < math.inf and one[_ID] < other[_ID]))


@Kernel
def _combine(one: In1, other: In1, pacers: int) -> Reals:
    both, first = np.empty(len(one)), len(one) - pacers * _PACER
    for at in range(first):
        both[at] = one[at] + other[at]
    for pacer in range(first, len(one), _PACER):
        winner = one if _wins(one[pacer:], other[pacer:]) else other
        for at in range(pacer, pacer + _PACER):
            both[at] = winner[at]
    return both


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
    rows: IndicesIn,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    kick: float,
    move: float,
    energy: float,
    pacers: Out2,
) -> None:
    atom, pacers[:, 0] = np.empty(_PACER), np.inf
    for i in rows:
        role = role_of(atoms[i, GROUPS], bits)
        if roles[role, PACES]:
            atom[_MASS] = mass = inertia[int(atoms[i, TYPE])]
            atom[_ID] = atoms[i, ID]
            own_kick = kick * roles[role, DRIFTS]
            for axis in range(3):
                atom[_FORCE + axis] = force = felt(forces[i, axis], roles, role, axis)
                atom[_SPEED + axis] = atoms[i, VELOCITY + axis] + force * own_kick / mass
            atom[0], row = _allowed(atom, move, energy), row_of(roles, role)
            for at in range(_PACER * _wins(atom, pacers[row])):
                pacers[row, at] = atom[at]


@Kernel
def _shortest(pacers: Out2, factors: In2, move: float, energy: float) -> float:
    shortest = np.inf
    for row in range(len(pacers)):
        for axis in range(3):
            pacers[row, _SPEED + axis] *= factors[row, axis]
        shortest = min(shortest, _allowed(pacers[row], move, energy))
    return shortest
