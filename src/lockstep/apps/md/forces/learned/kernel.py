"""The loop that serves every model. Each lane holds one atom, as in `vectorised`.

One pass over a batch's bonds adds up its variables. Tables of nodes give the energy and, read
backwards, its fall with each variable. A second pass over the bonds turns those into forces.
That is the adjoint scheme of Lysogorskiy and others, npj Comput. Mater. 7, 97 (2021).

    near     [type, lane, n]      A batch's neighbours, of which `counts[basis, type, lane]` count.
    table    [row, lane]          Its atoms, and then a row for each bond, type by type.
    edges    [type]               Where a type's bonds begin. `ends[basis, type]` is a basis's end.
    kept     [bond, size, lane]   What the passes need of each bond, at the places in `layout`.
    values   [place, lane]        As `layout` has them. The `falls` are their last part.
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
    called,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces.learned import functions, layout
from lockstep.apps.md.forces.learned.nodes import energy_of
from lockstep.apps.md.forces.pairwise import is_tallying
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import WIDTH, get, put
from lockstep.apps.md.timestep.layout import FULL_TALLY, TALLY, TYPE

_Words = Annotated[NDArray[np.int64], numba_types.Array(numba_types.int64, 3, "C", readonly=True)]
_SQUARE = lanes.KIND  # The rows tell the types.
_BYTES = 8 * WIDTH


@inlined
def _list_neighbours(
    firsts: Indices, others: Indices, entry: int, points: Reals, wanted: Reals, lane: int,
    lists: Any,
) -> None:  # fmt: skip
    """For the atom whose list starts at `entry`, in the order of their ids.

    Each type has a list, which begins with those of an inner basis. They are `wanted` within a
    squared distance for each basis and type.
    """
    (near, counts, masks), (bases, types) = lists, wanted.shape
    i, first, at = firsts[entry], entry * WIDTH, unsigned(0)
    x, y, z = points[i, 0], points[i, 1], points[i, 2]
    while entry < len(firsts) and firsts[unsigned(entry)] == i:
        xs, ys, zs, theirs = simd.load_rows(points, others, entry * WIDTH)
        apart = xs - x, ys - y, zs - z
        square = lanes.dot(apart, apart)
        for other in range(unsigned(types)):
            own = simd.equal_bits(theirs, other)
            inner = own & simd.less_bits(square, wanted[0, other])
            masks[0, other, at] = inner
            masks[1, other, at] = own & simd.less_bits(square, wanted[bases - 1, other]) ^ inner
        entry, at = entry + 1, at + unsigned(1)
    for other in range(unsigned(types)):
        end = start = (signed(other) * WIDTH + lane) * near.shape[2]
        for basis in range(unsigned(bases)):
            for each in range(at):
                bits, source = masks[basis, other, each], first + signed(each) * WIDTH
                end = simd.append_chosen(near, end, bits, others, source)
            counts[basis, other, lane] = end - start


@inlined
def _fill_table(table: Indices, filled: int, far: int, lists: Any, edges: Any, ends: Any) -> None:
    """As one batch of `lanes.batches`, in which each type of neighbour has rows of its own."""
    near, counts, _ = lists
    most = near.shape[2]
    for other in range(len(near)):
        for basis in range(len(ends)):
            rows = 0
            for lane in range(filled):
                rows = max(rows, counts[basis, other, lane])
            edges[other + 1] = ends[basis, other] = edges[other] + rows
        for lane in range(WIDTH):  # Any real point is far from a spare atom.
            spare = simd.doubles(far + lane if lane < filled else table[0])
            for row in range(counts[len(ends) - 1, other, lane] * (lane < filled), rows, WIDTH):
                simd.store_whole(near, (other * WIDTH + lane) * most + row, spare)
        for row in range(0, rows, WIDTH):
            top = (1 + edges[other] + row) * WIDTH
            simd.transpose(table, top, near, other * WIDTH * most + row, most)


@inlined
def _begin(
    points: Reals, table: Indices, edges: Any, ends: Any, wanted: Reals, kept: Reals, size: int,
    bonds: Reals, core: int,
) -> bool:  # fmt: skip
    """Keeps each bond and its first terms. Returns whether any is within reach of the repulsion."""
    (x, y, z, _), (bases, types), close = simd.load_rows(points, table, 0), ends.shape, 0
    for row in range(edges[types]):
        xs, ys, zs, _ = simd.load_rows(points, table, (row + 1) * WIDTH)
        put(kept, row * size + _SQUARE, lanes.keep_bond(kept, row * size, (xs - x, ys - y, zs - z)))
    for at in range(layout.CORE_SLOPE):  # Rows are added up in twos, and an odd one with this.
        put(kept, edges[types] * size + at, simd.doubles(0.0))
    for other in range(types):
        for basis in range(bases):
            bond, limit = bonds[basis * types + other], wanted[basis, other]
            at = layout.TWICE if basis == bases - 1 else layout.INNER_TWICE
            for j in range(edges[other] * size, ends[basis, other] * size, size):
                real = simd.where_less(get(kept, j + _SQUARE), limit, 1.0)
                r, per_r = get(kept, j + lanes.R), get(kept, j + lanes.PER_R)
                close |= functions.begin_terms(kept, j + at, real, r, per_r, bond, core)
    return close != 0


@inlined
def _pass(
    is_back: int, codes: Any, edges: Any, ends: Any, kept: Reals, size: int, sums: Reals,
    weights: Reals,
) -> None:  # fmt: skip
    words, start, step = simd.on_stack(7, np.int64), signed(kept.ctypes.data), size * _BYTES
    words[0], words[3], words[6] = is_back, step, start + edges[-1] * step
    for basis in range(len(ends) - 1, -1, -1):
        for other in range(ends.shape[1]):
            code = codes[basis * ends.shape[1] + other]
            words[1], words[2] = start + edges[other] * step, start + ends[basis, other] * step
            words[4] = signed(sums.ctypes.data) + code[layout.FIRST_SUM] * _BYTES
            words[5] = signed(weights.ctypes.data) + code[layout.FIRST_WEIGHT] * 8
            if words[1] < words[2]:
                atomics.call_with_two(code[layout.CODE], signed(words.ctypes.data), 0)


@called
def _repulsion(kept: Reals, size: int, edges: Any, bonds: Reals, core: int) -> Any:
    """Its sum, and the bond that lies deepest within its inner cutoff: place, depth and width."""
    total = place = width = simd.doubles(0.0)
    least = simd.doubles(math.inf)
    for kind in range(len(edges) - 1):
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
    table: Indices, rows: int, kept: Reals, size: int, out: Reals, rounder: float, element: Reals
) -> None:
    zero, width = simd.doubles(0.0), out.shape[1]
    for row in range(rows):
        fx, fy, fz = lanes.get_three(kept, row * size + lanes.FORCE)
        for end in range(2):
            at, arm = end * (row + 1) * WIDTH, get(kept, row * size + lanes.R)
            arm = arm * element[layout.OWN_SHARE + end]
            x, y, z = lanes.scaled(lanes.get_three(kept, row * size + lanes.UNIT), arm)
            xx, yy = x * fx + rounder - rounder, y * fy + rounder - rounder
            zz, xy = z * fz + rounder - rounder, x * fy + rounder - rounder
            xz, yz = x * fz + rounder - rounder, y * fz + rounder - rounder
            simd.add_to_rows(out, TALLY, width, table, at, 0, 0, xx, yy, zz, xy)
            simd.add_to_rows(out, TALLY + 4, width, table, at, 0, 0, xz, yz, zero, zero)


@inlined
def _batch(
    edges: Any, ends: Any, kept: Reals, size: int, values: Reals, falls: Reals, bonds: Reals,
    codes: Any, element: Reals, span: Indices, blocks: Any, results: Any, is_close: bool,
) -> Any:  # fmt: skip
    """Gives the atoms' grades, or else their energies, and keeps the neighbours' forces."""
    core, zero = int(element[layout.CORE]), simd.doubles(0.0)
    for at in range(span[layout.SUMS]):
        put(values, at, simd.doubles(at < layout.ONES))
    _pass(signed(0), codes, edges, ends, kept, size, values, blocks[3])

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
    energy = energy_of(values, falls, span, blocks, results, element, share * factor)
    if element[layout.INVARIANTS]:
        return energy
    _pass(signed(1), codes, edges, ends, kept, size, falls, blocks[3])

    by_repulsion, by_nearest = weight + energy * slope, zero
    if core == functions.ZBL:
        by_repulsion, by_nearest = weight, (repulsion - energy) * slope
    for j in range(0, edges[-1] * size * is_close, size):
        rise = simd.where_less(simd.absolute(place - j), 0.5, by_nearest)
        rise = simd.fma(by_repulsion, get(kept, j + layout.CORE_SLOPE), rise)
        lanes.push(kept, j, lanes.get_three(kept, j + lanes.UNIT), rise * -factor)
    return (energy * share + repulsion * weight + element[layout.CONSTANT]) * factor


@Kernel
def add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    size: int, bonds: In3, codes: _Words, elements: In2, spans: IndicesIn, starts: IndicesIn,
    targets: IndicesIn, factors: IndicesIn, weights: In1, result_starts: IndicesIn,
    result_targets: IndicesIn, result_factors: IndicesIn, coefficients: In2,
) -> None:  # fmt: skip
    types, far, atoms, most, count = len(bonds), len(points) - WIDTH, 0, 0, 0
    entries, bases = np.empty(len(firsts), np.int32), bonds.shape[1] // types
    for entry in range(len(firsts)):
        if entry == 0 or firsts[entry] != firsts[entry - 1]:
            entries[atoms], atoms = entry, atoms + 1
        most = max(most, (entry - entries[atoms - 1] + 2) * WIDTH)
    for kind in range(types):
        count = max(count, 2 * spans[kind * layout.SPAN + layout.FALLS])
    near, counts = np.empty((types, WIDTH, most), np.int32), np.empty((2, types, WIDTH), np.int32)
    lists, wanted = (near, counts, np.empty((2, types, most), np.int32)), np.empty((bases, types))
    table, heads = np.empty((types * most + 1) * WIDTH, np.int32), np.empty(2, np.int32)
    edges, ends = np.empty(types + 1, np.int32), np.empty((bases, types), np.int32)
    values, kept = lanes.uncleared(count, weights), lanes.uncleared(most * size + 1, weights)
    edges[0], heads[0], blocks = 0, 0, (starts, targets, factors, weights)
    results = result_starts, result_targets, result_factors, coefficients
    for kind in range(types):
        atom, span, core = 0, spans[kind * layout.SPAN :], int(elements[kind, layout.CORE])
        falls = values[span[layout.FALLS] * WIDTH :]
        for basis in range(bases):
            for other in range(types):
                cutoff = bonds[kind, basis * types + other, layout.CUTOFF]
                wanted[basis, other] = min(cutoff * cutoff, limits[kind, other, 0])
        while atom < atoms and span[layout.VALUES]:
            filled = signed(0)
            simd.store_whole(table, 0, simd.doubles(far))
            while atom < atoms and filled < WIDTH:
                entry, atom = signed(entries[atom]), atom + 1
                if points[firsts[entry], TYPE] == kind:
                    _list_neighbours(firsts, others, entry, points, wanted, filled, lists)
                    table[filled], filled = firsts[entry], filled + 1
            if not filled:
                break
            _fill_table(table, filled, far, lists, edges, ends)
            heads[1] = edges[types] + 1
            if heads[1] * size * WIDTH > len(kept):
                kept = lanes.uncleared(2 * heads[1] * size, weights)
            is_close = _begin(points, table, edges, ends, wanted, kept, size, bonds[kind], core)
            energy = _batch(
                edges, ends, kept, size, values, falls, bonds[kind], codes[kind], elements[kind],
                span, blocks, results, is_close,
            )  # fmt: skip
            if elements[kind, layout.INVARIANTS]:  # Its grade follows the tally.
                zero, width = simd.doubles(0.0), out.shape[1]
                column = FULL_TALLY if width > FULL_TALLY else TALLY
                simd.add_to_rows(out, column - 1, width, table, 0, 0, 0, zero, energy, zero, zero)
                continue
            for row in range(edges[types] * is_tallying(out)):
                put(kept, row * size + lanes.ENERGY, simd.doubles(0.0))
            lanes.end(heads, table, 0, kept, size, energy, out, rounder)
            if out.shape[1] > FULL_TALLY:
                _add_stresses(table, signed(edges[types]), kept, size, out, rounder, elements[kind])
