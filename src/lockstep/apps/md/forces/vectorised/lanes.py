"""What the vectorised kernels share. Each lane holds one atom, and meets its neighbours in turn.

A *batch* is up to `WIDTH` owned atoms of one type. In the table of `batches` it has a row with
those atoms, and then a row for each of their neighbours. Spare places name a point that is far off.
"""

import itertools
import math
import re
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from lockstep.apps.kernels import elementary, simd
from lockstep.apps.kernels.kernel import (
    Indices,
    Kernel,
    Reals,
    also_compiled,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.neighbours import FAR
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.pairwise import is_tallying
from lockstep.apps.md.timestep.layout import TYPE, VIRIAL

WIDTH = simd.DOUBLES
UNIT, R, PER_R, KIND, REAL, FORCE, ENERGY, KEPT = 0, 3, 4, 5, 6, 7, 10, 11
"""The places of what `begin` keeps for each neighbour. A kernel may keep more after them."""

_EXPONENT_MAX = 700.0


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
    firsts: Indices, others: Indices, points: Reals, limits: Reals, shells: int
) -> tuple[Indices, Indices]:
    """Each batch's first row, and the table. Neighbours keep their order within each shell."""
    depths, kinds = _depths(firsts, others, points, limits, shells), len(limits)
    starts = np.empty(len(firsts) + WIDTH, np.int32)
    chosen = np.empty(len(starts), np.int32)
    atoms = most = done = 0
    for first in range(0, len(firsts), WIDTH):
        bits = int(first == 0)
        for entry in range(max(first, 1), min(first + WIDTH, len(firsts))):
            bits |= (firsts[unsigned(entry)] != firsts[unsigned(entry - 1)]) << entry - first
        atoms = simd.append_bits(starts, atoms, bits, first)
    starts[atoms] = len(firsts)
    for atom in range(atoms):
        most = max(most, (starts[atom + 1] - starts[atom] + 2) * WIDTH)
    heads = np.zeros(atoms // WIDTH + kinds + 1, np.int32)
    table, near = np.empty(len(heads) * most * WIDTH, np.int32), np.empty(most * WIDTH, np.int32)
    counts, far = simd.on_stack(WIDTH, np.int64), len(points) - WIDTH
    for kind in range(kinds):
        count = _choose(firsts, starts[:atoms], points, limits, kind, chosen)
        for first in range(0, count, WIDTH):
            top, filled, rows = heads[done] * WIDTH, min(count - first, WIDTH), 0
            for lane in range(filled):
                atom, at = chosen[unsigned(first + lane)], lane * most
                begin, end = unsigned(starts[unsigned(atom)]), unsigned(starts[unsigned(atom + 1)])
                for shell in range(shells):
                    for each in range(begin, end):
                        bits = depths[each] >> shell * WIDTH
                        at = simd.append_chosen(near, at, bits, others, signed(each) * WIDTH)
                table[unsigned(top + lane)], counts[lane] = firsts[begin], at - lane * most
                simd.store_whole(near, at, simd.doubles(far + lane))
                rows = max(rows, at - lane * most)
            for lane in range(filled * (rows > WIDTH)):
                for row in range(counts[lane] + WIDTH, rows, WIDTH):
                    simd.store_whole(near, lane * most + row, simd.doubles(far + lane))
            for lane in range(filled, WIDTH):  # Any real point is far from a spare atom.
                table[top + lane] = far
                for row in range(0, rows, WIDTH):
                    simd.store_whole(near, lane * most + row, simd.doubles(table[top]))
            for row in range(0, rows, WIDTH):
                simd.transpose(table, top + (row + 1) * WIDTH, near, row, most)
            heads[done + 1], done = heads[done] + rows + 1, done + 1
    return heads[: done + 1], table


@inlined
def _choose(
    firsts: Indices, starts: Indices, points: Reals, limits: Reals, kind: int, chosen: Indices
) -> int:
    """Lists the atoms of one type, unless the style has nothing to do with it."""
    count, is_used = 0, False
    for other in range(len(limits)):
        is_used |= limits[kind, other, 0] > 0
    for first in range(0, len(starts) * is_used, WIDTH):
        end = min(first + WIDTH, len(starts))
        bits = (1 << end - first) - 1
        for atom in range(first, end * (len(limits) > 1)):
            i = unsigned(firsts[unsigned(starts[atom])])
            bits ^= (points[i, TYPE] != kind) << atom - first
        count = simd.append_bits(chosen, count, bits, first)
    return count


@also_compiled
def _depths(firsts: Indices, others: Indices, points: Reals, limits: Reals, shells: int) -> Any:
    """For each entry, a byte for each shell, with a bit for each neighbour that lies in it."""
    depths, share = np.empty(len(firsts), np.int64), 1 / shells
    for entry in range(len(firsts)):
        i = unsigned(firsts[entry])
        x, y, z, types = simd.load_rows(points, others, entry * WIDTH)
        apart = x - points[i, 0], y - points[i, 1], z - points[i, 2]
        limit = look_up(limits, int(points[i, TYPE]) * len(limits) * 4, types * 4.0)[0]
        square = dot(apart, apart)
        bits = simd.less_bits(square, limit)
        for shell in range(shells - 1, 0, -1):
            inner = simd.less_bits(square, limit * (shell * share))
            bits = (bits ^ inner) << WIDTH | inner
        depths[entry] = bits
    return depths


@also_compiled
def room(count: int) -> Reals:
    """For so many values of lanes, each in one cache line."""
    flat = np.zeros((count + 1) * WIDTH)
    skipped = -np.int64(flat.ctypes.data) % (8 * WIDTH) // 8
    return flat[skipped : skipped + count * WIDTH]


@inlined
def longest(heads: Indices) -> int:
    """The most neighbours in any batch."""
    most = 0
    for batch in range(len(heads) - 1):
        most = max(most, heads[batch + 1] - heads[batch] - 1)
    return most


@inlined
def look_up(parameters: Reals, first: int, rows: Any) -> Any:
    """Four of them from `first + rows` on. With only one type, all lanes have the same."""
    if len(parameters) > 1:
        return simd.look_up_rows(parameters, first, rows)
    flat, each = parameters.flat, simd.doubles
    return each(flat[first]), each(flat[first + 1]), each(flat[first + 2]), each(flat[first + 3])


@inlined
def get(values: Reals, at: int) -> Any:
    return simd.load(values, at * WIDTH)


@inlined
def put(values: Reals, at: int, lanes: Any) -> None:
    simd.store(values, at * WIDTH, lanes)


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
    centre, zero, end = simd.load_rows(points, table, heads[batch] * WIDTH), simd.doubles(0.0), 0
    for row in range(heads[batch] + 1, heads[batch + 1]):
        x, y, z, types = simd.load_rows(points, table, row * WIDTH)
        apart = x - centre[0], y - centre[1], z - centre[2]
        square = dot(apart, apart)
        r = simd.sqrt(simd.if_less(square, FAR, square, 1.0))
        real, per_r = simd.where_less(square, FAR, 1.0), 1 / r
        put_three(kept, end + UNIT, scaled(apart, real * per_r))
        put_three(kept, end + R, (r, per_r, types))
        put_three(kept, end + FORCE, (zero, zero, zero))
        put(kept, end + REAL, real)
        put(kept, end + ENERGY, zero)
        end += size
    return int(simd.lane(centre[TYPE], 0)), end


@inlined
def push(kept: Reals, neighbour: int, direction: Any, factor: Any) -> None:
    force = get_three(kept, neighbour + FORCE)
    put_three(kept, neighbour + FORCE, plus_scaled(force, direction, factor))


@inlined
def add(values: Reals, at: int, lanes: Any) -> None:
    put(values, at, get(values, at) + lanes)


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
    zero, width, far, at = simd.doubles(0.0), out.shape[1], len(out) - 1, 0
    x = y = z = virial = zero
    for row in range(heads[batch] + 1, heads[batch + 1]):
        (fx, fy, fz), share = get_three(kept, at + FORCE), get(kept, at + ENERGY)
        if is_tallying(out):
            outward = dot(get_three(kept, at + UNIT), (fx, fy, fz))
            virial = simd.fma(outward, get(kept, at + R), virial)
        fx, fy, fz = fx + rounder - rounder, fy + rounder - rounder, fz + rounder - rounder
        share = share + rounder - rounder
        simd.add_to_rows(out, 0, width, table, row * WIDTH, far, 0, fx, fy, fz, share)
        x, y, z, at = x - fx, y - fy, z - fz, at + size
    own = heads[batch] * WIDTH
    simd.add_to_rows(out, 0, width, table, own, far, 0, x, y, z, energy + rounder - rounder)
    if is_tallying(out):
        virial = virial + rounder - rounder
        simd.add_to_rows(out, VIRIAL, width, table, own, far, 0, virial, zero, zero, zero)


@inlined
def _series(terms: Any, x: Any) -> Any:
    """Every other term goes into a sum of its own, so that two are under way at once."""
    square, one, other = x * x, simd.doubles(terms[0]), simd.doubles(terms[1])
    for at in range(2, len(terms)):
        one, other = other, simd.fma(one, square, terms[at])
    return simd.fma(one, x, other)


@inlined
def exp(x: Any) -> Any:
    """It neither overflows nor reaches zero."""
    x = simd.clamp(x, -_EXPONENT_MAX, _EXPONENT_MAX)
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
    if simd.count_less(r, start) == WIDTH:
        return simd.doubles(1.0), simd.doubles(0.0)
    rate = (math.pi / 2) / half_width
    sine, cosine = sin_cos(simd.clamp((r - middle) * rate, -math.pi / 2, math.pi / 2))
    value = simd.if_less(r, start, 1.0, 0.5 - 0.5 * sine)
    slope = simd.where_less(start, r, -0.5 * rate * cosine)
    return simd.where_less(r, stop, value), simd.where_less(r, stop, slope)
