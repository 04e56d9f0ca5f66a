"""Tells programs, tasks and classes apart by their code and the values that it refers to.

A pickle cannot: it differs with the order of sets, the random ids of classes, the names of a
notebook's temporary files, and which equal values happen to be one object.
"""

import contextlib
import dis
import io
import pickle
import threading
from collections.abc import Iterable
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import numpy as np
import xxhash

from lockstep.bundle.imports import with_inner
from lockstep.model import class_copies
from lockstep.model.pickling import Pickler, has_name, is_unnamed

_CODE_PARTS = (
    *("co_argcount", "co_posonlyargcount", "co_kwonlyargcount", "co_code", "co_consts"),
    *("co_names", "co_varnames", "co_freevars", "co_exceptiontable", "co_name"),
)
_LOCKS = type(threading.Lock()), type(threading.RLock())
_NUMBA_TYPES = ("sigs", "locals")
_CLASS_NOTES = {"__doc__", "__firstlineno__", "__module__", "__annotations__"}


Known = dict[int, tuple[object, bytes]]
"""Digests by `id`. Each entry keeps its value alive, and so its id."""

_WORTH_KNOWING = 100  # Values within one.


def fingerprint(value: object, pickler: Pickler | None = None) -> bytes:
    return Walk(pickler or Pickler(io.BytesIO()), {}, "").digest(value)


class Walk:
    """Walks that share `known` read large values once. A path counts by its place in `folder`."""

    def __init__(self, pickler: Pickler, known: Known, folder: str) -> None:
        self._pickler, self._known, self._folder = pickler, known, folder
        self._seen: Known = {}
        self._cyclic: set[int] = set()  # Their digests depend on where the walk began.
        self._values = self._cycles = 0

    def digest(self, value: Any) -> bytes:
        kind, self._values = type(value), self._values + 1
        if kind is str:
            value = value.removeprefix(self._folder)
        if value is None or kind in (bool, int, float, complex, str, bytes):
            return xxhash.xxh3_128_digest(pickle.dumps(value, 5))
        if kind is pickle.PickleBuffer:
            return xxhash.xxh3_128_digest(value.raw())
        if id(value) in self._known:
            return self._known[id(value)][1]
        self._cycles += id(value) in self._cyclic
        if id(value) not in self._seen:
            values, cycles = self._values, self._cycles
            self._cyclic.add(id(value))
            self._seen[id(value)] = value, b"a cycle"
            digests = [self.digest(part) for part in self.parts(value)]
            if kind in (set, frozenset):
                digests.sort()
            tag = self._tag(kind)
            self._seen[id(value)] = value, xxhash.xxh3_128_digest(b"".join(digests) + tag)
            if self._cycles == cycles:
                self._cyclic.remove(id(value))
                if self._values - values > _WORTH_KNOWING or kind is np.ndarray:
                    self._known[id(value)] = self._seen[id(value)]
        return self._seen[id(value)][1]

    def parts(self, value: Any) -> Iterable[Any]:
        kind = type(value)
        if kind in (list, tuple, set, frozenset):
            return list(value)
        if kind is dict:
            return list(value.items())
        if kind is CodeType:
            return [getattr(value, name) for name in _CODE_PARTS]
        if isinstance(value, ModuleType):
            return self._of_module(value)
        if kind.__module__.startswith("numba.") and hasattr(value, "py_func"):
            state = _by_name(value._reduce_states(), {"uuid"})
            # Numba numbers its types as they are first used.
            return [(name, str(each) if name in _NUMBA_TYPES else each) for name, each in state]
        if value is np.random.mtrand._rand and is_unseeded():  # SciPy's objects refer to it.
            return []
        if isinstance(value, TypeVar):
            return [value.__name__]
        if isinstance(value, _LOCKS):
            return []
        if isinstance(value, type | FunctionType) and not self._is_opened(value):
            return [value.__module__, value.__qualname__]
        if isinstance(value, type):
            own = _by_name(class_copies.attributes(value), _CLASS_NOTES)
            return [value.__name__, kind, value.__bases__, own, class_copies.members(value)]
        if kind is FunctionType:
            defaults = value.__defaults__, value.__kwdefaults__
            return [value.__code__, defaults, closure_of(value), self._globals(value), vars(value)]
        if (reduced := self._pickler.reducer_override(value)) is NotImplemented:
            if isinstance(value, PurePath):
                return [str(value)]
            reduce = self._pickler.dispatch_table.get(kind)
            reduced = reduce(value) if reduce else value.__reduce_ex__(5)
        if isinstance(reduced, str):
            return self._named(value, reduced)
        return [*reduced[:3], *(list(items or ()) for items in reduced[3:5])]

    def _tag(self, kind: type) -> bytes:
        return kind.__name__.encode()

    def _is_opened(self, value: Any) -> bool:
        """Whether a class or function counts by what it holds, and not by its name."""
        return is_unnamed(value) if isinstance(value, type) else not has_name(value)

    def _globals(self, function: FunctionType) -> list[Any]:
        steps = (s for code in with_inner(function.__code__) for s in dis.get_instructions(code))
        names = {each.argval for each in steps if each.opname in ("LOAD_GLOBAL", "LOAD_NAME")}
        return _by_name(function.__globals__, function.__globals__.keys() - names)

    def _named(self, value: Any, name: str) -> list[Any]:
        return [name, name and getattr(value, "__module__", None)]

    def _of_module(self, module: ModuleType) -> list[Any]:
        """One that cannot be imported, as if it was loaded by its path, travels by value."""
        name, *copied = self._pickler.dispatch_table[ModuleType](module)[1]
        notes = [key for each in copied for key in each if key.startswith("__")]
        return [name, *(_by_name(each, notes) for each in copied)]


def is_unseeded() -> bool:
    """`np.random.seed` drops the entropy that the generator began with."""
    generator: Any = np.random.mtrand._rand
    return generator._bit_generator.seed_seq is not None


def _by_name(values: dict[str, Any], without: Iterable[str] = ()) -> list[tuple[str, Any]]:
    return [(name, values[name]) for name in sorted(values.keys() - without)]


def closure_of(function: FunctionType) -> dict[str, Any]:
    found = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is not set yet.
            found[name] = cell.cell_contents
    return found
