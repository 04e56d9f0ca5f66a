"""Imports the user's modules in a child process, which leaves the user's files alone."""

import contextlib
import importlib
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType
from typing import Any

from lockstep import linux
from lockstep.bundle import dry_run, library_settings, loading, module_digests, variables
from lockstep.bundle.imports import import_from, top_of
from lockstep.bundle.module_digests import Holders, Place
from lockstep.bundle.reloading import SourceLoader
from lockstep.errors import ProgramError

_COPY = "copy"
_CHILD = (
    "import sys, pickle; sys.path[:], sys.argv[:], given = pickle.load(sys.stdin.buffer); "
    f"import {__name__} as this; this._child(*pickle.loads(given))"
)


@dataclass
class Found(module_digests.Digests):
    failed: set[str] = field(default_factory=set)  # Modules.
    rounds: list[tuple[list[str], Holders]] = field(default_factory=list)  # As they were imported.
    read: variables.Reads = field(default_factory=dict)
    classes: dict[tuple[str, str], bytes] = field(default_factory=dict)
    plugins: list[str] = field(default_factory=list)  # Other modules that add to a dict of classes.


@dataclass(frozen=True)
class Importer:
    files: Mapping[str, Path]
    modules: list[str]  # In the order in which the user's imports have ended.
    needed: list[str]  # Those of them that a node may import.
    assigned: Collection[Place]
    settings: Mapping[str, Any]  # Of libraries.
    # Otherwise in a copy of what travels, as on a node, where no relative path reaches the user's.
    in_place: bool = False
    classes: Collection[tuple[str, str]] = ()  # Variables whose classes are to be compared.

    def run(self, seed: int) -> Found:
        with tempfile.TemporaryDirectory() as name:
            scratch = Path(name).resolve()
            folders = {top_of(file): _folder_of(file, path) for file, path in self.files.items()}
            here = Path.cwd()
            if not self.in_place:
                self._copy(scratch, folders)
                folders = {top: str(_within(scratch, each)) for top, each in folders.items()}
                here = _within(scratch, here)
            terminals = [number for number in range(3) if os.isatty(number)]
            answer = scratch / "found"
            given = self, folders, loading.script_inputs, terminals, answer
            path = [os.path.join(Path.cwd(), each) for each in sys.path]  # noqa: PTH118
            as_on_a_node = os.environ | library_settings.variables(self.settings)
            child = subprocess.run(
                [sys.executable, *["-O"] * sys.flags.optimize, "-B", "-P", "-c", _CHILD],
                input=pickle.dumps([path, sys.argv[:1], pickle.dumps(given)]),
                cwd=here,
                env=as_on_a_node | {"PYTHONHASHSEED": str(seed), "TMPDIR": str(scratch)},
                capture_output=True,
                check=False,
            )
            if not answer.exists():
                said = child.stderr.decode(errors="replace")[-2000:]
                raise ProgramError(f"the program's modules cannot be imported afresh:\n{said}")
            found: Found = pickle.loads(answer.read_bytes())
            return found

    def assigned_in(self, modules: Collection[str]) -> list[Place]:
        return [at for at in self.assigned if at[0] in modules]

    def in_users_order(self) -> "Importer":
        return replace(self, needed=[name for name in self.modules if name in self.needed])

    def _copy(self, scratch: Path, folders: Mapping[str, str]) -> None:
        _within(scratch, Path.cwd()).mkdir(parents=True)
        for file, path in self.files.items():
            (copy := _within(scratch, folders[top_of(file)]) / file).parent.mkdir(0o700, True, True)
            shutil.copyfile(path, copy)
        for name, path in loading.script_inputs.items():  # They may be large.
            for link in {_within(scratch, loading.expanded(name)), _within(scratch, path)}:
                link.parent.mkdir(parents=True, exist_ok=True)
                if not os.path.lexists(link):
                    link.symlink_to(path)


def _within(scratch: Path, path: Path | str) -> Path:
    return Path(f"{scratch}/{_COPY}{os.path.abspath(path)}")  # noqa: PTH100


def _folder_of(file: str, path: Path) -> str:
    """As this process spells it, such as with `./`, since a module may keep its `__file__`."""
    folder = path.absolute().parents[file.count("/")]
    spelt = getattr(sys.modules.get(top_of(file)), "__file__", None) or ""
    for _ in range(2):  # A package lies one deeper.
        if Path(spelt := spelt.rpartition("/")[0]) == folder:
            return spelt
    return str(folder)


def _child(
    importer: Importer,
    folders: Mapping[str, str],
    inputs: dict[str, Path],
    terminals: list[int],
    answer: Path,
) -> None:
    # As on a node: inputs are found from any working directory, and no module can start a run.
    loading.origin.inputs, loading.under_way = inputs, True
    loading.origin.repeats_script = True
    import_from(folders)
    for number in terminals:  # Whether a module talks to its user is no setting.
        vars((sys.stdin, sys.stdout, sys.stderr)[number])["isatty"] = lambda: True
    cached = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        is_own = name.partition(".")[0] in folders
        return SourceLoader(name, loader.path).get_code(name) if is_own else cached(loader, name)

    SourceFileLoader.get_code = get_code  # type: ignore[assignment, method-assign]
    if linux.can_confine_writes():
        linux.confine_writes(answer.parent, "/dev", "/proc")
    dry_run.divert_writes(answer.parent)
    # Compiled code may end the process when it cannot write.
    answer.write_bytes(pickle.dumps(Found(failed={*importer.needed})))
    found = Found()
    caches = _add(found, importer, importer.needed, answer)
    # The rest of a package comes last. A node may still reach it, as through a pickle.
    if others := [name for name in importer.modules if name not in sys.modules]:
        _add(found, importer, others, answer)
        later = module_digests.of(found.rounds[0][0], (), found.rounds[0][1])
        # A container that begins empty is no cache if one of those modules fills it.
        found.digests |= {at: caches[at] for at in caches.keys() & later.containers - later.empty}
        # They may add their classes to a registry. Its earlier members still count one by one.
        found.digests |= {at: later.digests[at] for at in later.registries & found.digests.keys()}
        answer.write_bytes(pickle.dumps(found))


def _add(found: Found, importer: Importer, names: list[str], answer: Path) -> dict[Place, bytes]:
    """Imports these modules. Returns the digests of their empty containers, which it leaves out."""
    with variables.noting_reads(f"{answer.parent}/{_COPY}") as read:
        with contextlib.suppress(Exception, SystemExit):  # Its import is tried again below.
            library_settings.begin(importer.settings)
        failed = set[str]()
        dicts = module_digests.dicts_in(*found.rounds[0]) if found.rounds else []
        for name in names:
            sizes = [(each, len(each)) for each in dicts]
            if not _imports(name):
                failed.add(name)
            elif any(len(each) != was and module_digests.is_registry(each) for each, was in sizes):
                found.plugins.append(name)
    found.failed |= failed.intersection(importer.needed)
    found.read = read | found.read
    modules = [name for name in importer.modules if name in sys.modules and name not in found.names]
    found.rounds.append((modules, holders := module_digests.find_holders()))
    new = module_digests.of(modules, importer.assigned_in(modules), holders)
    found.digests |= {at: each for at, each in new.digests.items() if at not in new.empty}
    found.containers |= new.containers - new.empty
    found.names |= new.names
    found.classes = module_digests.of_classes(importer.classes)
    answer.write_bytes(pickle.dumps(found))
    return {at: new.digests[at] for at in new.empty}


def _imports(name: str) -> bool:
    try:
        try:
            importlib.import_module(name)
        except FileExistsError:
            dry_run.accept_folders()
            importlib.import_module(name)
    except (Exception, SystemExit):  # A node that needs it will say why.
        return False
    return True
