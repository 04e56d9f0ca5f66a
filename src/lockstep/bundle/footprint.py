"""Finds every library that some of the user's code may have touched, without running that code.

Code touches whatever it names, and all that it can get at from there. It does not matter what it
does with that, so no kind of setting can hide. Only what it hands to Lockstep is not followed.
This sees what variables hold now. It lists those that the code reads, for `first_values`.
"""

import dis
import functools
import gc
import importlib.util
import re
import sys
from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from lockstep.bundle import bytecode, handed
from lockstep.bundle.bytecode import is_class, span, stores
from lockstep.bundle.fingerprint import closure_of
from lockstep.bundle.imports import with_inner
from lockstep.bundle.libraries import PLAIN, home_of, library_of
from lockstep.model.gang import Gang
from lockstep.model.program import Program
from lockstep.model.task import Task, task

Space = dict[str, Any]

EVERY = "*"  # In place of a library, for code that can reach any.
_ANYTHING = {"exec", "eval", "globals", "__import__"}
_OWN_VARIABLES = {"vars", "locals"}  # Outside a function, these are `globals`.
_ANY_MODULE = {"import_module", "exec_module", "run_path", "run_module", "modules"}
_HANDED = Program, Gang, Task


class Read(NamedTuple):
    """A variable of the user's that some code reads."""

    module: str
    name: str  # Nothing for all of them.
    left_out: str  # The `label_of` its value, if the code does not touch that as a whole.


class _Variable(NamedTuple):
    """It is passed around with a variable's value, and stands for the earlier ones."""

    module: str
    name: str
    value: Any


@dataclass(frozen=True)
class Scope:
    """What all footprints of one submission know."""

    own: Mapping[int, str]  # The user's modules, by the `id` of their variables.
    entries: Container[CodeType]  # The functions that Lockstep has been handed.
    settled: Container[CodeType]  # Such as the factory, which the nodes call too.
    of_program: Container[CodeType | None]  # All that the program can run.
    holdings: Mapping[int, tuple[Any, str]]  # Of the libraries that matter.

    @functools.cached_property
    def holders(self) -> Mapping[int, list[_Variable]]:
        """By a value's `id`, the variables that have it. `import *` does not name them."""
        found = defaultdict[int, list[_Variable]](list)
        for module in filter(None, self.own.values()):
            for name, value in [*_variables(module).items()]:
                if name[:2] != "__":
                    found[id(value)].append(_Variable(module, name, value))
        return found


@dataclass
class Footprint:
    scope: Scope
    touched: dict[str, str] = field(default_factory=dict)  # Each library, with a line that does.
    imports: list[str] = field(default_factory=list)  # In their order.
    texts: set[str] = field(default_factory=set)
    variables: set[tuple[str, str]] = field(default_factory=set)  # Of other modules of the user's.
    scanned: set[CodeType] = field(default_factory=set)

    def __post_init__(self) -> None:
        self._ends: dict[CodeType, int] = {}  # How far the functions under way can have come.
        self._spaces: dict[CodeType, Space] = {}  # Of those.
        self._callers: dict[CodeType, object] = {}  # The one place that calls each.
        self._bound = defaultdict[object, list[Any]](list)  # Names may be bound anew.
        self._seen: dict[int, Any] = {}
        self._read: dict[tuple[str, str], tuple[Any, str]] = {}  # Each value, and a line.
        self._ways = handed.Ways()
        self._left = deque[tuple[Any, Space, str]]()

    def limit(self, frames: Iterable[FrameType]) -> None:
        """Leaves out what these frames, of which each has called the next, have yet to run."""
        for frame in frames:
            is_recursive = frame.f_code in self._ends
            self._ends[frame.f_code] = end = (
                sys.maxsize if is_recursive else bytecode.furthest(frame)
            )
            self._spaces[frame.f_code] = frame.f_globals
            if end > frame.f_lasti:  # In a loop, the next one may have run to its end before.
                return

    def add_code(
        self, code: CodeType, space: Space, counts: Callable[[int], bool] = lambda line: True
    ) -> None:
        """Of the lines that it `counts`. The others only bind names."""
        self._scan(code, space, counts)
        self._follow()

    def add_values(self, values: Iterable[Any], where: str) -> None:
        """Any of them may have been called."""
        self._left += ((each, {}, where) for each in values)
        self._follow()

    def go_on_from(self, earlier: "Footprint") -> None:
        """That code may have left functions of a program where this one calls them."""
        self._ways.go_on_from(earlier._ways)
        self._follow()

    def has_run(self, code: CodeType) -> bool:
        return code in self.scanned or code in self.scope.settled

    def reads(self) -> Iterator[tuple[Read, str]]:
        for (module, name), (value, where) in self._read.items():
            yield Read(module, name, "" if id(value) in self._seen else label_of(value)), where

    def is_handed(self, value: Any) -> bool:
        if type(value) is FunctionType:
            value = value.__code__
        return type(value) in _HANDED or (type(value) is CodeType and value in self.scope.entries)

    def _scan(self, code: CodeType, space: Space, counts: Callable[[int], bool]) -> None:
        reader = handed.Reader(self._ways, code, space, self._is_own)
        steps = reader.steps
        decorating = 0  # The last line that has named something which may call a function.
        for at, step, made in self._binding(code, space, reader, counts):
            start, named = span(step)[0], self._named(code, space, steps, at)
            is_called, line = start in reader.callees, start[0] or code.co_firstlineno
            where = f"{Path(code.co_filename).name}, line {line}"
            if made:
                is_idle = bytecode.is_stored(steps, at) or decorating < made.co_firstlineno < line
                named = [made] if is_called or is_class(made) or not is_idle else []
            elif "FAST" in step.opname or not all(map(_is_passive, named)):
                decorating = line
            reader.load(at, [each for each in named if type(each) is not _Variable])
            for each in named:
                inner = each.__code__ if type(each) is FunctionType else each
                if type(inner) is not CodeType:
                    self._left += [(each, space, where)] * (is_called or not self.is_handed(each))
                elif is_called and self._is_only_call(inner, (code, at)):
                    self._run(inner, self._spaces[inner], is_only_call=True)
                    if each is not inner:
                        self._seen[id(each)] = each
                        self._left.append((_attached(each), {}, where))
                elif is_called or (made and is_class(made)):
                    self._left.append((each, space, where))
                elif self.is_handed(each) or made in self.scope.of_program:
                    self._ways.held.append(((each, space, where), reader.places(at)))
                elif not any(map(_is_taker, reader.callees_around(at))):
                    self._left.append((each, space, where))

    def _binding(
        self, code: CodeType, space: Space, reader: handed.Reader, counts: Callable[[int], bool]
    ) -> Iterator[tuple[int, dis.Instruction, CodeType | None]]:
        """Notes imports and definitions. Yields the steps that count, with any code they define."""
        end, defined, imported = self._ends.get(code, sys.maxsize), list[Any](), list[Any]()
        steps = reader.steps
        for at, step in enumerate(each for each in steps if each.offset <= end):
            name, is_counted = step.opname, counts(span(step)[0][0] or code.co_firstlineno)
            made = step.argval if isinstance(step.argval, CodeType) else None
            if name == "IMPORT_NAME":
                module = _absolute(step.argval, steps[at - 2].argval, space)
                members = steps[at - 1].argval
                imported = defined = [sys.modules.get(module if members else module.split(".")[0])]
                self.imports += [module, *(f"{module}.{m}" for m in members or ())] * is_counted
            elif name == "IMPORT_FROM":
                defined = self._attribute(imported[0], step.argval, space) if imported else []
                imported = imported if stores(steps[at + 1]) else defined
            elif made:
                defined = [*with_inner(made)][1:] if is_class(made) else [made]
            elif stores(step):
                self._bound[_variable(space, step, step.argval)] += defined
                if is_counted and not defined:
                    reader.store(at)
                defined = []
            elif name in ("STORE_ATTR", "DELETE_ATTR"):
                reader.store(at)
            elif name in bytecode.CALLS and is_counted:
                reader.call(at)
            elif name == "POP_TOP":
                defined = []
            if is_counted and name.startswith("LOAD_"):
                yield at, step, made

    def _is_only_call(self, callee: CodeType, place: object) -> bool:
        return callee in self._ends and self._callers.setdefault(callee, place) == place

    def _named(self, code: CodeType, space: Space, steps: list[Any], at: int) -> list[Any]:
        """What a variable may hold. Of `module.name`, only the last part counts."""
        step, values = steps[at], list[Any]()
        if step.opname == "LOAD_CONST" and type(step.argval) is str:
            self.texts.add(step.argval)
            module, _, name = step.argval.partition(".")  # As `mock.patch` takes it.
            is_path = library_of(module) and name.partition(".")[0] in _variables(module)
            return [sys.modules[module]] if is_path else []
        if step.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
            values = [space[step.argval]] if step.argval in space else []
            if values and type(values[0]) is Task:  # It is pure, so to try it out sets nothing.
                return self._earlier(space, step.argval)
            if step.argval == "get_ipython":
                return [*self._of_magic(code, space)]
            is_bare = step.argval in _OWN_VARIABLES and not bytecode.has_arguments(steps, at)
            if (step.argval in _ANYTHING or (is_bare and is_class(code))) and not values:
                return [_Anything]
            values += self._earlier(space, step.argval)
        elif "FAST" in step.opname and step.argval in (*code.co_cellvars, *code.co_freevars):
            return []  # It only goes into a closure.
        elif not bytecode.is_local(step):
            return []
        values += self._bound[_variable(space, step, step.argval)]
        values = [*{id(each): each for each in values}.values()]
        for after in steps[at + 1 :]:
            if after.opname == "STORE_ATTR":  # `reach` compares the variables of such modules.
                values = [each for each in values if not self._is_own_module(each)]
            if after.opname not in ("LOAD_ATTR", "LOAD_METHOD"):
                break
            values = [
                part for each in values for part in self._attribute(each, after.argval, space)
            ]
        return values

    def _earlier(self, space: Space, name: str) -> list[Any]:
        module = self.scope.own.get(id(space))
        return [_Variable(module, name, space.get(name))] if module and name[:2] != "__" else []

    def _attribute(self, holder: Any, name: str, space: Space) -> list[Any]:
        if type(holder) is Program:
            return [getattr(holder, name, None)]
        if type(holder) is CodeType and holder.co_name == "<lambda>":
            return []  # The variable holds what a call has made of it.
        if not issubclass(type(holder), ModuleType):
            return [holder]
        home, inner = home_of(holder), vars(holder)
        if name in _ANY_MODULE and home.partition(".")[0] in sys.stdlib_module_names:
            return [_Anything]
        if type(value := inner.get(name, holder)) is Task:
            return self._earlier(inner, name)
        if id(inner) in self.scope.own and inner is not space and name in inner:
            if type(value) in (*PLAIN, list, tuple, dict, set):
                self.variables.add((self.scope.own[id(inner)], name))
        elif library_of(home) and not (type(value) in PLAIN or self.is_handed(value)):
            return [value if issubclass(type(value), ModuleType) else holder]
        return [value, *self._earlier(inner, name)]

    def _of_magic(self, code: CodeType, space: Space) -> Iterator[Any]:
        """IPython gets the code behind `%time` as a text."""
        texts = [each for each in code.co_consts if isinstance(each, str)]
        yield from [_Anything] * ("run" in texts)
        for word in re.findall(r"[^\W\d]\w*", " ".join(t for t in texts if not t.isidentifier())):
            yield space.get(word, sys.modules.get(word) if library_of(word) else None)

    def _is_own(self, home: str) -> bool:
        return home == "__main__" or id(_variables(home)) in self.scope.own

    def _is_own_module(self, value: Any) -> bool:
        return issubclass(type(value), ModuleType) and id(vars(value)) in self.scope.own

    def _follow(self) -> None:
        while self._left or self._finds_more():
            value, space, where = self._left.popleft()
            if type(value) is CodeType:
                self._run(value, space)
            elif type(value) is _Variable:
                self._read.setdefault(value[:2], (value.value, where))
            elif type(value) not in PLAIN and id(value) not in self._seen:
                self._seen[id(value)] = value
                self._left += ((each, {}, where) for each in self.scope.holders.get(id(value), ()))
                held = self.scope.holdings.get(id(value), (None, ""))[1]
                library = EVERY if value is _Anything else library_of(home_of(value))
                for each in filter(None, (library, held)):
                    self.touched.setdefault(each, where)
                parts = (each for each in self._parts(value) if type(each) not in PLAIN)
                self._left += ((each, {}, where) for each in parts if type(each) not in _HANDED)

    def _finds_more(self) -> bool:
        self._left += self._ways.take_called()
        return bool(self._left)

    def _run(self, code: CodeType, space: Space, is_only_call: bool = False) -> None:
        if code in self._ends and not is_only_call:  # An earlier call may have run all of it.
            for each in [*self._ends][1:]:
                del self._ends[each]
                self.scanned.discard(each)
                self._left.append((each, self._spaces[each], ""))
        if space and not self.has_run(code):
            self.scanned.add(code)
            self._scan(code, space, lambda line: True)

    def _parts(self, value: Any) -> list[Any]:
        kind, top = type(value), home_of(value).partition(".")[0]
        if issubclass(kind, ModuleType):
            pairs = [*vars(value).items()] if self._is_own_module(value) else []
            whole = self._earlier(vars(value), "")
            return [*whole, *(each for name, each in pairs if name[:2] != "__")]
        if kind is FunctionType:
            if id(value.__globals__) in self.scope.own:
                self._run(value.__code__, value.__globals__)
            return _attached(value)
        if issubclass(kind, type):
            is_own = self._is_own(home_of(value))
            return [*value.__bases__, *vars(value).values()] if is_own else []
        if kind in _HANDED:
            return [*vars(value).values()]
        if issubclass(kind, np.ndarray):  # It may be a view of a library's table.
            items = np.asarray(value).tolist() if value.dtype.hasobject else None
            return [kind, value.base, items, *gc.get_referents(value)]
        if top == "numba":  # Its compiler leads to all that is imported.
            return [getattr(value, "__wrapped__", None)]
        return [] if top == "lockstep" or kind is FrameType else [kind, *gc.get_referents(value)]


class _Anything:
    """What `exec` and the like can get at."""


def label_of(value: Any) -> str:
    """For the kinds of value that code can name without touching them. It holds in any process."""
    if issubclass(type(value), ModuleType):
        return f"module {home_of(value)}"
    if type(value) is FunctionType:
        return f"{value.__code__.co_qualname}, line {value.__code__.co_firstlineno}"
    return type(value).__name__ if type(value) in _HANDED else ""


def _variables(module: str) -> Any:
    return getattr(sys.modules.get(module), "__dict__", {})


def _variable(space: Space, step: dis.Instruction, name: str) -> object:
    """All functions of a module count as having the same local variables."""
    return id(space), bytecode.is_global(step), name


def _attached(function: FunctionType) -> list[Any]:
    return [closure_of(function), function.__defaults__, function.__kwdefaults__, vars(function)]


def _is_taker(value: Any) -> bool:
    """Whether it is one of Lockstep's calls that are handed functions."""
    public = _variables("lockstep")  # It has the names that have been asked for.
    asked = (public[name] for name in ("run", "run_inline", "sweep") if name in public)
    return any(value is each for each in (Program, Gang, task, *asked))


def _is_passive(decorator: Any) -> bool:
    """Whether it leaves a function uncalled, as `lockstep.task` and `numba.njit` do."""
    home = home_of(decorator).partition(".")[0] if type(decorator) is not CodeType else ""
    return home in ("lockstep", "numba", "functools", "builtins")


def _absolute(name: str, level: Any, space: Space) -> str:
    with suppress(ImportError, TypeError):
        return importlib.util.resolve_name("." * level + name, space.get("__package__"))
    return name
