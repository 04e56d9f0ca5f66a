"""The linear SNAP potential, with the files of LAMMPS's `snap`.

One pass over an atom's neighbours sums their `moments`, and the tables of `bispectrum` give the
energy's slope with each. A second pass takes those slopes back to each neighbour's force.
"""

import functools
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
from lockstep.apps.md.forces.vectorised import bispectrum, lanes, moments
from lockstep.apps.md.forces.vectorised.lanes import WIDTH, get, put

_DEFAULTS = {"rfac0": 0.99363, "switchflag": 1, "bzeroflag": 1, "bnormflag": 0}
_KNOWN = {*_DEFAULTS, "rcutfac", "twojmax", "wselfallflag", "chunksize", "parallelthresh"}
_TWOJMAX = range(1, 15)
_RUN = 2 + bispectrum.OUTPUTS
_COSINE, _SINE, _WEIGHT, _FADING, _RATE, _KEPT = range(lanes.KEPT, lanes.KEPT + 6)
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
        own, forth, back, *products, terms = bispectrum.tables(twojmax, coefficients)
        self.cutoffs = cutoffs = np.add.outer(radii, radii) * keys["rcutfac"]
        rates, middles = (
            keys["rfac0"] * math.pi / cutoffs,
            cutoffs * (0.5 if keys["switchflag"] else 2),
        )
        pairs = np.stack(np.broadcast_arrays(rates, weights, middles, cutoffs / 2), axis=-1)
        self.kernel, self.tables = (
            _kernel(twojmax),
            (pairs, constants, own, *forth, *back, *products),
        )
        self.cost = Cost(_TERM_S * terms, _ELEMENT_S * (len(own) + 1))


@inlined
def _get(values: Reals, place: int) -> Any:
    """At a place of the tables."""
    return simd.load(values, signed(place) * (simd.count(values) // WIDTH))


@inlined
def _put(values: Reals, place: int, value: Any) -> None:
    simd.store(values, signed(place) * (simd.count(values) // WIDTH), value)


@inlined
def _apply(places: Indices, weights: Reals, source: Reals, target: Reals) -> None:
    for at in range(unsigned(len(weights))):
        to, given = places[at + at], _get(source, places[at + at + unsigned(1)])
        _put(target, to, simd.fma(given, weights[at], _get(target, to)))


@inlined
def _plus(total: Any, product: Any, weights: Reals, at: int, is_wanted: bool) -> Any:
    if not is_wanted:
        return total
    weight = weights[unsigned(at)]
    return simd.fma(product[0], weight, total[0]), simd.fma(product[1], weight, total[1])


@inlined
def _add_run(
    elements: Reals, slopes: Reals, factors: Indices, weights: Reals, targets: Indices, count: int
) -> None:
    """LLVM makes a loop of its own for each constant `count`."""
    one = two = three = four = simd.like(slopes, 0.0), simd.like(slopes, 0.0)
    at = weight = 0
    while at < len(factors):
        first, second = signed(factors[unsigned(at)]), signed(factors[unsigned(at + 1)])
        a, b = _get(elements, first), _get(elements, first + WIDTH)
        c, d = _get(elements, second), _get(elements, second + WIDTH)
        product = simd.fma(a, c, simd.negative(b * d)), simd.fma(a, d, b * c)
        one = _plus(one, product, weights, weight, count > 0)
        two = _plus(two, product, weights, weight + 1, count > 1)
        three = _plus(three, product, weights, weight + 2, count > 2)
        four = _plus(four, product, weights, weight + 3, count > 3)
        at, weight = at + 2, weight + count
    for n in range(count):
        (real, imaginary), to = (one, two, three, four)[n], signed(targets[n])
        _put(slopes, to, _get(slopes, to) + real)
        _put(slopes, to + WIDTH, _get(slopes, to + WIDTH) + imaginary)


@inlined
def _add_slopes(
    elements: Reals, slopes: Reals, runs: Indices, factors: Indices, weights: Reals
) -> None:
    first = weight = 0
    for run in range(0, len(runs), _RUN):
        end, count = signed(runs[run]), signed(runs[run + 1])
        given = elements, slopes, factors[first:end], weights[weight:], runs[run + 2 :]
        if count == 1:
            _add_run(*given, 1)
        elif count == 2:
            _add_run(*given, 2)
        elif count == 3:
            _add_run(*given, 3)
        else:
            _add_run(*given, 4)
        first, weight = end, weight + (end - first) // 2 * count


@inlined
def _keep_angle(kept: Reals, j: int, kind: int, pairs: Reals) -> None:
    r, real, types = get(kept, j + lanes.R), get(kept, j + lanes.REAL), get(kept, j + lanes.KIND)
    rate, weight, middle, half = look_up(pairs, kind * len(pairs) * 4, types, 4)
    cosine, sine = lanes.sin_cos(math.pi / 2 - r * rate * real)
    fade, fading = lanes.fade(r, middle, half)
    lanes.put_three(kept, j + _COSINE, (cosine, sine, real * weight * fade))
    put(kept, j + _FADING, real * weight * fading)
    put(kept, j + _RATE, rate)


@inlined
def _rotation(kept: Reals, j: int) -> Any:
    x, y, z = lanes.scaled(lanes.get_three(kept, j + lanes.UNIT), get(kept, j + _SINE))
    t = simd.fma(simd.fma(x, x, y * y), -2.0, 1.0)
    return t, get(kept, j + _COSINE), z, y, simd.negative(x)


@inlined
def _push(kept: Reals, j: int, rotation: Any, slopes: Any) -> None:
    energy, by_t, by_cosine, by_z, by_y, against_x = slopes
    by_t = -4 * by_t
    by_x = simd.negative(simd.fma(by_t, rotation[4], against_x))
    by_axis = by_x, simd.fma(by_t, rotation[3], by_y), by_z
    unit, rate = lanes.get_three(kept, j + lanes.UNIT), get(kept, j + _RATE)
    cosine, sine, weight = lanes.get_three(kept, j + _COSINE)
    swing = sine * get(kept, j + lanes.PER_R)
    along = lanes.dot(by_axis, unit) * (swing - cosine * rate) + by_cosine * sine * rate
    force = lanes.scaled(unit, weight * along - get(kept, j + _FADING) * energy)
    force = lanes.plus_scaled(force, by_axis, simd.negative(weight * swing))
    lanes.put_three(kept, j + lanes.FORCE, force)


@functools.cache
def _kernel(twojmax: int) -> Kernel[..., None]:
    def add(
        firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
        pairs: In3, constants: In1, own: In1, forth: IndicesIn, forth_weights: In1,
        back: IndicesIn, back_weights: In1, runs: IndicesIn, factors: IndicesIn, weights: In2,
    ) -> None:  # fmt: skip
        heads, table = lanes.batches(firsts, others, points, limits, 1, pairs)
        room, each = lanes.uncleared(6 * len(own), pairs), len(own) * simd.count(pairs)
        sums, by_sums, elements = room[:each], room[each : 2 * each], room[2 * each : 4 * each]
        slopes, kept = room[4 * each :], lanes.room_for(heads, _KEPT, pairs)
        for batch in range(len(heads) - 1):
            kind, end = lanes.begin(points, heads, table, batch, kept, _KEPT)
            for at in range(len(own)):
                put(sums, at, simd.like(pairs, own[at]))
            for j in range(0, end, _KEPT):
                _keep_angle(kept, j, kind, pairs)
            for j in range(0, end, _KEPT):
                moments.add(twojmax, sums, _rotation(kept, j), get(kept, j + _WEIGHT))
            room[each:] = 0
            _apply(forth, forth_weights, sums, elements)
            _add_slopes(elements, slopes, runs, factors, weights[kind])
            _apply(back, back_weights, slopes, by_sums)
            for j in range(0, end, _KEPT):
                rotation = _rotation(kept, j)
                _push(kept, j, rotation, moments.slopes(twojmax, by_sums, rotation))
            energy = simd.like(pairs, 0.0)
            for at in range(len(own)):
                energy = simd.fma(get(sums, at), get(by_sums, at), energy)
            # The energy is a cubic form, so its slopes give it three times over.
            lanes.end(heads, table, batch, kept, _KEPT, energy / 3 + constants[kind], out, rounder)

    return Kernel(add)


_six, _eight = _kernel(6), _kernel(8)  # A first run's helpers compile these usual ones ahead.
