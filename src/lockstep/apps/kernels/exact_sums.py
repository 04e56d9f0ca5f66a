"""Sums over atoms that do not depend on their order, or on how domains share the atoms.

Each term is cut into *limbs*: multiples of ever finer powers of two, each with so few bits that a
hundred million add up without rounding. An array of sums has a row for each limb, and such arrays
add up exactly too. Only `total` rounds.
"""

import math
from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, Kernel, Reals, inlined

_ROUNDERS = tuple(1.5 * 2.0 ** (48 - 26 * limb) for limb in range(5))
LIMBS = len(_ROUNDERS)
ENERGY_LIMBS = 3
"""So many resolve an atom's energy to 1e-17."""

_POSITION_ROUNDER = 1.5 * 2.0**14  # Products with rounded forces then fit the last limb.
_TENSOR = ((0, 0), (1, 1), (2, 2), (0, 1), (0, 2), (1, 2))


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


def total(sums: Reals) -> Reals:
    return np.array([*map(math.fsum, sums.T.tolist())])


@Kernel
def virial(points: In2, forces: In2) -> Reals:
    """The tensor. Products are not rounded either, since domains may share the force on a point."""
    count = len(points) - 1
    table, sums = np.zeros((6, count + simd.DOUBLES)), np.zeros((LIMBS, len(_TENSOR)))
    for i in range(count):
        for axis in range(3):
            table[axis, i] = points[i, axis] + _POSITION_ROUNDER - _POSITION_ROUNDER
            table[3 + axis, i] = forces[i, axis]
    for column, (along, pushed) in enumerate(_TENSOR):
        limbs = np.zeros((LIMBS, simd.DOUBLES))
        for at in range(0, count, simd.DOUBLES):
            x, force = simd.load_at(table, along, at), simd.load_at(table, 3 + pushed, at)
            high = x * force
            low = simd.fma(x, force, simd.negative(high))
            for limb in range(LIMBS):
                one, other = (
                    (high + _ROUNDERS[limb]) - _ROUNDERS[limb],
                    (low + _ROUNDERS[limb]) - _ROUNDERS[limb],
                )
                simd.store_at(limbs, limb, 0, simd.load_at(limbs, limb, 0) + (one + other))
                high, low = high - one, low - other
        for limb in range(LIMBS):  # Assigning to a slice would take seconds to compile.
            sums[limb, column] = simd.total(simd.load_at(limbs, limb, 0))
    return sums
