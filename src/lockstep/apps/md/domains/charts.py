"""What a task knows of space: the box, its own part of it, and the parts that it sends to.

A chart is a table. Its rows from `OWN` on are boxes: a low corner, a high corner and a number.
A box *holds* the atoms whose anchors lie in it or in its margins, in any periodic image.
Along an open axis, all rows but `FRAME` take the box to be periodic and far wider than the atoms.
"""

from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, Indices, Kernel, Reals, inlined, signed, unsigned

ORIGIN, LENGTHS, FRAME, OWN, PARTNERS = range(5)
HIGH, NUMBER, BOX = 3, 6, 7

# Further columns of the row `LENGTHS`.
BELOW, ABOVE, PLACE = 3, 4, 5
SKIN = 6  # After the corners in the row `FRAME`.

_NOWHERE = np.empty((0, 3))
_LANES = simd.DOUBLES


class Margins(NamedTuple):
    """How far beyond its low and its high faces a box holds atoms."""

    below: float = 0.0
    above: float = 0.0

    @classmethod
    def of(cls, reach: float, is_pairwise: bool) -> "Margins":
        reach *= 1 + 1e-9  # Rounding must never hide a pair.
        return cls(0.0 if is_pairwise else reach, reach)


class Routes(NamedTuple):
    """Box `n` of a chart's partners gets the rows `rows[starts[n] : starts[n + 1]]`."""

    starts: Indices
    rows: Indices


def head_of(corners: Any, periods: Any, frame: Any) -> Reals:
    """The rows that all charts of a step share."""
    return np.array([corners, [*periods, 0, 0, 0, 0], frame], float)


def chart_of(head: Reals, margins: Margins, own: Reals, partners: Reals) -> bytes:
    """`partners` are in the order of their numbers. Bytes make a task's cheapest argument."""
    head = head.copy()
    head[LENGTHS, BELOW : PLACE + 1] = *margins, np.searchsorted(partners[:, NUMBER], own[NUMBER])
    return head.tobytes() + own.tobytes() + partners.tobytes()


def read(chart: bytes) -> Reals:
    return np.frombuffer(chart).reshape(-1, BOX)


def held_here(atoms: Reals, column: int, chart: Reals) -> Indices:
    """The rows that the chart's own box holds, by the positions from `column` on."""
    return _select(atoms, column, _NOWHERE, chart, OWN, PARTNERS, False)[1]


def routes(atoms: Reals, column: int, chart: Reals, overlapping: bool = False) -> Routes:
    """The rows that each partner holds. Only `overlapping` partners reach deep into the own box."""
    return Routes(*_select(atoms, column, _NOWHERE, chart, PARTNERS, len(chart), not overlapping))


def new_routes(now: Reals, before: Reals, chart: Reals) -> Routes:
    """The rows that each partner holds at their present positions, and did not at their earlier."""
    return Routes(*_select(now, 0, before, chart, PARTNERS, len(chart), True))


def load() -> None:
    _select.load()


@inlined
def owns(chart: Reals, atoms: Reals, i: int, column: int) -> bool:
    inside = True
    for axis in range(3):
        x = atoms[unsigned(i), unsigned(column + axis)]
        inside &= (chart[OWN, axis] <= x) & (x < chart[OWN, HIGH + axis])
    return inside


@inlined
def _held(table: Reals, first: int, at: int, chart: Reals, box: int) -> int:
    """A bit for each of eight positions. Every domain must get the same answer, to the last bit."""
    bits = -1
    for axis in range(3):
        x, length = simd.load_at(table, first + axis, at), chart[LENGTHS, axis]
        start = chart[box, axis] - chart[LENGTHS, BELOW]
        end = chart[box, HIGH + axis] + chart[LENGTHS, ABOVE]
        inside = ~simd.less_bits(x, start) & simd.less_bits(x, end)
        bits &= inside | simd.less_bits(x + length, end) | ~simd.less_bits(x, start + length)
    return bits


@Kernel
def _select(
    atoms: In2, column: int, before: In2, chart: In2, first: int, end: int, skips_core: bool
) -> tuple[Indices, Indices]:
    table, rows = np.zeros((6, len(atoms) + _LANES)), np.empty(len(atoms) + 1, np.int32)
    below, above, count = chart[LENGTHS, BELOW] * 1.001, chart[LENGTHS, ABOVE] * 1.001, 0
    for i in range(len(atoms)):
        is_deep = skips_core
        for axis in range(3):
            table[axis, unsigned(count)] = x = atoms[i, unsigned(column + axis)]
            is_deep &= (chart[OWN, axis] + above < x) & (x < chart[OWN, HIGH + axis] - below)
            if len(before):
                table[3 + axis, unsigned(count)] = before[i, axis]
        rows[unsigned(count)] = i
        count += not is_deep
    starts, found = np.zeros(end - first + 1, np.int32), np.empty(4 * count + _LANES, np.int32)
    for box in range(first, end):
        size = signed(starts[box - first])
        if size + count + _LANES > len(found):
            found = np.concatenate((found, found))
        for at in range(0, count, _LANES):
            bits = _held(table, 0, at, chart, box) & (1 << min(count - at, _LANES)) - 1
            if len(before):
                bits &= ~_held(table, 3, at, chart, box)
            size = simd.append_bits(found, size, bits, at)
        starts[box - first + 1] = size
    for at in range(starts[-1]):
        found[at] = rows[unsigned(found[at])]
    return starts, found[: starts[-1]]
