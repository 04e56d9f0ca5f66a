"""Zeroes the bytes of an array that belong to no value, since checksums and files include them."""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

_X87_BYTES = 10  # Of a long double, which is stored in 16.


def clear(array: NDArray[Any]) -> None:
    """`array` is contiguous, in either order."""
    if (unused := unused_bytes(array.dtype)) is not None and array.size:
        items = np.ravel(array, order="K").view(np.uint8).reshape(-1, array.itemsize)
        items[:, unused] = 0


@functools.lru_cache(maxsize=4096)
def unused_bytes(dtype: np.dtype[Any]) -> NDArray[np.intp] | None:
    """Their places within one item, or None if there are none."""
    unused = np.flatnonzero(~_used(dtype))
    return unused if len(unused) and not dtype.hasobject else None


def _used(dtype: np.dtype[Any]) -> NDArray[np.bool_]:
    used = np.ones(dtype.itemsize, bool)
    if dtype.fields is not None:
        used[:] = False
        for field, offset, *_ in dtype.fields.values():
            used[offset : offset + field.itemsize] |= _used(field)
    elif dtype.subdtype is not None:
        used = np.resize(_used(dtype.subdtype[0]), dtype.itemsize)
    elif dtype.char in "gG" and dtype.isnative and np.finfo(dtype).nmant == 63:
        used.reshape(-1, np.dtype("g").itemsize)[:, _X87_BYTES:] = False
    return used
