"""The user's own modules, functions and classes, whose variables are part of a driver's state."""

import functools
import importlib.abc
import site
import sys
import sysconfig
from collections.abc import Callable, Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

MAIN = ""
"""The name of the module that has the driver's function, whatever it is called."""
ANY_GLOBAL = {"globals", "eval", "exec"}
"""Code with these names may read a variable that it does not name."""
CACHED: Any = type(functools.cache(print))
_LIBRARIES = ("lockstep", "ase", "lammps", "numba", "numpy")  # Wherever they lie.


class OwnCode:
    def __init__(self, main: FunctionType) -> None:
        self.main = main

    def modules(self) -> dict[str, dict[str, Any]]:
        """Their variables, by their names, in the order of their imports."""
        found = {MAIN: self.main.__globals__}
        for name, each in sys.modules.copy().items():
            if type(each) is ModuleType and self.module_of(vars(each)) == name:
                found[name] = vars(each)
        return found

    def module_of(self, variables: dict[str, Any]) -> str | None:
        """None for a library."""
        if variables is self.main.__globals__:
            return MAIN
        name = variables.get("__name__")
        is_loaded = isinstance(name, str) and variables_of(name) is variables
        return name if is_loaded and _is_own(name, variables.get("__file__")) else None

    def has(self, value: Any) -> bool:
        """Of a function or a class."""
        if type(value) is FunctionType:
            return self.module_of(value.__globals__) is not None
        if not isinstance(name := getattr(value, "__module__", None), str):
            return False
        if name == self.main.__globals__.get("__name__"):
            return True
        if (variables := variables_of(name)) and self.module_of(variables):
            return True
        # `type(name, bases, members)` gives a class the module of its metaclass.
        return name in ("abc", "types") and not is_importable(value)


class ImportWatch(importlib.abc.MetaPathFinder):
    """Tells of each own module as its import ends."""

    def __init__(self, tell: Callable[[ModuleType], None]) -> None:
        self._tell = tell

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> Any:
        others = (each for each in sys.meta_path if each is not self and hasattr(each, "find_spec"))
        spec = next(filter(None, (each.find_spec(name, path, target) for each in others)), None)
        if spec and spec.has_location and _is_own(name, spec.origin):
            loader: Any = spec.loader
            execute = loader.exec_module

            def exec_module(module: ModuleType) -> None:
                execute(module)
                self._tell(module)

            loader.exec_module = exec_module
        return spec


def variables_of(module: str) -> dict[str, Any] | None:
    """A lazy module must not be woken."""
    return vars(found) if type(found := sys.modules.get(module)) is ModuleType else None


def is_importable(value: Any) -> bool:
    found = sys.modules.get(value.__module__)
    for name in value.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is value


def is_lockstep_s(value: Any) -> bool:
    """An object such as the program."""
    return str(type(value).__module__).startswith("lockstep.")


def wrapped_by(value: Any) -> Any:
    """The function within a cache, a compiled function or one of Lockstep's hooks, or None."""
    if (kind := type(value)) is FunctionType:
        is_hook = value.__globals__.get("__name__", "").startswith("lockstep.")
        return vars(value).get("__wrapped__") if is_hook else None
    if kind is CACHED:
        return value.__wrapped__
    is_compiled = str(kind.__module__).startswith("numba.") and hasattr(kind, "recompile")
    return value.py_func if is_compiled else None


def functions_in(member: Any) -> list[FunctionType]:
    """Those that a variable of a module or a class stands for."""
    if issubclass(kind := type(member), property):
        inner = [member.fget, member.fset, member.fdel]
    elif issubclass(kind, staticmethod | classmethod):
        inner = [member.__func__]
    elif kind is functools.cached_property:
        inner = [member.func]
    elif wrapped := wrapped_by(member):
        inner = [wrapped]
    else:
        return [member] if kind is FunctionType else []
    return [found for each in inner for found in functions_in(each)]


def data_of(kind: type) -> dict[str, Any]:
    """A class's variables, without those that Python or a metaclass has made."""
    members = vars(kind).get("_member_map_", ())
    return {
        name: each
        for name, each in vars(kind).items()
        if not (name[:1] == name[-1:] == "_" or name.startswith(("_abc_", "_field", "_is_")))
        and name not in members
        and not hasattr(type(each), "__get__")
    }


def codes_in(code: CodeType) -> Iterator[CodeType]:
    """Itself, and those within it."""
    yield code
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from codes_in(each)


@functools.cache
def _is_own(name: str, file: Any) -> bool:
    if not isinstance(file, str) or not file.endswith(".py"):
        return False
    if name.partition(".")[0] in (*_LIBRARIES, "__main__"):
        return False
    path = Path(file).resolve()
    installed = sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages()
    if any(path.is_relative_to(Path(each).resolve()) for each in installed):
        return False
    return {"site-packages", "dist-packages"}.isdisjoint(path.parts)
