"""Makes a user's NumPy code give the same digits on every processor.

Within `exact_numpy()`, NumPy's transcendental functions of doubles, and `**` of arrays, run the
code of `elementary`. NumPy's C API exchanges their inner loops, so it does not matter how the
user's code has imported them, or whether it passes them arrays or numbers.
"""

import contextlib
import ctypes
import functools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numba import types
from numba.core.ccallback import CFunc

from lockstep.apps.kernels import elementary, kernel_cache

FUNCTIONS = {
    getattr(np, name): getattr(elementary, name)
    for name in (
        *("exp", "exp2", "expm1", "log", "log2", "log10", "log1p", "power", "cbrt"),
        *("sin", "cos", "tan", "arcsin", "arccos", "arctan", "arctan2"),
        *("sinh", "cosh", "tanh", "arcsinh", "arccosh", "arctanh"),
    )
} | {np.float_power: elementary.power}

_REPLACE_LOOP = 30  # PyUFunc_ReplaceLoopBySignature, in the table of NumPy's stable C API.
_DOUBLES = (ctypes.c_int * 3)(*[np.dtype(float).num] * 3)
_SIZES = types.CPointer(types.intp)
_LOOP = types.void(types.CPointer(types.CPointer(types.float64)), _SIZES, _SIZES, types.voidptr)


@contextlib.contextmanager
def exact_numpy() -> Iterator[None]:
    """The first use in a process compiles, or loads from the cache."""
    usual = {ufunc: _replace(ufunc, loop.address) for ufunc, loop in _loops().items()}
    try:
        yield
    finally:
        for ufunc, address in usual.items():
            _replace(ufunc, address)


def _replace(ufunc: np.ufunc, address: int | None) -> int | None:
    replaced = ctypes.c_void_p()
    if _replacer()(ufunc, address, _DOUBLES, ctypes.byref(replaced)):
        raise RuntimeError(f"NumPy's {ufunc.__name__} has no loop for doubles")
    return replaced.value


@functools.cache
def _replacer() -> Any:
    pointer, anything = ctypes.c_void_p, ctypes.py_object
    opening = ctypes.PYFUNCTYPE(ctypes.POINTER(pointer), anything, pointer)
    capsule = np._core._multiarray_umath._UFUNC_API  # type: ignore[attr-defined]
    table = opening(("PyCapsule_GetPointer", ctypes.pythonapi))(capsule, None)
    replacing = ctypes.PYFUNCTYPE(ctypes.c_int, anything, pointer, pointer, pointer)
    return replacing(table[_REPLACE_LOOP])


@functools.cache
def _loops() -> dict[np.ufunc, Any]:
    loops = {}
    for ufunc, function in FUNCTIONS.items():
        loop = (_unary if ufunc.nin == 1 else _binary)(function)
        kernel_cache.named_for_its_sources(loop)
        loops[ufunc] = made = CFunc(loop, (_LOOP.args, types.void), {}, {"error_model": "numpy"})
        vars(made)["_cache"] = kernel_cache.Cache(loop)
        made.compile()
    return loops


# NumPy gives these loops aligned doubles, and their strides in bytes.
def _unary(function: Callable[..., Any]) -> Callable[..., None]:
    def loop(arrays: Any, counts: Any, strides: Any, _: Any) -> None:
        x, out = arrays[0], arrays[1]
        x_stride, out_stride = strides[0] >> 3, strides[1] >> 3
        for i in range(counts[0]):
            out[i * out_stride] = function(x[i * x_stride])

    return loop


def _binary(function: Callable[..., Any]) -> Callable[..., None]:
    def loop(arrays: Any, counts: Any, strides: Any, _: Any) -> None:
        x, y, out = arrays[0], arrays[1], arrays[2]
        x_stride, y_stride, out_stride = strides[0] >> 3, strides[1] >> 3, strides[2] >> 3
        for i in range(counts[0]):
            out[i * out_stride] = function(x[i * x_stride], y[i * y_stride])

    return loop
