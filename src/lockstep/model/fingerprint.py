"""Tells `Program` objects apart by their code and the values that it refers to.

A pickle cannot: it differs with the order of sets, the random ids of classes, the names of a
notebook's temporary files, and which equal values happen to be one object.
"""

import pickle
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import numpy as np
import xxhash

from lockstep.model.pickling import Pickler

_CODE_PARTS = (
    *("co_argcount", "co_posonlyargcount", "co_kwonlyargcount", "co_code", "co_consts"),
    *("co_names", "co_varnames", "co_freevars", "co_exceptiontable", "co_name"),
)
_NUMBA_TYPES = ("sigs", "locals")
_CLASS_NOTES = {"__doc__", "__firstlineno__", "__slotnames__", "_abc_impl"}


Known = dict[int, tuple[object, bytes]]
"""Digests by `id`. Each entry keeps its value alive, and so its id."""

_WORTH_KNOWING = 100  # Values within one.


def fingerprint(
    value: object, pickler: Pickler, known: Known | None = None, folder: str = ""
) -> bytes:
    """`pickler` says what travels by name. Calls that share `known` walk large values once.

    A path within `folder` counts by its place there.
    """
    return Walk(pickler, {} if known is None else known, folder).digest(value)


class Walk:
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
            self._seen[id(value)] = value, xxhash.xxh3_128_digest(b"".join(digests) + _tag(kind))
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
        if value is np.random.mtrand._rand and _is_unseeded(value):  # SciPy's objects refer to it.
            return []
        if isinstance(value, TypeVar):
            return [value.__name__]
        reduced = self._pickler.reducer_override(value)
        if isinstance(value, type | FunctionType):
            if reduced is NotImplemented or len(reduced) < 3:
                return [value.__module__, value.__qualname__]
            members, slots = reduced[2]
            if isinstance(value, type):
                skeleton = reduced[1][:-2]  # With an enum's members, and without the random id.
                return [skeleton, _by_name(members, _CLASS_NOTES)]
            cells = [each.cell_contents for each in value.__closure__ or () if _is_set(each)]
            defaults = value.__defaults__, value.__kwdefaults__
            return [value.__code__, defaults, cells, _by_name(slots["__globals__"]), members]
        if reduced is NotImplemented:
            reduce = self._pickler.dispatch_table.get(kind)
            reduced = reduce(value) if reduce else value.__reduce_ex__(5)
        if isinstance(reduced, str):
            return self._named(value, reduced)
        return [*reduced[:3], *(list(items or ()) for items in reduced[3:5])]

    def _named(self, value: Any, name: str) -> list[Any]:
        return [name, name and getattr(value, "__module__", None)]

    def _of_module(self, module: ModuleType) -> list[Any]:
        """One that cannot be imported, as if it was loaded by its path, travels by value."""
        name, *copied = self._pickler.dispatch_table[ModuleType](module)[1]
        notes = [key for each in copied for key in each if key.startswith("__")]
        return [name, *(_by_name(each, notes) for each in copied)]


class FirstWalk(Walk):
    """Gives the digests that stored manifests have in `other_files`."""

    def _named(self, value: Any, name: str) -> list[Any]:
        return [name]

    def _of_module(self, module: ModuleType) -> list[Any]:
        return [module.__name__]


def _is_unseeded(generator: Any) -> bool:
    """`np.random.seed` drops the entropy that the generator began with."""
    return generator._bit_generator.seed_seq is not None


def _tag(kind: type) -> bytes:
    return kind.__name__.encode()


def _by_name(values: dict[str, Any], without: Iterable[str] = ()) -> list[tuple[str, Any]]:
    return [(name, values[name]) for name in sorted(values.keys() - without)]


def _is_set(cell: Any) -> bool:
    try:
        return cell.cell_contents is not cell
    except ValueError:
        return False
