"""Lists the neighbours among a few points, such as a cell's, and pads lists as kernels want them.

Points are sorted into columns that stand along z, so that an atom's neighbours lie in a few runs.
"""

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    Array,
    In2,
    Indices,
    Kernel,
    Reals,
    inlined,
    signed,
    unsigned,
)

WIDTH = simd.DOUBLES
FAR = 1e30
_BINS_PER_CUTOFF = (1, 1, 4)
_LOW, _RATE, _BINS = range(3)
_SLACK = 1 + 1e-9  # Rounding must never hide a pair.


def with_far_points(points: Reals) -> Reals:
    """They fill the gaps in lists. With only one, each addition to it would wait for the last."""
    return np.vstack([points, [[FAR, FAR, FAR, 0]] * WIDTH])


@Kernel
def within(points: In2, owned: int, cutoff: float, ghost_cutoff: float) -> tuple[Indices, Indices]:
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
    """Lists as from `within`, in the form of a chunk. The point `far` fills the gaps."""
    counts = np.diff(starts)
    entries = np.maximum(-(-counts // WIDTH), 1)
    others = np.full(entries.sum() * WIDTH, far, np.int32)
    shifts = (entries.cumsum() - entries) * WIDTH - starts[:-1]
    others[np.arange(len(listed)) + shifts.repeat(counts)] = listed
    return np.arange(len(counts), dtype=np.int32).repeat(entries), others
