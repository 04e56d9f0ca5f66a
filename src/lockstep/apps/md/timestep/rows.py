"""Copies and adds rows of doubles in kernels. A `flat` array has its rows one after another.

Forces and densities get loops of their own, since an inner loop of unknown length takes longer than
their arithmetic.
"""

from lockstep.apps.kernels.kernel import Indices, Reals, inlined, unsigned
from lockstep.apps.md.timestep.layout import FORCE


@inlined
def _gather(flat: Reals, at: int, source: Reals, rows: Indices, width: int) -> None:
    for each in range(len(rows)):
        for column in range(width):
            flat[unsigned(at + each * width + column)] = source[unsigned(rows[each]), column]


@inlined
def gather(flat: Reals, at: int, source: Reals, rows: Indices) -> int:
    """Writes some rows from `at` on, and returns where they end."""
    if source.shape[1] == FORCE:
        _gather(flat, at, source, rows, FORCE)
    elif source.shape[1] == 1:
        _gather(flat, at, source, rows, 1)
    else:
        _gather(flat, at, source, rows, source.shape[1])
    return int(at + len(rows) * source.shape[1])


@inlined
def _scatter(totals: Reals, rows: Indices, flat: Reals, at: int, stride: int, width: int) -> None:
    for each in range(len(rows)):
        for column in range(width):
            totals[unsigned(rows[each]), column] += flat[unsigned(at + each * stride + column)]


@inlined
def scatter(totals: Reals, rows: Indices, flat: Reals, at: int, stride: int) -> None:
    """Adds to some rows the values that lie `stride` apart from `at` on."""
    if totals.shape[1] == FORCE:
        _scatter(totals, rows, flat, at, stride, FORCE)
    elif totals.shape[1] == 1:
        _scatter(totals, rows, flat, at, stride, 1)
    else:
        _scatter(totals, rows, flat, at, stride, totals.shape[1])


@inlined
def copy(target: Reals, to: int, source: Reals, row: int, width: int) -> None:
    for column in range(width):
        target[unsigned(to), column] = source[unsigned(row), column]
