"""Declares the steps of one stage: its opening, and each step's box, links and timesteps."""

import dataclasses
import math
from collections.abc import Collection
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms import box, snapshot
from lockstep.apps.atoms.box import Box
from lockstep.apps.md.config.conditions import ALL
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.domains.balance import Balancer
from lockstep.apps.md.domains.charts import HIGH
from lockstep.apps.md.domains.decomposition import for_cores, force_max
from lockstep.apps.md.domains.domains import Division, Links, subdivided
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.timestep.former.couplings import Couplings
from lockstep.apps.md.timestep.former.dynamics import Dynamics
from lockstep.apps.md.timestep.former.integrator import Integrator
from lockstep.apps.md.timestep.former.minimizer import Minimizer
from lockstep.apps.md.timestep.former.opening import Opening
from lockstep.apps.md.timestep.simulation import STATE, Piece, Post, Simulation

# How much a barostat may shrink the box in a step, besides what the skin allows: in the first step
# of its stage, in one timestep, and as a multiple of the change in the step before.
_FIRST_SHRINK, _TIMESTEP_SHRINK, _SHRINK_GROWTH = 0.25, 0.02, 2
_HEADROOM = 2  # Of exact sums, for a later stage or a thicker skin.
_PLANNED_REACH = 2  # In cutoffs and skins, so that a plan still holds in a box that has shrunk.


class Staging:
    def __init__(
        self,
        stage: Stage,
        division: Division,
        potential: Potential,
        seed: int,
        reports: bool,
        earlier: "Staging | None",
    ) -> None:
        """A stage that `reports`, or is not plain, saves its box and its virial tensor."""
        self.stage, self.domains, system = stage, division.count, division.system
        self._reports = reports or bool(stage.keys.velocities)
        self._reports |= not is_plain(stage, ("langevin", "csvr"))
        self._system, self._division, self._potential = system, division, potential
        self._opening, self._earlier = Opening(system, stage, seed), earlier
        self._couplings: Couplings | None = None
        integrator = Integrator(system, stage, seed)
        if stage.keys.minimize:
            integrator = Minimizer(system, stage, seed)
        elif not is_plain(stage):
            self._couplings = Couplings(
                system, stage, seed, earlier._couplings if earlier else None
            )
            integrator = Dynamics(system, stage, seed, self._couplings)
        self._integrator = integrator
        self._exact_below: float = earlier._exact_below if earlier else 0.0
        """While forces stay below this, the domains decide no digit."""
        if earlier is None and potential.round_exactly(largest := force_max(division, stage.dt)):
            self._exact_below = _HEADROOM * largest
        is_exact = _is_bounded(stage) and force_max(division, stage.dt) < self._exact_below
        limit = self._exact_below if is_exact else math.inf
        self.simulation = Simulation(potential, integrator, self._reports, limit)
        self._has_changed_box: bool = bool(stage.keys.changing_axes)
        self._has_changed_box |= earlier is not None and earlier._has_changed_box
        reach = system.cutoff + division.skin
        self._planned = division.widened(
            system, reach * (_PLANNED_REACH - 1) * self._has_changed_box
        )
        self.balancer = Balancer(self._planned, potential)
        self._reached = lockstep.task(self.reached)

    def warm_up(self) -> None:
        self.simulation.warm_up()
        self.balancer.load()

    def declare(
        self, step: lockstep.SimulationStep, pauses: Collection[int], changed: Piece
    ) -> tuple[Piece, dict[int, Piece]]:
        """The step's piece, which is still to be saved, and those of some earlier timesteps.

        `changed` blocks replace those of the step before, where a stage begins.
        """
        stage, system = self.stage, self._system
        is_new, before = self._is_new(step), box.saved(step, system)
        before = before._replace(first=before.lengths) if is_new else before
        frame = before.frame(system)
        shrink = step.when(lambda number: self._shrink(before, number))
        post = Post(step, self._links(step, frame, shrink), self._division.widened(frame, 0.0))
        self.plan(step, frame, *map(step.previous, (snapshot.POSITIONS, snapshot.TYPES)))

        names = (*STATE, snapshot.GROUPS, *(() if is_new else (snapshot.FORCES,)))
        piece: Piece = {name: step.previous(name) for name in names if name in step.names}
        if is_new:
            piece |= changed
            self._opening.declare(step, piece)
        is_done = False
        if not is_plain(stage):
            has_them = snapshot.VARIABLES in step.names
            saved = step.previous(snapshot.VARIABLES).value if has_them else None
            volume = math.prod(before.reported(system)[1])
            piece[snapshot.VARIABLES] = self._integrator.resume(saved, before, volume, is_new)
            is_done = self._integrator.is_done(piece[snapshot.VARIABLES])
        if snapshot.FORCES not in piece or is_done:
            piece = self.simulation.declare(post, piece, self._reached(step.counter, 0), 0)
        # Only pauses tie the graph to this step. Without them, timesteps count from its start.
        first = stage.timestep(step.number - 1) if pauses else 0
        last = first + step.when(lambda number: stage.timestep(number) - self.reached(number, 0))
        seen, before_it = {}, first
        for timestep in (*pauses, last):
            if timestep > before_it and not is_done:
                reached = self._reached(step.counter, before_it - first)
                piece = self.simulation.declare(post, piece, reached, timestep - before_it)
            before_it, seen[timestep] = timestep, self.with_box(step, before, piece)
        return seen.pop(last), seen

    def reached(self, number: int, done: int) -> int:
        """The timestep once so many of a step's are done."""
        return self.stage.timestep(number - 1) + done

    def with_box(self, step: lockstep.Step, before: Box, piece: Piece) -> Piece:
        """From a piece in the step's frame to one in its own box."""
        if not self._reports:
            return piece
        keys = self.stage.keys
        variables = piece[snapshot.VARIABLES] if keys.changing_axes or keys.adaptive_dt else None
        blocks = box.declare(step, self._system, before, piece[snapshot.POSITIONS], variables)
        return piece | dict(zip((snapshot.POSITIONS, snapshot.BOX), blocks, strict=True))

    def plan(
        self, step: lockstep.SimulationStep, frame: snapshot.System, positions: Any, types: Any
    ) -> None:
        """Plans are for the first box, and are scaled to that of their step."""
        if frame != self._system or not all(frame.periodic):
            positions = box.as_in_first_box(self._system, frame, positions)
        is_new = self._earlier is not None and self._is_new(step)
        self.balancer.declare(step, positions, types, afresh=is_new)

    def _is_new(self, step: lockstep.Step) -> bool:
        return step.when(lambda number: number == self.stage.first_step)

    def _shrink(self, before: Box, number: int) -> float:
        """The share by which the links of a step allow the box to shrink."""
        shrink, keys = 0.0, self.stage.keys
        first, last = self.reached(number, 0), self.stage.timestep(number)
        if keys.barostat:
            change = float(np.abs(before.lengths / before.before - 1).max())
            is_unknown = first == self.stage.first_timestep or not self._division.skin
            shrink = _FIRST_SHRINK if is_unknown else min(_SHRINK_GROWTH * change, _FIRST_SHRINK)
            shrink = min(shrink, _TIMESTEP_SHRINK * (last - first))
        for axis in keys.stretches:
            assert self._couplings is not None
            length = self._couplings.stretched(before.first[axis], axis, last)
            shrink = max(shrink, 1 - length / before.lengths[axis] + 1e-12)
        return shrink

    def _links(self, step: lockstep.SimulationStep, frame: snapshot.System, shrink: float) -> Links:
        system, is_new = self._system, self._is_new(step)
        division = self._division.widened(frame, system.cutoff * shrink / (1 - shrink))
        planned = (self._earlier if is_new and self._earlier else self)._planned
        table = step.previous(snapshot.DOMAINS).value if snapshot.DOMAINS in step.names else ()
        wanted, is_exact = division, force_max(division, self.stage.dt) < self._exact_below
        if is_exact and _is_bounded(self.stage) and not division.is_given:
            wanted = for_cores(division, self._potential, step.cores)
        scale = min(np.divide(frame.lengths, system.lengths))
        if not len(table) or division.span > planned.span * scale:
            return wanted.regular_links(step.partition)
        table = np.array(table)
        for axis in np.flatnonzero(np.not_equal(frame.lengths, system.lengths)).tolist():
            ends, columns = (system.edges(axis, 1), frame.edges(axis, 1)), [axis, HIGH + axis]
            table[:, columns] = np.interp(table[:, columns], *ends)
        parts = max(wanted.count // division.count, 1)
        division = dataclasses.replace(division, count=division.count * parts)
        return division.links(subdivided(table, parts), step.partition)


def _is_bounded(stage: Stage) -> bool:
    """Whether every atom yields to its force at a known timestep, which limits that force."""
    keys = stage.keys
    if keys.forces or keys.integrate not in (None, (ALL,)) or keys.freeze or keys.move:
        return False
    return not (keys.adaptive_dt or keys.minimize)


def is_plain(stage: Stage, thermostats: tuple[str, ...] = ("langevin",)) -> bool:
    """Whether `Integrator` can do all that it asks for, besides other such `thermostats`."""
    keys = stage.keys
    return (
        _is_bounded(stage)
        and not keys.changing_axes
        and len(keys.thermostats) < 2
        and all(each.acts_on == ALL for each in keys.thermostats)
        and all(each.kind in thermostats for each in keys.thermostats)
    )
