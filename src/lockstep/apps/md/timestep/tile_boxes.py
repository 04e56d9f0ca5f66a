"""The boxes of a domain's tiles, and what follows from them for one tile in one renewal."""

from typing import Annotated, NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import In2, Out2, Reals, also_compiled, inlined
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
    WORKED_LOW,
    compiled_corners,
    compiled_meeting,
    fit_bins,
)
from lockstep.apps.md.timestep.tile import ALL_VIEWS, GHOST_VIEWS, LAPS, READER, VIEWS, Tile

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
    wide_bins: Out2
    """The same with its part of the domain's shell."""


TiledIn = Annotated[Tiled, fields_of(Tiled)]


@also_compiled
def lay_out(tile: Tile, tiled: Tiled, seats: int) -> tuple[Reals, Reals]:
    """Fits the tile's bins and views to the boxes.

    Returns the box in which each tile moves the atoms, and that of each view. The first together
    are what the domain holds.
    """
    frame, here, views = tiled.frame, tile.standing[WORKER], tile.views
    owned = compiled_corners(tiled.boxes, frame)
    worked, moved = _extended(owned, frame, WORKED_LOW), _extended(owned, frame, BOTTOM)
    held = _with_margins(worked, frame)
    _fit(tiled.bins, owned[here], _with_margins(owned, frame)[here])
    _fit(tiled.wide_bins, worked[here], held[here])

    takers = compiled_meeting(held, moved[here], frame[PERIOD], here)
    seen, count = np.empty((len(takers) + len(tiled.overlaps), 6)), len(takers)
    if len(seen) > len(views):
        raise MemoryError("a core shares too many atoms")
    for at, taker in enumerate(takers):
        views[at, READER] = taker[0]
        for column in range(6):
            views[at, LAPS + column % HIGH] = laps = taker[1 + column % HIGH]
            seen[at, column] = held[taker[0], column] + laps * frame[PERIOD, column % HIGH]
    sending = count
    for at, box in enumerate(tiled.overlaps):
        is_near = True
        for axis in range(3):
            is_near &= box[axis] < moved[here, HIGH + axis] and moved[here, axis] < box[HIGH + axis]
            seen[count, axis], seen[count, HIGH + axis] = box[axis], box[HIGH + axis]
        views[count, READER], count = seats + tiled.places[at], count + is_near
        sending += is_near and 2 * at < len(tiled.overlaps)
    tile.state[GHOST_VIEWS], tile.state[VIEWS], tile.state[ALL_VIEWS] = len(takers), sending, count
    return moved, seen


@also_compiled
def _extended(boxes: Reals, frame: Reals, row: int) -> Reals:
    """Those at a face of the domain reach to that of the box in this row of its `frame`."""
    found = boxes.copy()
    for at, box in enumerate(boxes):
        for column in range(6 * _has_room(box)):
            side, axis = divmod(column, HIGH)
            if box[column] == frame[LOW + side, axis]:
                found[at, column] = frame[row + side, axis]
    return found


@also_compiled
def _with_margins(boxes: Reals, frame: Reals) -> Reals:
    found = boxes.copy()
    for at, box in enumerate(boxes):
        for axis in range(3 * _has_room(box)):
            found[at, axis] -= frame[BELOW, axis]
            found[at, HIGH + axis] += frame[ABOVE, axis]
    return found


@inlined
def _has_room(box: Reals) -> bool:
    return bool(box[0] < box[HIGH] and box[1] < box[4] and box[2] < box[5])


@also_compiled
def _fit(bins: Reals, box: Reals, held: Reals) -> None:
    for axis in range(3):
        bins[LOW, axis], bins[CORNER, axis] = box[axis], box[HIGH + axis]
        bins[BOTTOM, axis], bins[TOP, axis] = held[axis], held[HIGH + axis]
        fit_bins(bins, axis)
