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
from collections.abc import Collection, Iterator, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any

from lockstep.bundle.module_digests import Place, may_change
from lockstep.model.pickling import SCRIPT

_STORES = ("STORE_GLOBAL", "STORE_ATTR")


def of_script(
    modules: Collection[str], travelling: Collection[CodeType], called: Collection[str]
) -> list[Place]:
    """The `travelling` functions, and those of the names that nodes have `called`, are left out.

    They make their assignments on the nodes.
    """
    owners: dict[int, Place] = {id(sys.modules[name]): (name,) for name in modules}
    for module in modules:
        for name, value in [*vars(sys.modules[module]).items()]:
            is_own = isinstance(value, type | FunctionType) and value.__module__ == module
            if is_own or (may_change(value) and not isinstance(value, logging.Logger)):
                owners.setdefault(id(value), (module, name))
    # By name, since a notebook also keeps each earlier version of a cell.
    skipped, found = {each.co_qualname for each in travelling}, set[Place]()
    script = vars(sys.modules["__main__"])
    for code in (each for outer in _code_of_script() for each in _staying(outer, skipped)):
        for owner, name in _uses(code, script):
            place = (*owners.get(id(owner), ()), name)
            if name and place[1:] and not any(each.startswith("_") for each in place[1:]):
                value = inspect.getattr_static(owner, name, None)
                found.update(() if isinstance(value, ModuleType) else [place])
            elif (
                type(owner) is FunctionType
                and owner.__name__ not in called
                and owner.__module__ in modules
            ):
                found.update(at for at in _set_by(owner) if at[0] in modules)
    on_nodes = (use for code in travelling for use in _uses(code, script))
    return sorted(found - {(*owners.get(id(owner), ()), name) for owner, name in on_nodes})


def script_has(text: str) -> bool:
    return any(text in each.co_consts for code in _code_of_script() for each in _staying(code, ()))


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
    cells: list[CodeType] = []
    for entry in [*linecache.cache.values()]:
        if len(entry) == 4 and entry[1] is None:  # A notebook keeps its cells there, with no time.
            with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings():
                warnings.simplefilter("ignore")
                cell = compile("".join(entry[2]), "", "exec", dont_inherit=True)
                cells = [cell] if "reload" in cell.co_names else [*cells, cell]
    yield from cells


def _staying(code: CodeType, skipped: Collection[str]) -> Iterator[CodeType]:
    if code.co_qualname not in skipped:
        yield code
        for inner in code.co_consts:
            if isinstance(inner, CodeType):
                yield from _staying(inner, skipped)


def _set_by(function: FunctionType) -> Iterator[Place]:
    """What it sets straight from its arguments. A cache that it resets is no setting."""
    arguments, is_given = {*inspect.signature(function).parameters}, False
    for step in dis.get_instructions(function):
        if step.opname.startswith(("LOAD_FAST", "LOAD_DEREF")):
            loaded = step.argval if isinstance(step.argval, tuple) else [step.argval]
            is_given |= not arguments.isdisjoint(loaded)
        elif step.opname == "STORE_GLOBAL" and is_given and step.argval[0] != "_":
            yield function.__globals__["__name__"], step.argval
        is_given &= not step.opname.startswith(("STORE", "POP"))


def _uses(code: CodeType, script: Mapping[str, Any]) -> Iterator[tuple[Any, str]]:
    """Each value that the code reaches as `a.b.c`, and the attribute that it then sets, if any."""
    value, is_target = None, False
    for step in dis.get_instructions(code):
        if value is None and is_target:
            is_target = step.opname in ("PUSH_NULL", "EXTENDED_ARG", "LOAD_NAME", "LOAD_GLOBAL")
        elif is_target and step.opname not in ("LOAD_ATTR", "EXTENDED_ARG"):
            if step.opname == "LOAD_CONST" and step.argval in getattr(value, "__dict__", ()):
                yield value, step.argval
            is_target = False
        is_target |= step.argval == "setattr" and step.opname != "LOAD_CONST"
        if step.opname == "STORE_ATTR":
            yield value, step.argval
        if step.opname in ("LOAD_NAME", "LOAD_GLOBAL"):
            yield (value := script.get(step.argval)), ""
        elif step.opname in ("LOAD_ATTR", "LOAD_METHOD") and value is not None:
            yield (value := inspect.getattr_static(value, step.argval, None)), ""
        elif step.opname != "EXTENDED_ARG":
            value = None
