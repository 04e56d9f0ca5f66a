"""Where Numba keeps compiled kernels, and when it must compile them again."""

import contextlib
import copy
import enum
import functools
import hashlib
import inspect
import io
import os
import stat
import tempfile
import typing
from collections.abc import Callable, Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import numba
import numpy as np
import xxhash
from numba.core import caching

F = TypeVar("F", bound=Callable[..., Any])


def named_for_its_sources(function: F) -> F:
    """Numba looks a kernel up by its name, and watches only its own file for changes.

    So the name gets a digest of all else that is compiled into it: the files of the helpers that
    it calls, the constants that they read, and the fields of the tuples that it takes.
    """
    found = {_digest_of(str(Path(__file__).with_name("kernel.py")))}  # The compiler's options.
    found.update(_ingredients(function, function.__module__.partition(".")[0], {}))
    digest = hashlib.sha256("\n".join(sorted(found)).encode()).hexdigest()
    function.__qualname__ = f"{function.__name__}_{digest[:12]}"
    return function


def is_named(function: Callable[..., Any]) -> bool:
    return function.__qualname__.rpartition("_")[0] == function.__name__


def _ingredients(value: Any, package: str, seen: dict[int, Any]) -> Iterator[str]:
    if id(value) in seen:
        return
    seen[id(value)] = value
    if isinstance(value, type) and hasattr(value, "_fields"):
        yield repr(value._fields)
        for hint in typing.get_type_hints(value).values():
            yield from _ingredients(hint, package, seen)
    elif isinstance(value, enum.EnumType):
        yield repr(value.__members__)
    elif callable(value):
        function = inspect.unwrap(value)  # Numba's decorators wrap it.
        if isinstance(function, FunctionType) and _is_in(package, function.__module__):
            yield _digest_of(function.__code__.co_filename)
            for name, used in _used_by(function, package):
                if isinstance(used, np.ndarray):
                    yield f"{name} {used.dtype} {used.tolist()}"
                elif isinstance(used, int | float | str | tuple | np.number):
                    yield f"{name} {used!r}"
                else:
                    yield from _ingredients(used, package, seen)


def _used_by(function: FunctionType, package: str) -> list[tuple[str, Any]]:
    """Its parameters' types and its globals, those that it reads from modules included."""
    names = _names(function.__code__)
    scopes = [function.__globals__]
    for each in map(function.__globals__.get, names):
        if isinstance(each, ModuleType) and _is_in(package, each.__name__):
            scopes.append(vars(each))
    used = [(name, scope[name]) for scope in scopes for name in names if name in scope]
    return [*used, *function.__annotations__.items()]


def _names(code: CodeType) -> set[str]:
    nested = (_names(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*nested)


def _is_in(package: str, module: str) -> bool:
    return module.partition(".")[0] == package


@functools.cache
def _digest_of(file: str) -> str:
    return hashlib.sha256(Path(file).read_bytes()).hexdigest()


def ensure_writable() -> None:
    """Finds a folder where the installation and the home are read-only. Call it before `load`."""
    home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111
    usual = (numba.config.CACHE_DIR, Path(__file__).with_name("__pycache__"), Path(home, "numba"))
    if not any(_is_writable(Path(folder)) for folder in usual if folder):
        numba.config.CACHE_DIR = os.environ["NUMBA_CACHE_DIR"] = _private_folder()


def _is_writable(folder: Path) -> bool:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            file.write(bytes(4096))  # A full quota still allows an empty file.
    except OSError:
        return False
    return True


def _private_folder() -> str:
    """The same one each time, unless someone else could have put code there."""
    folder = Path(tempfile.gettempdir(), f"lockstep-kernels-{os.getuid()}")
    try:
        folder.mkdir(mode=0o700)
    except FileExistsError:
        found = folder.lstat()
        if found.st_uid != os.getuid() or not stat.S_ISDIR(found.st_mode) or found.st_mode & 0o077:
            return tempfile.mkdtemp(prefix="lockstep-kernels-")
    return str(folder)


_load_own = caching.Cache._load_overload


def _load_own_or_installed(cache: Any, signature: Any, context: Any) -> Any:
    """Numba ignores a cache that it cannot write, as the installation's is to a confined task."""
    if (found := _load_own(cache, signature, context)) is not None:
        return found
    folder = Path(cache._py_func.__code__.co_filename).with_name("__pycache__")
    if not folder.is_relative_to(Path(__file__).parents[1]) or _is_writable(folder):
        return None
    installed = copy.copy(cache)
    installed._cache_file = caching.IndexDataCacheFile(
        str(folder), cache._impl.filename_base, cache._impl.locator.get_source_stamp()
    )
    with contextlib.suppress(OSError):
        return _load_own(installed, signature, context)
    return None


def _save_under_its_key(file: Any, key: Any, data: Any) -> None:
    """Numba takes the first free number, so two processes can file different code under one."""
    name = file._data_name(int(hashlib.sha256(repr(key).encode()).hexdigest()[:15], 16))
    file._save_data(name, data)
    file._save_index(file._load_index() | {key: name})


_File = caching.IndexDataCacheFile
_open_for_write, _load_index, _load_data = (
    _File._open_for_write,
    _File._load_index,
    _File._load_data,
)


@contextlib.contextmanager
def _write_with_checksum(file: Any, path: str) -> Iterator[io.BytesIO]:
    """Numba trusts a file that a power cut has torn. Pickle ignores what follows its data."""
    yield (content := io.BytesIO())
    with _open_for_write(file, path) as target:
        target.write(content.getvalue() + xxhash.xxh3_64_digest(content.getvalue()))
        target.flush()
        os.fsync(target.fileno())  # Else a run would wait for a minute's compiling after a cut.


def _is_whole(path: str) -> bool:
    try:
        content = Path(path).read_bytes()
    except OSError:
        return False
    return xxhash.xxh3_64_digest(content[:-8]) == content[-8:]


caching.Cache._load_overload = _load_own_or_installed
_File.save = _save_under_its_key
_File._open_for_write = _write_with_checksum
_File._load_index = lambda file: _load_index(file) if _is_whole(file._index_path) else {}
_File._load_data = lambda file, name: (
    _load_data(file, name) if _is_whole(file._data_path(name)) else None
)
