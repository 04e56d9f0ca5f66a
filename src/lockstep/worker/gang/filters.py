"""Follows the programs that ranks feed through pipes, such as gzip. Nothing can flush those.

So a stop lets them finish. Until one has, a marker lies beside its file, and each step's pieces
name that marker. Later ranks do not go on while it is there.
See journal/bugs/stop-kills-a-ranks-compressor.md.
"""

import contextlib
import fcntl
import os
import signal
import stat
import struct
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import xxhash

from lockstep import linux
from lockstep.errors import ProgramError
from lockstep.protocol.gang import FINISHING_S
from lockstep.worker import orphans

_UNBUFFERED = {b"cat", b"tee", b"sh", b"dash", b"bash"}
_FILELESS_S = 2.0  # For filters that write no file, and may just ignore the end of their input.
_LINES = (stat.S_IFIFO, stat.S_IFSOCK)
_SETTLING_S, _NAP_S, _POLL_S = 1.0, 0.0005, 0.01
_PIDFD_INFO, _PIDFD_GET_INFO, _PIDFD_INFO_EXIT = struct.Struct("=Q52xi"), 0xC040FF0B, 8
_STARTED, _WAIT_STATUS = slice(19, 20), 49  # In `stat`, behind the name.
_SHELLS_SIGNALS = 128  # A shell adds that to the signal which has ended its command.

_UNFINISHED = (
    "{file} may lack output of saved steps. A program that a rank fed through a pipe was writing "
    "it, and did not end in order when the ranks stopped. To go on all the same, remove {marker} "
    "and resume. Nothing can be lost if each step closes the pipe, and waits for that program"
)


class _Open(NamedTuple):
    fd: int
    device: int
    inode: int


class _Filter:
    def __init__(self, pid: int) -> None:
        self.pid, self.is_unbuffered, self.has_begun = pid, False, False
        self.files: dict[int, Path] = {}
        self._started = _status(pid)[_STARTED]
        self._pidfd = -1
        with contextlib.suppress(OSError, AttributeError):
            self._pidfd = os.pidfd_open(pid)

    def is_alive(self) -> bool:
        return self._own_status()[:1] not in ([], [b"Z"], [b"X"])

    def is_zombie(self) -> bool:
        return self._own_status()[:1] == [b"Z"]

    def has_failed(self) -> bool:
        """Once it has ended. One that only answers its rank may well fail at the rank's end."""
        code = os.waitstatus_to_exitcode(self._wait_status())
        killer = -code if code < 0 else max(0, code - _SHELLS_SIGNALS)
        return killer not in (0, signal.SIGPIPE) or (code != 0 and 1 in self.files)

    def close(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self._pidfd)

    def _own_status(self) -> list[bytes]:
        """Another process may have its id by now."""
        status = _status(self.pid)
        return status if status[_STARTED] == self._started else []

    def _wait_status(self) -> int:
        if status := self._own_status():
            return int(status[_WAIT_STATUS])
        with contextlib.suppress(OSError):  # From Linux 6.15 on, also if its parent has seen it.
            asked = _PIDFD_INFO.pack(_PIDFD_INFO_EXIT, 0)
            return int(_PIDFD_INFO.unpack(fcntl.ioctl(self._pidfd, _PIDFD_GET_INFO, asked))[1])
        return 0


class _Worker(NamedTuple):
    """A helper that shares a pipe with its rank, as in `multiprocessing`. It sees no end of it."""

    files: set[Path]
    traffic: list[bytes]  # Its counts of bytes read and written.
    holds_some: bool = False  # It has read since it last wrote, and then come to rest.

    def later(self, pid: int) -> "_Worker":
        now = _traffic(pid)
        if not now or (_is_busy(pid) and now[1] == self.traffic[1]):
            return self
        has_written = now[1] != self.traffic[1]
        holds_some = not has_written and (self.holds_some or now[0] != self.traffic[0])
        return _Worker(self.files, now, holds_some)


class Filters:
    """Those of one launcher."""

    def __init__(self, run: str, name: str, kept_as: Callable[[Path], Path | None]) -> None:
        """`kept_as` says where the user finds a file, if it lasts."""
        self._run, self._name, self._kept_as = run, name, kept_as
        self._filters: dict[int, _Filter] = {}
        self._workers: dict[int, _Worker] = {}
        self._markers: dict[Path, int] = {}  # By file: the descriptor that holds the lock.
        self._cut_off: set[Path] = set()  # The files of those that have failed.

    @property
    def known(self) -> Collection[int]:
        """The processes that lived after the last good turn."""
        return self._filters.keys()

    @property
    def paths(self) -> set[Path]:
        return {path for each in self._filters.values() for path in each.files.values()}

    @property
    def pids(self) -> set[int]:
        return {pid for pid, each in self._filters.items() if each.is_alive()}

    @property
    def marked(self) -> list[tuple[bytes, bytes]]:
        """Each file that may lack some bytes, and its marker."""
        return [(bytes(file), bytes(self._marker_of(file))) for file in sorted(self._markers)]

    def check(self, has_broken_pipe: bool) -> None:
        """After each good turn. A rank may end a filter, but cannot then have more for it."""
        if any(not each.is_alive() and each.has_failed() for each in self._filters.values()):
            self._cut_off |= self._files()
        if has_broken_pipe and self._cut_off:
            raise ProgramError(
                f"the program that wrote {min(self._cut_off)} has failed, and a rank's output for "
                "it is lost"
            )

    def follow(self, roots: Collection[int], programs: Collection[int]) -> None:
        """Next, finds those at the `roots` and below. The ranks' own `programs` are none."""
        until = time.monotonic() + _SETTLING_S
        while not (is_settled := self._look(roots, programs)) and time.monotonic() < until:
            time.sleep(_NAP_S)
        are_empty = is_settled and all(each.is_unbuffered for each in self._filters.values())
        files = self._held_by_workers() | (set() if are_empty else self._files())
        for file in self._markers.keys() - files:
            self._unmark(file)
        for file in files - self._markers.keys():
            self._mark(file)

    def finish(self, pause: Callable[[float], object]) -> bool:
        """Once all that fed them is dead. Returns whether they have ended in order."""
        orphans.signal_trees(self.pids, signal.SIGCONT)
        until = time.monotonic() + (FINISHING_S if self._files() else _FILELESS_S)
        while self.pids and time.monotonic() < until:
            pause(_POLL_S)
        return not any(each.is_alive() or each.has_failed() for each in self._filters.values())

    def look_at_workers(self) -> None:
        """Just before they are killed."""
        self._workers = {pid: each.later(pid) for pid, each in self._workers.items()}

    def unmark(self) -> None:
        for file in self._markers.keys() - self._held_by_workers():
            self._unmark(file)

    def _held_by_workers(self) -> set[Path]:
        paths = (path for each in self._workers.values() if each.holds_some for path in each.files)
        return {*filter(None, map(self._kept_as, paths))}

    def _files(self) -> set[Path]:
        return {*filter(None, map(self._kept_as, self.paths))}

    def _look(self, roots: Collection[int], programs: Collection[int]) -> bool:
        """Returns whether all have shown what they are, and those without buffers are at rest."""
        before, self._filters, is_settled = self._filters, {}, True
        helpers = _helpers(roots, programs)
        theirs = (os.getpid(), *programs) if helpers else ()
        inherited = {each for pid in theirs for each, _ in _descriptors(pid)}
        shared = {each[1:] for each in inherited if each.fd > 2}
        workers, self._workers = self._workers, {}
        for pid in helpers:
            is_busy, opened = _is_busy(pid), dict(_descriptors(pid))
            own = {each.fd: mode for each, mode in opened.items() if each not in inherited}
            written = (fd for fd, mode in own.items() if stat.S_ISREG(mode) and fd != 2)
            files = {fd: path for fd in written if (path := _written_at(pid, fd))}
            known = before.pop(pid) if pid in before and before[pid].is_alive() else None
            if not (known or any(_is_input(pid, *each) for each in own.items())):
                lines = (each for each, mode in opened.items() if stat.S_IFMT(mode) in _LINES)
                if files and any(each[1:] in shared for each in lines) and (now := _traffic(pid)):
                    worker = workers[pid].later(pid) if pid in workers else _Worker(set(), now)
                    self._workers[pid] = worker._replace(files={*files.values()})
                continue
            each = self._filters[pid] = known or _Filter(pid)
            each.is_unbuffered = _read(pid, "comm").strip() in _UNBUFFERED
            each.files = files
            each.has_begun |= not is_busy or bool(each.files)
            is_settled &= not is_busy or (each.has_begun and not each.is_unbuffered)
        for pid, each in before.items():
            if each.is_zombie() and each.has_failed():  # Its rank has not noticed that.
                self._filters[pid] = each
            else:
                each.close()
        return is_settled and (not self._filters or helpers == _helpers(roots, programs))

    def _marker_of(self, file: Path) -> Path:
        key = xxhash.xxh3_64_hexdigest(self._name.encode() + bytes(file))
        return file.with_name(f".lockstep-unfinished-{key}")

    def _mark(self, file: Path) -> None:
        with contextlib.suppress(PermissionError, FileNotFoundError):  # Its folder takes none.
            fd = os.open(self._marker_of(file), os.O_WRONLY | os.O_CREAT, 0o666)
            self._markers[file] = fd
            with contextlib.suppress(OSError):
                fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
                os.write(fd, self._run.encode())

    def _unmark(self, file: Path) -> None:
        self._marker_of(file).unlink(missing_ok=True)
        os.close(self._markers.pop(file))


def require_finished(run: str, marked: Iterable[tuple[bytes, bytes]]) -> None:
    """Before ranks go on from a step. The launcher of that step may still be ending."""
    until = time.monotonic() + FINISHING_S + _SETTLING_S
    for file, marker in ([*map(os.fsdecode, each)] for each in sorted(marked)):
        with contextlib.suppress(OSError):  # This run is from a checkpoint of one that goes on.
            if _may_be_held(marker) and Path(marker).read_text() not in ("", run):
                continue
        while _may_be_held(marker) and time.monotonic() < until:
            time.sleep(_POLL_S)
        if Path(marker).exists():
            raise ProgramError(_UNFINISHED.format(file=file, marker=marker))


def _may_be_held(marker: str) -> bool:
    try:
        with Path(marker).open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return False


def _helpers(roots: Iterable[int], programs: Collection[int]) -> set[int]:
    """Some processes and those below, apart from the `programs` and what has started them."""
    found = set()
    for pid in roots:
        if not any(each in programs for each in linux.threads_below(pid)):
            found.add(pid)
        found |= _helpers(orphans.children_of(pid), programs)
    return found


def _descriptors(pid: int) -> Iterator[tuple[_Open, int]]:
    """With the mode of each one's file."""
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if (file := link.stat()).st_nlink:
                    yield _Open(int(link.name), file.st_dev, file.st_ino), file.st_mode


def _is_input(pid: int, fd: int, mode: int) -> bool:
    """Whether it is a pipe as the standard input, or a pipe with a name."""
    with contextlib.suppress(OSError):
        link = Path(f"/proc/{pid}/fd/{fd}")
        is_read = stat.S_ISFIFO(mode) and bool(link.lstat().st_mode & stat.S_IRUSR)
        return is_read and (fd == 0 or link.readlink().is_absolute())
    return False


def _written_at(pid: int, fd: int) -> Path | None:
    with contextlib.suppress(OSError):
        link = Path(f"/proc/{pid}/fd/{fd}")
        return link.readlink() if link.lstat().st_mode & stat.S_IWUSR else None
    return None


def _is_busy(pid: int) -> bool:
    return _status(pid)[:1] in ([b"R"], [b"D"])


def _traffic(pid: int) -> list[bytes]:
    return _read(pid, "io").splitlines()[:2]


def _status(pid: int) -> list[bytes]:
    return _read(pid, "stat").rpartition(b") ")[2].split()


def _read(pid: int, name: str) -> bytes:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/{name}").read_bytes()
    return b""
