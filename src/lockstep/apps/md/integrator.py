"""Velocity Verlet with its thermostats.

Between timesteps, velocities are half a timestep behind positions, so two half kicks are one.
Langevin noise acts in the middle of the drift (the BAOAB splitting of Leimkuhler and Matthews).
The global thermostat is the stochastic rescaling of Bussi, Donadio and Parrinello.
"""

import math

import numpy as np

import lockstep
from lockstep.apps.md import elementary, noise
from lockstep.apps.md.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    load_all,
    signed,
    unsigned,
)
from lockstep.apps.md.layout import ID, TYPE, VELOCITY
from lockstep.apps.md.settings import Thermostat
from lockstep.apps.md.snapshot import System
from lockstep.apps.md.units import UNITS

MOVE_MAX = 0.49
"""The longest move in one timestep, in cutoffs. It bounds who needs to hear of an atom."""

_NOISE_BITS = 21  # Three components come from one draw.


class BlowUp(lockstep.LockstepError):
    """The simulation has become unstable."""

    @classmethod
    def at(cls, timestep: int, atom: float, what: str) -> "BlowUp":
        return cls(
            f"the simulation blew up at timestep {timestep}: atom {int(atom)} {what}; "
            "use a smaller dt, and check that no atoms overlap"
        )


def freedoms(system: System) -> int:
    return max(3 * system.atoms - 3, 1)


class Integrator:
    def __init__(self, system: System, thermostat: Thermostat | None, seed: int) -> None:
        self._system, self._seed, self._units = system, seed, UNITS[system.units]
        self._inertia = np.array(system.masses) * self._units.kinetic
        self._thermostat, self.dt = thermostat, system.dt
        self._memory = float(elementary.exp(-system.dt / thermostat.damping)) if thermostat else 1.0
        self._langevin = thermostat is not None and thermostat.kind == "langevin"
        self.rescales = thermostat is not None and thermostat.kind == "csvr"

    def load(self) -> None:
        load_all(_move, _kinetic)
        noise.load()

    def advance(self, atoms: Reals, forces: Reals, timestep: int, kinetic: float | None) -> Reals:
        """Moves the atoms on from `timestep`, and tells how far a whole kick takes each off course.

        `kinetic` is the whole system's before the move, if the thermostat needs it. A step starts
        with velocities that are level with the positions, so its first kick is a half.
        """
        memory, heat, key = 1.0, 0.0, 0
        if self._langevin:
            memory, key = self._memory, noise.key(self._seed, timestep)
            heat = (1 - memory * memory) * self._thermal_energy(timestep)
        kick = self._system.dt * (1 if timestep % self._system.timesteps_per_step else 0.5)
        scale, dt = self._scale(timestep, kinetic), self._system.dt
        return self._move(atoms, forces, timestep, (scale, kick, dt, memory, heat, key))

    def finish(self, atoms: Reals, forces: Reals, timestep: int, kinetic: float | None) -> None:
        """Brings the velocities level with the positions."""
        scale, kick = self._scale(timestep, kinetic), self._system.dt / 2
        self._move(atoms, forces, timestep, (scale, kick, 0.0, 1.0, 0.0, 0))

    def kinetic(self, atoms: Reals, rows: Indices) -> float:
        return _kinetic(atoms, rows, self._inertia)

    def _move(
        self,
        atoms: Reals,
        forces: Reals,
        timestep: int,
        terms: tuple[float, float, float, float, float, int],
    ) -> Reals:
        longest = MOVE_MAX * self._system.cutoff
        swerves, runaway = _move(atoms, forces, self._inertia, *terms, longest / self._system.dt)
        if runaway >= 0:
            speed = math.hypot(*atoms[runaway, VELOCITY : VELOCITY + 3])
            what = (
                f"would move by {speed * self._system.dt:.3g}, and the limit is {longest:.3g}"
                if math.isfinite(speed)
                else "feels a force that is not finite"
            )
            raise BlowUp.at(timestep, atoms[runaway, ID], what)
        return swerves

    def _thermal_energy(self, timestep: int) -> float:
        assert self._thermostat is not None
        return self._units.boltzmann * self._thermostat.temperature_at(timestep)

    def _scale(self, timestep: int, kinetic: float | None) -> float:
        if not kinetic:
            return 1.0
        shape = (freedoms(self._system) - 1) / 2
        normal, gamma = noise.normal_and_gamma(self._seed, timestep, shape)
        share = (1 - self._memory) * self._thermal_energy(timestep) / (2 * kinetic)
        along = math.sqrt(self._memory) + normal * math.sqrt(share)
        across = 2 * gamma * share
        return math.copysign(math.sqrt(along * along + across), along)


@Kernel
def _move(
    atoms: Out2,
    forces: In2,
    inertia: In1,
    scale: float,
    kick: float,
    dt: float,
    memory: float,
    heat: float,
    key: int,
    speed_max: float,
) -> tuple[Reals, int]:
    """The second result is the first atom that is too fast, or -1."""
    swerves, kind, bend, push, jolt = np.empty(len(atoms)), -1.0, 0.0, 0.0, 0.0
    for i in range(len(atoms)):
        if atoms[i, TYPE] != kind:
            kind = atoms[i, TYPE]
            mass = inertia[int(kind)]
            bend = dt * dt / mass
            # Uniform noise of the right variance does as well as Gaussian, at far less cost.
            push, jolt = kick / mass, math.sqrt(12 * heat / mass) / 2**_NOISE_BITS
        drawn = signed(noise.bits(unsigned(key), unsigned(atoms[i, ID]))) if heat else 0
        square = travel = 0.0
        for axis in range(3):
            after = mean = before = atoms[i, VELOCITY + axis] * scale + forces[i, axis] * push
            if memory != 1:
                draw = (drawn >> axis * _NOISE_BITS & 2**_NOISE_BITS - 1) - (2**_NOISE_BITS - 1) / 2
                after = before * memory + draw * jolt
                mean = (before + after) * 0.5
            atoms[i, axis] += mean * dt
            atoms[i, VELOCITY + axis] = after
            square, travel = square + after * after, travel + mean * mean
        if not (travel < speed_max * speed_max) & (square < speed_max * speed_max):
            return swerves, i
        force = math.sqrt(forces[i, 0] ** 2 + forces[i, 1] ** 2 + forces[i, 2] ** 2)
        swerves[i] = force * bend
    return swerves, -1


@Kernel
def _kinetic(atoms: In2, rows: IndicesIn, inertia: In1) -> float:
    twice = 0.0
    for i in rows:
        square = 0.0
        for axis in range(3):
            square += atoms[unsigned(i), VELOCITY + axis] ** 2
        twice += inertia[unsigned(atoms[unsigned(i), TYPE])] * square
    return twice / 2
