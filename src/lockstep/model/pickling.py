"""Pickles code: by its import name, through the symbol table, or else by value."""

import copyreg
import functools
import importlib
import io
import sys
from collections import ChainMap
from collections.abc import Callable, Container
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from lockstep.model import class_copies, symbols

SCRIPT = ("__main__", "__mp_main__")
"""A script's module, also in a process that `multiprocessing` has spawned."""

_CODE = type, FunctionType
_PLAIN = b"!"
CACHED = type(functools.cache(id))  # It pickles by its name, even where that leads nowhere.
_OWN = dict(cloudpickle.Pickler.dispatch_table)


def _reduce_code(code: CodeType) -> tuple[Any, ...]:
    """Keeps its file's name, which a traceback needs."""
    return _make_code, (*_OWN[CodeType](code), code.co_filename)


def _make_code(make: Callable[..., CodeType], arguments: tuple[Any, ...], file: str) -> CodeType:
    return make(*arguments).replace(co_filename=file)


_REDUCERS: Any = ChainMap(_OWN | {CodeType: _reduce_code}, copyreg.dispatch_table)


def _cached(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    """Stored bundles name this function."""
    return functools.lru_cache(**parameters)(function)


def is_variable(value: Any) -> bool:
    """Whether its module has it under its own name."""
    found = sys.modules.get(value.__module__)
    for part in getattr(value, "__qualname__", "").split("."):
        found = getattr(found, part, None)
    return found is value


def has_name(value: Any) -> bool:
    """Whether another process can import it."""
    return value.__module__ not in SCRIPT and is_variable(value)


def is_unnamed(value: Any) -> bool:
    """Whether it is a class that no import finds."""
    if not (issubclass(type(value), type) and value.__flags__ & class_copies.IN_PYTHON):
        return False
    if value.__module__ in ("numpy.rec", "numpy.char"):  # NumPy imports these late.
        importlib.import_module(value.__module__)
    return not has_name(value)


def by_symbol(value: Any) -> tuple[Any, ...] | None:
    """How a class or function goes through the symbol table, if it does."""
    if symbols.table.is_sealed and isinstance(value, _CODE) and symbols.table.name_of(value):
        return symbols.find, (symbols.table.name_of(value),)
    return symbols.reduce_class(value) if is_unnamed(value) else None


class NamingPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def key_of(self, kind: type) -> bytes:
        return b""

    def reducer_override(self, value: Any) -> Any:
        if issubclass(type(value), type) and value.__flags__ & class_copies.IN_PYTHON:
            is_copied = is_unnamed(value)
            return class_copies.reduce(value, self.key_of(value)) if is_copied else NotImplemented
        is_special = issubclass(type(value), ModuleType) and type(value) is not ModuleType
        if is_special and sys.modules.get(name := value.__name__) is value:  # As mpmath is.
            return importlib.import_module, (name,)
        if type(value) is CACHED and not has_name(value):
            return _cached, (value.__wrapped__, value.cache_parameters())
        return super().reducer_override(value)


class Pickler(NamingPickler):
    dispatch_table = _REDUCERS


class _CallPickler(Pickler):
    references: Container[type]
    is_plain = True

    def reducer_override(self, value: Any) -> Any:
        if type(value) in self.references:
            reduced = value.__reduce__()
            # A task that cannot be found by its name is made anew from its function.
            self.is_plain &= isinstance(reduced, str) or reduced[0] is not type(value)
            return reduced
        reduced = by_symbol(value) or super().reducer_override(value)
        self.is_plain &= reduced is NotImplemented and type(value) is FunctionType
        return reduced


def dumps(value: Any, references: Container[type]) -> bytes:
    """Objects of the types in `references` have a `__reduce__` that finds them again."""
    pickler = _CallPickler(file := io.BytesIO())
    pickler.references = references
    pickler.dump(value)
    file.write(_PLAIN * pickler.is_plain)  # Behind the pickle's end, where no reader looks.
    return file.getvalue()


def is_plain(call: bytes) -> bool:
    """Whether it holds only built-in values, references and functions that have a name."""
    return call.endswith(_PLAIN)
