"""Velocity Verlet for atoms that are all treated alike, in a box of one size.

Between timesteps, velocities are half a timestep behind positions, so two half kicks are one.
Langevin friction and noise act between those two, where a temperature is measured (the splitting of
Bussi and Parrinello). Anywhere else they would hold other velocities at the temperature.
"""

import functools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import elementary, exact_sums, noise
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
    signed,
    unsigned,
)
from lockstep.apps.md.config.conditions import Thermostat
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.domains import charts
from lockstep.apps.md.integrate.integrator import BlowUp as BlowUp
from lockstep.apps.md.timestep.layout import ID, TYPE, VELOCITY

MOVE_MAX = 0.49
"""The longest move in one timestep, in cutoffs. It bounds who needs to hear of an atom."""

_NOISE_BITS = 21  # Three components come from one draw.
_NOISE_MAX = math.sqrt(3) * 2 ** (_NOISE_BITS - 1)
SWERVE_GROWTH = 3  # From one timestep of a collision to the next.


def freedoms(atoms: float) -> float:
    return max(3 * atoms - 3, 1)


@functools.lru_cache(maxsize=64)
def remaining(dt: float, damping: float) -> float:
    """The share of a velocity that a thermostat leaves after a timestep."""
    return float(elementary.exp(-dt / damping))


def stochastic_scale(
    seed: int, timestep: int, count: float, memory: float, heat: float, kinetic: float
) -> float:
    """Bussi, Donadio and Parrinello's factor for the velocities of `count` degrees of freedom."""
    normal, gamma = noise.normal_and_gamma(seed, timestep, (count - 1) / 2)
    share = (1 - memory) * heat / (2 * kinetic)
    along = math.sqrt(memory) + normal * math.sqrt(share)
    across = 2 * gamma * share
    return math.copysign(math.sqrt(along * along + across), along)


class Integrator:
    """Its methods take and give what domains have `shared`, and some the `sums` of `measure`."""

    measures = needs_virial = changes_box = False
    combine: Callable[[Any, Any], Any] | None = None
    """How two results of `measure` become one, unless by their sum."""

    def __init__(self, system: System, stage: Stage, seed: int) -> None:
        self._system, self._stage, self._seed, self.dt = system, stage, seed, stage.dt
        self._units, self._longest = UNITS[system.units], MOVE_MAX * system.cutoff
        self._inertia = np.array(system.masses) * self._units.kinetic
        self._thermostat = thermostat = next(iter(stage.keys.thermostats), None)
        self._memory = remaining(self.dt, thermostat.damping) if thermostat else 1.0

    def load(self) -> None:
        load_all(_move, _kinetic)
        noise.load()

    def resume(self, saved: Reals | None, box: Box, volume: float, is_new: bool) -> Reals | None:
        """The variables that a step begins with, if it keeps any from step to step."""
        return None

    def is_done(self, shared: Any) -> bool:
        """Whether further timesteps would change nothing."""
        return False

    def set_up(self, shared: Any, sums: Any) -> Any:
        """Once the forces at the start of a stage are known."""
        return shared

    def start(self, atoms: Reals, forces: Reals, timestep: int, shared: Any) -> Any:
        """As `advance`, for velocities that are level with the positions."""
        self._drift(atoms, forces, timestep, 0.0)

    def advance(
        self, atoms: Reals, forces: Reals, timestep: int, shared: Any, sums: Any
    ) -> tuple[Reals, Any]:
        """Moves the atoms on from `timestep`, and tells how far a kick takes each off course."""
        return self._drift(atoms, forces, timestep, self.dt / 2), None

    def finish(self, atoms: Reals, forces: Reals, timestep: int, shared: Any, sums: Any) -> Any:
        """Brings the velocities level with the positions."""
        self._move(atoms, forces, timestep, (self.dt / 2, 0.0, 1.0, 0.0, 0))

    def measure(
        self, atoms: Reals, forces: Reals, chart: Reals, virial: Reals | None, shared: Any
    ) -> Reals:
        """If it `measures`: sums over the atoms that the chart's box owns, or all if it is empty.

        Without `shared`, the velocities are level with the positions already.
        """
        raise NotImplementedError

    def skin_lost(self, shared: Any) -> float:
        """Lists reach a fixed distance in the frame, so a box that shrinks uses up their skin."""
        return 0.0

    def view(self, points: Reals, chart: Reals, shared: Any) -> float:
        """Takes the points from the step's frame to the box that the potential is to see.

        The result is the time in which a velocity covers a timestep's move in the frame.
        """
        return self.dt

    def box(self, chart: Reals, shared: Any) -> Reals:
        """The corners of that box."""
        return chart[charts.FRAME, : charts.SKIN].reshape(2, 3)

    def kinetic(self, atoms: Reals, rows: Indices) -> Reals:
        """As `exact_sums`."""
        return _kinetic(atoms, rows, self._inertia)

    def _drift(self, atoms: Reals, forces: Reals, timestep: int, behind: float) -> Reals:
        memory, heat, key = 1.0, 0.0, 0
        if self._thermostat:
            memory, key = self._memory, noise.key(self._seed, timestep)
            heat = (1 - memory * memory) * self._thermal_energy(self._thermostat, timestep)
        return self._move(atoms, forces, timestep, (behind, self.dt, memory, heat, key))

    def _move(
        self,
        atoms: Reals,
        forces: Reals,
        timestep: int,
        terms: tuple[float, float, float, float, int],
    ) -> Reals:
        swerves, runaway = _move(atoms, forces, self._inertia, *terms, self._longest / self.dt)
        self._check(atoms, runaway, timestep, self.dt)
        return swerves

    def _check(self, atoms: Reals, runaway: int, timestep: int, dt: float) -> None:
        if runaway >= 0:
            speed = math.hypot(*atoms[runaway, VELOCITY : VELOCITY + 3])
            what = (
                f"would move by {speed * dt:.3g}, and the limit is {self._longest:.3g}"
                if math.isfinite(speed)
                else "feels a force that is not finite"
            )
            raise BlowUp.at(timestep, atoms[runaway, ID], what)

    def _thermal_energy(self, thermostat: Thermostat, timestep: int) -> float:
        return self._units.boltzmann * self._stage.temperature(thermostat, timestep)


@inlined
def jolt_for(heat: float, mass: float) -> float:
    """Uniform noise of the right variance does as well as Gaussian, at far less cost."""
    return float(math.sqrt(12 * heat / mass) / 2**_NOISE_BITS)


@inlined
def jolted(velocity: float, memory: float, drawn: int, axis: int, jolt: float) -> float:
    draw = (drawn >> axis * _NOISE_BITS & 2**_NOISE_BITS - 1) - (2**_NOISE_BITS - 1) / 2
    return float(velocity * memory + draw * jolt)


@inlined
def jolt_max(square: float, memory: float, jolt: float) -> float:
    """The most that friction and noise change a velocity of that square."""
    return float((1 - memory) * math.sqrt(square) + jolt * _NOISE_MAX)


@Kernel
def _move(
    atoms: Out2,
    forces: In2,
    inertia: In1,
    behind: float,
    dt: float,
    memory: float,
    heat: float,
    key: int,
    speed_max: float,
) -> tuple[Reals, int]:
    """Kicks for the time that the velocities are `behind`, and for half of `dt`, and drifts.

    The second result is the first atom that is too fast, or -1.
    """
    swerves, kind, bend, push, jolt = np.empty(len(atoms)), -1.0, 0.0, 0.0, 0.0
    for i in range(len(atoms)):
        if atoms[i, TYPE] != kind:
            kind = atoms[i, TYPE]
            mass = inertia[int(kind)]
            bend = dt * dt / mass
            push, jolt = (behind * memory + dt / 2) / mass, jolt_for(heat, mass)
        drawn = signed(noise.bits(unsigned(key), unsigned(atoms[i, ID]))) if heat else 0
        square = 0.0
        for axis in range(3):
            speed = atoms[i, VELOCITY + axis]
            if memory != 1:
                speed = jolted(speed, memory, drawn, axis, jolt)
            atoms[i, VELOCITY + axis] = speed = speed + forces[i, axis] * push
            atoms[i, axis] += speed * dt
            square += speed * speed
        if not square < speed_max * speed_max:
            return swerves, i
        force = math.sqrt(forces[i, 0] ** 2 + forces[i, 1] ** 2 + forces[i, 2] ** 2)
        swerves[i] = force * bend
        if memory != 1:
            swerves[i] += jolt_max(square, memory, jolt) * dt / SWERVE_GROWTH
    return swerves, -1


@Kernel
def _kinetic(atoms: In2, rows: IndicesIn, inertia: In1) -> Reals:
    sums = np.zeros((exact_sums.ENERGY_LIMBS, 1))
    for i in rows:
        square = 0.0
        for axis in range(3):
            square += atoms[unsigned(i), VELOCITY + axis] ** 2
        exact_sums.add(sums, 0, inertia[unsigned(atoms[unsigned(i), TYPE])] * square / 2)
    return sums
