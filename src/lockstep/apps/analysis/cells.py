"""Finds the points near a point, through a uniform grid."""

from typing import NamedTuple

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, Kernel, frozen, inlined, unsigned


class Cells(NamedTuple):
    """Points are numbered by their place in the grid; `order` gives their original numbers."""

    order: Array
    coordinates: Array  # float32, (3, points + padding)
    starts: Array  # Where each cell's points begin. The outermost cells are empty.
    keys: Array  # Each point's cell.
    row: int  # Cells in a row, and in a plane.
    plane: int
    reach_squared: np.float32


def sort_into_cells(points: Array, reach: float, apart: int = 0) -> Cells:
    """`points` has float32 rows that begin with x, y and z.

    So many at the end are kept `apart`, in a second grid that follows the first.
    """
    points = frozen(points, np.float32)
    count = len(points)
    bounds = np.zeros((2, 3))
    _measure(points, bounds)
    low, extent = bounds[0], bounds[1] - bounds[0]
    size = reach * 1.001
    while np.prod(extent // size + 1) > 8 * count + 64:  # A thin gas needs no fine grid.
        size *= 1.25
    planes, rows, row = (int(each) for each in extent // size + 4)
    keys = np.empty(count, np.int32)
    _locate(points, low, 1 / size, row, rows * row, keys)
    keys[count - apart :] += planes * rows * row
    order, starts = counting_sort(keys, planes * rows * row * (2 if apart else 1))
    coordinates = np.full((3, count + simd.FLOATS), np.inf, np.float32)
    _transpose(points, order, coordinates)
    keys = keys.take(order)
    return Cells(order, coordinates, starts, keys, row, rows * row, np.float32(reach**2))


def counting_sort(keys: Array, count: int) -> tuple[Array, Array]:
    """The stable order of int32 keys below `count`, and where each key begins in it."""
    order, starts = np.empty(len(keys), np.int32), np.zeros(count + 2, np.int32)
    _counting_sort(keys, order, starts)
    return order, starts


def room_for_near(points: int) -> Array:
    return np.empty(points + simd.FLOATS, np.uint32)


@inlined
def find_near(cells: Cells, point: int, later_only: bool, found: Array) -> int:
    """Lists the other points within reach, or those with higher numbers. Returns their count."""
    return _find_around(cells, point, cells.keys[point], later_only, found)


@inlined
def find_apart(cells: Cells, point: int, found: Array) -> int:
    """As `find_near`, among the points of the second grid."""
    return _find_around(cells, point, cells.keys[point] + len(cells.starts) // 2 - 1, False, found)


@inlined
def _find_around(cells: Cells, point: int, key: int, later_only: bool, found: Array) -> int:
    at = cells.coordinates
    x, y, z = at[0, point], at[1, point], at[2, point]
    first = point + 1 if later_only else 0
    count = 0
    for row in range(4 if later_only else 0, 9):
        cell = key + (row // 3 - 1) * cells.plane + (row % 3 - 1) * cells.row
        start, end = max(cells.starts[unsigned(cell - 1)], first), cells.starts[unsigned(cell + 2)]
        while start < end:
            dx = simd.load_at(at, 0, start) - x
            dy = simd.load_at(at, 1, start) - y
            dz = simd.load_at(at, 2, start) - z
            bits = simd.less_bits(dx * dx + dy * dy + dz * dz, cells.reach_squared)
            bits &= (1 << min(end - start, simd.FLOATS)) - 1
            if not later_only:
                bits &= ~(1 << min(max(point - start + 1, 0), simd.FLOATS + 1) >> 1)
            count = simd.append_bits(found, count, bits, start)
            count = simd.append_bits(found, count, bits >> 8, start + 8)
            start += simd.FLOATS
    return count


@Kernel
def _measure(points: Array, bounds: Array) -> None:
    for index in range(len(points)):
        for axis in range(3):
            value = points[index, axis]
            if index == 0 or value < bounds[0, axis]:
                bounds[0, axis] = value
            if index == 0 or value > bounds[1, axis]:
                bounds[1, axis] = value


@Kernel
def _locate(points: Array, low: Array, scale: float, row: int, plane: int, keys: Array) -> None:
    for index in range(len(points)):
        x = int((points[index, 0] - low[0]) * scale) + 1
        y = int((points[index, 1] - low[1]) * scale) + 1
        z = int((points[index, 2] - low[2]) * scale) + 1
        keys[index] = x * plane + y * row + z


@Kernel
def _transpose(points: Array, order: Array, coordinates: Array) -> None:
    for index in range(len(order)):
        for axis in range(3):
            coordinates[axis, index] = points[unsigned(order[index]), axis]


@Kernel
def _counting_sort(keys: Array, order: Array, starts: Array) -> None:
    for index in range(len(keys)):
        starts[keys[index] + 2] += 1
    for key in range(2, len(starts)):
        starts[key] += starts[key - 1]
    for index in range(len(keys)):
        order[starts[keys[index] + 1]] = index
        starts[keys[index] + 1] += 1
