"""Gives equal values the same bytes on every node, for a task whose outputs have differed.

A pickle also shows the process that made it: its addresses, by which `None` and classes are hashed,
its copy of the bundle, its random generators, and memory that an array has never filled.
These bytes serve only to be compared, and cannot be read back.
"""

import contextlib
import contextvars
import ctypes
import functools
import importlib
import io
import pickle
import random
from collections.abc import Iterator
from pathlib import PurePath
from typing import Any

import numpy as np

is_wanted = contextvars.ContextVar("canonical", default=False)
bundle_folder = ""
"""On a node, where its copy of the bundle lies."""

_SORTED_DEPTH_MAX = 3
_GENERATORS = {
    id(vars(random)["_inst"]): "random",
    id(vars(np.random.mtrand)["_rand"]): "np.random",
}
_SET_HANDLER, _GET_HANDLER = 304, 305  # In NumPy's C API: PyDataMem_SetHandler and _GetHandler.
_HANDLER = b"mem_handler"

_POINTER, _SIZE = ctypes.c_void_p, ctypes.c_size_t
_MALLOC = ctypes.PYFUNCTYPE(_POINTER, _POINTER, _SIZE)
_CALLOC = ctypes.PYFUNCTYPE(_POINTER, _POINTER, _SIZE, _SIZE)


@contextlib.contextmanager
def outputs(are_wanted: bool) -> Iterator[None]:
    """For one run of a task."""
    with contextlib.ExitStack() as stack:
        if are_wanted:
            stack.callback(is_wanted.reset, is_wanted.set(True))
            stack.enter_context(_zeroed_arrays())
        yield


class Pickler(pickle.Pickler):
    """A base for a pickler of blocks."""

    depth = 0  # Of sets within sets. Items may lead back to their set, or on through a whole graph.

    @functools.cached_property
    def _sorted(self) -> dict[int, tuple[int, object]]:
        """The dicts that it has met, with their numbers. One may hold itself."""
        return {}

    def persistent_id(self, value: Any) -> object:
        kind = type(value)
        if kind is str or issubclass(kind, PurePath):
            is_in_bundle = bundle_folder and bundle_folder in (text := str(value))
            return text.split(bundle_folder) if is_in_bundle else None
        if issubclass(kind, set | frozenset):
            if self.depth >= _SORTED_DEPTH_MAX:
                return len(value)
            items = sorted(map(self._bytes_of, value))
            return [kind.__name__, getattr(value, "__dict__", None), *items]
        if issubclass(kind, dict) and not {*map(type, value)} <= {str, int}:
            return self._of_dict(value) if self.depth < _SORTED_DEPTH_MAX else None
        return _GENERATORS.get(id(value))

    def _of_dict(self, value: dict[Any, Any]) -> object:
        """Its order may be that of a set."""
        if id(value) in self._sorted:
            return self._sorted[id(value)][0]
        self._sorted[id(value)] = len(self._sorted), value
        items = sorted(value.items(), key=lambda item: self._bytes_of(item[0]))
        return [type(value).__name__, getattr(value, "__dict__", None), *items]

    def _bytes_of(self, item: Any) -> bytes:
        pickler = type(self)(stream := io.BytesIO(), protocol=5)
        pickler.depth = self.depth + 1
        pickler.dump(item)
        return stream.getvalue()


class _Handler(ctypes.Structure):
    """NumPy's `PyDataMem_Handler`."""

    _fields_ = (
        ("name", ctypes.c_char * 127),
        ("version", ctypes.c_uint8),
        ("context", _POINTER),
        ("malloc", _MALLOC),
        ("calloc", _CALLOC),
        ("realloc", _POINTER),
        ("free", _POINTER),
    )


@contextlib.contextmanager
def _zeroed_arrays() -> Iterator[None]:
    """Makes `np.empty` give zeros, also in compiled code, such as a spline's work space."""
    install = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(_of_numpy(_SET_HANDLER))
    usual = install(_zeroing_handler()[0])
    try:
        yield
    finally:
        install(usual)


@functools.cache
def _zeroing_handler() -> tuple[object, _Handler]:
    """The capsule, and what it points to. Arrays use both until they are freed."""
    capsule = ctypes.PYFUNCTYPE(ctypes.py_object)(_of_numpy(_GET_HANDLER))()
    handler = _Handler.from_buffer_copy(_Handler.from_address(_held_by(capsule, _HANDLER)))
    handler.malloc = _MALLOC(lambda context, size: handler.calloc(context, size, 1))
    new = ctypes.PYFUNCTYPE(ctypes.py_object, _POINTER, ctypes.c_char_p, _POINTER)
    wrap = new(("PyCapsule_New", ctypes.pythonapi))
    return wrap(ctypes.addressof(handler), _HANDLER, None), handler


def _of_numpy(index: int) -> int:
    table = _held_by(importlib.import_module("numpy._core._multiarray_umath")._ARRAY_API, None)
    return _SIZE.from_address(table + index * ctypes.sizeof(_POINTER)).value


def _held_by(capsule: object, name: bytes | None) -> int:
    get = ctypes.PYFUNCTYPE(_POINTER, ctypes.py_object, ctypes.c_char_p)
    return int(get(("PyCapsule_GetPointer", ctypes.pythonapi))(capsule, name))
