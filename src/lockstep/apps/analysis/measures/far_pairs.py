"""The histogram of a g(r) that reaches far, and so may cost more than the rest of the analysis.

Only one of a pair's two owners counts it, and a dense partition shares its pairs among many tasks.
"""

from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis import halo
from lockstep.apps.analysis.cells import Cells, find_near, room_for_near
from lockstep.apps.analysis.measures.pairs import PairRule, sort_points, squared_gap
from lockstep.apps.analysis.quantities import Values
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array, Kernel, frozen, unsigned

TASK_S = 0.025
_PAIR_S = 7e-9  # Typical. The graph must not depend on real timings.
_SAMPLE = 2048
_TASKS_MAX = 256
_RUN = 32  # Tasks take this many points in turn. They have the same neighbours in the cache.


class Points(NamedTuple):
    cells: Cells
    rows: Array
    owned: int


def declare_histogram(
    step: lockstep.AnalysisStep, system: System, values: Values, rule: PairRule
) -> Any:
    """The sum over all partitions, with a last bin for pairs beyond its range."""
    positions, types = values[snapshot.POSITIONS], values[snapshot.TYPES]
    core = halo.core_of(system, step.partition, rule.rdf_distance)
    border, _ = halo.find_border(positions, types, system.prism, core)
    around = halo.Around.within(system, step.partition, rule.rdf_distance)
    points = gather(positions, around.swap(step, border), around, system.prism, rule)
    cost_s = _estimate_pairs(step.snapshot(snapshot.POSITIONS).value, rule.rdf_distance) * _PAIR_S
    shares = min(max(round(cost_s / TASK_S), 1), _TASKS_MAX)
    parts = [count_share(points, rule, share, shares) for share in range(shares)]
    return step.reduce(np.add, add_shares(parts) if shares > 1 else parts[0])


def _estimate_pairs(positions: Array, distance: float) -> float:
    """From how many of a sample share a cube of that side."""
    stride = len(positions) // _SAMPLE + 1
    cubes = (positions[::stride] // distance).astype(np.int64)
    _, counts = np.unique(cubes @ [1 << 40, 1 << 20, 1], return_counts=True)
    return float((counts * (counts - 1)).sum() * stride * stride * 2 * np.pi / 3)


@lockstep.task
def gather(
    positions: Array,
    borders: list[Array],
    around: halo.Around,
    prism: Prism,
    rule: PairRule,
) -> Points:
    ghosts = halo.collect_halo(
        borders if len(positions) else [b[:0] for b in borders], around, True
    )
    return Points(*sort_points(positions, ghosts, prism, rule.rdf_distance), len(positions))


@lockstep.task
def count_share(points: Points, rule: PairRule, share: int, shares: int) -> Array:
    cells = Cells._make(
        frozen(x, x.dtype) if isinstance(x, np.ndarray) else x for x in points.cells
    )
    rows, histogram = frozen(points.rows, np.float64), np.zeros(rule.rdf_bins + 1, np.int64)
    scale, room = rule.rdf_bins / rule.rdf_distance, room_for_near(len(rows))
    _count(cells, rows, points.owned, share, shares, scale, room, histogram)
    return histogram


@lockstep.task
def add_shares(histograms: list[Array]) -> Array:
    total: Array = np.sum(histograms, axis=0)
    return total


@Kernel
def _count(
    cells: Cells,
    rows: Array,
    owned: int,
    share: int,
    shares: int,
    bins_per_length: float,
    found: Array,
    histogram: Array,
) -> None:
    beyond = len(histogram) - 1.0
    for first in range(share * _RUN, len(rows), shares * _RUN):
        for i in range(first, min(first + _RUN, len(rows))):
            is_owned = cells.order[i] < owned
            for index in range(find_near(cells, i, True, found)):
                j = found[unsigned(index)]
                if is_owned or cells.order[j] < owned:
                    gap = np.sqrt(squared_gap(rows, unsigned(i), j))
                    histogram[np.uint32(min(gap * bins_per_length, beyond))] += 2
