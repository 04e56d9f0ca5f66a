"""The embedded-atom method. Its splines are LAMMPS's, so the two agree to rounding error."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from lockstep.apps.md import simd
from lockstep.apps.md.forces import Cost, columns
from lockstep.apps.md.forces.columns import WIDTH
from lockstep.apps.md.inputs.eam_files import Tables
from lockstep.apps.md.kernel import (
    In1,
    In2,
    In4,
    IndicesIn,
    Kernel,
    Out1,
    Out2,
    Reals,
    inlined,
    load_all,
)
from lockstep.apps.md.layout import EMBEDDING, ENERGY, FORCE, PAIRS, SLOPE, TALLY, TYPE, VIRIAL

# Each interval of a pair of types holds three cubics side by side, to share cache lines.
_FELT, _GIVEN, _PAIR = 0, 4, 8
_LANE_NUMBERS = np.arange(WIDTH, dtype=float)


class EmbeddedAtom:
    """Forces need every ghost's embedding slope, so a timestep has two rounds."""

    cost = Cost(1e-7, 2e-8)

    def __init__(self, tables: Tables, elements: Sequence[int]) -> None:
        """`elements` gives each type's place in the tables."""
        self.cutoff, self._tables = tables.cutoff, tables
        both = np.ix_(elements, elements)
        density, pair = _splines(tables.density[both]), _splines(tables.pair[both])
        self._pairs = np.concatenate([density.swapaxes(0, 1), density, pair], axis=-1).copy()
        self._embedding = _splines(tables.embedding[list(elements)][None]).copy()

    def load(self) -> None:
        columns.load(listing=True)
        load_all(_densities, _embed, _forces)

    def embed(self, points: Reals, ghosts: Reals) -> Reals:
        """Each point's `SLOPE` and `EMBEDDING`."""
        found, tables = columns.sort(points, ghosts, self.cutoff), self._tables
        density, out = found.zeros(1)[0], found.zeros(2)
        _densities(found.table, *found.neighbours(self.cutoff), self._pairs, tables.dr, density)
        _embed(
            found.table,
            density[: found.first_ghost],
            self._embedding,
            tables.drho,
            tables.rho_max,
            out,
        )
        return found.unsorted(out)

    def forces(self, points: Reals, ghosts: Reals, tally: bool) -> Reals:
        found = columns.sort(points, ghosts, self.cutoff)
        out = found.zeros(TALLY if tally else FORCE)
        _forces(found.table, *found.neighbours(self.cutoff), self._pairs, self._tables.dr, out)
        if tally:
            out[ENERGY] += found.table[EMBEDDING]
        return found.unsorted(out)


def _splines(values: Reals) -> Reals:
    """Hermite cubics for each interval of the last axis, with the constant term first."""
    slopes = np.gradient(values, axis=-1)
    slopes[..., 2:-2] = (4 * slopes[..., 2:-2] - (values[..., 4:] - values[..., :-4]) / 4) / 3
    rise, left, right = np.diff(values), slopes[..., :-1], slopes[..., 1:]
    return np.stack(
        [values[..., :-1], left, 3 * rise - 2 * left - right, left + right - 2 * rise], -1
    )


@inlined
def _locate(place: Any, intervals: int) -> tuple[Any, Any]:
    """The interval, and how far into it. Beyond the table, the last sample holds."""
    zero = simd.doubles(0.0)
    interval = simd.floor(simd.clamp(place, zero, simd.doubles(intervals - 1.0)))
    return interval, simd.clamp(place - interval, simd.doubles(-math.inf), simd.doubles(1.0))


@inlined
def _cubic(cubics: Reals, first: int, rows: Any, t: Any) -> tuple[Any, Any]:
    """The value, and the slope per interval."""
    cube = simd.look_up(cubics, first + 3, rows)
    high = simd.fma(cube, t, simd.look_up(cubics, first + 2, rows))
    low = simd.fma(high, t, simd.look_up(cubics, first + 1, rows))
    value = simd.fma(low, t, simd.look_up(cubics, first, rows))
    return value, simd.fma(simd.fma(cube, t, high), t, low)


@inlined
def _reach(table: Reals, i: int, j: Any, cubics: Reals, per_dr: float) -> tuple[Any, ...]:
    """From slot `i` to slots `j`: the vector, the distance, and where that lies in `cubics`."""
    size, (kinds, _, intervals, width) = table.shape[1], cubics.shape
    dx = simd.look_up(table, 0, j) - simd.doubles(table[0, i])
    dy = simd.look_up(table, size, j) - simd.doubles(table[1, i])
    dz = simd.look_up(table, 2 * size, j) - simd.doubles(table[2, i])
    r = simd.sqrt(simd.fma(dx, dx, simd.fma(dy, dy, dz * dz)))
    rows, t = _locate(r * simd.doubles(per_dr), intervals)
    if kinds > 1:
        pair = simd.doubles(table[TYPE, i] * kinds) + simd.look_up(table, TYPE * size, j)
        rows = simd.fma(pair, simd.doubles(float(intervals)), rows)
    return dx, dy, dz, r, rows * simd.doubles(float(width)), t


@Kernel
def _densities(
    table: In2, firsts: IndicesIn, others: IndicesIn, cubics: In4, dr: float, out: Out1
) -> None:
    lane = simd.load(_LANE_NUMBERS, 0)
    for i in range(table.shape[1]):
        total = simd.doubles(0.0)
        for pair in range(firsts[i], firsts[i + 1], WIDTH):
            j, left = simd.load_whole(others, pair), simd.doubles(float(firsts[i + 1] - pair))
            _, _, _, _, rows, t = _reach(table, i, j, cubics, 1 / dr)
            felt = _cubic(cubics, _FELT, rows, t)[0]
            given = _cubic(cubics, _GIVEN, rows, t)[0] if len(cubics) > 1 else felt
            total = total + simd.where_less(lane, left, felt)
            simd.add_at(out, 0, j, simd.where_less(lane, left, given))
        out[i] += simd.total(total)


@Kernel
def _embed(table: In2, density: In1, cubics: In4, drho: float, rho_max: float, out: Out2) -> None:
    size, intervals, per_drho = table.shape[1], cubics.shape[2], simd.doubles(1 / drho)
    for i in range(0, len(density), WIDTH):
        rho, kind = simd.load(density, i), simd.load(table, TYPE * size + i)
        interval, t = _locate(rho * per_drho, intervals)
        rows = simd.fma(kind, simd.doubles(float(intervals)), interval) * simd.doubles(4.0)
        value, slope = _cubic(cubics, 0, rows, t)
        beyond = simd.where_less(simd.doubles(rho_max), rho, rho - simd.doubles(rho_max))
        simd.store(out, i, slope * per_drho)
        simd.store(out, size + i, simd.fma(slope * per_drho, beyond, value))


@Kernel
def _forces(
    table: In2, firsts: IndicesIn, others: IndicesIn, cubics: In4, dr: float, out: Out2
) -> None:
    size, lane, half = table.shape[1], simd.load(_LANE_NUMBERS, 0), simd.doubles(0.5)
    for i in range(size):
        fx = fy = fz = simd.doubles(0.0)
        for pair in range(firsts[i], firsts[i + 1], WIDTH):
            j, left = simd.load_whole(others, pair), simd.doubles(float(firsts[i + 1] - pair))
            dx, dy, dz, r, rows, t = _reach(table, i, j, cubics, 1 / dr)
            felt = _cubic(cubics, _FELT, rows, t)[1]
            given = _cubic(cubics, _GIVEN, rows, t)[1] if len(cubics) > 1 else felt
            product, rise = _cubic(cubics, _PAIR, rows, t)
            per_r = simd.doubles(1.0) / r
            rise = simd.fma(simd.doubles(table[SLOPE, i]), felt, rise * per_r)
            rise = simd.fma(simd.look_up(table, SLOPE * size, j), given, rise)
            force = product * per_r * per_r - rise * simd.doubles(1 / dr)
            push = simd.where_less(lane, left, force * per_r)
            dx, dy, dz = dx * push, dy * push, dz * push
            fx, fy, fz = fx + dx, fy + dy, fz + dz
            simd.add_at(out, 0, j, dx)
            simd.add_at(out, size, j, dy)
            simd.add_at(out, 2 * size, j, dz)
            if len(out) == TALLY:
                for row, value in (
                    (ENERGY, product * per_r * half),
                    (VIRIAL, force * r * half),
                    (PAIRS, half),
                ):
                    share = simd.where_less(lane, left, value)
                    simd.add_at(out, row * size, j, share)
                    out[row, i] += simd.total(share)
        out[0, i] -= simd.total(fx)
        out[1, i] -= simd.total(fy)
        out[2, i] -= simd.total(fz)
