"""The real harmonics of the kernels, and how the formats' angular functions are made of them.

The harmonic (l, m) of a direction is q(l, |m|) times the real part of (x + iy)^m, or for a negative
m the imaginary part of (x + iy)^-m. Here q is the |m|-th derivative of Legendre's polynomial in
z, over (2 l - 1)!!. So the slope of q(l, m) is q(l, m + 1), and q(l, l) is 1. Nothing here depends
on a mathematical library's rounding.
"""

import collections
import functools
import itertools
import math
from fractions import Fraction

from lockstep.apps.md.forces.vectorised import bispectrum


def step(degree: int) -> float:
    """q(l, m) is q(l - 1, m - 1), plus this times q(l - 2, m).

    And l q(l, 0) is z q(l - 1, 0), less l - 1 times this times q(l - 2, 0).
    """
    return 1 / ((2 * degree - 1) * (2 * degree - 3))


@functools.cache
def of_complex(degree: int, m: int) -> list[tuple[int, complex]]:
    """The orders and weights that make the usual complex harmonic, with a mean square of 1."""
    f, size = math.factorial, abs(m)
    lead = f(2 * degree) / (2**degree * f(degree))
    norm = math.sqrt((2 * degree + 1) * f(degree - size) / f(degree + size)) * lead
    norm *= -1 if m > 0 and m % 2 else 1
    return [(size, norm), (-size, norm * (1j if m > 0 else -1j))][: 1 + (m != 0)]


@functools.cache
def of_powers(x: int, y: int, z: int) -> dict[tuple[int, int], float]:
    """The weights of the harmonics that make a product of powers of a direction's components."""
    # With w = x + iy: x = (w + w*) / 2, y = (w - w*) / 2i, and w w* = 1 - z^2.
    in_z: dict[int, dict[int, Fraction]] = collections.defaultdict(
        lambda: collections.defaultdict(Fraction)
    )
    for a, b in itertools.product(range(x + 1), range(y + 1)):
        m, pairs = x + y - 2 * (a + b), a + b
        if m > 0 or (m == 0 and y % 2 == 0):
            weight = Fraction(math.comb(x, a) * math.comb(y, b) * (1 + (m > 0)), 2 ** (x + y))
            for k in range(pairs + 1):
                sign = (-1) ** (b + y // 2 + k)
                in_z[-m if y % 2 else m][z + 2 * k] += sign * math.comb(pairs, k) * weight
    weights = {}
    for m, left in in_z.items():
        for power in range(max(left), -1, -1):
            if weight := left[power]:
                weights[power + abs(m), m] = float(weight * math.factorial(power))
                for k, each in enumerate(_monic(power + abs(m), abs(m))):
                    left[k] -= weight * each
    return weights


@functools.cache
def _monic(degree: int, m: int) -> list[Fraction]:
    """The coefficients of (l - m)! q(l, m), from the constant on."""
    if degree <= m:
        return [Fraction(1)] * (degree == m)
    share = Fraction((degree - 1) ** 2 - m * m, (2 * degree - 1) * (2 * degree - 3))
    zero, before, earlier = Fraction(), _monic(degree - 1, m), _monic(degree - 2, m)
    both = itertools.zip_longest([zero, *before], earlier, fillvalue=zero)
    return [a - share * b for a, b in both]


@functools.cache
def clebsch_gordan(one: int, other: int, degree: int, m: int, n: int) -> float:
    """The weight of two harmonics, of the orders m and n, in one of that degree."""
    if not abs(one - other) <= degree <= one + other or abs(m + n) > degree:
        return 0.0
    return bispectrum.clebsch_gordan(2 * one, 2 * other, 2 * degree, one + m, other + n)
