"""The Lennard-Jones potential, cut as in LAMMPS's `lj/cut`."""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, IndicesIn, Kernel, Out2, Reals, inlined, unsigned
from lockstep.apps.kernels.terms import Term, of_kernel
from lockstep.apps.md.forces import Cost, Region, pairwise
from lockstep.apps.md.forces.by_type import look_up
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
from lockstep.apps.md.timestep.layout import TYPE

_CROWD = 8.0  # Only the nearest neighbours push hard.


class LennardJones(pairwise.Pairwise):
    cost = Cost(4e-8, 3e-9)

    def __init__(
        self, epsilon: Reals, sigma: Reals, cutoffs: Reals, *, shift: bool = False
    ) -> None:
        """Each array has an entry for every pair of types. `shift` makes energies end at zero."""
        self.cutoff = float(cutoffs.max())
        table = table_of(epsilon, sigma, cutoffs, shift)
        self._terms = np.ascontiguousarray(table[:1, :1] if (table == table[0, 0]).all() else table)
        super().__init__(float(epsilon.max()) or 1.0, float(sigma.max()) or 1.0)

    def load(self) -> None:
        _forces.load()

    def terms(self, region: Region) -> list[Term]:
        return [of_kernel(_forces, region.points, self._terms, *self.rounders)]


def table_of(epsilon: Reals, sigma: Reals, cutoffs: Reals, shift: bool) -> Reals:
    """For each pair of types: what `pair` takes, the squared cutoff, and the energy's offset."""
    sixth = (sigma * sigma * sigma) ** 2
    ratio = sixth / np.where(cutoffs > 0, cutoffs * cutoffs * cutoffs, np.inf) ** 2
    offset = 4 * epsilon * ratio * (ratio - 1) * shift
    return np.stack([48 * epsilon * sixth * sixth, -24 * epsilon * sixth, cutoffs**2, offset], -1)


@inlined
def pair(repulsion: Any, attraction: Any, per_r2: Any) -> tuple[Any, Any]:
    """The energy, and the force times the distance."""
    per_r6 = per_r2 * per_r2 * per_r2
    work = simd.fma(repulsion, per_r6, attraction) * per_r6
    return simd.fma(attraction, per_r6, work) * (1 / 12), work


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
    kept, kinds, tally = simd.on_stack(ROOM, np.float64), len(terms), pairwise.is_tallying(out)
    repulsion, attraction = simd.doubles(terms[0, 0, 0]), simd.doubles(terms[0, 0, 1])
    limit, offset = simd.doubles(terms[0, 0, 2]), simd.doubles(terms[0, 0, 3])
    for begin in range(0, len(firsts), BATCH):
        batch, listed = firsts[begin : begin + BATCH], others[begin * WIDTH :]
        for n in range(len(batch)):
            square, types = pairwise.gather(points, batch, listed, n, kept)
            if kinds > 1:
                put(kept, n, FOURTH, types)
            put(kept, n, PUSH, 1.0 / square)
        for n in range(len(batch)):
            if kinds > 1:
                row = int(points[unsigned(batch[n]), TYPE]) * kinds * 4
                repulsion, attraction, limit, offset = look_up(terms, row, get(kept, n, FOURTH), 4)
            r2 = get(kept, n, SQUARE)
            per_r2 = simd.where_less(r2, limit, get(kept, n, PUSH))
            energy, work = pair(repulsion, attraction, per_r2)
            put(kept, n, PUSH, work * per_r2)
            if tally:
                put(kept, n, PAIR_ENERGY, energy - simd.where_less(r2, limit, offset))
        pairwise.add_forces(out, batch, listed, kept, (force_rounder, energy_rounder), _CROWD)
