"""A *tile* is a worker's range of a domain's rows, with their pairs. It waits only for its peers.

Its terms add to its own *part*, in its own blocks and in some of its neighbours'. Who reads what is
settled whenever lists are made, so that a timestep needs only a few *flags* from a few other tiles.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics, simd
from lockstep.apps.kernels.kernel import IndicesOut, Kernel, inlined, unsigned
from lockstep.apps.md.timestep import totals
from lockstep.apps.md.timestep.chunks import BLOCK, LISTED, ListsIn
from lockstep.apps.md.timestep.crew import (
    LINE,
    SIZE,
    WORKER,
    Indices2,
    Longs,
    Longs2,
    fields_of,
    meet,
)
from lockstep.apps.md.timestep.tree import ADDRESSES, RelayIn

PROGRESS, DELIVERED, CAST, DECIDED, _NOTES, FLAGS = range(0, 6 * LINE, LINE)
"""A tile's flags, each in a cache line of its own. They hold stamps, which only grow."""
_TOUCHED, _CARRIED, _NEEDS = range(_NOTES, _NOTES + 3)

SOURCES, FEEDERS, CARRIERS, PEERS = range(4)
"""The first entries of `Tile.state` have a bit for each of some tiles.

Those add to this one's atoms, or to its stripes. They bring what other domains have for its atoms.
And they read anything that it writes.
"""
BLOCKS, SPANS, STRIPES = range(4, 7)
"""How many entries of the tile's `touched`, `spans` and `stripes` are in use."""
VOTE, MUST_CAST, BALLOT, COUNTING, POSTING, POLL_DUE, CHUNK_NS, HAS_FAILED, STATE = range(7, 16)

TERMS, HELPING, ADDING, LINKS, MOVING, WAITING, SINCE, CLOCKS = range(8)
"""The entries of `Tile.clocks`: the nanoseconds in each phase, and when the present one began."""

FROM, TO, SENT, RECEIVED, STRIPE = range(ADDRESSES, ADDRESSES + 5)
"""A stripe has its link's `addresses`, and its range of entries."""


class Tile(NamedTuple):
    """The crew shares the first six."""

    lists: ListsIn
    arrivals: Longs2
    flags: Longs2
    routes: IndicesOut
    touched: Indices2
    """For each tile, the blocks that its chunks add to."""
    carried: Indices2
    """For each tile, where each of its stripes begins and ends."""
    standing: Longs
    rows: IndicesOut
    """As in a `Course`."""
    state: Longs
    clocks: Longs
    touchers: Longs
    """For each block, a bit for each tile that adds to it."""
    loot: Indices2
    """While it helps: the blocks that it has added to, and for each block whether it is one."""
    spans: Indices2
    stripes: Longs2
    votes: RelayIn


TileIn = Annotated[Tile, fields_of(Tile)]


@inlined
def charge(tile: Tile, phase: int) -> int:
    """With the time since the last such call, which it returns."""
    before, tile.clocks[SINCE] = tile.clocks[SINCE], atomics.now_ns()
    tile.clocks[phase] += tile.clocks[SINCE] - before
    return int(tile.clocks[SINCE] - before)


@inlined
def raise_flag(tile: Tile, flag: int, stamp: int) -> None:
    atomics.store(tile.flags[tile.standing[WORKER]], flag, stamp)


@inlined
def have_raised(tile: Tile, tiles: int, flag: int, stamp: int) -> bool:
    least = stamp
    while tiles:  # Without a branch on each, their cache misses overlap.
        least = min(least, atomics.load(tile.flags, simd.lowest_bit(tiles) * FLAGS + flag))
        tiles &= tiles - 1
    return least == stamp


@Kernel
def find_peers(tile: TileIn, count: int, overlaps: Indices2, mirrored: int) -> None:
    """All workers call it once they have made their lists and stripes, for `count` rows.

    The last two are as for `totals.own_spans`.
    """
    worker, size, state, flags = tile.standing[WORKER], tile.standing[SIZE], tile.state, tile.flags
    touchers, first, end = tile.touchers[: -(-count // BLOCK)], tile.rows[0], tile.rows[1]
    flags[worker, _TOUCHED] = state[BLOCKS] = _list_touched(tile, touchers)
    flags[worker, _CARRIED] = state[STRIPES]
    for at in range(state[STRIPES]):
        for side in range(2):
            tile.carried[worker, 2 * at + side] = tile.stripes[at, FROM + side]
    meet(tile.arrivals, tile.standing)

    for other in range(size):
        for block in tile.touched[other, : flags[other, _TOUCHED]]:
            touchers[unsigned(block)] |= 1 << other
    state[SPANS] = totals.own_spans(tile.routes, overlaps, mirrored, first, end, tile.spans)
    state[SOURCES], state[FEEDERS], state[CARRIERS], state[PEERS] = 0, 0, 1 << worker, 0
    for block in range(-(-first // BLOCK), -(-end // BLOCK)):
        state[SOURCES] |= touchers[block]
    for at in range(state[STRIPES]):
        state[FEEDERS] |= _touchers_of(tile, tile.stripes[at, FROM], tile.stripes[at, TO])
    for at in range(state[SPANS]):
        low, high, twin = tile.spans[at, 0], tile.spans[at, 1], tile.spans[at, 2]
        if twin:
            state[SOURCES] |= _touchers_of(tile, twin, twin + high - low)
        else:
            state[CARRIERS] |= _carriers_of(tile, low, high)
    flags[worker, _NEEDS] = state[SOURCES] | state[FEEDERS] | state[CARRIERS]
    meet(tile.arrivals, tile.standing)

    for other in range(size):
        state[PEERS] |= (flags[other, _NEEDS] >> worker & 1) << other


@inlined
def _list_touched(tile: Tile, marks: Longs) -> int:
    """In order. It leaves the `marks` clear."""
    worker, lists, count = tile.standing[WORKER], tile.lists, 0
    marks[:] = 0
    for kind in range(2):
        for place in range(lists.queues[worker, LISTED + kind]):
            chunk = lists.chunks[worker, kind, place]
            for block in lists.blocks[worker, chunk[2] : chunk[3]]:
                marks[unsigned(block)] = 1
    for block in range(len(marks)):
        tile.touched[worker, count], count, marks[block] = block, count + marks[block], 0
    return count


@inlined
def _touchers_of(tile: Tile, first: int, end: int) -> int:
    """Of the rows of some entries of the routes."""
    found = 0
    for row in tile.routes[first:end]:
        found |= tile.touchers[unsigned(row) // unsigned(BLOCK)]
    return found


@inlined
def _carriers_of(tile: Tile, first: int, end: int) -> int:
    found = 0
    for other in range(tile.standing[SIZE]):
        ends = tile.carried[other]
        for at in range(0, 2 * tile.flags[other, _CARRIED], 2):
            found |= ((ends[at] < end) & (first < ends[at + 1])) << other
    return found
