"""Atomic strain: the deformation that best maps an atom's earlier neighbours to where they are.

Falk and Langer define it in Phys. Rev. E 57, 7192 (1998), and Shimizu, Ogata and Li its invariants
in Mater. Trans. 48, 2923 (2007).
"""

from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.cells import Cells, find_near, room_for_near, sort_into_cells
from lockstep.apps.analysis.materials.reference import GONE, PRESENT_IDS, Reference, follow_box
from lockstep.apps.analysis.materials.rotations import dot
from lockstep.apps.analysis.materials.tiles import SENDER, Tile
from lockstep.apps.analysis.measures.displacement import common
from lockstep.apps.analysis.routing import Parcel
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import IDS, POSITIONS, TENSOR
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Array, Kernel, frozen

BLANKS = dict.fromkeys(("shear_strain", "volumetric_strain", "d2min"), np.array(np.nan))
BLANKS["strains"] = np.full(6, np.nan)
_FLAT = 2e-3  # The determinant over the cubed trace, for neighbours within 5 degrees of a plane.


def declare(
    step: lockstep.AnalysisStep, atoms: list[Any], then: Reference, dimensions: int, cutoff: Any
) -> Any:
    """Publishes the means, and returns a parcel of each atom's values.

    An atom's present position meets the tiles that ask for it at a partition that its id names.
    """
    here = step.partition, step.partitions
    offers = routing.route(step, offer_positions(*atoms, *here))
    requests = routing.route(step, ask_for_positions(then.tile, step.partitions))
    answers = routing.route(step, answer_with_positions(offers, requests))
    parcel, sums = measure_strain(then.tile, answers, then.box_now, dimensions, cutoff)
    step.publish_all(summarise_strain(step.reduce(np.add, sums)))
    return parcel


@lockstep.task
def offer_positions(ids: Array, positions: Array, sender: int, partitions: int) -> Parcel:
    senders = np.full(len(ids), sender, np.int32)
    return Parcel(ids % partitions, {IDS: ids, POSITIONS: positions, SENDER: senders})


@lockstep.task
def ask_for_positions(tile: Tile, partitions: int) -> Parcel:
    ids = np.sort(tile.arrays[PRESENT_IDS])
    ids = ids[ids != np.append(GONE, ids)[:-1]]
    return Parcel(ids % partitions, {IDS: ids, "tile": np.full(len(ids), tile.number, np.int32)})


@lockstep.task
def answer_with_positions(offers: list[Parcel], requests: list[Parcel]) -> Parcel:
    offered, asked = routing.join(offers).arrays, routing.join(requests).arrays
    here, there = common(asked[IDS], offered[IDS])
    return Parcel(asked["tile"][here], routing.take(offered, there))


@lockstep.task(outputs=2)
def measure_strain(
    tile: Tile, answers: list[Parcel], box: Prism, dimensions: int, cutoff: float
) -> tuple[Parcel, Array]:
    """An atom whose neighbours do not span the space has none."""
    present, tiling = routing.join(answers).arrays, tile.tiling
    rows, there = common(tile.arrays[PRESENT_IDS], present[IDS])
    then, now = tile.arrays[POSITIONS][rows], present[POSITIONS].reshape(-1, 3)[there]
    carried = follow_box(then, tiling.prism, box, tiling.periodic)
    is_own, points = tile.is_own[rows], np.hstack([then, now, carried])
    sums = sum_neighbours(points, is_own, box, tiling.periodic, cutoff)[is_own]
    v, w = sums[:, :9].reshape(-1, 3, 3), sums[:, 9:18].reshape(-1, 3, 3)
    if dimensions == 2:
        v[:, 2, 2] = w[:, 2, 2] = v[:, 0, 0]
        sums[:, 18] += v[:, 0, 0]
    cofactors = np.cross(v[:, [1, 2, 0]], v[:, [2, 0, 1]])
    volume, size = dot(cofactors[:, 0], v[:, 0]), v[:, 0, 0] + v[:, 1, 1] + v[:, 2, 2]
    valid = np.flatnonzero(volume > 1e-9 * size * size * size)
    w, inverse = w[valid], cofactors[valid] / volume[valid, None, None]
    columns = [dot(w, inverse[:, None, axis]) for axis in range(3)]  # Of the gradient.
    strains = [(dot(columns[a], columns[b]) - (a == b)) / 2 for a, b in TENSOR.values()]
    xx, yy, zz, xy, xz, yz = strains
    shear = xy * xy + xz * xz + yz * yz + ((xx - yy) ** 2 + (xx - zz) ** 2 + (yy - zz) ** 2) / 6
    if dimensions == 2:
        shear = xy * xy + (xx - yy) ** 2 / 2
    fitted = sum(dot(columns[axis], w[:, :, axis]) for axis in range(3))
    chosen = there[is_own][valid]
    found = {"shear_strain": np.sqrt(shear), "volumetric_strain": (xx + yy + zz) / dimensions}
    is_flat = volume[valid] < _FLAT * size[valid] ** 3
    counts = len(valid), int(is_flat.sum()), len(volume)
    totals = np.array([*map(exact_sums.as_fraction, found.values()), *counts], object)
    found |= {"d2min": (sums[valid, 18] - fitted).clip(0), "strains": np.column_stack(strains)}
    return Parcel(present[SENDER][chosen], found | {IDS: present[IDS][chosen]}), totals


def sum_neighbours(
    points: Array, is_own: Array, box: Prism, periodic: tuple[bool, ...], cutoff: float
) -> Array:
    """A point has its earlier position, its present one, and where the box would have taken it.

    With a and b for a neighbour's earlier and present vector, the sums are a a', b a' and b' b.
    """
    sums = np.zeros((len(points), 19))
    if len(points):
        rough = points[:, :3] - points[0, :3]
        cells = sort_into_cells(rough, cutoff * 1.0001 + 1e-6 * np.abs(rough).max())
        arrays = frozen(points, float), frozen(is_own, bool), box.vectors, np.array(periodic)
        _sum(cells, *arrays, cutoff * cutoff, room_for_near(len(points)), np.empty(9), sums)
    return sums


@Kernel
def _sum(
    cells: Cells,
    points: Array,
    is_own: Array,
    edges: Array,
    periodic: Array,
    cutoff_squared: float,
    found: Array,
    gap: Array,
    sums: Array,
) -> None:
    for point in range(len(points)):
        atom = cells.order[point]
        if not is_own[atom]:
            continue
        count = find_near(cells, point, False, found)
        for index in range(count):  # Into the order of their ids, which fixes the rounding.
            other, at = cells.order[found[index]], index
            while at and found[at - 1] > other:
                found[at] = found[at - 1]
                at -= 1
            found[at] = other
        for index in range(count):
            for column in range(9):
                gap[column] = points[found[index], column] - points[atom, column]
            if gap[0] * gap[0] + gap[1] * gap[1] + gap[2] * gap[2] > cutoff_squared:
                continue
            for axis in range(2, -1, -1):
                astray = gap[3 + axis] - gap[6 + axis]
                if periodic[axis] and 2 * abs(astray) > edges[axis, axis]:
                    laps = np.rint(astray / edges[axis, axis])
                    for column in range(3):
                        gap[3 + column] -= laps * edges[axis, column]
            for row in range(6):
                for column in range(3):
                    sums[atom, 3 * row + column] += gap[row] * gap[column]
            sums[atom, 18] += gap[3] * gap[3] + gap[4] * gap[4] + gap[5] * gap[5]


@lockstep.task
def summarise_strain(sums: Array) -> dict[str, Any]:
    *totals, measured, flat, atoms = sums
    has_means = measured > 2 * flat
    shear, volumetric = (float(each / measured) if has_means else np.nan for each in totals)
    values: dict[str, Any] = {"mean_shear_strain": shear, "mean_volumetric_strain": volumetric}
    if not has_means:
        values["strain_not_measured"] = (
            "the neighbours within strain_distance are too few, or lie flat as in a single sheet"
        )
    return values | {"atoms_without_strain": atoms - measured}
