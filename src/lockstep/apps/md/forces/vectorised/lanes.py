"""What the vectorised kernels share. Each lane holds one atom, and meets its neighbours in turn.

A *batch* is up to `WIDTH` owned atoms of one type. In the table of `batches` it has a row with
those atoms, and then a row for each of their neighbours. Spare places name a point that is far off.
"""

import itertools
import math
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from lockstep.apps.kernels import elementary, simd
from lockstep.apps.kernels.kernel import (
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Reals,
    also_compiled,
    inlined,
    unsigned,
)
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.columns import FAR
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

    kernel: Callable[..., None]
    tables: tuple[Any, ...]
    """The kernel takes the points, their `batches`, these, and the `out` and `rounder` of `end`."""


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


@Kernel
def batches(
    points: In2, firsts: IndicesIn, others: IndicesIn, limits: In2
) -> tuple[Indices, Indices]:
    """Each batch's first row, and the table. `limits` are squares of cutoffs, or zero."""
    owned, far, most = len(firsts) - 1, len(points) - 1, 0
    for i in range(owned):
        most = max(most, firsts[i + 1] - firsts[i])
    heads = np.zeros(owned // WIDTH + len(limits) + 1, np.int32)
    table, done = np.empty(len(heads) * (most + 2) * WIDTH, np.int32), 0
    for kind in range(len(limits)):
        i = 0 if limits[kind].max() else owned
        while True:
            top = heads[done] * WIDTH
            lane = end = 0
            table[top : top + (most + 2) * WIDTH] = far
            while lane < WIDTH and i < owned:
                if points[i, TYPE] == kind:
                    table[top + lane], at = i, top + WIDTH + lane
                    at = _list_near(points, i, others[firsts[i] : firsts[i + 1]], limits, table, at)
                    table[at], end, lane = far, max(end, at - lane), lane + 1
                i += 1
            if not lane:
                break
            for spare in range(lane, WIDTH):  # Any real point is far from a spare atom.
                table[top + WIDTH + spare : end : WIDTH] = 0
            heads[done + 1], done = end // WIDTH, done + 1
    return heads[: done + 1], table


@inlined
def _list_near(points: Reals, i: int, listed: Indices, limits: Reals, table: Any, at: int) -> int:
    x, y, z, kind = points[i, 0], points[i, 1], points[i, 2], unsigned(points[i, TYPE])
    for each in range(len(listed)):
        table[unsigned(at)] = j = unsigned(listed[each])
        dx, dy, dz = points[j, 0] - x, points[j, 1] - y, points[j, 2] - z
        limit = limits[kind, unsigned(points[j, TYPE])] if len(limits) > 1 else limits[0, 0]
        at += WIDTH * (dx * dx + dy * dy + dz * dz < limit)
    return at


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

    Each is rounded as in `pairwise`, so that sums over atoms do not depend on the domains.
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
    total = simd.doubles(terms[0])
    for at in range(1, len(terms)):
        total = simd.fma(total, x, terms[at])
    return total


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
    rate = (math.pi / 2) / half_width
    sine, cosine = sin_cos(simd.clamp((r - middle) * rate, -math.pi / 2, math.pi / 2))
    start, stop = middle - half_width, middle + half_width
    value = simd.if_less(r, start, 1.0, 0.5 - 0.5 * sine)
    slope = simd.where_less(start, r, -0.5 * rate * cosine)
    return simd.where_less(r, stop, value), simd.where_less(r, stop, slope)
