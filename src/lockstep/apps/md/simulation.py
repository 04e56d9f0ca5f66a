"""The tasks of one step: unpack the piece, repeat the timestep, and pack the next piece.

Forces are not saved. Computing them once more costs less than storing them on two machines.
"""

import functools
import operator
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.md import dealing, domains, halo, layout, snapshot, stage
from lockstep.apps.md.balance import ATOM_COST, Balancer
from lockstep.apps.md.dealing import Deal
from lockstep.apps.md.forces import Potential, columns
from lockstep.apps.md.forces.eam import EmbeddedAtom
from lockstep.apps.md.integrator import Integrator
from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.snapshot import Sum, System
from lockstep.apps.md.stage import Place, Stage

STATE = (snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.IMAGES)
"""The blocks that the next step starts from, besides the sums."""

_PIECE = (*STATE, snapshot.ENERGIES, snapshot.SUMS)
_SENT = 1 + halo.FACES  # The blocks from `halo.send`.
_SLAB_COST = 1_000_000  # In the units of `ATOM_COST`.
_SLABS_MAX = 64
_PLAIN_BYTES_MAX = 4096  # Every task of the step holds its own copy of a plain argument.


class Simulation:
    def __init__(self, system: System, potential: Potential, integrator: Integrator) -> None:
        self._system, self._potential, self._integrator = system, potential, integrator
        self.balancer = Balancer(system, potential.pair_cost)
        self._unpack = lockstep.task(outputs=_SENT)(self.unpack)
        self._take_up = lockstep.task(outputs=_SENT)(self.take_up)
        self._embed = None
        if isinstance(potential, EmbeddedAtom):
            self._embed = Stage("embed", system.cutoff, potential.embed, self.embed)
        forces, tally = (functools.partial(potential.forces, tally=on) for on in (False, True))
        self._advance = Stage("advance", system.cutoff, forces, self.advance)
        self._finish = Stage("finish", system.cutoff, tally, self.finish, returns_atoms=False)

    def warm_up(self) -> None:
        for part in (dealing, halo, stage, self._potential, self._integrator):
            part.load()

    def declare(self, step: lockstep.SimulationStep) -> None:
        timesteps, rescales = self._system.timesteps_per_step, self._integrator.rescales
        first, previous = step.number * timesteps, [*map(step.previous, STATE)]
        cells, plan = domains.cells(self._system), self.balancer.planned(step)
        self.balancer.declare(step, step.previous(snapshot.POSITIONS))
        around = halo.surroundings(plan.domains if plan else cells, step.partition)
        # A small block that lasts the whole step would keep the memory around it from reuse.
        chart = around.chart if around.chart.nbytes <= _PLAIN_BYTES_MAX else share(around.chart)
        if plan is None:
            sums = step.previous(snapshot.SUMS).value
            cost = sums[Sum.ATOMS] * ATOM_COST + sums[Sum.PAIRS] * self._potential.pair_cost
            state = self._unpack(chart, *previous)
        else:
            cost, out = plan.costs[step.partition], Deal(step, "out", cells, plan.domains)
            hands = deal_out.options(outputs=len(out.boxes))(out.boxes, *previous)
            state = self._take_up(chart, out.exchange(hands))
        place = Place(around, chart, int(min(max(cost / _SLAB_COST, 1), _SLABS_MAX)))

        def with_forces(last: Stage, state: list[Any], *more: Any, outputs: int) -> list[Any]:
            sent, kinetic = state[:_SENT], state[_SENT:]
            if self._embed is not None:
                sent = self._embed.declare(step, place, sent, outputs=_SENT)
            return last.declare(step, place, sent, *more, *kinetic, outputs=outputs)

        def timestep(state: list[Any], turn: Any) -> list[Any]:
            state = with_forces(self._advance, state, first, turn, outputs=_SENT + rescales)
            return state[:_SENT] + [step.allreduce(operator.add, each) for each in state[_SENT:]]

        state = step.repeat(timesteps, timestep, state + [None] * rescales)
        finish = functools.partial(with_forces, self._finish, state, first + timesteps)
        if plan is None:
            piece = finish(None, outputs=len(_PIECE))
        else:
            back = Deal(step, "back", plan.domains, cells)
            *hands, sums = finish(back.boxes, outputs=len(back.boxes) + 1)
            piece = [*pack(back.exchange(hands)), sums]
        for name, block in zip(_PIECE, piece, strict=True):
            step.save(name, block)

    def unpack(self, chart: Reals, *state: Any) -> tuple[Reals, ...]:
        return self.take_up(chart, [_atoms_of(*state)])

    def take_up(self, chart: Reals, hands: list[Reals]) -> tuple[Reals, ...]:
        # Atoms that are close in space stay close in memory for the rest of the step.
        atoms = _joined(hands)
        slots = columns.sort(atoms, np.empty((0, 3)), self._system.cutoff).slots
        order = np.argsort(slots, kind="stable")
        atoms = atoms.take(order, axis=0, out=lockstep.empty(atoms.shape), mode="clip")
        return halo.send(chart, atoms, layout.POINT)

    def embed(self, chart: Reals, atoms: Reals, values: Reals) -> tuple[Reals, ...]:
        atoms[:, layout.POINT : layout.EMBEDDED_POINT] = values
        return halo.send(chart, atoms, layout.EMBEDDED_POINT)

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
        state = halo.send(chart, atoms, layout.POINT)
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
            forces[:, column].sum() for column in (layout.ENERGY, layout.VIRIAL, layout.PAIRS)
        )
        atoms[:, layout.SAVED_ENERGY] = forces[:, layout.ENERGY]
        blocks = pack([atoms]) if cells is None else dealing.deal(atoms, cells)
        return *blocks, np.array([len(atoms), potential, kinetic, virial, pairs])


@lockstep.task
def share(chart: Reals) -> Reals:
    return chart


@lockstep.task
def deal_out(boxes: Reals, *state: Any) -> list[Reals]:
    return dealing.deal(_atoms_of(*state), boxes)


@lockstep.task(outputs=len(_PIECE) - 1)
def pack(hands: list[Reals]) -> tuple[Any, ...]:
    atoms = _joined(hands)
    return (
        atoms[:, layout.ID].astype(np.int64),
        atoms[:, layout.TYPE].astype(np.int32) + 1,
        atoms[:, :3],
        atoms[:, _vector(layout.VELOCITY)],
        atoms[:, _vector(layout.IMAGE)].astype(np.int32),
        atoms[:, layout.SAVED_ENERGY],
    )


def _atoms_of(ids: Any, types: Any, positions: Reals, velocities: Reals, images: Any) -> Reals:
    atoms = np.zeros((len(ids), layout.ATOM))
    atoms[:, :3], atoms[:, layout.TYPE], atoms[:, layout.ID] = positions, types - 1, ids
    atoms[:, _vector(layout.VELOCITY)], atoms[:, _vector(layout.IMAGE)] = velocities, images
    return atoms


def _joined(hands: list[Reals]) -> Reals:
    return np.concatenate(hands) if len(hands) > 1 else hands[0]


def _vector(first: int) -> slice:
    return slice(first, first + 3)
