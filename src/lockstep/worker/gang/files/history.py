"""Notes in which step the ranks made or removed each folder and link of `written/`.

Later ranks then find them as they were before their own first step.
See journal/bugs/folders-and-links-had-no-step.md.
"""

import contextlib
import json
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from lockstep.errors import ProgramError

Shape = dict[str, str]
"""By name: what each link says, or `FOLDER`."""

FOLDER, FILE = "", "\0"  # No link can say either.
_FORMAT = 1
_NAME = "written.jsonl"
_ANEW = ""  # In place of a name: from its step on, that launch computes new steps.


class Change(NamedTuple):
    name: str
    to: str | None  # As in a shape, or None if it is gone. A `FILE` is noted only in a start.
    step: int
    start: str = ""  # The launch, if that made it before this step began.
    is_final: bool = False  # It has moved or removed files, so it cannot be taken back.


def notes_of(kept: Path) -> Path:
    """The output folder's hidden one."""
    return kept.with_name(".lockstep")


def has_notes(kept: Path) -> bool:
    return (notes_of(kept) / _NAME).exists()


def _undone(changes: list[Change], step: int, launch: str | None = None) -> set[Change]:
    """What a `launch` takes back that computes the steps from that one on again.

    If they have removed files for good, a folder that they made may have all that is left.
    """
    later = [each for each in changes if each.step >= step and each.start != launch]
    lost_in = max((each.step for each in later if each.is_final and each.to is None), default=-1)
    return {c for c in later if not (c.is_final or (c.to == FOLDER and c.step <= lost_in))}


class History:
    """As it was when a launch began. Only use it with the lock of the folder."""

    def __init__(self, kept: Path, shape: Shape) -> None:
        """The folder has that `shape` now."""
        self._kept, self._path, self._shape = kept, notes_of(kept) / _NAME, shape
        changes, self._voided = self._valid()
        self._files = {(each.start, each.name) for each in changes if each.to == FILE}
        self._changes = [each for each in changes if each.to != FILE]
        self._unnoted = shape.keys() - {each.name for each in self._changes} - self._voided

    def files_of(self, launch: str) -> set[str]:
        """Those that its other nodes have written already."""
        return {name for start, name in self._files if start == launch}

    def shape_before(self, step: int, is_starting: bool) -> Shape:
        """A start finds no link of an earlier start, since it will usually make that again."""
        last = self._last_before(step)
        undone = self._voided | {each.name for each in _undone(self._changes, step)}
        shape = {name: to for name, to in self._shape.items() if name not in undone}
        for name, change in last.items():
            is_of_a_start = bool(change.start and change.to)
            if change.to is not None and (name in undone or is_of_a_start):
                shape[name] = change.to
            if is_of_a_start and is_starting:
                del shape[name]
        return shape

    def removed_before(self, step: int, is_starting: bool) -> set[str]:
        """Links and folders. A start finds what an earlier start has removed, to do that again."""
        gone = (each for each in self._last_before(step).values() if each.to is None)
        return {each.name for each in gone if not (each.start and is_starting)}

    def go_on(self, launch: str, step: int) -> dict[str, str | None]:
        """Voids what earlier launches did from that step on, which is now computed anew.

        For the first node that calls it, returns what those names must be in the folder.
        """
        names = {each.name for each in _undone(self._changes, step, launch)}
        if not names or (turn := Change(_ANEW, FILE, step, launch)) in self._read():
            return {}
        self.add([turn])
        now = History(self._kept, {})
        last = {each.name: each for each in now._changes}
        kept = {name: each.to for name, each in last.items() if not (each.start and each.to)}
        return {name: kept.get(name) for name in names}

    def links_of_starts(self) -> set[tuple[str, str]]:
        return {(each.name, each.to) for each in self._changes if each.start and each.to}

    def is_unnoted(self, name: str) -> bool:
        """As is all that Lockstep 0.9.0 has kept."""
        return name in self._unnoted

    def add(self, changes: Iterable[Change]) -> None:
        lines = []
        for change in changes:
            if change.to != FILE and change.name in self._unnoted:
                self._unnoted.remove(change.name)
                lines.append([_FORMAT, *Change(change.name, self._shape[change.name], -1)])
            lines.append([_FORMAT, *change])
        if lines:
            with self._path.open("a") as file:  # The first break ends a line that a kill has torn.
                file.write("".join(f"\n{json.dumps(line)}" for line in lines))

    def _last_before(self, step: int) -> dict[str, Change]:
        void = _undone(self._changes, step)
        return {each.name: each for each in self._changes if each not in void}

    def _valid(self) -> tuple[list[Change], set[str]]:
        """In the order of their steps, and the names of those that are void."""
        changes: list[Change] = []
        voided = set()
        for change in self._read():
            if change.name == _ANEW:
                void = _undone(changes, change.step, change.start)
                voided |= {each.name for each in void if each.to != FILE}
                changes = [each for each in changes if each not in void]
            else:
                changes.append(change)
        return sorted(changes, key=lambda each: each.step), voided

    def _read(self) -> Iterable[Change]:
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            for line in file:
                with contextlib.suppress(ValueError):
                    format, *fields = json.loads(line)
                    if format > _FORMAT:
                        raise ProgramError(f"{self._path} is of a later release of Lockstep")
                    yield Change(*fields)
