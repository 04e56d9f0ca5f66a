"""The tasks of one domain in one timestep.

One task adds up the last forces, moves the atoms, evaluates the potential and sends its parts off.
A potential that first needs sums over each atom's neighbours, such as a density, takes one more
task and hop for each round of them.
"""

from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.md import anchors, charts, halo
from lockstep.apps.md.charts import LENGTHS, PLACE, Routes
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.integrator import Integrator
from lockstep.apps.md.kernel import Indices, Reals
from lockstep.apps.md.layout import ANCHOR, ATOM, FORCE, TALLY
from lockstep.apps.md.neighbour_lists import Lists


class Carried(NamedTuple):
    """What a domain's next timestep starts from, besides messages."""

    atoms: Any = None
    """Its copies of all that it holds. None in a step's first timestep."""
    kinetic: Any = None
    """Of the owned atoms, if a thermostat needs it."""
    lists: Any = None
    """None once they are stale."""
    parts: Any = None
    """Its own parts of the forces."""


class Midway(NamedTuple):
    """What the later rounds of a timestep need."""

    lists: Any
    points: Any
    renewed: Any
    sums: Any
    parts: Any


class Timestep:
    def __init__(self, potential: Potential, integrator: Integrator, skin: float) -> None:
        self._potential, self._integrator, self._skin = potential, integrator, skin

    def advance(
        self,
        where: bytes,
        cells: bytes | None,
        first: int,
        turn: int,
        carried: tuple[Any, ...],
        messages: list[Reals],
    ) -> tuple[Any, ...]:
        """Moves on from timestep `first + turn`, unless the atoms have just come from the cells.

        Its `carried.kinetic` is that of all domains. A step's last timestep sends to the `cells`.
        The result is the atoms and their kinetic energy, and then what `go_on` gives.
        """
        atoms, kinetic, block, parts = carried
        chart, packed, timestep = charts.read(where), halo.joined(messages), first + turn
        arrived, moves = halo.arrivals(packed, FORCE), atoms is not None
        if block is None or len(arrived):
            atoms, parts = _regroup(atoms, parts, arrived, chart)
            block = Lists.build(atoms, chart).block()
        else:
            atoms = _shared_copy(atoms)
        lists = Lists.read(block)
        if moves:
            forces = halo.add_up(packed, FORCE, parts, _place_in(chart), atoms, lists.index)
            self._integrator.advance(atoms, forces, timestep, kinetic)
        if self._integrator.rescales:
            kinetic = self._integrator.kinetic(atoms, lists.sources[lists.owned])
        points, renewed = lists.place(atoms, chart), None
        if cells is None:
            renewed = anchors.renew(atoms, chart, self._skin, timestep + 1, self._integrator.dt)
        else:
            anchors.drop(atoms, chart, self._skin, timestep + 1)
        state = Midway(block, points, renewed, np.empty((len(atoms), 0)), None)
        return atoms, kinetic, *self._evaluate(chart, cells, 0, atoms, lists, state)

    def go_on(
        self,
        where: bytes,
        cells: bytes | None,
        done: int,
        atoms: Reals,
        midway: tuple[Any, ...],
        messages: list[Reals],
    ) -> tuple[Any, ...]:
        """After `done` rounds. The result is a `Midway`, or after the last round the rest of a
        `Carried`, and then a message for each partner."""
        state, chart = Midway(*midway), charts.read(where)
        lists, width = Lists.read(state.lists), state.parts.shape[1]
        totals = halo.add_up(
            halo.joined(messages), width, state.parts, _place_in(chart), atoms, lists.index
        )
        sums = np.hstack([state.sums, totals]) if state.sums.size else totals
        return self._evaluate(chart, cells, done, atoms, lists, state._replace(sums=sums))

    def _evaluate(
        self,
        chart: Reals,
        cells: bytes | None,
        done: int,
        atoms: Reals,
        lists: Lists,
        state: Midway,
    ) -> tuple[Any, ...]:
        points = lists.points(state.points, atoms, chart)
        if done < self._potential.rounds:
            values = self._potential.partial_sums(points, state.sums)
            parts = lists.by_atom(values, values.shape[1], len(atoms))
            messages = halo.send(atoms, parts, lists.routes, halo.NO_ROUTES)
            return *state._replace(parts=parts), *messages
        values = self._potential.forces(points, state.sums, tally=cells is not None)
        parts = lists.by_atom(values, FORCE if cells is None else TALLY, len(atoms))
        if cells is not None:
            return None, None, *_send_home(atoms, parts, lists.sources[lists.owned], cells)
        if state.renewed is None:
            return state.lists, parts, *halo.send(atoms, parts, lists.routes, halo.NO_ROUTES)
        rows = state.renewed[:, 3].astype(np.int32)
        starts, leaving = charts.new_routes(atoms[rows, ANCHOR:], state.renewed, chart)
        shared = charts.routes(atoms, ANCHOR, chart)
        return None, parts, *halo.send(atoms, parts, shared, Routes(starts, rows[leaving]))


def _place_in(chart: Reals) -> int:
    return int(chart[LENGTHS, PLACE])


def _shared_copy(atoms: Reals) -> Reals:
    copy = lockstep.empty(atoms.shape)
    copy[:] = atoms
    return copy


def _regroup(atoms: Reals | None, parts: Any, arrived: Reals, chart: Reals) -> tuple[Reals, Reals]:
    """The atoms that are still held and those that have arrived, and the parts of the former."""
    if atoms is None:
        return _shared_copy(arrived), halo.NO_PARTS
    kept = charts.held_here(atoms, ANCHOR, chart)
    joined = lockstep.empty((len(kept) + len(arrived), ATOM))
    atoms.take(kept, axis=0, out=joined[: len(kept)], mode="clip")
    joined[len(kept) :] = arrived
    return joined, parts.take(kept, axis=0)


def _send_home(atoms: Reals, parts: Reals, owned: Indices, cells: bytes) -> list[Reals]:
    shared = charts.routes(atoms, ANCHOR, charts.read(cells), overlapping=True)
    is_owned = np.zeros(len(atoms), bool)
    is_owned[owned] = True
    places = np.flatnonzero(is_owned[shared.rows])
    leaving = Routes(np.searchsorted(places, shared.starts).astype(np.int32), shared.rows[places])
    return halo.send(atoms, parts, shared, leaving)
