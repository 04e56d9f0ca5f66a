"""The Stillinger-Weber potential (Phys. Rev. B 31, 5262), with the files of LAMMPS's `sw`."""

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, In4, IndicesIn, Kernel, Out2, Reals
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.by_type import look_up, look_up_both, row_of
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import ENERGY, KIND, PER_R, REAL, UNIT, R, get, put

_PAIR, _RANGE, _ANGLE, _PARAMETERS = range(0, 16, 4)
_INSIDE, _STEEPNESS, _FADE, _KEPT = range(lanes.KEPT, lanes.KEPT + 4)
_NOTHING = 48.0  # Where both exponents are below minus this, a force is under 1e-16 of a bond's.


class StillingerWeber:
    cost = Cost(1.5e-7, 1e-8)

    def __init__(self, columns: Reals) -> None:
        """Those of LAMMPS's files, as from `lanes.triplets`, without the tolerance."""
        epsilon, sigma, a, bending, gamma, centre, height, core, p, q = columns
        rows = [height * epsilon, core, p, q, sigma, a * sigma, gamma, gamma]
        parameters = np.stack([*rows, bending * epsilon, centre, centre, centre], axis=-1)
        is_usual = ((p == 4) & (q == 0)).diagonal(axis1=1, axis2=2).all()
        self.kernel, self.tables = _add, (parameters, int(is_usual))
        self.cutoffs = ((a - gamma.clip(0, 1) / _NOTHING) * sigma).diagonal(axis1=1, axis2=2)

    @classmethod
    def of(cls, part: Part) -> "StillingerWeber":
        columns = lanes.triplets(part, 11)
        if columns[-1][part.pairs].any():
            raise lanes.Unsuited
        return cls(columns[:-1])


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In4, is_usual: int,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, parameters)
    kept, kinds = lanes.room_for(heads, _KEPT, parameters), len(parameters)
    bond = (kinds + 1) * _PARAMETERS
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _KEPT)
        first, zero = row_of(parameters, kind) * kinds * kinds * _PARAMETERS, simd.like(kept, 0.0)
        for j in range(0, end, _KEPT):
            types = get(kept, j + KIND)
            sigma, cutoff, gamma, _ = look_up(parameters, first + _RANGE, types, bond)
            per_gap = 1 / simd.minimum(get(kept, j + R) - cutoff, -1e-9)
            inside = sigma * per_gap * get(kept, j + REAL)
            put(kept, j + _INSIDE, inside)
            put(kept, j + _STEEPNESS, inside * per_gap)
            put(kept, j + _FADE, simd.maximum(gamma * inside, -200.0))
        for j in range(0, end, _KEPT):
            for each in (j + _INSIDE, j + _FADE):
                put(kept, each, lanes.exp(get(kept, each)) * get(kept, j + REAL))
        for j in range(_KEPT, end, _KEPT):
            unit, fade = lanes.get_three(kept, j + UNIT), get(kept, j + _FADE)
            torques, terms = (zero, zero, zero), zero
            for k in range(0, j, _KEPT):
                major, minor = get(kept, k + KIND), get(kept, j + KIND)
                bending, centre, _, _ = look_up_both(
                    parameters, first + _ANGLE, major, minor, _PARAMETERS
                )
                other = lanes.get_three(kept, k + UNIT)
                off = centre - lanes.dot(unit, other)
                half = bending * fade * get(kept, k + _FADE) * off
                torques, terms = lanes.plus_scaled(torques, other, half + half), terms + half * off
                lanes.push(kept, k, unit, half + half)
                lanes.add(kept, k + ENERGY, half * off)
            lanes.put_three(kept, j + lanes.FORCE, torques)
            put(kept, j + ENERGY, terms)
        own = zero
        for j in range(0, end, _KEPT):
            types, per_r = get(kept, j + KIND), get(kept, j + PER_R)
            height, core, p, q = look_up(parameters, first + _PAIR, types, bond)
            sigma, _, gamma, _ = look_up(parameters, first + _RANGE, types, bond)
            ratio = sigma * per_r
            wall, well = core * (ratio * ratio) * (ratio * ratio), simd.like(kept, 1.0)
            if not is_usual:
                logarithm = lanes.log(ratio)
                wall, well = core * lanes.exp(p * logarithm), lanes.exp(q * logarithm)
            half = 0.5 * height * get(kept, j + _INSIDE)  # The neighbour has the other half.
            pair, terms = half * (wall - well), get(kept, j + ENERGY)
            push = simd.fma(terms, gamma, pair) * get(kept, j + _STEEPNESS)
            lanes.swing(kept, j, simd.fma(half * per_r, p * wall - q * well, push))
            # As in LAMMPS, each of an angle's atoms has a third. Two neighbours count each term.
            put(kept, j + ENERGY, simd.fma(terms, 1 / 3, 0.5 * pair))
            own = own + simd.fma(terms, 1 / 6, 0.5 * pair)
        lanes.end(heads, table, batch, kept, _KEPT, own, out, rounder)
