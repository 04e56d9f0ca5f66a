"""Sums over a tile's totals, and over what its terms have added."""

import numpy as np

from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.kernels import exact_sums, simd
from lockstep.apps.kernels.kernel import In2, Kernel, Reals, also_compiled, inlined, unsigned
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.forces.loads import LIMIT
from lockstep.apps.md.timestep.chunks import BLOCK
from lockstep.apps.md.timestep.layout import FORCE, POINT

_AXES = tuple(TENSOR.values())
_LANES, _LANES_OF_LIMBS = simd.DOUBLES, exact_sums.LIMBS * simd.DOUBLES
_GRAINS = 2.0**57  # In a unit of length. Products with rounded forces then fit the last limb.


@Kernel
def virial(points: In2, parts: In2, columns: int, scale: float) -> Reals:
    """A tile's share of the first components of the tensor times `scale`, as `exact_sums`.

    Each term's forces add up to zero, so it does not matter which images the points are.
    """
    size = exact_sums.LIMBS * simd.DOUBLES
    table, limbs = np.zeros((6, BLOCK)), np.zeros(columns * size)
    for first in range(0, len(points), BLOCK):
        count = min(BLOCK, len(points) - first)
        for row in range(BLOCK):
            i = unsigned(first + min(row, count - 1))
            for axis in range(3):
                table[axis, row] = points[i, axis]
                table[3 + axis, row] = parts[i, axis] * scale if row < count else 0.0
        for column in range(columns):
            along, pushed = _AXES[column]
            for at in range(0, BLOCK, simd.DOUBLES):
                x = simd.floor(simd.load_at(table, along, at) * _GRAINS) * (1 / _GRAINS)
                exact_sums.add_product(limbs, column * size, x, simd.load_at(table, 3 + pushed, at))
    sums = np.zeros((exact_sums.LIMBS, len(_AXES)))
    for at in range(len(limbs)):
        sums[at % size // simd.DOUBLES, at // size] += limbs[at]
    exact_sums.carry(sums)
    return sums


@inlined
def plain_virial(points: Reals, parts: Reals, sums: Reals) -> None:
    """The same for the diagonal, into `sums`. The parts are as wide as the points.

    It takes two rows at a time, so an odd number needs a spare row without a force after them.
    """
    limbs = simd.on_stack(_LANES_OF_LIMBS, np.float64)
    for at in range(0, _LANES_OF_LIMBS, simd.DOUBLES):
        simd.store(limbs, at, simd.doubles(0.0))
    for at in range(0, points.size, simd.DOUBLES):
        x = simd.floor(simd.load(points, at) * _GRAINS) * (1 / _GRAINS)
        exact_sums.add_product(limbs, 0, x, simd.load(parts, at))
    for limb in range(exact_sums.LIMBS):
        for axis in range(3):
            at = limb * simd.DOUBLES + axis
            sums[limb, axis] = limbs[at] + limbs[at + POINT]
    exact_sums.carry(sums)


@also_compiled
def compiled_count_beyond(totals: In2, bound: float) -> float:
    """The components of forces that are larger, and the overloads. NaN if a force is not finite."""
    count = finite = 0
    if totals.shape[1] == FORCES and _are_usual(totals, bound):
        return 0.0
    for i in range(len(totals)):
        load = totals[i, unsigned(totals.shape[1] - 1)]
        count += (load > LIMIT) & (load < np.inf)
        for axis in range(FORCE):
            count += bound < abs(totals[i, axis])
            finite += abs(totals[i, axis]) < np.inf
    return float(count) if finite == FORCE * len(totals) else np.nan


@inlined
def _are_usual(totals: Reals, bound: float) -> bool:
    """A quick look, at two rows at a time."""
    if totals.size < simd.DOUBLES:
        return False
    limits, bits = simd.on_stack(_LANES, np.float64), -1
    for lane in range(simd.DOUBLES):
        limits[lane] = LIMIT if lane % FORCES == FORCE else bound
    for at in range(0, totals.size, simd.DOUBLES):
        sizes = simd.absolute(simd.load(totals, min(at, totals.size - simd.DOUBLES)))
        bits &= simd.less_bits(sizes, simd.load(limits, 0))
    return bits + 1 == 1 << simd.DOUBLES


count_beyond = Kernel(compiled_count_beyond)
