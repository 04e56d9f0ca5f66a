"""Copies a row of doubles in kernels."""

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Reals, inlined, unsigned


@inlined
def copy(target: Reals, to: int, source: Reals, row: int, width: int) -> None:
    whole = width - width % simd.DOUBLES
    for column in range(0, whole, simd.DOUBLES):
        simd.store_at(target, to, column, simd.load_at(source, row, column))
    for column in range(whole, width):
        target[unsigned(to), column] = source[unsigned(row), column]
