"""Finds what a script has set within installed libraries, by comparing them with a fresh import.

Libraries are also full of caches and flags, which must not travel. So a variable counts only if
it is meant to be set: it is a context variable, is named for settings, or has a setter, or the
user's code assigns it. See journal/library-settings.md.
"""

import contextlib
import dis
import functools
import importlib
import inspect
import itertools
import json
import math
import re
import subprocess
import sys
import threading
import warnings
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from contextvars import ContextVar
from enum import Enum
from numbers import Number
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any

from lockstep.errors import ProgramError

Values = dict[str, str]
"""By place, as JSON of a module, a variable and keys: a literal, or `<` and a description."""

_HOLDER = re.compile(r"(?i)config|option|setting|params|(\b|_)(conf|rc|prefs)(\b|_)")
_SETTER = re.compile(r"(set|use|enable|disable|configure)(_|[A-Z]|$)")
_OF_A_PROCESS = re.compile(r"(?i)cache|threads|device|^_hash$")
_OF_A_THREAD = ContextVar, threading.local
_STORES = ("STORE_GLOBAL", "STORE_SUBSCR", "STORE_ATTR")
_ADDERS = ("update", "append", "extend")
_DEPTH_MAX = 7
_CHILD = (
    "import sys, json, os; out = os.fdopen(os.dup(1), 'w'); os.dup2(2, 1); "
    f"sys.path[:], roots = json.load(sys.stdin); import {__name__} as this; "
    "json.dump(this._imported(roots), out); out.close(); os._exit(0)"
)


def changed(packages: Collection[str], code: str) -> Values:
    """What differs from a fresh import in `packages`. `code` is all the user's source text."""
    assigned = {*re.findall(r"\.(\w+)(?=(?:\.\w+|\[[^]\n]*\])*(?: *[-+*/|]?=[^=]|\.update))", code)}
    getters = {f"get{rest}" for rest in re.findall(r"\b(?:s|g(?=et_config))et(\w+)\(", code)}
    spaces, roots = dict(modules_in(packages)), list[tuple[str, str]]()
    called = {*re.findall(r"(\w+)\(", code)}
    written = {name: _written_by_setters(space, called) for name, space in spaces.items()}
    named = assigned.union(*written.values())
    for name, space in spaces.items():
        for key, value in space.items():
            kind = type(value)
            if issubclass(kind, type):
                is_root = key in named and value.__module__ == name
            elif callable(value):
                is_root = key in getters
            else:
                is_root = key in assigned or key in written[name] or bool(_HOLDER.search(key))
            if (is_root or kind in _OF_A_THREAD) and key[:2] != "__":
                roots += [(name, key)] * (not issubclass(kind, ModuleType))
    if not (ours := read(roots)):
        return {}
    modules, fresh = _fresh(json.dumps([[*map(str, sys.path)], roots]))

    def is_setting(at: str) -> bool:
        """A thread-local also gains flags and handles as the library is used."""
        module, name, *keys = json.loads(at)
        if keys and type(spaces[module][name]) is threading.local:
            return module in modules and (
                keys[0] in named or bool(_HOLDER.search(f"{name} {keys}"))
            )
        return module in modules

    def unit(at: str) -> object:
        """What belongs to a thread travels whole, since a node may not have made it yet."""
        module, name, *_ = json.loads(at)
        return (module, name) if type(spaces[module][name]) in _OF_A_THREAD else at

    ours = {at: value for at, value in ours.items() if is_setting(at)}
    differing = {unit(at) for at, value in ours.items() if fresh.get(at) != value}
    return {at: value for at, value in ours.items() if unit(at) in differing}


def used_by(packages: Collection[str]) -> set[str]:
    """Those, and the packages that they have imported."""
    values = (each for _, space in modules_in(packages) for each in space.values())
    return {*packages, *(v.__name__.partition(".")[0] for v in values if type(v) is ModuleType)}


def is_opaque(value: str) -> bool:
    return value.startswith("<")


def read(roots: Iterable[Iterable[str]]) -> Values:
    """The values within those variables of modules."""
    found: Values = {}
    seen: set[int] = set()  # Many modules import one object.
    for module, name in sorted(map(tuple, roots), key=lambda root: (root[0].count("."), root)):
        with contextlib.suppress(Exception):  # It is not there, or is a getter with parameters.
            at, value = (module, name), vars(sys.modules[module])[name]
            if _OF_A_PROCESS.search(name) or (id(value) in seen and not _is_plain(value)):
                continue
            seen.add(id(value))
            if not _is_getter(name, value):
                found |= _within(at, value)
                found |= _properties(at, value) if _HOLDER.search(type(value).__name__) else ()
            elif _is_plain(value := value()):
                found |= _within(at, value)
            elif type(value) is dict and _is_plain([*value.items()]):
                found[json.dumps(at)] = f"<{sorted(value.items(), key=str)}"
            else:
                found |= _properties(at, value) if _HOLDER.search(name) else ()
    return found


def write(values: Mapping[str, str]) -> None:
    for at in sorted(values, key=lambda each: len(json.loads(each))):
        module, *keys, last = json.loads(at)
        holder = functools.reduce(_part, keys, importlib.import_module(module))
        value = eval(values[at], {"inf": math.inf, "nan": math.nan})
        with contextlib.suppress(LookupError):
            if value == {} and isinstance(_part(holder, last), dict):
                continue  # The program's own imports have made it.
        if isinstance(holder, dict):
            dict.__setitem__(holder, last, value)
        elif isinstance(holder, ContextVar):
            holder.set(value)
        elif _is_getter(last, vars(holder).get(last)):
            getattr(holder, f"s{last[1:]}")(value)
        elif isinstance(holder, type):
            setattr(holder, last, value)
        else:
            vars(holder)[last] = value


def missing(values: Values) -> Values:
    """Those that this process lacks."""
    here = read({tuple(json.loads(at)[:2]) for at in values})
    return {at: value for at, value in values.items() if here.get(at) != value}


def names(values: Values) -> list[str]:
    return [".".join(filter(None, json.loads(at))) for at in values]


def modules_in(packages: Container[str]) -> Iterator[tuple[str, dict[str, Any]]]:
    for name, module in [*sys.modules.items()]:
        if name.partition(".")[0] in packages and issubclass(type(module), ModuleType):
            yield name, dict(vars(module))


def _written_by_setters(space: dict[str, Any], called: Collection[str]) -> set[str]:
    """A setter is named so, or is `called` by the user's code only to keep its arguments."""
    names: set[str] = set()
    for key, each in space.items():
        if type(each) is FunctionType and _SETTER.match(key):
            names.update(each.__code__.co_names)
        elif type(each) is FunctionType and key in called:
            names.update(_keeping_arguments(each.__code__))
    return names


@functools.cache
def _keeping_arguments(code: CodeType) -> set[str]:
    """The variables in which a function puts an argument, if it returns nothing, unlike a cache."""
    steps = [*dis.get_instructions(code)]
    for before, step in itertools.pairwise(steps):
        result = {"RETURN_VALUE": before, "RETURN_CONST": step}.get(step.opname)
        if result and not (result.opname.endswith("_CONST") and result.argval is None):
            return set()
    arguments = inspect.getargs(code)
    given, names = {*arguments.args, arguments.varargs, arguments.varkw}, set[str]()
    for _, of_line in itertools.groupby(steps, lambda s: s.positions and s.positions.lineno):
        line = [*of_line]
        read = [each.argval for each in line if each.opname.startswith("LOAD_FAST")]
        has_argument = any(given.intersection(e if type(e) is tuple else [e]) for e in read)
        if has_argument and any(e.opname in _STORES or e.argval in _ADDERS for e in line):
            names.update(each.argval for each in line if each.opname.endswith("_GLOBAL"))
    return names


def _properties(at: tuple[str, ...], holder: Any) -> Iterator[tuple[str, str]]:
    """They show what compiled code keeps, which can be compared but not copied."""
    for name, each in [*vars(type(holder)).items()]:
        if inspect.isdatadescriptor(each) and name[0] != "_" and not _OF_A_PROCESS.search(name):
            with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                if _is_plain(value := getattr(holder, name)):
                    yield json.dumps([*at, "", name]), f"<{value!r}"


def _is_getter(name: str, value: Any) -> bool:
    return name.startswith("get") and callable(value)


def _is_plain(value: Any) -> bool:
    if type(value) in (list, tuple):
        return all(map(_is_plain, value))
    return value is None or type(value) in (bool, int, float, str, bytes)


def _part(holder: Any, key: str) -> Any:
    if isinstance(holder, ContextVar):
        return holder.get()
    return dict.__getitem__(holder, key) if isinstance(holder, dict) else vars(holder)[key]


def _within(at: tuple[str, ...], value: Any) -> Iterator[tuple[str, str]]:
    if _OF_A_PROCESS.search(at[-1]):
        return
    kind, parts = type(value), dict[Any, Any]()
    home = value.__module__ if issubclass(kind, type) and len(at) == 2 else kind.__module__
    if _is_plain(value):
        yield json.dumps(at), repr(value)
    elif issubclass(kind, Enum | Number | PurePath) or home == "numpy.dtypes":
        yield json.dumps(at), f"<{value!r}"
    elif issubclass(kind, dict):
        yield json.dumps(at), "{}"
        parts = dict(dict.items(value))
    else:
        yield json.dumps(at), f"<{(value if kind in (FunctionType, type) else kind).__name__}"
        if kind is ContextVar:
            with contextlib.suppress(LookupError):
                parts = {"": value.get()}
        elif kind is threading.local or home.split(".")[0] in (at[0].split(".")[0], "types"):
            parts = dict(getattr(value, "__dict__", {}))
    if parts and len(at) < _DEPTH_MAX:
        for key, part in parts.items():
            if type(key) is str and key[:2] != "__":
                yield from _within((*at, key), part)


@functools.cache
def _fresh(question: str) -> Any:
    command = [sys.executable, "-P", "-c", _CHILD]
    child = subprocess.run(command, input=question.encode(), capture_output=True, check=False)
    if child.returncode or not child.stdout:
        said = child.stderr.decode(errors="replace")[-2000:]
        raise ProgramError(f"a fresh process cannot import the program's libraries:\n{said}")
    return json.loads(child.stdout)


def _imported(roots: list[list[str]]) -> tuple[list[str], Values]:
    for module in dict.fromkeys(module for module, _ in roots):
        with contextlib.suppress(Exception):  # A library may make modules as it runs.
            importlib.import_module(module)
    return [*sys.modules], read(roots)
