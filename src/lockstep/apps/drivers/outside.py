"""A driver's files outside the working folder, of which Lockstep keeps no copy.

Whatever a repeated set-up removes or begins afresh there is put back. A file that the run has
begun is its own, and also loses what unsaved steps have appended.
"""

import contextlib
import ctypes
import itertools
import os
import secrets
import shutil
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec import Struct

import lockstep
from lockstep.apps.drivers import processes

_END_BYTES = 4096
_CLOSING_BYTES = 32  # A gzip file that grows gets its end again.
_MARKS_MAX = 256  # Of files that have been written only once.
_AT_SYMLINK_NOFOLLOW, _STATX_BTIME = 0x100, 0x800
_OF_THE_SYSTEM = ("/dev/", "/proc/", "/sys/")
_LAUNCHING = {"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"}
_CHANGING = {"open", "os.remove", "os.rename", "os.truncate", "os.mkdir", "os.rmdir"}


class Mark(Struct, array_like=True):
    """Enough to take back what was appended, also where a header counts the frames."""

    length: int
    head: bytes
    tail: bytes


class File(Struct, array_like=True):
    is_own: bool = False
    is_of_set_up: bool = False  # That has made it, and must not find it again.
    may_be_shared: bool = False  # The run has made it and appends to it, as others may do too.
    grows: bool = False
    mark: Mark | None = None
    stamp: tuple[int, int] | None = None  # When it was marked.


class Saved(Struct):
    token: str = ""
    files: dict[str, File] = {}
    folders: list[str] = []  # That the set-up has made.
    at_ns: int = 0


class Outside:
    is_setting_up = True

    def __init__(self, rank: lockstep.Rank, saved: list[Saved]) -> None:
        """With what each rank has `saved`."""
        own, self._step = saved[rank.number], rank.first_step
        self._token = saved[0].token or secrets.token_hex(6)
        self._present = self._step
        self._saved_ns = max(each.at_ns for each in saved)
        self._files, self._folders = {**own.files}, {*own.folders}
        ours = rank.working_folder, rank.scratch, lockstep.unzipped_bundle().folder
        self._ours = (*_OF_THE_SYSTEM, *(f"{each}/" for each in ours if each))
        self._homes: dict[Path, Path | None] = {}  # Where each folder's files wait.
        self._begun: dict[str, Any] = {}  # By this set-up, with their stamps where it ended.
        self._made: set[str] = set()  # Those of them that were not there.
        self._touched: set[str] = set()  # In the present step.
        self._removed: set[str] = set()  # Folders.
        self._mkdir, self._is_busy = os.mkdir, False
        os.register_at_fork(after_in_child=self._leave_child)

    @property
    def has_spares(self) -> bool:
        return bool(self._homes or self._files) and bool(self._step)

    def set_aside(self) -> None:
        for name, file in self._files.items():
            if file.is_of_set_up:
                self._keep(Path(name), leaves=True)
            else:
                self._home_of(Path(name).parent)  # A start may have been killed.
        for name in self._folders:
            self._home_of(Path(name).parent)
        os.mkdir = self._make_folder

    def end_set_up(self) -> None:
        os.mkdir, self.is_setting_up = self._mkdir, False
        self._begun = {name: stamp_of(name) for name in self._begun if name not in self._files}

    def put_back(self, held: set[str], busy: set[str]) -> None:
        """The `held` files are open. Another program goes on with the `busy` ones."""
        self._is_busy = True
        for name in self._removed:
            Path(name).mkdir(parents=True, exist_ok=True)
        for home in {*filter(None, self._homes.values())}:
            found = [Path(top, n) for top, *names in os.walk(home) for each in names for n in each]
            for spare in (each for each in found if each.is_symlink() or each.is_file()):
                path = home.parent / spare.relative_to(home)
                if os.path.lexists(path) and os.path.samestat(path.lstat(), spare.lstat()):
                    continue
                if file := self._files.get(str(path)):
                    file.is_own = True  # The set-up begins it afresh.
                if not file and 0 < self._saved_ns < min(
                    _birth_of(spare), spare.lstat().st_mtime_ns
                ):
                    path = _unsaved(path)  # An unsaved step has made it.
                elif str(path) in busy:
                    path = path.with_name(f"{path.name}.before-step-{self._step}")
                path.parent.mkdir(parents=True, exist_ok=True)
                move_back(spare, path, held)
            shutil.rmtree(home, ignore_errors=True)
        for name, file in self._files.items():
            if file.is_own and file.mark and name not in busy and Path(name).is_file():
                self._cut_back(Path(name), file)
        self._homes, self._is_busy = {}, False

    def state(self) -> Saved:
        self._is_busy = True
        stamps = self._begun | {name: e.stamp for name, e in self._files.items() if e.mark}
        for name in [
            name for name in stamps.keys() - self._touched if stamp_of(name) != stamps[name]
        ]:
            self._touch(name, is_afresh=False)  # Another program has written it.
        for name in self._touched & self._files.keys():
            self._sign(name)  # Also one that was not there yet.
        self._present += 1
        for name in processes.files_written_by(processes.family()) & {*self._files, *self._begun}:
            self._touch(name, is_afresh=False)
            self._sign(name)
        for name in self._touched & self._files.keys():
            self._files[name].mark, self._files[name].stamp = mark_of(Path(name)), stamp_of(name)
            if not self._files[name].mark:
                del self._files[name]
        once = (each for each in reversed(self._files.values()) if not each.grows)
        for file in itertools.islice(once, _MARKS_MAX, None):
            file.mark = None
        self._touched, self._is_busy = set(), False
        return Saved(self._token, self._files, sorted(self._folders), time.time_ns())

    def note(self, event: str, arguments: tuple[Any, ...]) -> None:
        """An audit hook."""
        is_repeated = self.is_setting_up and self._step
        if self._is_busy or not (event in _CHANGING or (is_repeated and event in _LAUNCHING)):
            return
        self._is_busy = True
        try:
            if event in _LAUNCHING:  # Nothing tells what such a program removes.
                for name in self._files.keys() - self._begun.keys():
                    self._keep(Path(name), leaves=False, may_copy=False)
            for name, flags in _changes(event, arguments) if event in _CHANGING else ():
                if not name.startswith(self._ours):
                    self._note(event, name, flags)
        finally:
            self._is_busy = False

    def _note(self, event: str, name: str, flags: int) -> None:
        is_there, is_afresh = os.path.lexists(name), bool(flags & os.O_TRUNC)
        if event in ("os.mkdir", "os.rmdir"):
            if self.is_setting_up and event == "os.mkdir" and not is_there:
                self._folders.add(name)
            elif self.is_setting_up and event == "os.rmdir" and self._step:
                self._removed.add(name)
        elif not self.is_setting_up:
            self._touch(name, is_afresh and (event == "open" or is_there))
            if event == "open" and not is_afresh:
                file = self._files[name]
                file.is_own |= not is_there
                file.may_be_shared |= file.is_of_set_up or not is_there
                self._sign(name)
        elif not self._step:
            if not is_there and name not in self._begun and name not in self._files:
                self._made.add(name)
            if is_afresh and not (event == "open" and name in self._files):
                self._begun[name] = None
            elif not (is_there or is_afresh):  # A later set-up would add to it.
                self._touch(name, is_afresh=False)
                file = self._files[name]
                file.may_be_shared, file.is_own = not file.is_own, True
        elif name not in self._begun and (is_afresh or not is_there):
            self._begun[name] = None
            if not is_there:
                self._made.add(name)
            else:
                self._keep(Path(name), leaves=event in ("open", "os.truncate"))

    def _touch(self, name: str, is_afresh: bool) -> None:
        if name in self._begun:
            self._files[name] = File(is_own=True, grows=True)
            del self._begun[name]
        file = self._files[name] = self._files.pop(name, File())
        file.is_of_set_up |= name in self._made
        self._made.discard(name)
        stamp = stamp_of(name) if file.may_be_shared and name not in self._touched else None
        if stamp and file.mark and stamp[0] != file.mark.length and not self._is_open(name):
            file.is_own = file.is_of_set_up = file.may_be_shared = False
        if is_afresh:
            file.is_own, file.may_be_shared = True, False
        file.grows |= not is_afresh
        self._touched.add(name)

    def _sign(self, name: str) -> None:
        """Notes on a file that the present step adds to it. Any other growth is another run's."""
        if self._files[name].may_be_shared:
            with contextlib.suppress(OSError):
                os.setxattr(name, f"user.lockstep.{self._token}", str(self._present).encode())

    def _may_have_unsaved(self, path: Path) -> bool:
        with contextlib.suppress(OSError):  # Not all file systems have such notes.
            return int(os.getxattr(path, f"user.lockstep.{self._token}")) >= self._step
        return True

    def _leave_child(self) -> None:
        """A pool's worker would never learn that the set-up has ended."""
        os.mkdir, self._is_busy = self._mkdir, True

    def _is_open(self, name: str) -> bool:
        return name in processes.files_written_by(processes.family())

    def _make_folder(self, path: Any, *given: Any, **named: Any) -> None:
        """One that the first set-up has made may have other runs' files by now, so it stays."""
        try:
            self._mkdir(path, *given, **named)
        except FileExistsError:
            if (
                name := os.path.realpath(os.fsdecode(path))
            ) not in self._folders - self._begun.keys():
                raise
            self._begun[name] = None

    def _keep(self, path: Path, leaves: bool, may_copy: bool = True) -> None:
        """As a spare, which may be there already. If it `leaves`, its name is free afterwards."""
        if path.is_dir() and not path.is_symlink():  # It is about to be moved.
            for each in [*path.iterdir()]:
                self._keep(each, leaves=False)
            return
        home = self._home_of(path.parent)
        if not (path.is_file() or path.is_symlink()):
            return
        if not (home or may_copy):
            return
        if not home:
            raise lockstep.ProgramError(
                f"the set-up would replace {path}, which cannot be set aside"
            )
        (spare := home / path.relative_to(home.parent)).parent.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(FileExistsError, FileNotFoundError):  # Another rank was first.
            try:
                os.link(path, spare, follow_symlinks=False)
            except OSError:  # Not all file systems have hard links.
                if may_copy and not os.path.lexists(spare):
                    draft = home.with_name(f"{home.name}-{os.getpid()}")
                    Path(shutil.copy2(path, draft, follow_symlinks=False)).replace(spare)
        if leaves:
            path.unlink(missing_ok=True)

    def _home_of(self, folder: Path) -> Path | None:
        """As far up as the user may go on that file system, since the set-up may empty a folder."""
        if folder not in self._homes:
            above = [each for each in (folder, *folder.parents)[:-1] if each.is_dir()]
            mounts = [at for at, each in enumerate(above) if os.path.ismount(each)]
            above = above[: min(mounts, default=len(above)) + 1]
            owned = [each for each in above if each.stat().st_uid == os.getuid()]
            homes = [each / f".lockstep-aside-{self._token}" for each in (*owned[::-1], *above)]
            self._homes[folder] = next(filter(_can_make, homes), None)
        return self._homes[folder]

    def _cut_back(self, path: Path, file: File) -> None:
        assert file.mark
        if file.may_be_shared and not self._may_have_unsaved(path):
            return
        if file.may_be_shared and path.stat().st_size > file.mark.length:
            with (
                path.open("rb") as source,
                _unsaved(path).open("ab") as to,
            ):
                source.seek(file.mark.length)
                shutil.copyfileobj(source, to)
        cut_back(path, file.mark)


def mark_of(path: Path) -> Mark | None:
    if path.is_file():
        with contextlib.suppress(OSError), path.open("rb") as file:
            head, length = file.read(_END_BYTES), file.seek(0, os.SEEK_END)
            file.seek(max(len(head), length - _END_BYTES))
            return Mark(length, head, file.read())
    return None


def cut_back(path: Path, mark: Mark) -> None:
    """A long file that has been begun afresh stays."""
    if mark_of(path) == mark:
        return
    with path.open("rb+") as file:
        file.seek(tail_at := mark.length - len(mark.tail))
        last = slice(-_END_BYTES // 8, -_CLOSING_BYTES)
        has_grown = len(tail := file.read(len(mark.tail))) == len(mark.tail)
        if tail_at == len(mark.head) or (has_grown and tail[last] == mark.tail[last]):
            file.truncate(mark.length)
            os.pwrite(file.fileno(), mark.head, 0)
            os.pwrite(file.fileno(), mark.tail, tail_at)


def move_back(spare: Path, path: Path, held: set[str]) -> None:
    """A file that is `held` open gets the contents."""
    if str(path) in held and path.is_file() and spare.is_file() and not spare.is_symlink():
        shutil.copyfile(spare, path)
        shutil.copystat(spare, path)
        spare.unlink()
    else:
        shutil.move(spare, path)


def _changes(event: str, arguments: tuple[Any, ...]) -> Iterator[tuple[str, int]]:
    """The absolute paths, with the flags of an `open` that would do as much to each."""
    if event == "open":
        if arguments[2] & os.O_ACCMODE and not isinstance(arguments[0], int):
            yield os.path.realpath(os.fsdecode(arguments[0])), arguments[2]
        return
    if event == "os.rename":
        pairs = [arguments[0::2], arguments[1::2]]
    else:
        pairs = [(arguments[0], None if event == "os.truncate" else arguments[-1])]
    for path, within in (each for each in pairs if not isinstance(each[0], int)):
        whole = Path("" if within in (None, -1) else f"/proc/self/fd/{within}", os.fsdecode(path))
        yield str(Path(os.path.realpath(whole.parent), whole.name)), os.O_TRUNC


def stamp_of(name: str | Path) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        return (found := Path(name).stat()).st_size, found.st_mtime_ns
    return None


def _unsaved(path: Path) -> Path:
    return path.with_name(f".{path.name}.unsaved")


def _birth_of(path: Path) -> int:
    """In nanoseconds, or 0 if its file system does not say. `os.stat` leaves it out."""
    found, statx = ctypes.create_string_buffer(256), getattr(ctypes.CDLL(None), "statx", None)
    if not statx or statx(0, os.fsencode(path), _AT_SYMLINK_NOFOLLOW, _STATX_BTIME, found):
        return 0
    mask, seconds, nanoseconds = struct.unpack_from("I76xqI", found)
    return seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else 0


def _can_make(folder: Path) -> bool:
    with contextlib.suppress(OSError):
        folder.mkdir(exist_ok=True)
        return True
    return False
