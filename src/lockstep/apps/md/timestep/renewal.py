"""The renewal of a tile, as a few compiled calls that legs and Python make alike."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import In2, Indices, Kernel, Out2
from lockstep.apps.kernels.terms import Term, Terms, call_of
from lockstep.apps.md.timestep import matching, sorting
from lockstep.apps.md.timestep.tile import mark
from lockstep.apps.md.timestep.crew import Longs2, meet
from lockstep.apps.md.timestep.division import Tiled
from lockstep.apps.md.timestep.post import Post
from lockstep.apps.md.timestep.sorting import IDS, Room, RoomIn
from lockstep.apps.md.timestep.tile import (
    GHOST_VIEWS,
    GHOSTS_END,
    LISTING,
    READER,
    SORTING,
    VIEWS,
    Tile,
    TileIn,
    charge,
)


def calls_for(
    tile: Tile, room: Room, tiled: Tiled, post: Post, lister: Term, ids: Any
) -> list[Term]:
    """All that follows the mail. The `ids` are filled in, unless they are empty."""
    ghostly, count, partners = len(tiled.takers), len(tiled.seen), tiled.layout.partners
    if count > len(tile.views):
        raise MemoryError("a core shares too many atoms")
    tile.views[:ghostly, READER:] = tiled.takers
    tile.views[ghostly:count, READER] = len(room.seen) + tiled.places
    tile.state[[GHOST_VIEWS, VIEWS]] = ghostly, count
    tile.periods[1], lanes = tiled.layout.space.periods, post.lanes_to(partners)

    def open_links(heads: Indices, *_: Any) -> None:
        sizes = dict(zip(partners, np.diff(heads).tolist(), strict=True))
        post.open_lanes(sizes, matching.STRIPE_ROWS)
        lanes[:] = post.lanes_to(partners)

    opener, listing = Terms([terms.of_function(open_links)]), Terms([lister])
    boxes = tiled.moved, tiled.seen, tiled.bins
    return [
        terms.around([opener], call_of(_deal, tile, room, *boxes, lanes, opener.table)),
        terms.around([listing], call_of(_list, tile, room, tiled.bins, ids, listing.table)),
    ]


@Kernel
def _deal(
    tile: TileIn, room: RoomIn, moved: In2, seen: In2, bins: In2, lanes: Longs2, opener: terms.Table
) -> None:
    mark(tile, 13)
    table, count = sorting.deal(tile, room, moved, bins)
    mark(tile, 2)
    heads = sorting.find_views(tile, room, table, count, seen, len(room.seen) + len(lanes))
    mark(tile, 3)
    sorting.fill_views(tile, room, table)
    while not matching.lay_stripes(tile, room, lanes, heads):
        if not terms.add(opener, heads, heads, table):
            raise ConnectionResetError
    meet(tile.arrivals, tile.standing)
    mark(tile, 4)


@Kernel
def _list(tile: TileIn, room: RoomIn, bins: In2, ids: Out2, lister: terms.Table) -> None:
    matching.swap_ids(tile, room)
    for row in range(tile.rows[0], tile.state[GHOSTS_END] * (len(ids) > 0)):
        ids[row, 0] = room.spots[row, IDS]
    places, starts, table = sorting.with_ghosts(tile, room.spots, matching.shared_rows(tile), bins)
    mark(tile, 5)
    charge(tile, SORTING)
    if not terms.add(lister, places, starts, table):
        raise MemoryError
    charge(tile, LISTING)
    mark(tile, 6)
    matching.match(tile, room)
    mark(tile, 7)
    charge(tile, SORTING)


CALLS = (_deal, _list)
