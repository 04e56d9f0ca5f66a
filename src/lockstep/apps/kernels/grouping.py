"""Finds equal keys in linear time, in an order that depends on nothing but the keys."""

from typing import Annotated

import numpy as np
from numba import types
from numpy.typing import NDArray

from lockstep.apps.kernels.kernel import In2, Indices, IndicesIn, Kernel, Reals, load_all, unsigned

Keys = Annotated[NDArray[np.int64], types.Array(types.int64, 1, "C", readonly=True)]

_SCRAMBLE = np.uint64(0x9E3779B97F4A7C15)


@Kernel
def number(keys: Keys) -> tuple[Indices, int]:
    """Numbers the distinct keys from 0 as they first appear. Returns each key's, and the count."""
    bits = 1
    while 1 << bits < 2 * len(keys):
        bits += 1
    firsts, numbers, count = np.full(1 << bits, -1, np.int32), np.empty(len(keys), np.int32), 0
    for i in range(len(keys)):
        slot = unsigned(keys[i]) * _SCRAMBLE >> unsigned(64 - bits)
        while firsts[slot] >= 0 and keys[unsigned(firsts[slot])] != keys[i]:
            slot = slot + unsigned(1) & unsigned(len(firsts) - 1)
        if firsts[slot] < 0:
            firsts[slot], numbers[i], count = i, count, count + 1
        else:
            numbers[i] = numbers[unsigned(firsts[slot])]
    return numbers, count


@Kernel
def add_up(rows: In2, first: int, numbers: IndicesIn, count: int) -> Reals:
    """Sums the rows of each number, from the column `first` on."""
    totals = np.zeros((count, rows.shape[1] - first))
    for i in range(len(rows)):
        for column in range(totals.shape[1]):
            totals[unsigned(numbers[i]), column] += rows[i, unsigned(first + column)]
    return totals


def load() -> None:
    load_all(number, add_up)
