"""The Lennard-Jones potential, cut and not shifted, as LAMMPS's `lj/cut`."""

import numpy as np

from lockstep.apps.md import simd
from lockstep.apps.md.forces import Cost, columns
from lockstep.apps.md.kernel import (
    In2,
    In3,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    signed,
    unsigned,
)
from lockstep.apps.md.layout import ENERGY, FORCE, PAIRS, TALLY, TYPE, VIRIAL


class LennardJones:
    cost = Cost(1e-7, 5e-9)

    def __init__(self, epsilon: Reals, sigma: Reals, cutoffs: Reals) -> None:
        """Each argument has an entry for every pair of types."""
        self.cutoff = float(cutoffs.max())
        sixth = (sigma * sigma * sigma) ** 2
        terms = np.stack([48 * epsilon * sixth * sixth, -24 * epsilon * sixth, cutoffs**2], axis=1)
        alike = (terms == terms[:1, :, :1]).all()
        self._terms = np.ascontiguousarray(terms[:1, :, :1] if alike else terms)

    def load(self) -> None:
        columns.load(listing=False)
        _forces.load()

    def forces(self, points: Reals, ghosts: Reals, tally: bool) -> Reals:
        found = columns.sort(points, ghosts, self.cutoff)
        out = found.zeros(TALLY if tally else FORCE)
        _forces(found.table, *found.chunks(), self._terms, out)
        return found.unsorted(out)


@inlined
def _add(out: Reals, index: int, values: float) -> None:
    simd.store(out, index, simd.load(out, index) + values)


@Kernel
def _forces(table: In2, firsts: IndicesIn, chunks: IndicesIn, terms: In3, out: Out2) -> None:
    size, kinds, tally = table.shape[1], len(terms), len(out) == TALLY
    zero, half, one = simd.doubles(0.0), simd.doubles(0.5), simd.doubles(1.0)
    repulsion, attraction = simd.doubles(terms[0, 0, 0]), simd.doubles(terms[0, 1, 0])
    limit = simd.doubles(terms[0, 2, 0])
    for i in range(size):
        if firsts[i] == firsts[i + 1]:
            continue
        x, y, z = simd.doubles(table[0, i]), simd.doubles(table[1, i]), simd.doubles(table[2, i])
        fx = fy = fz = energy = virial = pairs = zero
        for chunk in range(unsigned(firsts[i]), unsigned(firsts[i + 1])):
            j = signed(chunks[chunk])
            if kinds > 1:
                row, others = int(table[TYPE, i]) * 3 * kinds, simd.load(table, TYPE * size + j)
                repulsion = simd.look_up(terms, row, others)
                attraction = simd.look_up(terms, row + kinds, others)
                limit = simd.look_up(terms, row + 2 * kinds, others)
            dx, dy = simd.load(table, j) - x, simd.load(table, size + j) - y
            dz = simd.load(table, 2 * size + j) - z
            r2 = simd.fma(dx, dx, simd.fma(dy, dy, dz * dz))
            per_r2 = simd.where_less(r2, limit, one / r2)
            per_r6 = per_r2 * per_r2 * per_r2
            work = simd.fma(repulsion, per_r6, attraction) * per_r6
            push = work * per_r2
            dx, dy, dz = dx * push, dy * push, dz * push
            fx, fy, fz = fx + dx, fy + dy, fz + dz
            _add(out, j, dx)
            _add(out, size + j, dy)
            _add(out, 2 * size + j, dz)
            if tally:
                share = simd.fma(attraction, per_r6, work) * simd.doubles(1 / 24)
                near = simd.where_less(r2, limit, half)
                energy, virial, pairs = energy + share, virial + work * half, pairs + near
                _add(out, ENERGY * size + j, share)
                _add(out, VIRIAL * size + j, work * half)
                _add(out, PAIRS * size + j, near)
        out[0, i] -= simd.total(fx)
        out[1, i] -= simd.total(fy)
        out[2, i] -= simd.total(fz)
        if tally:
            out[ENERGY, i] += simd.total(energy)
            out[VIRIAL, i] += simd.total(virial)
            out[PAIRS, i] += simd.total(pairs)
