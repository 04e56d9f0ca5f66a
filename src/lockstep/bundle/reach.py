"""Digests every variable of the user's modules that some code can reach, to compare processes."""

import ctypes
import dis
import io
import logging
import os
import sys
import threading
from collections.abc import Collection, Iterable
from contextvars import ContextVar
from dataclasses import dataclass, field
from importlib.machinery import SourceFileLoader
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

from lockstep.bundle.fingerprint import Known, Walk
from lockstep.bundle.imports import imported_by, own_modules, with_inner
from lockstep.model import pickling

Variable = tuple[str, str]
UNREADABLE = b""

_NAMES, _SUBCLASSES = "*", "__subclasses__"
_ANY_MODULE = {"modules", "import_module", "__import__", "__globals__", "resolve_name"}
_STATELESS = (io.IOBase, logging.Handler)


@dataclass
class State:
    modules: list[str]
    hooked: set[str]  # The files whose code an import hook has changed, as pytest's does.
    inputs: set[str]  # Real paths.
    script: str = ""  # The name under which other processes import the script, if they do.
    digests: dict[Variable, bytes] = field(default_factory=dict)

    @classmethod
    def of(cls, files: Collection[str], inputs: Iterable[PurePath], script: str = "") -> "State":
        """Without digests yet. `files` are those of `Imports`."""
        names = {f.partition(".")[0].removesuffix("/__init__").replace("/", ".") for f in files}
        own = {name: each for name, each in own_modules(script).items() if name in names}
        others = (
            each for each in own.values() if not isinstance(each.__loader__, SourceFileLoader)
        )
        hooked = {PurePath(str(each.__file__)).name for each in others}
        return cls([*own], hooked, {*map(os.path.realpath, inputs)}, script)


class Reach(Walk):
    """Begins at `root`, and at the variables that `state` has digests of."""

    def __init__(self, root: object, state: State) -> None:
        super().__init__(pickling.Pickler(io.BytesIO()), Known(), "")
        self.digests: dict[Variable, bytes] = {}
        self.classes: dict[int, type] = {}
        self.subclasses: list[type] = []  # Of `classes`, if some code asks for any.
        self.holders: dict[int, Variable] = {}  # Of `classes`.
        self._state, self._left, self._asks = state, [*state.digests], False
        self._own = {k: m for k, m in own_modules(state.script).items() if k in state.modules}
        self._homes = {id(vars(each)): name for name, each in self._own.items()}
        self._variable: Variable | None = None
        self._of_libraries: dict[str, set[int]] = {}
        try:
            self.digest(root)
        except Exception:  # It is too deep to follow, say.
            self._left += [(name, _NAMES) for name in self._own]
        self._known.clear()
        while self._left:
            if (at := self._left.pop()) not in self.digests and at[0] in self._own:
                self.digests[at] = self._of_variable(at)
        if self._asks:
            below: list[tuple[str, list[type]]]
            below = [(each.__name__, type.__subclasses__(each)) for each in self.classes.values()]
            self.subclasses = [each for _, some in below for each in some]
            lists = {(name, *(each.__name__ for each in some)) for name, some in below if some}
            self.digests["a class", f"{_SUBCLASSES}()"] = self.digest(lists)

    def _of_variable(self, at: Variable) -> bytes:
        space, self._variable, self._seen = vars(self._own[at[0]]), at, {}
        self._folder = space["__file__"].rsplit("/", at[0].count(".") + 1 + ("__path__" in space))[
            0
        ]
        if at[1] == _NAMES:
            names = sorted(name for name in space if name.isidentifier() and name[:2] != "__")
            for name in names:
                if isinstance(module := self._read(space, name), ModuleType):
                    self.digest(module)
            return self.digest(names)
        try:
            value = space.get(at[1], NotImplemented)
            if space["__file__"].endswith(".so") and callable(value):
                value = None  # Compiled code counts like an installed package's.
            return self.digest(value.__name__ if isinstance(value, ModuleType) else value)
        except Exception:
            return UNREADABLE

    def digest(self, value: Any) -> bytes:
        if type(value) is str and value in pickling.SCRIPT:
            value = self._state.script
        elif type(value) is str and value[:1] == "/" and value.isprintable():
            real = os.path.realpath(value)
            value = f"{PurePath(value).name} {real}" if real in self._state.inputs else value
        return super().digest(value)

    def parts(self, value: Any) -> Iterable[Any]:
        kind = type(value)
        is_rewritten = kind is CodeType and PurePath(value.co_filename).name in self._state.hooked
        if is_rewritten or isinstance(value, _STATELESS):
            return []
        if isinstance(value, ctypes.CDLL):
            return [value._name]
        if isinstance(value, vars(ctypes)["_CFuncPtr"]):
            return [value.__name__, str(value.restype), str(value.argtypes)]
        if kind is ContextVar:
            return [value.get(None)]
        if isinstance(value, threading.local):
            return [vars(value)]
        if kind is FunctionType and {"dispatch", "registry"} <= vars(value).keys():
            return [dict(value.registry)]  # Of `singledispatch`.
        if issubclass(kind, np.ndarray | np.generic) and value.dtype.char in "gGV":
            fields = [(name, value[name]) for name in value.dtype.names or ()]  # Without padding.
            return [fields or repr(value.tolist())]
        if kind.__module__ not in (*self._own, *pickling.SCRIPT) and kind.__module__ != "builtins":
            space = getattr(sys.modules.get(kind.__module__), "__dict__", {})
            if kind.__module__ not in self._of_libraries:
                self._of_libraries[kind.__module__] = {*map(id, space.values())}
            if id(value) in self._of_libraries[kind.__module__]:  # Such as `random`'s generator.
                return [min(name for name, each in space.items() if each is value)]
        return super().parts(value)

    def _tag(self, kind: type) -> bytes:
        return b"" if issubclass(kind, _STATELESS) else super()._tag(kind)

    def _is_opened(self, value: Any) -> bool:
        is_opened = self._note(value, value.__qualname__) or super()._is_opened(value)
        if is_opened and isinstance(value, type):
            self.classes[id(value)] = value
            self.holders |= {id(value): self._variable} if self._variable else {}
        return is_opened

    def _named(self, value: Any, name: str) -> list[Any]:
        return [name, getattr(value, "__dict__", None) if self._note(value, name) else None]

    def _note(self, value: Any, name: str) -> bool:
        """Whether it is of the user's modules, where a pickle looks it up by that name."""
        module = getattr(value, "__module__", "")
        module = self._state.script if module in pickling.SCRIPT else module
        if module in self._own and "<" not in name:
            self._left.append((module, name.partition(".")[0]))
        return module in self._own and not str(self._own[module].__file__).endswith(".so")

    def _of_module(self, module: ModuleType) -> list[Any]:
        below = (name for name in self._own if f"{name}.".startswith(f"{module.__name__}."))
        self._left += [(name, _NAMES) for name in below]
        return [module.__name__] if module.__name__ in sys.modules else super()._of_module(module)

    def _globals(self, function: FunctionType) -> list[Any]:
        """Those of the user's modules count as variables of their own."""
        space, name = function.__globals__, function.__globals__.get("__name__", "")
        is_imported = getattr(sys.modules.get(name), "__dict__", None) is space
        if is_imported and name not in (*self._own, *pickling.SCRIPT):
            return []
        read = [each for code in with_inner(function.__code__) for each in self._scan(code, space)]
        return [] if id(space) in self._homes else read

    def _scan(self, code: CodeType, space: dict[str, Any]) -> Iterable[Any]:
        """`params.RATE` reaches one variable. Any other use of a module reaches all of it."""
        self._asks |= _SUBCLASSES in code.co_names
        imported = (name for name, _ in imported_by(code, space.get("__package__") or ""))
        whole = self._own if _ANY_MODULE.intersection(code.co_names) else imported
        self._left += [(each, _NAMES) for name in whole for each in (name, name.split(".")[0])]
        value = None
        for step in dis.get_instructions(code):
            if step.opname == "EXTENDED_ARG":
                continue
            module, value = value if isinstance(value, ModuleType) else None, None
            if module and step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                value = self._read(vars(module), step.argval)
            elif module and step.opname != "STORE_ATTR":
                self.digest(module)
            if step.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
                if step.argval in ("globals", "eval", "exec"):
                    self._read(space, _NAMES)
                value = self._read(space, step.argval)
                if not (isinstance(value, ModuleType) and value.__name__ in sys.modules):
                    yield value

    def _read(self, space: dict[str, Any], name: str) -> Any:
        if (home := self._homes.get(id(space))) and not (name.endswith("__") or "@" in name):
            self._left += [(home, name), (home, name if name in space else "__getattr__")]
        return space.get(name)
