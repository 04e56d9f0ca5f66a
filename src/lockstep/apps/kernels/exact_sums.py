"""Sums over atoms that do not depend on their order, or on how domains share the atoms.

Each term is cut into *limbs*: multiples of ever finer powers of two, each with so few bits that a
hundred million add up without rounding. An array of sums has a row for each limb, and such arrays
add up exactly too: after `carry`, a whole array counts as one term. Only `total` rounds.
"""

import math
from fractions import Fraction
from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In1, In2, Kernel, Out1, Reals, also_compiled, inlined

_ROUNDERS = tuple(1.5 * 2.0 ** (48 - 26 * limb) for limb in range(5))
LIMBS = len(_ROUNDERS)
ENERGY_LIMBS = 3
"""So many resolve an atom's energy to 1e-17."""
_HIGHER_ROUNDERS = tuple(1.5 * 2.0 ** (48 + 26 * limb) for limb in range(1, 13))
WIDE_LIMBS = LIMBS + len(_HIGHER_ROUNDERS)
"""So many hold sums up to 1e108, where `LIMBS` end at 1e14."""
_USUAL_MAX = 2.0**22
_RISING = (*_ROUNDERS[::-1], *_HIGHER_ROUNDERS)


@inlined
def add(sums: Reals, column: int, term: float) -> None:
    for limb in range(ENERGY_LIMBS):
        part = term + _ROUNDERS[limb] - _ROUNDERS[limb]
        sums[limb, column] += part
        term -= part


@inlined
def with_lanes(limbs: tuple[Any, Any, Any], terms: Any) -> tuple[Any, Any, Any]:
    """The same for lanes, with a vector for each limb."""
    high = terms + _ROUNDERS[0] - _ROUNDERS[0]
    middle = terms - high + _ROUNDERS[1] - _ROUNDERS[1]
    low = terms - high - middle + _ROUNDERS[2] - _ROUNDERS[2]
    return limbs[0] + high, limbs[1] + middle, limbs[2] + low


@inlined
def load_lanes(table: Reals, row: int) -> tuple[Any, Any, Any]:
    high, middle = simd.load_at(table, row, 0), simd.load_at(table, row, simd.DOUBLES)
    return high, middle, simd.load_at(table, row, 2 * simd.DOUBLES)


@inlined
def store_lanes(table: Reals, row: int, limbs: tuple[Any, Any, Any]) -> None:
    for limb in range(ENERGY_LIMBS):
        simd.store_at(table, row, limb * simd.DOUBLES, limbs[limb])


@inlined
def add_finely(sums: Reals, column: int, term: float) -> None:
    for limb in range(LIMBS):
        part = term + _ROUNDERS[limb] - _ROUNDERS[limb]
        sums[limb, column] += part
        term -= part


@inlined
def add_excess(sums: Reals, column: int, term: float) -> float:
    """To the higher limbs, which follow the usual ones. Returns what is left for those."""
    if abs(term) > _USUAL_MAX:
        for limb in range(WIDE_LIMBS - LIMBS - 1, -1, -1):
            part = term + _HIGHER_ROUNDERS[limb] - _HIGHER_ROUNDERS[limb]
            sums[LIMBS + limb, column] += part
            term -= part
    return term


@inlined
def add_widely(sums: Reals, column: int, term: float) -> None:
    add_finely(sums, column, add_excess(sums, column, term))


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


@inlined
def carry(sums: Reals) -> None:
    """Moves what each of `LIMBS` or `WIDE_LIMBS` has gathered into the next higher one."""
    low = LIMBS - 1
    for rank in range(1, len(sums)):
        high = LIMBS - 1 - rank if rank < LIMBS else rank
        for column in range(sums.shape[1]):
            if abs(sums[low, column]) < np.inf:
                part = sums[low, column] + _RISING[rank] - _RISING[rank]
                sums[low, column] -= part
                sums[high, column] += part
        low = high


@Kernel
def of_columns(terms: In2) -> Reals:
    sums = np.zeros((WIDE_LIMBS, terms.shape[1]))
    for row in range(len(terms)):
        for column in range(terms.shape[1]):
            add_widely(sums, column, terms[row, column])
    carry(sums)
    return sums


@also_compiled
def compiled_round_into(sums: In1, totals: Out1) -> None:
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


round_into = Kernel(compiled_round_into)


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
