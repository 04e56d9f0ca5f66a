"""Cuts a partition's atoms into compact chunks of equal size, each with its own ghosts."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from lockstep.apps.md.kernel import (
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Reals,
    inlined,
    load_all,
    unsigned,
)


def cut(points: Reals, owned: int, cutoff: float, count: int) -> Iterator[tuple[Indices, int]]:
    """For each chunk, its rows of `points`, and how many of the first it owns."""
    reach = cutoff * (1 + 1e-9)

    def divide(rows: Indices, owned: int, count: int) -> Iterator[tuple[Indices, int]]:
        if count == 1 or owned == 0:
            yield from [(rows if owned else rows[:0], owned)] * count
            return
        lower, along = owned * (count // 2) // count, _along_longest_side(points, rows[:owned])
        # Only the value is used, because the order that NumPy leaves depends on the processor.
        threshold = np.partition(along, lower)[lower]
        is_lower = along < threshold
        is_lower[np.flatnonzero(along == threshold)[: lower - np.count_nonzero(is_lower)]] = True
        below, above, ghosts = rows[:owned][is_lower], rows[:owned][~is_lower], rows[owned:]
        for own, others, share in ((below, above, count // 2), (above, below, -(-count // 2))):
            yield from divide(_with_ghosts(points, own, others, ghosts, reach), len(own), share)

    return divide(np.arange(len(points), dtype=np.int32), owned, count)


def load() -> None:
    load_all(_along_longest_side, _with_ghosts)


@inlined
def _bounds(points: Reals, rows: Indices) -> Any:
    x0 = y0 = z0 = np.inf
    x1 = y1 = z1 = -np.inf
    for i in rows:
        x, y, z = points[unsigned(i), 0], points[unsigned(i), 1], points[unsigned(i), 2]
        x0, y0, z0 = min(x0, x), min(y0, y), min(z0, z)
        x1, y1, z1 = max(x1, x), max(y1, y), max(z1, z)
    return (x0, y0, z0), (x1, y1, z1)


@Kernel
def _along_longest_side(points: In2, rows: IndicesIn) -> Reals:
    (low, high), longest, along = _bounds(points, rows), 0, np.empty(len(rows))
    for axis in range(3):
        longest = axis if high[axis] - low[axis] > high[longest] - low[longest] else longest
    for i in range(len(rows)):
        along[i] = points[unsigned(rows[i]), unsigned(longest)]
    return along


@Kernel
def _with_ghosts(
    points: In2, owned: IndicesIn, others: IndicesIn, ghosts: IndicesIn, reach: float
) -> Indices:
    (low, high), count = _bounds(points, owned), len(owned)
    rows = np.concatenate((owned, others, ghosts))
    for i in rows[count:]:
        square = 0.0
        for axis in range(3):
            x = points[unsigned(i), axis]
            gap = x - min(max(x, low[axis]), high[axis])
            square += gap * gap
        rows[unsigned(count)] = i
        count += square < reach * reach
    return rows[:count]
