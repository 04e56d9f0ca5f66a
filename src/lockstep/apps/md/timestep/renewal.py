"""The renewal of a tile, as a few compiled calls that legs and Python make alike."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import Indices, Kernel, Out2
from lockstep.apps.kernels.terms import Term, Terms, call_of
from lockstep.apps.md.timestep import matching, shifts, sorting
from lockstep.apps.md.timestep.crew import Longs2, meet
from lockstep.apps.md.timestep.division import Layout
from lockstep.apps.md.timestep.post import Post
from lockstep.apps.md.timestep.sorting import IDS, Room, RoomIn
from lockstep.apps.md.timestep.tile import GHOSTS_END, LISTING, SORTING, Tile, TileIn, charge
from lockstep.apps.md.timestep.tile_boxes import Tiled, TiledIn, lay_out


def calls_for(
    tile: Tile, room: Room, layout: Layout, tiled: Tiled, post: Post, listers: list[Term], ids: Any
) -> list[Term]:
    """All that follows the mail. The `ids` are filled in, unless they are empty.

    A second of the `listers` is for the rounds that the domain does alone.
    """
    partners = layout.partners
    tile.periods[1], lanes = layout.space.periods, post.lanes_to(partners)

    def open_links(heads: Indices, *_: Any) -> None:
        sizes = dict(zip(partners, np.diff(heads).reshape(2, -1).max(0).tolist(), strict=True))
        post.open_lanes(sizes, matching.STRIPE_ROWS)
        lanes[:] = post.lanes_to(partners)

    opener, listing = Terms([terms.of_function(open_links)]), Terms(listers)
    return [
        terms.around([opener], call_of(_deal, tile, room, tiled, lanes, opener.table)),
        terms.around([listing], call_of(_list, tile, room, tiled, ids, listing.table)),
    ]


@Kernel
def _deal(tile: TileIn, room: RoomIn, tiled: TiledIn, lanes: Longs2, opener: terms.Table) -> None:
    moved, seen = lay_out(tile, tiled, len(room.seen))
    table, count = sorting.deal(tile, room, moved, tiled.wide_bins)
    shifts.count_layers(tile, tiled, table, count)
    heads = sorting.find_views(tile, room, table, count, seen, len(room.seen) + 2 * len(lanes))
    sorting.fill_views(tile, room, table)
    while not matching.lay_stripes(tile, room, lanes, heads):
        if not terms.add(opener, heads, heads, table):
            raise ConnectionResetError
    meet(tile.arrivals, tile.standing)


@Kernel
def _list(tile: TileIn, room: RoomIn, tiled: TiledIn, ids: Out2, listers: terms.Table) -> None:
    matching.swap_ids(tile, room)
    for row in range(tile.rows[0], tile.state[GHOSTS_END] * (len(ids) > 0)):
        ids[row, 0] = room.spots[row, IDS]
    shared, bins = matching.shared_rows(tile), tiled.bins
    for at in range(len(listers)):
        places, starts, table = sorting.with_ghosts(tile, room.spots, shared, bins)
        charge(tile, SORTING)
        if not terms.add(listers[at : at + 1], places, starts, table):
            raise MemoryError
        charge(tile, LISTING)
        shared, bins = shared[:0], tiled.wide_bins
    matching.match(tile, room)
    charge(tile, SORTING)


CALLS = (_deal, _list, shifts.report, shifts.shift)
