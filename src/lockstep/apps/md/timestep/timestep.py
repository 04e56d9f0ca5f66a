"""The tasks of one domain in one timestep.

One task adds up the last forces, moves the atoms, evaluates the potential and sends its parts off.
A potential that first needs sums over each atom's neighbours, such as a density, takes one more
task and hop for each round of them. An integrator that needs sums over all atoms at the new forces
takes one more task, which `measure`s them.

A domain whose lists have not held *gives up*: its parts and messages are None from then on, and its
sums NaN. So do all that hear from it, and `second_try` takes over.
"""

import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import (
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    load_all,
    signed,
)
from lockstep.apps.md.domains import charts
from lockstep.apps.md.domains.charts import FRAME, LENGTHS, PARTNERS, PLACE, SKIN, Routes
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.timestep import accidents, anchors, halo
from lockstep.apps.md.timestep.accidents import Accident
from lockstep.apps.md.timestep.former.integrator import BlowUp, Integrator
from lockstep.apps.md.timestep.layout import ANCHOR, ATOM, FORCE, ID
from lockstep.apps.md.timestep.neighbour_lists import Lists
from lockstep.apps.md.timestep.rows import copy

NO_SUMS = np.empty((0, 0))


class State(NamedTuple):
    """What a domain's task leaves for its next one, besides messages."""

    atoms: Any = None
    """Its copies of all that it holds, in the order of their ids."""
    lists: Any = None
    renewed: Any = None
    """From `anchors.renew`. Unless it is None, the lists are stale after this timestep.

    A domain that has given up keeps its `Accident` here, if it has had one.
    """
    shared: Any = None
    """See `Integrator`."""
    points: Any = None
    """This and the next are for the timestep's later rounds."""
    sums: Any = None
    """After the last round, `exact_sums` of the domain's virial tensor, where that is wanted."""
    parts: Any = None
    """Its own parts of what it has sent."""


class Timestep:
    survives = False
    """Whether a blow-up becomes an `Accident`, and is not raised."""

    def __init__(self, potential: Potential, integrator: Integrator, reports: bool) -> None:
        self._potential, self._integrator, self._reports = potential, integrator, reports

    def measure(
        self, where: bytes, given: tuple[Any, ...], messages: list[Reals]
    ) -> tuple[Any, ...]:
        """The atoms, unless they are the same as before, their forces, and the domain's sums."""
        before, block, renewed, shared, _, virial, parts = given
        chart = charts.read(where)
        if _any_is_none(parts, *messages):
            nothing = (before[:0], np.empty((0, FORCE)), chart, None, shared)
            return None, None, self._integrator.measure(*nothing) + np.nan
        merged, forces = _gather(chart, before, Lists.read(block), renewed, parts, messages)
        atoms = before if merged is None else merged
        return merged, forces, self._integrator.measure(atoms, forces, chart, virial, shared)

    def advance(
        self,
        where: bytes,
        cells: bytes | None,
        first: int,
        turn: int,
        given: tuple[Any, ...],
        messages: Any,
    ) -> tuple[Any, ...]:
        """Moves on from timestep `first + turn`, unless the atoms have just come from the cells.

        After `measure`, its results stand for the `messages`, with the sums of all domains. The
        result is a `State`, and a message for each partner, or in a step's last timestep for each
        of the `cells`.
        """
        before, block, renewed, shared, _, _, parts = given
        chart, integrator, timestep = charts.read(where), self._integrator, first + turn
        if before is None and (accident := accidents.among(messages)):
            return self._give_up(chart, cells, np.empty((0, ATOM)), shared, accident)
        if before is None:
            atoms, lists = _shared_copy(halo.arrivals(halo.joined(messages))), None
            swerves = np.empty(0)
        elif parts is None or self._hears_of_failure(messages):
            return self._give_up(chart, cells, before, shared, accidents.among([renewed]))
        else:
            lists, sums = Lists.read(block), None
            if integrator.measures:
                merged, forces, sums = messages
                atoms = _shared_copy(before if merged is None else merged)
            else:
                merged, forces = _gather(chart, before, lists, renewed, parts, messages)
                atoms = _shared_copy(before) if merged is None else merged
            lists = lists if merged is None else None
            try:
                swerves, shared = integrator.advance(atoms, forces, timestep, shared, sums)
            except BlowUp as error:
                return self._give_up(chart, cells, atoms, shared, self.survive(error, timestep))
        skin = chart[FRAME, SKIN] - integrator.skin_lost(shared)
        if anchors.has_strayed(atoms, skin):
            return self._give_up(chart, cells, atoms, shared)
        if lists is None:
            lists = Lists.read(block := Lists.build(atoms, chart).block())
        points, renewed = lists.place(atoms, chart), None
        dt = integrator.view(points, chart, shared)
        if cells is None:
            renewed = anchors.renew(atoms, swerves, chart, skin, timestep + 1, dt)
        else:
            anchors.drop(atoms, chart)
        rest = self.evaluate(chart, cells, 0, atoms, lists, renewed, shared, points, NO_SUMS)
        return atoms, block, renewed, shared, points if self._potential.rounds else None, *rest

    def go_on(
        self,
        where: bytes,
        cells: bytes | None,
        done: int,
        given: tuple[Any, ...],
        messages: list[Reals],
    ) -> tuple[Any, ...]:
        """After `done` rounds. The result is the state's new `sums` and `parts`, and messages."""
        atoms, block, renewed, shared, points, sums, parts = given
        chart = charts.read(where)
        if _any_is_none(parts, *messages):
            return None, None, *self._no_messages(chart, cells, done)
        lists, packed = Lists.read(block), halo.joined(messages)
        totals = halo.add_up(packed, parts.shape[1], parts, _place_in(chart), atoms, *lists.routes)
        sums = totals if sums is None else np.hstack([sums, totals])
        return self.evaluate(chart, cells, done, atoms, lists, renewed, shared, points, sums)

    def survive(self, error: BlowUp, timestep: int) -> Accident:
        if not self.survives:
            raise error
        return Accident(timestep, str(error))

    def load(self) -> None:
        load_all(_merge, exact_sums.virial)

    def _hears_of_failure(self, messages: Any) -> bool:
        if self._integrator.measures:
            return math.isnan(messages[-1].flat[0])
        return _any_is_none(*messages)

    def _give_up(
        self, chart: Reals, cells: bytes | None, atoms: Reals, shared: Any, accident: Any = None
    ) -> tuple[Any, ...]:
        return *State(atoms[:0], None, accident, shared), *self._no_messages(chart, cells, 0)

    def _no_messages(self, chart: Reals, cells: bytes | None, done: int) -> list[None]:
        if cells is not None and done == self._potential.rounds:
            chart = charts.read(cells)
        return [None] * (len(chart) - PARTNERS)

    def evaluate(
        self,
        chart: Reals,
        cells: bytes | None,
        done: int,
        atoms: Reals,
        lists: Lists,
        renewed: Reals | None,
        shared: Any,
        rows: Reals,
        sums: Reals,
    ) -> tuple[Any, ...]:
        """One round. The result is as for `go_on`."""
        points = lists.points(rows, atoms, self._integrator.box(chart, shared))
        if done < self._potential.rounds:
            values = self._potential.partial_sums(points, sums)
            parts = lists.by_atom(values, values.shape[1], len(atoms))
            return sums if done else None, parts, *halo.send(atoms, parts, lists.routes)
        values = self._potential.forces(points, sums, tally=cells is not None)
        width = FORCE if cells is None else self._potential.tally_width
        parts = lists.by_atom(values, width, len(atoms))
        if cells is not None and self._potential.counts_dense:
            dense = lists.by_atom(self._potential.dense(points, sums), 1, len(atoms))
            parts = np.hstack([parts, dense])
        virial = None
        if self._integrator.needs_virial or (self._reports and cells is not None):
            virial = exact_sums.virial(rows, values)
        if cells is not None:
            return virial, None, *_send_home(atoms, parts, lists.owned_atoms, cells)
        if renewed is None:
            return virial, parts, *halo.send(atoms, parts, lists.routes)
        moved = renewed[:, 3].astype(np.int32)
        starts, leaving = charts.new_routes(atoms[moved, ANCHOR:], renewed, chart)
        held = charts.routes(atoms, ANCHOR, chart)
        return virial, parts, *halo.send(atoms, parts, held, Routes(starts, moved[leaving]))


def _gather(
    chart: Reals, before: Reals, lists: Lists, renewed: Any, parts: Reals, messages: list[Reals]
) -> tuple[Reals | None, Reals]:
    """The atoms that the domain now holds, or None if its lists still hold, and their forces."""
    packed, (starts, rows), merged, atoms = halo.joined(messages), lists.routes, None, before
    arrived = halo.arrivals(packed)
    if renewed is not None or len(arrived):
        kept = charts.held_here(before, ANCHOR, chart)
        merged = atoms = lockstep.empty((len(kept) + len(arrived), ATOM))
        parts, rows = _merge(before, parts, rows, kept, arrived, atoms)
    return merged, halo.add_up(packed, FORCE, parts, _place_in(chart), atoms, starts, rows)


def _any_is_none(*blocks: Any) -> bool:
    return any(each is None for each in blocks)


def _place_in(chart: Reals) -> int:
    return int(chart[LENGTHS, PLACE])


def _shared_copy(atoms: Reals) -> Reals:
    shared = lockstep.empty(atoms.shape)
    shared[:] = atoms
    return shared


def _send_home(atoms: Reals, parts: Reals, owned: Indices, cells: bytes) -> list[Reals]:
    shared = charts.routes(atoms, ANCHOR, charts.read(cells), overlapping=True)
    is_owned = np.zeros(len(atoms), bool)
    is_owned[owned] = True
    places = np.flatnonzero(is_owned[shared.rows])
    leaving = Routes(np.searchsorted(places, shared.starts).astype(np.int32), shared.rows[places])
    return halo.send(atoms, parts, shared, leaving)


@Kernel
def _merge(
    before: In2, parts: In2, rows: IndicesIn, kept: IndicesIn, arrived: In2, out: Out2
) -> tuple[Reals, Indices]:
    """Fills `out` with the kept and the arrived atoms, and renumbers `parts` and some `rows`."""
    places, moved, old = np.zeros(len(before), np.int32), np.zeros((len(out), FORCE)), 0
    for place in range(len(out)):
        new = place - old
        if new == len(arrived) or (old < len(kept) and before[kept[old], ID] < arrived[new, ID]):
            row, old = signed(kept[old]), old + 1
            copy(out, place, before, row, ATOM)
            copy(moved, place, parts, row, FORCE)
            places[row] = place
        else:
            copy(out, place, arrived, new, ATOM)
    return moved, places[rows]
