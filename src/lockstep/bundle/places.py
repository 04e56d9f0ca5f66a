"""Finds the names under which a program keeps a value. A position in a list is no name."""

import contextlib
import importlib
from collections import defaultdict
from collections.abc import Iterator, Mapping
from enum import Enum
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any

from lockstep.bundle.fingerprint import closure_of
from lockstep.errors import ProgramError

Place = tuple[str, ...]
"""A root, and the variables, keys and attributes that lead from it to a value."""

_DEPTH_MAX = 6
_PLAIN = {str, bytes, int, float, bool, complex, type(None), list, tuple, set}


class Places:
    def __init__(self, roots: Mapping[str, Any]) -> None:
        self._roots, self._holders = roots, defaultdict[int, list[tuple[Any, str]]](list)
        level: list[Any] = [roots]
        for _ in range(_DEPTH_MAX):
            level, holders = [], level
            for holder in holders:
                for name, value in _members(holder).items():
                    level += [] if id(value) in self._holders else [value]
                    self._holders[id(value)].append((holder, name))

    def of(self, value: object, below: tuple[int, ...] = ()) -> Iterator[Place]:
        if value is self._roots:
            yield ()
        elif id(value) not in below and len(below) < _DEPTH_MAX:
            for holder, name in self._holders[id(value)]:
                yield from ((*place, name) for place in self.of(holder, (*below, id(value))))


def follow(place: Place) -> Any:
    """From the module that is its root. Stored bundles name this function."""
    value: Any = vars(importlib.import_module(place[0]))
    for name in place[1:]:
        if (value := _members(value).get(name)) is None:
            raise ProgramError(f"an import makes no {'.'.join(place)}: define it at the top level")
    return value


def _members(value: Any) -> dict[str, Any]:
    kind, found = type(value), {}
    if issubclass(kind, dict):
        named = str, float, tuple, PurePath, Enum
        pairs = (each for each in [*dict.items(value)] if isinstance(each[0], named))
        found = {key if type(key) is str else f"[{key!r}]": each for key, each in pairs}
    elif kind is FunctionType:
        found = closure_of(value)
    elif not issubclass(kind, ModuleType):
        found = {"__class__": kind}
        with contextlib.suppress(Exception):  # It has none, or is a proxy that computes it.
            found |= object.__getattribute__(value, "__dict__")
    return {name: each for name, each in found.items() if type(each) not in _PLAIN}
