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
    unsigned,
)
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.forces.loads import LIMIT
from lockstep.apps.md.timestep.chunks import BLOCK
from lockstep.apps.md.timestep.crew import Indices2, Longs, Longs2, Out3
from lockstep.apps.md.timestep.layout import FORCE

_AXES = tuple(TENSOR.values())
_GRAINS = 2.0**57  # In a unit of length. Products with rounded forces then fit the last limb.


@inlined
def pack(
    parts: Out3, stamps: Longs2, stamp: int, routes: IndicesIn, first: int, end: int, outbox: Out2
) -> None:
    """This domain's totals for some entries of the `routes`."""
    outbox[first:end] = 0.0
    _add_rows(parts, stamps, stamp, routes[first:end], None, outbox[first:end], outbox.shape[1])


@inlined
def collect(
    parts: Out3,
    stamps: Longs2,
    stamp: int,
    routes: IndicesIn,
    spans: Indices2,
    inbox: In2,
    first: int,
    end: int,
    totals: Out2,
) -> None:
    """The totals of a worker's blocks, with its `own_spans`."""
    size, width = BLOCK * totals.shape[1], inbox.shape[1]
    for block in range(-(-first // BLOCK), -(-end // BLOCK)):
        touched = _who_touched(stamps, stamp, block)
        for at in range(block * size, (block + 1) * size, simd.DOUBLES):
            total, workers = simd.doubles(0.0), touched
            while workers:
                total = total + simd.load(parts, simd.lowest_bit(workers) * totals.size + at)
                workers &= workers - 1
            simd.store(totals, at, total)
    for span in range(len(spans)):
        low, high, twin = spans[span, 0], spans[span, 1], spans[span, 2]
        rows = routes[low:high]
        if twin:
            _add_rows(parts, stamps, stamp, routes[twin : twin + len(rows)], rows, totals, width)
        elif width == FORCES:
            _add_received(inbox[low:high], rows, totals, FORCES)
        else:
            _add_received(inbox[low:high], rows, totals, width)


@Kernel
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
def virial(points: In2, parts: In2, stamps: Longs, stamp: int, columns: int, scale: float) -> Reals:
    """A worker's share of the first components of the tensor times `scale`, as `exact_sums`.

    Each term's forces add up to zero, so it does not matter which images the points are.
    """
    size = exact_sums.LIMBS * simd.DOUBLES
    table, limbs = np.zeros((6, BLOCK)), np.zeros(columns * size)
    for first in range(0, len(points), BLOCK):
        if stamps[first // BLOCK] != stamp:
            continue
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
def _who_touched(stamps: Longs2, stamp: int, block: int) -> int:
    """A bit for each worker."""
    workers = 0
    for worker in range(len(stamps)):
        workers |= (stamps[worker, unsigned(block)] == stamp) << worker
    return workers


@inlined
def _add_received(received: Reals, rows: Indices, totals: Reals, width: int) -> None:
    for at in range(len(rows)):
        for column in range(width):
            totals[unsigned(rows[at]), column] += received[at, column]


@inlined
def _add_rows(
    parts: Reals,
    stamps: Longs2,
    stamp: int,
    rows: Indices,
    to: Indices | None,
    out: Reals,
    width: int,
) -> None:
    """The usual widths get loops of their own."""
    if width == FORCES:
        _add_columns(parts, stamps, stamp, rows, to, out, FORCES)
    elif width == 1:
        _add_columns(parts, stamps, stamp, rows, to, out, 1)
    else:
        _add_columns(parts, stamps, stamp, rows, to, out, width)


@inlined
def _add_columns(
    parts: Reals,
    stamps: Longs2,
    stamp: int,
    rows: Indices,
    to: Indices | None,
    out: Reals,
    width: int,
) -> None:
    block, touched = -1, 0
    for at in range(len(rows)):
        if rows[at] // BLOCK != block:
            block = rows[at] // BLOCK
            touched = _who_touched(stamps, stamp, block)
        workers, target = touched, unsigned(at if to is None else to[at])
        while workers:
            worker, workers = unsigned(simd.lowest_bit(workers)), workers & workers - 1
            for column in range(width):
                out[target, column] += parts[worker, unsigned(rows[at]), column]
