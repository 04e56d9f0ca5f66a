"""The embedded-atom method. Its splines are LAMMPS's, so the two agree to rounding error."""

import math
from collections.abc import Sequence

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import (
    In2,
    In4,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    load_all,
    unsigned,
)
from lockstep.apps.md.forces import Cost, Points, pairwise, splines
from lockstep.apps.md.forces.eam_files import Tables
from lockstep.apps.md.forces.pairwise import WIDTH
from lockstep.apps.md.timestep.layout import ENERGY, POINT, TYPE

# Each interval of a pair of types holds three cubics side by side, to share cache lines.
_FELT, _GIVEN, _PAIR = 0, 4, 8


class EmbeddedAtom(pairwise.Pairwise):
    """Forces need every point's embedding slope, so the densities are added up first."""

    cost = Cost(6e-8, 1e-8)
    rounds = 1

    def __init__(self, tables: Tables, elements: Sequence[int]) -> None:
        """`elements` gives each type's place in the tables."""
        self.cutoff, self._tables = tables.cutoff, tables
        both = np.ix_(elements, elements)
        density, pair = splines.through(tables.density[both]), splines.through(tables.pair[both])
        self._pairs = np.concatenate([density.swapaxes(0, 1), density, pair], axis=-1).copy()
        self._embedding = splines.through(tables.embedding[list(elements)][None]).copy()
        self._grid = (1 / tables.dr, tables.cutoff * tables.cutoff)
        super().__init__(1.0, 1.0)
        # Some tables soar where no atom gets, and a grid that held that would be far too coarse.
        largest = np.clip(np.abs(tables.density[both]).max(), tables.rho_max, 16 * tables.rho_max)
        self._density_rounder = pairwise.rounder(16 * largest)

    def load(self) -> None:
        super().load()
        load_all(_densities, _embed, _forces)

    def partial_sums(self, points: Points, sums: Reals) -> Reals:
        out = np.zeros((len(points.rows), 1))
        listed = (points.rows, points.firsts, points.others)
        _densities(*listed, self._pairs, *self._grid, self._density_rounder, out)
        return out

    def forces(self, points: Points, sums: Reals, tally: bool) -> Reals:
        tables, out = self._tables, self.no_forces(len(points.rows), tally)
        sloped, energies = _embed(
            points.rows, sums, points.sources, self._embedding, tables.drho, tables.rho_max
        )
        listed = (sloped, points.firsts, points.others)
        _forces(points.rows, *listed, self._pairs, *self._grid, *self._rounders, out)
        if tally:
            rounder = self._rounders[1]
            out[points.owned, ENERGY] += energies[points.owned] + rounder - rounder
        return out

    def dense(self, points: Points, sums: Reals) -> Reals:
        out = super().dense(points, sums)
        out[points.owned] = sums[points.sources[points.owned]] > self._tables.rho_max
        return out


@Kernel
def _densities(
    points: In2,
    firsts: IndicesIn,
    others: IndicesIn,
    cubics: In4,
    per_dr: float,
    limit: float,
    rounder: float,
    out: Out2,
) -> None:
    for chunk in range(len(firsts)):
        i, at = unsigned(firsts[chunk]), chunk * WIDTH
        _, _, _, r2, types = pairwise.reach(points, i, others, at)
        if not simd.less_bits(r2, limit):
            continue
        rows, t = splines.locate(cubics, simd.sqrt(r2) * per_dr, points[i, TYPE], types)
        felt = simd.where_less(
            r2, limit, splines.value(cubics, _FELT, rows, t)[0] + rounder - rounder
        )
        given = felt
        if len(cubics) > 1:
            given = splines.value(cubics, _GIVEN, rows, t)[0] + rounder - rounder
            given = simd.where_less(r2, limit, given)
        simd.add_at(out, others, at, given)
        out[i, 0] += simd.total(felt)


@Kernel
def _embed(
    points: In2, densities: In2, sources: IndicesIn, cubics: In4, drho: float, rho_max: float
) -> tuple[Reals, Reals]:
    """The points with their embedding slopes in place of their types, and their energies."""
    sloped, energies, intervals = points.copy(), np.empty(len(sources)), cubics.shape[2]
    for i in range(len(sources)):
        rho = densities[unsigned(sources[i]), 0]
        place = rho * (1 / drho)
        interval = math.floor(min(place, intervals - 1.0)) if place > 0 else 0
        t = min(place - interval, 1.0)
        constant, linear, square, cube = cubics[0, unsigned(points[i, TYPE]), unsigned(interval)]
        sloped[i, POINT - 1] = slope = ((3 * cube * t + 2 * square) * t + linear) * (1 / drho)
        value = ((cube * t + square) * t + linear) * t + constant
        energies[i] = value + slope * max(rho - rho_max, 0.0)
    return sloped, energies


@Kernel
def _forces(
    points: In2,
    sloped: In2,
    firsts: IndicesIn,
    others: IndicesIn,
    cubics: In4,
    per_dr: float,
    limit: float,
    force_rounder: float,
    energy_rounder: float,
    out: Out2,
) -> None:
    tally = pairwise.is_tallying(out)
    for chunk in range(len(firsts)):
        i, at = unsigned(firsts[chunk]), chunk * WIDTH
        dx, dy, dz, r2, slopes = pairwise.reach(sloped, i, others, at)
        if not simd.less_bits(r2, limit):
            continue
        types = simd.load_rows(points, others, at)[TYPE] if len(cubics) > 1 else slopes
        r = simd.sqrt(r2)
        rows, t = splines.locate(cubics, r * per_dr, points[i, TYPE], types)
        felt = splines.value(cubics, _FELT, rows, t)[1]
        given = splines.value(cubics, _GIVEN, rows, t)[1] if len(cubics) > 1 else felt
        product, rise = splines.value(cubics, _PAIR, rows, t)
        per_r = simd.where_less(r2, limit, 1.0 / r)
        # Not fused, so that it is the same from either end.
        rise = simd.fma(rise, per_r, felt * sloped[i, POINT - 1] + given * slopes)
        push = (product * per_r * per_r - rise * per_dr) * per_r
        pairwise.add_forces(out, i, others, at, (dx, dy, dz), push, force_rounder)
        if tally:
            pairwise.add_tallies(out, i, others, at, product * per_r, push * r2, energy_rounder)
            pairwise.add_virials(out, i, others, at, (dx, dy, dz), push, energy_rounder)
