"""How two domains find each other's rows: they swap the ids of the atoms that both hold.

That message, like those of all rounds, is cut into *stripes*, each for one worker's link.
"""

import numpy as np

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import Indices, Reals, also_compiled, inlined, signed, unsigned
from lockstep.apps.md.timestep import halos
from lockstep.apps.md.timestep.crew import SIZE, WAITED, WORKER, Longs2, meet
from lockstep.apps.md.timestep.post import LANE, LANES, lanes_used
from lockstep.apps.md.timestep.sorting import IDS, Room
from lockstep.apps.md.timestep.tile import (
    ALL_VIEWS,
    BEGIN,
    CARRIERS,
    END,
    FEEDERS,
    FROM,
    GHOST_VIEWS,
    NOTES,
    RECEIPTS,
    STRIPES,
    TARGET,
    VIEWS,
    Tile,
)
from lockstep.apps.md.timestep.tree import ADDRESSES, SESSION

STRIPE_ROWS = 1024
"""Their forces, once packed, about fill one TLS record."""
BOUNDS = 4
"""A stripe's: in the outbox, and in the inbox."""
_HASH = np.uint64(0x9E3779B97F4A7C15)


@inlined
def lay_stripes(tile: Tile, room: Room, partners: Longs2, heads: Indices) -> bool:
    """From `Post.lanes_to` the partners. Returns whether all links that they need are open."""
    worker, count, are_open = tile.standing[WORKER], 0, True
    for place, partner in enumerate(partners):
        outward, inward, lane = heads[place:], heads[len(partners) + place :], partner[LANE]
        size = signed(max(outward[1] - outward[0], inward[1] - inward[0]))
        used = lanes_used(partner[LANES], size, STRIPE_ROWS)
        if lane < used:
            stripe = tile.stripes[count]
            are_open &= partner[SESSION] != 0
            for column in range(ADDRESSES):
                stripe[column] = partner[column]
            for side in range(BOUNDS):
                ends = inward if side > 1 else outward
                edge = ends[0] + signed(ends[1] - ends[0]) * (lane + side % 2) // used
                room.carried[worker, BOUNDS * count + side] = stripe[FROM + side] = edge
            count += 1
    tile.state[STRIPES] = tile.flags[worker, NOTES] = count
    halos.open_stripes(tile, 1)
    return are_open


@also_compiled
def shared_rows(tile: Tile) -> Indices:
    """The tile's atoms that it sends to partners, once for each view."""
    return _rows_in(tile, tile.views[tile.state[GHOST_VIEWS] : tile.state[VIEWS]])


@also_compiled
def _rows_in(tile: Tile, views: Longs2) -> Indices:
    return tile.sent[views[0, BEGIN] : views[-1, END]] if len(views) else tile.sent[:0]


@inlined
def swap_ids(tile: Tile, room: Room) -> int:
    """As far as it can without waiting. Returns how many bytes are left."""
    left = 0
    for stripe in tile.stripes[: tile.state[STRIPES]]:
        left += max(halos.transfer(tile, stripe, room.outbox, room.inbox))
    return left


@also_compiled
def match(tile: Tile, room: Room) -> None:
    """Finds the tile's atoms among the ids that its partners send, and who carries them."""
    worker, size, state, flags = tile.standing[WORKER], tile.standing[SIZE], tile.state, tile.flags
    views = tile.views[state[GHOST_VIEWS] : state[VIEWS]]
    shared = _rows_in(tile, tile.views[state[VIEWS] : state[ALL_VIEWS]])
    spots, inbox = room.spots[tile.rows[0] :], room.inbox
    slots, shift = _hashed(spots, shared)
    while swap_ids(tile, room):
        began = atomics.now_ns()
        atomics.give_way()
        tile.standing[WAITED] += atomics.now_ns() - began
    meet(tile.arrivals, tile.standing)

    count, state[CARRIERS], state[FEEDERS] = 0, 1 << worker, 0
    for other in range(size * (len(shared) + len(shared_rows(tile)) > 0)):
        for at in range(0, BOUNDS * flags[other, NOTES], BOUNDS):
            bounds, before = room.carried[other, at:], count
            for entry in range(unsigned(bounds[2]), unsigned(bounds[3])):
                row = slots[_slot_of(slots, shift, spots, inbox[entry, 0])]
                if row >= 0:
                    tile.receipts[count, 0], tile.receipts[count, 1] = entry, tile.rows[0] + row
                    count += 1
            is_used = count > before
            for view in views:
                stop = view[TARGET] + view[END] - view[BEGIN]
                is_used |= max(bounds[0], view[TARGET]) < min(bounds[1], stop)
            state[CARRIERS] |= is_used << other
    if count != len(shared):
        raise RuntimeError("two domains disagree on the atoms that they share")
    state[RECEIPTS], flags[worker, NOTES + 1] = count, state[CARRIERS]
    meet(tile.arrivals, tile.standing)

    for other in range(size):
        state[FEEDERS] |= (flags[other, NOTES + 1] >> worker & 1) << other


@also_compiled
def _hashed(spots: Reals, rows: Indices) -> tuple[Indices, int]:
    """Most ids that are looked up are not there, so the table is nearly empty."""
    bits = 4
    while 1 << bits < 8 * len(rows):
        bits += 1
    slots = np.full(1 << bits, -1, np.int32)
    for row in rows:
        slots[_slot_of(slots, 64 - bits, spots, spots[row, IDS])] = row
    return slots, 64 - bits


@inlined
def _slot_of(slots: Indices, shift: int, spots: Reals, wanted: float) -> int:
    slot = unsigned(signed(wanted)) * _HASH >> unsigned(shift)
    while slots[slot] >= 0 and spots[unsigned(slots[slot]), IDS] != wanted:
        slot = slot + unsigned(1) & unsigned(len(slots) - 1)
    return unsigned(slot)
