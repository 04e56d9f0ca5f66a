"""The Stillinger-Weber potential (Phys. Rev. B 31, 5262), with the files of LAMMPS's `sw`."""

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, In4, IndicesIn, Kernel, Out2
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import ENERGY, KIND, PER_R, UNIT, R, get, put

_PAIR, _POWERS, _ANGLE, _PARAMETERS = range(0, 16, 4)
_FADE, _FADING, _KEPT = range(lanes.KEPT, lanes.KEPT + 3)


class StillingerWeber:
    cost = Cost(1.5e-7, 1e-8)

    def __init__(self, part: Part) -> None:
        columns = lanes.triplets(part, 11)
        epsilon, sigma, a, bending, gamma, centre, height, core, p, q, tolerance = columns
        if tolerance[part.pairs].any():
            raise lanes.Unsuited
        rows = [height * epsilon, core, sigma, a * sigma, p, q, gamma, gamma]
        parameters = np.stack([*rows, bending * epsilon, centre, centre, centre], axis=-1)
        self.kernel, self.tables = _add, (parameters,)
        self.cutoffs = (a * sigma).diagonal(axis1=1, axis2=2)


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In4,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1)
    kept, kinds = lanes.room(lanes.longest(heads) * _KEPT), len(parameters)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _KEPT)
        first, own = kind * kinds * kinds * _PARAMETERS, simd.doubles(0.0)
        for j in range(0, end, _KEPT):
            rows, per_r = get(kept, j + KIND) * ((kinds + 1) * _PARAMETERS), get(kept, j + PER_R)
            height, core, sigma, cutoff = lanes.look_up(parameters, first + _PAIR, rows)
            p, q, gamma, _ = lanes.look_up(parameters, first + _POWERS, rows)
            inside = sigma / simd.minimum(get(kept, j + R) - cutoff, -1e-9)
            steepness, real = inside * inside / sigma, get(kept, j + lanes.REAL)
            logarithm = lanes.log(sigma * per_r)
            wall, well = core * lanes.exp(p * logarithm), lanes.exp(q * logarithm)
            half = 0.5 * real * height * lanes.exp(inside)  # The neighbour has the other half.
            push = half * ((p * wall - q * well) * per_r + (wall - well) * steepness)
            lanes.push(kept, j, lanes.get_three(kept, j + UNIT), push)
            put(kept, j + ENERGY, 0.5 * half * (wall - well))
            own = own + 0.5 * half * (wall - well)
            put(
                kept,
                j + _FADE,
                simd.where_less(-200.0, gamma * inside, real * lanes.exp(gamma * inside)),
            )
            put(kept, j + _FADING, gamma * steepness)
        for j in range(0, end, _KEPT):
            unit = lanes.get_three(kept, j + UNIT)
            for k in range(0, j, _KEPT):
                rows = (
                    simd.fma(get(kept, k + KIND), float(kinds), get(kept, j + KIND)) * _PARAMETERS
                )
                bending, centre, _, _ = lanes.look_up(parameters, first + _ANGLE, rows)
                other = lanes.get_three(kept, k + UNIT)
                cosine = lanes.dot(unit, other)
                torque = bending * get(kept, j + _FADE) * get(kept, k + _FADE) * (cosine - centre)
                term = torque * (cosine - centre)
                for one, its, theirs in ((j, unit, other), (k, other, unit)):
                    across = -2 * torque * get(kept, one + PER_R)
                    lanes.push(kept, one, its, term * get(kept, one + _FADING) - across * cosine)
                    lanes.push(kept, one, theirs, across)
                    put(kept, one + ENERGY, simd.fma(term, 1 / 3, get(kept, one + ENERGY)))
                own = simd.fma(term, 1 / 3, own)
        lanes.end(heads, table, batch, kept, _KEPT, own, out, rounder)
