"""Refuses a `Program` object whose own modules are not here as a node will import them.

Only a fresh import can tell, so a child process makes one. No value travels: a difference may as
well describe this process, and would then be wrong on a node.
"""

import contextlib
import functools
import importlib
import inspect
import io
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Callable, Collection, Iterator, Mapping
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model import loading, pickling, variables
from lockstep.model.afresh import SourceLoader
from lockstep.model.fingerprint import fingerprint
from lockstep.model.imports import APP_PACKAGES, Imports, import_from, top_of
from lockstep.words import few

Place = tuple[str, ...]
"""A module's name, and the attributes that lead from it to a value."""

_Fresh = tuple[dict[Place, bytes], dict[str, str]]
_CODE = "__code__"
_UNCHANGING = (int, float, complex, str, bytes, tuple, type, FunctionType)
_IMPORTS_MAX = 10  # The order of a set of two is the same in all of them once in 500 times.
_CHILD = (
    "import sys, pickle; sys.path[:], sys.argv[:], *given = pickle.load(sys.stdin.buffer); "
    f"import {__name__} as this; this._import_afresh(*given)"
)


def require_as_imported(files: Mapping[str, Path]) -> dict[str, str]:
    """For `Imports.files`. Returns the environment variables that their import reads."""
    modules = [name for file in files if (name := _module_of(file)) in sys.modules]
    if not modules:
        return {}
    folders = {top_of(file): files[file].absolute().parents[file.count("/")] for file in files}
    (fresh, read), ours = _fresh(modules, folders, 0), _digests(modules)
    changed = [at for at in sorted(fresh) if ours.get(at, fresh[at]) != fresh[at]]
    changed = [at for at in changed if not _is_rewritten(at)]
    for seed in range(1, _IMPORTS_MAX):  # Some values differ with every import.
        again = _fresh(modules, folders, seed)[0] if changed else {}
        changed = [at for at in changed if again.get(at) == fresh[at]]
    if changed:
        names = dict.fromkeys(".".join(p for p in at if not p.startswith("__")) for at in changed)
        raise ProgramError(
            f"{few([*names])} changed since the import, but the nodes import your modules from "
            "their files. Give such a value to the tasks as an argument, and reload a module that "
            "you have edited. A name that begins with _ may differ"
        )
    return read


def _is_rewritten(at: Place) -> bool:
    """Code that an import hook has changed, as pytest's does."""
    loader = type(getattr(sys.modules[at[0]], "__loader__", None))
    return at[-1] == _CODE and loader not in (SourceFileLoader, SourceLoader)


def _module_of(file: str) -> str:
    return file.partition(".")[0].removesuffix("/__init__").replace("/", ".")


def _values(owner: Any, at: Place) -> Iterator[tuple[Place, Any]]:
    """Classes and functions that were defined here are looked into."""
    for name, value in list(vars(owner).items()):
        place = (*at, name)
        if not name.startswith("_") and not isinstance(value, ModuleType):
            yield place, value
        if not isinstance(value, type):
            yield from _of_function(value, place)
        elif (value.__module__, *value.__qualname__.split(".")) == place:
            yield from _values(value, place)


def _of_function(value: Any, place: Place) -> Iterator[tuple[Place, Any]]:
    """Tasks and Numba's kernels wrap theirs."""
    for _ in range(8):
        value = inspect.getattr_static(value, "__wrapped__", value)
    if type(value) is FunctionType and (value.__module__, *value.__qualname__.split(".")) == place:
        yield (*place, _CODE), value.__code__
        defaults = [*enumerate(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).items()]
        yield from (((*place, f"__default {key}"), each) for key, each in defaults)


class _Namer(pickling.Pickler):
    """Takes no notice of private or cached attributes, streams and what installed modules hold."""

    def __init__(self) -> None:
        super().__init__(io.BytesIO())
        is_own = Imports().is_own
        spaces = [vars(each) for each in [*sys.modules.values()] if type(each) is ModuleType]
        installed = (each for each in spaces if _is_installed(each, is_own))
        self._held = {id(value) for space in installed for value in [*space.values()]}

    def is_foreign(self, value: Any) -> bool:
        is_plain = value is None or isinstance(value, _UNCHANGING)
        return isinstance(value, io.IOBase) or (id(value) in self._held and not is_plain)

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type | FunctionType):
            return NotImplemented
        if self.is_foreign(value):
            return ""
        kind: Any = type(value)
        state = getattr(value, "__dict__", None)
        is_plain = state or (state is not None and kind.__reduce__ is object.__reduce__)
        if not is_plain or isinstance(value, Collection | ModuleType):
            return super().reducer_override(value)
        public = (each for each in vars(value).items() if not each[0].startswith("_"))
        lazy = functools.cached_property
        return kind, {k: v for k, v in public if not isinstance(getattr(kind, k, None), lazy)}


def _is_installed(space: Mapping[str, Any], is_own: Callable[[Path], bool]) -> bool:
    top, file = str(space.get("__name__")).partition(".")[0], space.get("__file__")
    is_users = top == "__main__" or (file and is_own(Path(file)))
    return top in ("lockstep", *APP_PACKAGES) or not is_users


def _digests(modules: Collection[str], skips_unused: bool = False) -> dict[Place, bytes]:
    """With `skips_unused`, not of the empty caches that a module begins with."""
    namer, found = _Namer(), {}
    for name in filter(sys.modules.__contains__, modules):
        for at, value in _values(sys.modules[name], (name,)):
            is_cache = skips_unused and isinstance(value, dict | list | set) and not value
            if not (is_cache or namer.is_foreign(value)):
                with contextlib.suppress(Exception):  # It cannot be pickled.
                    found[at] = fingerprint(value, namer)
    return found


def _fresh(modules: list[str], folders: Mapping[str, Path], seed: int) -> _Fresh:
    with tempfile.TemporaryDirectory() as folder:
        answer = Path(folder, "digests")
        given = pickle.dumps(
            [sys.path, sys.argv[:1], modules, folders, loading.script_inputs, answer]
        )
        command = [sys.executable, *["-O"] * sys.flags.optimize, "-B", "-P", "-c", _CHILD]
        seeded = os.environ | {"PYTHONHASHSEED": str(seed)}
        child = subprocess.run(command, input=given, env=seeded, capture_output=True, check=False)
        if not answer.exists():
            said = child.stderr.decode(errors="replace")[-2000:]
            raise ProgramError(f"the program's modules cannot be imported afresh:\n{said}")
        fresh: _Fresh = pickle.loads(answer.read_bytes())
        return fresh


def _import_afresh(
    modules: list[str],
    folders: Mapping[str, Path],
    inputs: dict[str, Path],
    answer: Path,
) -> None:
    # As on a node: inputs are found from any working directory, and no module can start a run.
    loading.origin.inputs, loading.under_way = inputs, True
    import_from(folders)
    cached = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        is_own = name.partition(".")[0] in folders
        return SourceLoader(name, loader.path).get_code(name) if is_own else cached(loader, name)

    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]
    with variables.noting_reads() as read:
        for name in modules:
            with contextlib.suppress(Exception, SystemExit):  # A node that needs it will say why.
                importlib.import_module(name)
    answer.write_bytes(pickle.dumps((_digests(modules, skips_unused=True), read)))
