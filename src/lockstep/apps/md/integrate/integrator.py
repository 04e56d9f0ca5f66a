"""Velocity Verlet for atoms that are all treated alike, in a box of one size.

Between timesteps, velocities are half a timestep behind positions, so two half kicks are one.
Langevin friction and noise act between those two, where a temperature is measured (the splitting of
Bussi and Parrinello). Anywhere else they would hold other velocities at the temperature.
"""

import functools
import math
from typing import Annotated, Any

import numpy as np
from numba import types

import lockstep
from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.snapshot import System, Vector
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import elementary, noise, simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    Kernel,
    Out2,
    Reals,
    also_compiled,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.kernels.terms import Term, call_of, load_calls
from lockstep.apps.md.config.conditions import Thermostat
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.forces import loads
from lockstep.apps.md.integrate.course import TIMESTEP, WINDOW, Course, CourseIn, note_move, rows_of
from lockstep.apps.md.timestep.layout import ANCHOR, ID, POINT, TYPE, VELOCITY

MOVE_MAX = 0.49
"""The longest move in one timestep, in cutoffs."""
NOT_FINITE = "feels a force that is not finite"
LONE_ATOM = (
    "a group of one atom has no temperature, which counts 3N - 3 degrees of freedom: "
    "set its velocity, or give it a Langevin thermostat"
)

_OVERLOADED = "feels forces or densities that cancel, but are too large to add up exactly"
_AHEAD = 48  # So many moves outlast a cache miss.
_NOISE_BITS = 21  # Three components come from one draw.

Strays = tuple[float, float, float]
"""The largest squares: of a distance from an anchor, of that after a like move, and of a move."""
_Terms = Annotated[
    tuple[float, float, float, float, int], types.Tuple((*[types.float64] * 4, types.int64))
]


class BlowUp(lockstep.LockstepError):
    """The simulation has become unstable."""

    atom = -1
    """Of those to blame in one timestep, the one with the lowest id is named."""

    @classmethod
    def at(cls, timestep: int, atom: float, what: str) -> "BlowUp":
        error = cls(
            f"the simulation blew up at timestep {timestep}: atom {int(atom)} {what}; "
            "use a smaller dt, and check that no atoms overlap"
        )
        error.atom = int(atom)
        return error


@also_compiled
def freedoms(atoms: float) -> float:
    return max(3 * atoms - 3, 1)


@functools.lru_cache(maxsize=64)
def remaining(dt: float, damping: float) -> float:
    """The share of a velocity that a thermostat leaves after a timestep."""
    return float(elementary.exp(-dt / damping))


@inlined
def stochastic_scale(
    seed: int, timestep: int, count: float, memory: float, heat: float, kinetic: float
) -> float:
    """Bussi, Donadio and Parrinello's factor for the velocities of `count` degrees of freedom."""
    normal, gamma = noise.compiled_normal_and_gamma(seed, timestep, (count - 1) / 2)
    share = (1 - memory) * heat / (2 * kinetic)
    along = math.sqrt(memory) + normal * math.sqrt(share)
    across = 2 * gamma * share
    return math.copysign(math.sqrt(along * along + across), along)


class Integrator:
    """Each worker has one, for its own rows. Some need the `sums` of all workers' `measure`."""

    measures = needs_virial = needs_extent = False
    variables: Any = None
    """What it keeps from step to step. They are the same in all workers."""
    combine: Any = np.add
    """How two arrays that end with the results of `measure` become one."""
    points: Reals = np.empty((0, POINT))
    """A move also writes the new positions here, while it has each atom at hand."""
    strays: Strays = (0.0, 0.0, 0.0)
    """After the last move."""

    def __init__(self, system: System, stage: Stage, seed: int) -> None:
        self._system, self._stage, self._seed, self.dt = system, stage, seed, stage.dt
        self._units, self._longest = UNITS[system.units], MOVE_MAX * system.cutoff
        self._inertia = np.array(system.masses) * self._units.kinetic
        self._thermostat = thermostat = next(iter(stage.keys.thermostats), None)
        self._memory = remaining(self.dt, thermostat.damping) if thermostat else 1.0
        self._heats = np.zeros(WINDOW)

    def load(self) -> None:
        _move.load()
        load_calls(_move_on)
        noise.load()

    def resume(self, saved: Reals | None, box: Box, is_new: bool) -> None:
        """Begins a step with the variables of the one before."""

    def follow_faces(self, extent: Reals) -> None:
        """If it `needs_extent`: takes the `box.extent` of all atoms, before each of the sums."""

    def is_done(self) -> bool:
        """Whether further timesteps would change nothing."""
        return False

    def set_up(self, sums: Any) -> None:
        """Once the forces at the start of a stage are known."""

    def start(self, atoms: Reals, forces: Reals, timestep: int) -> None:
        """As `advance`, for velocities that are level with the positions."""
        self._drift(atoms, forces, timestep, 0.0)

    def advance(self, atoms: Reals, forces: Reals, timestep: int, sums: Any) -> None:
        """Moves the atoms on from `timestep`."""
        self._drift(atoms, forces, timestep, self.dt / 2)

    def compiled(self, course: Course) -> list[Term]:
        """A call that does what `advance` does, and one for `measure` if it `measures`. Or none."""
        rules = (self._seed, self.dt, self._memory, self._heats, self._longest)
        return [call_of(_move_on, course, self._inertia, *rules)]

    def look_ahead(self, timesteps: range) -> None:
        """Prepares those calls to move on from these, which lie in one `WINDOW`."""
        for each in timesteps if self._thermostat else ():
            self._heats[each % WINDOW] = self._heat(each)

    def finish(self, atoms: Reals, forces: Reals, timestep: int, sums: Any) -> None:
        """Brings the velocities level with the positions."""
        self._move(atoms, forces, timestep, (self.dt / 2, 0.0, 1.0, 0.0, 0))

    def measure(
        self, atoms: Reals, forces: Reals, rows: Indices, virial: Reals, is_level: bool
    ) -> Reals:
        """Exact sums over those rows, as a flat array. The `virial` is the worker's own."""
        return np.empty(0)

    def check_sums(self) -> None:
        """Raises if any of this step's was too large to be exact."""

    def scales(self) -> Reals | None:
        """The lengths that the potential is to see over those of the frame, if the box changes."""
        return None

    def lengths(self) -> tuple[Reals, Reals]:
        """If it has `scales`: the two arrays whose ratio they are, which its calls keep up."""
        raise NotImplementedError

    def _drift(self, atoms: Reals, forces: Reals, timestep: int, behind: float) -> None:
        bath = self._memory, self._heat(timestep), noise.key(self._seed, timestep)
        self._move(atoms, forces, timestep, (behind, self.dt, *bath))

    def _heat(self, timestep: int) -> float:
        if not self._thermostat:
            return 0.0
        return (1 - self._memory * self._memory) * self._thermal_energy(self._thermostat, timestep)

    def _move(
        self,
        atoms: Reals,
        forces: Reals,
        timestep: int,
        terms: _Terms,
    ) -> None:
        runaway, self.strays = _move(
            atoms, forces, self.points, self._inertia, terms, self._longest / self.dt
        )
        self._check(atoms, runaway, timestep, self.dt)

    def _check(self, atoms: Reals, runaway: int, timestep: int, dt: float) -> None:
        if runaway >= 0:
            speed = float(atoms[runaway, VELOCITY])
            what = _OVERLOADED if math.isfinite(speed) else NOT_FINITE
            if self._longest <= speed * dt < math.inf:
                what = f"would move by {speed * dt:.3g}, and the limit is {self._longest:.3g}"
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
def to_blame(atoms: Reals, runaway: int, i: int) -> int:
    """The row with the lower id. The first may be -1.

    Row `i` gets its speed in place of its velocity, on whose digits its holders may disagree.
    """
    speed = math.hypot(
        math.hypot(atoms[i, VELOCITY], atoms[i, VELOCITY + 1]), atoms[i, VELOCITY + 2]
    )
    atoms[i, VELOCITY], atoms[i, VELOCITY + 1] = speed, np.nan  # Its anchor then has no lead.
    return i if runaway < 0 or atoms[i, ID] < atoms[runaway, ID] else runaway


@inlined
def drift(atoms: Reals, i: int, times: Vector, points: Reals, strays: Strays) -> Strays:
    """For so long along each axis."""
    now = soon = move = 0.0
    simd.prefetch_to_write(points, (i + _AHEAD) * POINT)  # Other cores have read them.
    for axis in range(3):
        step = atoms[i, VELOCITY + axis] * times[axis]
        points[i, axis] = atoms[i, axis] = x = atoms[i, axis] + step
        away = x - atoms[i, ANCHOR + axis]
        now, soon, move = now + away * away, soon + (away + step) ** 2, move + step * step
    return max(strays[0], now), max(strays[1], soon), max(strays[2], move)


@Kernel
def _move(
    atoms: Out2, forces: In2, points: Out2, inertia: In1, terms: _Terms, speed_max: float
) -> tuple[int, Strays]:
    return _move_rows(atoms, forces, points, inertia, terms, speed_max)


@Kernel
def _move_on(
    course: CourseIn, inertia: In1, seed: int, dt: float, memory: float, heats: In1, limit: float
) -> None:
    """As `Integrator.advance`."""
    (atoms, forces, points), timestep = rows_of(course), course.clock[TIMESTEP]
    terms = dt / 2, dt, memory, heats[timestep % WINDOW], noise.compiled_key(seed, timestep)
    note_move(course, _move_rows(atoms, forces, points, inertia, terms, limit / dt))


@inlined
def _move_rows(
    atoms: Out2,
    forces: In2,
    points: Out2,
    inertia: In1,
    terms: _Terms,
    speed_max: float,
) -> tuple[int, Strays]:
    """Kicks for the time that the velocities are `behind`, and for half of `dt`, and drifts.

    An atom that is too fast or overloaded stays put. The first result is the row `to_blame`, or -1.
    """
    behind, dt, memory, heat, key = terms
    runaway, kind, push, jolt = -1, -1.0, 0.0, 0.0
    strays = (0.0, 0.0, 0.0)
    for i in range(len(atoms)):
        if atoms[i, TYPE] != kind:
            kind = atoms[i, TYPE]
            mass = inertia[int(kind)]
            push, jolt = (behind * memory + dt / 2) / mass, jolt_for(heat, mass)
        drawn = signed(noise.bits(unsigned(key), unsigned(atoms[i, ID]))) if heat else 0
        square = 0.0
        for axis in range(3):
            speed = atoms[i, VELOCITY + axis]
            if memory != 1:
                speed = jolted(speed, memory, drawn, axis, jolt)
            atoms[i, VELOCITY + axis] = speed = speed + forces[i, axis] * push
            square += speed * speed
        if (not square < speed_max * speed_max) | loads.is_overloaded(forces, i):
            runaway = to_blame(atoms, runaway, i)
            continue
        strays = drift(atoms, i, (dt, dt, dt), points, strays)
    return runaway, strays
