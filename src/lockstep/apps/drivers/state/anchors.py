"""The objects that exist where the set-up ends, each with the path of names that leads to it.

A saved object takes over the one at its path. So what is not saved, such as a `with` statement
or a calculator's compiled part, still sees it.
"""

import contextlib
import copyreg
import ctypes
import functools
import io
import logging
import socket
import subprocess
import threading
import weakref
from collections import deque
from collections.abc import Iterator, Mapping
from concurrent.futures import Executor
from multiprocessing.pool import Pool
from pathlib import PurePath
from types import BuiltinMethodType, CellType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

from lockstep.apps.drivers.state import buffers
from lockstep.apps.drivers.state.own_code import OwnCode, functions_in, is_lockstep_s, wrapped_by

Place = tuple[Any, str]
"""That of the holder, or None, and the words that lead on from there."""

LOCKS: tuple[Any, ...] = (type(threading.Lock()), type(threading.RLock()))
RUNNING: tuple[Any, ...] = (
    *(threading.Thread, socket.socket, subprocess.Popen, Executor, Pool),
    *(ctypes.CDLL, ctypes.CFUNCTYPE(None).__base__),
)
"""They have no state that a step could rely on, so each start may make its own."""
_ENDS = (*LOCKS, *RUNNING, io.IOBase, ModuleType, weakref.ref, *weakref.ProxyTypes, set, frozenset)
_SCALARS = frozenset((int, float, complex, bool, bytes, type(None), np.float64, np.int64))


class Anchors:
    def __init__(self, roots: Mapping[str, Any], own: OwnCode) -> None:
        self.objects: list[Any] = []
        self.places: dict[int, Place] = {}
        self.paths: dict[str, str] = {}
        """The absolute paths of files among them, by the names of their places."""
        self._parts: dict[int | None, dict[str, Any]] = {None: {**roots}}
        left = deque[tuple[Place, Any]](((None, name), each) for name, each in roots.items())
        while left:
            place, value = left.popleft()
            if issubclass(type(value), str | PurePath):
                if str(value).startswith("/"):
                    self.paths[name_of(place)] = str(value)
            elif id(value) not in self.places and type(value) not in _SCALARS:
                self.objects.append(value)
                self.places[id(value)] = place
                if parts := dict(_parts_of(value, own)):
                    self._parts[id(value)] = parts
                    left += (((place, words), each) for words, each in parts.items())

    def at(self, place: Place) -> Any:
        """None if this set-up has nothing there."""
        found = None
        for words in _words_of(place):
            if (
                found := self._parts.get(None if found is None else id(found), {}).get(words)
            ) is None:
                break
        return found

    def parts_of(self, value: Any) -> list[Any]:
        """As they were where the set-up ended."""
        return [*self._parts.get(id(value), {}).values()]

    def all_within(self, holders: list[Any]) -> dict[int, Any]:
        found = {id(each): each for each in holders}
        while holders:
            parts = {
                id(e): e for each in holders for e in self.parts_of(each) if id(e) not in found
            }
            found, holders = found | parts, [*parts.values()]
        return found

    def is_within(self, value: Any, holder: Any) -> bool:
        """Whether the shortest way to it leads through the holder."""
        place: Any = self.places.get(id(value))
        while place and place is not self.places[id(holder)]:
            place = place[0]
        return bool(place)


def name_of(place: Place) -> str:
    return "".join(_words_of(place))


def attributes_of(value: Any) -> dict[str, Any]:
    """No `__getattr__` of its class is asked."""
    found: dict[str, Any] = {}
    with contextlib.suppress(AttributeError, TypeError):
        found |= object.__getattribute__(value, "__dict__")
    for name in slots_of(type(value)):
        with contextlib.suppress(AttributeError):
            found[name] = object.__getattribute__(value, name)
    return found


def slots_of(kind: type) -> list[str]:
    return list(copyreg._slotnames(kind))  # type: ignore[attr-defined]


def cells_of(function: FunctionType) -> dict[str, CellType]:
    return dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))


def contents_of(cell: CellType) -> list[Any]:
    with contextlib.suppress(ValueError):
        return [cell.cell_contents]
    return []


def _words_of(place: Any) -> list[str]:
    found = []
    while place:
        place, words = place
        found.append(words)
    return found[::-1]


def _parts_of(value: Any, own: OwnCode) -> Iterator[tuple[str, Any]]:
    kind = type(value)
    if issubclass(kind, _ENDS) or is_lockstep_s(value) or _is_drawn(kind):
        return
    if issubclass(kind, list | tuple | deque):
        base: Any = next(each for each in (list, tuple, deque) if issubclass(kind, each))
        items = enumerate(base.__iter__(value))
        yield from ((f"[{at}]", each) for at, each in items if type(each) not in _SCALARS)
    elif issubclass(kind, dict):
        for at, (key, each) in enumerate(dict.items(value)):
            if not (is_named := type(key) in (str, int, float, bool)):
                yield f".keys()[{at}]", key
            if type(each) not in _SCALARS:
                yield f"[{key!r}]" if is_named else f".values()[{at}]", each
    if kind not in (list, tuple, dict):
        yield from ((f".{name}", each) for name, each in _named_parts(value, own).items())


def _named_parts(value: Any, own: OwnCode) -> dict[str, Any]:
    kind = type(value)
    if inner := wrapped_by(value):
        return {"__wrapped__": inner}
    if issubclass(kind, type):
        return {**vars(value), "__bases__": value.__bases__} if own.has(value) else {}
    if kind is CellType:
        return dict(zip(["cell_contents"], contents_of(value), strict=False))
    if kind is FunctionType:
        if not (value.__closure__ or own.has(value)):
            return {}
        defaults = {"__defaults__": value.__defaults__, "__kwdefaults__": value.__kwdefaults__}
        return {**{f"<{n}>": e for n, e in cells_of(value).items()}, **defaults, **vars(value)}
    if issubclass(kind, logging.Logger):
        return {"handlers": value.handlers, "filters": value.filters}
    if functions := functions_in(value):
        return {f"<{at}>": each for at, each in enumerate(functions)}
    names = next((names for kinds, names in _HIDDEN if issubclass(kind, kinds)), ())
    found = {name: getattr(value, name, None) for name in names} | attributes_of(value)
    if (holder := buffers.holder_of(value)) is not None:
        found["base"] = holder
    return found | ({"__class__": kind} if own.has(kind) else {})


def _is_drawn(kind: type) -> bool:
    """Matplotlib registers what it unpickles, so that cannot take over another object."""
    return str(kind.__module__).startswith("matplotlib.")


_HIDDEN: list[tuple[Any, tuple[str, ...]]] = [
    (MethodType | BuiltinMethodType, ("__self__", "__func__")),
    (functools.partial, ("func", "args", "keywords")),
    (np.random.Generator | np.random.RandomState, ("_bit_generator",)),
]
"""What objects of compiled classes hold."""
