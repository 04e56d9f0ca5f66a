"""Reads a block of a snapshot that may come from anybody, without running code from it."""

import dataclasses
import importlib
import io
import pickle
from typing import Any

import msgspec
import numpy as np

from lockstep.bundle import stored
from lockstep.bundle.imports import own_modules
from lockstep.errors import LockstepError
from lockstep.protocol.arena import aligned
from lockstep.protocol.moved_modules import present_names
from lockstep.worker import encoding

_PICKLE, _SPLIT = b"p", b"/"
_APPS = "lockstep.apps."
_HOOKS = {
    *("__new__", "__post_init__", "__setstate__", "__getattr__", "__del__", "__call__"),
    *("__setitem__", "append", "extend", "add"),
}
"""The methods that a pickle could have called."""


def read(form: bytes, rows: int, data: bytes) -> Any:
    """Like `encoding.read`, for arrays, plain values and plain records."""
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
            home, called = present_names(module, name)
            found = getattr(importlib.import_module(home), called, None)
            is_record = isinstance(found, type) and issubclass(found, msgspec.Struct)
            if is_record and not hasattr(found, "__post_init__"):
                return found
        if found := _own_record(module, name):
            return found
        raise _refusal(f"an object that {module}.{name} would make")


def _own_record(module: str, name: str) -> type | None:
    """A dataclass of a module that the reader has imported, if none of its code builds objects."""
    spaces = {each: vars(found) for each, found in own_modules().items()}
    homes = stored.program_files() if module == stored.MODULE_NAME else [spaces.get(module, {})]
    kinds = {home[name] for home in homes if type(home.get(name)) is type}
    if len(kinds) != 1 or not dataclasses.is_dataclass(kind := kinds.pop()):
        return None
    assert isinstance(kind, type)
    has_hooks = any(_HOOKS.intersection(vars(base)) for base in kind.__mro__[:-1])
    code = getattr(vars(kind).get("__init__"), "__code__", None)
    is_generated = code is not None and code.co_filename == "<string>"
    return kind if is_generated and not has_hooks else None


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
