"""Refuses a `Program` object whose own modules are not here as a node will import them.

Only a fresh import can tell, so a child process makes one. No value travels: a difference may as
well describe this process, and would then be wrong on a node.
"""

import contextlib
import importlib
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType

from lockstep.errors import ProgramError
from lockstep.model import dry_run, loading, module_digests, variables
from lockstep.model.afresh import SourceLoader
from lockstep.model.imports import import_from, top_of
from lockstep.model.module_digests import CODE, Holders, Place
from lockstep.words import few

_Fresh = tuple[dict[Place, bytes], Holders, variables.Reads]
_IMPORTS_MAX = 10  # The order of a set of two is the same in all of them once in 500 times.
_CHILD = (
    "import sys, pickle; sys.path[:], sys.argv[:], *given = pickle.load(sys.stdin.buffer); "
    f"import {__name__} as this; this._import_afresh(*given)"
)


def require_as_imported(files: Mapping[str, Path]) -> variables.Reads:
    """For `Imports.files`. Returns the environment variables that their import reads."""
    modules = [name for file in files if (name := _module_of(file)) in sys.modules]
    if not modules:
        return {}
    folders = {top_of(file): _folder_of(file, path) for file, path in files.items()}
    fresh, holders, read = _fresh(modules, folders, 0)
    ours, _ = module_digests.of(modules, holders)
    modules = [name for name in [*sys.modules] if name in modules]  # As they were imported here.
    changed = [at for at in sorted(fresh) if ours.get(at, fresh[at]) != fresh[at]]
    changed = [at for at in changed if not _is_rewritten(at)]
    for seed in range(1, _IMPORTS_MAX):  # Some values differ with every import, or its order.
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


def _folder_of(file: str, path: Path) -> str:
    """As this process spells it, such as with `./`, since a module may keep its `__file__`."""
    folder = path.absolute().parents[file.count("/")]
    spelt = getattr(sys.modules.get(top_of(file)), "__file__", None) or ""
    for _ in range(2):  # A package lies one deeper.
        if Path(spelt := spelt.rpartition("/")[0]) == folder:
            return spelt
    return str(folder)


def _is_rewritten(at: Place) -> bool:
    """Code that an import hook has changed, as pytest's does."""
    loader = type(getattr(sys.modules[at[0]], "__loader__", None))
    return at[-1] == CODE and loader not in (SourceFileLoader, SourceLoader)


def _module_of(file: str) -> str:
    return file.partition(".")[0].removesuffix("/__init__").replace("/", ".")


def _fresh(modules: list[str], folders: Mapping[str, str], seed: int) -> _Fresh:
    with tempfile.TemporaryDirectory() as folder:
        answer = Path(folder, "digests")
        terminals = [number for number in range(3) if os.isatty(number)]
        given = pickle.dumps(
            [sys.path, sys.argv[:1], modules, folders, loading.script_inputs, terminals, answer]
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
    folders: Mapping[str, str],
    inputs: dict[str, Path],
    terminals: list[int],
    answer: Path,
) -> None:
    # As on a node: inputs are found from any working directory, and no module can start a run.
    loading.origin.inputs, loading.under_way = inputs, True
    import_from(folders)
    dry_run.divert_writes(answer.parent)
    for number in terminals:  # Whether a module talks to its user is no setting.
        vars((sys.stdin, sys.stdout, sys.stderr)[number])["isatty"] = lambda: True
    cached = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        is_own = name.partition(".")[0] in folders
        return SourceLoader(name, loader.path).get_code(name) if is_own else cached(loader, name)

    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]
    with variables.noting_reads() as read:
        for name in modules:
            with contextlib.suppress(Exception, SystemExit):  # A node that needs it will say why.
                try:
                    importlib.import_module(name)
                except FileExistsError:
                    dry_run.accept_folders()
                    importlib.import_module(name)
    answer.write_bytes(pickle.dumps((*module_digests.of(modules), read)))
