"""The tables that turn a linear SNAP energy into a cubic polynomial.

SNAP (Thompson et al., J. Comput. Phys. 285, 316) sums each neighbour's Wigner matrices, of sizes 1
to `twojmax` + 1, and its energy is a sum of products of three of their elements. Here each element
is scaled so that it is a sum of `moments`, with no roots in between.
All matrices lie in one list, row by row. The second half of each mirrors the first.
"""

import collections
import itertools
import math
from fractions import Fraction
from math import factorial
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces.vectorised import moments
from lockstep.apps.md.forces.vectorised.lanes import WIDTH

OUTPUTS = 4
"""The most slopes that a run of products adds to."""
_NOISE = 1e-14  # What is left of a sum that cancels, as a share of its terms.


class Linear(NamedTuple):
    """A sparse matrix. Places count in eighths of a value of lanes, as do those of `Tables`."""

    places: Indices
    """The target and the source of each entry."""
    weights: Reals


class Tables(NamedTuple):
    own: Reals
    """The atom's own share of each moment."""
    to_elements: Linear
    """From the moments to the elements' real and imaginary parts."""
    to_moments: Linear
    """From the energy's slopes with the elements to those with the moments."""
    runs: Indices
    """Of products that add to the same slopes: their end, the slopes' number, and their places."""
    factors: Indices
    """The two elements in each product."""
    weights: Reals
    """Of each product in each of its slopes, for each set of coefficients."""
    terms: int
    """A measure of the work."""


def components(twojmax: int) -> list[tuple[int, int, int]]:
    """In the order of LAMMPS's coefficients."""
    return [
        (a, b, j)
        for a in range(twojmax + 1)
        for b in range(a + 1)
        for j in range(a - b, min(twojmax, a + b) + 1, 2)
        if j >= a
    ]


def tables(twojmax: int, coefficients: Reals) -> Tables:
    """`coefficients` has rows with one for each of the `components`."""
    elements = [(j, m, n) for j in range(twojmax + 1) for m in range(j + 1) for n in range(j + 1)]
    # An element of the first half also stands for its mirror image.
    counts = np.array(
        [1 + np.sign(_place(j, j - m, j - n) - _place(j, m, n)) for j, m, n in elements]
    )
    scales = np.sqrt([_ways(j, n) / _ways(j, m) for j, m, n in elements])

    keys, values, size = [], [], len(elements)
    for (a, b, j), column in zip(components(twojmax), coefficients.T, strict=True):
        places, weights = _products(a, b, j)
        weights = weights * scales[places[0]] * scales[places[1]] * scales[places[2]]
        for turn in range(3):
            own, *others = np.roll(places, turn, axis=0)
            kept = counts[own] > 0
            keys.append(((np.minimum(*others) * size + np.maximum(*others)) * size + own)[kept])
            values.append(np.multiply.outer(column, (weights * counts[own])[kept]))
    terms, merged = np.unique(np.concatenate(keys), return_inverse=True)
    weights = np.array([np.bincount(merged, row) for row in np.hstack(values)])
    sizes = np.array([np.bincount(merged, np.abs(row)) for row in np.hstack(values)])
    is_kept = (np.abs(weights) > _NOISE * sizes).any(axis=0)
    runs, factors, order = _in_runs(terms[is_kept], size)

    numbers = {key: at for at, key in enumerate(moments.keys(twojmax))}
    entries = [
        (turn, 2 * at + part, numbers[key], weight)
        for at, element in enumerate(elements)
        for turn, (part, key, weight) in enumerate(_in_moments(*element))
    ]
    entries.sort()  # So that no entry waits for the one before.
    back = [(b, a, w * (-1) ** a) for _, a, b, w in entries if counts[a // 2]]
    return Tables(
        np.array([p >= 0 == q for _, p, q in numbers], float),
        _linear([each[1:] for each in entries]),
        _linear(back),
        runs,
        factors,
        np.ascontiguousarray(weights[:, is_kept][:, order]),
        len(terms),
    )


def _in_moments(j: int, m: int, n: int) -> list[tuple[int, moments.Key, float]]:
    """The terms of an element's real part, 0, and of its imaginary part, 1.

    Its row is the polynomial (a - b* X)^(j - m) (b + a* X)^m.
    """
    p, q, polynomial = j - m - n, m - n, np.zeros(1)
    for s in range(max(n - m, 0), min(n, j - m) + 1):
        term = np.array([(-1.0) ** s * math.comb(j - m, s) * math.comb(m, n - s)])
        for half in [0.5] * min(j - m - s, n - s) + [-0.5] * min(s, q + s):  # |a|^2 and |b|^2
            term = np.convolve(term, [0.5, half])
        polynomial = polynomial + term
    signs, (p, q) = np.sign([p, q]).tolist(), (abs(p), abs(q))
    parts = [
        (0, p, q, 1),
        (1, -p, q, signs[0]),
        (0, -p, -q, -math.prod(signs)),
        (1, p, -q, signs[1]),
    ]
    return [
        (part, (k, one, other), sign * weight)
        for k, weight in enumerate(polynomial.tolist())
        for part, one, other, sign in parts
        if sign * weight
    ]


def _linear(entries: list[tuple[int, int, float]]) -> Linear:
    return Linear(_flat([each[:2] for each in entries]) * WIDTH, np.array([e[2] for e in entries]))


def _in_runs(terms: Any, size: int) -> tuple[Indices, Indices, list[int]]:
    """Several slopes have the same product, which is then computed once. Also gives the order."""
    (pairs, owns), grouped = np.divmod(terms, size), collections.defaultdict(list)
    starts, owns = np.flatnonzero(np.diff(pairs, prepend=-1, append=-1)).tolist(), owns.tolist()
    for start, end in itertools.pairwise(starts):
        for first in range(start, end, OUTPUTS):
            grouped[(*owns[first : min(first + OUTPUTS, end)],)].append(first)
    runs, firsts, order = [], [], []
    for targets in sorted(grouped, key=len):
        firsts += grouped[targets]
        order += [first + n for first in grouped[targets] for n in range(len(targets))]
        places = [2 * WIDTH * each for each in targets] + [0] * (OUTPUTS - len(targets))
        runs.append([2 * len(firsts), len(targets), *places])
    return _flat(runs), _flat(np.transpose(np.divmod(pairs[firsts], size))) * 2 * WIDTH, order


def _flat(numbers: Any) -> Indices:
    return np.array(numbers, np.int32).ravel()


def _place(j: int, row: Any, column: Any) -> Any:
    return j * (j + 1) * (2 * j + 1) // 6 + row * (j + 1) + column


def _ways(j: int, m: int) -> int:
    return factorial(m) * factorial(j - m)


def _products(a: int, b: int, j: int) -> tuple[Any, Reals]:
    """One component's terms: the places of their three elements, and their weights."""
    couples = [
        (m, n, total, (-1) ** total * clebsch_gordan(a, b, j, m, n))
        for m, n in itertools.product(range(a + 1), range(b + 1))
        if 0 <= (total := m + n - (a + b - j) // 2) <= j
    ]
    ones, others, totals, weights = map(np.array, zip(*couples, strict=True))
    places = [
        _place(size, at[:, None], at) for size, at in ((a, ones), (b, others), (j, j - totals))
    ]
    return np.reshape(places, (3, -1)), np.multiply.outer(weights, weights).ravel()


def clebsch_gordan(a: int, b: int, j: int, m: int, n: int) -> float:
    """Racah's formula, for twice the spins, and projections that are counted from the lowest."""
    lost = (a + b - j) // 2
    series = sum(
        Fraction((-1) ** k, math.prod(map(factorial, parts)))
        for k in range(lost + 1)
        if min(parts := (k, lost - k, a - m - k, n - k, m - lost + k, b - n - lost + k)) >= 0
    )
    triangle = Fraction(_ways(a, lost) * factorial(b - lost), factorial(a + b - lost + 1))
    square = (j + 1) * triangle * _ways(a, m) * _ways(b, n) * _ways(j, m + n - lost)
    return math.copysign(math.sqrt(square * series * series), series)
