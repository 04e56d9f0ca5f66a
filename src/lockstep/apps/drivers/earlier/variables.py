"""Gives the variables that 0.10.0 has saved to a new call that has got as far.

That release numbered the set-up's objects in the order in which its pickler met them. So the
pickler is still here.
"""

import contextlib
import copyreg
import ctypes
import functools
import io
import os
import pickle
import random
import socket
import subprocess
import sys
import threading
import weakref
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Executor
from multiprocessing.pool import Pool
from pathlib import Path
from types import CellType, CodeType, FrameType, FunctionType, ModuleType
from typing import Any

import cloudpickle
import numpy as np

from lockstep import ProgramError
from lockstep.apps.drivers.earlier import shared, streams
from lockstep.apps.drivers.earlier.files import Names
from lockstep.apps.drivers.set_up import is_constant, names_in
from lockstep.apps.drivers.state.own_code import CACHED
from lockstep.apps.drivers.state.variables import lay_out, set_locals

Key = tuple[str, str, int]
"""Of an object of the set-up: the variable that leads to it, its kind, and which of those it is."""
Reduced = tuple[Any, ...]

_WITHOUT_STATE = (
    *(type(threading.Lock()), type(threading.RLock()), threading.Thread, socket.socket),
    *(subprocess.Popen, Executor, Pool, ctypes.CDLL),
)
_UNSAVED = (
    "the variable `{}` cannot be saved: {}. Let each step make and delete it. If the set-up makes "
    "it, and later steps do not depend on what it has been through, call driver.made_anew() on it"
)

_restoring: "Variables"


class Variables:
    """Make it where the set-up ends."""

    def __init__(
        self,
        frame: FrameType,
        written: Names,
        made_anew: list[Any],
        calculators: list[Any],
        reduce: Callable[[Any], Reduced | None],
        as_loaded: Mapping[int, Mapping[str, Any]],
    ) -> None:
        """Each of the `calculators` is saved if it can be. `reduce` knows the engine's objects."""
        self._frame, self.written, self.reduce = frame, written, reduce
        self.made: dict[Key, Any] = {}
        self._keys: dict[int, Key] = {}
        self._counts, self._variable = Counter[tuple[str, str]](), ""
        self._fixed: dict[tuple[int, str], Any] = {}  # By owner and name.
        self._home = Path(frame.f_code.co_filename).parent
        self._as_loaded = as_loaded
        self.shared: list[Any] = []
        self.is_setting_up = True
        self.globals = frame.f_globals
        self.made_anew = {id(each) for each in made_anew}
        self.calculators = {id(each) for each in calculators}
        self.generators = [np.random.mtrand._rand, vars(random)["_inst"]]
        for each in (*made_anew, *calculators, *self.generators):
            self.key_of(each)
        for each in calculators:
            self.changed(each, getattr(each, "__dict__", {}), is_place)
        memo = self._dump(io.BytesIO()).memo.copy()
        self.shared = shared.among(memo, [*made_anew, *calculators])
        self.is_setting_up = False

    def _dump(self, output: io.BytesIO) -> "_Pickler":
        pickler = _Pickler(output, self)
        named = self.changed(self._frame, dict(self._frame.f_locals), is_place)
        roots = [*sorted(named.items()), *self.globals_of(self._frame.f_code, self.globals).items()]
        for self._variable, value in roots:
            try:
                pickler.dump((self._variable, value))
            except Exception as error:  # Each library has its own.
                raise ProgramError(_UNSAVED.format(self._variable, error)) from None
        return pickler

    def restore(self, saved: bytes) -> None:
        global _restoring
        _restoring, unpickler = self, _Unpickler(io.BytesIO(saved))
        states, own, count, sharing = unpickler.load()
        if sharing != len(self.shared):
            raise ProgramError("the set-up shares other objects with a calculator: undo that")
        roots = [unpickler.load() for _ in range(count)]
        for each, contents in zip(self.shared, unpickler.load(), strict=True):
            shared.refill(each, contents)
        lay_out(unpickler.load())
        folder, environment = unpickler.load()
        if folder:
            self.written.path_of(folder).mkdir(parents=True, exist_ok=True)
            os.chdir(self.written.path_of(folder))
        for name, value in environment.items():
            os.environ[name] = value or ""
            if value is None:
                del os.environ[name]
        self.globals.update(roots[own:])
        set_locals(self._frame, dict(roots[:own]))
        _set_random_states(*states)

    def key_of(self, value: Any, kind: str = "") -> Key | None:
        """None for an object that a step has made."""
        if self.is_setting_up and id(value) not in self._keys:
            place = self._variable, kind or type(value).__qualname__
            key = self._keys[id(value)] = (*place, self._counts[place])
            self.made[key] = value
            self._counts[place] += 1
        return self._keys.get(id(value))

    def changed(
        self, owner: Any, named: Mapping[str, Any], is_fixed: Callable[[Any], bool]
    ) -> dict[str, Any]:
        """Without the fixed values that the set-up has given, which each start gives anew."""
        if self.is_setting_up:
            loaded = self._as_loaded.get(id(owner), named)
            self._fixed |= {
                (id(owner), name): each
                for name, each in named.items()
                if is_fixed(each) and (is_place(each) or loaded.get(name, self) is each)
            }
        fixed, at = self._fixed, id(owner)
        return {n: each for n, each in named.items() if fixed.get((at, n), self) is not each}

    def fixed_in(self, owner: Any) -> dict[str, Any]:
        found = vars(owner).items()
        return {name: each for name, each in found if (id(owner), name) in self._fixed}

    def globals_of(self, code: CodeType, named: dict[str, Any]) -> dict[str, Any]:
        used = {name: named[name] for name in sorted(names_in(code) & named.keys())}
        return self.changed(named, used, is_constant)

    def is_own(self, file: Any) -> bool:
        """Whether it is the user's code, whose global variables are part of the state."""
        return _is_own(file, self._home)


def own_owners(main: FunctionType) -> dict[str, Any]:
    """The user's modules and classes, by name. That of the driver's own variables is empty."""
    home = Path(main.__code__.co_filename).parent
    modules = {name: e for name, e in {**sys.modules}.items() if _is_own(_file_of(e), home)}
    names = {main.__globals__.get("__name__"), *modules}
    spaces = [main.__globals__, *map(vars, modules.values())]
    classes = [each for space in spaces for each in space.values() if issubclass(type(each), type)]
    modules = {name: each for name, each in modules.items() if vars(each) is not main.__globals__}
    own = {each.__qualname__: each for each in classes if each.__module__ in names}
    return modules | own | {"": main.__globals__}


def variables_of(owner: Any) -> dict[str, Any]:
    return {**(owner if isinstance(owner, dict) else vars(owner))}


def as_loaded(owners: Mapping[str, Any]) -> dict[int, dict[str, Any]]:
    """Their variables before the set-up, by their ids and those of the modules' dicts."""
    spaces = [vars(each) for each in owners.values() if isinstance(each, ModuleType)]
    return {id(each): variables_of(each) for each in (*owners.values(), *spaces)}


def _file_of(module: Any) -> Any:
    """A lazy module must not be woken."""
    return vars(module).get("__file__") if type(module) is ModuleType else None


def _is_own(file: Any, home: Path) -> bool:
    is_beside = isinstance(file, str) and Path(file).is_relative_to(home)
    return is_beside and not {"site-packages", "lockstep"} & {*Path(file).relative_to(home).parts}


def is_place(value: Any) -> bool:
    """An absolute path may be another on each node."""
    return isinstance(value, str | Path) and os.fspath(value).startswith("/")


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, output: Any, variables: Variables) -> None:
        super().__init__(output, protocol=4)  # Later ones give arrays that cannot be resized.
        self._variables = variables

    def reducer_override(self, value: Any) -> Any:
        variables, kind = self._variables, type(value)
        if kind in weakref.ProxyTypes:
            return weakref.proxy, (value.__repr__.__self__,)
        if id(value) in variables.made_anew or any(value is e for e in variables.generators):
            return _made, (variables.key_of(value),)
        if reduced := variables.reduce(value):
            return reduced
        if isinstance(value, ctypes.Array):
            return bytes, ()
        if kind is np.ndarray:
            return _as_view(value) or NotImplemented
        if id(value) in variables.calculators:
            return _made, (variables.key_of(value),)
        if isinstance(value, FunctionType | type | ModuleType):
            return self._own_code(value) or super().reducer_override(value)
        is_cached = kind is CACHED and self._is_own(value.__wrapped__)
        if is_cached and (key := variables.key_of(value, value.__qualname__)):
            return _made, (key,), ({}, [value.__wrapped__]), None, None, _fill_code
        if kind is weakref.ref:
            return weakref.ref, (value(),)
        if isinstance(value, np.memmap):
            raise TypeError("it is a mapped file")
        if streams.is_file(value):
            about = streams.describe(value, variables.written)
            return _stream, (variables.key_of(value, about.name), about)
        if isinstance(value, _WITHOUT_STATE) or (isinstance(value, Path) and is_place(value)):
            if key := variables.key_of(value):
                return _made, (key,)
            if not isinstance(value, Path):
                raise TypeError(f"a step has made a {kind.__name__}")
        if kind not in self.dispatch_table and _is_plain(value):
            return self._in_place(value)
        return NotImplemented

    def _in_place(self, value: Any) -> Reduced:
        key, variables = self._variables.key_of(value), self._variables
        contents = variables.changed(value, vars(value), is_place) if key else {**vars(value)}
        return _shell, (key, type(value)), contents, None, None, _fill

    def _own_code(self, value: Any) -> Reduced | None:
        variables = self._variables
        if isinstance(value, FunctionType):
            return self._function(value)
        is_class = isinstance(value, type)
        module = sys.modules.get(value.__module__) if is_class else value
        is_own = variables.is_own(getattr(module, "__file__", None))
        is_own |= is_class and value.__module__ == variables.globals.get("__name__")
        if not (is_own and (key := variables.key_of(value, value.__name__))):
            return None
        named = {name: each for name, each in vars(value).items() if _is_state(name, each)}
        methods = [e for each in vars(value).values() for e in functions_in(each)]
        others = [*filter(self._is_own, methods), *getattr(value, "__bases__", ())]
        contents = variables.changed(value, named, is_constant), others
        return _made, (key,), contents, None, None, _fill_code

    def _is_own(self, function: Any) -> bool:
        variables = self._variables
        return isinstance(function, FunctionType) and (
            function.__globals__ is variables.globals
            or variables.is_own(function.__code__.co_filename)
        )

    def _function(self, value: FunctionType) -> Reduced | None:
        variables, code = self._variables, value.__code__
        is_in_main = value.__globals__ is variables.globals
        if not self._is_own(value):
            return None
        cells = dict(zip(code.co_freevars, value.__closure__ or (), strict=True))
        keys = [variables.key_of(each, name) for name, each in cells.items()]
        module = None if is_in_main else value.__globals__["__name__"]
        outline = variables.key_of(value, value.__qualname__), code, module, keys
        closed = variables.changed(value, dict(_contents_of(cells)), is_place)
        defaults = value.__defaults__, value.__kwdefaults__
        contents = closed, variables.globals_of(code, value.__globals__), defaults, {**vars(value)}
        return _function, outline, contents, None, None, _fill_function


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, number: int) -> Any:
        return _restoring.shared[number]

    def find_class(self, module: str, name: str) -> Any:
        moved = {f"lockstep.apps.drivers.{each}" for each in ("variables", "streams")}
        return super().find_class(
            module.replace("drivers", "drivers.earlier", module in moved), name
        )


def functions_in(member: Any) -> list[Any]:
    """Of a class or a module."""
    if isinstance(member, property):
        return [member.fget, member.fset, member.fdel]
    if isinstance(member, staticmethod | classmethod | CACHED):
        return functions_in(member.__wrapped__)
    return [member.func if isinstance(member, functools.cached_property) else member]


def _is_plain(value: Any) -> bool:
    """Whether its attributes are all that it has."""
    kind: Any = type(value)
    if not kind.__dictoffset__ or kind.__reduce_ex__ is not object.__reduce_ex__:
        return False
    if kind.__reduce__ is not object.__reduce__ or hasattr(kind, "__setstate__"):
        return False
    is_new = (copyreg.__newobj__, (kind,))  # type: ignore[attr-defined]
    make, arguments, state, *items = value.__reduce_ex__(4)
    has_all = isinstance(state, dict | None) and (state or {}).keys() == vars(value).keys()
    return (make, arguments) == is_new and has_all and not any(items)


def _is_state(name: str, value: Any) -> bool:
    """Of a class or a module."""
    is_member = isinstance(getattr(value, "_name_", None), str)  # Of an enumeration.
    is_code = hasattr(type(value), "__get__") and not isinstance(value, FunctionType)
    is_special = name.startswith(("__", "_abc_", "_field")) or name[0] == name[-1] == "_"
    return not (is_special or is_member or is_code)


def _as_view(array: Any) -> Reduced | None:
    """So that it still follows the array that it is a part of."""
    base = array.base
    if type(base) is not np.ndarray or array.dtype.hasobject or not array.size:
        return None
    if not (base.flags.c_contiguous or base.flags.f_contiguous):
        return None
    offset = array.ctypes.data - base.ctypes.data
    return np.ndarray, (array.shape, array.dtype, base, offset, array.strides)


def _contents_of(cells: Mapping[str, CellType]) -> Iterator[tuple[str, Any]]:
    for name, cell in cells.items():
        with contextlib.suppress(ValueError):  # It is empty.
            yield name, cell.cell_contents


def _set_random_states(of_numpy: Any, of_python: Any, of_torch: Any) -> None:
    np.random.set_state(of_numpy)
    random.setstate(of_python)
    if of_torch is not None:
        sys.modules["torch"].set_rng_state(of_torch)


# Saved steps name the functions below.


def _made(key: Key) -> Any:
    if key not in _restoring.made:
        raise ProgramError(
            f"the saved step has a {key[1]} that the set-up no longer makes. Undo that change"
        )
    return _restoring.made[key]


def _shell(key: Key | None, kind: Any) -> Any:
    found = _restoring.made.get(key) if key else None
    return found if type(found) is kind else kind.__new__(kind)


def _fill(shell: Any, contents: dict[str, Any]) -> None:
    fixed = _restoring.fixed_in(shell)
    vars(shell).clear()
    vars(shell).update(fixed | contents)


def _fill_code(owner: Any, contents: tuple[dict[str, Any], list[Any]]) -> None:
    for name, value in contents[0].items():
        setattr(owner, name, value)


def _function(key: Key | None, code: CodeType, module: str | None, cells: list[Any]) -> Any:
    """One of the set-up's has its present code, so a resume can mend it."""
    made = _restoring.made
    if key in made:
        return made[key]
    named = _restoring.globals if module is None else vars(sys.modules[module])
    return FunctionType(code, named, closure=tuple(made.get(e) or CellType() for e in cells))


def _fill_function(function: FunctionType, contents: tuple[Any, ...]) -> None:
    closed, used, (defaults, keyword_defaults), attributes = contents
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        if name in closed:
            cell.cell_contents = closed[name]
    function.__globals__.update(used)
    function.__defaults__, function.__kwdefaults__ = defaults, keyword_defaults
    vars(function).update(attributes)


def _stream(key: Key | None, about: streams.Stream) -> Any:
    return streams.reopen(about, _restoring.made.get(key) if key else None, _restoring.written)
