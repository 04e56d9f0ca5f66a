"""The tasks of one step: take up the piece, repeat the timestep, and pack the next piece.

The piece keeps the forces at its positions, so a step evaluates them once for each timestep.
"""

import operator
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.md import domains, grouping, halo, layout, redistribution, snapshot
from lockstep.apps.md.balance import Balancer
from lockstep.apps.md.forces import ManyBody, Potential, columns
from lockstep.apps.md.integrator import Integrator
from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.layout import ATOM, ENERGY, FORCE
from lockstep.apps.md.many_body import ManyBodyStage
from lockstep.apps.md.snapshot import Sum, System
from lockstep.apps.md.stage import FieldStage

STATE = (snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.IMAGES)
"""The blocks that a step needs to start from, besides the sums."""

_PIECE = (*STATE, snapshot.FORCES, snapshot.ENERGIES, snapshot.SUMS)
_PLAIN_BYTES_MAX = 4096  # Every task of the step holds its own copy of a plain argument.
_TIMESTEPS_A_SORT = 16  # In between, blocks such as the ids may stay the same from step to step.


class Simulation:
    def __init__(self, system: System, potential: Potential, integrator: Integrator) -> None:
        self._system, self._potential, self._integrator = system, potential, integrator
        self.balancer = Balancer(system, potential.cost)
        stage: Any = ManyBodyStage if isinstance(potential, ManyBody) else FieldStage
        self._advance = stage("advance", system, potential, self.advance, tally=False)
        self._finish = stage("finish", system, potential, self.finish, tally=True)
        self._halo: halo.Halo = self._advance.halo
        self._unpack, self._take_up = lockstep.task(self.unpack), lockstep.task(self.take_up)

    def warm_up(self) -> None:
        parts = (self._advance, self.balancer, self._potential, self._integrator)
        for part in (redistribution, grouping, halo, *parts):
            part.load()
        columns.load(listing=False)

    def declare(self, step: lockstep.SimulationStep) -> None:
        system, rescales = self._system, self._integrator.rescales
        timesteps = system.timesteps_per_step
        first, has_forces = step.number * timesteps, snapshot.FORCES in step.names
        previous = [*map(step.previous, _PIECE[: len(STATE) + has_forces])]
        plan = self.balancer.planned(step)
        self.balancer.declare(step, step.previous(snapshot.POSITIONS))
        if plan is None:
            sums = step.previous(snapshot.SUMS).value
            cost_s = self._potential.cost.of(sums[Sum.ATOMS], sums[Sum.PAIRS])
            partners, begin = domains.cells(system).partners(step.partition), self._unpack
        else:
            dealt = deal_out.options(outputs=len(plan.domains))(plan.domains, previous)
            previous = redistribution.exchange(step, "out", dealt, plan.domains, plan.cells)
            cost_s, partners, begin = plan.cost_s, plan.partners, self._take_up
        chart: Any = halo.chart_of(system.origin, system.lengths, system.cutoff, partners)
        # A small block that lasts the whole step would keep the memory around it from reuse.
        chart = chart if chart.nbytes <= _PLAIN_BYTES_MAX else share(chart)
        place, sent = halo.Place(chart, domains.numbers_of(partners)[1:], cost_s), 1 + len(partners)

        def summed(state: list[Any]) -> list[Any]:
            return state[:sent] + [step.allreduce(operator.add, each) for each in state[sent:]]

        def timestep(state: list[Any], turn: Any) -> list[Any]:
            more, outputs = (first + has_forces, turn, *state[sent:]), sent + rescales
            return summed(self._advance.declare(step, place, state[:sent], *more, outputs=outputs))

        def finish(cells: Reals | None, outputs: int) -> Any:
            more = (first + timesteps, cells, *state[sent:])
            return self._finish.declare(step, place, state[:sent], *more, outputs=outputs)

        state = summed(begin.options(outputs=sent + rescales)(chart, previous, first))
        state = step.repeat(timesteps - has_forces, timestep, state)
        if plan is None:
            piece = finish(None, len(_PIECE))
        else:
            *dealt, sums = finish(plan.cells, len(plan.cells) + 1)
            piece = [
                *pack(redistribution.exchange(step, "back", dealt, plan.cells, plan.domains)),
                sums,
            ]
        for name, block in zip(_PIECE, piece, strict=True):
            step.save(name, block)

    def unpack(self, chart: Reals, piece: list[Any], timestep: int) -> tuple[Any, ...]:
        return self.take_up(chart, [_rows_of(*piece)], timestep)

    def take_up(self, chart: Reals, dealt: list[Reals], timestep: int) -> tuple[Any, ...]:
        """Makes the step's first move, unless the piece has no forces, as an initial one."""
        rows = _joined(dealt)
        if timestep % _TIMESTEPS_A_SORT < self._system.timesteps_per_step:
            # Atoms that are close in space then stay close in memory for a while.
            slots = columns.sort(rows, np.empty((0, 3)), self._system.cutoff).slots
            rows = rows.take(np.argsort(slots, kind="stable"), axis=0)
        atoms = lockstep.empty((len(rows), ATOM))
        atoms[:] = rows[:, :ATOM]
        if rows.shape[1] > ATOM:
            return self.advance(chart, atoms, rows[:, ATOM:].copy(), timestep, 0)
        return *self._halo.send(chart, atoms), *[0.0] * self._integrator.rescales

    def advance(
        self,
        chart: Reals,
        atoms: Reals,
        forces: Reals,
        first: int,
        turn: int,
        kinetic: float | None = None,
    ) -> tuple[Any, ...]:
        kinetic = self._integrator.advance(atoms, forces, first + turn, kinetic)
        state = self._halo.send(chart, atoms)
        return (*state, kinetic) if self._integrator.rescales else state

    def finish(
        self,
        chart: Reals,
        atoms: Reals,
        forces: Reals,
        timestep: int,
        cells: Reals | None,
        kinetic: float | None = None,
    ) -> tuple[Any, ...]:
        """The piece, or the atoms for each of several cells, and then the sums."""
        kinetic = self._integrator.finish(atoms, forces, timestep, kinetic)
        potential, virial, pairs = (
            forces[:, column].sum() for column in (ENERGY, layout.VIRIAL, layout.PAIRS)
        )
        sums = np.array([len(atoms), potential, kinetic, virial, pairs])
        if cells is None:
            return *_piece_of(atoms, forces), sums
        return *redistribution.deal(np.hstack([atoms, forces[:, : ENERGY + 1]]), cells), sums


@lockstep.task
def share(chart: Reals) -> Reals:
    return chart


@lockstep.task
def deal_out(boxes: Reals, piece: list[Any]) -> list[Reals]:
    return redistribution.deal(_rows_of(*piece), boxes)


@lockstep.task(outputs=len(_PIECE) - 1)
def pack(dealt: list[Reals]) -> tuple[Any, ...]:
    rows = _joined(dealt)
    return _piece_of(rows, rows[:, ATOM:])


def _piece_of(atoms: Reals, forces: Reals) -> tuple[Any, ...]:
    return (
        atoms[:, layout.ID].astype(np.int64),
        atoms[:, layout.TYPE].astype(np.int32) + 1,
        atoms[:, :3],
        atoms[:, _vector(layout.VELOCITY)],
        atoms[:, _vector(layout.IMAGE)].astype(np.int32),
        forces[:, :FORCE],
        forces[:, ENERGY],
    )


def _rows_of(ids: Any, types: Any, positions: Reals, *vectors: Any) -> Reals:
    """Atoms, each followed by its force if the piece has them."""
    columns = [positions, types[:, None] - 1, ids[:, None], *vectors]
    return np.concatenate(columns, 1, out=np.empty((len(ids), 5 + 3 * len(vectors))))


def _joined(dealt: list[Reals]) -> Reals:
    return np.concatenate(dealt) if len(dealt) > 1 else dealt[0]


def _vector(first: int) -> slice:
    return slice(first, first + 3)
