"""Moves the last steps of an output folder aside, when they are about to be computed again.

    OUT/superseded/1-steps-41-57/results.jsonl, frames/, files/, run.json, .lockstep/

That is an output folder of its own. It is filled as a draft, which counts from the moment that it
has its lines: whoever next opens OUT finishes the move, so two trajectories never share a folder.
"""

import contextlib
import itertools
import os
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import structs

from lockstep import durable
from lockstep.output import doubts, folder, losses, parts, ranks_files, steering
from lockstep.output.folder import Provenance, Seal
from lockstep.output.table import Table

DRAFT = f"{folder.HIDDEN}/superseded"


@dataclass(frozen=True)
class Aside:
    """Its text tells the user what happened."""

    first: int
    last: int
    path: Path

    def __str__(self) -> str:
        steps = f"Steps {self.first} to {self.last} are"
        steps = steps if self.last > self.first else f"Step {self.last} is"
        return f"{steps} computed again. The earlier lines and files are now in {self.path}"


def has_traces(out: Path, first: int) -> bool:
    """Whether anything but a line tells of the steps from `first` on."""
    counted = folder.read_summary(out).get("steps", 0) > first
    named = any(gap.first >= first for gap in folder.read_gaps(out))
    named |= any(doubt.first >= first for doubt in doubts.read(out))
    return counted or named or any(_files_from(out, each, first) for each in folder.FILE_FOLDERS)


def begin(out: Path, provenance: Provenance, first: int) -> None:
    """Commits to moving the steps from `first` on."""
    draft = out / DRAFT
    (draft / folder.HIDDEN).mkdir(parents=True)
    own = structs.replace(provenance, first_step=first, local=None)
    durable.replace_file(draft / folder.PROVENANCE, msgspec.json.format(msgspec.json.encode(own)))
    if gaps := [gap for gap in folder.read_gaps(out) if gap.first >= first]:
        durable.replace_file(draft / folder.GAPS, msgspec.json.format(msgspec.json.encode(gaps)))
    if (steered := out / steering.NAME).is_file():
        durable.replace_file(draft / steering.NAME, steered.read_bytes())
    durable.sync(draft.parent)
    for name in (folder.SEALS, folder.RESULTS):
        durable.replace_file(draft / name, _lines_from(out / name, first))


def finish(out: Path) -> Aside | None:
    """Completes a move that was committed, and forgets one that was not."""
    draft = out / DRAFT
    provenance = folder.read_provenance(draft)
    if provenance is None or not (draft / folder.RESULTS).exists():
        shutil.rmtree(draft, ignore_errors=True)
        return None
    first = provenance.first_step
    # The summary goes before the lines that it counts, and those before the files that they name.
    _move([out / folder.SUMMARY, out / folder.TIMELINE], draft)
    (out / folder.JOINED).unlink(missing_ok=True)
    for path in sorted(parts.joined_in(out) | parts.joined_in(draft)):
        if (joined := out / folder.WHOLE / path).is_file():
            _move([joined], (draft / folder.WHOLE / path).parent)
    for name in (folder.RESULTS, folder.SEALS):
        _cut(out / name, first)
    sealed = _sealed_names(draft)
    for name in folder.FILE_FOLDERS:
        files = _files_from(out, name, first).items()
        _move([path for path, step in files if not _is_users(path, sealed.get(step))], draft / name)
    ranks_files.move_aside(out, draft)
    notes = [out / folder.LOST / str(step) for step in losses.of_files(out) if step >= first]
    _move(notes, draft / folder.LOST)
    doubts.move(out, draft, first)
    moved = (_files_from(draft, name, first).values() for name in folder.FILE_FOLDERS)
    last = (
        folder.last_step(draft)
        if folder.last_step(draft) >= 0
        else max([first, *itertools.chain(*moved)])
    )
    for each in (out, draft):
        Table(each).rebuild()
    (home := out / folder.SUPERSEDED).mkdir(exist_ok=True)
    number = next(n for n in itertools.count(1) if not any(home.glob(f"{n}-*")))
    target = draft.rename(home / f"{number}-steps-{first}-{last}")
    for each in (home, out, draft.parent):
        durable.sync(each)
    return Aside(first, last, target)


def _files_from(out: Path, name: str, first: int) -> dict[Path, int]:
    """Those in one of the folders of files, with their steps."""
    ours = "step-*" if name == folder.SNAPSHOTS else "*"
    numbered = (
        (path, folder.STEP_OF_FILE.fullmatch(path.name)) for path in (out / name).glob(ours)
    )
    return {path: int(step[1]) for path, step in numbered if step and int(step[1]) >= first}


def _sealed_names(out: Path) -> dict[int, set[str]]:
    """Of each step's files."""
    names = {}
    for line in folder.whole_lines(out / folder.SEALS):
        with contextlib.suppress(msgspec.DecodeError):
            seal = msgspec.json.decode(line, type=Seal)
            names[seal.step] = {*seal.files}
    return names


def _is_users(path: Path, sealed: set[str] | None) -> bool:
    """Only its step's seal can tell. A crash leaves files of steps that have none."""
    name = f"{path.parent.name}/{path.name}"
    return sealed is not None and path.parent.name != folder.SNAPSHOTS and name not in sealed


def _offset(path: Path, first: int) -> int:
    """Where the lines of the steps before `first` end."""
    for line, end in folder.lines_backwards(path):
        if (step := folder.step_of(line)) is not None and step < first:
            return end
    return 0


def _lines_from(path: Path, first: int) -> Iterator[bytes]:
    if not path.exists():
        return
    with path.open("rb") as file:
        file.seek(_offset(path, first))
        yield from (line for line in file if line.endswith(b"\n"))


def _cut(path: Path, first: int) -> None:
    if path.exists():
        os.truncate(path, _offset(path, first))
        durable.sync(path)


def _move(paths: list[Path], target: Path) -> None:
    if paths := [path for path in paths if path.exists()]:
        target.mkdir(parents=True, exist_ok=True)
        for path in paths:
            shutil.move(path, target / path.name)  # Users link frames/ to other disks.
        for each in (target, target.parent, paths[0].parent):
            durable.sync(each)
