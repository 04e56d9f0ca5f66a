"""Lists what an output folder lacks of all that its run has published or kept.

People delete a run once a command has ended well, so every command takes its verdict from here.
See journal/what-a-folder-lacks.md.
"""

import contextlib
import os
from collections.abc import Iterator
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from lockstep.output import due as dues
from lockstep.output import folder, losses, pending, ranks_files, snapshots, table, whole_check
from lockstep.output.due import Due
from lockstep.output.folder import NamedGap, Provenance
from lockstep.words import span


class Cause(Enum):
    LOST = auto()  # No node could give it, and the folder has a note of why.
    UNFETCHED = auto()
    REMOVED = auto()  # It was there once.
    UNMADE = auto()  # It is made of other files in the folder, so it needs no node.


class Lack(NamedTuple):
    steps: range
    cause: Cause
    text: str


class _Names(Struct):
    step: int
    files: dict[str, msgspec.Raw]


def of(
    out: Path, due: Due | None = None, reads: bool = False, with_made: bool = True
) -> list[Lack]:
    """`due` is for a caller who knows more than the folder. Unless it `reads`, it trusts sizes.

    Kept snapshots that were there once do not count, since people delete them to make room.
    """
    if (provenance := folder.read_provenance(out)) is None:
        return []
    due = due or dues.read(out, provenance)
    # First what names steps, since a writer may add to the lines meanwhile.
    promised, gaps = folder.read_summary(out).get("steps", 0), folder.read_gaps(out)
    steps, lost = _steps_in(out, provenance.first_step), losses.of_files(out)
    end = steps[-1] + 1 if steps else provenance.first_step
    is_over = due.steps is not None or end == provenance.steps
    found = [
        *_of_lines(provenance.first_step, steps, gaps, promised, due.steps or 0),
        *_of_files(out, {*steps}, lost),
        *(_at(step, Cause.LOST, why) for step, why in snapshots.losses(out).items()),
        *(_at(step, Cause.LOST, why) for step, why in lost.items()),
        *_of_last_snapshot(out, provenance, due, end),
    ]
    if not is_over and pending.is_attended(out):  # Its writer keeps up with a run that goes on.
        return found
    later = [_at(step, Cause.UNFETCHED, pending.reason(step)) for step in pending.steps(out)]
    made = _of_made_files(out, is_over, reads) if with_made else ()
    later += (_at(end - 1, Cause.UNMADE, each) for each in made)
    has_gone_on = not is_over and steps and folder.last_step(out) > steps[-1]
    return found if has_gone_on else found + later


def steps_without_files(out: Path) -> list[int]:
    """Those whose files were there once."""
    lacks = _of_files(out, {*_steps_in(out, 0)}, losses.of_files(out))
    return sorted({each.steps.start for each in lacks})


def _at(step: int, cause: Cause, text: str) -> Lack:
    return Lack(range(step, step + 1), cause, text)


def _steps_in(out: Path, first: int) -> list[int]:
    """A damaged line stands for the next step, so that it is reported only as damaged."""
    steps: list[int] = []
    for line in filter(bytes.strip, folder.whole_lines(out / folder.RESULTS)):
        expected, step = steps[-1] + 1 if steps else first, folder.step_of(line)
        if step is None or step >= expected:
            steps.append(expected if step is None else step)
    return steps


def _of_lines(
    first: int, steps: list[int], gaps: list[NamedGap], promised: int, published: int
) -> Iterator[Lack]:
    end = max(promised, gaps[-1].last + 1 if gaps else 0, steps[-1] + 1 if steps else first)
    for before, after in zip([first - 1, *steps], [*steps, end], strict=True):
        if hole := range(before + 1, after):
            text = f"{span(hole)} {'are' if hole[1:] else 'is'} missing"
            if why := [gap.reason for gap in gaps if gap.first < after and gap.last > before]:
                yield Lack(hole, Cause.LOST, f"{text} ({'; '.join(why)})")
            else:
                yield Lack(hole, Cause.REMOVED, text)
    if rest := range(end, published):
        text = f"{span(rest)} {'have' if rest[1:] else 'has'} yet to be fetched"
        yield Lack(rest, Cause.UNFETCHED, text)


def _of_files(out: Path, steps: set[int], lost: dict[int, str]) -> Iterator[Lack]:
    """One listing of a folder costs a shared file system far less than a look at each file."""
    there = set[str]()
    for name in folder.FILE_FOLDERS:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            there.update(f"{name}/{each.name}" for each in os.scandir(out / name) if each.is_file())
    for line in folder.whole_lines(out / folder.SEALS):
        with contextlib.suppress(ValueError):  # `verify` reports a damaged seal.
            seal = msgspec.json.decode(line, type=_Names)
            if seal.step in steps and seal.step not in lost:
                for name in sorted(seal.files.keys() - there):
                    yield _at(seal.step, Cause.REMOVED, f"{name} is missing")


def _of_last_snapshot(out: Path, provenance: Provenance, due: Due, end: int) -> Iterator[Lack]:
    has_ended = due.keeps_last and end == provenance.steps and not folder.failure_of(out)
    step = end - 1 if has_ended and due.snapshot is None else due.snapshot
    if step is not None and step not in snapshots.files_of(out):
        text = f"the run's last snapshot, of step {step}, has yet to be fetched"
        yield _at(step, Cause.UNFETCHED, text)


def _of_made_files(out: Path, is_over: bool, reads: bool) -> Iterator[str]:
    yield from whole_check.flaws(out, reads)
    yield from ranks_files.flaws(out, reads)
    if is_over and not table.is_current(out, reads):  # Until then, a kill may leave it short.
        yield f"{folder.VALUES} does not have the values of {folder.RESULTS}"
