"""Gives each partition the atoms that lie just outside it."""

import functools
import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.settings import cell_widths
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array, Kernel, frozen

Periodic = tuple[bool, bool, bool]

_BORDER = np.dtype([("position", np.float64, 3), ("type", np.int32), ("faces", np.uint32)])
"""An atom near a face. Bit 2 * axis of `faces` is for the low face, the next for the high one."""
_NO_FACE = 0x80


class Halo(NamedTuple):
    positions: Array  # As their owners have them.
    types: Array
    wraps: Array  # Edges of the box to add, to bring them next to this partition.
    rows: Array  # Their places in all neighbours' borders, joined.


class Around(NamedTuple):
    """The cells that a partition sees: so many `layers` of them along each axis."""

    grid: lockstep.Grid
    partition: int
    periodic: Periodic = (True, True, True)
    layers: tuple[int, ...] = (1, 1, 1)

    @classmethod
    def within(cls, system: System, partition: int, pairs: float, pictures: float = 0) -> "Around":
        """For those two distances. Only that of `pairs` reaches into periodic images."""
        layers, periodic = [], system.imaged
        for width, count, wraps in zip(
            cell_widths(system)[0], system.grid.shape, periodic, strict=True
        ):
            far, near = (math.ceil(each / width - 1e-9) for each in (pairs, max(pairs, pictures)))
            layers.append(max(far * wraps, min(near, count - 1), 1))
        return cls(system.grid, partition, periodic, tuple(layers))

    def swap(self, step: lockstep.Step, block: Any) -> list[lockstep.Block]:
        """Their partitions' blocks, each one once: a flat grid fills 26 places with 9."""
        partners = _directions(self).partners
        return step.exchange(block, to=partners, sources=partners)


def core_of(system: System, partition: int, depth: float) -> list[list[float]]:
    """The corners of the part of a cell that is farther than that from its faces."""
    margins = np.multiply(system.prism.slants, depth * 1.001)  # Rounding must never drop a pair.
    low, high = system.bounds(partition)
    corners = np.array([low + margins, high - margins])
    corners[:, system.dimensions :] = [[-np.inf], [np.inf]]
    return [*map(list, corners.tolist())]


def check_partitions(step: lockstep.Step, system: System) -> None:
    if step.partitions != system.grid.size:
        raise lockstep.ProgramError(
            f"the program has {step.partitions} partitions, but the system's grid has "
            f"{system.grid.size} cells; set partitions=system.grid.size"
        )


@lockstep.task(outputs=2)
def find_border(
    positions: Array, types: Array, prism: Prism, core: list[list[float]]
) -> tuple[Array, Array]:
    faces = np.empty(len(positions), np.uint8)
    _find_faces(frozen(prism.upright(positions), float), np.array(core, float), faces)
    rows = np.flatnonzero(faces > 0)
    border = lockstep.empty(len(rows), _BORDER)
    border["position"] = positions.take(rows, axis=0)
    border["type"], border["faces"] = types[rows], faces[rows]
    return border, rows


def collect_halo(borders: list[Array], around: Around, half: bool = False) -> Halo:
    """`borders` are from `around.swap`. `half` takes one of each two opposite directions."""
    _, sources, facing, wraps = _directions(around)
    if half:
        facing = np.where(np.arange(len(facing)) >= len(facing) // 2, facing, _NO_FACE)
    joined, firsts = join_records(*borders), np.cumsum([0, *map(len, borders)])
    begins, ends = firsts[sources], firsts[sources + 1]
    rows, counts = np.empty((ends - begins).sum(), np.intp), np.empty(len(sources), np.intp)
    _choose(frozen(joined["faces"], np.uint32), begins, ends, facing, rows, counts)
    rows = rows[: counts.sum()]
    atoms = joined.take(rows)
    return Halo(atoms["position"].copy(), atoms["type"].copy(), wraps.repeat(counts, axis=0), rows)


def rows_near(halo: Halo, positions: Array, reach: float) -> Array:
    """Those that are no images, within reach of the box around the positions.

    A halo that is deeper than a cell is wide has whole cells, and so many atoms too far away.
    """
    rows, bounds = np.empty(len(halo.positions), np.intp), np.outer([1, -1], [np.inf] * 3)
    given = frozen(positions, float), frozen(halo.positions, float), frozen(halo.wraps, np.int16)
    return rows[: _choose_near(*given, reach * reach, bounds, rows)]


class _Directions(NamedTuple):
    partners: list[int]
    sources: Array  # For each direction: the partner that lies there,
    facing: Array  # the bits that face us,
    wraps: Array  # and the box's edges between.


@functools.lru_cache(maxsize=4096)
def _directions(around: Around) -> _Directions:
    grid, layers = around.grid, np.array(around.layers)
    offsets = np.indices(2 * layers + 1).reshape(3, -1).T - layers
    offsets = offsets[offsets.any(axis=1)]
    wraps, cells = np.divmod(offsets + grid.cell(around.partition), grid.shape)
    facing = ((offsets > 0) + 2 * (offsets < 0)) @ [1, 4, 16]
    facing[(wraps[:, np.logical_not(around.periodic)] != 0).any(axis=1)] = _NO_FACE
    partners, sources = np.unique(np.ravel_multi_index(cells.T, grid.shape), return_inverse=True)
    return _Directions(partners.tolist(), sources, facing, wraps.astype(np.int16))


@Kernel
def _find_faces(upright: Array, core: Array, faces: Array) -> None:
    for row in range(len(upright)):
        bits = 0
        for axis in range(3):
            x = upright[row, axis]
            bits |= (x < core[0, axis]) + 2 * (x > core[1, axis]) << 2 * axis
        faces[row] = bits


@Kernel
def _choose(
    faces: Array, begins: Array, ends: Array, facing: Array, rows: Array, counts: Array
) -> None:
    count = 0
    for direction in range(len(facing)):
        before, wanted = count, facing[direction]
        for row in range(begins[direction], ends[direction]):
            rows[count] = row
            count += faces[row] & wanted == wanted
        counts[direction] = count - before


@Kernel
def _choose_near(
    own: Array, others: Array, wraps: Array, reach_squared: float, bounds: Array, rows: Array
) -> int:
    for row in range(len(own)):
        for axis in range(3):
            bounds[0, axis] = min(bounds[0, axis], own[row, axis])
            bounds[1, axis] = max(bounds[1, axis], own[row, axis])
    count = 0
    for row in range(len(others)):
        square, images = 0.0, 0
        for axis in range(3):
            gap = max(bounds[0, axis] - others[row, axis], others[row, axis] - bounds[1, axis], 0.0)
            square, images = square + gap * gap, images | wraps[row, axis]
        rows[count] = row
        count += (square <= reach_squared) & (images == 0)
    return count


def join_records(*parts: Array) -> Array:
    """As plain words: NumPy would join structured arrays field by field, far more slowly."""
    return np.concatenate([part.view(np.int64) for part in parts]).view(parts[0].dtype)
