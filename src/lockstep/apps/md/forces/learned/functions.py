"""The kernel's functions of one variable: radial terms, repulsions and embeddings.

A lane's digits never depend on the other lanes, even where those decide what is skipped.
"""

import math
from typing import Any

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Reals, called, inlined
from lockstep.apps.md.forces.learned import layout
from lockstep.apps.md.forces.learned.model import Core, Family
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import get, put

_BESSEL, _MOMENT = int(Family.BESSEL), int(Family.MOMENT)
_CHEB_POW, _CHEB_LINEAR = int(Family.CHEB_POW), int(Family.CHEB_LINEAR)
_CHEB_SQUARE = int(Family.CHEB_SQUARE)
_DISTANCE, ZBL, _ADDED_ZBL = int(Core.DISTANCE), int(Core.ZBL), int(Core.ADDED_ZBL)
LINEAR_BELOW = 1e-6
"""The size of a density under which the plain form of a power gives way to a straight line."""


@called
def exp(x: Any) -> Any:
    return lanes.exp(x)


@called
def _power(x: Any, exponent: float) -> Any:
    return exp(lanes.log(simd.maximum(x, 1e-300)) * exponent)


@inlined
def _sin_cos(angle: Any) -> tuple[Any, Any]:
    """Of up to half a turn."""
    cosine, sine = lanes.sin_cos(math.pi / 2 - angle)
    return sine, cosine


@inlined
def _half_cosine(x: Any, end: float) -> tuple[Any, Any]:
    """It falls from 1 at 0 to 0 at the `end`. With its slope."""
    sine, cosine = _sin_cos(x * (math.pi / end))
    return 0.5 + 0.5 * cosine, sine * (-0.5 * math.pi / end)


@inlined
def switch(x: Any, end: Any, width: Any) -> tuple[Any, Any]:
    """A quintic that falls from 1 to 0 over the `width` before the `end`. With its slope."""
    per_width = 1 / simd.maximum(width, 1e-300)
    left = simd.clamp((end - x) * per_width, 0.0, 1.0)
    both = left * (1 - left)
    value = left * left * left * (10 + left * (6 * left - 15))
    return value, both * both * per_width * -30


@inlined
def _argument(r: Any, per_r: Any, bond: Reals) -> tuple[Any, Any, Any, Any]:
    """The recurrence's t and its first term, each with its slope."""
    family, cutoff, parameter = bond[layout.FAMILY], bond[layout.CUTOFF], bond[layout.PARAMETER]
    zero, one, per_cutoff = simd.doubles(0.0), simd.doubles(1.0), bond[layout.PER_CUTOFF]
    if family == _BESSEL:
        rate = math.pi * per_cutoff
        sine, cosine = _sin_cos(r * rate)
        return cosine, sine * -rate, sine * per_r, (cosine * rate - sine * per_r) * per_r
    if family == _MOMENT:
        past, rate = r - cutoff, 2 / (cutoff - parameter)
        return simd.fma(past, rate, 1.0), one * rate, past * past, past + past
    left = 1 - r * per_cutoff
    if family == _CHEB_LINEAR:
        return left, one * -per_cutoff, one, zero
    if family == _CHEB_SQUARE:
        sine, cosine = _sin_cos(r * (math.pi * per_cutoff))
        slope = sine * (-0.5 * math.pi * per_cutoff)
        return 2 * left * left - 1, left * (-4 * per_cutoff), 0.5 + 0.5 * cosine, slope
    if family == _CHEB_POW:
        power = left if parameter == 2 else _power(left, parameter - 1)
        return 1 - 2 * power * left, power * (2 * parameter * per_cutoff), one, zero
    fall, scale = exp(r * (-parameter * per_cutoff)), 2 / (1 - bond[layout.END])
    first, slope = _half_cosine(r, cutoff)
    start = cutoff - bond[layout.FADE]
    if simd.count_less(start, r):
        fade, fading = _half_cosine(simd.maximum(r - start, 0.0), bond[layout.FADE])
        fade, fading = simd.if_less(start, r, fade, 1.0), simd.where_less(start, r, fading)
        first, slope = first * fade, slope * fade + first * fading
    t = 1 - (fall - bond[layout.END]) * scale
    return t, fall * (scale * parameter * per_cutoff), first, slope


@inlined
def _distance(real: Any, r: Any, bond: Reals) -> Any:
    """A spare neighbour lies where nothing needs care."""
    return simd.if_less(0.0, real, r, 0.5 * (bond[layout.CUTOFF] + bond[layout.INNER]))


@inlined
def begin_terms(kept: Reals, at: int, real: Any, r: Any, per_r: Any, bond: Reals, core: int) -> int:
    """Keeps four values from `at` on. Gives a bit for each lane within reach of the repulsion."""
    r, inner = _distance(real, r, bond), bond[layout.INNER]
    t, rate, term, slope = _argument(r, per_r, bond)
    if core < ZBL and simd.count_less(r, inner):
        off, falling = switch(r, simd.doubles(inner), simd.doubles(bond[layout.INNER_WIDTH]))
        term, slope = term * (1 - off), slope * (1 - off) - term * falling
    lanes.put_three(kept, at, (t + t, rate + rate, term * real))
    put(kept, at + 3, slope * real)
    return int(simd.less_bits(r, bond[layout.REACH]))


@called
def _add_screened(energy: Any, slope: Any, height: Any, bond: Reals, r: Any, per_r: Any) -> Any:
    for at in range(layout.SCREENING, layout.BOND, 2):
        rate = bond[at + 1] * bond[layout.RATE]
        term = height * bond[at] * exp(r * -rate)
        energy, slope = energy + term, slope - term * (rate + per_r)
    return energy, slope


@inlined
def repel(kept: Reals, j: int, bond: Reals, core: int) -> Any:
    """Gives one bond's repulsion, and keeps its slope."""
    real, rate = get(kept, j + lanes.REAL), bond[layout.RATE]
    r, per_r = _distance(real, get(kept, j + lanes.R), bond), get(kept, j + lanes.PER_R)
    energy = slope = simd.doubles(0.0)
    height = real * per_r * bond[layout.HEIGHT]
    if core == ZBL:
        past = simd.maximum(r - (bond[layout.CUTOFF] - bond[layout.FADE]), 0.0)
        cubic, quartic = bond[layout.CUBIC], bond[layout.QUARTIC] * past
        energy = real * (bond[layout.LIFT] + past * past * past * (cubic + quartic))
        slope = real * past * past * (3 * cubic + 4 * quartic)
        energy, slope = _add_screened(energy, slope, height, bond, r, per_r)
        cutoff, width = simd.doubles(bond[layout.CUTOFF]), simd.doubles(bond[layout.FADE])
        on, falling = switch(r, cutoff, width)
        energy, slope = energy * on, slope * on + energy * falling
    elif not simd.count_less(r, bond[layout.REACH]):
        pass
    elif core == _ADDED_ZBL:
        height = simd.where_less(r, bond[layout.REACH], height)
        energy, slope = _add_screened(energy, slope, height, bond, r, per_r)
        span = bond[layout.INNER_WIDTH]
        on, falling = _half_cosine(simd.clamp(r - (bond[layout.INNER] - span), 0.0, span), span)
        energy, slope = energy * on, slope * on + energy * falling
    else:
        bare = simd.where_less(r, bond[layout.REACH], height * exp(r * r * -rate))
        fade, fading = _half_cosine(r, bond[layout.CUTOFF])
        energy, slope = bare * fade, bare * (fading - fade * (2 * rate * r + per_r))
        if core == _DISTANCE:
            inner, width = simd.doubles(bond[layout.INNER]), simd.doubles(bond[layout.INNER_WIDTH])
            on, falling = switch(r, inner, width)
            energy, slope = energy * on, slope * on + energy * falling
    put(kept, j + layout.CORE_SLOPE, slope)
    return energy


@inlined
def embed(density: Any, element: Reals, at: int) -> tuple[Any, Any]:
    """An odd function that is a power far from zero. With its slope."""
    factor, m, one, other = element[at], element[at + 1], element[at + 2], element[at + 3]
    if m == 1:
        return density * factor, simd.doubles(factor)
    size = simd.absolute(density)
    if element[layout.IS_SHIFTED]:
        fall = exp(0 - size)
        base = size + one * fall
        power = _power(base, m)
        value, slope = power - other * fall, m * power / base * (1 - one * fall) + other * fall
    else:
        size = simd.maximum(size, 1e-100)
        scaled, power = simd.minimum(size / LINEAR_BELOW, 4.0), _power(size, m)
        square = scaled * scaled
        line, gap = simd.where_less(scaled, 4.0, exp(0 - square * scaled)), one * size - power
        value = (1 - line) * power + line * one * size
        slope = (1 - line) * m * power / size + line * (one - gap * square * (3 / LINEAR_BELOW))
    return simd.if_less(density, 0.0, 0 - value, value) * factor, slope * factor
