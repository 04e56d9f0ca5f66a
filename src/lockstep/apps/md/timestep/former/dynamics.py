"""Velocity Verlet for a stage with groups, thermostats that rescale, or a box that changes.

An atom's role says which force it feels and what acts on it, and `couplings` gives the factors for
its velocity. Positions stay in the *frame*, which is the box as it was when the step began. So a
box that changes moves no atom between domains, and only the points are scaled for the potential.
"""

import math
from typing import Any

import numpy as np

from lockstep.apps.atoms.box import DT, Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import exact_sums, noise
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    In3,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    load_all,
    signed,
    unsigned,
)
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.domains import charts
from lockstep.apps.md.domains.charts import owns
from lockstep.apps.md.integrate.groups import (
    ADDED,
    BATH,
    COUNTS,
    DRIFTS,
    FELT,
    FRICTION,
    SQUEEZED,
    Roles,
    felt,
    members,
    role_of,
    row_of,
)
from lockstep.apps.md.timestep.former import pacing
from lockstep.apps.md.timestep.former.couplings import FRAME, ROW, SEEN, VIRIAL, Couplings, Moment
from lockstep.apps.md.timestep.former.integrator import (
    SWERVE_GROWTH,
    Integrator,
    jolt_for,
    jolt_max,
    jolted,
    remaining,
)
from lockstep.apps.md.timestep.layout import ANCHOR, GROUPS, ID, TYPE, VELOCITY


class Dynamics(Integrator):
    """What all domains share is the variables of `couplings`."""

    def __init__(self, system: System, stage: Stage, seed: int, couplings: Couplings) -> None:
        super().__init__(system, stage, seed)
        self._couplings, self._roles = couplings, Roles(stage)
        self._frictions = [each for each in stage.keys.thermostats if each.kind == "langevin"]
        self._pacing: pacing.Pacing | None = None
        if stage.keys.adaptive_dt:
            self._pacing = pacing.Pacing(stage.keys.adaptive_dt, self._roles, self._inertia)
            self.combine = pacing.combine
        self._paces_first = stage.keys.adaptive_dt and stage.keys.adaptive_dt.before_rescaling
        self.changes_box = bool(stage.keys.changing_axes)
        self.measures = couplings.needs_sums
        self.needs_virial = stage.keys.barostat is not None

    def load(self) -> None:
        super().load()
        self._couplings.load()
        load_all(_move, _measure, _scale)
        if self._pacing:
            self._pacing.load()

    def resume(self, saved: Reals | None, box: Box, volume: float, is_new: bool) -> Reals | None:
        return self._couplings.resume(saved, box, volume, is_new)

    def set_up(self, shared: Any, sums: Any) -> Any:
        self._couplings.set_up(moment := self._moment(shared, sums))
        self._pace(moment, sums)
        return moment.variables

    def start(self, atoms: Reals, forces: Reals, timestep: int, shared: Any) -> Any:
        keys, masks = self._stage.keys, atoms[:, GROUPS].astype(np.int32)
        if keys.move:  # As in LAMMPS, they have their old velocities until their first timestep.
            for name, velocity in (keys.move | dict.fromkeys(keys.freeze or (), (0, 0, 0))).items():
                atoms[members(masks, self._stage.bit(name)), VELOCITY : VELOCITY + 3] = velocity
        return self._go_on(atoms, forces, timestep, self._couplings.moment(shared, None), 0.0)[1]

    def advance(
        self, atoms: Reals, forces: Reals, timestep: int, shared: Any, sums: Any
    ) -> tuple[Reals, Any]:
        return self._go_on(
            atoms, forces, timestep, self._end(timestep, shared, sums), shared[DT] / 2
        )

    def finish(self, atoms: Reals, forces: Reals, timestep: int, shared: Any, sums: Any) -> Any:
        moment, calm = self._end(timestep, shared, sums), [[1.0, 0.0]] * (len(self._frictions) + 1)
        terms = (shared[DT] / 2, 0.0, np.zeros(3), np.array(calm), 0, 0.0, 0.0)
        self._apply(atoms, forces, timestep, moment, terms, shared[DT])
        return moment.variables

    def measure(
        self, atoms: Reals, forces: Reals, chart: Reals, virial: Reals | None, shared: Any
    ) -> Reals:
        """They are `exact_sums`, unless pacers come with them."""
        sums = np.zeros((exact_sums.LIMBS, self._couplings.sums))
        if virial is not None:
            sums[: len(virial), :VIRIAL] = virial[:, :VIRIAL]
        kick = 0.0 if shared is None else shared[DT] / 2
        _measure(
            atoms, forces, chart, self._inertia, self._roles.bits, self._roles.table, kick, sums
        )
        if self._pacing:
            return self._pacing.with_pacers(exact_sums.total(sums), atoms, forces, chart, kick)
        return sums

    def skin_lost(self, shared: Any) -> float:
        return self._system.cutoff * (1 / _least_scale(shared) - 1) if self.changes_box else 0.0

    def view(self, points: Reals, chart: Reals, shared: Any) -> float:
        if not self.changes_box:
            return float(shared[DT])
        _scale(points[:-1], chart, shared[SEEN] / shared[FRAME])
        return float(shared[DT] / _least_scale(shared))

    def box(self, chart: Reals, shared: Any) -> Reals:
        corners = super().box(chart, shared)
        if self.changes_box:
            _scale(corners := corners.copy(), chart, shared[SEEN] / shared[FRAME])
        return corners

    def _moment(self, shared: Any, sums: Any) -> Moment:
        is_plain = sums is None or self._pacing
        return self._couplings.moment(shared, sums if is_plain else exact_sums.total(sums))

    def _end(self, timestep: int, shared: Any, sums: Any) -> Moment:
        self._couplings.end(moment := self._moment(shared, sums), timestep)
        is_due = self._pacing is not None and self._pacing.is_due(timestep)
        if is_due and self._paces_first:
            self._pace(moment, sums)
        self._couplings.rescale(moment, timestep)
        if is_due and not self._paces_first:
            self._pace(moment, sums)
        return moment

    def _pace(self, moment: Moment, sums: Reals) -> None:
        if self._pacing:
            moment.variables[DT] = moment.dt = self._pacing.choose(sums, moment.factors, moment.dt)

    def _go_on(
        self, atoms: Reals, forces: Reals, timestep: int, moment: Moment, behind: float
    ) -> tuple[Reals, Any]:
        middle, dt, frictions = self._couplings.begin(moment, timestep + 1), moment.dt, [(1.0, 0.0)]
        for keys in self._frictions:
            memory = remaining(dt, keys.damping)
            frictions.append((memory, (1 - memory * memory) * self._thermal_energy(keys, timestep)))
        key, leap = noise.key(self._seed, timestep) if self._frictions else 0, (0.0, 0.0)
        if self._pacing and self._pacing.is_due(timestep + 1):
            leap = self._pacing.leap(dt)
        strides = moment.variables[FRAME] / middle * dt
        terms = (behind, dt / 2, strides, np.array(frictions), key, *leap)
        return self._apply(atoms, forces, timestep, moment, terms, dt), moment.variables

    def _apply(
        self,
        atoms: Reals,
        forces: Reals,
        timestep: int,
        moment: Moment,
        terms: tuple[float, float, Reals, Reals, int, float, float],
        dt: float,
    ) -> Reals:
        rules = (self._inertia, self._roles.bits, self._roles.table, moment.factors, *terms)
        swerves, runaway = _move(atoms, forces, *rules, self._longest / dt)
        self._check(atoms, runaway, timestep, dt)
        return swerves


def _least_scale(shared: Reals) -> float:
    return float(min(*(shared[SEEN] / shared[FRAME]).tolist(), 1.0))


@Kernel
def _move(
    atoms: Out2,
    forces: In2,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    factors: In3,
    behind: float,
    ahead: float,
    strides: In1,
    frictions: In2,
    key: int,
    leap_time: float,
    leap: float,
    speed_max: float,
) -> tuple[Reals, int]:
    """Kicks for the time that the velocities are `behind`, scales them, kicks `ahead`, and drifts.

    A friction is a share of the velocity that stays, and a heat. It acts between the kicks.
    The `leap`s are those of `Pacing`.
    The second result is the first atom that is too fast, or -1.
    """
    swerves, kind, mask = np.empty(len(atoms)), -1.0, -1.0
    terms, bend, memory, jolt = np.empty((3, 5)), 0.0, 1.0, 0.0
    limit = (speed_max * min(2 * ahead / strides.max(), 1.0) if ahead else speed_max) ** 2
    for i in range(len(atoms)):
        if (atoms[i, TYPE] != kind) | (atoms[i, GROUPS] != mask):
            kind, mask = atoms[i, TYPE], atoms[i, GROUPS]
            role, mass = role_of(mask, bits), inertia[int(kind)]
            friction = int(roles[role, FRICTION])
            memory, jolt = frictions[friction, 0], jolt_for(frictions[friction, 1], mass)
            bend = 2 * ahead * strides.max() / mass
            for axis in range(3):
                factor = factors[int(roles[role, BATH]), int(roles[role, SQUEEZED]), axis]
                kept = memory if roles[role, FELT + axis] else 1.0
                terms[axis, 0], terms[axis, 1] = factor, (behind * factor * kept + ahead) / mass
                terms[axis, 2], terms[axis, 3] = roles[role, FELT + axis], roles[role, ADDED + axis]
                terms[axis, 4] = strides[axis] * roles[role, DRIFTS]
        drawn = signed(noise.bits(unsigned(key), unsigned(atoms[i, ID]))) if jolt else 0
        square = pull = 0.0
        for axis in range(3):
            force = forces[i, axis] * terms[axis, 2] + terms[axis, 3]
            speed = atoms[i, VELOCITY + axis] * terms[axis, 0]
            if memory != 1 and terms[axis, 2]:
                speed = jolted(speed, memory, drawn, axis, jolt)
            atoms[i, VELOCITY + axis] = speed = speed + force * terms[axis, 1]
            atoms[i, axis] += speed * terms[axis, 4]
            square, pull = square + speed**2, pull + force**2
        if not square < limit:
            return swerves, i
        swerves[i] = math.sqrt(pull) * bend
        if memory != 1:
            swerves[i] += jolt_max(square, memory, jolt) * strides.max() / SWERVE_GROWTH
        if leap:
            swerves[i] += min(math.sqrt(square) * leap_time, leap) / SWERVE_GROWTH
    return swerves, -1


@Kernel
def _measure(
    atoms: In2,
    forces: In2,
    chart: In2,
    inertia: In1,
    bits: IndicesIn,
    roles: In2,
    kick: float,
    sums: Out2,
) -> None:
    """Over the atoms that the chart's box owns, or all if it is empty, as if after the kick."""
    kind, mask, role, mass, push, at = -1.0, -1.0, 0, 0.0, 0.0, 0
    for i in range(len(atoms)):
        if len(chart) and not owns(chart, atoms, i, ANCHOR):
            continue
        if (atoms[i, TYPE] != kind) | (atoms[i, GROUPS] != mask):
            kind, mask = atoms[i, TYPE], atoms[i, GROUPS]
            role, mass = role_of(mask, bits), inertia[int(kind)]
            push, at = kick / mass, VIRIAL + row_of(roles, role) * ROW
        for axis in range(3):
            speed = atoms[i, VELOCITY + axis] + felt(forces[i, axis], roles, role, axis) * push
            exact_sums.add(sums, at + axis, mass * speed * speed)
        sums[0, at + 3] += roles[role, COUNTS]


@Kernel
def _scale(points: Out2, chart: In2, scales: In1) -> None:
    """From the frame to the box, which has the same centre."""
    shifts = (chart[charts.FRAME, :3] + chart[charts.FRAME, 3:6]) / 2 * (1 - scales)
    for i in range(len(points)):
        for axis in range(3):
            points[i, axis] = points[i, axis] * scales[axis] + shifts[axis]
