"""Where a program keeps its tasks: the variable, and the keys, attributes and indices below it."""

import contextlib
from collections.abc import Collection, Iterable, Iterator
from enum import Enum
from pathlib import PosixPath, PurePath
from types import ModuleType
from typing import Any

Place = tuple[str | int, ...]
"""A number stands for an index or a numeric key, which may only tell an order."""

_DEPTH_MAX = 8
_PLAIN = {str, bytes, int, float, bool, complex, type(None)}


def find(modules: Iterable[ModuleType], wanted: Collection[int]) -> list[dict[Place, int]]:
    """For each variable of the modules: the places that it has of the objects with these ids."""
    seen: dict[int, dict[Place, int]] = {}

    def below(value: Any, depth: int) -> dict[Place, int]:
        if id(value) in wanted:
            return {(): id(value)}
        if id(value) not in seen and depth < _DEPTH_MAX:
            seen[id(value)], first = {}, dict[int, Place]()
            for key, member in _members(value):
                if type(member) not in _PLAIN:
                    for place, found in below(member, depth + 1).items():
                        first.setdefault(found, (_step(key), *place))
            seen[id(value)] = {place: found for found, place in first.items()}
        return seen.get(id(value), {})

    return [
        {(f"{module.__name__}.{name}", *place): found for place, found in below(value, 0).items()}
        for module in modules
        for name, value in sorted(vars(module).items())
        if not name.startswith("__")
    ]


def rosters(modules: Iterable[ModuleType], length: int) -> Iterator[list[Any]]:
    """The variables that hold so many names or numbers, in order. Of a dict, its keys."""
    for module in modules:
        for _, value in sorted(vars(module).items()):
            names = [*value] if type(value) in (list, tuple, dict) and len(value) == length else []
            if names and all(type(each) in (str, int, float, PosixPath) for each in names):
                yield names


def is_named(place: Place) -> bool:
    return all(isinstance(step, str) for step in place)


def _members(value: Any) -> Iterable[tuple[Any, Any]]:
    kind = type(value)
    if issubclass(kind, dict):
        return [*dict.items(value)]  # A thread of the program may be filling it.
    if issubclass(kind, list | tuple):
        return enumerate((list if issubclass(kind, list) else tuple).__iter__(value))
    if issubclass(kind, ModuleType) or not kind.__dictoffset__:
        return ()
    with contextlib.suppress(Exception):  # A proxy computes its `__dict__`, and may have none yet.
        return dict(object.__getattribute__(value, "__dict__")).items()
    return ()


def _step(key: Any) -> str | int:
    if isinstance(key, str | float | tuple | PurePath | Enum):
        return repr(key)
    return int(key) if isinstance(key, int) else -1
