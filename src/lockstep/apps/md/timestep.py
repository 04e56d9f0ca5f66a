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
from lockstep.apps.md.kernel import In2, Indices, IndicesIn, Kernel, Out2, Reals, signed
from lockstep.apps.md.layout import ANCHOR, ATOM, FORCE, ID, TALLY
from lockstep.apps.md.neighbour_lists import Lists
from lockstep.apps.md.rows import copy

_NO_SUMS = np.empty((0, 0))


class State(NamedTuple):
    """What a domain's task leaves for its next one, besides messages."""

    atoms: Any = None
    """Its copies of all that it holds, in the order of their ids."""
    lists: Any = None
    renewed: Any = None
    """From `anchors.renew`. Unless it is None, the lists are stale after this timestep."""
    kinetic: Any = None
    """Of the owned atoms, if a thermostat needs it."""
    points: Any = None
    """This and the next are for the timestep's later rounds."""
    sums: Any = None
    parts: Any = None
    """Its own parts of what it has sent."""


class Timestep:
    def __init__(self, potential: Potential, integrator: Integrator, skin: float) -> None:
        self._potential, self._integrator, self._skin = potential, integrator, skin

    def advance(
        self,
        where: bytes,
        cells: bytes | None,
        first: int,
        turn: int,
        given: tuple[Any, ...],
        messages: list[Reals],
    ) -> tuple[Any, ...]:
        """Moves on from timestep `first + turn`, unless the atoms have just come from the cells.

        The kinetic energy that it is given is that of all domains. The result is a `State`, and a
        message for each partner, or in a step's last timestep for each of the `cells`.
        """
        before, block, renewed, kinetic, _, _, parts = given
        chart, packed, timestep = charts.read(where), halo.joined(messages), first + turn
        arrived = halo.arrivals(packed)
        if before is None:
            atoms, lists, swerves = _shared_copy(arrived), None, np.empty(0)
        else:
            lists = Lists.read(block)
            starts, rows = lists.routes
            if renewed is None and not len(arrived):
                atoms = _shared_copy(before)
            else:
                kept, lists = charts.held_here(before, ANCHOR, chart), None
                atoms = lockstep.empty((len(kept) + len(arrived), ATOM))
                parts, rows = _merge(before, parts, rows, kept, arrived, atoms)
            forces = halo.add_up(packed, FORCE, parts, _place_in(chart), atoms, starts, rows)
            swerves = self._integrator.advance(atoms, forces, timestep, kinetic)
        if lists is None:
            lists = Lists.read(block := Lists.build(atoms, chart).block())
        if self._integrator.rescales:
            kinetic = self._integrator.kinetic(atoms, lists.owned_atoms)
        points, renewed = lists.place(atoms, chart), None
        if cells is None:
            dt = self._integrator.dt
            renewed = anchors.renew(atoms, swerves, chart, self._skin, timestep + 1, dt)
        else:
            anchors.drop(atoms, chart, self._skin, timestep + 1)
        rest = self._evaluate(chart, cells, 0, atoms, lists, renewed, points, _NO_SUMS)
        return atoms, block, renewed, kinetic, points if self._potential.rounds else None, *rest

    def go_on(
        self,
        where: bytes,
        cells: bytes | None,
        done: int,
        given: tuple[Any, ...],
        messages: list[Reals],
    ) -> tuple[Any, ...]:
        """After `done` rounds. The result is the state's new `sums` and `parts`, and messages."""
        atoms, block, renewed, _, points, sums, parts = given
        chart, lists, packed = charts.read(where), Lists.read(block), halo.joined(messages)
        totals = halo.add_up(packed, parts.shape[1], parts, _place_in(chart), atoms, *lists.routes)
        sums = totals if sums is None else np.hstack([sums, totals])
        return self._evaluate(chart, cells, done, atoms, lists, renewed, points, sums)

    def load(self) -> None:
        _merge.load()

    def _evaluate(
        self,
        chart: Reals,
        cells: bytes | None,
        done: int,
        atoms: Reals,
        lists: Lists,
        renewed: Reals | None,
        rows: Reals,
        sums: Reals,
    ) -> tuple[Any, ...]:
        points = lists.points(rows, atoms, chart)
        if done < self._potential.rounds:
            values = self._potential.partial_sums(points, sums)
            parts = lists.by_atom(values, values.shape[1], len(atoms))
            return sums if done else None, parts, *halo.send(atoms, parts, lists.routes)
        values = self._potential.forces(points, sums, tally=cells is not None)
        parts = lists.by_atom(values, FORCE if cells is None else TALLY, len(atoms))
        if cells is not None:
            return None, None, *_send_home(atoms, parts, lists.owned_atoms, cells)
        if renewed is None:
            return None, parts, *halo.send(atoms, parts, lists.routes)
        moved = renewed[:, 3].astype(np.int32)
        starts, leaving = charts.new_routes(atoms[moved, ANCHOR:], renewed, chart)
        shared = charts.routes(atoms, ANCHOR, chart)
        return None, parts, *halo.send(atoms, parts, shared, Routes(starts, moved[leaving]))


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
