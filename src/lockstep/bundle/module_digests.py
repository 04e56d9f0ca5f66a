"""Digests of the settings in the user's modules, without what only describes one process."""

import contextlib
import functools
import inspect
import io
import itertools
import sys
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field, is_dataclass
from enum import Enum
from numbers import Number
from pathlib import Path, PurePath
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from lockstep.bundle.imports import APP_PACKAGES, Imports
from lockstep.model import pickling
from lockstep.model.fingerprint import Known, Walk, fingerprint

Place = tuple[str, ...]
"""A module's name, and the attributes that lead from it to a value."""

Holders = list[list[tuple[str, str]]]
"""For each value that installed modules hold: those modules, and its names in them."""

CODE, WHOLE = "__code__", "__whole"

_UNCHANGING = (int, float, complex, str, bytes, tuple, type, FunctionType)
_SETTINGS = (*_UNCHANGING, np.ndarray, np.generic, Enum, PurePath, SimpleNamespace, ModuleType)
_LOCKS = type(threading.Lock()) | type(threading.RLock())
_MEMBERS_MAX, _DEPTH_MAX = 100, 2


@dataclass
class Digests:
    digests: dict[Place, bytes] = field(default_factory=dict)
    containers: set[Place] = field(default_factory=set)  # Values that may change in place.
    empty: set[Place] = field(default_factory=set)
    registries: set[Place] = field(default_factory=set)  # Dicts of classes that each have a digest.
    names: dict[str, set[str]] = field(default_factory=dict)  # By module.


def of(modules: Collection[str], assigned: Collection[Place], holders: Holders) -> Digests:
    """What is `assigned` counts with all that it holds, too."""
    result, known, namer = Digests(), Known(), _Namer(holders)
    found, members = result.digests, dict[Place, set[Place]]()
    for name in filter(sys.modules.__contains__, modules):
        result.names[name] = {*vars(sys.modules[name])}
        for at, value in _values(sys.modules[name], (name,)):
            if not isinstance(value, io.IOBase):
                for place, part in namer.with_members(at, value):
                    with contextlib.suppress(Exception):  # It cannot be pickled.
                        found[place] = _Walk(namer, namer, known).digest(part)
                        result.containers.update([place] if may_change(part) else ())
                        if isinstance(value, dict | list | set) and not value:
                            result.empty.add(place)
                        elif is_registry(part):
                            members[place] = {(*place, f"__{key!r}") for key in part}
    result.registries = {at for at, each in members.items() if each <= found.keys()}
    for at in assigned:
        with contextlib.suppress(Exception):  # Its import has failed, or it cannot be pickled.
            value = functools.reduce(getattr, at[1:], sys.modules[at[0]])
            if not isinstance(value, io.IOBase):
                found[*at, WHOLE] = _WholeWalk(pickling.Pickler(io.BytesIO()), namer, {}).digest(
                    value
                )
    return result


def of_classes(places: Iterable[tuple[str, str]]) -> dict[tuple[str, str], bytes]:
    """Of all that a copy of each would carry."""
    found = {}
    for module, name in places:
        with contextlib.suppress(Exception):  # The module lacks it, or has failed.
            kind = vars(sys.modules[module])[name]
            found[module, name] = fingerprint(kind, pickling.Pickler(io.BytesIO()))
    return found


def dicts_in(modules: Collection[str], holders: Holders) -> list[Any]:
    namer = _Namer(holders)
    values = (each for name in modules for each in _values(sys.modules[name], (name,)))
    parts = (part for each in values for _, part in namer.with_members(*each))
    return [part for part in parts if isinstance(part, dict)]


def is_registry(value: Any) -> bool:
    return isinstance(value, dict) and bool(value) and all(map(inspect.isclass, value.values()))


def _values(owner: Any, at: Place) -> Iterator[tuple[Place, Any]]:
    """Classes and functions that were defined here are looked into."""
    own = dict(vars(owner))
    for base in owner.__mro__[1:] if isinstance(owner, type) else ():
        inherited = (name for name in vars(base) if not (name in own or name.startswith("_")))
        yield from (((*at, name), "inherited") for name in inherited)
    for name, value in own.items():
        place = (*at, name)
        if not name.startswith("_"):
            # A module may stand in place of None once it has been needed.
            yield (*place, "__module") if isinstance(value, ModuleType) else place, value
            if type(value) is ContextVar:
                yield (*place, "__value"), value.get(None)
            elif type(value) is FunctionType and hasattr(value, "dispatch"):  # `singledispatch`.
                yield (*place, "__registry"), dict(vars(value).get("registry", ()))
            elif type(value) is functools.singledispatchmethod:
                yield (*place, "__registry"), dict(value.dispatcher.registry)
        if not isinstance(value, type):
            yield from _of_function(value, place)
        elif (value.__module__, *value.__qualname__.split(".")) == place:
            yield from _values(value, place)


def _of_function(value: Any, place: Place) -> Iterator[tuple[Place, Any]]:
    """Tasks and Numba's kernels wrap theirs."""
    for _ in range(8):
        value = inspect.getattr_static(value, "__wrapped__", value)
    if type(value) is FunctionType and (value.__module__, *value.__qualname__.split(".")) == place:
        yield (*place, CODE), value.__code__
        defaults = [*enumerate(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).items()]
        yield from (((*place, f"__default {key}"), each) for key, each in defaults)


class _AnyWalk(Walk):
    def __init__(self, pickler: pickling.Pickler, namer: "_Namer", known: Known) -> None:
        super().__init__(pickler, known, "")
        self._names = namer.names

    def parts(self, value: Any) -> Iterable[Any]:
        if id(value) in self._names:
            return [self._names[id(value)]]
        if type(value) is np.ndarray or isinstance(value, np.generic):
            return _without_padding(value) or self._own_parts(value)
        return self._own_parts(value)

    def _own_parts(self, value: Any) -> Iterable[Any]:
        return super().parts(value)


def _without_padding(array: Any) -> list[Any] | None:
    """None unless its items may have bytes that hold whatever was in memory."""
    if array.dtype.names:
        return [(name, array[name]) for name in array.dtype.names]
    if array.dtype.char == "G":
        return [array.real, array.imag]
    if array.dtype.char != "g":
        return None
    with np.errstate(all="ignore"):
        fraction, exponent = np.frexp(array)
        return [exponent, high := fraction.astype(float), (fraction - high).astype(float)]


class _Walk(_AnyWalk):
    def _own_parts(self, value: Any) -> Iterable[Any]:
        if type(value) is FunctionType and "<" in value.__qualname__:  # Others share its name.
            cells = inspect.getclosurevars(value).nonlocals.values()
            held = (*cells, *(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values())
            return [value.__module__, value.__code__, *self._settings_among(held)]
        if isinstance(value, type) and "<" in value.__qualname__:
            members = vars(value).items()
            own = (v for name, v in members if not name.startswith("_") or type(v) is FunctionType)
            return [value.__qualname__, value.__bases__, *self._settings_among(own)]
        if isinstance(value, ModuleType) and value.__name__ in sys.modules:
            return [value.__name__]  # Even the script's own, which a pickle would copy.
        return super()._own_parts(value)

    def _settings_among(self, values: Iterable[Any]) -> Iterator[bytes]:
        """The others may be caches and counters."""
        for value in values:
            if isinstance(value, _SETTINGS) or callable(value) or is_dataclass(value):
                with contextlib.suppress(Exception):  # It cannot be pickled.
                    yield self.digest(value)


class _WholeWalk(_AnyWalk):
    def _own_parts(self, value: Any) -> Iterable[Any]:
        if isinstance(value, io.IOBase | _LOCKS):
            return []
        if type(value) is FunctionType and "<" in value.__qualname__:
            cells = [*inspect.getclosurevars(value).nonlocals.values()]
            return [value.__code__, cells, value.__defaults__, value.__kwdefaults__]
        return super()._own_parts(value)


class _Namer(pickling.Pickler):
    """Takes no notice of private or cached attributes, streams and what installed modules hold."""

    def __init__(self, holders: Holders) -> None:
        super().__init__(io.BytesIO())
        self.names: dict[int, tuple[str, str]] = {}
        for each in holders:
            for module, name in each:
                value = getattr(sys.modules.get(module), "__dict__", {}).get(name)
                if may_change(value):
                    self.names.setdefault(id(value), each[0])

    def with_members(self, at: Place, value: Any, depth: int = 0) -> Iterator[tuple[Place, Any]]:
        """A lock or the time of day in one member must not hide a change of another."""
        yield at, value
        if depth < _DEPTH_MAX and id(value) not in self.names and may_change(value):
            for key, member in [*itertools.islice(self._members(value).items(), _MEMBERS_MAX)]:
                if isinstance(key, str | int) and not isinstance(member, io.IOBase):
                    yield from self.with_members((*at, f"__{key!r}"), member, depth + 1)

    def _members(self, value: Any) -> dict[Any, Any]:
        with contextlib.suppress(Exception):
            state = value if isinstance(value, dict) else self.reducer_override(value)[2]
            return state if isinstance(state, dict) else {}
        return {}

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type | FunctionType):
            return NotImplemented
        if isinstance(value, io.IOBase):
            return ""
        kind: Any = type(value)
        if not hasattr(value, "__dict__") or isinstance(value, Collection | ModuleType | Number):
            return super().reducer_override(value)
        if kind.__reduce__ is object.__reduce__ and kind.__reduce_ex__ is object.__reduce_ex__:
            return kind, (), _public(value, vars(value))
        if (reduced := super().reducer_override(value)) is NotImplemented:
            reduced = self.dispatch_table.get(kind, lambda each: each.__reduce_ex__(5))(value)
        if isinstance(reduced, tuple) and len(reduced) > 2 and isinstance(reduced[2], dict):
            return *reduced[:2], _public(value, reduced[2])
        return reduced


def _public(value: Any, state: Mapping[Any, Any]) -> dict[str, Any]:
    """A private attribute counts through the property of its name, which fills it if it is lazy."""
    found = {}
    for key, member in [*state.items()]:
        name = str(key).rpartition("__")[2].lstrip("_") if str(key).startswith("_") else str(key)
        described = getattr(type(value), name, None)
        if name == key and not isinstance(described, functools.cached_property):
            found[name] = member
        elif isinstance(described, property):
            with contextlib.suppress(Exception):
                found[name] = getattr(value, name)
    return dict(sorted(found.items()))


def may_change(value: Any) -> bool:
    return not (value is None or isinstance(value, (*_UNCHANGING, ModuleType, io.IOBase)))


def find_holders() -> Holders:
    is_own, found = Imports().is_own, dict[int, list[tuple[str, str]]]()
    for module, each in sorted(sys.modules.copy().items()):
        if type(each) is ModuleType and _is_installed(vars(each), is_own):
            for name, value in [*vars(each).items()]:
                if may_change(value):
                    found.setdefault(id(value), []).append((module, name))
    return [sorted(each) for each in found.values()]


def _is_installed(space: Mapping[str, Any], is_own: Callable[[Path], bool]) -> bool:
    top, file = str(space.get("__name__")).partition(".")[0], space.get("__file__")
    is_users = top in pickling.SCRIPT or (file and is_own(Path(file)))
    return top in ("lockstep", *APP_PACKAGES) or not is_users
