"""The boxes of a domain's tiles, and what follows from them for one tile in one renewal."""

from typing import Annotated, NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import In2, Out2, Reals, also_compiled
from lockstep.apps.md.timestep.crew import WORKER, Longs, Longs2, fields_of
from lockstep.apps.md.timestep.division import (
    ABOVE,
    BELOW,
    BOTTOM,
    CORNER,
    HIGH,
    LOW,
    PERIOD,
    TOP,
    compiled_corners,
    compiled_meeting,
    fit_bins,
)
from lockstep.apps.md.timestep.tile import GHOST_VIEWS, LAPS, READER, VIEWS, Tile

AXIS, TILES, TOUCHING, CUT = 0, 1, 3, 5
"""A cut's entries. Below it and above it: a bit for each tile, and for each that ends there."""


class Tiled(NamedTuple):
    """The first three are the `Layout`'s."""

    frame: In2
    overlaps: In2
    places: Longs
    boxes: Out2
    """In shares of the whole. They fill the domain's box."""
    cuts: Longs2
    """Those that may shift. Each comes before the ones that divide its sides."""
    reports: Out2
    """The crew shares them: see `shifts`."""
    bins: Out2
    """This tile's."""


TiledIn = Annotated[Tiled, fields_of(Tiled)]


@also_compiled
def lay_out(tile: Tile, tiled: Tiled, seats: int) -> tuple[Reals, Reals]:
    """Fits the tile's bins and views to the boxes.

    Returns the box in which each tile moves the atoms, and that of each view. The first together
    are what the domain holds.
    """
    frame, here, views = tiled.frame, tile.standing[WORKER], tile.views
    owned = compiled_corners(tiled.boxes, frame)
    held, moved = owned.copy(), owned.copy()
    for at, box in enumerate(owned):
        for axis in range(3 * (box[0] < box[HIGH] and box[1] < box[4] and box[2] < box[5])):
            low, high = box[axis], box[HIGH + axis]
            held[at, axis] = low - frame[BELOW, axis]
            held[at, HIGH + axis] = high + frame[ABOVE, axis]
            moved[at, axis] = frame[BOTTOM, axis] if low == frame[LOW, axis] else low
            moved[at, HIGH + axis] = frame[TOP, axis] if high == frame[CORNER, axis] else high
    for axis in range(3):
        for row, boxes in ((LOW, owned), (BOTTOM, held)):
            tiled.bins[row, axis] = boxes[here, axis]
            tiled.bins[row + 1, axis] = boxes[here, HIGH + axis]
        fit_bins(tiled.bins, axis)

    takers = compiled_meeting(held, moved[here], frame[PERIOD], here)
    seen, count = np.empty((len(takers) + len(tiled.overlaps), 6)), len(takers)
    if len(seen) > len(views):
        raise MemoryError("a core shares too many atoms")
    for at, taker in enumerate(takers):
        views[at, READER] = taker[0]
        for column in range(6):
            views[at, LAPS + column % HIGH] = laps = taker[1 + column % HIGH]
            seen[at, column] = held[taker[0], column] + laps * frame[PERIOD, column % HIGH]
    for at, box in enumerate(tiled.overlaps):
        is_near = True
        for axis in range(3):
            is_near &= box[axis] < moved[here, HIGH + axis] and moved[here, axis] < box[HIGH + axis]
            seen[count, axis], seen[count, HIGH + axis] = box[axis], box[HIGH + axis]
        views[count, READER], count = seats + tiled.places[at], count + is_near
    tile.state[GHOST_VIEWS], tile.state[VIEWS] = len(takers), count
    return moved, seen
