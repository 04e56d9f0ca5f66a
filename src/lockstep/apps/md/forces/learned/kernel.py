"""The loop that serves every model. Each lane holds one atom, as in `vectorised`.

One pass over a batch's bonds adds up its variables. Tables of nodes give the energy and, read
backwards, its fall with each variable. A second pass over the bonds turns those into forces.
"""

import math
from typing import Annotated, Any

import numpy as np
from numba import types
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
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import WIDTH, get, put
from lockstep.apps.md.timestep.layout import FULL_TALLY, TALLY, TYPE

_Words = Annotated[NDArray[np.int64], types.Array(types.int64, 3, "C", readonly=True)]
_BYTES = 8 * WIDTH


@also_compiled
def _room(count: int) -> Reals:
    """As `lanes.room`, but not cleared, which would take as long as a few atoms."""
    flat = np.empty((count + 1) * WIDTH)
    skipped = -np.int64(flat.ctypes.data) // flat.itemsize % WIDTH
    return flat[skipped : skipped + count * WIDTH]


@inlined
def _list_neighbours(
    firsts: Indices, others: Indices, entry: int, points: Reals, limits: Reals, lane: int,
    near: Any, counts: Any,
) -> None:  # fmt: skip
    """Those of each type, in the order of their ids, for the atom whose list starts at `entry`."""
    i, kinds, most = firsts[entry], len(limits), near.shape[2]
    x, y, z = points[i, 0], points[i, 1], points[i, 2]
    while entry < len(firsts) and firsts[unsigned(entry)] == i:
        xs, ys, zs, kind_of = simd.load_rows(points, others, entry * WIDTH)
        apart = xs - x, ys - y, zs - z
        square = lanes.dot(apart, apart)
        for kind in range(unsigned(kinds)):
            bits = simd.less_bits(square, limits[kind, 0]) & simd.equal_bits(kind_of, kind)
            at = (signed(kind) * WIDTH + lane) * most
            end = simd.append_chosen(near, at + counts[kind, lane], bits, others, entry * WIDTH)
            counts[kind, lane] = end - at
        entry += 1


@inlined
def _fill_table(table: Indices, filled: int, far: int, near: Any, counts: Any, edges: Any) -> None:
    """As one batch of `lanes.batches`, in which each type of neighbour has rows of its own."""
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


@inlined
def _range(nodes: Any, node: int) -> tuple[int, int]:
    """Of its products. Most are too few to gain from the unrolling that a `range` would get."""
    return unsigned(nodes[0][node]), unsigned(nodes[0][node + unsigned(1)])


@inlined
def _combine(values: Reals, first: int, last: int, nodes: Any) -> None:
    """Adds each linear node to its target."""
    _, targets, ones, _, weights = nodes
    for node in range(unsigned(first), unsigned(last)):
        total, (at, end) = simd.load(values, targets[node]), _range(nodes, node)
        while at != end:
            total, at = simd.fma(simd.load(values, ones[at]), weights[at], total), at + unsigned(1)
        simd.store(values, targets[node], total)


@inlined
def _multiply(values: Reals, first: int, last: int, nodes: Any) -> None:
    _, targets, ones, others, weights = nodes
    for node in range(unsigned(first), unsigned(last)):
        total, (at, end) = simd.doubles(-0.0), _range(nodes, node)
        while at != end:
            one = simd.load(values, ones[at]) * weights[at]
            total, at = simd.fma(one, simd.load(values, others[at]), total), at + unsigned(1)
        simd.store(values, targets[node], total)


@inlined
def _take_back(values: Reals, falls: Reals, first: int, last: int, nodes: Any) -> None:
    _, targets, ones, others, weights = nodes
    for node in range(last - 1, first - 1, -1):
        fall, (at, end) = simd.load(falls, targets[unsigned(node)]), _range(nodes, unsigned(node))
        while at != end:
            a, b, given, at = ones[at], others[at], fall * weights[at], at + unsigned(1)
            one, other = simd.load(values, a), simd.load(values, b)
            simd.store(falls, a, simd.fma(given, other, simd.load(falls, a)))
            simd.store(falls, b, simd.fma(given, one, simd.load(falls, b)))


@inlined
def _two_densities(values: Reals, span: Indices, nodes: Any, coefficients: Reals) -> Any:
    """Each node here is its target times a weighted sum of values, which is kept for the way back."""
    _, targets, ones, _, _ = nodes
    one = other = simd.doubles(0.0)
    kept = signed(span[layout.VALUES])
    for node in range(unsigned(span[layout.RESULTS]), unsigned(span[layout.LAST])):
        a, b, (at, end) = simd.doubles(-0.0), simd.doubles(-0.0), _range(nodes, node)
        while at != end:
            value = simd.load(values, ones[at])
            a = simd.fma(value, coefficients[at + at], a)
            b, at = simd.fma(value, coefficients[at + at + unsigned(1)], b), at + unsigned(1)
        put(values, kept, a)
        put(values, kept + 1, b)
        factor, kept = simd.load(values, targets[node]), kept + 2
        one, other = simd.fma(a, factor, one), simd.fma(b, factor, other)
    return one, other


@inlined
def _take_two_back(
    values: Reals, falls: Reals, span: Indices, nodes: Any, coefficients: Reals, by: Any
) -> None:
    (_, targets, ones, _, _), kept = nodes, signed(span[layout.VALUES])
    for node in range(unsigned(span[layout.RESULTS]), unsigned(span[layout.LAST])):
        target, (at, end) = targets[node], _range(nodes, node)
        fall = simd.fma(by[0], get(values, kept), by[1] * get(values, kept + 1))
        simd.store(falls, target, simd.load(falls, target) + fall)
        a, b, kept = by[0] * simd.load(values, target), by[1] * simd.load(values, target), kept + 2
        while at != end:
            place = ones[at]
            fall = simd.fma(a, coefficients[at + at], simd.load(falls, place))
            simd.store(falls, place, simd.fma(b, coefficients[at + at + unsigned(1)], fall))
            at += unsigned(1)


@called
def _polynomial(
    values: Reals, falls: Reals, span: Indices, nodes: Any, coefficients: Reals, element: Reals,
    share: Any,
) -> Any:  # fmt: skip
    """Gives the energy. `falls` get the fall of that `share` of it with each of the sums."""
    energy = simd.doubles(0.0)
    for at in range(span[layout.VALUES]):
        put(falls, at, energy)
    _combine(values, span[layout.MIXING], span[layout.UNMIXING], nodes)
    _multiply(values, span[layout.STORED], span[layout.RESULTS], nodes)
    for pair in range(len(coefficients)):  # Two densities at a time stay in registers.
        one, other = _two_densities(values, span, nodes, coefficients[pair])
        one, by_one = functions.embed(one, element, layout.EMBEDDINGS + 8 * pair)
        other, by_other = functions.embed(other, element, layout.EMBEDDINGS + 8 * pair + 4)
        energy, by = energy + one + other, (0 - by_one * share, 0 - by_other * share)
        _take_two_back(values, falls, span, nodes, coefficients[pair], by)
    _take_back(values, falls, signed(span[layout.STORED]), signed(span[layout.RESULTS]), nodes)
    _combine(falls, span[layout.UNMIXING], span[layout.STORED], nodes)
    return energy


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
    """Gives the atoms' energies, and keeps the forces on their neighbours."""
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
    energy = _polynomial(values, falls, span, nodes, coefficients, element, share)
    _pass(1, codes, edges, kept, size, falls, nodes[4])

    by_repulsion, by_nearest = weight + energy * slope, zero
    if core == functions.ZBL:
        by_repulsion, by_nearest = weight, (repulsion - energy) * slope
    for j in range(0, edges[len(bonds)] * size * is_close, size):
        rise = simd.where_less(simd.absolute(place - j), 0.5, by_nearest)
        rise = simd.fma(by_repulsion, get(kept, j + layout.CORE_SLOPE), rise)
        lanes.push(kept, j, lanes.get_three(kept, j + lanes.UNIT), 0 - rise)
    return energy * share + repulsion * weight + element[layout.CONSTANT]


@Kernel
def add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    size: int, bonds: In3, codes: _Words, elements: In2, spans: IndicesIn, starts: IndicesIn,
    targets: IndicesIn, ones: IndicesIn, seconds: IndicesIn, weights: In1, coefficients: In2,
) -> None:  # fmt: skip
    kinds, far, atoms, most, count = len(limits), len(points) - WIDTH, 0, 0, 0
    entries = np.empty(len(firsts), np.int32)
    for entry in range(len(firsts)):
        if entry == 0 or firsts[entry] != firsts[entry - 1]:
            entries[atoms], atoms = entry, atoms + 1
        most = max(most, (entry - entries[atoms - 1] + 2) * WIDTH)
    for kind in range(kinds):
        span = spans[kind * layout.SPAN :]
        count = max(count, span[layout.VALUES] + 2 * (span[layout.LAST] - span[layout.RESULTS]))
    near, counts = np.empty((kinds, WIDTH, most), np.int32), np.empty((kinds, WIDTH), np.int64)
    table, heads = np.empty((kinds * most + 1) * WIDTH, np.int32), np.zeros(2, np.int32)
    edges, nodes = np.zeros(kinds + 1, np.int64), (starts, targets, ones, seconds, weights)
    values, falls, kept = _room(count), _room(count), _room(most * size + 1)
    for kind in range(kinds):
        atom, span = 0, spans[kind * layout.SPAN :]
        while atom < atoms and span[layout.VALUES]:
            filled = 0
            for lane in range(WIDTH):
                table[lane] = far
                for other in range(kinds):
                    counts[other, lane] = 0
            while atom < atoms and filled < WIDTH:
                entry, atom = signed(entries[atom]), atom + 1
                if points[firsts[entry], TYPE] == kind:
                    own = limits[kind]
                    _list_neighbours(firsts, others, entry, points, own, filled, near, counts)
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
            lanes.end(heads, table, 0, kept, size, energy, out, rounder)
            if out.shape[1] > FULL_TALLY:
                _add_stresses(table, edges[kinds], kept, size, out, rounder)
