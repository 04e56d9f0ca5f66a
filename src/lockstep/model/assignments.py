"""Finds the values in the user's modules that the script or notebook assigns to.

Use may change a cache within a value, but it does not replace the value. So all of one that is
assigned to can be compared, where otherwise a setting could not be told from a cache.
"""

import contextlib
import dis
import inspect
import linecache
import logging
import sys
import traceback
import warnings
from collections.abc import Collection, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from lockstep.model.module_digests import Place, may_change
from lockstep.model.pickling import SCRIPT

_STORES = ("STORE_GLOBAL", "STORE_ATTR")


def of_script(modules: Collection[str], travelling: Collection[CodeType]) -> list[Place]:
    """The `travelling` functions are left out, since they make their assignments on the nodes."""
    owners: dict[int, Place] = {id(sys.modules[name]): (name,) for name in modules}
    for module in modules:
        for name, value in [*vars(sys.modules[module]).items()]:
            is_own_class = isinstance(value, type) and value.__module__ == module
            if is_own_class or (may_change(value) and not isinstance(value, logging.Logger)):
                owners.setdefault(id(value), (module, name))
    skipped, found = {(each.co_name, each.co_firstlineno) for each in travelling}, set[Place]()
    script = vars(sys.modules["__main__"])
    for code in (each for outer in _code_of_script() for each in _staying(outer, skipped)):
        found.update(_set_through(modules, code.co_names))
        for first, *between, last in _targets(code):
            owner: Any = script.get(first)
            for name in between:
                owner = inspect.getattr_static(owner, name, None)
            place = (*owners.get(id(owner), ()), last)
            if place[1:] and not any(name.startswith("_") for name in place[1:]):
                value = inspect.getattr_static(owner, last, None)
                found.update(() if isinstance(value, ModuleType) else [place])
    return sorted(found)


def optional_names(codes: Collection[CodeType]) -> set[str]:
    """Public ones that the code asks for, as by `getattr(params, "RATE", 0)`, and never sets."""
    asked, stored = set[str](), set[str]()
    for code in codes:
        texts = {each for each in code.co_consts if isinstance(each, str) and each[:1] != "_"}
        if {"setattr", "globals", "vars", "__dict__"}.intersection(code.co_names):
            stored |= texts
        if {"getattr", "hasattr"}.intersection(code.co_names):
            asked |= texts
    for code in codes:
        steps = dis.get_instructions(code) if asked.intersection(code.co_names) else ()
        stored.update(each.argval for each in steps if each.opname in _STORES)
    return asked - stored


def _code_of_script() -> Iterator[CodeType]:
    for top in sys._current_frames().values():
        for frame, _ in traceback.walk_stack(top):
            if frame.f_globals.get("__name__") in SCRIPT:
                yield frame.f_code
    for entry in [*linecache.cache.values()]:
        if len(entry) == 4 and entry[1] is None:  # A notebook keeps its cells there, with no time.
            with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings():
                warnings.simplefilter("ignore")
                yield compile("".join(entry[2]), "", "exec", dont_inherit=True)


def _staying(code: CodeType, skipped: Collection[tuple[str, int]]) -> Iterator[CodeType]:
    if (code.co_name, code.co_firstlineno) not in skipped:
        yield code
        for inner in code.co_consts:
            if isinstance(inner, CodeType):
                yield from _staying(inner, skipped)


def _set_through(modules: Collection[str], names: Collection[str]) -> Iterator[Place]:
    """What the modules' functions of these names set straight from their arguments.

    Anything else that they assign, such as a cache that they reset, is no setting.
    """
    for module in modules:
        space = vars(sys.modules[module])
        for function in map(space.get, names):
            if type(function) is FunctionType and function.__globals__ is space:
                arguments, is_given = {*inspect.signature(function).parameters}, False
                for step in dis.get_instructions(function):
                    if step.opname.startswith(("LOAD_FAST", "LOAD_DEREF")):
                        loaded = step.argval if isinstance(step.argval, tuple) else [step.argval]
                        is_given |= not arguments.isdisjoint(loaded)
                    elif step.opname == "STORE_GLOBAL" and is_given and step.argval[0] != "_":
                        yield module, step.argval
                    is_given &= not step.opname.startswith(("STORE", "POP"))


def _targets(code: CodeType) -> Iterator[list[str]]:
    """The names in each `a.b.c = ...`."""
    names: list[str] = []
    for step in dis.get_instructions(code):
        if step.opname == "STORE_ATTR" and names:
            yield [*names, step.argval]
        if step.opname in ("LOAD_NAME", "LOAD_GLOBAL"):
            names = [step.argval]
        elif step.opname != "EXTENDED_ARG":
            names = [*names, step.argval] if names and step.opname == "LOAD_ATTR" else []
