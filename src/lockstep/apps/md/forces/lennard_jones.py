"""The Lennard-Jones potential, cut as in LAMMPS's `lj/cut`."""

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, IndicesIn, Kernel, Out2, Reals, signed, unsigned
from lockstep.apps.kernels.terms import Term, of_kernel
from lockstep.apps.md.forces import Cost, Points, Region, pairwise
from lockstep.apps.md.forces.pairwise import (
    BATCH,
    FOURTH,
    NEAR_ROOM,
    PAIR_ENERGY,
    PUSH,
    ROOM,
    SQUARE,
    get,
    put,
)
from lockstep.apps.md.timestep.layout import TYPE


class LennardJones(pairwise.Pairwise):
    cost = Cost(4e-8, 3e-9)

    def __init__(
        self, epsilon: Reals, sigma: Reals, cutoffs: Reals, *, shift: bool = False
    ) -> None:
        """Each array has an entry for every pair of types. `shift` makes energies end at zero."""
        self.cutoff = float(cutoffs.max())
        sixth = (sigma * sigma * sigma) ** 2
        ratio = sixth / np.where(cutoffs > 0, cutoffs * cutoffs * cutoffs, np.inf) ** 2
        offset = 4 * epsilon * ratio * (ratio - 1) * shift
        terms = [48 * epsilon * sixth * sixth, -24 * epsilon * sixth, cutoffs**2, offset]
        table = np.stack(terms, axis=2)
        self._terms = np.ascontiguousarray(table[:1, :1] if (table == table[0, 0]).all() else table)
        super().__init__(float(epsilon.max()) or 1.0, float(sigma.max()) or 1.0)

    def load(self) -> None:
        super().load()
        _forces.load()

    def terms(self, region: Region) -> list[Term]:
        return [of_kernel(_forces, region.points, self._terms, *self.rounders)]

    def forces(self, points: Points, sums: Reals, tally: bool) -> Reals:
        out = self.no_forces(len(points.rows), tally)
        _forces(points.firsts, points.others, out, points.rows, self._terms, *self.rounders)
        return out


@Kernel
def _forces(
    firsts: IndicesIn,
    others: IndicesIn,
    out: Out2,
    points: In2,
    terms: In3,
    force_rounder: float,
    energy_rounder: float,
) -> None:
    kinds, tally = len(terms), pairwise.is_tallying(out)
    repulsion, attraction = simd.doubles(terms[0, 0, 0]), simd.doubles(terms[0, 0, 1])
    limit, offset = simd.doubles(terms[0, 0, 2]), simd.doubles(terms[0, 0, 3])
    kept, near = simd.on_stack(ROOM, np.float64), simd.on_stack(NEAR_ROOM, np.int32)
    longest = 0.0
    for a in range(kinds):
        for b in range(kinds):
            longest = max(longest, terms[a, b, 2])
    for begin in range(0, len(firsts), BATCH):
        chunks = near[: pairwise.gather(points, firsts, others, begin, longest, kept, near)]
        for n in range(len(chunks)):
            chunk = signed(chunks[n])
            if kinds > 1:
                row = int(points[unsigned(firsts[unsigned(chunk)]), TYPE]) * kinds * 4
                places = get(kept, chunk, FOURTH) * 4.0
                repulsion, attraction, limit, offset = simd.look_up_rows(terms, row, places)
            r2 = get(kept, chunk, SQUARE)
            per_r2 = simd.where_less(r2, limit, 1.0 / r2)
            per_r6 = per_r2 * per_r2 * per_r2
            work = simd.fma(repulsion, per_r6, attraction) * per_r6
            put(kept, chunk, PUSH, work * per_r2)
            if tally:
                energy = simd.fma(attraction, per_r6, work) * (1 / 12)
                put(kept, chunk, PAIR_ENERGY, energy - simd.where_less(r2, limit, offset))
        pairwise.add_forces(out, firsts, others, chunks, kept, (force_rounder, energy_rounder))
