"""The kernels with which a crew renews its tiles. All workers call each, since they meet in them.

Atoms are sorted into columns that stand along z, and then into fine bins. A *table* has a row for
each axis of some anchors, and one for their ids.
"""

import numpy as np

from lockstep.apps.kernels import atomics, simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    also_compiled,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.timestep import anchors, halos
from lockstep.apps.md.timestep.chunks import BLOCK
from lockstep.apps.md.timestep.crew import SIZE, WORKER, Indices2, Longs, Longs2, meet
from lockstep.apps.md.timestep.division import HIGH, SHAPE, bin_of
from lockstep.apps.md.timestep.layout import ANCHOR, ID, POINT
from lockstep.apps.md.timestep.rows import copy
from lockstep.apps.md.timestep.tile import (
    BEGIN,
    CARRIERS,
    END,
    FEEDERS,
    FROM,
    GHOST_VIEWS,
    GHOSTS_END,
    GIVERS,
    NOTES,
    READER,
    RECEIPTS,
    RECEIVED,
    SENT,
    STRIPES,
    TAKERS,
    TARGET,
    VIEWS,
    TileIn,
)

IDS = 3
"""The row of a table."""
_SPARE = 2 * simd.DOUBLES  # Whole vectors are read and written beyond the last entry.
_HASH = np.uint64(0x9E3779B97F4A7C15)


@Kernel
def owned_rows(atoms: In2, box: In1) -> Indices:
    rows, count = np.empty(len(atoms) + 1, np.int32), 0
    for i in range(len(atoms)):
        rows[count] = i
        count += anchors.is_in(box, anchors.old(atoms, i))
    return rows[:count]


@Kernel
def take_in(arrived: In2, atoms: Out2, count: Longs) -> int:
    """Appends to the `atoms`, while other workers do so too. Returns where."""
    first = signed(atomics.add(count, 0, len(arrived)))
    if first + len(arrived) + 2 * BLOCK > len(atoms):
        raise MemoryError("a node cannot hold so many atoms")
    for at in range(len(arrived)):
        copy(atoms, first + at, arrived, at, ANCHOR)
    return first


@Kernel
def deal(
    tile: TileIn,
    before: In2,
    ranges: Longs2,
    lead: In1,
    boxes: In2,
    bins: In2,
    leavers: Indices2,
    counts: Longs2,
    atoms: Out2,
) -> tuple[Reals, Indices, int, int]:
    """From some `ranges` of each worker to the tile in whose box an atom's new anchor lies.

    Returns the tile's table and bins, where its atoms begin, and how many all tiles have.
    """
    worker, size = tile.standing[WORKER], tile.standing[SIZE]
    staying, kept, gone = np.empty((ranges[:, 1] - ranges[:, 0]).sum() + 1, np.int32), 0, 0
    counts[worker, : size + 1], own = 0, boxes[worker]
    for at in range(len(ranges)):
        for i in range(ranges[at, 0], ranges[at, 1]):
            anchor = anchors.new(before, i, lead)
            if anchors.is_in(own, anchor):
                staying[unsigned(kept)], kept = i, kept + 1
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
    rows, keys = np.empty(count + 1, np.int32), np.empty(count, np.int32)
    for at in range(kept):
        rows[at] = staying[at]
    for giver in range(size):
        for at in range(counts[giver, size] * (giver != worker and counts[giver, worker] > 0)):
            rows[kept] = leavers[giver, 2 * at]
            kept += leavers[giver, 2 * at + 1] == worker
    for at in range(count):
        keys[at] = _key_of(bins, anchors.new(before, rows[at], lead))
    order, table = _in_order(keys, bins)[0], np.empty((IDS + 1, count + _SPARE))
    sorted_keys = np.empty(count, np.int32)
    for at in range(count):
        row, i = rows[unsigned(order[at])], unsigned(first + at)
        copy(atoms, i, before, row, ANCHOR)
        anchor = anchors.new(before, row, lead)
        for axis in range(3):
            atoms[i, ANCHOR + axis] = table[axis, at] = anchor[axis]
        table[IDS, at], sorted_keys[at] = atoms[i, ID], keys[unsigned(order[at])]
    return table, sorted_keys, first, total


@Kernel
def find_views(
    tile: TileIn, table: In2, boxes: In2, readers: int, counts: Longs2, rows_max: int
) -> Longs:
    """Finds the rows in each view's box, and places the tiles among the points.

    Returns where the message for each partner begins, and where the last ends.
    """
    worker, size, state, views = tile.standing[WORKER], tile.standing[SIZE], tile.state, tile.views
    count, seats, at = table.shape[1] - _SPARE, len(counts), 0
    counts[worker, :readers], counts[worker, -1] = 0, count
    for view in range(state[VIEWS]):
        views[view, BEGIN] = at
        if at + count + _SPARE > len(tile.sent):
            raise MemoryError("a core shares too many atoms")
        for i in range(0, count, simd.DOUBLES):
            bits = (1 << min(count - i, simd.DOUBLES)) - 1
            for axis in range(3):
                x = simd.load_at(table, axis, i)
                bits &= simd.less_bits(x, boxes[view, HIGH + axis])
                bits &= ~simd.less_bits(x, boxes[view, axis])
            at = simd.append_bits(tile.sent, at, bits, i)
        views[view, END] = at
        counts[worker, views[view, READER]] += at - views[view, BEGIN]
    meet(tile.arrivals, tile.standing)

    targets, heads, at = np.empty(readers, np.int64), np.zeros(readers - seats + 1, np.int64), 0
    state[GIVERS], state[TAKERS] = 0, 1 << worker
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
        found = _place(counts[:size], seats + place, worker, heads[place])
        targets[seats + place], heads[place + 1] = found
    if max(at, heads[-1]) + 2 * BLOCK > rows_max:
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


@Kernel
def add_ghosts(
    tile: TileIn,
    atoms: In2,
    table: In2,
    keys: IndicesIn,
    bins: In2,
    points: Out2,
    spots: Out2,
    outbox: Out2,
) -> tuple[Reals, Indices, Indices, Indices]:
    """Through `spots`, which gets each point's anchor and id. The `outbox` gets ids.

    Returns the table of all the tile's points, their rows, where each bin starts, and for each
    place how many points of the border come before it.
    """
    base, count, state = signed(tile.rows[0]), len(atoms), tile.state
    for i in range(count):
        copy(points, base + i, atoms, i, POINT)
        for column in range(IDS + 1):
            spots[unsigned(base + i), column] = table[column, i]
    halos.give(tile, spots, tile.periods[1])
    is_shared = np.zeros(count, np.int32)
    for view in tile.views[state[GHOST_VIEWS] : state[VIEWS]]:
        for at in range(view[BEGIN], view[END]):
            row = unsigned(tile.sent[at])
            outbox[view[TARGET] + at - view[BEGIN], 0], is_shared[row] = table[IDS, row], 1
    meet(tile.arrivals, tile.standing)

    gap = -count % BLOCK
    size = state[GHOSTS_END] - base - gap
    all_keys = np.empty(size, np.int32)
    for i in range(size):
        row = unsigned(base + gap + i)
        all_keys[i] = (
            keys[i] if i < count else _key_of(bins, (spots[row, 0], spots[row, 1], spots[row, 2]))
        )
    (order, starts), whole = _in_order(all_keys, bins), np.empty((IDS + 1, size + _SPARE))
    rows, marks = np.zeros(size + _SPARE, np.int32), np.zeros(size + 1, np.int32)
    for at in range(size):
        i = order[at]
        rows[at] = place = base + i + gap * (i >= count)
        marks[at + 1] = marks[at] + (1 if i >= count else is_shared[unsigned(i)])
        for column in range(IDS + 1):
            whole[column, at] = spots[unsigned(place), column]
    whole[:, size:] = 0
    return whole, rows, starts, marks


@Kernel
def swap_ids(tile: TileIn, outbox: Out2, inbox: Out2, waits: bool) -> None:
    """A first call sends what it can, and one that `waits` completes it."""
    left = 1
    for stripe in tile.stripes[: tile.state[STRIPES] * (not waits)]:
        stripe[SENT] = stripe[RECEIVED] = 0
    while left:
        left = 0
        for stripe in tile.stripes[: tile.state[STRIPES]]:
            left += max(halos.transfer(stripe, outbox, inbox)) * waits
        if left:
            atomics.give_way()


@Kernel
def match(tile: TileIn, table: In2, inbox: In2, carried: Indices2) -> None:
    """Finds the tile's atoms among the ids that its partners have sent, and who carries them."""
    worker, size, state, flags = tile.standing[WORKER], tile.standing[SIZE], tile.state, tile.flags
    for at in range(state[STRIPES]):
        for side in range(2):
            carried[worker, 2 * at + side] = tile.stripes[at, FROM + side]
    flags[worker, NOTES], views = state[STRIPES], tile.views[state[GHOST_VIEWS] : state[VIEWS]]
    shared = tile.sent[views[0, BEGIN] : views[-1, END]] if len(views) else tile.sent[:0]
    slots, shift = _hashed(table[IDS], shared)
    meet(tile.arrivals, tile.standing)

    count, state[CARRIERS], state[FEEDERS] = 0, 1 << worker, 0
    for other in range(size * (len(shared) > 0)):
        for at in range(0, 2 * flags[other, NOTES], 2):
            first, end, before = carried[other, at], carried[other, at + 1], count
            for entry in range(unsigned(first), unsigned(end)):
                row = slots[_slot_of(slots, shift, table[IDS], inbox[entry, 0])]
                if row >= 0:
                    tile.receipts[count, 0], tile.receipts[count, 1] = entry, tile.rows[0] + row
                    count += 1
            is_used = count > before
            for view in views:
                is_used |= max(first, view[TARGET]) < min(
                    end, view[TARGET] + view[END] - view[BEGIN]
                )
            state[CARRIERS] |= is_used << other
    if count != len(shared):
        raise RuntimeError("two domains disagree on the atoms that they share")
    state[RECEIPTS], flags[worker, NOTES + 1] = count, state[CARRIERS]
    meet(tile.arrivals, tile.standing)

    for other in range(size):
        state[FEEDERS] |= (flags[other, NOTES + 1] >> worker & 1) << other


@also_compiled
def _hashed(ids: Reals, rows: Indices) -> tuple[Indices, int]:
    """Most ids that are looked up are not there, so the table is nearly empty."""
    bits = 4
    while 1 << bits < 8 * len(rows):
        bits += 1
    slots = np.full(1 << bits, -1, np.int32)
    for row in rows:
        slots[_slot_of(slots, 64 - bits, ids, ids[row])] = row
    return slots, 64 - bits


@inlined
def _slot_of(slots: Indices, shift: int, ids: Reals, wanted: float) -> int:
    slot = unsigned(signed(wanted)) * _HASH >> unsigned(shift)
    while slots[slot] >= 0 and ids[unsigned(slots[slot])] != wanted:
        slot = slot + unsigned(1) & unsigned(len(slots) - 1)
    return unsigned(slot)


@inlined
def _key_of(bins: Reals, anchor: tuple[float, float, float]) -> int:
    column = bin_of(bins, 1, anchor[1]) * int(bins[SHAPE, 0]) + bin_of(bins, 0, anchor[0])
    return column * int(bins[SHAPE, 2]) + bin_of(bins, 2, anchor[2])


@also_compiled
def _in_order(keys: Indices, bins: Reals) -> tuple[Indices, Indices]:
    """The places of the keys, and where each bin starts."""
    size = int(bins[SHAPE, 0] * bins[SHAPE, 1] * bins[SHAPE, 2]) * (len(keys) > 0)
    starts, order = np.zeros(size + 2, np.int32), np.empty(len(keys), np.int32)
    for key in keys:
        starts[unsigned(key + 2)] += 1
    for key in range(size):
        starts[key + 2] += starts[key + 1]
    for at in range(len(keys)):
        slot = unsigned(keys[at] + 1)
        order[unsigned(starts[slot])] = at
        starts[slot] += 1
    return order, starts
