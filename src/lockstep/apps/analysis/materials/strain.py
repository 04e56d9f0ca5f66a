"""Atomic strain: the deformation that best maps an atom's earlier neighbours to where they are.

Falk and Langer define it in Phys. Rev. E 57, 7192 (1998), and Shimizu, Ogata and Li its invariants
in Mater. Trans. 48, 2923 (2007).
"""

from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis.cells import Cells, find_near, room_for_near, sort_into_cells
from lockstep.apps.analysis.materials.bearings import LATER, LEFT, Bearing
from lockstep.apps.analysis.materials.following import HOME, MOVE, NAME
from lockstep.apps.analysis.materials.reference import Reference
from lockstep.apps.analysis.materials.rotations import dot
from lockstep.apps.analysis.materials.tiles import Tile
from lockstep.apps.analysis.routing import Parcel
from lockstep.apps.atoms.snapshot import IDS, POSITIONS, TENSOR
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Array, Kernel, frozen

BLANKS = dict.fromkeys(("shear_strain", "volumetric_strain", "d2min"), np.array(np.nan))
BLANKS["strains"] = np.full(6, np.nan)
_FLAT = 2e-3  # The determinant over the cubed trace, for neighbours within 5 degrees of a plane.
_FEW = "the neighbours within strain_distance are too few, or lie flat as in a single sheet"
_LOST = (
    "the image flags are missing or were reset, and some atoms have moved too far between two "
    f"steps to be followed. {LATER}, or give a dump the columns ix iy iz"
)


def declare(step: lockstep.AnalysisStep, then: Reference, dimensions: int, cutoff: Any) -> Any:
    """Publishes the means, and returns a parcel of each atom's values."""
    parcel, sums = measure_strain(then.tile, then.bearing, dimensions, cutoff)
    step.publish_all(summarise_strain(step.reduce(np.add, sums), then.bearing))
    return parcel


@lockstep.task(outputs=2)
def measure_strain(
    tile: Tile, bearing: Bearing, dimensions: int, cutoff: float
) -> tuple[Parcel, Array]:
    """An atom has none if its neighbours do not span the space, or if one of them is in doubt."""
    arrays, tiling = tile.arrays, tile.tiling
    rows = np.flatnonzero(arrays[HOME] >= 0)
    then, moves, is_own = arrays[POSITIONS][rows], arrays[MOVE][rows], tile.is_own[rows]
    now = tiling.prism.carry(then, bearing.box, tiling.periodic) + moves
    sums = sum_neighbours(np.hstack([then, now, moves]), is_own, bearing.gaps, cutoff)[is_own]
    is_lost, is_torn = np.isnan(sums[:, 18]), sums[:, 19] > 0
    sums[is_lost | is_torn] = 0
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
    chosen = rows[is_own][valid]
    found = {"shear_strain": np.sqrt(shear), "volumetric_strain": (xx + yy + zz) / dimensions}
    is_flat = volume[valid] < _FLAT * size[valid] ** 3
    counts = len(valid), int(is_flat.sum()), len(volume), int(is_lost.sum()), int(is_torn.sum())
    totals = np.array([*map(exact_sums.as_fraction, found.values()), *counts], object)
    found |= {"d2min": (sums[valid, 18] - fitted).clip(0), "strains": np.column_stack(strains)}
    return Parcel(arrays[HOME][chosen], found | {IDS: arrays[NAME][chosen]}), totals


def sum_neighbours(points: Array, is_own: Array, gaps: tuple[float, ...], cutoff: float) -> Array:
    """A point has its earlier position, its present one, and its move within the box.

    With a and b for a neighbour's earlier and present vector, the sums are a a', b a' and b' b.
    The last counts those from which one of the `gaps` has parted it.
    """
    sums = np.zeros((len(points), 20))
    if len(points):
        rough = points[:, :3] - points[0, :3]
        cells = sort_into_cells(rough, cutoff * 1.0001 + 1e-6 * np.abs(rough).max())
        apart = np.where(gaps, np.divide(gaps, 2), np.inf)
        arrays = frozen(points, float), frozen(is_own, bool), apart
        _sum(cells, *arrays, cutoff * cutoff, room_for_near(len(points)), np.empty(9), sums)
    return sums


@Kernel
def _sum(
    cells: Cells,
    points: Array,
    is_own: Array,
    apart: Array,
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
            for axis in range(3):
                sums[atom, 19] += abs(gap[6 + axis]) > apart[axis]
            for row in range(6):
                for column in range(3):
                    sums[atom, 3 * row + column] += gap[row] * gap[column]
            sums[atom, 18] += gap[3] * gap[3] + gap[4] * gap[4] + gap[5] * gap[5]


@lockstep.task
def summarise_strain(sums: Array, bearing: Bearing) -> dict[str, Any]:
    *totals, measured, flat, atoms, lost, torn = sums
    doubts = {bearing.no_strain: bearing.no_strain, LEFT: torn, _LOST: lost}
    why = next(filter(doubts.get, doubts), "" if measured > 2 * flat else _FEW)
    shear, volumetric = (np.nan if why else float(each / measured) for each in totals)
    values: dict[str, Any] = {"mean_shear_strain": shear, "mean_volumetric_strain": volumetric}
    if why or bearing.assumption:
        values["strain_not_measured" if why else "strain_assumes"] = why or bearing.assumption
    return values | {"atoms_without_strain": np.nan if bearing.no_strain else atoms - measured}
