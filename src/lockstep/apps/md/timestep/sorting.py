"""How a crew's atoms reach their tiles, and their copies the views. All workers meet in these.

Atoms are sorted into columns that stand along z, and then into fine bins. A *table* has a row for
each axis of some anchors, and one for their ids.
"""

from typing import Annotated, NamedTuple

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    Kernel,
    Out1,
    Out2,
    Reals,
    also_compiled,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.timestep import anchors, halos
from lockstep.apps.md.timestep.chunks import BLOCK
from lockstep.apps.md.timestep.crew import (
    SIZE,
    WORKER,
    Indices2,
    Longs,
    Longs2,
    Out3,
    fields_of,
    meet,
)
from lockstep.apps.md.timestep.division import BOTTOM, SHAPE, TOP, keys_of
from lockstep.apps.md.timestep.layout import ANCHOR, ATOM, ID, POINT
from lockstep.apps.md.timestep.rows import copy
from lockstep.apps.md.timestep.tile import (
    ALL_VIEWS,
    ARRIVED,
    BEGIN,
    END,
    GHOST_VIEWS,
    GHOSTS_END,
    GIVERS,
    READER,
    TAKERS,
    TARGET,
    VIEWS,
    Tile,
)

IDS = 3
"""The row of a table."""
SIDE, HELD, WITH_ARRIVALS = range(3)
"""The entries of the census. The last is there for each side."""
_SPARE = 2 * simd.DOUBLES  # Whole vectors are read and written beyond the last entry.
_AHEAD = 8  # So many rows of atoms outlast a cache miss.


class Room(NamedTuple):
    """Where a crew renews its tiles."""

    sides: Out3
    """The atoms are on one, and are sorted to the other."""
    census: Longs
    trial: Out1
    """This worker's own: see `anchors`."""
    leavers: Indices2
    dealt: Longs2
    seen: Longs2
    """For each tile, how many rows it has for each tile, and in `seen` for each reader."""
    carried: Indices2
    points: Out2
    spots: Out2
    """Each point's anchor and id."""
    outbox: Out2
    inbox: Out2


RoomIn = Annotated[Room, fields_of(Room)]


@also_compiled
def find_owned(atoms: Reals, box: Reals, rows: Indices) -> int:
    count = 0
    for i in range(len(atoms)):
        rows[unsigned(count)] = i
        count += anchors.is_in(box, anchors.old(atoms, i))
    return count


@Kernel
def owned_rows(atoms: In2, box: In1) -> Indices:
    rows = np.empty(len(atoms) + 1, np.int32)
    return rows[: find_owned(atoms, box, rows)]


@also_compiled
def deal(tile: Tile, room: Room, boxes: Reals, bins: Reals) -> tuple[Reals, int]:
    """From each worker's atoms and arrivals to the tile in whose box a new anchor lies.

    Returns the tile's table, and how many atoms it has.
    """
    worker, size, side = tile.standing[WORKER], tile.standing[SIZE], tile.rows[3]
    before, atoms, counts, leavers = (
        room.sides[side],
        room.sides[1 - side],
        room.dealt,
        room.leavers,
    )
    own, brought = boxes[worker], signed(tile.rows[1] - tile.rows[0])
    arrived = tile.state[ARRIVED], tile.state[ARRIVED + 1]
    most, kept, gone = brought + arrived[1] - arrived[0], 0, 0
    rows, table = _room_for(most + most // 8)
    counts[worker, : size + 1] = 0
    for first, end in ((signed(tile.rows[2]), tile.rows[2] + brought), arrived):
        for i in range(unsigned(first), unsigned(end)):
            anchor = anchors.new(before, i, room.trial)
            before[i, ANCHOR], before[i, ANCHOR + 1], before[i, ANCHOR + 2] = anchor
            if anchors.is_in(own, anchor):
                kept = _note(rows, table, kept, i, anchor)
                continue
            for other in range(size):
                if anchors.is_in(boxes[other], anchor):
                    leavers[worker, 2 * gone], leavers[worker, 2 * gone + 1] = i, other
                    counts[worker, other], gone = counts[worker, other] + 1, gone + 1
    counts[worker, worker], counts[worker, size] = kept, gone
    meet(tile.arrivals, tile.standing)

    first = count = total = 0
    for giver in range(size):
        for other in range(size):
            some = counts[giver, other]
            first, count = first + some * (other < worker), count + some * (other == worker)
            total += some
    if count + _SPARE > len(rows):
        staying, (rows, table) = rows, _room_for(count)
        for at in range(kept):
            _note(rows, table, at, staying[at], anchors.old(before, staying[at]))
    for giver in range(size):
        for at in range(counts[giver, size] * (giver != worker and counts[giver, worker] > 0)):
            if leavers[giver, 2 * at + 1] == worker:
                i = unsigned(leavers[giver, 2 * at])
                kept = _note(rows, table, kept, i, anchors.old(before, i))
    order = _in_order(keys_of(table, count, bins), bins)[0]
    for at in range(count):
        i, later = unsigned(first + at), rows[unsigned(order[min(at + _AHEAD, count - 1)])]
        for column in range(0, ATOM, simd.DOUBLES):
            simd.prefetch(before, signed(later) * ATOM + column)
            simd.prefetch_to_write(atoms, (first + at + _AHEAD) * ATOM + column)
        copy(atoms, i, before, rows[unsigned(order[at])], ATOM)
        table[0, at], table[1, at], table[2, at] = anchors.old(atoms, i)
        table[IDS, at] = atoms[i, ID]
    tile.rows[2], tile.rows[3] = first, 1 - side
    if not worker:
        note_side(room.census, 1 - side, total)
    return table, count


@also_compiled
def note_side(census: Longs, side: int, count: int) -> None:
    """By the first worker. A meeting must follow."""
    census[SIDE], census[HELD], census[WITH_ARRIVALS + side] = side, count, count


@also_compiled
def _room_for(count: int) -> tuple[Indices, Reals]:
    return np.empty(count + _SPARE, np.int32), np.empty((IDS + 1, count + _SPARE))


@inlined
def _note(rows: Indices, table: Reals, at: int, row: int, anchor: tuple[float, ...]) -> int:
    place = unsigned(at)
    rows[place] = row
    table[0, place], table[1, place], table[2, place] = anchor
    return at + 1


@also_compiled
def find_views(
    tile: Tile, room: Room, table: Reals, count: int, boxes: Reals, readers: int
) -> Indices:
    """Finds the rows in each view's box, and places the tiles among the points.

    Returns where the message to each partner begins, that from each, and where the last ends.
    """
    worker, size, state, views = tile.standing[WORKER], tile.standing[SIZE], tile.state, tile.views
    counts, seats, at = room.seen, len(room.seen), 0
    counts[worker, :readers], counts[worker, -1] = 0, count
    for view in range(state[ALL_VIEWS]):
        views[view, BEGIN], box = at, boxes[view]
        if at + count + _SPARE > len(tile.sent):
            raise MemoryError("a core shares too many atoms")
        for i in range(0, count, simd.DOUBLES):
            bits = anchors.bits_in(box, table, i) & (1 << min(count - i, simd.DOUBLES)) - 1
            at = simd.append_bits(tile.sent, at, bits, i)
        views[view, END] = at
        counts[worker, views[view, READER]] += at - views[view, BEGIN]
    meet(tile.arrivals, tile.standing)

    targets, heads, at = np.empty(readers, np.int64), np.zeros(readers - seats + 1, np.int32), 0
    state[GIVERS], state[TAKERS], most = 0, 1 << worker, len(room.points) - 2 * BLOCK
    for reader in range(size):
        first, at = at, at + counts[reader, -1]
        if reader == worker:
            tile.rows[0], tile.rows[1] = first, at
        targets[reader], at = _place(counts[:size], reader, worker, -(-at // BLOCK) * BLOCK)
        state[GHOSTS_END] = at if reader == worker else state[GHOSTS_END]
        state[GIVERS] |= (counts[reader, worker] > 0) << reader
        state[TAKERS] |= (counts[worker, reader] > 0) << reader
        at = -(-at // BLOCK) * BLOCK
    for place in range(readers - seats):
        targets[seats + place], end = _place(counts[:size], seats + place, worker, heads[place])
        heads[place + 1], at = end, max(at, end)
    if at > most:
        raise MemoryError("a node cannot hold so many atoms")
    for view in views[: state[VIEWS]]:
        view[TARGET] = targets[view[READER]]
        targets[view[READER]] += view[END] - view[BEGIN]
    return heads


@inlined
def _place(counts: Longs2, reader: int, worker: int, at: int) -> tuple[int, int]:
    """Where the worker's copies for a reader begin, and where those of all end."""
    own = at
    for giver in range(len(counts)):
        own, at = own + counts[giver, reader] * (giver < worker), at + counts[giver, reader]
    return own, at


@inlined
def fill_views(tile: Tile, room: Room, table: Reals) -> None:
    """Ghosts get their `spots`, and the outbox gets ids. A meeting must follow."""
    base, state, atoms = signed(tile.rows[0]), tile.state, room.sides[tile.rows[3]]
    for i in range(tile.rows[1] - base):
        copy(room.points, base + i, atoms, tile.rows[2] + i, POINT)
        for column in range(IDS + 1):
            room.spots[unsigned(base + i), column] = table[column, i]
    halos.give(tile, room.spots, tile.periods[1])
    for view in tile.views[state[GHOST_VIEWS] : state[VIEWS]]:
        for at in range(view[BEGIN], view[END]):
            room.outbox[view[TARGET] + at - view[BEGIN], 0] = table[IDS, unsigned(tile.sent[at])]


@also_compiled
def with_ghosts(
    tile: Tile, spots: Reals, shared: Indices, bins: Reals
) -> tuple[Indices, Indices, Reals]:
    """Sorts the tile's points within the `bins`. Partners hold the `shared` atoms.

    Returns their rows, where each bin starts, and their table. After as many rows as that is wide
    come *edges*: for each place, a bit for each of the eight from there on that is at the border.
    """
    base, count = signed(tile.rows[0]), signed(tile.rows[1] - tile.rows[0])
    gap, size, box = -count % BLOCK, 0, bins[BOTTOM : TOP + 1].ravel()
    rows, table = _room_for(tile.state[GHOSTS_END] - base - gap)
    for i in range(len(rows) - _SPARE):
        row = unsigned(base + i + gap * (i >= count))
        anchor = spots[row, 0], spots[row, 1], spots[row, 2]
        _note(rows, table, size, row, anchor)
        size += anchors.is_in(box, anchor)
    is_shared = np.ones(len(rows) + gap, np.uint8)
    is_shared[:count] = 0
    for row in shared:
        is_shared[unsigned(row)] = 1
    order, starts = _in_order(keys_of(table, size, bins), bins)
    places, half, edge = np.zeros(2 * len(rows), np.int32), len(rows), 0
    for at in range(size - 1, -1, -1):
        places[at] = row = rows[unsigned(order[at])]
        places[unsigned(half + at)] = edge = (edge << 1 | is_shared[unsigned(row - base)]) & 255
        for column in range(IDS + 1):
            table[column, at] = spots[unsigned(row), column]
    table[:, size:] = 0
    return places, starts, table


@also_compiled
def _in_order(keys: Indices, bins: Reals) -> tuple[Indices, Indices]:
    """The places of the keys, and where each bin starts."""
    size = int(bins[SHAPE, 0] * bins[SHAPE, 1] * bins[SHAPE, 2]) * (len(keys) > 0)
    starts, order = np.zeros(size + 2, np.int32), np.empty(len(keys), np.int32)
    for key in keys:
        starts[unsigned(key + 2)] += 1
    total = 0
    for key in range(unsigned(2), unsigned(size + 2)):
        starts[key] = total = total + starts[key]
    for at in range(len(keys)):
        slot = unsigned(keys[at] + 1)
        order[unsigned(starts[slot])] = at
        starts[slot] += 1
    return order, starts
