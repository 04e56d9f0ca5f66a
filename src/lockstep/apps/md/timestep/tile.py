"""A *tile* is one worker's part of a domain. It moves the atoms in its box, and lists their pairs.

Its rows among the points are those atoms, and then *ghosts*: copies that other tiles, or itself
across a periodic face, write in each round. They take back what the terms have added to them.
"""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels import atomics, simd
from lockstep.apps.kernels.kernel import IndicesOut, Out2, inlined
from lockstep.apps.md.timestep.chunks import ListsIn
from lockstep.apps.md.timestep.crew import LINE, WORKER, Indices2, Longs, Longs2, Out3, fields_of
from lockstep.apps.md.timestep.tree import ADDRESSES, RelayIn

PROGRESS, PACKED, DELIVERED, CAST, DECIDED, NOTES, HELPED_NS, FLAGS = range(0, 8 * LINE, LINE)
"""A tile's flags, each in a cache line of its own. Most hold stamps, which only grow."""

GIVERS, TAKERS, FEEDERS, CARRIERS = range(4)
"""The first entries of `Tile.state` have a bit for each of some tiles.

Those write its ghosts, and have ghosts of its atoms. They have entries in its stripes, and have its
entries in theirs. Only the first may lack the tile itself.
"""
GHOSTS_END, GHOST_VIEWS, VIEWS, RECEIPTS, STRIPES = range(4, 9)
"""Where its rows end, and how much of the tile's arrays is in use."""
ARRIVED = 9
"""In a renewal: the bounds of the atoms that this worker has taken in."""
VOTE, MUST_CAST, BALLOT, COUNTING, POSTING, CHUNK_NS, HAS_FAILED, EARLY = range(11, 19)
"""The last counts the interior's chunks that were done before the border's."""
BUSY_NS, COST_NS, TIMED, COST_MAX_NS = range(19, 23)
"""See `shifts.note_cost`."""
ALL_VIEWS, STATE = range(23, 25)
"""After the `VIEWS` that it writes come those that it expects from partners."""

TERMS, HELPING, ADDING, LINKS, MOVING, WAITING, SORTING, LISTING, CROSSING, SINCE = range(10)
CLOCKS = SINCE + 1
"""The entries of `Tile.clocks`: the nanoseconds in each phase, and when the present one began.

Sorting includes its waits. Crossing is no phase, but the part of waiting that is for messages.
"""

FROM, TO, IN_FROM, IN_TO, WIRE = range(ADDRESSES, ADDRESSES + 5)
"""A stripe has its link's `addresses`, its entries in the outbox and the inbox, and its place in
the `wires`."""
SENT, RECEIVED, HAS_ARRIVED, STRIPE = range(WIRE + 1, WIRE + 5)

BEGIN, END, TARGET, READER, LAPS, VIEW = 0, 1, 2, 3, 4, 7
"""A *view* is a range of `Tile.sent`, and where its copies begin: among another tile's ghosts, or
among the entries of a message. Its reader is that tile, or a partner's place after all seats."""


class Tile(NamedTuple):
    """The crew shares the first three."""

    lists: ListsIn
    arrivals: Longs2
    flags: Longs2
    standing: Longs
    rows: IndicesOut
    """As in a `Course`."""
    state: Longs
    clocks: Longs
    periods: Out2
    """The box's lengths among the points, and in the frame."""
    views: Longs2
    """Those of tiles come first."""
    sent: IndicesOut
    """Its rows in one view after another, counted from its first."""
    receipts: Indices2
    """An entry of the inbox, and the row that it is for."""
    loot: Indices2
    """While it helps: the blocks that it has added to, and for each block whether it is one."""
    stripes: Longs2
    """It has none for a round that its domain does alone."""
    wires: Out3
    """The stripes as they leave and as they arrive, which is packed, with a row for each word."""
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
