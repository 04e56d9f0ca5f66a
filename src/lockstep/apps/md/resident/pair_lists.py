"""Lists the pairs of one worker's rows, in chunks. A point looks ahead, into five columns."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Reals,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces.columns import FAR, WIDTH
from lockstep.apps.md.resident.chunks import BLOCK, BORDER, INTERIOR, LISTED, ListsIn, put_back
from lockstep.apps.md.resident.crew import Longs
from lockstep.apps.md.resident.division import CORNER, LOW, SHAPE, TOP, bin_of

_CHUNK = 64
_GROUP = 8  # So many points of one column share their candidates.
_AHEAD = ((0, 0), (0, 1), (1, -1), (1, 0), (1, 1))


@Kernel
def build(
    table: In2,
    starts: IndicesIn,
    bins: In2,
    reach: float,
    first: int,
    end: int,
    far: int,
    marks: Longs,
    mark: int,
    lists: ListsIn,
    worker: int,
) -> None:
    """The point `far` fills the gaps. Blocks that have the `mark` belong to the border."""
    firsts, others, blocks = lists.firsts[worker], lists.others[worker], lists.blocks[worker]
    queue, runs = lists.queues[worker], np.empty((len(_AHEAD), 2), np.int32)
    points = starts[int(bins[SHAPE, 0] * bins[SHAPE, 1] * bins[SHAPE, 2])]
    seen, candidates = (
        np.full(points // BLOCK + 1, -1, np.int32),
        np.empty((points // WIDTH + 8, 2), np.int32),
    )
    queue[LISTED + BORDER] = queue[LISTED + INTERIOR] = listed = touched = 0
    put_back(lists.queues, worker)
    for chunk in range(first, end, _CHUNK):
        i, last, kind, before = chunk, min(chunk + _CHUNK, end), INTERIOR, (listed, touched)
        while i < last:
            stop, count = _find_runs(table, starts, bins, reach, i, min(i + _GROUP, last), runs), 0
            for run in range(len(runs)):
                low, high = signed(runs[run, 0]), signed(runs[run, 1])
                for j in range(low, high, WIDTH):
                    candidates[count, 0], candidates[count, 1] = j, (1 << min(high - j, WIDTH)) - 1
                    count += 1
                for block in range(low // BLOCK, ((high - 1) // BLOCK + 1) * (low < high)):
                    if seen[block] != chunk:
                        seen[block], blocks[touched], touched = chunk, block, touched + 1
                        kind = BORDER if marks[block] == mark else kind
            if listed + (count + 1) * _GROUP > len(firsts) or touched + len(seen) > len(blocks):
                raise MemoryError("a core has too many pairs of atoms")
            listed = _list(
                table, bins, reach, i, stop, candidates, count, far, firsts, others, listed
            )
            i = stop
        if listed > before[0]:
            row = lists.chunks[worker, kind, queue[LISTED + kind]]
            row[0], row[1], row[2], row[3] = before[0], listed, before[1], touched
            queue[LISTED + kind] += 1


@inlined
def _find_runs(
    table: Reals, starts: Indices, bins: Reals, reach: float, first: int, end: int, runs: Indices
) -> int:
    """The ranges of points near a group, which ends with its column. Returns where that is."""
    across, deep, high = int(bins[SHAPE, 1]), int(bins[SHAPE, 0]), int(bins[SHAPE, 2])
    x, y = bin_of(bins, 0, table[0, first]), bin_of(bins, 1, table[1, first])
    end = min(end, starts[(y * deep + x + 1) * high])
    least = most = table[2, first]
    for i in range(first, end):
        least, most = min(least, table[2, i]), max(most, table[2, i])
    bottom = bin_of(bins, 2, max(least - reach, bins[LOW, 2]))
    top = bin_of(bins, 2, min(most + reach, bins[TOP, 2]))
    for run, (dy, dx) in enumerate(_AHEAD):
        runs[run, 0] = runs[run, 1] = 0
        if y + dy < across and 0 <= x + dx < deep:
            column = ((y + dy) * deep + x + dx) * high
            runs[run, 0], runs[run, 1] = starts[column + bottom], starts[column + top + 1]
    runs[0, 0] = first
    return end


@inlined
def _list(
    table: Reals,
    bins: Reals,
    reach: float,
    first: int,
    end: int,
    candidates: Indices,
    count: int,
    far: int,
    firsts: Indices,
    others: Indices,
    listed: int,
) -> int:
    """Leaves out a pair whose points both lie beyond one side of the domain's own box."""
    for i in range(first, end):
        place = table[0, unsigned(i)], table[1, unsigned(i)], table[2, unsigned(i)]
        x = bins[CORNER, 0] if place[0] >= bins[CORNER, 0] else FAR
        y = bins[CORNER, 1] if place[1] >= bins[CORNER, 1] else FAR
        z = bins[CORNER, 2] if place[2] >= bins[CORNER, 2] else FAR
        at, later = listed * WIDTH, -2 << i - first
        if min(x, y, z) == FAR:
            at = _append(table, place, None, reach, candidates, count, later, others, at)
        else:
            at = _append(table, place, (x, y, z), reach, candidates, count, later, others, at)
        simd.store_whole(others, at, simd.doubles(far))
        more = (at + WIDTH - 1) // WIDTH
        for each in range(listed, more, WIDTH):
            simd.store_whole(firsts, each, simd.doubles(i))
        listed = more
    return listed


@inlined
def _append(
    table: Reals,
    place: Any,
    limits: Any,
    reach: float,
    candidates: Indices,
    count: int,
    allowed: int,
    others: Indices,
    at: int,
) -> int:
    """`allowed` has a bit for each of the first candidates, which are the group itself."""
    for each in range(unsigned(count)):
        j = signed(candidates[each, 0])
        x, y, z = simd.load_at(table, 0, j), simd.load_at(table, 1, j), simd.load_at(table, 2, j)
        dx, dy, dz = x - place[0], y - place[1], z - place[2]
        bits = simd.less_bits(simd.fma(dx, dx, simd.fma(dy, dy, dz * dz)), reach * reach)
        if limits is not None:
            bits &= simd.less_bits(x, limits[0]) & simd.less_bits(y, limits[1])
            bits &= simd.less_bits(z, limits[2])
        at, allowed = simd.append_bits(others, at, bits & candidates[each, 1] & allowed, j), -1
    return at
