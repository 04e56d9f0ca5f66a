"""What kernels need to work together in shared memory. Places are in `flat` arrays of int64."""

from typing import Any

from llvmlite import ir  # type: ignore[import-untyped, unused-ignore]
from numba import types
from numba.core import cgutils

from lockstep.apps.kernels.simd import _operation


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


@_operation(types.none)
def give_way(builder: Any) -> None:
    """`sched_yield`, by which a rank that waits passes its core on."""
    kind = ir.FunctionType(ir.IntType(32), [])
    builder.call(cgutils.get_or_insert_function(builder.module, kind, "sched_yield"), [])
