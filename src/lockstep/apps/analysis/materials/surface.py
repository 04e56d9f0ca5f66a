"""The area and the volume of the solid: all that a probing sphere cannot enter (an alpha shape).

The surface of a tile's atoms and ghosts is closed, and it is the true one inside the tile. So the
tile adds the area that lies inside it, and the volume follows from Gauss's theorem.
"""

import math
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis.materials import library
from lockstep.apps.analysis.materials.rotations import dot
from lockstep.apps.analysis.materials.tiles import Tile
from lockstep.apps.kernels.kernel import Array

_THINNEST = 0.02  # Volume over area, in probe radii. A lone tetrahedron of atoms has 0.06.


def declare(step: lockstep.AnalysisStep, mine: dict[int, Any], radius: float, box: float) -> None:
    shares = [measure_surface(tile, radius) for tile in mine.values()]
    step.publish_all(summarise_surface(step.gather(shares), box, radius))


@lockstep.task
def measure_surface(tile: Tile, radius: float) -> tuple[float, float]:
    if len(tile.is_own) < 4:
        return 0.0, 0.0
    data, tiling = library.collection_of(tile), tile.tiling
    radius *= library.scale_of(tiling)
    data.apply(library.load().modifiers.ConstructSurfaceModifier(radius=radius, smoothing_level=0))
    mesh, (low, high) = data.surfaces["surface"], tiling.bounds(tile.number)
    if not mesh.faces.count:
        return 0.0, 0.0
    corners = np.asarray(mesh.vertices["Position"]) / library.scale_of(tiling)
    triangles = tiling.places(corners)[mesh.get_face_vertices()]
    for axis in range(2):
        triangles = _beyond(_beyond(triangles, axis, low[axis], 1), axis, high[axis], -1)
    floor = low[2] if np.isfinite(low[2]) else triangles[..., 2].min(initial=0) - 1
    triangles = _beyond(triangles, 2, floor, 1)
    volume = _volume_above(triangles, floor)
    volume -= _volume_above(_beyond(triangles, 2, high[2], 1), high[2])
    normals = _normals(tiling.prism.shifts(_beyond(triangles, 2, high[2], -1) / tiling.shape))
    area = math.fsum(np.sqrt(dot(normals, normals)))
    return area, volume * math.prod(tiling.prism.lengths) / tiling.size


def _normals(triangles: Array) -> Array:
    """As long as the triangles' areas."""
    return np.cross(triangles[:, 1] - triangles[:, 0], triangles[:, 2] - triangles[:, 0]) / 2


def _volume_above(triangles: Array, floor: float) -> float:
    a, b, c = triangles[..., 2].T
    return math.fsum(_normals(triangles)[:, 2] * ((a + b + c) / 3 - floor))


def _beyond(triangles: Array, axis: int, plane: float, way: int) -> Array:
    """Their parts on one side of a plane, as triangles that face as they did."""
    is_in = (triangles[..., axis] - plane) * way > 0
    counts = is_in.sum(axis=1)
    parts = [triangles[counts == 3]]
    for count in (1, 2):
        rows = np.flatnonzero(counts == count)
        lone = (is_in[rows] == (count == 1)).argmax(axis=1)
        a, b, c = (triangles[rows, (lone + turn) % 3] for turn in range(3))
        ab, ac = (a + (e - a) * ((plane - a[:, axis]) / (e - a)[:, axis])[:, None] for e in (b, c))
        kept = [(a, ab, ac)] if count == 1 else [(ab, b, c), (ab, c, ac)]
        parts += [np.stack(each, axis=1) for each in kept]
    return np.concatenate(parts)


@lockstep.task
def summarise_surface(
    shares: list[list[tuple[float, float]]], box: float, radius: float
) -> dict[str, Any]:
    area, volume = map(math.fsum, zip(*(each for some in shares for each in some), strict=True))
    if volume < _THINNEST * radius * area:
        unknown = dict.fromkeys(("surface_area", "solid_volume", "porosity"), math.nan)
        return unknown | {
            "surface_not_measured": "the atoms lie in single sheets, which hold no volume"
        }
    porosity = max(round(1 - volume / box, 10), 0.0) + 0.0
    return {"surface_area": area, "solid_volume": volume, "porosity": porosity}
