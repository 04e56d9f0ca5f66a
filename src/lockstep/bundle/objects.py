"""Packs a `Program` object, if a fresh process that loads it as a node does has the same state.

No value of a module travels: a difference may as well describe this process, as a flag that a
library is set up does, and would then be wrong on a node.
"""

import gc
import operator
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import zipfile
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import msgspec
import xxhash

from lockstep.bundle import (
    bundle,
    command_line,
    first_values,
    hidden_settings,
    left_behind,
    library_settings,
    loading,
    sending,
    stored,
    variables,
)
from lockstep.bundle.hidden_settings import Needs
from lockstep.bundle.imports import script_path
from lockstep.bundle.manifest import (
    EARLIER_NAME,
    MANIFEST_NAME,
    TOPOLOGY_NAME,
    other_files,
    read_manifest,
)
from lockstep.bundle.reach import UNREADABLE, Reach, State
from lockstep.errors import LockstepError, ProgramError
from lockstep.linux import landlock
from lockstep.model.pickling import SCRIPT
from lockstep.model.program import Program

_CHILD = (
    "import sys, pickle; sys.path[:], given = pickle.load(sys.stdin.buffer); "
    f"import {__name__} as this; this._child(*pickle.loads(given))"
)


def pack(program: Program, output: IO[bytes]) -> None:
    program.check()
    gc.collect()  # A notebook's earlier versions of a class may linger.
    inputs = {name: path for name, path in loading.script_inputs.items() if path.is_file()}
    try:
        sender, state, reach = _survey(program, inputs, Needs())
    except ProgramError:  # What cannot be pickled may be a library's, which the nodes can make.
        reach = Reach(program, State.of(None, inputs.values()))
        if not (needs := hidden_settings.needs_of(program, reach)).script:
            raise
    else:
        needs = hidden_settings.needs_of(program, reach)
    if needs.imports:
        sender, state, reach = _survey(program, inputs, needs)
    # The script may have added to a registry, with its imports or with its own subclasses.
    modules = [sys.modules[name] for name in state.modules if name != needs.script]
    settings, state.of_libraries = library_settings.numerical(sender.imports.installed)
    settings |= library_settings.changed(sender.imports.installed | sender.imports.standard)
    problems = []
    for sent in program, _After([*modules, *reach.subclasses], program):
        sender = sending.Sender(sent, inputs, needs.script, reach, sender.imports.installed)
        for name in needs.imports:
            sender.imports.add_module(name)
        entry = _entry(sent, sender, inputs | sender.mentioned, needs, reach)
        entry.library_settings = settings
        contents = _contents(program, entry, sender, inputs | sender.mentioned)
        problem, read = "", variables.if_named(variables.of_script())
        if state.modules or sender.copied or state.of_libraries or needs.imports:
            has_options = len(sys.argv) > 1 and not {*needs.imports}.isdisjoint(state.modules)
            problem, read = _try(contents, state, needs.check, has_options)
        if not problem:
            return contents.write(output, read)
        problems.append(problem)
    why = f"The nodes import the script, since {needs.reason}.\n" if needs.script else ""
    raise ProgramError(f"{min(problems, key=len)}\n{why}{loading.USE_A_FACTORY}")


def _survey(
    program: Program, inputs: dict[str, Path], needs: Needs
) -> tuple[sending.Sender, State, Reach]:
    sender = sending.Sender(program, inputs, needs.script)
    state = needs.add_to(sender.imports, inputs.values(), needs.script)
    state.digests |= dict.fromkeys(sender.variables, UNREADABLE)
    state.digests = (reach := Reach(program, state)).digests
    for kind in sender.copied:  # The module's own class would be a second one.
        if kind.__module__ not in SCRIPT and id(kind) in reach.holders:
            state.digests[reach.holders[id(kind)]] = UNREADABLE
    return sender, state, reach


def other_files_of(path: Path) -> str:
    """What `Manifest.other_files` would be today, for the bundle of an earlier release."""
    with zipfile.ZipFile(path) as archive:
        content = archive.read(entry := read_manifest(archive.read(MANIFEST_NAME)).entry)
        names = sorted({*archive.namelist()} - {MANIFEST_NAME, TOPOLOGY_NAME, EARLIER_NAME, entry})
        digests = {name: xxhash.xxh3_128_hexdigest(archive.read(name)) for name in names}
    program, _ = stored.load_program(content)
    return other_files(sending.digest(program, loading.script_inputs, content), digests)


@dataclass
class _After:
    """It is unpickled as the program, once these modules and classes have been."""

    first: list[Any]
    program: Program

    def __reduce__(self) -> tuple[Any, ...]:
        return operator.getitem, ((*self.first, self.program), -1)


def _entry(
    sent: object, sender: sending.Sender, inputs: dict[str, Path], needs: Needs, reach: Reach
) -> bundle.Entry:
    entry = bundle.Entry(Path.cwd() / loading.PICKLE_NAME, sender.content, sender.imports)
    entry.digest, entry.placeless_digest = sending.digests(
        sent, inputs, sender.content, needs.script
    )
    entry.first_imports, entry.environment = needs.imports, needs.environment
    if needs.script:
        entry.script = script_path()
        entry.reached = {name for module, name in reach.values if module == needs.script}
    return entry


def _contents(
    program: Program, entry: bundle.Entry, sender: sending.Sender, inputs: dict[str, Path]
) -> bundle.Contents:
    texts = bundle.texts_in(sender.content)
    unheld = {*inputs.values()} - {*sender.mentioned.values()}
    bundle.refuse_paths_as_text(sender.content, unheld, program)
    return bundle.contents_of(program, entry, inputs, loading.script_fixed, {}, {*inputs} - texts)


def _try(
    contents: bundle.Contents, state: State, check: first_values.Check | None, has_options: bool
) -> tuple[str, variables.Reads]:
    """What is wrong in a child process, if anything, and the environment variables that it read."""
    with tempfile.TemporaryDirectory() as scratch:
        folder, manifest = Path(scratch).resolve(), contents.manifest
        for name in manifest.entry, *contents.files:
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / MANIFEST_NAME).write_bytes(msgspec.json.encode(manifest))
        (folder / manifest.entry).write_bytes(contents.entry)
        for name, path in contents.files.items():  # Inputs may be large.
            is_input = os.path.realpath(path) in state.inputs
            (os.symlink if is_input else shutil.copyfile)(path, folder / name)
        search = [os.path.join(Path.cwd(), each) for each in sys.path]  # noqa: PTH118
        homes = {(folder / name).parent: path.parent for name, path in contents.files.items()}
        homes[(folder / manifest.entry).parent] = Path.cwd()
        answer = folder / "answer"
        given = pickle.dumps([state, check, has_options, variables.of_script(), homes, answer])
        child = subprocess.run(
            [sys.executable, *["-O"] * sys.flags.optimize, "-B", "-P", "-c", _CHILD],
            input=pickle.dumps([search, given]),
            cwd=(folder / manifest.entry).parent,
            env=os.environ | {"PYTHONHASHSEED": "0", "TMPDIR": scratch},
            capture_output=True,
            check=False,
        )
        said = child.stderr.decode(errors="replace")[-2000:]
        ended: Any = f"loading the program ended a fresh process:\n{said}", {}, ()
        problem, read, sought = pickle.loads(answer.read_bytes()) if answer.exists() else ended
        if manifest.imports:
            left_behind.refuse(sought, contents.files.values())
        return problem, read


def _child(
    state: State,
    check: first_values.Check | None,
    has_options: bool,
    assigned: set[str],
    homes: dict[Path, Path],
    answer: Path,
) -> None:
    variables.of_submitter, home = assigned, homes[Path.cwd()]
    if landlock.is_available():  # An import must not write the user's files a second time.
        landlock.confine_writes(answer.parent, "/dev", "/proc")
    try:
        noting = variables.noting_reads(str(Path.cwd()), str(home))
        options = command_line.refusing_reads("an import") if has_options else nullcontext()
        searches = left_behind.noting_searches()
        with bundle.users_errors(), noting as read, searches as sought, options:
            with first_values.checking(check):
                program = bundle.load(answer.parent)
            with loading.in_progress():
                state.import_reached()
        problem = state.lost(program, Reach(program, state).digests)
    except LockstepError as error:
        problem = str(error)
    answer.write_bytes(pickle.dumps((problem, read, left_behind.at_home(sought, homes))))
