"""Copies a row of doubles in kernels."""

from lockstep.apps.kernels.kernel import Reals, inlined, unsigned


@inlined
def copy(target: Reals, to: int, source: Reals, row: int, width: int) -> None:
    for column in range(width):
        target[unsigned(to), column] = source[unsigned(row), column]
