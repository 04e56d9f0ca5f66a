"""Fixed cells, for potentials whose own sums are not exact.

Such a potential gets the atoms that are now in one cell, and the points around those, each in the
order of their ids. That is the same call in whichever domain, so its results need only be rounded.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    also_compiled,
    load_all,
    unsigned,
)
from lockstep.apps.md.forces import loads
from lockstep.apps.md.forces.neighbours import WIDTH
from lockstep.apps.md.timestep.layout import ID, TYPE

ORIGIN, LENGTH, COUNT, IS_PERIODIC = range(4)
"""The rows of `Grid.frame`, which has a column for each axis."""


class Grid(NamedTuple):
    frame: Reals
    """Where the cells lie among the atoms' positions, which a barostat does not scale."""
    reach: float
    """How far ghosts may be from a cell's atoms."""
    shift: Reals
    """From a point to its position as users know it."""
    box: Reals
    """The low and the high corner, as users know them."""

    def rows_of(self, cell: int, others: Indices, points: Reals, atoms: Reals) -> Any:
        """Among `others`: the cell's atoms and then their ghosts, and how many the first are."""
        return _rows_of(cell, others, points, atoms, self.frame, self.reach)


def add(out: Reals, rows: Indices, column: int, values: Any, rounder: float) -> None:
    """Rounds the values of the first few `rows`, and adds them from a `column` on, with `loads`."""
    _add(out, rows, column, np.ascontiguousarray(values, float).reshape(len(values), -1), rounder)


def load() -> None:
    load_all(_rows_of, take_apart, _add)


@also_compiled
def span(frame: Reals, cell: int, axis: int) -> tuple[float, float]:
    """Along an open axis, the outermost cells have no end."""
    for later in range(axis + 1, 3):
        cell //= int(frame[COUNT, later])
    origin, length, count = frame[ORIGIN, axis], frame[LENGTH, axis], frame[COUNT, axis]
    place, is_open = cell % int(count), not frame[IS_PERIODIC, axis]
    low = -np.inf if is_open and place == 0 else origin + place / count * length
    return low, np.inf if is_open and place + 1 == count else origin + (place + 1) / count * length


@Kernel
def _rows_of(
    cell: int, others: IndicesIn, points: In2, atoms: In2, frame: In2, reach: float
) -> tuple[Indices, int]:
    rows, rest = np.empty(len(others), np.int32), np.empty(len(others), np.int32)
    spans = span(frame, cell, 0), span(frame, cell, 1), span(frame, cell, 2)
    owned = left = 0
    for row in others:
        inside = is_real = row < len(points) - WIDTH
        for axis in range(3 * is_real):
            x = atoms[unsigned(row), axis]
            inside &= (spans[axis][0] <= x) & (x < spans[axis][1])
        rows[owned] = rest[left] = row
        owned, left = owned + inside, left + (is_real > inside)
    low, high, count = np.full(3, np.inf), np.full(3, -np.inf), owned
    for row in rows[:owned]:
        for axis in range(3):
            x = points[unsigned(row), axis]
            low[axis], high[axis] = min(low[axis], x), max(high[axis], x)
    for row in rest[:left]:
        square = 0.0
        for axis in range(3):
            x = points[unsigned(row), axis]
            square += max(low[axis] - x, x - high[axis], 0.0) ** 2
        rows[count] = row
        count += square <= reach * reach
    return rows[:count], owned


@Kernel
def take_apart(
    points: In2, atoms: In2, rows: IndicesIn, shift: In1
) -> tuple[Reals, Indices, NDArray[np.int64]]:
    """Positions, types and ids. They are always of one kind, so Numba compiles a potential once."""
    positions, types = np.empty((len(rows), 3)), np.empty(len(rows), np.int32)
    ids = np.empty(len(rows), np.int64)
    for i in range(len(rows)):
        row = unsigned(rows[i])
        for axis in range(3):
            positions[i, axis] = points[row, axis] + shift[axis]
        types[i], ids[i] = points[row, TYPE] + 1, atoms[row, ID]
    return positions, types, ids


@Kernel
def _add(out: Out2, rows: IndicesIn, first: int, values: In2, rounder: float) -> None:
    for i in range(len(values)):
        row, size = unsigned(rows[i]), 0.0
        for column in range(values.shape[1]):
            out[row, unsigned(first + column)] += values[i, column] + rounder - rounder
            size = max(size, abs(values[i, column]))
        out[row, unsigned(out.shape[1] - 1)] += loads.of_term(size, rounder)
