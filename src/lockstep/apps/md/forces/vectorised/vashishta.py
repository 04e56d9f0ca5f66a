"""Vashishta's potential (Phys. Rev. B 41, 12197), with the files of LAMMPS's `vashishta`.

Its pairs reach much further than its angles, so each has a kernel with its own neighbours.
"""

import numpy as np

from lockstep.apps.kernels import elementary, simd
from lockstep.apps.kernels.kernel import In2, In3, In4, IndicesIn, Kernel, Out2
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.by_type import look_up, look_up_both
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import ENERGY, KIND, PER_R, UNIT, R, get, put

_COULOMB = 14.399645  # In metal units.
_CORE, _DIPOLES, _SHIFT, _ROW = range(0, 16, 4)
_SO_FAR, _PUSH, _PAIRS_KEPT = range(lanes.KEPT, lanes.KEPT + 3)
_FADE, _FADING, _ANGLES_KEPT = range(lanes.KEPT, lanes.KEPT + 3)


class Pairs:
    cost = Cost(1e-7, 1.5e-8)

    def __init__(self, part: Part) -> None:
        columns = lanes.triplets(part, 14).diagonal(axis1=2, axis2=3)
        height, eta, one, other, near, dipoles, far, dispersion, self.cutoffs = columns[:9]
        first, fourth = (1 / np.where(each, each, np.inf) for each in (near, far))
        exp, r, charges = np.vectorize(elementary.exp), self.cutoffs, _COULOMB * one * other
        r = np.where(r > 0, r, 1.0)
        terms = [
            height * exp(-eta * np.vectorize(elementary.log)(r)),
            charges * exp(-first * r) / r,
        ]
        terms += [-dipoles * exp(-fourth * r) / (r * r) ** 2, -dispersion / (r * r * r) ** 2]
        falls = (eta / r, first + 1 / r, fourth + 4 / r, 6 / r)
        push = np.multiply(terms, falls).sum(axis=0)  # The force too ends at zero.
        rows = [height, eta, charges, first, dipoles, fourth, dispersion, r]
        rows += [np.sum(terms, axis=0), push, r, r]
        self.kernel, self.tables = _add_pairs, (np.stack(rows, axis=-1).copy(),)


class Angles:
    cost = Cost(5e-8, 1e-9)

    def __init__(self, part: Part) -> None:
        bending, gamma, reach, limit, centre = lanes.triplets(part, 14)[9:]
        gamma, self.cutoffs = (each.diagonal(axis1=1, axis2=2) for each in (gamma, reach))
        bonds = np.stack([gamma, self.cutoffs] * 2, axis=-1).copy()
        angles = np.stack([bending, limit, centre, centre], axis=-1).copy()
        self.kernel, self.tables = _add_angles, (bonds, angles)


@Kernel
def _add_pairs(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In3,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, parameters)
    kept = lanes.room_for(heads, _PAIRS_KEPT, parameters)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _PAIRS_KEPT)
        first, own = kind * len(parameters) * _ROW, simd.like(kept, 0.0)
        for j in range(0, end, _PAIRS_KEPT):
            put(kept, j + _SO_FAR, lanes.log(get(kept, j + PER_R)))
        for j in range(0, end, _PAIRS_KEPT):
            r, per_r, types = lanes.get_three(kept, j + R)
            height, eta, charges, screening = look_up(parameters, first + _CORE, types, _ROW)
            core = height * lanes.exp(eta * get(kept, j + _SO_FAR))
            charges = charges * per_r * lanes.exp(0 - screening * r)
            put(kept, j + _SO_FAR, core + charges)
            put(kept, j + _PUSH, simd.fma(core, eta, charges) * per_r + charges * screening)
        for j in range(0, end, _PAIRS_KEPT):
            r, per_r, types = lanes.get_three(kept, j + R)
            per_r2 = per_r * per_r
            dipoles, screening, dispersion, cutoff = look_up(
                parameters, first + _DIPOLES, types, _ROW
            )
            last_energy, last_push, _, _ = look_up(parameters, first + _SHIFT, types, _ROW)
            dipoles = dipoles * per_r2 * per_r2 * lanes.exp(0 - screening * r)
            dispersion = dispersion * per_r2 * per_r2 * per_r2
            energy = get(kept, j + _SO_FAR) - dispersion - last_energy + last_push * (r - cutoff)
            push = get(kept, j + _PUSH) - last_push - 6 * dispersion * per_r
            push = push - dipoles * simd.fma(per_r, 4.0, screening)
            own = own + lanes.add_pair(kept, j, energy - dipoles, push)
        lanes.end(heads, table, batch, kept, _PAIRS_KEPT, own, out, rounder)


@Kernel
def _add_angles(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    bonds: In3, angles: In4,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, bonds)
    kept, kinds = lanes.room_for(heads, _ANGLES_KEPT, bonds), len(bonds)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _ANGLES_KEPT)
        own = simd.like(kept, 0.0)
        for j in range(0, end, _ANGLES_KEPT):
            gamma, reach, _, _ = look_up(bonds, kind * kinds * 4, get(kept, j + KIND), 4)
            per_gap = 1 / simd.minimum(get(kept, j + R) - reach, -1e-9)
            fade = lanes.exp(simd.maximum(gamma * per_gap, -200.0)) * get(kept, j + lanes.REAL)
            put(kept, j + _FADE, simd.where_less(lanes.least_exponent(kept), gamma * per_gap, fade))
            put(kept, j + _FADING, gamma * per_gap * per_gap)
            unit = lanes.get_three(kept, j + UNIT)
            for k in range(0, j, _ANGLES_KEPT):
                types = get(kept, k + KIND), get(kept, j + KIND), 4
                bending, limit, centre, _ = look_up_both(angles, kind * kinds * kinds * 4, *types)
                other = lanes.get_three(kept, k + UNIT)
                off = centre - lanes.dot(unit, other)
                damping = 1 / simd.fma(limit * off, off, 1.0)
                half = bending * get(kept, j + _FADE) * get(kept, k + _FADE) * off * damping
                for one, towards in ((j, other), (k, unit)):
                    lanes.push(kept, one, towards, 2 * half * damping)
                    lanes.add(kept, one + ENERGY, half * off * (1 / 3))  # Each atom has a third.
        for j in range(0, end, _ANGLES_KEPT):
            lanes.swing(kept, j, 3 * get(kept, j + ENERGY) * get(kept, j + _FADING))
            own = simd.fma(get(kept, j + ENERGY), 0.5, own)
        lanes.end(heads, table, batch, kept, _ANGLES_KEPT, own, out, rounder)
