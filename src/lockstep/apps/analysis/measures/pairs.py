"""One pass over a partition's pairs gives their radial distribution, coordination and clusters."""

import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.cells import (
    Cells,
    find_apart,
    find_near,
    room_for_near,
    sort_into_cells,
)
from lockstep.apps.analysis.halo import Halo
from lockstep.apps.analysis.measures.clusters import find_root, flatten, join
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, Kernel, frozen, inlined, signed, unsigned

_ATOMS, _BONDS, _BINS = 0, 1, 2


class PairRule(NamedTuple):
    rdf_distance: float
    rdf_bins: int
    neighbour_distance: float


def count_pairs(
    positions: Array, halo: Halo, prism: Prism, rule: PairRule
) -> tuple[Array, Array, Array]:
    """Returns counts to add up over partitions, each atom's coordination, and its component.

    Components are given for the partition's atoms and then the halo's. A component is named by
    its first atom, so one that holds any atom of the partition is named by such an atom.
    """
    owned = len(positions)
    reach = max(rule.rdf_distance if rule.rdf_bins else 0, rule.neighbour_distance)
    own, others = frozen(positions, float), frozen(halo.positions, float)
    shifts = frozen(prism.shifts(halo.wraps), float)
    cells = _cells_of(own, others, shifts, prism, reach, len(others))
    rows = np.zeros((2, len(cells.order) + simd.DOUBLES, 4))
    _arrange(own, others, shifts, cells.order, rows)
    counts = np.zeros(_BINS + rule.rdf_bins + 1, np.int64)
    bonds, parents = np.zeros(owned, np.int32), np.arange(len(cells.order))
    scales = rule.rdf_bins / rule.rdf_distance, float(rule.neighbour_distance**2)
    room = room_for_near(len(parents)), room_for_near(len(parents)), room_for_near(len(parents))
    _count(cells, rows[0], rows[1], *scales, room, counts[_BINS:], bonds, parents)
    flatten(parents)
    coordination, roots = np.empty_like(bonds), np.empty_like(parents)
    _unsort(cells.order, bonds, parents, coordination, roots)
    counts[_ATOMS], counts[_BONDS] = owned, bonds.sum()
    return counts, coordination, roots


def sort_points(positions: Array, halo: Halo, prism: Prism, reach: float) -> tuple[Cells, Array]:
    """The cells, and in their order rows of a position and a periodic shift."""
    owned, shifts = len(positions), prism.shifts(halo.wraps)
    points = np.zeros((owned + len(halo.positions), 6))
    points[:owned, :3], points[owned:, :3], points[owned:, 3:] = positions, halo.positions, shifts
    cells = _cells_of(positions, halo.positions, shifts, prism, reach)
    return cells, points.take(cells.order, axis=0)


def _cells_of(
    own: Array, others: Array, shifts: Array, prism: Prism, reach: float, apart: int = 0
) -> Cells:
    """Single precision only proposes pairs, with room for its rounding."""
    rough = np.empty((len(own) + len(others), 3), np.float32)
    _shift(frozen(own, float), frozen(others, float), frozen(shifts, float), rough)
    extent = max(prism.lengths) + sum(map(abs, prism.tilts))
    return sort_into_cells(rough, reach * 1.0001 + 1e-6 * extent, apart)


@lockstep.task
def summarise_pairs(
    counts: Array, sides: tuple[float, ...], rule: PairRule, near: PairRule, histogram: Array | None
) -> dict[str, Any]:
    """The box has a side for each dimension.

    `counts` were made by the `near` rule. A far g(r) has a `histogram` of its own.
    """
    atoms = int(counts[_ATOMS])
    values: dict[str, Any] = {}
    if near.neighbour_distance:
        values["mean_coordination"] = int(counts[_BONDS]) / max(atoms, 1)
        values["neighbour_distance"] = near.neighbour_distance
    if rule.rdf_bins:
        histogram = counts[_BINS:] if histogram is None else histogram
        edges = np.arange(rule.rdf_bins + 1) * (rule.rdf_distance / rule.rdf_bins)
        shells = shells_of(rule, len(sides))
        values["rdf_r"] = [float(f"{r:.10g}") for r in (edges[1:] + edges[:-1]) / 2]
        values["rdf"] = histogram[:-1] / (shells * (max(atoms * (atoms - 1), 1) / math.prod(sides)))
    return values


def shells_of(rule: PairRule, dimensions: int) -> Array:
    """The volume or the area of each bin."""
    edges = np.arange(rule.rdf_bins + 1) * (rule.rdf_distance / rule.rdf_bins)
    if dimensions == 2:
        return np.pi * np.diff(edges * edges)
    return np.asarray(4 / 3 * np.pi * np.diff(edges * edges * edges))


@inlined
def gap_along(points: Array, i: int, j: int, axis: int) -> float:
    """In this order, both owners of a pair compute the very same distance."""
    gap: float = points[j, axis] - points[i, axis]
    shift: float = points[j, 3 + axis] - points[i, 3 + axis]
    return gap + shift


@inlined
def squared_gap(points: Array, i: int, j: int) -> float:
    a, b, c = gap_along(points, i, j, 0), gap_along(points, i, j, 1), gap_along(points, i, j, 2)
    return a * a + b * b + c * c


@Kernel
def _shift(own: Array, others: Array, shifts: Array, rough: Array) -> None:
    for axis in range(3 * (len(rough) > 0)):
        first = own[0, axis] if len(own) else others[0, axis]
        for index in range(len(own)):
            rough[index, axis] = own[index, axis] - first
        for index in range(len(others)):
            rough[len(own) + index, axis] = others[index, axis] + shifts[index, axis] - first


@Kernel
def _arrange(own: Array, others: Array, shifts: Array, order: Array, rows: Array) -> None:
    """Positions, and then shifts."""
    for index in range(len(own)):
        for axis in range(3):
            rows[0, index, axis] = own[unsigned(order[index]), axis]
    for index in range(len(own), len(order)):
        other = unsigned(order[index] - len(own))
        for axis in range(3):
            rows[0, index, axis], rows[1, index, axis] = others[other, axis], shifts[other, axis]


@Kernel
def _count(
    cells: Cells,
    points: Array,
    shifts: Array,
    bins_per_length: float,
    bond_squared: float,
    room: tuple[Array, Array, Array],
    histogram: Array,
    coordination: Array,
    parents: Array,
) -> None:
    """Own atoms look among each other, and then in the halo. Distances are those of `gap_along`.

    `histogram` has one more bin, for pairs beyond its range.
    """
    (found, bins, bonded), beyond = room, len(histogram) - 1.0
    for i in range(len(coordination)):
        x, y, z, bonds = points[i, 0], points[i, 1], points[i, 2], 0
        for in_halo in range(1 + (len(parents) > len(coordination))):
            count = find_apart(cells, i, found) if in_halo else find_near(cells, i, True, found)
            simd.store_range(found, count, 0)
            for at in range(0, count, simd.DOUBLES):
                a, b, c, _ = simd.load_rows(points, found, at)
                a, b, c = a - x, b - y, c - z
                if in_halo:
                    u, v, w, _ = simd.load_rows(shifts, found, at)
                    a, b, c = a + u, b + v, c + w
                squared = a * a + b * b + c * c
                place = simd.minimum(simd.sqrt(squared) * bins_per_length, beyond)
                simd.store_whole(bins, at, simd.floor(place))
                bits = simd.less_bits(squared, bond_squared)
                bits &= (1 << min(count - at, simd.DOUBLES)) - 1
                bonds = simd.append_chosen(bonded, bonds, bits, found, at)
            for at in range(count):
                histogram[bins[at]] += 2 - in_halo
            for at in range(0 if in_halo else bonds):
                coordination[bonded[at]] += 1
        coordination[i] += bonds
        root = find_root(parents, i)
        for at in range(bonds):
            if parents[bonded[at]] != root:
                root = join(parents, root, signed(bonded[at]))


@Kernel
def _unsort(order: Array, bonds: Array, parents: Array, coordination: Array, roots: Array) -> None:
    """A root comes before the rest of its component, and keeps the name for them meanwhile."""
    for index in range(len(bonds)):
        coordination[unsigned(order[index])] = bonds[index]
    for index in range(len(order)):
        atom, root = order[index], unsigned(order[unsigned(parents[index])])
        if parents[index] == index or atom < roots[root]:
            roots[root] = atom
    for index in range(len(order)):
        roots[unsigned(order[index])] = roots[unsigned(order[unsigned(parents[index])])]
