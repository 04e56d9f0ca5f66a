"""Reads a block of a snapshot that may come from anybody, without running code from it."""

import importlib
import io
import pickle
from typing import Any

import msgspec
import numpy as np

from lockstep.errors import LockstepError
from lockstep.protocol.arena import aligned
from lockstep.protocol.moved_modules import present_name
from lockstep.worker import encoding

_PICKLE, _SPLIT = b"p", b"/"
_APPS = "lockstep.apps."


def read(form: bytes, rows: int, data: bytes) -> Any:
    """Like `encoding.read`, for arrays, plain values and the records of the bundled programs."""
    if rows >= 0:
        _numbers(encoding.parse_array_form(form)[0])
    elif form.startswith(_SPLIT):
        raise _refusal("a part of another block")
    elif form.startswith(_PICKLE):
        at, parts = 0, []
        for size in map(int, form[1:].split()):
            parts.append(data[at : at + size])
            at += aligned(size)
        return _Unpickler(io.BytesIO(parts[0]), buffers=parts[1:]).load()
    return encoding.read(form, rows, data)


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if found := _MAKERS.get((module.replace("numpy.core", "numpy._core"), name)):
            return found
        if module.startswith(_APPS) and "__" not in module:
            found = getattr(importlib.import_module(present_name(module)), name, None)
            is_record = isinstance(found, type) and issubclass(found, msgspec.Struct)
            if is_record and not hasattr(found, "__post_init__"):
                return found
        raise _refusal(f"an object that {module}.{name} would make")


def _numbers(dtype: Any) -> np.dtype[Any]:
    """NumPy would take the bytes of an array of objects for addresses."""
    if (
        not isinstance(dtype, np.dtype)
        or np.dtype(dtype.descr if dtype.names else dtype.str).hasobject
    ):
        raise _refusal("an array of objects")
    return dtype


def _dtype(kind: str, align: bool, copy: bool) -> np.dtype[Any]:
    return _numbers(np.dtype(kind, align, copy))


def _scalar(dtype: Any, data: bytes) -> Any:
    return np.frombuffer(data, _numbers(dtype))[0]


def _from_buffer(data: bytes, dtype: Any, *layout: Any) -> Any:
    return np.zeros(1).__reduce_ex__(5)[0](data, _numbers(dtype), *layout)  # type: ignore[operator]


def _empty(*_: object) -> Any:
    """For an array that is not contiguous. The pickle then sets its shape and its bytes."""
    return np.empty(0)


def _refusal(what: str) -> LockstepError:
    return LockstepError(
        f"the snapshot holds {what}, which is not read, as it could run code. "
        "In Python, give read_snapshot trusted=True for a snapshot of your own"
    )


_MAKERS: dict[tuple[str, str], Any] = {
    ("builtins", "complex"): complex,
    ("numpy", "dtype"): _dtype,
    ("numpy", "ndarray"): _empty,
    ("numpy._core.multiarray", "_reconstruct"): _empty,
    ("numpy._core.multiarray", "scalar"): _scalar,
    ("numpy._core.numeric", "_frombuffer"): _from_buffer,
}
