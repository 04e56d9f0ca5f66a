"""Compiled functions, which a program loads while it warms up, so that no task compiles."""

import contextlib
import functools
import typing
from collections.abc import Callable
from typing import Annotated, Any, Generic, NoReturn, ParamSpec, TypeVar

import numba
import numpy as np
from numba import types
from numba.extending import register_jitable
from numpy.typing import DTypeLike, NDArray

from lockstep.apps.kernels import helpers, kernel_cache, store
from lockstep.apps.kernels.compiling import Taken

P = ParamSpec("P")
R = TypeVar("R")
F = TypeVar("F", bound=Callable[..., Any])

Array = NDArray[Any]
Reals = NDArray[np.float64]
Indices = NDArray[np.int32]

# Kernels only read an `In`, so it takes blocks, which are read-only, and writable arrays alike.
In1 = Annotated[Reals, types.Array(types.float64, 1, "C", readonly=True)]
In2 = Annotated[Reals, types.Array(types.float64, 2, "C", readonly=True)]
In3 = Annotated[Reals, types.Array(types.float64, 3, "C", readonly=True)]
In4 = Annotated[Reals, types.Array(types.float64, 4, "C", readonly=True)]
Out1 = Annotated[Reals, types.Array(types.float64, 1, "C")]
Out2 = Annotated[Reals, types.Array(types.float64, 2, "C")]
IndicesIn = Annotated[Indices, types.Array(types.int32, 1, "C", readonly=True)]
IndicesOut = Annotated[Indices, types.Array(types.int32, 1, "C")]

_SCALARS = {int: types.int64, float: types.float64, bool: types.boolean}
_HELPER = dict.fromkeys(("forceinline", "no_cpython_wrapper", "no_cfunc_wrapper"), True) | {
    "error_model": "numpy",
    "pipeline_class": helpers.Compiler,
}

unsigned: Callable[[Any], int] = np.uint64  # type: ignore[assignment]
"""An index of this type spares the test for negative values on every access."""
signed: Callable[[Any], int] = np.int64  # type: ignore[assignment]


class Kernel(Generic[P, R]):
    """A function that numba compiles for its annotations, on `load` or on the first call.

    If a parameter's annotation leaves its type open, as `Array` and named tuples do, the first
    call compiles it for the arguments instead. Such a kernel only fills in arrays that it is given:
    it allocates none, and so counts no references to the many that a tuple may hold.

    Without fast-math, the digits do not depend on the processor that a task runs on.
    """

    def __init__(self, function: Callable[P, R], floats_from: int = 1 << 16) -> None:
        self._function, self._floats_from = function, floats_from
        self._compiled: Callable[P, R] | None = None

    def load(self) -> Callable[P, R]:
        if self._compiled is None:
            hints = typing.get_type_hints(self._function, include_extras=True)
            del hints["return"]
            signature = tuple(map(_numba_type, hints.values()))
            signature = (
                *signature[: self._floats_from],
                *map(_narrowed, signature[self._floats_from :]),
            )
            is_typed = all(each is not None for each in signature)
            options = {"_nrt": is_typed, "error_model": "numpy", "no_cfunc_wrapper": True}
            options["nogil"] = True  # A kernel may wait for a link that another thread mends.
            dispatcher = numba.njit(**options)(kernel_cache.named_for_its_sources(self._function))
            dispatcher._cache = kernel_cache.Cache(self._function)
            with contextlib.suppress(Taken):  # The warm-up will come back for it.
                if is_typed:
                    dispatcher.compile(signature)
                    dispatcher.disable_compile()
                self._compiled = dispatcher
        return self._compiled or _not_yet

    def compiled(self) -> Any:
        """What Numba has made of a kernel whose types are all given."""
        self.load()
        dispatcher: Any = self._compiled or _not_yet()
        [result] = dispatcher.overloads.values()
        return result

    def is_cached(self) -> bool:
        """For any processor. Unlike `load`, it takes no time."""
        return store.has_any(kernel_cache.named_for_its_sources(self._function).__qualname__)

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> R:
        return (self._compiled or self.load())(*args, **kwargs)


@functools.cache
def with_floats(kernel: Kernel[..., None], first: int) -> Kernel[..., None]:
    """The same kernel for arrays of floats in place of doubles, from its `first` parameter on."""
    return Kernel(kernel._function, first)


def _narrowed(kind: Any) -> Any:
    return kind.copy(dtype=types.float32) if getattr(kind, "dtype", 0) == types.float64 else kind


def _not_yet(*_: Any, **__: Any) -> NoReturn:
    raise Taken


def _numba_type(hint: Any) -> Any:
    return hint.__metadata__[0] if typing.get_origin(hint) is Annotated else _SCALARS.get(hint)


def load_all(*kernels: Kernel[..., Any]) -> None:
    for kernel in kernels:
        kernel.load()


def inlined(function: F, forceinline: bool = True) -> F:
    """A helper of kernels."""
    compiled: F = numba.njit(_nrt=False, **_HELPER | {"forceinline": forceinline})(function)
    return compiled


def called(function: F) -> F:
    """A helper that runs too seldom to be worth a copy at each call."""
    return inlined(function, forceinline=False)


def also_compiled(function: F) -> F:
    """A plain function that kernels may call too."""
    register_jitable(**_HELPER)(function)
    return function


def frozen(array: Any, dtype: DTypeLike) -> Array:
    """A read-only view. A kernel with open types would compile again for each kind of array."""
    view = np.ascontiguousarray(array, dtype).view()
    view.flags.writeable = False
    return view
