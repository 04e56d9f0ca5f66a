"""An atom's *load* says whether its terms add up exactly, in whatever order.

A term is rounded to the grid if it is under a third of the rounder, and a sum is exact up to four
times that. So a term whose largest component is the share `u` of that third adds `u * (1 + 3 * u)`
to the load, which must stay under 4. Loads are rounded too and never negative, so every division
agrees on whether they do. They are the last column of the round that gives the forces.
"""

from typing import Any

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Reals, inlined

LIMIT = 3.99
_ROUNDER = 1.5 * 2.0**20


@inlined
def of_term(size: float, rounder: float) -> float:
    share = size * _per_unit(rounder)
    return share * (1 + 3 * share) + _ROUNDER - _ROUNDER


@inlined
def of_lanes(sizes: Any, rounder: float) -> Any:
    unit = _per_unit(rounder)
    return simd.fma(sizes, simd.fma(sizes, 3 * unit * unit, unit), _ROUNDER) - _ROUNDER


@inlined
def is_overloaded(totals: Reals, i: int) -> bool:
    """Outside a tally. Forces that were saved have no loads."""
    return bool(totals.shape[1] == 4 and totals[i, 3] > LIMIT)


@inlined
def size_of(x: Any, y: Any, z: Any) -> Any:
    return simd.maximum(simd.maximum(simd.absolute(x), simd.absolute(y)), simd.absolute(z))


@inlined
def _per_unit(rounder: float) -> float:
    """What is not rounded has no load."""
    return 3.0 * (rounder > 0) / (rounder + (rounder == 0))
