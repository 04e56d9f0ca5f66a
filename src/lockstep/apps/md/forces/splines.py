"""LAMMPS's cubic splines through evenly spaced samples, in lanes."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Indices, Reals, inlined

_CACHED_BYTES = 1 << 19


def through(values: Reals) -> Reals:
    """Hermite cubics for each interval of the last axis, with the constant term first."""
    return with_slopes(values, _slopes(values))


def knots(values: Reals) -> Reals:
    """The same spline in half the memory: each sample, and the slope there.

    If the cache has room, each also gets its cubic's other two terms, which spares `between` those.
    """
    slopes = _slopes(values)
    if 4 * values.nbytes > _CACHED_BYTES:
        return np.stack([values, slopes], -1)
    return with_slopes(*(np.concatenate([each, each[..., -1:]], -1) for each in (values, slopes)))


def aligned(table: Reals) -> Reals:
    """A copy in which no cubic lies in two cache lines."""
    copy: Reals = simd.aligned(table.size, float)
    copy[:] = table.ravel()
    return copy.reshape(table.shape)


def _slopes(values: Reals) -> Reals:
    slopes: Reals = np.gradient(values, axis=-1)
    slopes[..., 2:-2] = (4 * slopes[..., 2:-2] - (values[..., 4:] - values[..., :-4]) / 4) / 3
    return slopes


def with_slopes(values: Reals, slopes: Reals) -> Reals:
    rise, left, right = np.diff(values), slopes[..., :-1], slopes[..., 1:]
    return np.stack(
        [values[..., :-1], left, 3 * rise - 2 * left - right, left + right - 2 * rise], -1
    )


@inlined
def interval(place: Any, intervals: int) -> tuple[Any, Any]:
    """Its number, and how far into it the place is. Beyond the table, the last sample holds."""
    number = simd.floor(simd.clamp(place, 0.0, intervals - 1.0))
    return number, simd.minimum(place - number, 1.0)


@inlined
def locate(cubics: Reals, place: Any, kind: float, types: Any) -> tuple[Any, Any]:
    """Where pairs of types lie in `cubics`, and how far into their intervals."""
    _, kinds, intervals, width = cubics.shape
    rows, t = interval(place, intervals)
    if kinds > 1:
        rows = simd.fma(types + kind * kinds, float(intervals), rows)
    return rows * float(width), t


@inlined
def value(cubics: Reals, first: int, rows: Any, t: Any) -> tuple[Any, Any]:
    """With the slope per interval."""
    return _cubic(simd.look_up_rows(cubics, first, rows), t)


@inlined
def between(table: Reals, places: Indices, at: int, t: Any) -> tuple[Any, Any]:
    """As `value`, from the `knots` at each of `places[at : at + 8]`."""
    start, left, square, cube = simd.load_at_places(table, places, at)
    if table.shape[-1] == 2:
        rise, right = square - start, cube
        square, cube = simd.fma(-2.0, left, 3 * rise) - right, simd.fma(-2.0, rise, left + right)
    return _cubic((start, left, square, cube), t)


@inlined
def _cubic(terms: Any, t: Any) -> tuple[Any, Any]:
    constant, linear, square, cube = terms
    high = simd.fma(cube, t, square)
    low = simd.fma(high, t, linear)
    return simd.fma(low, t, constant), simd.fma(simd.fma(cube, t, high), t, low)
