"""Pickles what a script submits: its own definitions by value, and its modules' by their names."""

import importlib
import io
import sys
from collections.abc import Container
from pathlib import Path
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from lockstep.bundle import loading, places, relocation, sharing
from lockstep.bundle.fingerprint import Walk, closure_of, fingerprint
from lockstep.bundle.imports import Imports, own_modules, with_inner
from lockstep.bundle.reach import Reach, left_inline
from lockstep.errors import ProgramError
from lockstep.model import pickling


def digest(value: object, inputs: dict[str, Path], content: bytes, script: str = "") -> bytes:
    """Tells versions of a program apart. `content` is its pickle, which may name the `script`."""
    try:
        walk = _BesideScript if script else Walk
        return walk(_InputPickler(io.BytesIO(), inputs), {}, "").digest(value)
    except RecursionError:
        return fingerprint(content)


def digests(
    value: object, inputs: dict[str, Path], content: bytes, script: str = ""
) -> tuple[bytes, bytes]:
    """Its `digest`, and one that does not change when its inputs move."""
    whole, names = digest(value, inputs, content, script), relocation.without_places(inputs)
    renamed = {names[name]: path for name, path in inputs.items()}
    return whole, whole if renamed == inputs else digest(value, renamed, content, script)


class _BesideScript(Walk):
    """The script's file travels, and so stands for what it defines."""

    def _is_opened(self, value: Any) -> bool:
        return not pickling.is_variable(value) and super()._is_opened(value)

    def _globals(self, function: FunctionType) -> list[Any]:
        is_scripts = function.__globals__.get("__name__") in pickling.SCRIPT
        return [] if is_scripts else super()._globals(function)


class _InputPickler(pickling.Pickler):
    """Points input files at their copies."""

    def __init__(self, file: io.BytesIO, inputs: dict[str, Path]) -> None:
        super().__init__(file)
        self.mentioned: dict[str, Path] = {}
        targets = {path.resolve(): str(path.resolve()) for path in inputs.values()}  # Of links.
        self._names = targets | {path: name for name, path in inputs.items()}

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, Path) and value in self._names:
            self.mentioned[self._names[value]] = value
            return loading.input_file, (self._names[value],)
        return super().reducer_override(value)


class Sender(_InputPickler):
    def __init__(
        self,
        value: object,
        inputs: dict[str, Path],
        script: str = "",
        reach: Reach | None = None,
        libraries: Container[str] = (),
    ) -> None:
        """With `script`, the receiver imports the script by that name.

        With the `reach` of the value, it shares with the receiver's modules and `libraries` what it
        shares with them here.
        """
        self._reach = reach
        filled = {at for at, each in left_inline.items() if not each.warm_up}
        self._routes = sharing.Routes(
            *((reach.values, reach.digests) if reach else ({}, {})), filled
        )
        self._routes.add_libraries(libraries)
        self._copying: object = None
        super().__init__(file := io.BytesIO(), inputs)
        self.imports = Imports()
        self.copied: list[type] = []  # The classes that go in whole.
        self.variables: list[tuple[str, str]] = []  # Through which it names other classes.
        self._script, self._cells = script, dict[int, CellType]()
        cloudpickle.register_pickle_by_value(sys.modules["__main__"])  # It may have another name.
        try:
            self.dump(value)
        except Exception as error:
            problem = f"the program holds something that cannot travel: {error}"
            raise ProgramError(f"{problem}. {loading.USE_A_FACTORY}") from error
        self.content = file.getvalue()

    def persistent_id(self, value: Any) -> tuple[sharing.Route, Any] | None:
        """The copy comes along, for a variable that has other contents after an import."""
        if (route := self._routes.to(value)) is None:
            return None
        if value is self._copying:
            self._copying = None
            return None
        self._copying = value
        return route, value

    def reducer_override(self, value: Any) -> Any:
        name = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", "")
        if self._script and name in pickling.SCRIPT and pickling.is_variable(value):
            self.imports.add_module(self._script)
            return places.follow, ((self._script, *value.__qualname__.split(".")),)
        if pickling.is_unnamed(value):
            if home := self._home_of(value):
                self.imports.add_module(home[0])
                self.variables.append((home[0], home[1]))
                return places.follow, (home,)
            self.copied.append(value)
        reduced = super().reducer_override(value)
        if isinstance(value, FunctionType) and reduced is not NotImplemented:
            self.imports.add_code(value.__code__, value.__globals__.get("__package__") or "")
            cells = [self._cells.setdefault(id(c), CellType()) for c in value.__closure__ or ()]
            reduced[2][1]["_cloudpickle_submodules"] += _submodules(
                value, reduced[2][1]["__globals__"]
            )
            if self._reach and (module := self._reach.home_of(value)):
                self.imports.add_module(module)
                parts, state = (module, value.__code__, tuple(cells)), (reduced[5], *reduced[2])
                return _in_module, parts, state, None, None, _fill_in_module
            return _with_cells, (*reduced[:2], tuple(cells)), *reduced[2:]
        if isinstance(name, str) and not name.startswith("cloudpickle"):
            self.imports.add_module(name)
        return reduced

    def _home_of(self, kind: type) -> places.Place | None:
        """A node makes a module's classes as it imports it, so a copy would be a second one."""
        if kind.__module__ in pickling.SCRIPT and not self._script:
            return None
        roots = {name: vars(each) for name, each in own_modules(self._script).items()}
        found = places.Places(roots).of(kind)
        return min(found, key=lambda at: (at[0] != kind.__module__, len(at), at), default=None)


def _submodules(function: FunctionType, used: dict[str, Any]) -> list[ModuleType]:
    """Such as `ase.build`. cloudpickle misses those that only its inner functions name."""
    names = {name for code in with_inner(function.__code__) for name in code.co_names}
    values = *used.values(), *closure_of(function).values()
    left = [each for each in values if type(each) is ModuleType]
    for package in left:
        inner = (sys.modules.get(f"{package.__name__}.{name}") for name in sorted(names))
        left += [each for each in inner if type(each) is ModuleType and each not in left]
    return [
        each for each in left if "." in each.__name__ and sys.modules.get(each.__name__) is each
    ]


def _in_module(module: str, code: CodeType, cells: tuple[CellType, ...]) -> FunctionType:
    """Gives a nested function the variables of its module. Stored bundles name this function."""
    return FunctionType(code, vars(importlib.import_module(module)), None, None, cells)


def _fill_in_module(function: FunctionType, state: Any) -> None:
    """Leaves the module's variables as they are. Stored bundles name this function."""
    fill, attributes, slots = state
    fill(function, (attributes, slots | {"__globals__": {}}))


def _with_cells(make: Any, arguments: Any, cells: tuple[CellType, ...]) -> FunctionType:
    """Lets closures share their variables again. Stored bundles name this function."""
    made = make(*arguments)
    return FunctionType(made.__code__, made.__globals__, made.__name__, None, cells)
