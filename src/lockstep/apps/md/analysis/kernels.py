"""How the analysis compiles its loops.

Numba renews a cached kernel only when the kernel's own file changes. After you edit an `inner`
function, delete the `__pycache__` folders.
"""

from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from numpy.typing import DTypeLike, NDArray

Array = NDArray[Any]

# Kernels allocate nothing, so they need no reference counts: calls between them are then free.
_OPTIONS = {"error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def kernel(function: Callable[..., Any]) -> Callable[..., Any]:
    """A compiled function that Python calls."""
    compiled: Callable[..., Any] = numba.njit(cache=True, **_OPTIONS)(function)
    return compiled


def inner(function: Callable[..., Any]) -> Callable[..., Any]:
    """A compiled function that only kernels may call. It is cached as a part of them."""
    compiled: Callable[..., Any] = numba.njit(no_cpython_wrapper=True, **_OPTIONS)(function)
    return compiled


def frozen(array: Any, dtype: DTypeLike) -> Array:
    """A read-only view. Numba would compile a kernel again for each kind of array it is given."""
    view = np.ascontiguousarray(array, dtype).view()
    view.flags.writeable = False
    return view
