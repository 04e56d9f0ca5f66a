"""The kernels with which a crew renews a domain's atoms. Each works on one worker's rows.

Atoms are sorted into columns that stand along z, then into fine bins, and then by their ids.
"""

import numpy as np

from lockstep.apps.kernels import atomics, simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    IndicesOut,
    Kernel,
    Out2,
    signed,
    unsigned,
)
from lockstep.apps.md.timestep import anchors
from lockstep.apps.md.timestep.chunks import BLOCK
from lockstep.apps.md.timestep.crew import Indices2, Longs
from lockstep.apps.md.timestep.division import HIGH, SHAPE, bin_of
from lockstep.apps.md.timestep.layout import ANCHOR, ID, POINT
from lockstep.apps.md.timestep.rows import copy


@Kernel
def owned_rows(atoms: In2, box: In1) -> Indices:
    rows, count = np.empty(len(atoms) + 1, np.int32), 0
    for i in range(len(atoms)):
        rows[count] = i
        count += anchors.is_in(box, anchors.old(atoms, i))
    return rows[:count]


@Kernel
def take_in(arrived: In2, atoms: Out2, count: Longs) -> int:
    """Appends to the `atoms`, while other workers do so too. Returns where."""
    first = signed(atomics.add(count, 0, len(arrived)))
    if first + len(arrived) + 2 * BLOCK > len(atoms):
        raise MemoryError("a node cannot hold so many atoms")
    for at in range(len(arrived)):
        copy(atoms, first + at, arrived, at, ANCHOR)
    return first


@Kernel
def find_bins(
    atoms: In2, lead: In1, held: In1, bins: In2, keys: IndicesOut, counts: IndicesOut
) -> None:
    """Each atom's bin, or -1 if it has left. Adds to the `counts` of the columns."""
    deep, high = int(bins[SHAPE, 0]), int(bins[SHAPE, 2])
    for i in range(len(atoms)):
        keys[i], anchor = -1, anchors.new(atoms, i, lead)
        if anchors.is_in(held, anchor):
            column = bin_of(bins, 1, anchor[1]) * deep + bin_of(bins, 0, anchor[0])
            keys[i] = column * high + bin_of(bins, 2, anchor[2])
            counts[unsigned(column)] += 1


@Kernel
def order_columns(
    atoms: In2, keys: IndicesIn, counts: Indices2, worker: int, bins: In2, starts: IndicesOut
) -> tuple[Indices, int, int]:
    """For a worker's share of the columns: their rows in order, and where each bin `starts`.

    It also returns how many atoms come before those, and how many there are in all.
    """
    columns, high = int(bins[SHAPE, 0] * bins[SHAPE, 1]), int(bins[SHAPE, 2])
    ends = np.zeros(columns + 1, np.int64)
    for other in range(len(counts)):
        for column in range(columns):
            ends[column + 1] += counts[other, column]
    for column in range(columns):
        ends[column + 1] += ends[column]
    first = end = 0
    for column in range(columns):
        taker = (ends[column] + ends[column + 1]) * len(counts) // (2 * ends[-1] + 1)
        first, end = first + (taker < worker), end + (taker <= worker)

    lowest, size, count = first * high, (end - first) * high, 0
    rows, places = np.empty(ends[end] - ends[first] + 1, np.int32), np.zeros(size + 1, np.int32)
    for i in range(len(keys)):
        if unsigned(keys[i] - lowest) < unsigned(size):
            places[unsigned(keys[i] - lowest + 1)] += 1
            rows[unsigned(count)], count = i, count + 1
    for key in range(size):
        places[key + 1] += places[key]
        starts[lowest + key + 1] = ends[first] + places[key + 1]
    order, bottoms = np.empty(count, np.int32), places.copy()
    for row in rows[:count]:
        key = unsigned(keys[unsigned(row)] - lowest)
        at = signed(places[key])
        places[key] += 1
        while at > bottoms[key] and atoms[order[at - 1], ID] > atoms[row, ID]:
            order[at], at = order[at - 1], at - 1
        order[at] = row
    return order, ends[first], ends[-1]


@Kernel
def arrange(
    before: In2, lead: In1, order: IndicesIn, first: int, atoms: Out2, points: Out2, table: Out2
) -> None:
    """Drops the anchors too. The `table` has the points transposed."""
    for at in range(len(order)):
        row, i = unsigned(order[at]), unsigned(first + at)
        copy(atoms, i, before, row, ANCHOR)
        copy(points, i, before, row, POINT)
        anchor = anchors.new(before, order[at], lead)
        for axis in range(3):
            atoms[i, ANCHOR + axis] = table[axis, i] = anchor[axis]


@Kernel
def find_shared(
    table: In2, first: int, end: int, overlaps: In2, rows: IndicesOut, counts: IndicesOut
) -> None:
    """Lists the rows in one overlap after another."""
    count = 0
    for overlap in range(len(overlaps)):
        before = count
        for i in range(first, end, simd.DOUBLES):
            bits = (1 << min(end - i, simd.DOUBLES)) - 1
            for axis in range(3):
                x = simd.load_at(table, axis, i)
                bits &= simd.less_bits(x, overlaps[overlap, HIGH + axis])
                bits &= ~simd.less_bits(x, overlaps[overlap, axis])
            if count + simd.DOUBLES > len(rows):
                raise MemoryError("a domain shares too many atoms")
            count = simd.append_bits(rows, count, bits, i)
        counts[overlap] = count - before


@Kernel
def join_shared(
    rows: IndicesIn,
    counts: Indices2,
    worker: int,
    places: Longs,
    partners: int,
    routes: IndicesOut,
) -> tuple[Indices, Indices]:
    """Puts a worker's `rows` among all workers' `routes`.

    Returns where each overlap begins and ends, and where each message begins and the last ends.
    """
    spans, heads = np.empty((len(places), 2), np.int32), np.empty(partners + 1, np.int32)
    at = done = overlap = 0
    for place in range(partners + 1):
        heads[place] = at
        at += place == partners  # Its own images never begin at 0: see `totals.own_spans`.
        while overlap < len(places) and places[overlap] == place:
            spans[overlap, 0] = at
            for other in range(len(counts)):
                count = counts[other, overlap]
                if at + count + 1 >= len(routes):
                    raise MemoryError("a domain shares too many atoms")
                for each in range(count * (other == worker)):
                    routes[unsigned(at + each)], done = rows[unsigned(done)], done + 1
                at += count
            spans[overlap, 1], overlap = at, overlap + 1
    return spans, heads


@Kernel
def mark_border(
    rows: IndicesIn, counts: IndicesIn, places: Longs, partners: int, marks: Longs, mark: int
) -> None:
    """Marks the blocks with a row that another domain holds too."""
    count = 0
    for overlap in range(len(places)):
        count += counts[overlap] * (places[overlap] < partners)
    for row in rows[:count]:
        marks[unsigned(row // BLOCK)] = mark
