"""Velocity Verlet for a stage with groups, thermostats that rescale, or a box that changes.

An atom's role says which force it feels and what acts on it, and `couplings` gives the factors for
its velocity. Positions stay in the *frame*, which is the box as it was when the step began. So a
box that changes moves no atom between domains, and only the points are scaled for the potential.
"""

from typing import Any

import numpy as np

from lockstep.apps.atoms.box import DT, Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import exact_sums, noise, simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    also_compiled,
    load_all,
    signed,
    unsigned,
)
from lockstep.apps.kernels.terms import Term, call_of, load_calls
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.forces import loads
from lockstep.apps.md.integrate import pacing
from lockstep.apps.md.integrate.couplings import ROW, VIRIAL, CouplingIn, Couplings, Moment, go_on
from lockstep.apps.md.integrate.course import (
    IS_TROUBLED,
    OWNED,
    TIMESTEP,
    WINDOW,
    Course,
    CourseIn,
    note_move,
    rows_of,
)
from lockstep.apps.md.integrate.groups import (
    ADDED,
    COUNTS,
    DRIFTS,
    FELT,
    FRICTION,
    Roles,
    members,
    role_of,
    row_of,
)
from lockstep.apps.md.integrate.integrator import (
    Integrator,
    Strays,
    drift,
    jolt_for,
    jolted,
    remaining,
    to_blame,
)
from lockstep.apps.md.integrate.nose_hoover import FRAME
from lockstep.apps.md.timestep.crew import Out3
from lockstep.apps.md.timestep.layout import GROUPS, ID, TYPE, VELOCITY


class Dynamics(Integrator):
    """Its variables are those of `couplings`."""

    def __init__(self, system: System, stage: Stage, seed: int, couplings: Couplings) -> None:
        super().__init__(system, stage, seed)
        self._couplings, self._roles = couplings, Roles(stage)
        self._frictions = [each for each in stage.keys.thermostats if each.kind == "langevin"]
        self._calm = np.array([[1.0, 0.0]] * (len(self._frictions) + 1))
        self._pacing: pacing.Pacing | None = None
        if stage.keys.adaptive_dt:
            rules = (self._roles, self._inertia, (couplings.sums - VIRIAL) // ROW)
            self._pacing = pacing.Pacing(stage.keys.adaptive_dt, *rules)
            self.combine = self._pacing.combine
        self._paces_first = stage.keys.adaptive_dt and stage.keys.adaptive_dt.before_rescaling
        self._changes_box = bool(stage.keys.changing_axes)
        self.measures = couplings.needs_sums
        self.needs_virial = stage.keys.barostat is not None
        self.needs_extent = self.needs_virial and bool({"s", "m"} & {*system.boundary})

    def load(self) -> None:
        super().load()
        self._couplings.load()
        load_all(_move, _measure)
        load_calls(_move_on, _measure_on)
        if self._pacing:
            self._pacing.load()

    def resume(self, saved: Reals | None, box: Box, is_new: bool) -> None:
        self.variables = self._couplings.resume(saved, box, is_new)
        self._moment, self._box = self._couplings.moment(self.variables), box

    def follow_faces(self, extent: Reals) -> None:
        self._couplings.take_volume(self.variables, self._box.after(None, extent))

    def set_up(self, sums: Any) -> None:
        self._couplings.set_up(self._renewed(sums))
        self._pace(sums)

    def start(self, atoms: Reals, forces: Reals, timestep: int) -> None:
        keys = self._stage.keys
        if keys.move:  # As in LAMMPS, they have their old velocities until their first timestep.
            masks = atoms[:, GROUPS].astype(np.int32)
            for name, velocity in (keys.move | dict.fromkeys(keys.freeze or (), (0, 0, 0))).items():
                atoms[members(masks, self._stage.bit(name)), VELOCITY : VELOCITY + 3] = velocity
        self._renewed(None)
        self._go_on(atoms, forces, timestep, 0.0)

    def advance(self, atoms: Reals, forces: Reals, timestep: int, sums: Any) -> None:
        dt = self._moment.dt
        self._end(timestep, sums)
        self._go_on(atoms, forces, timestep, dt / 2)

    def compiled(self, course: Course) -> list[Term]:
        if self._pacing or self.needs_extent:
            return []
        width = len(self._couplings.outlook(self._moment, self._stage.first_timestep))
        self._outlooks = np.zeros((WINDOW, width)), np.tile(self._calm, (WINDOW, 1, 1))
        roles = self._inertia, self._roles.bits, self._roles.table
        rules = *self._outlooks, *roles, self._seed, self._longest, self.measures
        move = call_of(_move_on, course, self._couplings.compiled(self._moment), *rules)
        return [move, *[call_of(_measure_on, course, *roles, self.dt / 2)] * self.measures]

    def look_ahead(self, timesteps: range) -> None:
        for each in timesteps:
            self._outlooks[0][each % WINDOW] = self._couplings.outlook(self._moment, each)
            if self._frictions:
                self._outlooks[1][each % WINDOW] = self._frictions_at(each)

    def lengths(self) -> tuple[Reals, Reals]:
        return self._moment.seen, self._moment.frame

    def finish(self, atoms: Reals, forces: Reals, timestep: int, sums: Any) -> None:
        dt = self._moment.dt
        self._end(timestep, sums)
        self._apply(atoms, forces, timestep, (dt / 2, 0.0, np.zeros(3), self._calm, 0), dt)

    def measure(
        self, atoms: Reals, forces: Reals, rows: Indices, virial: Reals, is_level: bool
    ) -> Reals:
        if not self.measures:
            return np.empty(0)
        kick, roles = 0.0 if is_level else self._moment.dt / 2, self._roles
        sums = np.zeros((exact_sums.LIMBS, self._couplings.sums))
        _measure(atoms, forces, rows, virial, self._inertia, roles.bits, roles.table, kick, sums)
        if self._pacing:
            return np.append(sums, self._pacing.find(atoms, forces, rows, kick))
        return sums.ravel()

    def check_sums(self) -> None:
        if self._stage.keys.thermostats or self._stage.keys.barostat:
            self._moment.check_sums()

    def scales(self) -> Reals | None:
        return self._moment.seen / self._moment.frame if self._changes_box else None

    def _renewed(self, sums: Reals | None) -> Moment:
        return self._moment.renewed(sums if self.measures else None)

    def _end(self, timestep: int, sums: Any) -> None:
        self._couplings.end(moment := self._renewed(sums), timestep)
        is_due = self._pacing is not None and self._pacing.is_due(timestep)
        if is_due and self._paces_first:
            self._pace(sums)
        self._couplings.rescale(moment, timestep)
        if is_due and not self._paces_first:
            self._pace(sums)

    def _pace(self, sums: Reals) -> None:
        if self._pacing:
            moment = self._moment
            moment.variables[DT] = moment.dt = self._pacing.choose(sums, moment.factors, moment.dt)

    def _go_on(self, atoms: Reals, forces: Reals, timestep: int, behind: float) -> None:
        self._couplings.begin(moment := self._moment, timestep + 1)
        dt, frictions = moment.dt, self._frictions_at(timestep)
        key = noise.key(self._seed, timestep) if self._frictions else 0
        strides = (
            moment.frame / moment.middle * dt
        )  # In the frame, a shrunk box's moves are longer.
        terms = (behind, dt / 2, strides, frictions, key)
        self._apply(atoms, forces, timestep, terms, max(dt, *strides.tolist()))

    def _frictions_at(self, timestep: int) -> Reals:
        frictions = self._calm.copy()
        for at, keys in enumerate(self._frictions, 1):
            memory = remaining(self._moment.dt, keys.damping)
            frictions[at] = memory, (1 - memory * memory) * self._thermal_energy(keys, timestep)
        return frictions

    def _apply(
        self,
        atoms: Reals,
        forces: Reals,
        timestep: int,
        terms: tuple[float, float, Reals, Reals, int],
        dt: float,
    ) -> None:
        rules = (self._inertia, self._roles.bits, self._roles.table, self._moment.factors, *terms)
        runaway, self.strays = _move(atoms, forces, self.points, *rules, self._longest / dt)
        self._check(atoms, runaway, timestep, dt)


@also_compiled
def _move_rows(
    atoms: Out2,
    forces: In2,
    points: Out2,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    factors: In2,
    behind: float,
    ahead: float,
    strides: In1,
    frictions: In2,
    key: int,
    speed_max: float,
) -> tuple[int, Strays]:
    """Kicks for the time that the velocities are `behind`, scales them, kicks `ahead`, and drifts.

    A friction is a share of the velocity that stays, and a heat. It acts between the kicks.
    An atom that is too fast or overloaded stays put. The first result is the row `to_blame`, or -1.
    """
    runaway, kind, mask, strays = -1, -1.0, -1.0, (0.0, 0.0, 0.0)
    terms, memory, jolt, feels = np.empty((3, 5)), 1.0, 0.0, False
    for i in range(len(atoms)):
        if (atoms[i, TYPE] != kind) | (atoms[i, GROUPS] != mask):
            kind, mask = atoms[i, TYPE], atoms[i, GROUPS]
            role, mass = role_of(mask, bits), inertia[int(kind)]
            friction = int(roles[role, FRICTION])
            memory, jolt = frictions[friction, 0], jolt_for(frictions[friction, 1], mass)
            for axis in range(3):
                factor = factors[row_of(roles, role), axis]
                kept = memory if roles[role, FELT + axis] else 1.0
                terms[axis, 0], terms[axis, 1] = factor, (behind * factor * kept + ahead) / mass
                terms[axis, 2], terms[axis, 3] = roles[role, FELT + axis], roles[role, ADDED + axis]
                terms[axis, 4] = strides[axis] * roles[role, DRIFTS]
            feels = terms[0, 2] + terms[1, 2] + terms[2, 2] > 0
        drawn = signed(noise.bits(unsigned(key), unsigned(atoms[i, ID]))) if jolt else 0
        square = 0.0
        for axis in range(3):
            force = forces[i, axis] * terms[axis, 2] + terms[axis, 3]
            speed = atoms[i, VELOCITY + axis] * terms[axis, 0]
            if memory != 1 and terms[axis, 2]:
                speed = jolted(speed, memory, drawn, axis, jolt)
            atoms[i, VELOCITY + axis] = speed = speed + force * terms[axis, 1]
            square += speed**2
        if (not square < speed_max * speed_max) | (feels & loads.is_overloaded(forces, i)):
            runaway = to_blame(atoms, runaway, i)
            continue
        strays = drift(atoms, i, (terms[0, 4], terms[1, 4], terms[2, 4]), points, strays)
    return runaway, strays


_move = Kernel(_move_rows)


@also_compiled
def _measure_rows(
    atoms: In2,
    forces: In2,
    rows: IndicesIn,
    virial: In2,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    kick: float,
    sums: Out2,
) -> None:
    """As if after the kick. Three lanes are the axes, so `forces` needs a spare row after it."""
    for limb in range(len(virial)):
        for axis in range(VIRIAL):
            sums[limb, axis] = virial[limb, axis]
    limbs = np.zeros((sums.shape[1] // ROW, exact_sums.ENERGY_LIMBS * simd.DOUBLES))
    at = 0
    while at < len(rows):  # The sums of a run of like atoms stay in registers.
        kind, mask = atoms[unsigned(rows[at]), TYPE], atoms[unsigned(rows[at]), GROUPS]
        role, mass = role_of(mask, bits), inertia[int(kind)]
        felt, added = simd.load_at(roles, role, FELT), simd.load_at(roles, role, ADDED)
        push, place, first = kick / mass, row_of(roles, role), at
        own = exact_sums.load_lanes(limbs, place)
        while at < len(rows):
            i = unsigned(rows[unsigned(at)])
            if (atoms[i, TYPE] != kind) | (atoms[i, GROUPS] != mask):
                break
            force = simd.load_at(forces, i, 0) * felt + added
            speed = simd.load_at(atoms, i, VELOCITY) + force * push
            own, at = exact_sums.with_lanes(own, mass * speed * speed), at + 1
        exact_sums.store_lanes(limbs, place, own)
        sums[0, VIRIAL + place * ROW + 3] += roles[role, COUNTS] * (at - first)
    for place in range((sums.shape[1] - VIRIAL) // ROW):
        for limb in range(exact_sums.ENERGY_LIMBS):
            for axis in range(3):
                sums[limb, VIRIAL + place * ROW + axis] += limbs[place, limb * simd.DOUBLES + axis]
    exact_sums.carry(sums)


_measure = Kernel(_measure_rows)


@Kernel
def _move_on(
    course: CourseIn,
    coupling: CouplingIn,
    outlooks: In2,
    frictions: Out3,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    seed: int,
    longest: float,
    measures: int,
) -> None:
    """As `Dynamics.advance`. Once anything has gone wrong, atoms stay where they are."""
    (atoms, forces, points), timestep = rows_of(course), course.clock[TIMESTEP]
    sums, dt = course.sums[1 : len(course.sums) * measures], coupling.variables[DT]
    if not go_on(coupling, sums, outlooks[timestep % WINDOW], seed, timestep):
        course.clock[IS_TROUBLED] = True
    if course.clock[IS_TROUBLED]:
        return
    strides, most = np.empty(3), dt
    for axis in range(3):
        strides[axis] = coupling.variables[FRAME + axis] / coupling.middle[axis] * dt
        most = max(most, strides[axis])
    kicks = dt / 2, dt / 2, strides, frictions[timestep % WINDOW]
    rules = inertia, bits, roles, coupling.factors
    limits = noise.compiled_key(seed, timestep), longest / most
    note_move(course, _move_rows(atoms, forces, points, *rules, *kicks, *limits))


@Kernel
def _measure_on(course: CourseIn, inertia: In1, bits: IndicesIn, roles: In2, kick: float) -> None:
    (atoms, forces, _), rows = rows_of(course), course.owned[: course.clock[OWNED]]
    sums = course.sums[1:].reshape(exact_sums.LIMBS, -1)
    sums[:] = 0.0
    _measure_rows(atoms, forces, rows, course.virial, inertia, bits, roles, kick, sums)
