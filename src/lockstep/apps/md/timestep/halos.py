"""Copies a tile's rows to its views, and adds up what comes back. All these sums are exact."""

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Reals, inlined, signed, unsigned
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.timestep import packing, tree
from lockstep.apps.md.timestep.chunks import AHEAD
from lockstep.apps.md.timestep.crew import Longs
from lockstep.apps.md.timestep.layout import POINT
from lockstep.apps.md.timestep.tile import (
    BEGIN,
    END,
    FROM,
    GHOST_VIEWS,
    HAS_ARRIVED,
    IN_FROM,
    IN_TO,
    LAPS,
    READER,
    RECEIPTS,
    RECEIVED,
    SENT,
    STRIPES,
    TARGET,
    TO,
    VIEWS,
    WIRE,
    Tile,
)

_RECEIPTS_AHEAD = 32
_FETCHED = 256 * simd.DOUBLES  # Of each view. In a longer one, the processor sees what comes.


@inlined
def _fetch(array: Reals, view: Longs, to_write: bool) -> None:
    """Most views are short, so their misses overlap only if all are asked for at first.

    The lines beyond a view's end are another core's.
    """
    first, size = view[TARGET] * array.shape[1], (view[END] - view[BEGIN]) * array.shape[1]
    for at in range(first - first % simd.DOUBLES, first + min(size, _FETCHED), simd.DOUBLES):
        if to_write:
            simd.prefetch_to_write(array, at)
        else:
            simd.prefetch(array, at)


@inlined
def give(tile: Tile, array: Reals, periods: Reals) -> None:
    """Writes the ghosts. Their first columns, as many as there are `periods`, are positions."""
    base, width, shift = tile.rows[0], array.shape[1], simd.on_stack(POINT, np.float64)
    views = tile.views[: tile.state[GHOST_VIEWS] * (width > 0)]
    for view in views:
        _fetch(array, view, True)
    for view in views:
        for axis in range(POINT):
            shift[axis] = -(view[LAPS + axis] * periods[axis] if axis < len(periods) else 0.0)
        to = view[TARGET]
        for row in tile.sent[view[BEGIN] : view[END]]:
            if width == POINT:
                simd.put_four(array, to * POINT, array, (base + row) * POINT, shift)
            else:
                for column in range(width):
                    array[to, column] = array[base + row, column] + shift[min(column, POINT - 1)]
            to += 1


@inlined
def take_back(tile: Tile, parts: Reals, totals: Reals) -> None:
    """Begins the tile's `totals` with what has been added to its atoms' ghosts."""
    base = tile.rows[0]
    for view in tile.views[: tile.state[GHOST_VIEWS]]:
        _fetch(parts[view[READER]], view, False)
    clear(totals, base, tile.rows[1])
    for view in tile.views[: tile.state[GHOST_VIEWS]]:
        at, part = view[TARGET], parts[view[READER]]
        for row in tile.sent[view[BEGIN] : view[END]]:
            _add_row(totals, base + row, part, at)
            at += 1


@inlined
def pack(tile: Tile, parts: Reals, totals: Reals, outbox: Reals) -> None:
    """After `take_back`: the domain's totals for the atoms that others hold too."""
    base, width = tile.rows[0], parts.shape[1]
    views = tile.views[tile.state[GHOST_VIEWS] : tile.state[VIEWS]]
    for view in views:
        _fetch(outbox, view, True)
    for view in views:
        to = view[TARGET]
        for each in tile.sent[view[BEGIN] : view[END]]:
            row = base + each
            if width == FORCES:
                simd.put_four(
                    outbox, to * outbox.shape[1], parts, row * FORCES, totals[unsigned(row)]
                )
            else:
                for column in range(width):
                    outbox[to, column] = parts[row, column] + totals[row, column]
            to += 1


@inlined
def add_own(tile: Tile, parts: Reals, totals: Reals) -> None:
    width = parts.shape[1]
    for at in range(tile.rows[0] * width, tile.rows[1] * width, simd.DOUBLES):
        simd.store(totals, at, simd.load(totals, at) + simd.load(parts, at))


@inlined
def add_received(tile: Tile, inbox: Reals, totals: Reals) -> None:
    receipts, width = tile.receipts, inbox.shape[1]
    for at in range(tile.state[RECEIPTS]):
        simd.prefetch(inbox, signed(receipts[unsigned(at + _RECEIPTS_AHEAD), 0]) * width)
        _add_row(totals, receipts[unsigned(at), 1], inbox, receipts[unsigned(at), 0])


@inlined
def open_stripes(tile: Tile, width: int) -> None:
    """For the next message, whose rows are so wide."""
    end = 0
    for stripe in tile.stripes[: tile.state[STRIPES]]:
        rows = max(stripe[TO] - stripe[FROM], stripe[IN_TO] - stripe[IN_FROM])
        stripe[WIRE], end = end, end + packing.words_max(rows, width)
        stripe[SENT] = stripe[RECEIVED] = stripe[HAS_ARRIVED] = 0
    if end > tile.wires.shape[1]:
        raise MemoryError("a core shares too many atoms")
    for stripe in tile.stripes[: tile.state[STRIPES]]:
        tile.wires[0, stripe[WIRE], 0] = 0


@inlined
def transfer(tile: Tile, stripe: Longs, outbox: Reals, inbox: Reals) -> tuple[int, int]:
    """As much as its link takes and has. Returns the bytes that are unsent, and known to miss."""
    out, into = tile.wires[0, stripe[WIRE] :], tile.wires[1, stripe[WIRE] :]
    if not packing.words(out):
        packing.pack(outbox[stripe[FROM] : stripe[TO]], out)
    unsent = tree.transfer(stripe, tree.WRITE, stripe[SENT:], out, 0, packing.words(out))
    missing = tree.transfer(stripe, tree.READ, stripe[RECEIVED:], into, 0, 1)
    if not missing:
        missing = tree.transfer(stripe, tree.READ, stripe[RECEIVED:], into, 0, packing.words(into))
    if min(unsent, missing) == tree.CUT_OFF:
        raise ConnectionResetError(tree.BROKEN_LINK)
    if not (missing or stripe[HAS_ARRIVED]):
        packing.unpack(into, inbox[stripe[IN_FROM] : stripe[IN_TO]])
        stripe[HAS_ARRIVED] = True
    return unsent, missing


@inlined
def clear(array: Reals, first: int, end: int) -> None:
    """Those rows, and perhaps more of the same block."""
    for at in range(first * array.shape[1], end * array.shape[1], simd.DOUBLES):
        simd.prefetch_to_write(array, at + AHEAD)
        simd.store(array, at, simd.doubles(0.0))


@inlined
def _add_row(target: Reals, to: int, source: Reals, row: int) -> None:
    """The usual widths get code of their own."""
    width = target.shape[1]
    if width == FORCES:
        simd.add_four(target, signed(to) * FORCES, source, signed(row) * source.shape[1])
    elif width == 1:
        target[unsigned(to), 0] += source[unsigned(row), 0]
    else:
        for column in range(width):
            target[unsigned(to), column] += source[unsigned(row), column]
