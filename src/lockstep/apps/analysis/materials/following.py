"""Finds how far each atom of the reference has moved, beyond where the box has carried it.

That is the same for all its periodic images, so neighbours may slide any distance apart. Through
a step that lacks image flags or resets them, an atom takes the shortest way, and is lost if that is
too long to be sure.
"""

from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.materials.bearings import Bearing
from lockstep.apps.analysis.materials.tiles import SENDER
from lockstep.apps.analysis.measures.displacement import common
from lockstep.apps.analysis.routing import Parcel
from lockstep.apps.atoms.snapshot import IDS, POSITIONS, System, periodic_in, prism_in
from lockstep.apps.kernels.kernel import Array

GONE = np.iinfo(np.int64).min
"""In place of the present id of an atom that has been deleted."""

NAME, HOME, MOVE = "present id", "present partition", "move"
"""Arrays for the reference's atoms. One that is absent has the home -1, and one that is lost has a
move of NaN."""

_SURE = 1 / 3  # Of a side. The way round the other side is then at least twice as long.


def declare(
    step: lockstep.AnalysisStep,
    system: System,
    then: tuple[Any, ...],
    atoms: list[Any],
    bearing: Any,
) -> tuple[dict[str, Any], Any]:
    """The arrays, and the `Trail` to carry. `then` has the positions, present ids, box and trail.

    An atom's present position meets the request for it at a partition that its id names.
    """
    here, ids = (step.partition, step.partitions), then[1]
    offers = routing.route(step, offer_positions(*atoms, *here))
    requests = routing.route(step, ask_for_positions(ids, *here))
    answers = routing.route(step, answer_with_positions(offers, requests))
    homes, moves, kept = find_moves(*then, answers, bearing, system)
    return {NAME: ids, HOME: homes, MOVE: moves}, kept


@lockstep.task
def offer_positions(ids: Array, positions: Array, sender: int, partitions: int) -> Parcel:
    senders = np.full(len(ids), sender, np.int32)
    return Parcel(ids % partitions, {IDS: ids, POSITIONS: positions, SENDER: senders})


@lockstep.task
def ask_for_positions(ids: Array, asker: int, partitions: int) -> Parcel:
    ids = ids[ids != GONE]
    return Parcel(ids % partitions, {IDS: ids, "asker": np.full(len(ids), asker, np.int32)})


@lockstep.task
def answer_with_positions(offers: list[Parcel], requests: list[Parcel]) -> Parcel:
    offered, asked = routing.join(offers).arrays, routing.join(requests).arrays
    here, there = common(asked[IDS], offered[IDS])
    return Parcel(asked["asker"][here], routing.take(offered, there))


class Trail(NamedTuple):
    """What the next step needs to follow the atoms on."""

    moves: Array
    laps: Array | None = None
    """The edges by which each atom's image flags mislead, if any do."""
    reimagings: int | None = None
    """While an engine's count stays at this, so do the `laps`."""


@lockstep.task(outputs=3)
def find_moves(
    positions: Array,
    ids: Array,
    box: Array,
    before: Trail | None,
    answers: list[Parcel],
    bearing: Bearing,
    system: System,
) -> tuple[Array, Array, Trail | None]:
    """The `HOME` and `MOVE` of each atom, and what the next step needs as `before`."""
    if bearing.no_strain:
        return np.full(len(ids), -1, np.int32), np.zeros((len(ids), 3)), None
    present, periodic, now = routing.join(answers).arrays, system.imaged, bearing.box
    rows, there = common(ids, present[IDS])
    homes = np.full(len(ids), -1, np.int32)
    homes[rows] = present[SENDER][there]
    carried = prism_in(box).carry(positions.take(rows, axis=0), now, periodic)
    found = present[POSITIONS].take(there, axis=0) - carried
    told = bearing.reimagings
    # An old reference may have been wrapped. That of the first atoms still has about their flags.
    is_old_start = before is None and told is not None and not periodic_in(box) and box[3, 0] < 0
    if before is None:
        before = Trail(np.zeros((len(ids), 3)), None, told if bearing.has_images else None)
    moves, laps = before.moves.astype(float), before.laps
    is_lost = np.isnan(moves[rows, 0])
    if told is None or told != before.reimagings:
        latest = now.shortest(found - moves[rows], periodic)
        rounds = np.rint(now.shares(found - moves[rows] - latest + now.origin)) * periodic
        if bearing.has_images:  # Flags that were reset say that an atom has gone round, exactly.
            is_lost |= rounds.any(axis=1) & (np.abs(latest) < bearing.tolerance).all(axis=1)
        else:
            is_lost |= (np.abs(latest) * periodic > _SURE * np.array(now.lengths)).any(axis=1)
            if is_old_start:  # Only an atom near a face may have been wrapped through it.
                began = prism_in(box).shares(positions.take(rows, axis=0)) + rounds
                is_lost |= ((rounds != 0) & (np.abs(began - 0.5) > 0.5 + _SURE)).any(axis=1)
            laps = np.zeros((len(ids), 3), np.int32)
            laps[rows[~is_lost]] = rounds[~is_lost]
    if laps is not None:
        found -= now.shifts(laps[rows])
    found[is_lost] = np.nan
    moves[rows] = found
    return homes, moves, Trail(moves.astype(np.float32), None if told is None else laps, told)
