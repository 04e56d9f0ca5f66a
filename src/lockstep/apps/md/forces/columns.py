"""Finds the pairs within a distance.

Points are sorted into columns, so that an atom's neighbours lie in a few contiguous runs.

Columns are one cutoff wide and stand along z, in which they are finely binned. A run is read in
chunks of `WIDTH` slots. Every column ends in padding that is far from everything, so a chunk
may overshoot its run.
"""

from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    Array,
    In1,
    In2,
    Indices,
    IndicesIn,
    IndicesOut,
    Kernel,
    Out1,
    Out2,
    Reals,
    inlined,
    load_all,
    signed,
    unsigned,
)

WIDTH = simd.DOUBLES
FAR = 1e30
_BINS_PER_POINT = 4
_BINS_PER_CUTOFF_MAX = 12
_SHELLS = 8
_BINS_PER_CUTOFF = (1, 1, 4)
_LOW, _RATE, _BINS = range(3)
_SLACK = 1 + 1e-9  # Rounding must never hide a pair.

# The entries of `Columns.frame`, after the low corner.
_SIDE, _HEIGHT, _COUNT, _REACH = 3, 4, 5, 8

_OWN_COLUMN = 4  # Among the 3 x 3 around a point.


class Columns(NamedTuple):
    table: Reals
    """The points transposed: the sorted ones, then the ghosts, with padding after each group."""
    slots: Indices
    """Where each point went."""
    starts: Indices
    """The first slot of each bin. One more bin in each column holds its padding."""
    frame: Reals

    @property
    def first_ghost(self) -> int:
        return int(self.starts[-1])

    def chunks(self) -> tuple[Indices, Indices]:
        """Slot `i` meets each pair once in the chunks at `chunks[firsts[i] : firsts[i + 1]]`."""
        size = self.table.shape[1]
        firsts, chunks, done = np.zeros(size + 1, np.int32), np.empty(20 * size, np.int32), 0
        while (
            done := _find_chunks(self.table, self.starts, self.frame, done, firsts, chunks)
        ) < size:
            chunks = np.concatenate([chunks, np.empty_like(chunks)])
        return firsts, chunks


def pairs(
    points: Reals, cutoff: float, corner: Reals, inner: float
) -> tuple[Indices, Indices, Indices]:
    """Lists each pair once, unless both its points lie beyond one coordinate of `corner`.

    The points get new numbers, which are the first result. Point `firsts[n]` then pairs with
    `others[n * WIDTH : (n + 1) * WIDTH]`, where the number after the last point fills the gaps.
    Those within the `inner` distance come first.
    """
    found = _sort(points, points[:0], cutoff)
    starts, chunks = found.chunks()
    return _list_pairs(found.table, found.slots, starts, chunks, cutoff, corner, inner)


def neighbours(
    points: Reals, owned: int, cutoff: float, order: Indices | None = None
) -> tuple[Indices, Indices]:
    """Each of the first `owned` points, `i`, has `others[firsts[i] : firsts[i + 1]]` around it.

    They come shell by shell, the nearest first, and within a shell in the given `order` of points.
    """
    found = _sort(points[:owned], points[owned:], cutoff)
    starts, chunks = found.chunks()
    paired = np.empty((int(starts[-1]) + 1) * WIDTH, np.int32)
    _list(found.table, chunks, cutoff, starts, paired)
    firsts, others = _both_ways(starts, paired, found.slots, found.first_ghost)
    order = np.arange(len(points), dtype=np.int32) if order is None else order
    return firsts, _in_shells(np.ascontiguousarray(points, float), firsts, others, order, cutoff)


@Kernel
def near(points: In2, owned: int, cutoff: float, ghost_cutoff: float) -> tuple[Indices, Indices]:
    """Point `i` has `others[starts[i] : starts[i + 1]]` around it.

    That is for the first `owned` points, and with a `ghost_cutoff` for the rest too.
    """
    size, grid = len(points), np.empty((3, 3))
    for axis in range(3):
        low = high = points[0, axis]
        for i in range(size):
            low, high = min(low, points[i, axis]), max(high, points[i, axis])
        fitting = (high - low) / (ghost_cutoff or cutoff) * _BINS_PER_CUTOFF[axis]
        most = np.floor(np.sqrt(np.sqrt(size)) * 2 * _BINS_PER_CUTOFF[axis])
        count = max(np.floor(fitting), 1.0) if fitting < most else most
        grid[axis, _LOW], grid[axis, _RATE], grid[axis, _BINS] = low, count / (high - low), count
    deep, tall = int(grid[1, _BINS]), int(grid[2, _BINS])
    ends = np.zeros(int(grid[0, _BINS]) * deep * tall + 2, np.int32)
    slots, rows = np.zeros(size, np.int32), np.zeros(size, np.int32)
    table, starts = np.empty((3, size + WIDTH)), np.zeros(size + 1, np.int32)
    for i in range(size):
        column = _bin(grid[0], points[i, 0]) * deep + _bin(grid[1], points[i, 1])
        slots[i] = column * tall + _bin(grid[2], points[i, 2]) + 1
        ends[slots[i] + 1] += 1
    for key in range(len(ends) - 1):
        ends[key + 1] += ends[key]
    for i in range(size):
        slot = ends[slots[i]]
        ends[slots[i]], slots[i], rows[slot] = slot + 1, slot, i
        table[0, slot], table[1, slot], table[2, slot] = points[i, 0], points[i, 1], points[i, 2]

    others, i, wanted = np.empty(1 << 20, np.int32), 0, size if ghost_cutoff else owned
    while i < wanted:
        at, reach = signed(starts[i]), cutoff if i < owned else ghost_cutoff
        if at + size + WIDTH > len(others):
            others, i = np.empty(4 * len(others), np.int32), 0
            continue
        x, y, z, wide = points[i, 0], points[i, 1], points[i, 2], reach * _SLACK
        bottom, top = _bin(grid[2], z - wide), _bin(grid[2], z + wide) + 1
        for a in range(_bin(grid[0], x - wide), _bin(grid[0], x + wide) + 1):
            for b in range(_bin(grid[1], y - wide), _bin(grid[1], y + wide) + 1):
                column = (a * deep + b) * tall
                end = signed(ends[unsigned(column + top)])
                for j in range(ends[unsigned(column + bottom)], end, WIDTH):
                    dx, dy = simd.load_at(table, 0, j) - x, simd.load_at(table, 1, j) - y
                    dz = simd.load_at(table, 2, j) - z
                    square = simd.fma(dx, dx, simd.fma(dy, dy, dz * dz))
                    bits = simd.less_bits(square, reach * reach) & (1 << min(end - j, WIDTH)) - 1
                    itself = 1 << min(slots[unsigned(i)] - j & 0xFFFFFFFF, WIDTH)
                    at = simd.append_bits(others, at, bits & ~itself, j)
        starts[i + 1], i = at, i + 1
    for each in range(starts[wanted]):
        others[each] = rows[unsigned(others[each])]
    return starts[: wanted + 1], others[: starts[wanted]]


@inlined
def _bin(axis: Reals, x: float) -> int:
    place = (x - axis[_LOW]) * axis[_RATE]
    return int(min(place, axis[_BINS] - 1) if place > 0 else 0.0)


def in_entries(starts: Array, listed: Array, far: int) -> tuple[Indices, Indices]:
    """Lists as from `neighbours`, in the form of a chunk. The point `far` fills the gaps."""
    counts = np.diff(starts)
    entries = np.maximum(-(-counts // WIDTH), 1)
    others = np.full(entries.sum() * WIDTH, far, np.int32)
    shifts = (entries.cumsum() - entries) * WIDTH - starts[:-1]
    others[np.arange(len(listed)) + shifts.repeat(counts)] = listed
    return np.arange(len(counts), dtype=np.int32).repeat(entries), others


def crowds(points: Reals, cutoff: float) -> Reals:
    """How many others each point has within the cutoff."""
    found = _sort(points, points[:0], cutoff)
    return _count(found.table, *found.chunks(), cutoff)[found.slots]


def _sort(points: Reals, ghosts: Reals, cutoff: float) -> Columns:
    frame = np.empty(_REACH + 1)
    columns, bins = _lay_out(points, cutoff, frame)
    starts = np.zeros(bins + 1, np.int32)
    slots = np.empty(len(points), np.int32)
    batches = -(-len(points) // WIDTH) + columns + -(-len(ghosts) // WIDTH)
    table = np.empty((3, batches * WIDTH))
    _fill(points, ghosts, frame, starts, slots, table)
    return Columns(table, slots, starts, frame)


def load(is_pairwise: bool) -> None:
    listing: list[Any] = [_list_pairs] if is_pairwise else [_list, _both_ways, _in_shells]
    load_all(_lay_out, _fill, _find_chunks, _count, *listing)


@Kernel
def _lay_out(points: In2, cutoff: float, frame: Out1) -> tuple[int, int]:
    x0 = y0 = z0 = x1 = y1 = z1 = 0.0
    for i in range(len(points)):
        x, y, z = points[i, 0], points[i, 1], points[i, 2]
        if i == 0:
            x0, y0, z0, x1, y1, z1 = x, y, z, x, y, z
        x0, y0, z0 = min(x0, x), min(y0, y), min(z0, z)
        x1, y1, z1 = max(x1, x), max(y1, y), max(z1, z)
    side = cutoff * _SLACK
    while ((x1 - x0) / side + 1) * ((y1 - y0) / side + 1) > len(points) / 4 + 4:
        side *= 1.25  # A thin gas gets fewer columns than it has room for.
    across, deep = int((x1 - x0) / side * _SLACK) + 1, int((y1 - y0) / side * _SLACK) + 1
    fitting = (z1 - z0) / cutoff * _BINS_PER_CUTOFF_MAX
    high = int(min(fitting, _BINS_PER_POINT * len(points) / (across * deep))) + 1
    frame[0], frame[1], frame[2] = x0, y0, z0
    frame[_SIDE], frame[_HEIGHT] = side, (z1 - z0) * _SLACK / high + cutoff * (_SLACK - 1)
    frame[_COUNT], frame[_COUNT + 1], frame[_COUNT + 2] = across, deep, high
    frame[_REACH] = cutoff * _SLACK
    return across * deep, across * deep * (high + 1)


@Kernel
def _fill(
    points: In2, ghosts: In2, frame: In1, starts: IndicesOut, slots: IndicesOut, table: Out2
) -> None:
    x0, y0, z0, per_side, per_height = (
        frame[0],
        frame[1],
        frame[2],
        1 / frame[_SIDE],
        1 / frame[_HEIGHT],
    )
    deep, stride = int(frame[_COUNT + 1]), int(frame[_COUNT + 2]) + 1
    for i in range(len(points)):
        column = int((points[i, 0] - x0) * per_side) * deep + int((points[i, 1] - y0) * per_side)
        slots[i] = column * stride + int((points[i, 2] - z0) * per_height)
        starts[unsigned(slots[i])] += 1
    for row in range(len(table)):
        for slot in range(table.shape[1]):
            table[row, slot] = FAR
    end = 0
    for first in range(0, len(starts) - 1, stride):
        for key in range(first, first + stride):
            end += starts[unsigned(key)]
            starts[unsigned(key)] = end
        end += WIDTH
    starts[-1] = end = -(-end // WIDTH) * WIDTH
    for i in range(len(points) - 1, -1, -1):
        key = unsigned(slots[unsigned(i)])
        starts[key] -= 1
        slots[unsigned(i)] = slot = starts[key]
        for row in range(len(table)):
            table[row, unsigned(slot)] = points[unsigned(i), row]
    for row in range(len(table)):
        for i in range(len(ghosts)):
            table[row, unsigned(end + i)] = ghosts[i, row]


@Kernel
def _find_chunks(
    table: In2, starts: IndicesIn, frame: In1, done: int, firsts: IndicesOut, chunks: IndicesOut
) -> int:
    """Goes on from slot `done` until `chunks` is full, and returns the slot that it reached.

    Sorted points look forward, into their own column and four others. Ghosts look all around.
    """
    size, count, bins = len(table[0]), signed(firsts[done]), np.empty((9, 2, WIDTH), np.int32)
    zero, one = simd.doubles(0.0), simd.doubles(1.0)
    across, deep = simd.doubles(frame[_COUNT]), simd.doubles(frame[_COUNT + 1])
    top = simd.doubles(frame[_COUNT + 2])
    per_side, per_height = simd.doubles(1 / frame[_SIDE]), simd.doubles(1 / frame[_HEIGHT])
    # At a distance d from a column, the cutoff sphere reaches less than reach - d^2 / (2 reach).
    limit, reach = simd.doubles((frame[_REACH] / frame[_SIDE]) ** 2), simd.doubles(frame[_REACH])
    narrowing = reach * per_height / (limit + limit)
    for batch in range(done, size, WIDTH):
        x = (simd.load(table, batch) - simd.doubles(frame[0])) * per_side
        y = (simd.load(table, size + batch) - simd.doubles(frame[1])) * per_side
        z = (simd.load(table, 2 * size + batch) - simd.doubles(frame[2])) * per_height
        is_sorted, views = batch < starts[-1], 0
        for view in range(_OWN_COLUMN if is_sorted else 0, 9):
            a = simd.floor(x) + simd.doubles(view // 3 - 1.0)
            b = simd.floor(y) + simd.doubles(view % 3 - 1.0)
            gap_x = x - simd.clamp(x, a, a + one)
            gap_y = y - simd.clamp(y, b, b + one)
            outside = (a - simd.clamp(a, zero, across - one), b - simd.clamp(b, zero, deep - one))
            gap = gap_x * gap_x + gap_y * gap_y
            half = reach * per_height - gap * narrowing
            gap = gap + outside[0] * outside[0] + outside[1] * outside[1]
            if not simd.less_bits(gap, limit):
                continue  # Most ghosts face only three columns.
            bottom = (a * deep + b) * (top + one)
            low = bottom + simd.floor(simd.clamp(z - half, zero, top))
            high = bottom + simd.floor(simd.clamp(z + half + one, zero, top))
            simd.store_whole(bins, 2 * views * WIDTH, simd.where_less(gap, limit, low))
            simd.store_whole(bins, (2 * views + 1) * WIDTH, simd.where_less(gap, limit, high))
            views += 1
        for lane in range(WIDTH):
            if count + size // WIDTH + 10 * WIDTH > len(chunks):
                return batch
            for view in range(views):
                begin = signed(starts[unsigned(bins[unsigned(view), 0, lane])])
                end = signed(starts[unsigned(bins[unsigned(view), 1, lane])])
                if is_sorted and view == 0:
                    begin = min(batch + lane + 1, end)
                # Usual lengths take no branch that could be mispredicted.
                added = (end - begin + WIDTH - 1) >> 3
                simd.store_strides(chunks, count, begin)
                if added > WIDTH:
                    for more in range(WIDTH, added, WIDTH):
                        simd.store_strides(chunks, count + more, begin + more * WIDTH)
                count += added
            firsts[unsigned(batch + lane + 1)] = count
    return size


@inlined
def _square(table: Reals, i: int, j: int) -> Any:
    """Of the distances from slot `i` to the slots from `j` on."""
    dx, dy = simd.load_at(table, 0, j) - table[0, i], simd.load_at(table, 1, j) - table[1, i]
    dz = simd.load_at(table, 2, j) - table[2, i]
    return simd.fma(dx, dx, simd.fma(dy, dy, dz * dz))


@inlined
def _near(table: Reals, i: int, j: int, cutoff: float) -> int:
    return int(simd.less_bits(_square(table, i, j), cutoff * cutoff))


@Kernel
def _count(table: In2, starts: IndicesIn, chunks: IndicesIn, cutoff: float) -> Reals:
    counts = np.zeros(table.shape[1])
    for i in range(len(counts)):
        total = simd.doubles(0.0)
        for chunk in range(starts[i], starts[i + 1]):
            j = signed(chunks[unsigned(chunk)])
            near = simd.where_less(_square(table, i, j), cutoff * cutoff, 1.0)
            simd.store(counts, j, simd.load(counts, j) + near)
            total = total + near
        counts[i] += simd.total(total)
    return counts


@Kernel
def _list_pairs(
    table: In2,
    slots: IndicesIn,
    starts: IndicesIn,
    chunks: IndicesIn,
    cutoff: float,
    corner: In1,
    inner: float,
) -> tuple[Indices, Indices, Indices]:
    size = table.shape[1]
    numbers, count = np.empty(size, np.int32), 0
    for slot in range(size):
        numbers[slot] = count
        count += table[0, slot] != FAR
    firsts = np.empty(starts[size] + WIDTH, np.int32)
    others, done = np.empty(len(firsts) * WIDTH + WIDTH, np.int32), 0
    masks = np.empty(starts[size], np.uint16)
    for i in range(size):
        x = corner[0] if table[0, i] >= corner[0] else FAR
        y = corner[1] if table[1, i] >= corner[1] else FAR
        z = corner[2] if table[2, i] >= corner[2] else FAR
        is_beyond = min(x, y, z) < FAR
        for chunk in range(starts[i], starts[i + 1]):
            j = signed(chunks[unsigned(chunk)])
            square = _square(table, unsigned(i), j)
            bits = simd.less_bits(square, cutoff * cutoff)
            if is_beyond:
                for axis, bound in enumerate((x, y, z)):
                    bits &= simd.less_bits(simd.load_at(table, axis, j), bound)
            within = simd.less_bits(square, inner * inner)
            masks[unsigned(chunk)] = bits & within | (bits & ~within) << WIDTH
    for i in range(size):  # In the loop above, each address would be known too late.
        end = done * WIDTH
        for shift in (0, WIDTH):
            for at in range(unsigned(starts[i]), unsigned(starts[i + 1])):
                first = numbers[unsigned(chunks[at])]
                end = simd.append_bits(others, end, masks[at] >> shift, first)
        simd.store_whole(others, end, simd.doubles(count))
        more = (end + WIDTH - 1) >> 3
        for chunk in range(done, more, WIDTH):
            simd.store_whole(firsts, chunk, simd.doubles(numbers[i]))
        done = more
    return numbers[slots], firsts[:done], others[: done * WIDTH]


@Kernel
def _list(
    table: In2, chunks: IndicesIn, cutoff: float, firsts: IndicesOut, others: IndicesOut
) -> None:
    """Replaces the places in `firsts`, which are in `chunks`, with places in `others`."""
    begin = count = 0
    for i in range(table.shape[1]):
        for chunk in range(begin, firsts[i + 1]):
            j = signed(chunks[unsigned(chunk)])
            count = simd.append_bits(others, count, _near(table, i, j, cutoff), j)
        begin, firsts[i + 1] = firsts[i + 1], count


@Kernel
def _both_ways(
    starts: IndicesIn, paired: IndicesIn, slots: IndicesIn, first_ghost: int
) -> tuple[Indices, Indices]:
    """From each pair once, by slots, to every neighbour of each owned atom, by rows."""
    owned, size = len(slots), len(starts) - 1
    rows = np.arange(owned - first_ghost, owned - first_ghost + size).astype(np.int32)
    for i in range(owned):
        rows[unsigned(slots[i])] = i
    # Only the first of a pair can be a ghost.
    counts = np.zeros(size, np.int32)
    for pair in range(starts[size]):
        counts[unsigned(paired[pair])] += 1
    firsts, places = np.zeros(owned + 1, np.int32), np.empty(size, np.int32)
    for i in range(owned):
        slot = unsigned(slots[i])
        places[slot] = firsts[i]
        firsts[i + 1] = firsts[i] + counts[slot] + starts[slots[i] + 1] - starts[slot]
    others = np.empty(firsts[owned], np.int32)
    for one in range(size):
        for other in paired[starts[one] : starts[one + 1]]:
            others[unsigned(places[unsigned(other)])] = rows[one]
            places[unsigned(other)] += 1
            if one < first_ghost:
                others[unsigned(places[one])] = rows[unsigned(other)]
                places[one] += 1
    return firsts, others


@Kernel
def _in_shells(
    points: In2, firsts: IndicesIn, others: IndicesIn, order: IndicesIn, cutoff: float
) -> Indices:
    """Two counting sorts: by the neighbour, and then by the atom and the shell."""
    shells, rate = np.empty(len(others), np.uint32), (_SHELLS - 1) / (cutoff * cutoff)
    places = np.zeros(len(firsts) * _SHELLS, np.uint32)
    starts, two = np.zeros(len(points) + 2, np.uint32), unsigned(2)
    for i in range(len(firsts) - 1):
        for at in range(unsigned(firsts[i]), unsigned(firsts[i + 1])):
            j, square = unsigned(others[at]), 0.0
            for axis in range(3):
                square += (points[j, axis] - points[i, axis]) ** 2
            shells[at] = shell = unsigned(i * _SHELLS + int(square * rate))
            places[shell + unsigned(1)] += 1
            starts[j + two] += 1
    places[:], starts[:], turned = places.cumsum(), starts.cumsum(), np.empty_like(shells)
    for at in range(len(others)):
        j = unsigned(others[at] + 1)
        turned[starts[j]] = shells[at]
        starts[j] += 1
    ordered = np.empty_like(others)
    for other in order:
        for at in range(starts[other], starts[other + 1]):
            ordered[places[turned[at]]] = other
            places[turned[at]] += 1
    return ordered
