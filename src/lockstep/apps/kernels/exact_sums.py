"""Sums over atoms that do not depend on their order, or on how domains share the atoms.

Each term is cut into *limbs*: multiples of ever finer powers of two, each with so few bits that a
hundred million add up without rounding. An array of sums has a row for each limb, and such arrays
add up exactly too. Only `total` rounds.
"""

import math
from fractions import Fraction
from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In1, In2, Kernel, Out1, Reals, inlined

_ROUNDERS = tuple(1.5 * 2.0 ** (48 - 26 * limb) for limb in range(5))
LIMBS = len(_ROUNDERS)
ENERGY_LIMBS = 3
"""So many resolve an atom's energy to 1e-17."""
_HIGHER_ROUNDERS = tuple(1.5 * 2.0 ** (48 + 26 * limb) for limb in range(1, 13))
WIDE_LIMBS = LIMBS + len(_HIGHER_ROUNDERS)
"""So many hold sums up to 1e108, where `LIMBS` end at 1e14."""
_USUAL_MAX = 2.0**22


@inlined
def add(sums: Reals, column: int, term: float) -> None:
    for limb in range(ENERGY_LIMBS):
        part = term + _ROUNDERS[limb] - _ROUNDERS[limb]
        sums[limb, column] += part
        term -= part


@inlined
def add_finely(sums: Reals, column: int, term: float) -> None:
    for limb in range(LIMBS):
        part = term + _ROUNDERS[limb] - _ROUNDERS[limb]
        sums[limb, column] += part
        term -= part


@inlined
def add_widely(sums: Reals, column: int, term: float) -> None:
    """The higher limbs follow the usual ones."""
    if abs(term) > _USUAL_MAX:
        for limb in range(WIDE_LIMBS - LIMBS - 1, -1, -1):
            part = term + _HIGHER_ROUNDERS[limb] - _HIGHER_ROUNDERS[limb]
            sums[LIMBS + limb, column] += part
            term -= part
    add_finely(sums, column, term)


@inlined
def add_product(limbs: Reals, at: int, one: Any, other: Any) -> None:
    """For lanes, without rounding their product. `limbs` has a vector for each from `at` on."""
    high = one * other
    low = simd.fma(one, other, simd.negative(high))
    for limb in range(LIMBS):
        a, b = high + _ROUNDERS[limb] - _ROUNDERS[limb], low + _ROUNDERS[limb] - _ROUNDERS[limb]
        place = at + limb * simd.DOUBLES
        simd.store(limbs, place, simd.load(limbs, place) + (a + b))
        high, low = high - a, low - b


@Kernel
def of_columns(terms: In2) -> Reals:
    sums = np.zeros((LIMBS, terms.shape[1]))
    for row in range(len(terms)):
        for column in range(terms.shape[1]):
            add_finely(sums, column, terms[row, column])
    return sums


@Kernel
def round_into(sums: In1, totals: Out1) -> None:
    """As `total` for flat sums, and faster. It can be one digit off, but always in the same way."""
    width, limbs = len(totals), np.empty(LIMBS)
    for column in range(width):
        carry = 0.0
        for limb in range(LIMBS - 1, 0, -1):  # Equal totals then have equal limbs.
            part, grain = sums[limb * width + column] + carry, _ROUNDERS[limb - 1] / 1.5 / 2.0**52
            carry = np.floor(part / grain) * grain
            limbs[limb] = part - carry
        totals[column] = sums[column] + carry
        for limb in range(1, LIMBS):
            totals[column] += limbs[limb]


def total(sums: Reals) -> Reals:
    return np.array([*map(math.fsum, sums.T.tolist())])


def as_fraction(terms: Reals) -> Fraction | float:
    """For terms of any size. The sum is a float only if it is not finite."""
    if not (is_finite := np.isfinite(terms)).all():
        return float(terms[~is_finite].sum())
    found = Fraction()
    while largest := np.abs(terms).max(initial=0):  # Each turn takes the bits that add up exactly.
        shift = 52 - math.frexp(largest)[1] - len(terms).bit_length()
        high = np.trunc(np.ldexp(terms, shift))
        found, terms = (
            found + int(high.sum()) / Fraction(2) ** shift,
            terms - np.ldexp(high, -shift),
        )
    return found
