"""One pass over a partition's pairs gives their radial distribution, coordination and clusters."""

import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.cells import Cells, find_near, room_for_near, sort_into_cells
from lockstep.apps.analysis.halo import Halo
from lockstep.apps.analysis.measures.clusters import find_root, flatten, join
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels.kernel import Array, Kernel, inlined, signed, unsigned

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
    cells, points = sort_points(positions, halo, prism, reach)
    counts = np.zeros(_BINS + rule.rdf_bins + 1, np.int64)
    coordination = np.zeros(len(points), np.int32)
    parents = np.arange(len(points))
    _count(
        cells,
        points,
        owned,
        rule.rdf_bins / rule.rdf_distance,
        rule.neighbour_distance**2,
        room_for_near(len(points)),
        counts[_BINS:],
        coordination,
        parents,
    )
    flatten(parents)
    counts[_ATOMS], counts[_BONDS] = owned, coordination[:owned].sum()
    return counts, coordination[:owned], parents


def sort_points(positions: Array, halo: Halo, prism: Prism, reach: float) -> tuple[Cells, Array]:
    """The cells, and in their order rows of a position and a periodic shift."""
    owned = len(positions)
    points = np.zeros((owned + len(halo.positions), 6))
    points[:owned, :3], points[owned:, :3] = positions, halo.positions
    points[owned:, 3:] = prism.shifts(halo.wraps)
    # Single precision only proposes pairs, with room for its rounding.
    rough = np.empty((len(points), 3), np.float32)
    _shift(points, rough)
    extent = max(prism.lengths) + sum(map(abs, prism.tilts))
    cells = sort_into_cells(rough, reach * 1.0001 + 1e-6 * extent)
    return cells, points.take(cells.order, axis=0)


@lockstep.task
def summarise_pairs(
    counts: Array, sides: tuple[float, ...], rule: PairRule, histogram: Array | None = None
) -> dict[str, Any]:
    """The box has a side for each dimension. `histogram` stands in for the one in `counts`."""
    atoms = int(counts[_ATOMS])
    values: dict[str, Any] = {"mean_coordination": int(counts[_BONDS]) / max(atoms, 1)}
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
def _shift(points: Array, rough: Array) -> None:
    for index in range(len(points)):
        for axis in range(3):
            rough[index, axis] = points[index, axis] + points[index, 3 + axis] - points[0, axis]


@Kernel
def _count(
    cells: Cells,
    points: Array,
    owned: int,
    bins_per_length: float,
    bond_squared: float,
    found: Array,
    histogram: Array,
    coordination: Array,
    parents: Array,
) -> None:
    """`histogram` has one more bin, for pairs beyond its range."""
    beyond = len(histogram) - 1.0
    for i in range(len(points)):
        atom = np.uint32(cells.order[i])
        bonds = unsigned(0)
        for index in range(find_near(cells, i, True, found)):
            j = found[unsigned(index)]
            squared = squared_gap(points, unsigned(i), j)
            other = cells.order[j]
            ends = signed(atom < owned) + signed(other < owned)
            histogram[np.uint32(min(np.sqrt(squared) * bins_per_length, beyond))] += ends
            found[bonds] = other
            bonds += unsigned((squared < bond_squared) & (ends > 0))
        coordination[atom] += bonds
        root = find_root(parents, signed(atom))
        for bond in range(bonds):
            coordination[found[bond]] += 1
            if parents[found[bond]] != root:
                root = join(parents, root, signed(found[bond]))
