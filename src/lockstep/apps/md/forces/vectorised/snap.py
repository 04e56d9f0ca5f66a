"""The linear SNAP potential, with the files of LAMMPS's `snap`.

One pass over an atom's neighbours sums their matrices, and `bispectrum` gives the energy's slope
with each element of the sums. A second pass takes those slopes back through each neighbour's
recursion, which gives all three components of its force for the price of two recursions.
"""

import math
from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    In3,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.by_type import look_up
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import bispectrum, lanes
from lockstep.apps.md.forces.vectorised.lanes import KEPT

_DEFAULTS = {"rfac0": 0.99363, "switchflag": 1, "bzeroflag": 1, "bnormflag": 0}
_KNOWN = {*_DEFAULTS, "rcutfac", "twojmax", "wselfallflag", "chunksize", "parallelthresh"}
_TWOJMAX = range(1, 15)
_ROW = 6  # Numbers for each of `Tables.rows`.
_TERM_S, _ELEMENT_S = 1.5e-10, 1e-9


class Snap:
    def __init__(self, part: Part) -> None:
        files, labels = [part.files[word] for word in part.words], part.labels
        words = lanes.words_in(files[1])
        keys = _DEFAULTS | dict(zip(words[::2], map(float, words[1::2]), strict=False))
        twojmax = int(keys["twojmax"])
        if any(keys[key] for key in keys.keys() - _KNOWN) or twojmax not in _TWOJMAX:
            raise lanes.Unsuited
        _, count, *words = lanes.words_in(files[0])
        entries = {row[0]: row[1:] for row in np.reshape(words, (-1, 3 + int(count))).tolist()}
        chosen = np.array([entries.get(each, [1] * (2 + int(count))) for each in labels], float)
        (radii, weights, constants), coefficients = chosen.T[:3], chosen[:, 3:]
        sizes = np.array([j + 1 for _, _, j in bispectrum.components(twojmax)])
        coefficients = coefficients / sizes if keys["bnormflag"] else coefficients
        constants = constants - bool(keys["bzeroflag"]) * (coefficients * sizes).sum(axis=1)
        tables = bispectrum.tables(twojmax, coefficients)
        self.cutoffs = cutoffs = np.add.outer(radii, radii) * keys["rcutfac"]
        rates, middles = (
            keys["rfac0"] * math.pi / cutoffs,
            cutoffs * (0.5 if keys["switchflag"] else 2),
        )
        pairs = np.stack(np.broadcast_arrays(rates, weights, middles, cutoffs / 2), axis=-1)
        self.kernel, self.tables = _add, (pairs, constants, *tables)
        terms, elements = tables.weights.shape[1], len(tables.starts)
        self.cost = Cost(_TERM_S * terms, _ELEMENT_S * elements)


@inlined
def _get(values: Reals, at: int) -> tuple[Any, Any]:
    """A complex number in each lane."""
    return lanes.get(values, 2 * at), lanes.get(values, 2 * at + 1)


@inlined
def _put(values: Reals, at: int, number: Any) -> None:
    lanes.put(values, 2 * at, number[0])
    lanes.put(values, 2 * at + 1, number[1])


@inlined
def _times(a: Any, b: Any) -> tuple[Any, Any]:
    return simd.fma(a[0], b[0], simd.negative(a[1] * b[1])), simd.fma(a[0], b[1], a[1] * b[0])


@inlined
def _fma(a: Any, b: Any, c: Any) -> tuple[Any, Any]:
    real = simd.fma(a[0], b[0], simd.fma(simd.negative(a[1]), b[1], c[0]))
    return real, simd.fma(a[0], b[1], simd.fma(a[1], b[0], c[1]))


@inlined
def _factor(cosine: Any, axis: Any, is_middle: int) -> tuple[Any, Any]:
    """The polynomial that takes a row's parent to the row."""
    x, y, z = axis
    if is_middle:
        return (y, simd.negative(x)), (cosine, simd.negative(z))
    return (cosine, z), (simd.negative(y), simd.negative(x))


@inlined
def _expand(
    matrices: Reals, rows: Indices, scale: Any, cosine: Any, axis: Any, sums: Reals | None
) -> None:
    """The first halves of the matrices of one rotation, which is given as a quaternion."""
    zero = simd.like(matrices, 0.0)
    _keep(matrices, 0, (scale, zero), sums)
    for at in range(0, len(rows), _ROW):
        place, parent, last = signed(rows[at]), rows[at + 1], rows[at + 2] - 1
        (constant, linear), carried = _factor(cosine, axis, rows[at + 3]), (zero, zero)
        for column in range(last):
            element = _get(matrices, parent + column)
            _keep(matrices, place + column, _fma(constant, element, carried), sums)
            carried = _times(linear, element)
        _keep(matrices, place + last, carried, sums)


@inlined
def _keep(matrices: Reals, at: int, element: Any, sums: Reals | None) -> None:
    _put(matrices, at, element)
    if sums is not None:
        total = _get(sums, at)
        _put(sums, at, (total[0] + element[0], total[1] + element[1]))


@inlined
def _take_back(slopes: Reals, matrices: Reals, rows: Indices, cosine: Any, axis: Any) -> Any:
    """From the slopes with all elements to those with the quaternion's cosine and axis.

    They are given in the second half of `slopes`. The first gets them with what is passed back.
    """
    given = len(slopes) // (4 * simd.count(slopes))
    by_cosine = x = y = z = zero = simd.like(slopes, 0.0)
    for at in range(len(rows) - _ROW, -1, -_ROW):
        place, parent, is_middle = rows[at] + given * rows[at + 4], rows[at + 1], rows[at + 3]
        so_far = parent + given * rows[at + 5]
        constant, linear = _factor(cosine, axis, is_middle)
        one, other, left = (zero, zero), (zero, zero), _get(slopes, place)
        for column in range(rows[at + 2] - 1):
            element, right = _get(matrices, parent + column), _get(slopes, place + column + 1)
            one, other = _fma(left, element, one), _fma(right, element, other)
            passed = _fma(constant, left, _get(slopes, so_far + column))
            _put(slopes, parent + column, _fma(linear, right, passed))
            left = right
        if is_middle:
            by_cosine, x, y, z = by_cosine + other[0], x + one[1], y + one[0], z + other[1]
        else:
            by_cosine, x, y, z = by_cosine + one[0], x + other[1], y - other[0], z - one[1]
    return by_cosine, (x, y, z)


@inlined
def _slope(sums: Reals, factors: Indices, weights: Reals, first: int, end: int) -> tuple[Any, Any]:
    """Each of a complex product's four parts has its own sum, so that none waits for another."""
    xx = yy = xy = yx = simd.like(sums, 0.0)
    for term in range(unsigned(first), unsigned(end)):
        a, b = _get(sums, factors[term + term]), _get(sums, factors[term + term + unsigned(1)])
        x, y = b[0] * weights[term], b[1] * weights[term]
        xx, yy = simd.fma(a[0], x, xx), simd.fma(a[1], y, yy)
        xy, yx = simd.fma(a[0], y, xy), simd.fma(a[1], x, yx)
    return xx - yy, xy + yx


@inlined
def _rotation(kept: Reals, j: int, kind: int, pairs: Reals) -> Any:
    unit, r = lanes.get_three(kept, j + lanes.UNIT), lanes.get(kept, j + lanes.R)
    real, types = lanes.get(kept, j + lanes.REAL), lanes.get(kept, j + lanes.KIND)
    rate, weight, middle, half = look_up(pairs, kind * len(pairs) * 4, types, 4)
    cosine, sine = lanes.sin_cos(math.pi / 2 - r * rate * real)
    fade, fading = lanes.fade(r, middle, half)
    return unit, r, rate, cosine, sine, real * weight * fade, real * weight * fading


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    pairs: In3, constants: In1, rows: IndicesIn, mirrors: IndicesIn, diagonal: IndicesIn,
    used: IndicesIn, starts: IndicesIn, factors: IndicesIn, weights: In2,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, pairs)
    size, zero, one = len(starts) - 1, simd.like(pairs, 0.0), simd.like(pairs, 1.0)
    room, each = lanes.room(8 * size, pairs), 2 * size * simd.count(pairs)
    sums, matrices, slopes = room[:each], room[each : 2 * each], room[2 * each :]
    kept = lanes.room_for(heads, KEPT, pairs)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, KEPT)
        sums[:] = 0
        for at in diagonal:
            _put(sums, at, (one, zero))
        for j in range(0, end, KEPT):
            unit, _, _, cosine, sine, weight, _ = _rotation(kept, j, kind, pairs)
            _expand(matrices, rows, weight, cosine, lanes.scaled(unit, sine), sums)
        for at in range(0, len(mirrors), 3):
            (real, imaginary), sign = _get(sums, mirrors[at + 1]), float(mirrors[at + 2])
            _put(sums, mirrors[at], (real * sign, imaginary * -sign))

        energy = zero
        for at in used:
            slope = _slope(sums, factors, weights[kind], starts[at], starts[at + 1])
            _put(slopes, size + at, slope)
            energy = energy + _times(slope, _get(sums, at))[0]

        for j in range(0, end, KEPT):
            unit, r, rate, cosine, sine, weight, fading = _rotation(kept, j, kind, pairs)
            axis = lanes.scaled(unit, sine)
            _expand(matrices, rows, one, cosine, axis, None)
            by_cosine, by_axis = _take_back(slopes, matrices, rows, cosine, axis)
            along = lanes.dot(by_axis, unit) * (sine / r - cosine * rate) + by_cosine * sine * rate
            lanes.push(kept, j, unit, weight * along - fading * _get(slopes, 0)[0])
            lanes.push(kept, j, by_axis, simd.negative(weight * sine / r))
        # The energy is a cubic form, so its slopes give it three times over.
        lanes.end(heads, table, batch, kept, KEPT, energy / 3 + constants[kind], out, rounder)
