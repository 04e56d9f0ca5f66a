"""Digests every variable of the user's modules that some code can reach, to compare processes."""

import contextlib
import ctypes
import dis
import importlib
import io
import logging
import os
import sys
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from importlib.machinery import SourceFileLoader
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from lockstep.bundle import numerical_settings
from lockstep.bundle.fingerprint import Known, Walk, fingerprint
from lockstep.bundle.imports import Imports, imported_by, module_of, own_modules, with_inner
from lockstep.bundle.libraries import PLAIN, home_of
from lockstep.bundle.sharing import Variable
from lockstep.model import pickling
from lockstep.model.program import Program
from lockstep.model.task import Task
from lockstep.words import few

UNREADABLE = b""

NAMES, _SUBCLASSES, PER_PROCESS = "*", "__subclasses__", "__per_process__"
_PROCESS = os.urandom(8)
_IMPORTERS = {"import_module", "__import__", "resolve_name"}
_ANY_MODULE = {"modules", "__globals__", *_IMPORTERS}
_STATELESS = (io.IOBase, logging.Handler)
# Their pickles fail, or also hold scratch memory, paths or what has been compiled so far.
_ESSENCE: dict[tuple[str, str], Callable[[Any], list[Any]]] = {
    ("ctypes", "CDLL"): lambda library: [library._name],
    ("_contextvars", "ContextVar"): lambda variable: [variable.get(None)],
    ("_thread", "_local"): lambda local: [vars(local)],
    ("scipy", "UnivariateSpline"): lambda curve: [
        *(curve.get_knots(), curve.get_coeffs()),
        vars(curve) | {"_data": None, "_eval_args": None},
    ],
    ("numba", "DUFunc"): lambda ufunc: [
        ufunc._reduce_states() | {"siglist": ufunc._frozen and ufunc.types}
    ],
    ("jaxlib", "PjitFunction"): lambda jitted: [
        *(jitted.__wrapped__, jitted.__getstate__()["static_argnames"])
    ],
}


class Leftover(NamedTuple):
    """The digests of a variable that inline runs have changed."""

    before: bytes
    after: bytes
    warm_up: bytes  # If one had a part in it. A program with another would lack that part.


left_inline: dict[Variable, Leftover] = {}
warmed_up: dict[bytes, object] = {}
"""Each `warm_up` that an inline run has called in this process, by its `code_of`."""


def code_of(function: Any) -> bytes:
    return fingerprint(getattr(getattr(function, "func", function), "__code__", None))


@dataclass
class State:
    modules: list[str]
    hooked: set[str]  # The files whose code an import hook has changed, as pytest's does.
    inputs: set[str]  # Real paths.
    script: str = ""  # The name under which other processes import the script, if they do.
    installed: Collection[str] = ()  # The packages that the program imports.
    declared: set[str] = field(default_factory=set)
    digests: dict[Variable, bytes] = field(default_factory=dict)
    leftovers: dict[Variable, Leftover] = field(default_factory=left_inline.copy)
    of_libraries: numerical_settings.Values = field(default_factory=dict)

    @classmethod
    def of(cls, imports: Imports | None, inputs: Iterable[PurePath], script: str = "") -> "State":
        """Without digests yet. Without `imports`, it has all modules."""
        own = own_modules(script)
        names = {*map(module_of, imports.files)} if imports else own.keys()
        own = {name: each for name, each in own.items() if name in names}
        others = (
            each for each in own.values() if not isinstance(each.__loader__, SourceFileLoader)
        )
        hooked = {PurePath(str(each.__file__)).name for each in others}
        installed = imports.installed if imports else ()
        return cls([*own], hooked, {*map(os.path.realpath, inputs)}, script, installed, _declared())

    def import_reached(self) -> None:
        """For the modules that only a task imports."""
        for name in filter({at[0] for at in self.digests}.__contains__, self.modules):
            importlib.import_module(name)

    def lost(self, program: Program, *fresh: dict[Variable, bytes]) -> str:
        """Tells of the variables that have none of their `fresh` digests, if there are any."""

        def arrives(at: Variable, digest: bytes) -> bool:
            before, after, warm_up = self.leftovers.get(at, (b"", b"", b""))
            is_left = after == digest and warm_up in (b"", code_of(program.warm_up))
            found = {each.get(at) for each in fresh} - {UNREADABLE}
            return digest in found or (is_left and digest != UNREADABLE and before in found)

        if numerical_settings.missing(self.of_libraries):
            with contextlib.suppress(Exception):
                program.warm_up()  # It may have made them, in an inline run.
        if names := [at.replace(":", ".") for at in numerical_settings.missing(self.of_libraries)]:
            return f"the script has set {few(names)} in a way that does not reach the nodes."
        if not (lost := sorted(at for at, each in self.digests.items() if not arrives(at, each))):
            return ""
        return (
            f"{few([*map('.'.join, lost)], 20)} changed since the import, or cannot be compared "
            "with a fresh one, but the nodes import your modules from their files. If that is no "
            "setting, but a cache, a handle or a time stamp, say so in its module: "
            f'{PER_PROCESS} = ["{lost[-1][1]}"].'
        )


class Reach(Walk):
    """Begins at `root`, and at the variables that `state` has digests of."""

    def __init__(self, root: object, state: State) -> None:
        super().__init__(pickling.Pickler(io.BytesIO()), Known(), "")
        self.digests: dict[Variable, bytes] = {}
        self.values: dict[Variable, Any] = {}  # Also of those that are not compared.
        self.classes: dict[int, type] = {}
        self.subclasses: list[type] = []  # Of `classes`, if some code asks for any.
        self.holders: dict[int, Variable] = {}  # Of `classes`.
        self.codes: set[CodeType] = set()
        self.homes: set[str] = (
            set()
        )  # The modules of all that it has met, and that its code imports.
        self._named_modules, self._imports_by_name = set[str](), False
        self.state, self._left, self._asks = state, [*state.digests], False
        self._users = own_modules(state.script)
        self._own = {name: each for name, each in self._users.items() if name in state.modules}
        self._homes = {id(vars(each)): name for name, each in self._own.items()}
        self._variable: Variable | None = None
        self._of_libraries: dict[str, set[int]] = {}
        try:
            self.digest(root)
        except Exception:  # It is too deep to follow, say.
            self._left += [(name, NAMES) for name in self._own]
            self.homes.update(state.installed)
        self.again()
        self.homes.update(self._named_modules if self._imports_by_name else ())
        if self._asks:
            below: list[tuple[str, list[type]]]
            below = [(each.__name__, type.__subclasses__(each)) for each in self.classes.values()]
            self.subclasses = [each for _, some in below for each in some]
            lists = {(name, *(each.__name__ for each in some)) for name, some in below if some}
            self.digests["a class", f"{_SUBCLASSES}()"] = self.digest(lists)

    def again(self) -> dict[Variable, bytes]:
        """Digests the variables as they are now."""
        self._known.clear()
        self._left, self.digests = [*self.digests, *self._left], {}
        seen: set[Variable] = set()
        while self._left:
            if (at := self._left.pop()) not in seen and at[0] in self._own:
                seen.add(at)
                digest = self._of_variable(at)  # Even a cache may lead to settings.
                if at[1] not in _per_process(vars(self._own[at[0]])):
                    self.digests[at] = digest
        return self.digests

    def home_of(self, function: FunctionType) -> str | None:
        """The module whose variables it uses, if that travels."""
        return self._homes.get(id(function.__globals__))

    def _of_variable(self, at: Variable) -> bytes:
        space, self._variable, self._seen = vars(self._own[at[0]]), at, {}
        depth = at[0].count(".") + 1 + ("__path__" in space)
        self._folder = space["__file__"].rsplit("/", depth)[0]
        if at[1] == NAMES:
            names = sorted(name for name in space if name.isidentifier() and name[:2] != "__")
            for name in names:
                if isinstance(module := self._read(space, name), ModuleType):
                    self.digest(module)
            return self.digest([name for name in names if name not in _per_process(space)])
        try:
            value = space.get(at[1], NotImplemented)
            if at[1] in space:
                self.values[at] = value
            if space["__file__"].endswith(".so") and callable(value):
                value = None  # Compiled code counts like an installed package's.
            return self.digest(value.__name__ if isinstance(value, ModuleType) else value)
        except Exception:
            return UNREADABLE

    def digest(self, value: Any) -> bytes:
        if type(value) not in PLAIN:
            self.homes.add(home_of(value))
        elif type(value) is str and value in sys.modules:
            self._named_modules.add(value)
        if type(value) is str and value in pickling.SCRIPT:
            value = self.state.script
        is_path = type(value) is str and value[:1] == "/" and value.isprintable()
        if is_path and (real := os.path.realpath(value)) in self.state.inputs:
            return super().digest(f"{PurePath(value).name} {real}")
        return super().digest(
            value.replace(f"{self._folder}/", "/") if type(value) is str else value
        )

    def parts(self, value: Any) -> Iterable[Any]:
        try:
            return self._parts(value)
        except RecursionError:
            raise
        except Exception:  # What cannot be read equals only itself.
            return [_PROCESS, id(value)]

    def _parts(self, value: Any) -> Iterable[Any]:
        kind = type(value)
        for base in kind.__mro__:
            if read := _ESSENCE.get((str(base.__module__).partition(".")[0], base.__name__)):
                return read(value)
        is_rewritten = kind is CodeType and PurePath(value.co_filename).name in self.state.hooked
        if is_rewritten or isinstance(value, _STATELESS):
            return []
        if isinstance(value, vars(ctypes)["_CFuncPtr"]):
            return [value.__name__, str(value.restype), str(value.argtypes)]
        is_wrapper = kind in (Task, pickling.CACHED) and self.state.script
        if is_wrapper and value.__module__ in pickling.SCRIPT and pickling.is_variable(value):
            return self._named(value, value.__qualname__)  # As where the script is imported.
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
        module = self.state.script if module in pickling.SCRIPT else module
        if module in self._own and "<" not in name:
            self._left.append((module, name.partition(".")[0]))
        return module in self._own and not str(self._own[module].__file__).endswith(".so")

    def _of_module(self, module: ModuleType) -> list[Any]:
        below = (name for name in self._own if f"{name}.".startswith(f"{module.__name__}."))
        self._left += [(name, NAMES) for name in below]
        return [module.__name__] if module.__name__ in sys.modules else super()._of_module(module)

    def _globals(self, function: FunctionType) -> list[Any]:
        """Those of the user's modules count as variables of their own."""
        space, name = function.__globals__, function.__globals__.get("__name__", "")
        is_imported = getattr(sys.modules.get(name), "__dict__", None) is space
        if is_imported and name not in (*self._users, *pickling.SCRIPT):
            return []
        read = [each for code in with_inner(function.__code__) for each in self._scan(code, space)]
        return [] if id(space) in self._homes else read

    def _scan(self, code: CodeType, space: dict[str, Any]) -> Iterable[Any]:
        """`params.RATE` reaches one variable. Any other use of a module reaches all of it."""
        self._asks |= _SUBCLASSES in code.co_names
        self._imports_by_name |= not _IMPORTERS.isdisjoint(code.co_names)
        self.codes.add(code)
        found = [*imported_by(code, space.get("__package__") or "")]
        imported = [name for name, _ in found]
        self.homes.update(name for name, is_certain in found if is_certain or "." in name)
        whole = self._own if _ANY_MODULE.intersection(code.co_names) else imported
        self._left += [(each, NAMES) for name in whole for each in (name, name.split(".")[0])]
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
                    self._read(space, NAMES)
                value = self._read(space, step.argval)
                if not (isinstance(value, ModuleType) and value.__name__ in sys.modules):
                    yield value

    def _read(self, space: dict[str, Any], name: str) -> Any:
        if (home := self._homes.get(id(space))) and not (name.endswith("__") or "@" in name):
            self._left += [(home, name), (home, name if name in space else "__getattr__")]
        if isinstance(value := space.get(name), ModuleType):
            self.homes.add(home_of(value))
        return value


def _declared() -> set[str]:
    """All that any of the user's modules lists. For a library, it does not matter which."""
    modules = sys.modules["__main__"], *own_modules().values()
    return {name for each in modules for name in _per_process(vars(each))}


def _per_process(space: dict[str, Any]) -> Collection[str]:
    names = space.get(PER_PROCESS, ())
    return names.split() if isinstance(names, str) else names
