"""Adds up what the workers and the domains have found for each atom. All these sums are exact."""

import numpy as np

from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.kernels import exact_sums, simd
from lockstep.apps.kernels.kernel import (
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.forces.loads import LIMIT
from lockstep.apps.md.timestep.chunks import AHEAD, BLOCK
from lockstep.apps.md.timestep.crew import Indices2, Longs, Out3
from lockstep.apps.md.timestep.layout import FORCE

_AXES = tuple(TENSOR.values())
_GRAINS = 2.0**57  # In a unit of length. Products with rounded forces then fit the last limb.


@inlined
def pack(parts: Out3, touchers: Longs, routes: IndicesIn, first: int, end: int, outbox: Out2) -> None:
    """This domain's totals for some entries of the `routes`."""
    outbox[first:end] = 0.0
    _add_rows(parts, touchers, routes[first:end], None, outbox[first:end], outbox.shape[1])


@inlined
def collect(
    parts: Out3,
    touchers: Longs,
    routes: IndicesIn,
    spans: Indices2,
    first: int,
    end: int,
    totals: Out2,
) -> None:
    """This domain's totals for a tile's blocks, with its `own_spans`."""
    width = totals.shape[1]
    for block in range(-(-first // BLOCK), -(-end // BLOCK)):
        for at in range(block * BLOCK * width, (block + 1) * BLOCK * width, simd.DOUBLES):
            total, workers = simd.doubles(0.0), touchers[unsigned(block)]
            while workers:
                place = simd.lowest_bit(workers) * totals.size + at
                simd.prefetch(parts, place + AHEAD)
                total, workers = total + simd.load(parts, place), workers & workers - 1
            simd.store(totals, at, total)
    for span in range(len(spans)):
        low, high, twin = spans[span, 0], spans[span, 1], spans[span, 2]
        if twin:
            twins = routes[twin : twin + high - low]
            _add_rows(parts, touchers, twins, routes[low:high], totals, width)


@inlined
def add_received(routes: IndicesIn, spans: Indices2, inbox: In2, totals: Out2) -> None:
    for span in range(len(spans)):
        low, high = spans[span, 0], spans[span, 1]
        if spans[span, 2]:
            continue
        if inbox.shape[1] == FORCES:
            _add_received(inbox[low:high], routes[low:high], totals, FORCES)
        else:
            _add_received(inbox[low:high], routes[low:high], totals, inbox.shape[1])


@inlined
def own_spans(
    routes: IndicesIn, spans: Indices2, mirrored: int, first: int, end: int, out: Indices2
) -> int:
    """The parts of the overlaps that have a worker's rows. Returns how many there are.

    From the entry `mirrored` on, the domain overlaps its own images. The third column then says
    where the same atoms' other copies begin, which is in the opposite overlap.
    """
    count = images = 0
    for span in range(len(spans)):
        start, stop, twin = spans[span, 0], spans[span, 1], 0
        low, high = _search(routes, start, stop, first), _search(routes, start, stop, end)
        if start > mirrored:
            images += 1
            twin = spans[len(spans) - images, 0] + low - start
        out[count, 0], out[count, 1], out[count, 2] = low, high, twin
        count += low < high
    return count


@Kernel
def virial(points: In2, parts: In2, blocks: IndicesIn, columns: int, scale: float) -> Reals:
    """A tile's share of the first components of the tensor times `scale`, as `exact_sums`.

    Each term's forces add up to zero, so it does not matter which images the points are.
    """
    size = exact_sums.LIMBS * simd.DOUBLES
    table, limbs = np.zeros((6, BLOCK)), np.zeros(columns * size)
    for block in blocks:
        first = block * BLOCK
        count = min(BLOCK, len(points) - first)
        for row in range(BLOCK):
            i = unsigned(first + min(row, count - 1))
            for axis in range(3):
                table[axis, row] = points[i, axis]
                table[3 + axis, row] = parts[i, axis] * scale if row < count else 0.0
        for column in range(columns):
            along, pushed = _AXES[column]
            for at in range(0, BLOCK, simd.DOUBLES):
                x = simd.floor(simd.load_at(table, along, at) * _GRAINS) * (1 / _GRAINS)
                exact_sums.add_product(limbs, column * size, x, simd.load_at(table, 3 + pushed, at))
    sums = np.zeros((exact_sums.LIMBS, len(_AXES)))
    for at in range(len(limbs)):
        sums[at % size // simd.DOUBLES, at // size] += limbs[at]
    exact_sums.carry(sums)
    return sums


@Kernel
def count_beyond(totals: In2, bound: float) -> float:
    """The components of forces that are larger, and the overloads. NaN if a force is not finite."""
    count = finite = 0
    for i in range(len(totals)):
        load = totals[i, unsigned(totals.shape[1] - 1)]
        count += (load > LIMIT) & (load < np.inf)
        for axis in range(FORCE):
            count += bound < abs(totals[i, axis])
            finite += abs(totals[i, axis]) < np.inf
    return float(count) if finite == FORCE * len(totals) else np.nan


@inlined
def _search(routes: Indices, low: int, high: int, row: int) -> int:
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high + 0) if routes[middle] < row else (low + 0, middle)
    return low


@inlined
def _add_received(received: Reals, rows: Indices, totals: Reals, width: int) -> None:
    for at in range(len(rows)):
        simd.prefetch(received, at * width + AHEAD)
        if width == FORCES:
            simd.add_four(totals, signed(rows[at]) * width, received, at * width)
        else:
            for column in range(width):
                totals[unsigned(rows[at]), column] += received[at, column]


@inlined
def _add_rows(
    parts: Reals,
    touchers: Longs,
    rows: Indices,
    to: Indices | None,
    out: Reals,
    width: int,
) -> None:
    """The usual widths get loops of their own."""
    if width == FORCES:
        _add_columns(parts, touchers, rows, to, out, FORCES)
    elif width == 1:
        _add_columns(parts, touchers, rows, to, out, 1)
    else:
        _add_columns(parts, touchers, rows, to, out, width)


@inlined
def _add_columns(
    parts: Reals,
    touchers: Longs,
    rows: Indices,
    to: Indices | None,
    out: Reals,
    width: int,
) -> None:
    for at in range(len(rows)):
        row, target = unsigned(rows[at]), unsigned(at if to is None else to[at])
        workers = touchers[row // unsigned(BLOCK)]
        while workers:
            worker, workers = unsigned(simd.lowest_bit(workers)), workers & workers - 1
            place = (signed(worker) * parts.shape[1] + signed(row)) * width
            simd.prefetch(parts, place + AHEAD)
            if width == FORCES:
                simd.add_four(out, signed(target) * width, parts, place)
            else:
                for column in range(width):
                    out[target, column] += parts[worker, row, column]
