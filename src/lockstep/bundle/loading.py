"""Finds the program in a Python file, a run file, a script or a pickle, and notes what it reads."""

import filecmp
import functools
import importlib
import importlib.util
import os
import re
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from lockstep.bundle import (
    earlier_settings,
    library_settings,
    parameters,
    reloading,
    seeds,
    sharing,
)
from lockstep.bundle.imports import Imports
from lockstep.bundle.manifest import Input, Manifest, digest_of
from lockstep.bundle.sharing import Variable
from lockstep.bundle.stored import MODULE_NAME as MODULE_NAME
from lockstep.bundle.stored import load_program
from lockstep.errors import ProgramError
from lockstep.model import builder, context
from lockstep.model.program import Program
from lockstep.model.settings import read_toml
from lockstep.packed.loading import shared
from lockstep.protocol.gang import RANK_COUNT, RANKS
from lockstep.protocol.releases import numbers_of
from lockstep.scratch import OpenFile

USE_A_FACTORY = (
    "Make the program and its settings within a function, and submit that factory, "
    "as in lockstep.run(build, rate=5, out=...)"
)
PICKLE_NAME = "program.pickle"
APPS = ("synthetic", "md", "lammps", "dump")
_LAMMPS_COMMAND = re.compile(rb"(?m)^[ \t]*(run|minimize|include|jump|units|pair_style)[ \t]")

import_watchers: list[Callable[[str], None]] = []
"""Each is told of the imports that a pickle needs first, one by one."""


@dataclass
class _Origin:
    folder: Path = field(default_factory=Path)
    inputs: dict[str, Path] = field(default_factory=dict)
    fixed: set[Path] = field(default_factory=set)
    earlier: Manifest | None = None
    prepared: dict[str, tuple[Input, OpenFile | None]] = field(default_factory=dict)
    findings: dict[str, bytes] = field(default_factory=dict)
    along: dict[str, Callable[[], bytes]] = field(default_factory=dict)
    has_travelled: bool = False
    rank_counts: set[int] = field(default_factory=set)  # The answers of `rank_count`.
    functions: list[FunctionType] = field(default_factory=list)  # A script's, from its pickle.
    named_in: Path = field(default_factory=Path)  # Not `folder` if the program's file is a link.


origin = _Origin()
under_way = False
"""Whether a program's file is being loaded."""
script_inputs: dict[str, Path] = {}
"""The input files of `Program` objects, which a script or notebook names outside any load."""
script_fixed: set[Path] = set()
"""Those of them that a resume must not change."""


def input_file(
    path: str | os.PathLike[str], *, may_change: bool = False, with_imports: bool = False
) -> Path:
    """Names a file that travels with the run, and returns where it is on this machine.

    Call this while the program loads. A relative path starts at the program's file, or, where a
    script or notebook makes a `Program` object, at the working directory.

    A run refuses to resume with other contents, unless every call for the file says `may_change`.
    That suits a file which only the analysis reads. For a Python file, `with_imports` makes inputs
    of the user's own modules that it imports, too.
    """
    found = _input_file(os.fspath(path), may_change)
    if with_imports:
        imports, folder = Imports(), origin.folder if under_way else Path.cwd()
        imports.add_file(found.name, found)
        for module in imports.files.values():
            if module != found:
                inside = module.is_relative_to(folder)
                _input_file(str(module.relative_to(folder) if inside else module), may_change)
    if not under_way:
        return script_inputs[os.fspath(path)]
    if not origin.has_travelled:
        place = place_of_input(origin.folder, os.fspath(path), found)
        return found if place.name == found.name else place  # Nodes know only a link's own name.
    return found


def _input_file(name: str, may_change: bool) -> Path:
    if under_way:
        if name not in origin.inputs:
            origin.inputs[name] = moved_to(name) or _as_submitted(name, find(origin.folder, name))
        if not may_change:
            origin.fixed.add(origin.inputs[name])
        return origin.inputs[name]
    if builder.active or context.current is not context.OUTSIDE:
        raise ProgramError(
            f"input_file({name!r}) is called too late for the file to travel: "
            "call it at the top of the program, and keep the path that it returns"
        )
    found = find(Path.cwd(), name)
    own_name = place_of_input(Path.cwd(), name, found).name
    path = found if own_name == found.name else Path(_pinned(own_name, found).name, own_name)
    if (earlier := script_inputs.get(name, path)) != path:
        script_inputs[str(earlier)] = earlier  # An earlier program may still refer to it.
    script_inputs[name] = path
    if not may_change:
        script_fixed.add(found)
    return found


def moved_to(name: str) -> Path | None:
    """Where a run's potential lies now, if it has left the folder that the run remembers."""
    known = origin.earlier.inputs.get(name) if origin.earlier and not origin.has_travelled else None
    if not known or not Path(name).is_absolute() or Path(name).exists():
        return None
    for folder in filter(None, os.environ.get("LAMMPS_POTENTIALS", "").split(os.pathsep)):
        if (path := Path(folder, Path(name).name)).is_file() and digest_of(path) == known.xxh3_128:
            return path.resolve()
    return None


@functools.cache
def _pinned(name: str, target: Path) -> tempfile.TemporaryDirectory[str]:
    """A folder with a copy of a link: it has the name that nodes know, and keeps its target."""
    folder = tempfile.TemporaryDirectory(prefix="lockstep-input-")
    Path(folder.name, name).symlink_to(target)
    return folder


def _as_submitted(name: str, found: Path) -> Path:
    """A node may have another name for a file, and may see the disk that the user sees."""
    # A run of an earlier release must go on with the files that its nodes have read so far.
    if not (origin.has_travelled and origin.earlier and (earlier_release() or ()) >= (0, 5)):
        return found
    if found.is_relative_to(origin.folder.parents[origin.earlier.entry.count("/") - 1]):
        return found
    copies = [(each, origin.inputs[key]) for key, each in origin.earlier.inputs.items()]
    for each, copy in copies:
        if each.bytes == found.stat().st_size and each.xxh3_128 == digest_of(found):
            return found if each.prepared else copy
    raise ProgramError(
        f"the input file {name} has not travelled with the run, so the program named another one "
        "where it was submitted. Its name must not depend on the environment or the time"
    )


def earlier_identity() -> dict[str, str]:
    """The `identity` of the run that the loading program is to go on with. Empty for a new run.

    A program can keep a choice from it that it would now make otherwise.
    """
    return dict(origin.earlier.identity) if under_way and origin.earlier else {}


def earlier_inputs() -> set[str]:
    """The names that that run's program gave to `input_file`."""
    return {*origin.earlier.inputs} if under_way and origin.earlier else set()


def earlier_steps() -> int:
    """How many steps that run's program had. 0 for a new run."""
    return origin.earlier.steps if under_way and origin.earlier else 0


def earlier_release(parts: int = 2) -> tuple[int, ...] | None:
    """The first parts of the version of Lockstep that last submitted that run, if there is one."""
    if not (under_way and origin.earlier):
        return None
    return numbers_of(origin.earlier.lockstep)[:parts]


def expanded(name: str | os.PathLike[str]) -> Path:
    """As in a shell, a `~` that names no user is part of the name. `Path.expanduser` raises."""
    return Path(os.path.expanduser(name))  # noqa: PTH111


def place_of_input(folder: Path, name: str, path: Path) -> Path:
    """Where its name puts an input, unless a `..` behind a link leads elsewhere."""
    place = Path(os.path.normpath(folder / expanded(name)))
    return path if ".." in Path(name).parts and place.resolve() != path.resolve() else place


def find(folder: Path, name: str) -> Path:
    found = (folder / expanded(name)).resolve()
    if not found.is_file():
        problem = "is not a file" if found.exists() else "does not exist"
        raise ProgramError(f"the input file {name} {problem} (looked for {found})")
    other = (origin.named_in if under_way else folder) / expanded(name)
    if other.is_file() and not (other.samefile(found) or filecmp.cmp(other, found, shallow=False)):
        raise ProgramError(
            f"the program's file is a link, so {name} may mean {other} or {found}, which differ: "
            "run a copy of the file for the first, or the link's target for the second"
        )
    return found


def inputs() -> dict[str, Path]:
    """Every `input_file` of the last `load`, by the name that the program used."""
    return dict(origin.inputs)


def load(
    path: Path,
    inputs: Mapping[str, Path] | None = None,
    earlier: Manifest | None = None,
    make: Callable[[], Program] | None = None,
) -> Program:
    """Runs user code. On a node, `inputs` says where the travelling copies of input files are.

    There and on a resume, `earlier` is what the run was submitted with. `make` stands for the file.
    """
    global origin
    if not (make or path.is_file()):
        raise ProgramError(f"{path} does not exist")
    origin = _Origin(place_of(path).parent, dict(inputs or {}), earlier=earlier)
    origin.has_travelled, origin.named_in = inputs is not None, path.parent.resolve()
    if inputs is None:
        reloading.begin(path, origin.folder)
    elif str(origin.folder) not in sys.path:
        sys.path.insert(0, str(origin.folder))
    seeds.forget()
    sharing.forget()
    with in_progress(), seeds.noting(), shared():
        program = make() if make else _load(path)
    parameters.require_read()
    if program.description and inputs is None:
        print(program.description, file=sys.stderr, flush=True)
    is_users_own = make or path.suffix.lower() in (".py", ".pickle")
    return _with_rank_count(program) if is_users_own else program


def _with_rank_count(program: Program) -> Program:
    """Records the count for the nodes and for resumes, unless the ranks themselves say it."""
    if origin.earlier:
        count = origin.earlier.identity.get(RANK_COUNT)
    else:
        is_implied = origin.rank_counts <= {int(program.identity.get(RANKS, 0))}
        count = None if is_implied else str(max(origin.rank_counts))
    return replace(program, identity={**program.identity, RANK_COUNT: count}) if count else program


def place_of(path: Path) -> Path:
    """Where a program's relative paths start. A linked script reads the files beside the link."""
    is_script = path.suffix.lower() not in (".py", ".toml", ".pickle")
    return path.parent.resolve() / path.name if is_script else path.resolve()


def _load(path: Path) -> Program:
    match path.suffix.lower():
        case ".py":
            return _program_of(_import_file(path), path)
        case ".toml":
            return _from_run_file(path)
        case ".pickle":
            if not (sent_with := origin.earlier if origin.has_travelled else None):
                return built(unpickled(path.read_bytes(), {}, (), lambda at: True))
            settings, imports, copied = (
                sent_with.library_settings,
                sent_with.imports,
                sent_with.copied,
            )
            data = path.read_bytes()
            return built(unpickled(data, settings, imports, lambda at: ".".join(at) not in copied))
    if _LAMMPS_COMMAND.search(path.read_bytes()):
        return _of_app("lammps", {"input": path.name, "variables": parameters.put_into({})})
    raise ProgramError(f"{path} is neither a .py program nor a .toml run file nor a LAMMPS script")


def unpickled(
    data: bytes,
    settings: Mapping[str, Any],
    imports: Iterable[str],
    is_shared: Callable[[Variable], bool],
) -> Any:
    """A `Program` object, or a factory with its arguments."""
    earlier_settings.begin(settings)
    for name in imports:
        importlib.import_module(name)
        for watcher in import_watchers:
            watcher(name)
    sent, origin.functions = load_program(data, is_shared)
    library_settings.apply_numerical(settings)
    return sent


def built(sent: Any) -> Program:
    program = sent() if callable(sent) else sent
    if not isinstance(program, Program):
        raise ProgramError(f"a factory must return a lockstep.Program, not {program!r}")
    return program


@contextmanager
def in_progress() -> Iterator[None]:
    global under_way
    under_way = True
    try:
        yield
    finally:
        under_way = False


def _import_file(path: Path) -> ModuleType:
    loader = reloading.SourceLoader(MODULE_NAME, str(path.resolve()))
    spec = importlib.util.spec_from_file_location(MODULE_NAME, loader.path, loader=loader)
    assert spec is not None
    sys.modules[MODULE_NAME] = module = importlib.util.module_from_spec(spec)
    exec(loader.get_code(MODULE_NAME), vars(module))
    return module


def _program_of(module: ModuleType, path: Path) -> Program:
    program = getattr(module, "program", None)
    if not isinstance(program, Program):
        raise ProgramError(f"{path} must set `program = lockstep.Program(...)` at its top level")
    return program


def _from_run_file(path: Path) -> Program:
    settings = parameters.put_into(read_toml(path))
    if "past" in settings:
        return _of_app("past", settings)
    app = settings.pop("app", None)
    if app not in APPS:
        found = ", above its first [table]" if app is None else f", not {app!r}"
        raise ProgramError(f"{path} must set app to one of {', '.join(APPS)}{found}")
    return _of_app(app, settings)


def _of_app(app: str, settings: Mapping[str, object]) -> Program:
    program: Program = importlib.import_module(f"lockstep.apps.{app}").build(settings)
    return program
