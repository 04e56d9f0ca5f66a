"""How a value lies in a block: its form, which says how to read the bytes, and those bytes."""

import ast
import functools
import io
import pickle
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import NDArray

from lockstep.bundle import stored
from lockstep.errors import ProgramError
from lockstep.model import pickling
from lockstep.protocol.arena import aligned
from lockstep.protocol.graph import FORM_BYTES, FORM_INTEGER, FORM_LITERAL, FORM_NONE, FORM_PICKLE
from lockstep.worker import canonical, padding

_ARRAY, _SPLIT = b"a", b"/"
_NO_FORM = (None, False)


def array_form(value: Any) -> tuple[bytes | None, bool]:
    """The form of an array that comes back the same from its rows alone, and whether its bytes
    can be copied as they are. Any other value has no such form, and is pickled."""
    if type(value) is not np.ndarray or not value.ndim or not _is_described(dtype := value.dtype):
        return _NO_FORM
    found = _array_form(dtype, value.shape[1:])
    if value.flags.c_contiguous:
        return found
    strides = [abs(s) for s, size in zip(value.strides, value.shape, strict=True) if size > 1]
    # Any other order is kept, since a compiled kernel may rely on Fortran's.
    return (found[0], False) if strides == sorted(strides, reverse=True) else _NO_FORM


def parts_of(value: Any) -> tuple[bytes, list[memoryview]]:
    """The form and the bytes of a value that has no `array_form`. Each part begins aligned."""
    if type(value) is bytes:
        return FORM_BYTES, [memoryview(value)]
    if type(value) in (float, int):  # Making a pickler costs far more than these do.
        data = pickle.dumps(value, protocol=5)
        return FORM_PICKLE + b"%d" % len(data), [memoryview(data)]
    stream, buffers = io.BytesIO(), list[pickle.PickleBuffer]()
    pickler = _CanonicalPickler if canonical.is_wanted.get() else _Pickler
    pickler(stream, protocol=5, buffer_callback=buffers.append).dump(value)
    parts = [stream.getbuffer(), *(buffer.raw() for buffer in buffers)]
    return FORM_PICKLE + b" ".join(b"%d" % part.nbytes for part in parts), parts


def read(form: bytes, rows: int, data: Any) -> Any:
    """`data` is a buffer. Arrays are not copied out of it."""
    if rows >= 0:
        dtype, tail = parse_array_form(form)
        return np.ndarray((rows, *tail), dtype, data)
    if form == FORM_NONE:
        return None
    if form == FORM_BYTES:
        return bytes(data)
    if form.startswith(FORM_INTEGER):
        return int(form[1:])
    if form.startswith(FORM_LITERAL):
        return form[1:]
    if form.startswith(_SPLIT):
        index, count, whole = form[1:].split(b" ", 2)
        return _split(read(whole, -1, data), int(index), int(count))
    if form.isalnum():  # One part, as of a number.
        return stored.loads(data)
    at, parts, view = 0, [], memoryview(data)
    for size in map(int, form[1:].split()):
        parts.append(view[at : at + size])
        at += aligned(size)
    return stored.loads(parts[0], parts[1:])


def _split(whole: Any, index: int, count: int) -> NDArray[Any]:
    if not isinstance(whole, np.ndarray) or not whole.ndim:
        raise ProgramError("split() was called on a block that is not a NumPy array")
    return whole[len(whole) * index // count : len(whole) * (index + 1) // count]


class _Pickler(pickling.NamingPickler):
    def reducer_override(self, value: Any) -> tuple[Callable[..., Any], tuple[Any, ...]] | Any:
        numeric = isinstance(value, np.ndarray | np.generic)
        if not numeric or padding.unused_bytes(value.dtype) is None:
            return stored.reduce(value) or super().reducer_override(value)
        copy = np.array(value, order="A", subok=True)
        padding.clear(np.asarray(copy))
        if isinstance(value, np.generic):
            make, (dtype, _) = value.__reduce__()  # type: ignore[str-unpack]
            return make, (dtype, copy.tobytes())
        return copy.__reduce_ex__(5)


class _CanonicalPickler(_Pickler, canonical.Pickler):
    pass


def _is_described(dtype: np.dtype[Any]) -> bool:
    """Whether it has nothing that a description leaves out, and that `==` overlooks too."""
    if dtype.metadata or dtype.isalignedstruct or dtype.type is np.record:
        return False
    if dtype.subdtype is not None:
        return _is_described(dtype.base)
    return all(_is_described(dtype[name]) for name in dtype.names or ())


@functools.lru_cache(maxsize=4096)
def _array_form(dtype: np.dtype[Any], tail: tuple[int, ...]) -> tuple[bytes | None, bool]:
    try:
        with warnings.catch_warnings(action="error"):
            form = _ARRAY + repr((dtype_to_descr(dtype), tail)).encode()
        if dtype.hasobject or parse_array_form(form)[0] != dtype:
            return _NO_FORM
    except (ValueError, TypeError, Warning):  # Its fields overlap, or are out of order.
        return _NO_FORM
    return form, padding.unused_bytes(dtype) is None


@functools.lru_cache(maxsize=4096)
def parse_array_form(form: bytes) -> tuple[np.dtype[Any], tuple[int, ...]]:
    description, tail = ast.literal_eval(form[1:].decode())
    return descr_to_dtype(description), tail
