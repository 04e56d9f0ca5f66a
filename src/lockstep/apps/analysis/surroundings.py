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
from lockstep.apps.analysis.halo import Around
from lockstep.apps.analysis.settings import cell_widths
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array

Function = Callable[..., Any]
Arrays = dict[str, Array]

_TOLERANCE = 1e-5  # Functions may compute in single precision.
_NOISE_MAX, _NUDGE = 1e-9, 1e-6
_GOLDEN = (5**0.5 - 1) / 2


class Region(NamedTuple):
    """A cell. All its lengths are at right angles to the faces, like those of `heights`."""

    grid: lockstep.Grid
    partition: int
    prism: Prism
    bounds: list[list[float]]
    lengths: list[float]
    reach: float
    narrowest: list[float]  # Of all cells, along each axis.
    widest: list[float]

    @classmethod
    def of(cls, system: System, partition: int, reach: float) -> "Region":
        prism = system.prism
        *bounds, lengths = np.divide(
            [*system.bounds(partition), prism.lengths], prism.slants
        ).tolist()
        return cls(system.grid, partition, prism, bounds, lengths, reach, *cell_widths(system))

    @property
    def cut_axes(self) -> list[int]:
        """Along the others a widened cell takes all atoms.

        It would reach beyond the next cell there, or meet its own periodic image. Among four cells
        or more, one that it does not hear from lies between the two.
        """
        return [
            axis
            for axis, count in enumerate(self.grid.shape)
            if self.reach <= self.narrowest[axis] * (1 + 1e-9)
            and (count > 3 or self.lengths[axis] - self.widest[axis] >= 3 * self.depth)
        ]

    @property
    def depth(self) -> float:
        return self.reach * 1.000001  # Rounding must never drop a neighbour.

    def heights(self, positions: Array) -> Array:
        prism = self.prism
        return prism.upright(positions) / prism.slants if any(prism.tilts) else positions

    def offsets(self, positions: Array, axis: int) -> Array:
        """From the cell's middle, to the nearest periodic image."""
        length, middle = self.lengths[axis], (self.bounds[0][axis] + self.bounds[1][axis]) / 2
        return (self.heights(positions)[:, axis] - middle + length / 2) % length - length / 2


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


class _Noise(NamedTuple):
    """Tells tiny numbers, such as joules, from mere rounding, such as a perfect lattice's strain.

    A slight nudge of the atoms changes the one slightly, and the other by far more than its size.
    """

    call: Callable[[Arrays], dict[str, Any]]
    arrays: Arrays

    def of(self, key: str) -> float:
        nudged = {name: _nudged(name, each) for name, each in self.arrays.items()}
        try:
            before, after = _padded(self.call(self.arrays)[key], self.call(nudged)[key])
            return _largest(np.ravel(after - before))
        except Exception:  # The function may look its atoms up by their exact masses.
            return _NOISE_MAX


def _nudged(name: str, values: Array) -> Array:
    if values.dtype.kind != "f":
        return values
    shares = np.arange(values.size).reshape(values.shape) * _GOLDEN % 1 * _NUDGE
    middle = values.mean(axis=0) if name == snapshot.POSITIONS else 0  # They stay in the box.
    return np.asarray(values + (middle - values) * shares)


def declare(step: lockstep.AnalysisStep, region: Region, arrays: Mapping[str, Any]) -> Any:
    """The blocks that `per_atom` and `share_of_total` take."""
    cut, shape = region.cut_axes, region.grid.shape
    layers = tuple(1 if axis in cut else max(count // 2, 1) for axis, count in enumerate(shape))
    around = Around(region.grid, region.partition, layers=layers)
    return dict(arrays), around.swap(step, find_surroundings(dict(arrays), region))


@lockstep.task
def find_surroundings(arrays: Arrays, region: Region) -> Border:
    border, cut = _classify(arrays, region), region.cut_axes
    wanted = (border.near_low | border.near_high)[:, cut].any(axis=1)
    wanted |= any(count > 1 and axis not in cut for axis, count in enumerate(region.grid.shape))
    return Border(region.partition, _take(arrays, wanted), *(each[wanted] for each in border[2:]))


def per_atom(function: Function, name: str, blocks: Any, region: Region, constants: Any) -> Array:
    call = functools.partial(_values, function, name, constants)
    arrays, owned, _ = _widen(blocks, region)
    if not owned:
        return np.empty(0)
    values = call(arrays)
    noise = _Noise(lambda given: {"": call(given)}, arrays)
    for axis in region.cut_axes:
        offsets = region.offsets(arrays[snapshot.POSITIONS], axis)
        offsets -= np.median(offsets[:owned])
        for beyond in (offsets, -offsets):
            kept = beyond <= region.depth
            tested = (beyond <= 0) & (np.arange(len(kept)) < owned)
            if _differ(values[tested], call(_take(arrays, kept))[tested[kept]], values, noise):
                raise _looks_too_far(name, region)
    return values[:owned]


def per_atom_alone(
    function: Function, name: str, arrays: Arrays, ids: Array, constants: Any
) -> Any:
    """For a function that is to look at no other atom."""
    call = functools.partial(_values, function, name, constants, count=len(ids))
    values, noise = call(arrays), _Noise(lambda given: {"": call(given)}, arrays)
    for half in _halves(arrays):
        if _differ(values[half], call(_take(arrays, half), count=half.sum()), values, noise):
            raise _needs_others(name, "an atom's value depends on other atoms")
    return values


def share_of_total(
    function: Function, name: str, blocks: Any, region: Region, constants: Any
) -> dict[str, Any]:
    def call(chosen: Any, sign: int = 1) -> dict[str, Any]:
        return _sums(function, name, constants, _take(arrays, chosen), sign) if chosen.any() else {}

    cut = region.cut_axes
    if any(at for axis, at in enumerate(region.grid.cell(region.partition)) if axis not in cut):
        return {}  # The first cell along that axis takes these atoms.
    arrays, _, in_overlap = _widen(blocks, region)
    whole, *overlaps = (
        call(in_overlap[:, axes].all(axis=1), (-1) ** count)
        for count in range(len(cut) + 1)
        for axes in map(list, itertools.combinations(cut, count))
    )
    noise = _Noise(functools.partial(_sums, function, name, constants), arrays)
    for axis in cut if len(in_overlap) else ():
        offsets = region.offsets(arrays[snapshot.POSITIONS], axis)
        offsets -= np.median(offsets)
        for overlap in (region.depth, -region.depth / 2):  # Parts that overlap, and parts apart.
            low, high = offsets < overlap, offsets >= -overlap
            both = whole if overlap > 0 else call(low | high)
            if not _is_sum(both, [call(low), call(high), call(low & high, -1)], noise):
                raise _looks_too_far(name, region, ", or it is no sum over atoms")
    return functools.reduce(add_totals, overlaps, whole)


def total_alone(function: Function, name: str, arrays: Arrays, ids: Array, constants: Any) -> Any:
    """For a function whose terms are to look at no other atom."""
    call = functools.partial(_sums, function, name, constants)
    whole = call(arrays)
    if not arrays and not _is_sum(whole, [whole, whole], _Noise(call, arrays)):
        raise _depends(name, "it is no sum over atoms, since it asks for none", "Ask for an array")
    halves = [call(_take(arrays, half)) for half in _halves(arrays)]
    if not _is_sum(whole, halves, _Noise(call, arrays)):
        raise _needs_others(name, "it is no sum over single atoms")
    return whole


def _values(
    function: Function, name: str, constants: Any, arrays: Arrays, count: int | None = None
) -> Array:
    values = np.asarray(function(**arrays, **constants))
    count = len(arrays[snapshot.POSITIONS]) if count is None else count
    if values.shape != (count,) or values.dtype.kind not in "biuf":
        raise ProgramError(
            f"{name} must return one number for each of {count} atoms, "
            f"not {values.dtype} of shape {values.shape}"
        )
    return values.astype(np.float64)


def _sums(
    function: Function, name: str, constants: Any, arrays: Arrays, sign: int = 1
) -> dict[str, Any]:
    result = function(**arrays, **constants)
    named = result if isinstance(result, Mapping) else {name.rpartition(":")[2]: result}
    return {key: np.asarray(value) * np.int64(sign) for key, value in named.items()}


def _halves(arrays: Arrays) -> list[Array]:
    count = max(map(len, arrays.values()), default=0)
    # By the golden ratio, since types come in blocks of rows, or take turns.
    first = np.arange(count) * _GOLDEN % 1 < 0.5
    return [first, ~first] if count > 1 else []


def _is_sum(whole: dict[str, Any], parts: list[dict[str, Any]], noise: _Noise) -> bool:
    """Terms may cancel, so the parts say how much rounding to expect."""
    totals: dict[str, Any] = functools.reduce(add_totals, parts, {})
    for key, total in totals.items():
        terms = np.concatenate([np.ravel(part[key]) for part in parts if key in part])
        wanted, found = _padded(whole.get(key, 0), total)
        if _differ(wanted, found, terms, noise, key):
            return False
    return True


def add_totals(a: dict[str, Any], b: dict[str, Any]) -> dict[str, Any]:
    return a | b | {name: np.sum(_padded(a[name], b[name]), axis=0) for name in a if name in b}


def _classify(arrays: Arrays, region: Region) -> Border:
    positions, (low, high) = region.heights(arrays[snapshot.POSITIONS]), np.array(region.bounds)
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


def _differ(a: Array, b: Array, typical: Array, noise: _Noise, key: str = "") -> bool:
    if a.dtype.kind == b.dtype.kind == "i":
        return bool((a != b).any())
    rounding = _TOLERANCE * _largest(typical)

    def are_within(more: float) -> bool:
        return bool(np.allclose(a, b, rtol=0, atol=rounding + more, equal_nan=True))

    return not (are_within(0) or (are_within(_NOISE_MAX) and are_within(noise.of(key))))


def _largest(values: Array) -> float:
    return float(np.abs(values[np.isfinite(values)]).max(initial=0))


def _looks_too_far(name: str, region: Region, otherwise: str = "") -> ProgramError:
    why = f"it looks farther than analysis.reach, which is {region.reach:g}{otherwise}"
    return _depends(name, why, "Raise reach")


def _needs_others(name: str, why: str) -> ProgramError:
    return _depends(name, why, "For an atom's neighbours, ask for positions")


def _depends(name: str, why: str, remedy: str) -> ProgramError:
    return ProgramError(
        f"{name} would give a result that depends on the partitions: {why}. {remedy}, or use "
        "analysis.measure, which gets all atoms."
    )
