"""Finds what a script has changed in the user's own modules, which nodes import from their files.

Only a fresh import can tell, so a child process makes one.
"""

import contextlib
import importlib
import inspect
import io
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Mapping
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model import loading, pickling, variables
from lockstep.model.afresh import SourceLoader
from lockstep.model.fingerprint import fingerprint
from lockstep.model.imports import import_from, top_of

Place = tuple[str, ...]
"""A module's name, and the attributes that lead from it to a value."""

_Fresh = tuple[dict[str, dict[Place, bytes | None]], set[str]]
_CODE = "__code__"
_CHILD = (
    "import sys, pickle; sys.path[:], *given = pickle.load(sys.stdin.buffer); "
    f"import {__name__} as this; this._import_afresh(*given)"
)


def changed(files: Mapping[str, Path]) -> tuple[dict[Place, Any], set[str]]:
    """Of those `Imports.files` that are imported: the values that a fresh import would not give,
    and the environment variables that it reads."""
    modules = {name: file for file in files if (name := _module_of(file)) in sys.modules}
    if not modules:
        return {}, set()
    folders = {top_of(file): files[file].absolute().parents[file.count("/")] for file in files}
    (fresh, read), found = _fresh_digests([*modules], folders), {}
    empty = {_digest(each) for each in (None, dict[str, Any](), list[Any]())}
    for name, digests in fresh.items():
        for place, value in _values(sys.modules[name], (name,)):
            if (digest := _digest(value)) == digests.get(place):
                continue
            if place[-1] == _CODE:
                _require_unedited(files[modules[name]], place, digests)
            elif digest is not None:
                found[place] = value
            elif place in digests and digests[place] not in empty:  # Else it is a cached handle.
                raise ProgramError(f"{'.'.join(place)} was changed to a value that cannot travel")
    return found, read


def restored(values: Mapping[Place, Any], program: Any) -> Any:
    """Stored bundles name this function."""
    for (module, *owners, name), value in values.items():
        with contextlib.suppress(AttributeError):  # The file no longer has its class.
            owner = importlib.import_module(module)
            for each in owners:
                owner = getattr(owner, each)
            setattr(owner, name, value)
    return program


def _require_unedited(file: Path, place: Place, digests: Mapping[Place, bytes | None]) -> None:
    """An import hook may change code as well, as pytest's does, and nodes do without that."""
    loader = type(getattr(sys.modules[place[0]], "__loader__", None))
    if loader in (SourceFileLoader, SourceLoader) and place in digests:
        raise ProgramError(
            f"{file} has changed since it was imported, and the nodes would run its new "
            f"{place[1]}: reload it with importlib.reload, or start Python again"
        )


def _module_of(file: str) -> str:
    return file.partition(".")[0].removesuffix("/__init__").replace("/", ".")


def _values(owner: Any, at: Place) -> Iterator[tuple[Place, Any]]:
    """What is pickled by its name here is looked into."""
    for name, value in list(vars(owner).items()):
        is_submodule = isinstance(value, ModuleType) and value.__name__ == f"{at[0]}.{name}"
        if not name.isidentifier() or is_submodule:
            continue
        place = (*at, name)
        if not name.startswith("__"):
            yield place, value
        if not isinstance(value, type):
            yield from _of_function(value, place)
        elif (value.__module__, *value.__qualname__.split(".")) == place:
            yield from _values(value, place)


def _of_function(value: Any, place: Place) -> Iterator[tuple[Place, Any]]:
    """Tasks and Numba's kernels wrap theirs."""
    home = place
    while inspect.getattr_static(value, "__wrapped__", None) and len(place) < len(home) + 8:
        value, place = value.__wrapped__, (*place, "__wrapped__")
    if type(value) is FunctionType and (value.__module__, *value.__qualname__.split(".")) == home:
        for name in (_CODE, "__defaults__", "__kwdefaults__"):
            yield (*place, name), getattr(value, name)


def _digest(value: Any) -> bytes | None:
    """None if it cannot be pickled."""
    try:
        return fingerprint(value, pickling.Pickler(io.BytesIO()))
    except Exception:
        return None


def _fresh_digests(modules: list[str], folders: Mapping[str, Path]) -> _Fresh:
    with tempfile.TemporaryDirectory() as folder:
        answer = Path(folder, "digests")
        given = pickle.dumps([sys.path, modules, folders, loading.script_inputs, answer])
        command = [sys.executable, *["-O"] * sys.flags.optimize, "-B", "-P", "-c", _CHILD]
        child = subprocess.run(command, input=given, capture_output=True, check=False)
        if not answer.exists():
            said = child.stderr.decode(errors="replace")[-2000:]
            raise ProgramError(f"the program's modules cannot be imported afresh:\n{said}")
        fresh: _Fresh = pickle.loads(answer.read_bytes())
        return fresh


def _import_afresh(
    modules: list[str], folders: Mapping[str, Path], inputs: dict[str, Path], answer: Path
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
    found = {
        name: {place: _digest(value) for place, value in _values(sys.modules[name], (name,))}
        for name in modules
        if name in sys.modules
    }
    answer.write_bytes(pickle.dumps((found, read)))
