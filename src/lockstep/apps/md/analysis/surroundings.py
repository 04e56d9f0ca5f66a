"""Runs a function that was written for the whole system on one partition and its surroundings.

A value for each atom is right once the atoms within reach are there. A sum over atoms cannot tell
those from its own, so it uses inclusion and exclusion: where two parts overlap by twice the reach,
f(both) = f(one) + f(other) - f(overlap), because the errors at the cut faces cancel. Each partition
adds its widened cell, and subtracts the overlap with the next cell along each axis.
"""

import functools
import itertools
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.md import snapshot
from lockstep.apps.md.analysis.halo import swap
from lockstep.apps.md.analysis.settings import cell_widths
from lockstep.apps.md.kernel import Array
from lockstep.apps.md.snapshot import System, Vector

Function = Callable[..., Any]
Arrays = dict[str, Array]

_TOLERANCE = 1e-5  # Functions may compute in single precision.
_COLOURS_OFF_MAX = 0.01  # A lone atom's nearest neighbours, or a tie among them, stop no run.


class Region(NamedTuple):
    grid: lockstep.Grid
    partition: int
    bounds: list[list[float]]
    lengths: Vector
    reach: float
    widest: list[float]  # Of all cells, along each axis.

    @classmethod
    def of(cls, system: System, partition: int, reach: float) -> "Region":
        bounds, widest = system.bounds(partition).tolist(), cell_widths(system)[1]
        return cls(system.grid, partition, bounds, system.lengths, reach, widest)

    @property
    def cut_axes(self) -> list[int]:
        """Along the others a widened cell would meet its own periodic image, so it takes all."""
        return [at for at in range(3) if self.lengths[at] - self.widest[at] >= 3 * self.depth]

    @property
    def depth(self) -> float:
        return self.reach * 1.000001  # Rounding must never drop a neighbour.

    def offsets(self, positions: Array, axis: int) -> Array:
        """From the cell's middle, to the nearest periodic image."""
        length, middle = self.lengths[axis], (self.bounds[0][axis] + self.bounds[1][axis]) / 2
        return (positions[:, axis] - middle + length / 2) % length - length / 2


class Border(NamedTuple):
    """A partition's atoms. Their owner decides which face they are near, so that all agree."""

    partition: int
    arrays: Arrays
    near_low: Array
    near_high: Array


class Widened(NamedTuple):
    """A partition's own atoms, and then its ghosts."""

    arrays: Arrays
    owned: int
    in_overlap: Array  # For each atom and axis: whether the next cell along it has the atom too.


def declare(step: lockstep.AnalysisStep, region: Region, arrays: Mapping[str, Any]) -> Any:
    """The blocks that `per_atom` and `share_of_total` take."""
    return dict(arrays), swap(step, find_surroundings(dict(arrays), region))


@lockstep.task
def find_surroundings(arrays: Arrays, region: Region) -> Border:
    border, cut = _classify(arrays, region), region.cut_axes
    wanted = (border.near_low | border.near_high)[:, cut].any(axis=1)
    wanted |= any(count > 1 and axis not in cut for axis, count in enumerate(region.grid.shape))
    return Border(region.partition, _take(arrays, wanted), *(each[wanted] for each in border[2:]))


def per_atom(
    function: Function, name: str, blocks: Any, region: Region, constants: Any, check: bool
) -> Array:
    def call(arrays: Arrays) -> Array:
        values, count = function(**arrays, **constants), len(arrays[snapshot.POSITIONS])
        if np.shape(values) != (count,):
            raise ProgramError(
                f"{name} must return one number for each of {count} atoms, "
                f"not shape {np.shape(values)}"
            )
        return np.asarray(values, np.float64)

    arrays, owned, _ = _widen(blocks, region)
    if not owned:
        return np.empty(0)
    values = call(arrays)
    for axis in region.cut_axes[:1] if check else ():
        offsets = region.offsets(arrays[snapshot.POSITIONS], axis)
        offsets -= np.median(offsets[:owned])
        kept = offsets <= region.depth
        tested = (offsets <= 0) & (offsets >= -region.depth) & (np.arange(len(kept)) < owned)
        off = _differ(values[tested], call(_take(arrays, kept))[tested[kept]]).sum()
        if off > max(_COLOURS_OFF_MAX * tested.sum(), 3):
            raise _looks_too_far(name, region)
    return values[:owned]


def share_of_total(
    function: Function, name: str, blocks: Any, region: Region, constants: Any, check: bool
) -> dict[str, Any]:
    def call(chosen: Array) -> dict[str, Any]:
        result = function(**_take(arrays, chosen), **constants)
        return dict(result) if isinstance(result, Mapping) else {name.rpartition(":")[2]: result}

    def add_up(terms: list[tuple[Any, int]]) -> dict[str, Any]:
        parts = [
            {key: np.asarray(value) * np.int64(sign) for key, value in call(chosen).items()}
            for chosen, sign in terms
            if chosen.any()
        ]
        return functools.reduce(add_totals, parts, {})

    cut = region.cut_axes
    if any(at for axis, at in enumerate(region.grid.cell(region.partition)) if axis not in cut):
        return {}  # The first cell along that axis takes these atoms.
    arrays, _, in_overlap = _widen(blocks, region)
    for axis in cut[:1] if check and len(in_overlap) else ():
        offsets = region.offsets(arrays[snapshot.POSITIONS], axis)
        offsets -= np.median(offsets)
        for overlap in (region.depth, -region.depth / 2):  # Parts that overlap, and parts apart.
            low, high = offsets < overlap, offsets >= -overlap
            whole, parts = (
                add_up([(low | high, 1)]),
                add_up([(low, 1), (high, 1), (low & high, -1)]),
            )
            if any(_differ(*_padded(whole.get(k, 0), parts.get(k, 0))).any() for k in parts):
                raise _looks_too_far(name, region, ", or it is no sum over atoms")
    return add_up(
        [
            (in_overlap[:, axes].all(axis=1), (-1) ** count)
            for count in range(len(cut) + 1)
            for axes in map(list, itertools.combinations(cut, count))
        ]
    )


def add_totals(a: dict[str, Any], b: dict[str, Any]) -> dict[str, Any]:
    return a | b | {name: np.sum(_padded(a[name], b[name]), axis=0) for name in a if name in b}


def _classify(arrays: Arrays, region: Region) -> Border:
    positions, (low, high) = arrays[snapshot.POSITIONS], np.array(region.bounds)
    near = positions < low + region.depth, positions >= high - region.depth
    return Border(region.partition, arrays, *near)


def _widen(blocks: tuple[Arrays, list[Border]], region: Region) -> Widened:
    (arrays, borders), grid, cut = blocks, region.grid, region.cut_axes
    others = [border for border in borders if border.partition != region.partition]
    parts, overlaps = [], []
    for border in [_classify(arrays, region), *others]:
        ahead = np.subtract(grid.cell(border.partition), grid.cell(region.partition)) % grid.shape
        above = (ahead == 1) & border.near_low
        below = (ahead == np.subtract(grid.shape, 1)) & border.near_high
        inside = ((ahead == 0) | above | below)[:, cut].all(axis=1)
        parts.append(_take(border.arrays, inside))
        overlaps.append((above | ((ahead == 0) & border.near_high))[inside])
    joined = {name: np.concatenate([part[name] for part in parts]) for name in arrays}
    return Widened(joined, len(arrays[snapshot.POSITIONS]), np.concatenate(overlaps))


def _take(arrays: Arrays, chosen: Any) -> Arrays:
    return {name: values.compress(chosen, axis=0) for name, values in arrays.items()}


def _padded(a: Any, b: Any) -> list[Array]:
    """What `np.bincount` makes of one part may be shorter than what it makes of another."""
    a, b = np.asarray(a), np.asarray(b)
    if a.ndim == b.ndim == 1 and len(a) != len(b):
        return [np.pad(each, (0, max(len(a), len(b)) - len(each))) for each in (a, b)]
    return [a, b]


def _differ(a: Array, b: Array) -> Array:
    if a.dtype.kind == b.dtype.kind == "i":
        return np.asarray(a != b)
    scale = np.abs(a[np.isfinite(a)]).max(initial=0)
    return ~np.isclose(a, b, rtol=0, atol=_TOLERANCE * scale + 1e-9, equal_nan=True)


def _looks_too_far(name: str, region: Region, otherwise: str = "") -> ProgramError:
    return ProgramError(
        f"{name} would give a result that depends on the partitions: it looks farther than "
        f"analysis.reach, which is {region.reach:g}{otherwise}. Raise reach, or use "
        "analysis.measure, which gets all atoms. With reach = 0 it gets each partition's own."
    )
