"""Lets a pickle refer to the very objects that the user's modules hold.

After `from model import SETTINGS`, a script and its module have one dict. A plain pickle would give
the script's code a copy, and what that code then sets would never reach the module.
"""

import gc
import importlib
import inspect
import sys
from collections import deque
from collections.abc import Container, Iterator, Mapping
from contextlib import suppress
from enum import Enum
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from lockstep.bundle.fingerprint import closure_of, fingerprint
from lockstep.bundle.libraries import modules_in
from lockstep.errors import ProgramError
from lockstep.model.pickling import CACHED
from lockstep.model.task import Task

Variable = tuple[str, str]
"""A module, and one of its names."""
Turn = tuple[bool, Any]
"""Whether it is to an attribute, and the name, key or index."""
_KEYS = (str, bytes, int, float, tuple, PurePath, Enum, type(None))
_UNCHANGING = (*_KEYS, complex, frozenset, np.generic, np.dtype)
_HIDDEN: Turn = (True, "")  # Into a function's cache or closure, or to a view. None can follow it.


class Route(NamedTuple):
    """Stored bundles name this class."""

    variable: Variable
    turns: tuple[Turn, ...]
    is_sure: bool  # Or else the module's object will do only if it has the copy's contents.


_detached: dict[int, tuple[Route, Any, bytes | None]] = {}
"""The loaded program's copies of modules' objects, each with the digest that it came with."""


class Routes:
    """The shortest way to each object within some variables that code could change."""

    def __init__(
        self,
        variables: Mapping[Variable, Any],
        compared: Container[Variable],
        filled: Container[Variable] = (),
    ) -> None:
        """An import gives the `compared` ones their contents, unless tasks have `filled` them."""
        compared = {at for at in variables if at in compared and at not in filled}
        self._found: dict[int, Route] = {}
        script, seen = vars(sys.modules["__main__"]), set[int]()
        for at, value in sorted(
            variables.items(), key=lambda each: (each[0] not in compared, each[0])
        ):
            # One that the script has imported by its name is meant to be the module's.
            is_imported = script.get(at[1]) is value and at not in filled
            self._add(value, Route(at, (), at in compared or is_imported))
        for is_compared in True, False:
            roots = sorted(at for at in variables if (at in compared) == is_compared)
            left = deque((variables[at], Route(at, (), is_compared)) for at in roots)
            while left:
                value, route = left.popleft()
                if id(value) not in seen:
                    seen.add(id(value))
                    self._add(value, route)
                    left += (
                        (each, _on(route, turn))
                        for turn, each in _members(value)
                        if _leads_on(each)
                    )

    def add_libraries(self, packages: Container[str]) -> None:
        """Only their variables, as after `from ase.data import atomic_masses`."""
        imported = {(name, id(value)) for name, value in vars(sys.modules["__main__"]).items()}
        for module, space in sorted(modules_in(packages), key=lambda each: (len(each[0]), each[0])):
            for name, value in space.items():
                if (name, id(value)) in imported and name[:2] != "__":
                    self._add(value, Route((module, name), (), is_sure=False))

    def to(self, value: object) -> Route | None:
        if id(value) not in self._found and type(value) is np.ndarray:
            of_base = self._found.get(id(value.base))
            return of_base and _on(of_base, _HIDDEN)
        return self._found.get(id(value))

    def _add(self, value: Any, route: Route) -> None:
        if not (_is_code(value) or issubclass(type(value), (*_UNCHANGING, type))):
            self._found.setdefault(id(value), route)


def follow(route: Route, copy: Any, is_shared: bool) -> Any:
    """The module's own object, or the pickle's `copy` of it if an import makes no such thing."""
    if id(copy) in _detached:
        return copy
    own = _at(route) if is_shared else None
    is_alike = type(own) is type(copy)
    if own is copy or (is_alike and route.is_sure):
        return own
    digest = _digest(copy)
    if is_alike and digest and digest == _digest(own):
        return own
    _detached[id(copy)] = route, copy, digest
    return copy


def require_no_lost_setting() -> None:
    """After a factory or a `warm_up`, which may have set something in a copy."""
    for route, copy, digest in _detached.values():
        if _digest(copy) != digest and _at(route) is not copy:
            raise ProgramError(
                f"the program changes an object that its script has from {'.'.join(route.variable)}"
                ", but on the nodes that is only a copy: get it from the module within the "
                "factory or warm_up, or else copy it in the script"
            )


def forget() -> None:
    """For a process that goes on to another program."""
    _detached.clear()


def _on(route: Route, turn: Turn) -> Route:
    return route._replace(turns=(*route.turns, turn))


def _at(route: Route) -> Any:
    module, name = route.variable
    value: Any = importlib.import_module(module)
    try:
        for is_attribute, key in (True, name), *route.turns:
            value = getattr(value, key) if is_attribute else value[key]
    except (AttributeError, LookupError, TypeError):
        return None
    return value


def _digest(value: object) -> bytes | None:
    with suppress(Exception):  # It is too deep to follow, say.
        return fingerprint(value)
    return None


def _leads_on(value: object) -> bool:
    return issubclass(type(value), tuple) or not issubclass(type(value), _UNCHANGING)


def _is_code(value: Any) -> bool:
    """A pickle has its own ways to name these."""
    return issubclass(type(value), (ModuleType, Task)) or inspect.isroutine(value)


def _members(value: Any) -> Iterator[tuple[Turn, Any]]:
    kind = type(value)
    if kind is FunctionType:
        yield from ((_HIDDEN, each) for each in closure_of(value).values())
    elif kind is CACHED:
        yield from ((_HIDDEN, each) for each in gc.get_referents(value))
    if _is_code(value):
        return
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
