"""The screened nuclear repulsion of Ziegler, Biersack and Littmark, switched off as in LAMMPS.

It is what SNAP potentials lie over, so with it such a style needs none of LAMMPS's code.
"""

from typing import Any

import numpy as np

from lockstep.apps.kernels import elementary, simd
from lockstep.apps.kernels.kernel import In2, In3, IndicesIn, Kernel, Out2
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.by_type import look_up
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import KEPT, get

SHARES, DECAYS = (0.02817, 0.28022, 0.50986, 0.18175), (0.20162, 0.40290, 0.94229, 3.19980)
_LENGTH, _POWER, _COULOMB = 0.46850, 0.23, 14.399645  # In metal units.
_CORE, _SWITCH, _PARAMETERS = range(0, 12, 4)


class Zbl:
    cost = Cost(3e-8, 1e-8)

    def __init__(self, part: Part) -> None:
        inner, outer = map(float, part.options)
        parameters, given = np.zeros((*part.pairs.shape, _PARAMETERS)), part.arguments
        for a, b in np.argwhere(part.pairs).tolist():
            one, other = map(float, given[a][b] or (given[a][a][0], given[b][b][0]))
            height, rate = _COULOMB * one * other, rate_for(one, other)
            parameters[a, b] = height, rate, 0, 0, inner, *switching(height, rate, inner, outer)
        self.kernel, self.tables = _add, (parameters,)
        self.cutoffs = np.full(part.pairs.shape, outer)


def rate_for(one: float, other: float) -> Any:
    """How fast the screening of two atomic numbers grows."""
    return (elementary.power(one, _POWER) + elementary.power(other, _POWER)) / _LENGTH


def switching(height: float, rate: float, inner: float, outer: float) -> tuple[Any, Any, Any]:
    """Weights on powers 3, 4 and 0 of the way past `inner`, which end the repulsion smoothly."""
    width = outer - inner
    value, slope, bend = (height * each for each in _at(outer, rate))
    cubic = (bend * width - 3 * slope) / (3 * width * width)
    quartic = (2 * slope - bend * width) / (4 * width * width * width)
    return cubic, quartic, width * (slope / 2 - bend * width / 12) - value


def _at(r: float, rate: float) -> tuple[Any, Any, Any]:
    """The repulsion of unit height, and its first two derivatives."""
    terms = np.array(
        [c * elementary.exp(-d * rate * r) / r for c, d in zip(SHARES, DECAYS, strict=True)]
    )
    falls = np.multiply(DECAYS, rate) + 1 / r
    return terms.sum(), -(terms * falls).sum(), (terms * (falls * falls + 1 / (r * r))).sum()


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In3,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, parameters)
    kept = lanes.room_for(heads, KEPT, parameters)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, KEPT)
        first, own = kind * len(parameters) * _PARAMETERS, simd.like(kept, 0.0)
        for j in range(0, end, KEPT):
            r, per_r, types = lanes.get_three(kept, j + lanes.R)
            height, rate, _, _ = look_up(parameters, first + _CORE, types, _PARAMETERS)
            inner, cubic, quartic, lift = look_up(parameters, first + _SWITCH, types, _PARAMETERS)
            past = simd.maximum(r - inner, 0.0)
            energy = lift + past * past * past * (cubic + quartic * past)
            push = 0 - past * past * (3 * cubic + 4 * quartic * past)
            for n in range(len(SHARES)):
                term = height * per_r * SHARES[n] * lanes.exp(-DECAYS[n] * rate * r)
                energy, push = energy + term, push + term * (DECAYS[n] * rate + per_r)
            half = 0.5 * get(kept, j + lanes.REAL)  # The neighbour has the pair's other half.
            lanes.push(kept, j, lanes.get_three(kept, j + lanes.UNIT), half * push)
            own = own + half * energy
        lanes.end(heads, table, batch, kept, KEPT, own, out, rounder)
