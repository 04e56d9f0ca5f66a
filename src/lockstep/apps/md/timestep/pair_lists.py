"""Lists the pairs of one worker's rows, in chunks.

For a pair potential a point looks ahead, usually into five columns. For others it looks all around.
"""

import math
from typing import Annotated, Any, NamedTuple

import numpy as np
from numba import types

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    Indices,
    IndicesOut,
    Kernel,
    Out2,
    Reals,
    also_compiled,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces.columns import FAR, WIDTH
from lockstep.apps.md.timestep.chunks import BLOCK, BORDER, INTERIOR, LISTED, ListsIn, put_back
from lockstep.apps.md.timestep.crew import Longs, fields_of
from lockstep.apps.md.timestep.division import CORNER, LOW, RATE, SHAPE, bin_of
from lockstep.apps.md.timestep.layout import ID

_GROUP = 8  # So many points of one column share their candidates.
_Whole = Annotated[int, types.int64]


class Listing(NamedTuple):
    atoms: Out2
    table: Out2
    starts: IndicesOut
    bins: Out2
    reach: Annotated[float, types.float64]
    first: _Whole
    end: _Whole
    """Those two bound the worker's rows."""
    far: _Whole
    """The point that fills the gaps."""
    marks: Longs
    mark: _Whole
    """Blocks that have it belong to the border."""
    lists: ListsIn
    worker: _Whole


_ListingIn = Annotated[Listing, fields_of(Listing)]


@Kernel
def list_pairs(job: _ListingIn, size: int, is_halved: bool) -> None:
    _build(job, size, is_halved, None)


@Kernel
def list_neighbours(job: _ListingIn, size: int, is_halved: bool) -> None:
    _build(job, size, is_halved, np.empty(2 * (len(job.atoms) + WIDTH)))


@also_compiled
def _build(job: Listing, size: int, is_halved: bool, keys: Reals | None) -> None:
    """Chunks of so many points. With room for `keys`, they have all neighbours of owned ones."""
    atoms, table, starts, bins, reach, i, end, far, marks, mark, lists, worker = job
    firsts, others, blocks = lists.firsts[worker], lists.others[worker], lists.blocks[worker]
    queue, around = lists.queues[worker], keys is not None
    spans = math.ceil(reach * bins[RATE, 0]), math.ceil(reach * bins[RATE, 1])
    runs = np.empty(((2 * spans[0] + 1) * (2 * spans[1] + 1), 2), np.int32)
    seen = np.zeros(len(atoms) // BLOCK + 1, np.int32)
    candidates = np.empty((len(atoms) // WIDTH + len(runs), 2), np.int32)
    queue[LISTED + BORDER] = queue[LISTED + INTERIOR] = listed = touched = 0
    put_back(lists.queues, worker)
    while i < end:
        chunk, left, kind, before = i + 1, size, INTERIOR, (listed, touched)
        while i < end and left:
            stop, count = min(i + min(_GROUP, left), end), 0
            if around:
                stop = _owned_until(table, bins, i, stop)
                if stop == i:
                    i += 1
                    continue
            stop, found = _find_runs(table, starts, bins, reach, i, stop, spans, around, runs)
            for run in range(found):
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
            near = (table, reach, i, stop, candidates, count, far, firsts, others, listed)
            listed = (
                _list(bins, *near) if keys is None else _list_by_id(atoms, is_halved, keys, *near)
            )
            i, left = stop, left - (stop - i)
        if listed > before[0]:
            row = lists.chunks[worker, kind, queue[LISTED + kind]]
            row[0], row[1], row[2], row[3] = before[0], listed, before[1], touched
            queue[LISTED + kind] += 1


@inlined
def _owned_until(table: Reals, bins: Reals, first: int, end: int) -> int:
    for i in range(first, end):
        for axis in range(3):
            if not bins[LOW, axis] <= table[axis, unsigned(i)] < bins[CORNER, axis]:
                return i
    return end


@inlined
def _find_runs(
    table: Reals,
    starts: Indices,
    bins: Reals,
    reach: float,
    first: int,
    end: int,
    spans: tuple[int, int],
    around: bool,
    runs: Indices,
) -> tuple[int, int]:
    """The ranges of points near a group, which ends with its column. The first begins with it.

    Returns where the group ends, and the number of ranges.
    """
    across, deep, high = int(bins[SHAPE, 1]), int(bins[SHAPE, 0]), int(bins[SHAPE, 2])
    x, y = bin_of(bins, 0, table[0, first]), bin_of(bins, 1, table[1, first])
    end = min(end, starts[(y * deep + x + 1) * high])
    least = most = table[2, first]
    for i in range(first, end):
        least, most = min(least, table[2, i]), max(most, table[2, i])
    bottom, top, count = bin_of(bins, 2, least - reach), bin_of(bins, 2, most + reach), 1
    for b in range(max(y - spans[1] * around, 0), min(y + spans[1] + 1, across)):
        for a in range(max(x - spans[0] * (around | (b > y)), 0), min(x + spans[0] + 1, deep)):
            column = (b * deep + a) * high
            runs[count, 0], runs[count, 1] = starts[column + bottom], starts[column + top + 1]
            if a == x and b == y:
                runs[0, 0], runs[0, 1], runs[count, 1] = first, runs[count, 1], first
                count -= not around
            count += 1
    return end, count


@inlined
def _list_by_id(
    atoms: Reals,
    is_halved: bool,
    keys: Reals,
    table: Reals,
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
    """Images of one atom come in the order of their rows, which is that of their laps."""
    half = len(keys) // 2
    for i in range(first, end):
        place, at = (table[0, i], table[1, i], table[2, i]), listed * WIDTH
        stop = _append(table, place, None, reach, candidates, count, ~(1 << i - first), others, at)
        own, n = int(atoms[i, ID]), 0
        for each in range(unsigned(at), unsigned(stop)):
            j, others[each] = others[each], far
            keys[unsigned(n)], keys[unsigned(half + n)] = atoms[unsigned(j), ID], j
            other = int(atoms[unsigned(j), ID])
            n += (not is_halved) | ((own < other) == (own ^ other) & 1)
        stop = at + n
        simd.store(keys, stop - at, simd.doubles(np.inf))
        for m in range(unsigned(n)):
            rank, j = at, int(keys[unsigned(half) + m])
            for some in range(0, n, WIDTH):
                rank += simd.count_less(simd.load(keys, some), keys[m])
            while j != far:
                there = others[unsigned(rank)]
                others[unsigned(rank)], j, rank = min(j, there), max(j, there), rank + 1
        listed = _close(i, max(stop, at + 1), stop, far, firsts, others, listed)
    return listed


@inlined
def _close(
    i: int, least: int, at: int, far: int, firsts: Indices, others: Indices, listed: int
) -> int:
    """Fills the gap from `at` on. Returns the number of entries that the `least` places take."""
    simd.store_whole(others, at, simd.doubles(far))
    more = (least + WIDTH - 1) // WIDTH
    for each in range(listed, more, WIDTH):
        simd.store_whole(firsts, each, simd.doubles(i))
    return more


@inlined
def _list(
    bins: Reals,
    table: Reals,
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
        listed = _close(i, at, at, far, firsts, others, listed)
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
