"""The loop that serves every model. Each lane holds one atom, as in `vectorised`.

One pass over a batch's bonds adds up its variables. Tables of nodes give the energy and, read
backwards, its fall with each variable. A second pass over the bonds turns those into forces.
"""

import math
from typing import Annotated, Any

import numpy as np
from numba import types as numba_types
from numpy.typing import NDArray

from lockstep.apps.kernels import atomics, simd
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    In3,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    also_compiled,
    called,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces.learned import functions, layout
from lockstep.apps.md.forces.learned.nodes import energy_of
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import WIDTH, get, put
from lockstep.apps.md.timestep.layout import FULL_TALLY, TALLY, TYPE

_Words = Annotated[NDArray[np.int64], numba_types.Array(numba_types.int64, 3, "C", readonly=True)]
_BYTES = 8 * WIDTH


@also_compiled
def _room(count: int) -> Reals:
    """As `lanes.room`, but not cleared, which would take as long as a few atoms."""
    flat = np.empty((count + 1) * WIDTH)
    skipped = -np.int64(flat.ctypes.data) // flat.itemsize % WIDTH
    return flat[skipped : skipped + count * WIDTH]


@inlined
def _list_neighbours(
    firsts: Indices, others: Indices, entry: int, points: Reals, wanted: Reals, lane: int,
    near: Any, counts: Any,
) -> None:  # fmt: skip
    """For the atom whose list starts at `entry`, in the order of their ids.

    Each kind of bond has a list, and is `wanted` with one type and within a squared distance.
    """
    i, kinds, most = firsts[entry], len(wanted), near.shape[2]
    x, y, z = points[i, 0], points[i, 1], points[i, 2]
    while entry < len(firsts) and firsts[unsigned(entry)] == i:
        xs, ys, zs, types = simd.load_rows(points, others, entry * WIDTH)
        apart = xs - x, ys - y, zs - z
        square = lanes.dot(apart, apart)
        for kind in range(unsigned(kinds)):
            bits = simd.equal_bits(types, wanted[kind, 0]) & simd.less_bits(square, wanted[kind, 1])
            at = (signed(kind) * WIDTH + lane) * most
            end = simd.append_chosen(near, at + counts[kind, lane], bits, others, entry * WIDTH)
            counts[kind, lane] = end - at
        entry += 1


@inlined
def _fill_table(table: Indices, filled: int, far: int, near: Any, counts: Any, edges: Any) -> None:
    """As one batch of `lanes.batches`, in which each kind of bond has rows of its own."""
    most = near.shape[2]
    for kind in range(len(counts)):
        rows = 0
        for lane in range(WIDTH):
            rows = max(rows, counts[kind, lane] + 1 & ~1)  # They are added up in twos.
        for lane in range(WIDTH):  # Any real point is far from a spare atom.
            spare = simd.doubles(far + lane if lane < filled else table[0])
            for row in range(counts[kind, lane], rows, WIDTH):
                simd.store_whole(near, (kind * WIDTH + lane) * most + row, spare)
        for row in range(0, rows, WIDTH):
            top = (1 + edges[kind] + row) * WIDTH
            simd.transpose(table, top, near, kind * WIDTH * most + row, most)
        edges[kind + 1] = edges[kind] + rows


@inlined
def _pass(
    is_back: int, codes: Any, edges: Any, kept: Reals, size: int, sums: Reals, weights: Reals
) -> None:
    words = simd.on_stack(6, np.int64)
    for kind in range(len(codes)):
        start, step = signed(kept.ctypes.data), size * _BYTES
        words[0], words[3] = is_back, step
        words[1], words[2] = start + edges[kind] * step, start + edges[kind + 1] * step
        words[4] = signed(sums.ctypes.data) + codes[kind, layout.FIRST_SUM] * _BYTES
        words[5] = signed(weights.ctypes.data) + codes[kind, layout.FIRST_WEIGHT] * 8
        if edges[kind] < edges[kind + 1]:
            atomics.call_with_two(codes[kind, layout.CODE], signed(words.ctypes.data), 0)


@called
def _repulsion(kept: Reals, size: int, edges: Any, bonds: Reals, core: int) -> Any:
    """Its sum, and the bond that lies deepest within its inner cutoff: place, depth and width."""
    total = place = width = simd.doubles(0.0)
    least = simd.doubles(math.inf)
    for kind in range(len(bonds)):
        bond = bonds[kind]
        for j in range(edges[kind] * size, edges[kind + 1] * size, size):
            total = total + functions.repel(kept, j, bond, core)
            above = get(kept, j + lanes.R) - (bond[layout.INNER] - bond[layout.INNER_WIDTH])
            above = simd.if_less(0.0, get(kept, j + lanes.REAL), above, math.inf)
            place = simd.if_less(above, least, j, place)
            width = simd.if_less(above, least, bond[layout.INNER_WIDTH], width)
            least = simd.minimum(above, least)
    return total, place, least, width


@called
def _add_stresses(
    table: Indices, rows: int, kept: Reals, size: int, out: Reals, rounder: float
) -> None:
    """Each of a bond's two atoms gets half of its virial."""
    zero, width = simd.doubles(0.0), out.shape[1]
    for row in range(rows):
        half = 0.5 * get(kept, row * size + lanes.R)
        x, y, z = lanes.scaled(lanes.get_three(kept, row * size + lanes.UNIT), half)
        fx, fy, fz = lanes.get_three(kept, row * size + lanes.FORCE)
        xx, yy = x * fx + rounder - rounder, y * fy + rounder - rounder
        zz, xy = z * fz + rounder - rounder, x * fy + rounder - rounder
        xz, yz = x * fz + rounder - rounder, y * fz + rounder - rounder
        for at in (0, (row + 1) * WIDTH):
            simd.add_to_rows(out, TALLY, width, table, at, 0, 0, xx, yy, zz, xy)
            simd.add_to_rows(out, TALLY + 4, width, table, at, 0, 0, xz, yz, zero, zero)


@inlined
def _batch(
    edges: Any, kept: Reals, size: int, values: Reals, falls: Reals, bonds: Reals, codes: Any,
    element: Reals, span: Indices, nodes: Any, coefficients: Reals,
) -> Any:  # fmt: skip
    """Gives the atoms' grades, or else their energies, and keeps the neighbours' forces."""
    core, zero, is_close = int(element[layout.CORE]), simd.doubles(0.0), False
    for at in range(span[layout.SUMS]):
        put(values, at, simd.doubles(at < layout.ONES))
    for kind in range(len(bonds)):
        first, end = edges[kind] * size, edges[kind + 1] * size
        is_close |= functions.begin_terms(kept, first, end, size, bonds[kind], core)
    _pass(0, codes, edges, kept, size, values, nodes[4])

    repulsion, place, above, width = zero, zero, simd.doubles(math.inf), zero
    if is_close:
        repulsion, place, above, width = _repulsion(kept, size, edges, bonds, core)
    if core == functions.ZBL:
        weight, slope = functions.switch(above, width, width)
        share = 1 - weight
    else:
        limit, width = element[layout.CORE_LIMIT], simd.doubles(element[layout.CORE_WIDTH])
        share, slope = functions.switch(repulsion, simd.doubles(limit), width)
        weight = simd.doubles(1.0)
    factor = element[layout.FACTOR]
    energy = energy_of(values, falls, span, nodes, coefficients, element, share * factor)
    if element[layout.INVARIANTS]:
        return energy
    _pass(1, codes, edges, kept, size, falls, nodes[4])

    by_repulsion, by_nearest = weight + energy * slope, zero
    if core == functions.ZBL:
        by_repulsion, by_nearest = weight, (repulsion - energy) * slope
    for j in range(0, edges[len(bonds)] * size * is_close, size):
        rise = simd.where_less(simd.absolute(place - j), 0.5, by_nearest)
        rise = simd.fma(by_repulsion, get(kept, j + layout.CORE_SLOPE), rise)
        lanes.push(kept, j, lanes.get_three(kept, j + lanes.UNIT), rise * -factor)
    return (energy * share + repulsion * weight + element[layout.CONSTANT]) * factor


@Kernel
def add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    size: int, bonds: In3, codes: _Words, elements: In2, spans: IndicesIn, starts: IndicesIn,
    targets: IndicesIn, ones: IndicesIn, seconds: IndicesIn, weights: In1, coefficients: In2,
) -> None:  # fmt: skip
    kinds, far, atoms, most, count = bonds.shape[1], len(points) - WIDTH, 0, 0, 0
    entries = np.empty(len(firsts), np.int32)
    for entry in range(len(firsts)):
        if entry == 0 or firsts[entry] != firsts[entry - 1]:
            entries[atoms], atoms = entry, atoms + 1
        most = max(most, (entry - entries[atoms - 1] + 2) * WIDTH)
    for kind in range(len(bonds)):
        span = spans[kind * layout.SPAN :]
        later = span[layout.NEURONS] + 2 * (span[layout.LAST] - span[layout.RESULTS])
        count = max(count, span[layout.VALUES] + later)
    near, counts = np.empty((kinds, WIDTH, most), np.int32), np.empty((kinds, WIDTH), np.int64)
    table, heads = np.empty((kinds * most + 1) * WIDTH, np.int32), np.zeros(2, np.int32)
    edges, nodes = np.zeros(kinds + 1, np.int64), (starts, targets, ones, seconds, weights)
    values, falls, kept = _room(count), _room(count), _room(most * size + 1)
    wanted = np.empty((kinds, 2))
    for kind in range(len(bonds)):
        atom, span = 0, spans[kind * layout.SPAN :]
        for each in range(kinds):
            other, cutoff = each % len(bonds), bonds[kind, each, layout.CUTOFF]
            wanted[each, 0], wanted[each, 1] = other, min(cutoff * cutoff, limits[kind, other, 0])
        while atom < atoms and span[layout.VALUES]:
            filled = 0
            for lane in range(WIDTH):
                table[lane] = far
                for other in range(kinds):
                    counts[other, lane] = 0
            while atom < atoms and filled < WIDTH:
                entry, atom = signed(entries[atom]), atom + 1
                if points[firsts[entry], TYPE] == kind:
                    _list_neighbours(firsts, others, entry, points, wanted, filled, near, counts)
                    table[filled], filled = firsts[entry], filled + 1
            if not filled:
                break
            _fill_table(table, filled, far, near, counts, edges)
            heads[1] = edges[kinds] + 1
            if heads[1] * size * WIDTH > len(kept):
                kept = _room(2 * heads[1] * size)
            lanes.begin(points, heads, table, 0, kept, size)
            energy = _batch(
                edges, kept, size, values, falls, bonds[kind], codes[kind], elements[kind], span,
                nodes, coefficients,
            )  # fmt: skip
            if elements[kind, layout.INVARIANTS]:  # Its grade follows the tally.
                zero, width = simd.doubles(0.0), out.shape[1]
                column = FULL_TALLY if width > FULL_TALLY else TALLY
                simd.add_to_rows(out, column - 1, width, table, 0, 0, 0, zero, energy, zero, zero)
                continue
            lanes.end(heads, table, 0, kept, size, energy, out, rounder)
            if out.shape[1] > FULL_TALLY:
                _add_stresses(table, signed(edges[kinds]), kept, size, out, rounder)
