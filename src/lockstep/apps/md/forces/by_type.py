"""Finds each lane's parameters by its types, four at a time.

A table's length is the number of types. With one or two, choosing is far cheaper than gathering.
"""

from typing import Any

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Reals, inlined, signed


@inlined
def row_of(table: Reals, kind: int) -> int:
    """A table for one type serves all types."""
    return kind if len(table) > 1 else 0


@inlined
def look_up(table: Reals, first: int, types: Any, stride: int) -> Any:
    """From `table.flat[first + types * stride]` on."""
    if len(table) > 2:
        return simd.look_up_rows(table, first, types * stride)
    low = simd.spread_row(table, first)
    return low if len(table) == 1 else _either(types, low, simd.spread_row(table, first + stride))


@inlined
def look_up_both(table: Reals, first: int, major: Any, minor: Any, stride: int) -> Any:
    """For two types in each lane."""
    if len(table) != 2:
        return look_up(table, first, simd.fma(major, float(len(table)), minor), signed(stride))
    low = look_up(table, first, minor, signed(stride))
    return _either(major, low, look_up(table, first + 2 * stride, minor, signed(stride)))


@inlined
def _either(types: Any, low: Any, high: Any) -> Any:
    a, b = simd.if_less(types, 0.5, low[0], high[0]), simd.if_less(types, 0.5, low[1], high[1])
    c, d = simd.if_less(types, 0.5, low[2], high[2]), simd.if_less(types, 0.5, low[3], high[3])
    return a, b, c, d
