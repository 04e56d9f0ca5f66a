"""The embedded-atom method. Its splines are LAMMPS's, so the two agree to rounding error."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    In2,
    In4,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.kernels.terms import Term, call_of, load_calls, of_kernel
from lockstep.apps.md.forces import FORCES, Cost, Pass, Region, pairwise, rounder, splines
from lockstep.apps.md.forces.eam_files import Tables
from lockstep.apps.md.forces.pairwise import (
    BATCH,
    FOURTH,
    PAIR_ENERGY,
    PUSH,
    ROOM,
    SQUARE,
    WIDTH,
    get,
    put,
)
from lockstep.apps.md.timestep.layout import ENERGY, POINT, TYPE

# An entry's places in the tables: of the density that its first point feels, of the one that it
# gives, and of the pair energy.
_FELT, _GIVEN, _PAIR, _PLACES = (n * BATCH * WIDTH for n in range(4))
_INTO = pairwise.SPARE  # How far its pairs are into their intervals.
# These borrow the places of what is not known yet, or not needed any more.
_DISTANCE, _PER_R, _EMBEDDING, _OWN, _OTHERS = PUSH, PUSH, FOURTH, FOURTH, PUSH
_CROWD = 128.0  # In a table, distant neighbours can push as hard as near ones.
_AHEAD = 48  # So many rows outlast a cache miss.
_SLIGHT = 2.0**-14  # Of the densities' scale. It takes a quarter of a million such to spoil a sum.


class EmbeddedAtom(pairwise.Pairwise):
    """Forces need every point's embedding slope, so the densities are added up first."""

    cost = Cost(6e-8, 1e-8)
    rounds = 2

    def __init__(self, tables: Tables, elements: Sequence[int]) -> None:
        """`elements` gives each type's place in the tables."""
        self.cutoff, self._tables = tables.cutoff, tables
        kinds = elements if len({*elements}) > 1 else elements[:1]
        both = np.ix_(kinds, kinds)
        felt = tables.density[both].swapaxes(0, 1)
        felt = felt[:1] if (felt == felt[0]).all() else felt
        self._pairs = splines.knots(np.concatenate([tables.pair[both], felt])).copy()
        """The pair energies, and then the densities that each type feels, or that all do."""
        self._embedding = splines.through(tables.embedding[list(elements)][None]).copy()
        self._grid = (1 / tables.dr, tables.cutoff * tables.cutoff)
        super().__init__(1.0, 1.0)
        # Some tables soar where no atom gets, and a grid that held that would be far too coarse.
        largest = np.clip(np.abs(tables.density[both]).max(), tables.rho_max, 16 * tables.rho_max)
        self._density_rounder = rounder(16 * largest)
        self._deficits: Reals | None = None
        """If densities can cancel: as `_pairs`, with only their negative parts."""
        if felt.min() < -_SLIGHT * largest:
            self._deficits = splines.knots(np.minimum(self._pairs[..., 0], 0)).copy()

    def load(self) -> None:
        self._pairs = splines.aligned(self._pairs)
        _embed.load()
        load_calls(_densities, _embed_rows, _forces)

    def evaluate(self, region: Region) -> Reals:
        unit, rows, tables = (
            3 / self._density_rounder / self.coarser_sums,
            region.rows,
            self._tables,
        )
        if self._deficits is not None:
            # Unless they are large, a sum that is not exact lies beyond the table.
            deficits = region.add_up(1, self._first, True)[:, 0] * (-8 * unit)
        densities = region.add_up(1, self._first, False)
        sloped, grid = (
            region.shared("sloped", POINT, are_points=True)[rows],
            (tables.drho, tables.rho_max),
        )
        energies = _embed(region.points[rows], densities, self._embedding, *grid, sloped)
        totals = super().evaluate(region)
        if self._deficits is not None:
            totals[:, -1] = np.maximum(totals[:, -1], deficits)
        if region.tally:
            # Beyond the table, only energies depend on the density. Its terms need not be small.
            totals[:, -1] = np.maximum(totals[:, -1], np.abs(densities[:, 0]) * unit)
            totals[:, ENERGY] += energies + self.rounders[1] - self.rounders[1]
            totals[:, self.tally_width] = densities[:, 0] > tables.rho_max
        return totals

    def passes(self, region: Region) -> list[Pass]:
        if self._deficits is not None:
            return []
        sloped, tables = region.shared("sloped", POINT, are_points=True), self._tables

        def embed(rows: Indices, densities: Reals) -> Term:
            rules = (self._embedding, tables.drho, tables.rho_max)
            return call_of(_embed_rows, rows, region.points, densities, *rules, sloped)

        first = Pass(1, self._first(region, False), region.points, embed)
        return [first, Pass(FORCES, self.terms(region), sloped)]

    def unrounded(self) -> tuple[list[tuple[Kernel[..., Any], int, tuple[Any, ...]]], float]:
        """For LAMMPS's ranks: each kernel, how many arguments precede its tables, and those.

        Also the density at which the table ends.
        """
        pairs, tables = (self._pairs, *self._grid, 0.0), self._tables
        embedding = (_embed, 2, (self._embedding, tables.drho, tables.rho_max))
        forces = (_forces, 5, (*pairs, pairwise.UNROUNDED))
        return [(_densities, 4, pairs), embedding, forces], tables.rho_max

    def _first(self, region: Region, of_deficits: bool) -> list[Term]:
        knots = self._deficits if of_deficits else self._pairs
        tables = (knots, *self._grid, self._density_rounder * self.coarser_sums)
        return [of_kernel(_densities, region.points, *tables)]

    def terms(self, region: Region) -> list[Term]:
        sloped = region.shared("sloped", POINT, are_points=True)
        sloped[-WIDTH:] = region.points[-WIDTH:]
        return [of_kernel(_forces, region.points, sloped, self._pairs, *self._grid, *self.rounders)]


@inlined
def _locate(
    points: Reals,
    firsts: Indices,
    others: Indices,
    knots: Reals,
    per_dr: float,
    kept: Reals,
    places: Indices,
) -> None:
    _, kinds, samples, width = knots.shape
    table, row = float(width * samples), float(width * samples * kinds)
    per_feeler = row * (len(knots) > kinds + 1)
    for n in range(len(firsts)):
        (number, t), at = splines.interval(get(kept, n, _DISTANCE) * per_dr, samples - 1), n * WIDTH
        put(kept, n, _INTO, t)
        pair = number * float(width)
        felt = pair + row * kinds
        if kinds > 1:
            kind = points[unsigned(firsts[n]), TYPE]
            types = simd.load_rows(points, others, at)[TYPE]
            simd.store_whole(places, _GIVEN + at, simd.fma(types, per_feeler, felt + kind * table))
            felt = simd.fma(types, table, felt + kind * per_feeler)
            pair = simd.fma(simd.minimum(types, kind), row, pair)  # Half as much to be cached.
            pair = simd.fma(simd.maximum(types, kind), table, pair)
        simd.store_whole(places, _FELT + at, felt)
        simd.store_whole(places, _PAIR + at, pair)


@Kernel
def _densities(
    firsts: IndicesIn,
    others: IndicesIn,
    out: Out2,
    points: In2,
    knots: In4,
    per_dr: float,
    limit: float,
    rounder: float,
) -> None:
    kept, places = simd.on_stack(ROOM, np.float64), simd.on_stack(_PLACES, np.int32)
    is_alloy = knots.shape[1] > 1
    for begin in range(0, len(firsts), BATCH):
        batch, listed = firsts[begin : begin + BATCH], others[begin * WIDTH :]
        for n in range(len(batch)):
            put(kept, n, _DISTANCE, simd.sqrt(pairwise.gather(points, batch, listed, n, kept)[0]))
        _locate(points, batch, listed, knots, per_dr, kept, places)
        for n in range(len(batch)):
            r2, t, at = get(kept, n, SQUARE), get(kept, n, _INTO), n * WIDTH
            felt = splines.between(knots, places, _FELT + at, t)[0]
            given = felt = simd.where_less(r2, limit, felt + rounder - rounder)
            if is_alloy:
                given = splines.between(knots, places, _GIVEN + at, t)[0]
                given = simd.where_less(r2, limit, given + rounder - rounder)
            put(kept, n, _OWN, felt)
            put(kept, n, _OTHERS, given)
        for n in range(len(batch)):
            simd.add_at(out, listed, n * WIDTH, get(kept, n, _OTHERS))
            out[unsigned(batch[n]), 0] += simd.total(get(kept, n, _OWN))


@Kernel
def _embed(
    points: In2, densities: In2, cubics: In4, drho: float, rho_max: float, sloped: Out2
) -> Reals:
    """Copies the points, with embedding slopes in place of their types. Returns their energies."""
    energies = np.empty(len(densities))
    for i in range(len(densities)):
        energies[i] = _embed_one(points, densities, cubics, drho, rho_max, sloped, i)
    return energies


@Kernel
def _embed_rows(
    rows: IndicesIn,
    points: In2,
    densities: In2,
    cubics: In4,
    drho: float,
    rho_max: float,
    sloped: Out2,
) -> None:
    for i in range(unsigned(rows[0]), unsigned(rows[1])):
        simd.prefetch_to_write(sloped, (signed(i) + _AHEAD) * POINT)
        _embed_one(points, densities, cubics, drho, rho_max, sloped, i)


@inlined
def _embed_one(
    points: Reals, densities: Reals, cubics: Reals, drho: float, rho_max: float, out: Reals, i: int
) -> float:
    out[i, 0], out[i, 1], out[i, 2] = points[i, 0], points[i, 1], points[i, 2]
    rho = densities[i, 0]
    place = rho * (1 / drho)
    interval = math.floor(min(place, cubics.shape[2] - 1.0)) if place > 0 else 0
    t = min(place - interval, 1.0)
    constant, linear, square, cube = cubics[0, unsigned(points[i, TYPE]), unsigned(interval)]
    out[i, POINT - 1] = slope = ((3 * cube * t + 2 * square) * t + linear) * (1 / drho)
    value = ((cube * t + square) * t + linear) * t + constant
    return float(value + slope * max(rho - rho_max, 0.0))


@Kernel
def _forces(
    firsts: IndicesIn,
    others: IndicesIn,
    out: Out2,
    points: In2,
    sloped: In2,
    knots: In4,
    per_dr: float,
    limit: float,
    force_rounder: float,
    energy_rounder: float,
) -> None:
    kept, places = simd.on_stack(ROOM, np.float64), simd.on_stack(_PLACES, np.int32)
    is_alloy = knots.shape[1] > 1
    for begin in range(0, len(firsts), BATCH):
        batch, listed = firsts[begin : begin + BATCH], others[begin * WIDTH :]
        for n in range(len(batch)):
            square, slopes = pairwise.gather(sloped, batch, listed, n, kept)
            put(kept, n, FOURTH, slopes)
            put(kept, n, _DISTANCE, simd.sqrt(square))
        _locate(points, batch, listed, knots, per_dr, kept, places)
        for n in range(len(batch)):
            t, at, slope = get(kept, n, _INTO), n * WIDTH, sloped[unsigned(batch[n]), POINT - 1]
            put(kept, n, _PER_R, 1.0 / get(kept, n, _DISTANCE))
            given = felt = splines.between(knots, places, _FELT + at, t)[1]
            if is_alloy:
                given = splines.between(knots, places, _GIVEN + at, t)[1]
            # Not fused, so that it is the same from either end.
            put(kept, n, _EMBEDDING, felt * slope + given * get(kept, n, FOURTH))
        for n in range(len(batch)):
            product, rise = splines.between(knots, places, _PAIR + n * WIDTH, get(kept, n, _INTO))
            per_r = simd.where_less(get(kept, n, SQUARE), limit, get(kept, n, _PER_R))
            rise = simd.fma(rise, per_r, get(kept, n, _EMBEDDING))
            put(kept, n, PUSH, (product * per_r * per_r - rise * per_dr) * per_r)
            put(kept, n, PAIR_ENERGY, product * per_r)
        pairwise.add_forces(out, batch, listed, kept, (force_rounder, energy_rounder), _CROWD)
