"""The tables that turn a linear SNAP energy into a cubic polynomial.

SNAP (Thompson et al., J. Comput. Phys. 285, 316) sums each neighbour's Wigner matrices, of sizes 1
to `twojmax` + 1, and its energy is a sum of products of three of their elements. Here each element
is scaled so that a row is the row before it times a linear polynomial, with no roots in between.
All matrices lie in one list, row by row. The second half of each mirrors the first.
"""

import itertools
import math
from fractions import Fraction
from math import factorial
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Indices, Reals


class Tables(NamedTuple):
    rows: Indices
    """For each row of the first halves: its place, its parent's, its size, and 1 in the middle.

    Then for itself and its parent, 1 if no later row comes from that one.
    """
    mirrors: Indices
    """For each later element: its place, that of its conjugate, and the sign between them."""
    diagonal: Indices
    used: Indices
    """The elements of the `rows`, and the first of all."""
    starts: Indices
    """For each element, where the terms of the energy's slope with it begin."""
    factors: Indices
    """The two elements in each term."""
    weights: Reals
    """Of each term, for each set of coefficients."""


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
    rows = [
        (_place(j, m, 0), _place(j - 1, m - (2 * m == j), 0), j + 1, 2 * m == j)
        for j, m, n in elements[1:]
        if not n and 2 * m <= j
    ]
    latest = {parent: at for at, (_, parent, *_) in enumerate(rows)}
    ends = [(row[0] not in latest, latest[row[1]] == at) for at, row in enumerate(rows)]
    mirrors = [(_place(j, m, n), _place(j, j - m, j - n), (-1) ** (m + n)) for j, m, n in elements]
    diagonal = [_place(j, m, n) for j, m, n in elements if m == n]
    # An element of the first half also stands for its mirror image.
    counts = np.array([1 + np.sign(image - place) for place, image, _ in mirrors])
    scales = np.sqrt([_ways(j, n) / _ways(j, m) for j, m, n in elements])

    keys, values, size = [], [], len(elements)
    for (a, b, j), column in zip(components(twojmax), coefficients.T, strict=True):
        places, weights = _products(a, b, j)
        weights = weights * scales[places[0]] * scales[places[1]] * scales[places[2]]
        for turn in range(3):
            own, *others = np.roll(places, turn, axis=0)
            kept = counts[own] > 0
            keys.append(((own * size + np.minimum(*others)) * size + np.maximum(*others))[kept])
            values.append(np.multiply.outer(column, (weights * counts[own])[kept]))
    terms, merged = np.unique(np.concatenate(keys), return_inverse=True)
    weights = np.array([np.bincount(merged, each) for each in np.hstack(values)])
    own, *factors = np.unravel_index(terms, (size,) * 3)
    return Tables(
        _flat(np.hstack([rows, ends])),
        _flat([each for each in mirrors if each[0] > each[1]]),
        _flat(diagonal),
        _flat(np.flatnonzero(np.array([2 * m <= j for j, m, _ in elements]))),
        _flat(np.searchsorted(own, np.arange(size + 1))),
        _flat(np.transpose(factors)),
        weights,
    )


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
