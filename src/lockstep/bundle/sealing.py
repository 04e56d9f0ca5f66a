"""Seals a loaded program's symbol table, with names on which all loads agree.

A task or class goes by its own name. Namesakes go by the names under which the program keeps
them, or else by all that they hold. The order in which they were made is never asked.
"""

import contextlib
import gc
import io
import sys
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import filterfalse
from pathlib import Path
from types import FunctionType
from typing import Any

from lockstep.bundle import loading, sharing
from lockstep.bundle.fingerprint import Known, Walk
from lockstep.bundle.imports import own_modules
from lockstep.bundle.places import Place, Places
from lockstep.bundle.stored import FUNCTION, MODULE_NAME, live_classes
from lockstep.model import pickling, symbols
from lockstep.model.program import Program
from lockstep.model.task import Task


def table_of(program: Program, bundle: Path | None = None) -> symbols.Table:
    """After `warm_up`, and before any task can fill a cache."""
    sharing.require_no_lost_setting()
    gc.collect()  # Whether a dropped class or task still lingers differs between loads.
    own, functions, table = own_modules(), loading.origin.functions, symbols.Table()
    script = {name: each for f in functions for name, each in f.__globals__.items()}
    roots = {name: vars(each) for name, each in own.items()} | {"": program}
    roots[MODULE_NAME] = variables = script | getattr(own.get(MODULE_NAME), "__dict__", {})

    def is_users(kind: type) -> bool:
        module = kind.__module__  # `make_dataclass` says `types`.
        return module in own or module in ("types", *pickling.SCRIPT) or module not in sys.modules

    def label(value: Any) -> str:
        if not isinstance(value, type):
            return value.label if isinstance(value, Task) else f"{value.__name__}:def"
        name = value.__name__ if is_users(value) else f"{value.__module__}.{value.__name__}"
        below: list[type] = type.__subclasses__(value)
        return f"{name}:base" if name in (each.__name__ for each in below) else name

    classes, places, known = live_classes(), None, Known()
    defined = [*classes, *Task.alive, *(f for f in gc.get_objects() if type(f) is FunctionType)]
    unnamed = [*filter(_is_unnamed, classes), *filterfalse(pickling.has_name, Task.alive)]
    # A loop leaves its last definition in a variable, whose name thus only tells an order.
    for alike in _grouped((each for each in defined if each.__module__ in own), _source).values():
        unnamed += alike if len(alike) > 1 and any(map(pickling.has_name, alike)) else []
    for name, group in _grouped({id(each): each for each in unnamed}.values(), label).items():
        names = {name: group[0]} if len(group) == 1 else {}
        if not names and (isinstance(group[0], Task) or is_users(group[0])):
            places = places or Places(roots)
            marked = _by_place(group, places) or _by_contents(group, known, str(bundle or ""))
            names = {f"{name}:{mark}": each for mark, each in marked.items()}
        for lasting, each in names.items():
            table.add(each, lasting)
        for each in group:
            table.name_of(each)  # The others get local names.
    for name, each in _unique(functions, lambda each: each.__code__.co_qualname).items():
        if name.isidentifier():
            table.add(each, FUNCTION + name)
    table.moved = _unique(filter(is_users, classes), label) | variables
    table.is_sealed = True
    return table


def _is_unnamed(kind: type) -> bool:
    """A library may answer the search for a class with a warning or an error."""
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        return pickling.is_unnamed(kind)
    return False


def _source(value: Any) -> str:
    """The same for all that one statement has defined."""
    if isinstance(value, type):
        code: object = value.__bases__, "__slots__" in vars(value)
    else:
        code = value.label if isinstance(value, Task) else id(value.__code__)
    return f"{value.__module__} {getattr(value, '__qualname__', '')} {code}"


def _by_place(group: list[Any], places: Places) -> dict[str, Any]:
    """All or none, since a variable with only one of them may be what a loop has left behind."""
    patterns = defaultdict[Place, dict[int, list[str]]](dict)
    for each in group:
        for place in places.of(each):
            alike = [(*place[:at], "*", *place[at + 1 :]) for at in range(len(place))]
            for pattern in (*alike, ()):
                patterns[pattern].setdefault(id(each), []).append(".".join(place))
    if not (whole := [each for each in patterns if len(patterns[each]) == len(group)]):
        return {}
    found = patterns[min(whole, key=lambda each: (not each, len(each), each))]
    return _unique(group, lambda each: " ".join(sorted(found[id(each)])))


def _by_contents(group: list[Any], known: Known, folder: str) -> dict[str, Any]:
    def digest(value: Any) -> str:
        with contextlib.suppress(Exception):  # A part cannot be read, such as a C pointer.
            return Walk(pickling.Pickler(io.BytesIO()), known, folder).digest(value).hex()
        return ""

    return _unique(group, digest)


def _grouped(values: Iterable[Any], key: Callable[[Any], str]) -> dict[str, list[Any]]:
    groups = defaultdict(list)
    for each in values:
        groups[key(each)].append(each)
    return groups


def _unique(values: Iterable[Any], key: Callable[[Any], str]) -> dict[str, Any]:
    return {name: one for name, (one, *more) in _grouped(values, key).items() if name and not more}
