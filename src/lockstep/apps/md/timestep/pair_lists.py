"""Lists the pairs of one tile, in chunks.

For a pair potential a point looks ahead, usually into five columns. For others it looks all around.
The interior is listed apart, in the second half of the arrays, since in a small tile nearly every
chunk would otherwise be at the border.
"""

import math
from typing import Annotated, NamedTuple

import numpy as np
from numba import types

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    Array,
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
from lockstep.apps.md.forces.neighbours import WIDTH
from lockstep.apps.md.timestep.chunks import BORDER, INTERIOR, LISTED, ListsIn
from lockstep.apps.md.timestep.crew import Longs, Longs2, fields_of
from lockstep.apps.md.timestep.division import CORNER, LOW, RATE, SHAPE, bin_of
from lockstep.apps.md.timestep.sorting import IDS

_GROUP = 8  # So many points of one column share their candidates.
# With a byte for each point of a group: ones, and which of the group itself a point may meet.
_EACH, _LATER, _OTHERS = (
    int.from_bytes(bytes(bits(n) & 255 for n in range(_GROUP)), "little", signed=True)
    for bits in (lambda n: 1, lambda n: -2 << n, lambda n: ~(1 << n))
)
_BEGIN, _END, _POINTS = range(3)  # Of the border's and the interior's chunks that are being filled.
_Whole = Annotated[int, types.int64]


class Listing(NamedTuple):
    """What a lister is bound to. It is a term, which gets the results of `sorting.with_ghosts`."""

    bins: In2
    reach: Annotated[float, types.float64]
    far: _Whole
    """The first of the points that fill the gaps."""
    lists: ListsIn
    worker: _Whole


_ListingIn = Annotated[Listing, fields_of(Listing)]


@Kernel
def list_pairs(
    places: IndicesIn, starts: IndicesIn, table: Out2, job: _ListingIn, size: int, is_halved: bool
) -> None:
    _build(places, starts, table, job, size, is_halved, None)


@Kernel
def list_neighbours(
    places: IndicesIn, starts: IndicesIn, table: Out2, job: _ListingIn, size: int, is_halved: bool
) -> None:
    _build(places, starts, table, job, size, is_halved, np.empty(2 * (table.shape[1] + WIDTH)))


@also_compiled
def _build(
    places: Indices,
    starts: Indices,
    table: Reals,
    job: Listing,
    size: int,
    is_halved: bool,
    keys: Reals | None,
) -> None:
    """Chunks of so many points. With room for `keys`, they have all neighbours of owned ones."""
    bins, reach, far, lists, worker = job
    rows, edges = places[: table.shape[1]], places[table.shape[1] :]
    firsts, others, i, end = lists.firsts[worker], lists.others[worker], 0, starts[-1]
    around, half = keys is not None, len(firsts) // 2
    spans = math.ceil(reach * bins[RATE, 0]), math.ceil(reach * bins[RATE, 1])
    corner = (
        bin_of(bins, 0, bins[CORNER, 0]),
        bin_of(bins, 1, bins[CORNER, 1]),
        bin_of(bins, 2, bins[CORNER, 2]),
    )
    columns = (2 * spans[0] + 1) * (2 * spans[1] + 1)
    runs = np.empty((columns + 1, 2), np.int32)  # A group divides its own column in two.
    room = end // WIDTH + len(runs) + WIDTH
    candidates, allowed = np.empty(room, np.int32), np.empty(room, np.int64)
    masks = np.empty(room * _GROUP, np.uint8)
    words, outer = masks.view(np.int64), allowed.view(np.uint8)
    ends = np.zeros((2, _POINTS + 1), np.int64)
    ends[INTERIOR, :_POINTS], lists.queues[worker, LISTED : LISTED + 2] = half, 0
    while i < end:
        stop, count = min(i + _GROUP, end), 0
        if around:
            stop = _owned_until(table, bins, i, stop)
            if stop == i:
                i += 1
                continue
        stop, found = _find_runs(table, starts, bins, reach, i, stop, spans, corner, around, runs)
        for run in range(found):
            low, high = signed(runs[run, 0]), signed(runs[run, 1])
            count = _compare(table, reach, i, low, high, candidates, allowed, masks, count)
        if max(ends[BORDER, _END], ends[INTERIOR, _END] - half) + (count + 2) * _GROUP > half:
            raise MemoryError("a core has too many pairs of atoms")
        if not around:
            _leave_to_others(table, bins, i, candidates[:count], allowed)
        if runs[0, 0] < runs[0, 1]:
            allowed[0] &= _OTHERS if around else _LATER
        count, bordering = _sift(candidates[:count], allowed, words), 0
        for each in range(count):
            allowed[each] = words[each] & edges[unsigned(candidates[each])] * _EACH
            bordering |= allowed[each]
        for point in range(i, stop):
            member, is_edge = point - i, edges[point] & 1
            if keys is not None:
                kind = BORDER if is_edge or bordering >> member * WIDTH & 255 else INTERIOR
                at = least = ends[kind, _END] * WIDTH
                for each in range(count):
                    bits = masks[unsigned(each * _GROUP + member)]
                    at = simd.append_bits(others, at, bits, candidates[each])
                at = _sort(table[IDS], point, is_halved, keys, others, least, at, far)
                for each in range(unsigned(least), unsigned(at)):
                    others[each] = rows[unsigned(others[each])]
                _close(job, ends, kind, rows[point], max(at, least + 1), at, size)
                continue
            at, to = ends[BORDER, _END] * WIDTH, ends[INTERIOR, _END] * WIDTH
            least, chosen = to, masks if is_edge else outer
            for each in range(count * (is_edge or bordering >> member * WIDTH & 255 != 0)):
                bits = chosen[unsigned(each * _GROUP + member)]
                at = simd.append_chosen(others, at, bits, rows, candidates[each])
            if not is_edge:
                for each in range(count):
                    place = unsigned(each * _GROUP + member)
                    bits = masks[place] ^ outer[place]
                    to = simd.append_chosen(others, to, bits, rows, candidates[each])
                spare = min(-at % WIDTH, to - least)  # These fill the border's last entry.
                to -= spare
                at = simd.append_chosen(others, at, (1 << spare) - 1, others, to)
                _close(job, ends, INTERIOR, rows[point], to, to, size)
            _close(job, ends, BORDER, rows[point], at, at, size)
        i = stop
    for kind in range(2):
        _end_chunk(job, ends, kind)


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
    corner: tuple[int, int, int],
    around: bool,
    runs: Indices,
) -> tuple[int, int]:
    """The ranges of points near a group, which ends with its column. The first begins with it.

    A group beyond one side of the tile's box meets only bins that reach into it. Returns where the
    group ends, and the number of ranges.
    """
    across, deep, high = int(bins[SHAPE, 1]), int(bins[SHAPE, 0]), int(bins[SHAPE, 2])
    x, y = bin_of(bins, 0, table[0, first]), bin_of(bins, 1, table[1, first])
    end = min(end, starts[(y * deep + x + 1) * high])
    least = most = table[2, first]
    for i in range(first, end):
        least, most = min(least, table[2, i]), max(most, table[2, i])
    bottom, top, count = bin_of(bins, 2, least - reach), bin_of(bins, 2, most + reach), 1
    right, back = min(x + spans[0], deep - 1), min(y + spans[1], across - 1)
    right, back = corner[0] if x > corner[0] else right, corner[1] if y > corner[1] else back
    top, runs[0, 0], runs[0, 1] = corner[2] if least >= bins[CORNER, 2] else top, first, first
    for b in range(max(y - spans[1] * around, 0), back + 1):
        for a in range(max(x - spans[0] * (around | (b > y)), 0), right + 1):
            column = (b * deep + a) * high
            runs[count, 0], runs[count, 1] = starts[column + bottom], starts[column + top + 1]
            if a == x and b == y:
                runs[0, 0], runs[0, 1], runs[count, 1] = first, runs[count, 1], first
                count -= not around
            count += 1
    return end, count


@inlined
def _compare(
    table: Reals,
    reach: float,
    group: int,
    low: int,
    high: int,
    candidates: Indices,
    allowed: Longs,
    masks: Array,
    count: int,
) -> int:
    """Appends a run to the `candidates`, eight points to each, and returns their new number.

    For each of them and each point of the group, a byte of `masks` says which are in reach, and a
    byte of `allowed` which count.
    """
    for j in range(low, high, WIDTH):
        x, y, z = simd.load_at(table, 0, j), simd.load_at(table, 1, j), simd.load_at(table, 2, j)
        for member in range(_GROUP):
            i = unsigned(group + member)
            dx, dy, dz = x - table[0, i], y - table[1, i], z - table[2, i]
            square = simd.fma(dx, dx, simd.fma(dy, dy, dz * dz))
            masks[unsigned(count * _GROUP + member)] = simd.less_bits(square, reach * reach)
        candidates[unsigned(count)] = j
        allowed[unsigned(count)] = ((1 << min(high - j, WIDTH)) - 1) * _EACH
        count += 1
    return count


@inlined
def _leave_to_others(
    table: Reals, bins: Reals, group: int, candidates: Indices, allowed: Longs
) -> None:
    """The pairs whose points both lie beyond one side of the domain's own box."""
    for axis in range(3):
        corner, spared = bins[CORNER, axis], 0
        inside = simd.less_bits(simd.load_at(table, axis, group), corner)
        if inside + 1 < 1 << _GROUP:
            for member in range(_GROUP):
                spared |= (inside >> member & 1) * 255 << member * WIDTH
            for each in range(len(candidates)):
                bits = simd.less_bits(simd.load_at(table, axis, candidates[each]), corner)
                allowed[each] &= bits * _EACH | spared


@inlined
def _sift(candidates: Indices, allowed: Longs, words: Longs) -> int:
    """Keeps those that some point of the group meets, and returns their number."""
    count = 0
    for each in range(len(candidates)):
        word, to = words[each] & allowed[each], unsigned(count)
        words[to], candidates[to], count = word, candidates[each], count + (word != 0)
    return count


@inlined
def _sort(
    ids: Reals, i: int, is_halved: bool, keys: Reals, others: Indices, at: int, end: int, far: int
) -> int:
    """By their ids, and images of one atom by their places, which is by their laps."""
    own, count, half = int(ids[i]), 0, len(keys) // 2
    for each in range(unsigned(at), unsigned(end)):
        j, others[each] = others[each], far
        keys[unsigned(count)], keys[unsigned(half + count)] = ids[unsigned(j)], j
        count += 1
        if is_halved:
            other = int(ids[unsigned(j)])
            count -= (own < other) != (own ^ other) & 1
    simd.store(keys, count, simd.doubles(np.inf))
    ranks = simd.on_stack(WIDTH, np.int32)
    for first in range(0, count, WIDTH):
        some, places = simd.load(keys, first), simd.doubles(at)
        for each in range(count):
            places = places + simd.where_less(keys[each], some, 1.0)
        simd.store_whole(ranks, 0, places)
        for each in range(min(WIDTH, count - first)):
            rank, j = signed(ranks[each]), int(keys[unsigned(half + first + each)])
            while others[unsigned(rank)] != far:
                there = others[unsigned(rank)]
                others[unsigned(rank)], j, rank = min(j, there), max(j, there), rank + 1
            others[unsigned(rank)] = j
    return at + count


@inlined
def _close(job: Listing, ends: Longs2, kind: int, i: int, least: int, at: int, size: int) -> None:
    """A point's entries, which take the `least` places. It fills the gap from `at` on."""
    listed, more = ends[kind, _END], (least + WIDTH - 1) // WIDTH
    simd.store_range(job.lists.others[job.worker], at, job.far)
    for each in range(listed, more, WIDTH):
        simd.store_whole(job.lists.firsts[job.worker], each, simd.doubles(i))
    ends[kind, _END], ends[kind, _POINTS] = more, ends[kind, _POINTS] + (more > listed)
    if ends[kind, _POINTS] == size:
        _end_chunk(job, ends, kind)


@inlined
def _end_chunk(job: Listing, ends: Longs2, kind: int) -> None:
    queue = job.lists.queues[job.worker]
    row = job.lists.chunks[job.worker, kind, queue[LISTED + kind]]
    row[0], row[1], queue[LISTED + kind] = (
        ends[kind, _BEGIN],
        ends[kind, _END],
        queue[LISTED + kind] + (ends[kind, _POINTS] > 0),
    )
    ends[kind, _BEGIN], ends[kind, _POINTS] = ends[kind, _END], 0
