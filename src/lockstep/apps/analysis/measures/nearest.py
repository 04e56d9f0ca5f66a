"""Each atom's nearest neighbours, in an order that does not depend on the partitions."""

from typing import NamedTuple

import numpy as np

from lockstep.apps.analysis.cells import Cells, find_near, room_for_near
from lockstep.apps.analysis.halo import Halo
from lockstep.apps.analysis.measures.pairs import gap_along, sort_points
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, inlined, signed, unsigned

SQUARED = 3
"""The row of squared distances, after those of x, y and z."""

RANKED_MAX = 2 * simd.FLOATS
_RANK, _FAR = 4, np.float32(np.inf)
_COUNTED_MAX = 4096  # The sum of more ranks would be rounded.


class Search(NamedTuple):
    cells: Cells
    points: Array
    owned: int
    reach_squared: np.float32
    found: Array
    gaps: Array  # Columns of a vector from the atom, its squared length and its rank.
    nearest: Array  # The first four rows, nearest first. One more column takes those beyond.
    which: Array  # Their points.


def prepare_search(positions: Array, halo: Halo, prism: Prism, reach: float) -> Search:
    cells, points = sort_points(positions, halo, prism, reach)
    # No atom has more neighbours than the 27 fullest cells hold.
    most = min(27 * int(np.diff(cells.starts).max()), len(points))
    return Search(
        *(cells, points, len(positions), np.float32(reach * reach), room_for_near(most)),
        np.empty((5, most + 2 * simd.FLOATS), np.float32),
        np.zeros((4, RANKED_MAX + 1), np.float32),
        np.empty(RANKED_MAX + 1, np.uint32),
    )


@inlined
def rank_neighbours(search: Search, point: int) -> int:
    """Fills in `nearest` and `which`. Returns how many neighbours they hold."""
    points, found, gaps = search.points, search.found, search.gaps
    count = unsigned(0)
    for index in range(find_near(search.cells, point, False, found)):
        other = found[unsigned(index)]
        x = gap_along(points, unsigned(point), other, 0)
        y = gap_along(points, unsigned(point), other, 1)
        z = gap_along(points, unsigned(point), other, 2)
        squared = np.float32(x * x + y * y + z * z)
        gaps[0, count], gaps[1, count], gaps[2, count], gaps[SQUARED, count] = x, y, z, squared
        found[count] = other
        count += unsigned(squared < search.reach_squared)
    total = int(np.int64(count))
    simd.store_at(gaps, SQUARED, total, simd.floats(np.inf))
    simd.store_at(gaps, SQUARED, total + simd.FLOATS, simd.floats(np.inf))

    # Counting those that are nearer sorts without a branch to mispredict.
    counted = np.float32(0)
    for start in range(0, total, 2 * simd.FLOATS):
        later, one = start + simd.FLOATS, simd.floats(1)
        lanes, more = simd.load_at(gaps, SQUARED, start), simd.load_at(gaps, SQUARED, later)
        ranks = more_ranks = simd.floats(0)
        for index in range(total):
            squared = gaps[SQUARED, unsigned(index)]
            ranks = ranks + simd.where_less(squared, lanes, one)
            more_ranks = more_ranks + simd.where_less(squared, more, one)
        simd.store_at(gaps, _RANK, start, ranks)
        simd.store_at(gaps, _RANK, later, more_ranks)
        counted += simd.total(
            simd.where_less(lanes, _FAR, ranks) + simd.where_less(more, _FAR, more_ranks)
        )
    has_ties = total > _COUNTED_MAX or counted != total * (total - 1) // 2
    for index in range(total):
        at = unsigned(index)
        rank = signed(gaps[_RANK, at])
        if has_ties and rank < RANKED_MAX:
            rank += _ahead_among_equals(gaps, total, index)
        place = unsigned(min(rank, RANKED_MAX))
        for row in range(4):
            search.nearest[row, place] = gaps[row, at]
        search.which[place] = found[at]
    return min(total, RANKED_MAX)


@inlined
def _ahead_among_equals(gaps: Array, total: int, index: int) -> int:
    """Equal distances, as in a perfect lattice, go by x, then y, then z."""
    ahead = 0
    for start in range(0, total, simd.FLOATS):
        tied = simd.equal_bits(simd.load_at(gaps, SQUARED, start), gaps[SQUARED, index])
        for axis in range(3):
            lanes = simd.load_at(gaps, axis, start)
            ahead += count_bits(tied & simd.less_bits(lanes, gaps[axis, index]))
            tied &= simd.equal_bits(lanes, gaps[axis, index])
        ahead += count_bits(tied & (1 << min(max(index - start, 0), simd.FLOATS)) - 1)
    return ahead


@inlined
def count_bits(bits: int) -> int:
    """LLVM makes one instruction of this."""
    count = 0
    while bits:
        bits &= bits - 1
        count += 1
    return count
