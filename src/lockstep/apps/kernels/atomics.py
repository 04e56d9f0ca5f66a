"""What kernels need to work together: atomic places in `flat` arrays of int64, and C calls."""

import platform
import time
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped, unused-ignore]
from numba import types
from numba.core import cgutils

from lockstep.apps.kernels.kernel import inlined
from lockstep.apps.kernels.simd import _operation

_INT, _LONG = ir.IntType(32), ir.IntType(64)
_PAUSES = 8 if platform.machine() == "x86_64" else 0


@_operation(types.int64)
def load(builder: Any, array: Any, place: Any) -> Any:
    """Afterwards, all that was written before the matching `store` can be read."""
    return builder.load_atomic(builder.gep(array, [place]), "acquire", 8)


@_operation(types.none)
def store(builder: Any, array: Any, place: Any, value: Any) -> None:
    builder.store_atomic(value, builder.gep(array, [place]), "release", 8)


@_operation(types.int64)
def add(builder: Any, array: Any, place: Any, value: Any) -> Any:
    """Returns what was there before."""
    return builder.atomic_rmw("add", builder.gep(array, [place]), value, "acq_rel")


@_operation(types.boolean)
def replace(builder: Any, array: Any, place: Any, old: Any, new: Any) -> Any:
    """Only if it has the `old` value. Returns whether it had."""
    both = builder.cmpxchg(builder.gep(array, [place]), old, new, "acq_rel", "acquire")
    return builder.extract_value(both, 1)


@_operation(types.int64)
def _sched_yield(builder: Any) -> Any:
    """It pauses first, since a loop at full speed slows the other hardware thread of its core."""
    for _ in range(_PAUSES):
        kind, name = ir.FunctionType(ir.VoidType(), []), "llvm.x86.sse2.pause"
        builder.call(cgutils.get_or_insert_function(builder.module, kind, name), [])
    kind = ir.FunctionType(_INT, [])
    function = cgutils.get_or_insert_function(builder.module, kind, "sched_yield")
    return builder.sext(builder.call(function, []), _LONG)


@inlined
def give_way() -> None:
    """A rank that waits passes its core on. That fails once a lasting gang's step is void."""
    if _sched_yield():
        raise InterruptedError


@_operation(types.int64)
def now_ns(builder: Any) -> Any:
    stamp = cgutils.alloca_once(builder, _LONG, size=2)
    kind = ir.FunctionType(_INT, [_INT, stamp.type])
    clock = cgutils.get_or_insert_function(builder.module, kind, "clock_gettime")
    builder.call(clock, [_INT(time.CLOCK_MONOTONIC), stamp])
    seconds, rest = (builder.load(builder.gep(stamp, [_LONG(at)])) for at in (0, 1))
    return builder.add(builder.mul(seconds, _LONG(10**9)), rest)


def _call_at(builder: Any, address: Any, *arguments: Any) -> Any:
    """A C function that takes some pointers and an int, and returns an int."""
    given = [builder.inttoptr(each, cgutils.voidptr_t) for each in arguments[:-1]]
    given.append(builder.trunc(arguments[-1], _INT))
    kind = ir.FunctionType(_INT, [each.type for each in given])
    return builder.sext(builder.call(builder.inttoptr(address, kind.as_pointer()), given), _LONG)


call_with_two = _operation(types.int64)(lambda builder, at, a, b: _call_at(builder, at, a, b))
call_with_three = _operation(types.int64)(
    lambda builder, at, a, b, c: _call_at(builder, at, a, b, c)
)
