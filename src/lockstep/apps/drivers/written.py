"""Gives a driver's files back as the last saved step left them.

Each start runs the set-up again, which would begin them afresh. And in a local run they may have
bytes of steps that were not saved. Their contents stay with the gang's working folder.
"""

import contextlib
import gc
import io
import os
import shutil
import tempfile
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from msgspec import Struct

import lockstep
from lockstep.apps.drivers import processes
from lockstep.apps.drivers.earlier.overwritten import Overwritten, Stamp, stamp_of

_ASIDE = ".aside-"
_END_BYTES = 4096
_CLOSING_BYTES = 32  # A gzip file that grows gets its end again.
_MARKS_MAX = 256
_REPLACING = {"open", "os.remove", "os.rename", "os.truncate"}


class _Mark(Struct, array_like=True):
    """Enough to take back what was appended, also where a header counts the frames."""

    length: int
    head: bytes
    tail: bytes


class Saved(Struct):
    names: list[str] = []  # In the working folder.
    elsewhere: list[str] = []  # Those that the set-up begins afresh, and that steps write.
    marks: dict[str, _Mark] = {}
    removed: list[str] = []  # The set-up makes them, and steps have removed them.
    stamps: dict[str, Stamp | None] = {}  # Of the names, in a local run.


class Written:
    is_setting_up = True

    def __init__(self, rank: lockstep.Rank, saved: list[Saved]) -> None:
        """With what each rank has `saved`. The first on a node looks after its working folder."""
        own, self._is_first = saved[rank.number], rank.number == rank.beside[0]
        self._folder, self._elsewhere = rank.working_folder, {*own.elsewhere}
        self._known = self._elsewhere.union(*(each.names for each in saved))
        self._marks = {name: mark for at in rank.beside for name, mark in saved[at].marks.items()}
        self._opened = dict.fromkeys(own.marks)  # By Python, for writing. The latest is last.
        self._begun, self._made, self._removed = set[str](), set[str](), {*own.removed}
        self._aside: dict[str, Path] = {}
        self._spare: Path | None = None
        self._lent: list[str] = []  # Inputs that steps have moved, removed or replaced.
        notes, self._stamps = rank.notes_folder, own.stamps
        self._overwritten = notes and Overwritten(notes, rank.number, rank.first_step)
        unmarked = own.stamps.keys() - {name for each in saved for name in each.marks}
        self._in_charge = self._marks.keys() | (unmarked if 0 in rank.beside else ())

    def name_of(self, path: str | Path) -> str:
        is_inside = self._folder and Path(path).is_relative_to(self._folder)
        return os.path.relpath(path, self._folder) if is_inside else str(path)

    def path_of(self, name: str) -> Path:
        return (self._folder or Path()) / name

    def state(self) -> Saved:
        self.flush()
        still_open = {*map(self.name_of, processes.files_written_by(processes.family()))}
        self._elsewhere |= still_open & self._begun
        latest = {*[*self._opened][-_MARKS_MAX:], *still_open}
        names = sorted(self._inside())
        own = latest & self._opened.keys() & {*names, *self._elsewhere}
        self._opened = {name: None for name in self._opened if name in own}
        marks = {name: mark for name in self._opened if (mark := _mark_of(self.path_of(name)))}
        if self._overwritten:
            self._overwritten.end_step()
            self._stamps = {name: stamp_of(self.path_of(name)) for name in names}
        return Saved(
            names, sorted(self._elsewhere), marks, sorted(self._made - {*names}), self._stamps
        )

    def set_aside(self, inputs: Mapping[str, Path]) -> None:
        """So that the set-up finds what it found at first."""
        if self._is_first:
            self._bring_back_overwritten()
        if self._is_first and (names := self._inside()):
            self._spare = Path(tempfile.mkdtemp(prefix=_ASIDE, dir=self._folder))
            for number, name in enumerate(names):
                self._aside[name] = self.path_of(name).rename(self._spare / str(number))
            for folder in sorted({up for name in names for up in Path(name).parents})[:0:-1]:
                with contextlib.suppress(OSError):  # It has inputs.
                    self.path_of(str(folder)).rmdir()
        for name, source in inputs.items() if self._is_first and self._folder else ():
            if not os.path.lexists(path := self.path_of(name)):
                path.parent.mkdir(parents=True, exist_ok=True)
                path.symlink_to(source)
                self._lent.append(name)
        for name in self._elsewhere:
            spare = (path := Path(name)).with_name(f".{path.name}.during-set-up")
            if path.is_file() and not spare.exists():  # Or else a start was killed.
                path.rename(spare)
            if spare.exists():
                path.unlink(missing_ok=True)
                self._aside[name] = spare

    def end_set_up(self) -> None:
        self._made = {each for each in self._inside() if not each.startswith(_ASIDE)}
        for name in self._made & self._removed if self._is_first else ():
            self.path_of(name).unlink()

    def put_back(self) -> None:
        """What was set aside. An open file keeps its descriptor."""
        aside, self._aside = self._aside, {}
        while self._lent:
            if (name := self._lent.pop()) not in aside and self.path_of(name).is_symlink():
                self.path_of(name).unlink()
        if not aside:
            return
        streams = self.flush()
        others = processes.files_written_by(processes.family(), streams)
        for name, spare in aside.items():
            path = self.path_of(name)
            if mark := self._marks.get(name):
                _cut_back(spare, mark)
            if (name in self._known or ".before-step-" in name) and str(path) not in others:
                _put_back(spare, path)
        if self._spare:
            shutil.rmtree(self._spare)

    def _bring_back_overwritten(self) -> None:
        for name in self._in_charge & self._stamps.keys():
            path, stamp = self.path_of(name), self._stamps[name]
            is_other = stamp_of(path) != stamp and not path.is_dir()
            if is_other and self._overwritten and (old := self._overwritten.earlier(name, stamp)):
                path.parent.mkdir(parents=True, exist_ok=True)
                path.unlink(missing_ok=True)
                shutil.copy2(old, path)

    def _keep_before(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open":
            given = [(arguments[0], None)] * bool(arguments[2] & os.O_TRUNC)
        elif event == "os.rename":
            given = [arguments[0::2], arguments[1::2]]
        else:
            given = [(arguments[0], arguments[1] if event == "os.remove" else None)]
        for path, within in given:
            if isinstance(path, int) or not self._overwritten:
                continue
            folder = Path("" if within in (None, -1) else f"/proc/self/fd/{within}")
            whole = Path(os.path.realpath(folder / os.fsdecode(path)))
            for each in whole.rglob("*") if whole.is_dir() else [whole]:
                if (name := self.name_of(each)) in self._stamps:
                    self._overwritten.keep(name, each)

    def _inside(self) -> list[str]:
        """Inputs are links."""
        paths = self._folder.rglob("*") if self._folder else ()
        return [self.name_of(each) for each in paths if each.is_file() and not each.is_symlink()]

    def flush(self) -> dict[int, Any]:
        """Returns Python's files that are open for writing, by their descriptors."""
        found = {}
        for each in self._streams():
            with contextlib.suppress(ValueError, OSError):  # It is closed.
                if each.writable() and each.fileno() > 2:
                    each.flush()
                    found[each.fileno()] = each
        return found

    def _streams(self) -> Collection[Any]:
        """Each comes after the one that it wraps."""
        kinds = io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper
        found = [each for each in gc.get_objects() if type(each) in kinds]
        found = [e for e in found if type(getattr(e, "buffer", e)) in kinds]
        return sorted(found, key=lambda each: kinds.index(type(each)))

    def note(self, event: str, arguments: tuple[Any, ...]) -> None:
        """An audit hook."""
        if event in _REPLACING and self._stamps and not self.is_setting_up:
            self._keep_before(event, arguments)
        if event not in ("open", "os.remove"):
            return
        flags = arguments[2] if event == "open" else os.O_WRONLY | os.O_TRUNC
        if flags & os.O_ACCMODE and not isinstance(arguments[0], int):
            name = self.name_of(os.path.realpath(os.fsdecode(arguments[0])))
            self._opened.pop(name, None)
            self._opened[name] = None
            if not self.is_setting_up:
                self._elsewhere |= {name} & self._begun
            elif flags & os.O_TRUNC and name.startswith("/") and not name.startswith("/dev/"):
                self._begun.add(name)


def _mark_of(path: Path) -> _Mark | None:
    with contextlib.suppress(OSError), path.open("rb") as file:
        head, length = file.read(_END_BYTES), file.seek(0, os.SEEK_END)
        file.seek(max(len(head), length - _END_BYTES))
        return _Mark(length, head, file.read())
    return None


def _cut_back(path: Path, mark: _Mark) -> None:
    """A long file that a library or a program has begun afresh stays."""
    if _mark_of(path) == mark:
        return
    with path.open("rb+") as file:
        file.seek(tail_at := mark.length - len(mark.tail))
        last = slice(-_END_BYTES // 8, -_CLOSING_BYTES)
        has_grown = len(tail := file.read(len(mark.tail))) == len(mark.tail)
        if tail_at == len(mark.head) or (has_grown and tail[last] == mark.tail[last]):
            file.truncate(mark.length)
            os.pwrite(file.fileno(), mark.head, 0)
            os.pwrite(file.fileno(), mark.tail, tail_at)


def _put_back(spare: Path, path: Path) -> None:
    if path.is_file() and not path.is_symlink():
        shutil.copyfile(spare, path)
        shutil.copystat(spare, path)
        spare.unlink()
    else:
        path.parent.mkdir(parents=True, exist_ok=True)
        spare.rename(path)
