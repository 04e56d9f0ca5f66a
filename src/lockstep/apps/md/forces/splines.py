"""LAMMPS's cubic splines through evenly spaced samples, in lanes."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Reals, inlined


def through(values: Reals) -> Reals:
    """Hermite cubics for each interval of the last axis, with the constant term first."""
    slopes = np.gradient(values, axis=-1)
    slopes[..., 2:-2] = (4 * slopes[..., 2:-2] - (values[..., 4:] - values[..., :-4]) / 4) / 3
    return with_slopes(values, slopes)


def with_slopes(values: Reals, slopes: Reals) -> Reals:
    rise, left, right = np.diff(values), slopes[..., :-1], slopes[..., 1:]
    return np.stack(
        [values[..., :-1], left, 3 * rise - 2 * left - right, left + right - 2 * rise], -1
    )


@inlined
def locate(cubics: Reals, place: Any, kind: float, types: Any) -> tuple[Any, Any]:
    """Where pairs of types lie in `cubics`, and how far into their intervals.

    Beyond the table, the last sample holds.
    """
    _, kinds, intervals, width = cubics.shape
    rows = simd.floor(simd.clamp(place, 0.0, intervals - 1.0))
    t = simd.minimum(place - rows, 1.0)
    if kinds > 1:
        rows = simd.fma(types + kind * kinds, float(intervals), rows)
    return rows * float(width), t


@inlined
def value(cubics: Reals, first: int, rows: Any, t: Any) -> tuple[Any, Any]:
    """With the slope per interval."""
    constant, linear, square, cube = simd.look_up_rows(cubics, first, rows)
    high = simd.fma(cube, t, square)
    low = simd.fma(high, t, linear)
    return simd.fma(low, t, constant), simd.fma(simd.fma(cube, t, high), t, low)
