"""Tells which library a value belongs to, and which libraries can affect each other.

Here, a library is code that may keep settings which Lockstep cannot read: an installed package but
for NumPy, SciPy and Numba, or the user's own compiled code.
"""

import ctypes
import functools
import importlib.metadata
import re
import sys
from collections.abc import Container, Iterable, Iterator, Set
from pathlib import Path
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

from lockstep.bundle import numerical_settings
from lockstep.bundle.imports import APP_PACKAGES, Imports

PLAIN = frozenset({type(None), bool, int, float, complex, str, bytes})

_KNOWN = {"lockstep", "cloudpickle", "llvmlite", *numerical_settings.PACKAGES}
_COMPILED = "compiled code "  # Before the name of a file that `ctypes` has loaded.
_C_FUNCTION = vars(ctypes)["_CFuncPtr"]


def home_of(value: Any) -> str:
    """The name of the module that has defined it, or its class."""
    kind = type(value)
    if issubclass(kind, ModuleType):
        return str(vars(value).get("__name__"))
    if issubclass(kind, _C_FUNCTION):
        value = next(iter((value._objects or {}).values()), value)
    if issubclass(type(value), ctypes.CDLL):
        return _COMPILED + Path(value._name).name if value._name else "ctypes"
    is_code = issubclass(kind, type | FunctionType | BuiltinFunctionType)
    return str(getattr(value if is_code else kind, "__module__", ""))


def library_of(home: str) -> str:
    """For the name of a module that is loaded. Nothing if it is no library's."""
    if home.startswith(_COMPILED):
        return home.removeprefix(_COMPILED)
    module = sys.modules.get(home) or sys.modules.get(home.partition(".")[0])
    space = vars(module) if issubclass(type(module), ModuleType) else {}
    name = getattr(space.get("__spec__"), "name", home)  # Compiled modules have short names too.
    place = space.get("__file__") or next(iter(space.get("__path__", ())), "")
    return _library(name, str(place)) if place and home != "__main__" else ""


@functools.cache
def _library(module: str, place: str) -> str:
    top = module.partition(".")[0]
    if top in _KNOWN:
        return ""
    if top not in APP_PACKAGES and Imports().is_own(Path(place)):
        return module if place.endswith(".so") else ""
    return "" if top in sys.stdlib_module_names else top


def among(homes: Iterable[str]) -> set[str]:
    """The libraries of those modules, and those that an import of the others would need."""
    imports, found = Imports(), set[str]()
    for home in homes:
        if home in sys.modules or home.startswith(_COMPILED):
            found.add(library_of(home))
        elif all(map(str.isidentifier, home.split("."))):
            imports.add_module(home)
    return (found | imports.installed) - _KNOWN - {""}


def is_loaded(library: str) -> bool:
    return library in sys.modules or ".so" in library


def modules_in(packages: Container[str]) -> Iterator[tuple[str, dict[str, Any]]]:
    for name, module in [*sys.modules.items()]:
        if name.partition(".")[0] in packages and issubclass(type(module), ModuleType):
            yield name, dict(vars(module))


class Family(NamedTuple):
    """The libraries whose settings one may read or change. Of the others, only the loaded ones."""

    needed: set[str]  # Itself, and all that it builds on.
    optional: set[str]

    def all(self) -> set[str]:
        return self.needed | self.optional

    def overlaps(self, other: "Family") -> bool:
        return bool(self.needed & other.all() or other.needed & self.all())


def family_of(library: str, without: Set[str]) -> Family:
    found, left = set[str](), [library]
    while left:
        if (name := left.pop()) not in found:
            found.add(name)
            left += _needed_by(name, with_extras=False)
    extras = _needed_by(library, with_extras=True)
    needed, optional = ({*map(library_of, each)} - {"", *without} for each in (found, extras))
    return Family({library, *needed}, optional)


def holdings(libraries: Container[str]) -> dict[int, tuple[Any, str]]:
    """By `id`, what their modules hold, with its library. A dict does not show whose it is."""
    common = _KNOWN | sys.stdlib_module_names
    taken = {id(each) for _, space in modules_in(common) for each in space.values()}
    found: dict[int, tuple[Any, str]] = {}
    for name, space in modules_in(libraries):
        level = [each for key, each in space.items() if key[:2] != "__"]
        for _ in range(3):
            level = [each for each in level if type(each) not in PLAIN and id(each) not in taken]
            taken.update(map(id, level))
            found |= {
                id(each): (each, name.partition(".")[0]) for each in level if _may_change(each)
            }
            level = [part for each in level for part in _parts(each)]
    return found


def _may_change(value: Any) -> bool:
    return not issubclass(type(value), tuple | frozenset | type | ModuleType | FunctionType)


def _parts(value: Any) -> list[Any]:
    kind = type(value)
    if issubclass(kind, dict):
        return [*dict.values(value)]
    if kind in (list, tuple):
        return [*value]
    if not _may_change(value) or not kind.__dictoffset__ or not library_of(home_of(value)):
        return []
    return [*object.__getattribute__(value, "__dict__").values()]


def _needed_by(library: str, with_extras: bool) -> set[str]:
    """What it has imported so far, and what its metadata says that it may."""
    values = (each for _, space in modules_in({library}) for each in space.values())
    homes = {home_of(each) for each in values if type(each) not in PLAIN}
    found = {*map(library_of, homes)} - {""}
    for owner, tops in _distributions().items():
        for line in importlib.metadata.requires(owner) or () if library in tops else ():
            if with_extras or "extra" not in line.partition(";")[2]:
                found |= _distributions().get(_normal(re.split(r"[^\w.-]", line)[0]), set())
    return found - _KNOWN


def _distributions() -> dict[str, set[str]]:
    """The top-level modules of each."""
    return _distributions_in(tuple(sys.path))


@functools.cache
def _distributions_in(_: tuple[str, ...]) -> dict[str, set[str]]:
    found: dict[str, set[str]] = {}
    for top, owners in importlib.metadata.packages_distributions().items():
        for owner in filter(None, owners):
            found.setdefault(_normal(owner), set()).add(top)
    return found


def _normal(distribution: str) -> str:
    return re.sub(r"[-_.]+", "-", distribution).lower()
