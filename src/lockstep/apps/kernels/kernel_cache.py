"""Keeps Numba's kernels in the `store`, and tells when it must compile them again."""

import enum
import functools
import hashlib
import inspect
import pickle
import sys
import typing
from collections.abc import Callable, Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import llvmlite.binding as llvm  # type: ignore[import-untyped, unused-ignore]
import numba
import numpy as np
from numba.core import caching, compiler, sigutils

from lockstep.apps.kernels import store

F = TypeVar("F", bound=Callable[..., Any])

_OPTIONS = ("kernel.py", "helpers.py", "kernel_cache.py")  # These files set the compiler's.
_SETTINGS = ("BOUNDSCHECK", "DEBUGINFO_DEFAULT", "LOOP_VECTORIZE", "SLP_VECTORIZE", "USING_SVML")
_CONSTANTS = int | float | str | bytes | tuple | range | np.number | np.dtype | numba.types.Type


class Cache(caching.NullCache):  # type: ignore[misc]
    """For a dispatcher of a function that is `named_for_its_sources`.

    Processors with equally wide registers share an entry. Each makes its own machine code from it,
    which is a small part of compiling.
    """

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function

    def load_overload(self, signature: Any, context: Any) -> Any:
        context.refresh()
        if not (found := store.get(self._name(signature, codegen := context.codegen()))):
            return None
        processor, (library, kind, (code, bitcode)), *rest = pickle.loads(found)
        if processor != codegen.magic_tuple():
            code = _machine_code(bitcode, codegen)
        return compiler.CompileResult._rebuild(context, (library, kind, (code, bitcode)), *rest)

    def save_overload(self, signature: Any, result: Any) -> None:
        assert not (result.lifted or result.library.has_dynamic_globals), self._function
        parts = result._replace(type_annotation="")._reduce()
        entry = pickle.dumps((result.codegen.magic_tuple(), *parts))
        store.put(self._name(signature, result.codegen), entry)

    def has(self, signature: Any, context: Any) -> bool:
        return bool(store.get(self._name(signature, context.codegen())))

    def _name(self, signature: Any, codegen: Any) -> str:
        system, processor, features = codegen.magic_tuple()
        registers = [f"+{each}" in features.split(",") for each in ("avx2", "avx512f")]
        tools = sys.implementation.cache_tag, numba.__version__, llvm.llvm_version_info
        settings = [getattr(numba.config, each) for each in _SETTINGS], int(numba.config.OPT)
        kinds = [*map(_described, sigutils.normalize_signature(signature)[0])]
        target = system, registers if features else processor
        return store.name_of(self._function.__qualname__, (kinds, target, tools, settings), ".nbc")


def _described(kind: Any) -> object:
    if not isinstance(kind, numba.types.BaseNamedTuple):
        return [*map(_described, kind)] if isinstance(kind, numba.types.BaseTuple) else kind.name
    tuples = kind.instance_class
    return tuples.__module__, tuples.__qualname__, kind.fields, [*map(_described, kind)]


def _machine_code(bitcode: bytes, codegen: Any) -> bytes:
    """Named for that very bitcode, so that what one run has brought cannot reach another."""
    ingredients = hashlib.sha256(bitcode).digest(), codegen.magic_tuple(), llvm.llvm_version_info
    if not (code := store.get(name := store.name_of("machine", ingredients, ".nbc"))):
        store.put(name, code := bytes(codegen._tm.emit_object(llvm.parse_bitcode(bitcode))))
    return code


def named_for_its_sources(function: F) -> F:
    """Its name gets a digest of all that is compiled into it.

    That is the files of the helpers that it calls, the constants that they read, and the fields of
    the tuples that it takes.
    """
    found = {_digest_of(str(Path(__file__).with_name(each))) for each in _OPTIONS}
    found.add(f"{function.__module__} {function.__code__.co_qualname}")
    found.update(_ingredients(function, function.__module__.partition(".")[0], {}))
    digest = hashlib.sha256("\n".join(sorted(found)).encode()).hexdigest()
    function.__qualname__ = f"{function.__name__}_{digest[:16]}"
    return function


def _ingredients(value: Any, package: str, seen: dict[int, Any]) -> Iterator[str]:
    if id(value) in seen:
        return
    seen[id(value)] = value
    inner: list[Any] = []
    if isinstance(value, type) and hasattr(value, "_fields"):
        yield repr(value._fields)
        inner += typing.get_type_hints(value).values()
    elif isinstance(value, enum.EnumType):
        yield repr(value.__members__)
    elif isinstance(value, type):  # Its methods may generate code.
        inner += vars(value).values() if _is_in(package, value.__module__) else ()
    elif callable(value):
        function = inspect.unwrap(value)  # Numba's decorators wrap it.
        if isinstance(function, FunctionType) and _is_in(package, function.__module__):
            yield _digest_of(function.__code__.co_filename)
            for name, used in _used_by(function, package):
                yield f"{function.__name__} {name} {_constant(used)}"
                inner.append(used)
    for each in inner:
        yield from _ingredients(each, package, seen)


def _constant(value: Any) -> str:
    if isinstance(value, np.ndarray):
        return f"{value.dtype} {value.tolist()}"
    return repr(value) if isinstance(value, _CONSTANTS) else str(getattr(value, "__name__", ""))


def _used_by(function: FunctionType, package: str) -> list[tuple[str, Any]]:
    """Its parameters' types, its closure and its globals, also those that it reads from modules."""
    names = _names(function.__code__)
    scopes = [function.__globals__]
    for each in map(function.__globals__.get, names):
        if isinstance(each, ModuleType) and _is_in(package, each.__name__):
            scopes.append(vars(each))
    used = [(name, scope[name]) for scope in scopes for name in names if name in scope]
    cells = (each.cell_contents for each in function.__closure__ or ())
    used += zip(function.__code__.co_freevars, cells, strict=True)
    return [*used, *function.__annotations__.items()]


def _names(code: CodeType) -> set[str]:
    nested = (_names(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*nested)


def _is_in(package: str, module: str) -> bool:
    return module.partition(".")[0] == package


@functools.cache
def _digest_of(file: str) -> str:
    return hashlib.sha256(Path(file).read_bytes()).hexdigest()
