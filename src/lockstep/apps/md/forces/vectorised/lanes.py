"""What the vectorised kernels share. Each lane holds one atom, and meets its neighbours in turn.

A *batch* is 8 atoms of one type, or 16 with floats. In the table of `batches` it has a row with
those atoms, and then a row for each of their neighbours. Spare places name points that are far off.
"""

import itertools
import math
import re
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from lockstep.apps.kernels import elementary, simd
from lockstep.apps.kernels.kernel import (
    Array,
    Indices,
    Kernel,
    Reals,
    also_compiled,
    inlined,
    signed,
    unsigned,
    with_floats,
)
from lockstep.apps.kernels.terms import Term, of_kernel
from lockstep.apps.md.forces import Cost, loads
from lockstep.apps.md.forces.by_type import look_up
from lockstep.apps.md.forces.neighbours import FAR
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.pairwise import is_tallying
from lockstep.apps.md.timestep.layout import TYPE, VIRIAL

WIDTH, _WIDTH_MAX = simd.DOUBLES, simd.FLOATS
UNIT, R, PER_R, KIND, REAL, FORCE, ENERGY, KEPT = 0, 3, 4, 5, 6, 7, 10, 11
"""The places of what `begin` keeps for each neighbour. A kernel may keep more after them."""

_EXPONENT_MAX, _FLOATS_EXPONENT_MAX = 700.0, 30.0  # Products of two must not underflow slowly.
_TINY, _FLOATS_TINY = 1e-300, 1e-30
_FIRST_TABLE = 6  # Among a kernel's parameters.


class Unsuited(Exception):
    """The style's files ask for something that only LAMMPS's code has."""


class Terms(Protocol):
    """The energy terms of one pair style. It is made from a `Part`."""

    cost: Cost
    cutoffs: Reals
    """For each type of atom and of neighbour."""

    kernel: Kernel[..., None]
    tables: tuple[Any, ...]
    """The kernel takes a chunk, `out`, the points, their `limits`, a rounder, and then these."""


def room_for_tally(points: int) -> Reals:
    """An `out` to which a kernel adds energies too."""
    return np.zeros((points, 8))


def term(terms: Terms, points: Reals, pairs: Any, rounder: float, has_floats: bool) -> Term:
    """For some `pairs` of types. With floats, positions and sums over atoms stay doubles."""
    kernel, tables = terms.kernel, terms.tables
    if has_floats:
        kernel = with_floats(kernel, _FIRST_TABLE)
        tables = (
            *(x.astype(np.float32) if np.ndim(x) and x.dtype == float else x for x in tables),
        )
    return of_kernel(kernel, points, limits(terms.cutoffs * pairs), rounder, *tables)


def words_in(file: Path) -> list[str]:
    return re.sub("#.*", "", file.read_text("latin-1")).split()


def triplets(part: Part, count: int) -> Reals:
    """The file's `count` columns, each for three types. Types without an element get the first."""
    words = words_in(part.files[part.words[0]])
    entries = {(*row[:3],): row[3:] for row in np.reshape(words, (-1, 3 + count)).tolist()}
    known = next(label for label in part.labels if label != "NULL")
    labels = [known if label == "NULL" else label for label in part.labels]
    rows = np.array([entries[each] for each in itertools.product(labels, repeat=3)], float)
    return rows.T.reshape(count, *[len(labels)] * 3)


def limits(cutoffs: Reals) -> Reals:
    """Their squares, in rows of four."""
    return np.repeat((cutoffs * cutoffs)[..., None], 4, axis=2)


@also_compiled
def batches(
    firsts: Indices, others: Indices, points: Reals, limits: Reals, shells: int, model: Reals
) -> tuple[Indices, Indices]:
    """Each batch's first row, and the table. Neighbours keep their order within each shell.

    If the `model` has floats, a batch has two such halves, and its first row counts in twos.
    """
    (depths, totals), kinds = _depths(firsts, others, points, limits, shells), len(limits)
    starts = np.empty(len(firsts) + WIDTH, np.int32)
    atoms = most = done = 0
    for first in range(0, len(firsts), WIDTH):
        bits = int(first == 0)
        for entry in range(max(first, 1), min(first + WIDTH, len(firsts))):
            bits |= (firsts[unsigned(entry)] != firsts[unsigned(entry - 1)]) << entry - first
        atoms = simd.append_bits(starts, atoms, bits, first)
    starts[atoms] = len(firsts)
    for atom in range(atoms):
        most = max(most, (starts[atom + 1] - starts[atom] + 2) * WIDTH)
    width, far = simd.count(model), len(points) - WIDTH
    heads = np.zeros(atoms // width + kinds + 1, np.int32)
    table, near = np.empty(len(heads) * most * width, np.int32), np.empty(most * width, np.int32)
    counts, centres = simd.on_stack(_WIDTH_MAX, np.int64), simd.on_stack(_WIDTH_MAX, np.int32)
    chosen, ends, keys = _by_length(firsts, starts[: atoms + 1], totals, points, kinds)
    for kind in range(kinds):
        count = signed(ends[(kind + 1) * keys]) * _is_used(limits, kind)
        for first in range(ends[kind * keys], count, width):
            top, filled, rows = heads[done] * width, min(count - first, width), 0
            for lane in range(filled):
                atom, at = chosen[unsigned(first + lane)], lane * most
                begin, end = unsigned(starts[unsigned(atom)]), unsigned(starts[unsigned(atom + 1)])
                for shell in range(shells):
                    for each in range(begin, end):
                        bits = depths[each] >> shell * WIDTH
                        at = simd.append_chosen(near, at, bits, others, signed(each) * WIDTH)
                centres[lane], counts[lane] = firsts[begin], at - lane * most
                simd.store_whole(near, at, simd.doubles(far + lane % WIDTH))
                rows = max(rows, at - lane * most)
            for lane in range(filled * (rows > WIDTH)):
                for row in range(counts[lane] + WIDTH, rows, WIDTH):
                    simd.store_whole(near, lane * most + row, simd.doubles(far + lane % WIDTH))
            for lane in range(filled, width):  # Any real point is far from a spare atom.
                centres[lane] = far
                for row in range(0, rows, WIDTH):
                    simd.store_whole(near, lane * most + row, simd.doubles(centres[0]))
            for half in range(0, width, WIDTH):
                top = simd.append_chosen(table, top, -1, centres, half)
                for row in range(0, rows, WIDTH):
                    simd.transpose(table, top + row * WIDTH, near, half * most + row, most)
                top += rows * WIDTH
            heads[done + 1], done = heads[done] + rows + 1, done + 1
    return heads[: done + 1], table


@also_compiled
def _by_length(
    firsts: Indices, starts: Indices, totals: Indices, points: Reals, kinds: int
) -> tuple[Indices, Indices, int]:
    """The atoms by type, and then by their numbers of neighbours, since a batch takes the largest.

    Also where each key begins, and how many keys a type has.
    """
    atoms, longest = len(starts) - 1, 0
    room = np.empty(2 * atoms + 2, np.int32)
    keys, chosen = room[:atoms], room[atoms + 2 :]
    for atom in range(atoms):
        keys[atom] = totals[unsigned(starts[atom + 1])] - totals[unsigned(starts[atom])]
        chosen[atom], longest = atom, max(longest, keys[atom])
    if kinds == 1 and (longest - 1) * atoms <= totals[-1]:  # It would gain less than it costs.
        room[atoms], room[atoms + 1] = 0, atoms
        return chosen, room[atoms:], 1
    ends = np.zeros(kinds * (longest + 1) + 2, np.int32)
    for atom in range(atoms):
        if kinds > 1:
            keys[atom] += int(points[unsigned(firsts[unsigned(starts[atom])]), TYPE]) * (
                longest + 1
            )
        ends[unsigned(keys[atom] + 2)] += 1
    for key in range(2, len(ends)):
        ends[key] += ends[key - 1]
    for atom in range(atoms):
        place = unsigned(keys[atom] + 1)
        chosen[unsigned(ends[place])], ends[place] = atom, ends[place] + 1
    return chosen, ends, longest + 1


@inlined
def _is_used(limits: Reals, kind: int) -> bool:
    is_used = False
    for other in range(len(limits)):
        is_used |= limits[kind, other, 0] > 0
    return is_used


@also_compiled
def _depths(firsts: Indices, others: Indices, points: Reals, limits: Reals, shells: int) -> Any:
    """For each entry, a byte for each shell, with a bit for each neighbour that lies in it.

    Also how many neighbours all earlier entries have.
    """
    depths, totals = np.empty(len(firsts), np.int64), np.empty(len(firsts) + 1, np.int32)
    if len(limits) == 1:  # A loop of its own reads no types.
        _find_depths(firsts, others, points, limits, False, shells, depths, totals)
    else:
        _find_depths(firsts, others, points, limits, True, shells, depths, totals)
    return depths, totals


@inlined
def _find_depths(
    firsts: Indices, others: Indices, points: Reals, limits: Reals, has_types: bool, shells: int,
    depths: Array, totals: Indices,
) -> None:  # fmt: skip
    limit, share, total = simd.doubles(limits[0, 0, 0]), 1 / shells, 0
    for entry in range(len(firsts)):
        i = unsigned(firsts[entry])
        x, y, z, types = simd.load_rows(points, others, entry * WIDTH)
        apart = x - points[i, 0], y - points[i, 1], z - points[i, 2]
        if has_types:
            limit = look_up(limits, int(points[i, TYPE]) * len(limits) * 4, types, 4)[0]
        square = dot(apart, apart)
        bits = simd.less_bits(square, limit)
        totals[entry], total = total, total + simd.count_less(square, limit)
        for shell in range(shells - 1, 0, -1):
            inner = simd.less_bits(square, limit * (shell * share))
            bits = (bits ^ inner) << WIDTH | inner
        depths[entry] = bits
    totals[len(firsts)] = total


@also_compiled
def room(count: int, model: Reals) -> Reals:
    values = uncleared(count, model)
    values[:] = 0
    return values


@also_compiled
def uncleared(count: int, model: Reals) -> Reals:
    """Room for so many values of lanes of the model's precision, each in one cache line."""
    width = simd.count(model)
    flat = np.empty((count + 1) * width, model.dtype)
    skipped = -np.int64(flat.ctypes.data) // flat.itemsize % width
    return flat[skipped : skipped + count * width]


@inlined
def tiny(model: Any) -> float:
    """A positive number that is as good as nothing."""
    return _TINY if simd.count(model) == WIDTH else _FLOATS_TINY


@also_compiled
def room_for(heads: Indices, size: int, model: Reals) -> Reals:
    """For `begin` to keep so many values for each neighbour, and one more for `end`."""
    return room(longest(heads) * size + 1, model)


@inlined
def longest(heads: Indices) -> int:
    """The most neighbours in any batch."""
    most = 0
    for batch in range(len(heads) - 1):
        most = max(most, heads[batch + 1] - heads[batch] - 1)
    return most


@inlined
def get(values: Reals, at: int) -> Any:
    return simd.load(values, at * simd.count(values))


@inlined
def put(values: Reals, at: int, lanes: Any) -> None:
    simd.store(values, at * simd.count(values), lanes)


@inlined
def get_three(values: Reals, at: int) -> Any:
    return get(values, at), get(values, at + 1), get(values, at + 2)


@inlined
def put_three(values: Reals, at: int, vector: Any) -> None:
    put(values, at, vector[0])
    put(values, at + 1, vector[1])
    put(values, at + 2, vector[2])


@inlined
def dot(a: Any, b: Any) -> Any:
    return simd.fma(a[0], b[0], simd.fma(a[1], b[1], a[2] * b[2]))


@inlined
def scaled(a: Any, factor: Any) -> Any:
    return a[0] * factor, a[1] * factor, a[2] * factor


@inlined
def plus_scaled(a: Any, b: Any, factor: Any) -> Any:
    return simd.fma(b[0], factor, a[0]), simd.fma(b[1], factor, a[1]), simd.fma(b[2], factor, a[2])


@inlined
def begin(points: Reals, heads: Indices, table: Indices, batch: int, kept: Reals, size: int) -> Any:
    """Keeps `size` values for each neighbour. Gives the batch's type, and where those values end.

    A spare neighbour has no direction, lies at a distance of 1, and is not `REAL`.
    """
    rows, top = heads[batch + 1] - heads[batch], heads[batch] * simd.count(kept)
    later, zero, end = top + rows * (simd.count(kept) - WIDTH), simd.like(kept, 0.0), 0
    centre, others = simd.load_rows(points, table, top), simd.load_rows(points, table, later)
    for row in range(1, rows):
        a = _from(centre, simd.load_rows(points, table, top + row * WIDTH))
        b = _from(others, simd.load_rows(points, table, later + row * WIDTH))
        x, y = simd.narrowed(kept, a[0], b[0]), simd.narrowed(kept, a[1], b[1])
        apart, types = (x, y, simd.narrowed(kept, a[2], b[2])), simd.narrowed(kept, a[3], b[3])
        keep_bond(kept, end, apart)
        put(kept, end + KIND, types)
        put_three(kept, end + FORCE, (zero, zero, zero))
        put(kept, end + ENERGY, zero)
        end += size
    return int(simd.lane(centre[TYPE], 0)), end


@inlined
def keep_bond(kept: Reals, j: int, apart: Any) -> Any:
    """Keeps its `UNIT`, `R`, `PER_R` and `REAL`. Gives its squared length."""
    square = dot(apart, apart)
    r = simd.sqrt(simd.if_less(square, FAR, square, 1.0))
    real, per_r = simd.where_less(square, FAR, 1.0), 1 / r
    put_three(kept, j + UNIT, scaled(apart, real * per_r))
    put(kept, j + R, r)
    put(kept, j + PER_R, per_r)
    put(kept, j + REAL, real)
    return square


@inlined
def _from(centre: Any, point: Any) -> Any:
    return point[0] - centre[0], point[1] - centre[1], point[2] - centre[2], point[TYPE]


@inlined
def push(kept: Reals, neighbour: int, direction: Any, factor: Any) -> None:
    force = get_three(kept, neighbour + FORCE)
    put_three(kept, neighbour + FORCE, plus_scaled(force, direction, factor))


@inlined
def add(values: Reals, at: int, lanes: Any) -> None:
    put(values, at, get(values, at) + lanes)


@inlined
def add_pair(kept: Reals, neighbour: int, energy: Any, repulsion: Any) -> Any:
    """Half of a pair's term, whose other half the neighbour has. Gives the atom's share of that."""
    half = 0.5 * get(kept, neighbour + REAL)
    push(kept, neighbour, get_three(kept, neighbour + UNIT), half * repulsion)
    add(kept, neighbour + ENERGY, 0.5 * half * energy)
    return 0.5 * half * energy


@inlined
def swing(kept: Reals, neighbour: int, along: Any) -> None:
    """Turns its `FORCE` from a torque into a force across its bond, and adds one `along` that.

    The torque is a sum of other neighbours' directions, each times the energy's fall with a cosine.
    """
    unit, torque = get_three(kept, neighbour + UNIT), get_three(kept, neighbour + FORCE)
    across = scaled(torque, get(kept, neighbour + PER_R))
    put_three(kept, neighbour + FORCE, plus_scaled(across, unit, along - dot(across, unit)))


@inlined
def end(
    heads: Indices,
    table: Indices,
    batch: int,
    kept: Reals,
    size: int,
    energy: Any,
    out: Reals,
    rounder: float,
) -> None:
    """Adds the neighbours' forces and energies to `out`. The atoms get the recoil and `energy`.

    Each is rounded, so that sums over atoms do not depend on the domains.
    """
    rows, count, width = heads[batch + 1] - heads[batch], simd.count(kept), out.shape[1]
    zero, spare = simd.doubles(0.0), len(kept) - count
    simd.store(kept, spare, energy)
    for half in range(0, count, WIDTH):
        x = y = z = virial = borne = zero
        own, at = heads[batch] * count + half * rows, half
        for row in range(own + WIDTH, own + rows * WIDTH, WIDTH):
            (fx, fy, fz), share = _widened(kept, at + FORCE * count)
            load = fourth = loads.of_lanes(loads.size_of(fx, fy, fz), rounder)
            if is_tallying(out):
                load = simd.maximum(load, loads.of_lanes(simd.absolute(share), rounder))
                simd.add_to_rows(out, width - 4, width, table, row, 0, 0, zero, zero, zero, load)
                fourth = share + rounder - rounder
                unit, r = _widened(kept, at + UNIT * count)
                virial = simd.fma(dot(unit, (fx, fy, fz)), r, virial)
            fx, fy, fz = fx + rounder - rounder, fy + rounder - rounder, fz + rounder - rounder
            simd.add_to_rows(out, 0, width, table, row, 0, 0, fx, fy, fz, fourth)
            x, y, z, borne, at = x - fx, y - fy, z - fz, borne + load, at + size * count
        share = simd.widened(kept, spare + half) + rounder - rounder
        fourth = share if is_tallying(out) else borne
        simd.add_to_rows(out, 0, width, table, own, 0, 0, x, y, z, fourth)
        if is_tallying(out):
            borne = borne + loads.of_lanes(simd.absolute(share), rounder)
            simd.add_to_rows(out, width - 4, width, table, own, 0, 0, zero, zero, zero, borne)
            virial = virial + rounder - rounder
            simd.add_to_rows(out, VIRIAL, width, table, own, 0, 0, virial, zero, zero, zero)


@inlined
def _widened(kept: Reals, at: int) -> Any:
    """Eight lanes of a vector and of the value after it, as doubles."""
    count = simd.count(kept)
    x, y = simd.widened(kept, at), simd.widened(kept, at + count)
    return (x, y, simd.widened(kept, at + 2 * count)), simd.widened(kept, at + 3 * count)


@inlined
def _series(terms: Any, x: Any) -> Any:
    """Every other term goes into a sum of its own, so that two are under way at once."""
    first = 0 if simd.count(x) == WIDTH else len(terms) // 2
    square, one, other = x * x, simd.like(x, terms[first]), simd.like(x, terms[first + 1])
    for at in range(first + 2, len(terms)):
        one, other = other, simd.fma(one, square, terms[at])
    return simd.fma(one, x, other)


@inlined
def least_exponent(model: Any) -> float:
    return -_EXPONENT_MAX if simd.count(model) == WIDTH else -_FLOATS_EXPONENT_MAX


@inlined
def exp(x: Any) -> Any:
    """It neither overflows nor reaches zero."""
    x = simd.clamp(x, least_exponent(x), -least_exponent(x))
    twos = simd.floor(simd.fma(x, elementary.PER_LOG_2, 0.5))
    small = simd.fma(twos, -elementary.LOG_2[1], simd.fma(twos, -elementary.LOG_2[0], x))
    return (simd.fma(small * small, _series(elementary.EXP, small), small) + 1) * simd.two_to(twos)


@inlined
def log(x: Any) -> Any:
    """Of normal numbers."""
    twos = simd.exponent(x * math.sqrt(2))
    excess = x * simd.two_to(0 - twos) - 1
    s = excess / (excess + 2)
    near_one = excess - s * (excess - 2 * s * s * _series(elementary.ATANH, s * s))
    return simd.fma(twos, elementary.LOG_2[0], simd.fma(twos, elementary.LOG_2[1], near_one))


@inlined
def sin_cos(angle: Any) -> tuple[Any, Any]:
    """Of at most a quarter turn either way."""
    half = angle * 0.5
    square = half * half
    sine = simd.fma(half * square, _series(elementary.SIN, square), half)
    cosine = simd.fma(square, _series(elementary.COS, square), 1.0)
    return 2 * sine * cosine, (cosine - sine) * (cosine + sine)


@inlined
def fade(r: Any, middle: Any, half_width: Any) -> tuple[Any, Any]:
    """Half a cosine that falls from 1 to 0, and its slope."""
    start, stop = middle - half_width, middle + half_width
    if simd.count_less(r, start) == simd.count(r):
        return simd.like(r, 1.0), simd.like(r, 0.0)
    rate = (math.pi / 2) / half_width
    sine, cosine = sin_cos(simd.clamp((r - middle) * rate, -math.pi / 2, math.pi / 2))
    value = simd.if_less(r, start, 1.0, 0.5 - 0.5 * sine)
    slope = simd.where_less(start, r, -0.5 * rate * cosine)
    return simd.where_less(r, stop, value), simd.where_less(r, stop, slope)
