"""Lets a pickle refer to the very objects that the user's modules hold.

After `from model import SETTINGS`, a script and its module have one dict. A plain pickle would give
the script's code a copy, and what that code then sets would never reach the module.
"""

import importlib
import inspect
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import suppress
from enum import Enum
from pathlib import PurePath
from types import ModuleType
from typing import Any

import numpy as np

from lockstep.model.task import Task

Variable = tuple[str, str]
"""A module, and one of its names."""
Turn = tuple[bool, Any]
"""Whether it is to an attribute, and the name, key or index."""
Route = tuple[Variable, tuple[Turn, ...]]

_KEYS = (str, bytes, int, float, tuple, PurePath, Enum, type(None))
_UNCHANGING = (*_KEYS, complex, frozenset, np.generic, np.dtype)


def routes(variables: Mapping[Variable, Any]) -> dict[int, Route]:
    """By `id`, the shortest way to each object within these variables that code could change."""
    found: dict[int, Route] = {}
    left = deque[tuple[Any, Route]]((variables[at], (at, ())) for at in sorted(variables))
    seen: set[int] = set()
    while left:
        value, (variable, turns) = left.popleft()
        if id(value) in seen or _is_code(value):
            continue
        seen.add(id(value))
        if not issubclass(type(value), (*_UNCHANGING, type)):
            found[id(value)] = variable, turns
        for turn, member in _members(value):
            if issubclass(type(member), tuple) or not issubclass(type(member), _UNCHANGING):
                left.append((member, (variable, (*turns, turn))))
    return found


def follow(route: Route, copy: Any) -> Any:
    """The module's own object, or the pickle's `copy` of it if an import makes no such thing."""
    (module, name), turns = route
    value: Any = importlib.import_module(module)
    try:
        for is_attribute, key in (True, name), *turns:
            value = getattr(value, key) if is_attribute else value[key]
    except (AttributeError, LookupError, TypeError):
        return copy
    return value if type(value) is type(copy) else copy


def _is_code(value: Any) -> bool:
    """A pickle has its own ways to name these."""
    return issubclass(type(value), (ModuleType, Task)) or inspect.isroutine(value)


def _members(value: Any) -> Iterator[tuple[Turn, Any]]:
    kind = type(value)
    if issubclass(kind, dict):
        yield from (((False, k), each) for k, each in [*dict.items(value)] if isinstance(k, _KEYS))
    elif issubclass(kind, list | tuple):
        yield from (((False, index), each) for index, each in enumerate(value))
    attributes: dict[str, Any] = {}
    with suppress(Exception):  # It has none, or is a proxy that computes them.
        attributes |= object.__getattribute__(value, "__dict__")
    for base in (each for each in kind.__mro__ if "__slots__" in vars(each)):
        for name, slot in vars(base).items():
            if inspect.ismemberdescriptor(slot):
                with suppress(AttributeError):  # It is not set.
                    attributes[name] = slot.__get__(value)
    yield from (((True, name), each) for name, each in attributes.items() if name[:2] != "__")
