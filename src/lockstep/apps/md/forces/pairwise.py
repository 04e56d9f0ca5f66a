"""What the kernels of the bundled pair potentials share. Each takes `WIDTH` pairs at a time.

Every term is rounded to a multiple of a fixed power of two, about 1e-11 of the potential's own
scale. Sums of such terms are exact, so neither the order of a list nor the domains change a digit.
Adding a *rounder* and taking it away again does that rounding.
"""

import math
from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Indices, Reals, inlined
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.timestep.layout import ENERGY, FULL_TALLY, TALLY

WIDTH = simd.DOUBLES

# The largest forces that stay exact, as multiples of the potential's own scale.
FINEST, _HARDEST, COARSEST = 2**9, 2**12, 2**16


def rounder(largest: float) -> float:
    """For terms up to `largest`, and sums up to four times that."""
    return math.ldexp(1.5, math.frexp(largest)[1] + 1)


def exact_up_to(force_max: float, scale: float) -> float:
    """Where the bound is too high to keep, the forces of hard collisions are still exact."""
    if force_max < scale * COARSEST:
        return max(scale * FINEST, force_max)
    return scale * (_HARDEST if force_max < math.inf else FINEST)


class Pairwise(Potential):
    def __init__(self, energy: float, length: float) -> None:
        """Those are its scales."""
        self._force, self._length = energy / length, length
        self.round_exactly(0.0)

    def round_exactly(self, force_max: float) -> bool:
        largest = exact_up_to(force_max, self._force)
        self._rounders = rounder(largest), rounder(largest * self._length)
        """For forces, and for energies and virials."""
        return force_max < self._force * COARSEST

    def no_forces(self, count: int, tally: bool) -> Reals:
        """Kernels add to four columns at a time."""
        return np.zeros((count, 4 if not tally else 8 if self.tally_width == TALLY else 16))


@inlined
def is_tallying(out: Reals) -> bool:
    return bool(out.shape[1] > 4)


@inlined
def rounded(a: Any, b: Any, rounder: float) -> Any:
    """Their product."""
    return simd.fma(a, b, rounder) - rounder


@inlined
def reach(points: Reals, i: int, others: Indices, at: int) -> tuple[Any, ...]:
    """From point `i` to the listed ones: the vector, its square, and their fourth column."""
    x, y, z, fourth = simd.load_rows(points, others, at)
    dx, dy, dz = x - points[i, 0], y - points[i, 1], z - points[i, 2]
    return dx, dy, dz, simd.fma(dx, dx, simd.fma(dy, dy, dz * dz)), fourth


@inlined
def add_forces(
    out: Reals, i: int, others: Indices, at: int, apart: Any, push: Any, rounder: float
) -> None:
    """`push` is the repulsion for each unit of distance."""
    fx, fy = rounded(apart[0], push, rounder), rounded(apart[1], push, rounder)
    fz, nothing = rounded(apart[2], push, rounder), simd.doubles(0.0)
    simd.add_to_rows(out, 0, out.shape[1], others, at, i, -1, fx, fy, fz, nothing)


@inlined
def add_tallies(
    out: Reals, i: int, others: Indices, at: int, energy: Any, virial: Any, rounder: float
) -> None:
    """Each end gets half."""
    energy, virial = rounded(energy, 0.5, rounder), rounded(virial, 0.5, rounder)
    nothing = simd.doubles(0.0)
    simd.add_to_rows(out, ENERGY, out.shape[1], others, at, i, 1, energy, virial, nothing, nothing)


@inlined
def add_virials(
    out: Reals, i: int, others: Indices, at: int, apart: Any, push: Any, rounder: float
) -> None:
    """Each end gets half of the pair's virial tensor, if `out` has room for it."""
    if out.shape[1] >= FULL_TALLY:
        (x, y, z), half, width, nothing = apart, push * 0.5, out.shape[1], simd.doubles(0.0)
        xx, yy = rounded(x * x, half, rounder), rounded(y * y, half, rounder)
        zz, xy = rounded(z * z, half, rounder), rounded(x * y, half, rounder)
        xz, yz = rounded(x * z, half, rounder), rounded(y * z, half, rounder)
        simd.add_to_rows(out, TALLY, width, others, at, i, 1, xx, yy, zz, xy)
        simd.add_to_rows(out, TALLY + 4, width, others, at, i, 1, xz, yz, nothing, nothing)
