"""Follows the programs that ranks feed through pipes, such as gzip. Nothing can flush those.

So a stop lets them finish. Until one has, its file has a marker.
See journal/bugs/stop-kills-a-ranks-compressor.md.
"""

import contextlib
import fcntl
import itertools
import os
import shutil
import signal
import stat
import struct
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from lockstep.errors import ProgramError
from lockstep.linux import syscalls
from lockstep.protocol.gang import FINISHING_S
from lockstep.worker import orphans
from lockstep.worker.gang.files.markers import Markers

_UNBUFFERED = {b"cat", b"tee", b"sh", b"dash", b"bash"}
_COMPRESSORS = {
    *(b"gzip", b"pigz", b"bgzip", b"bzip2", b"pbzip2", b"lbzip2", b"xz", b"pixz", b"lzma"),
    *(b"zstd", b"zstdmt", b"pzstd", b"lz4", b"lzip", b"plzip", b"lzop", b"brotli", b"ffmpeg"),
}
_BRIEFLY_S = 4.0  # For one that has no saved step's bytes, or sleeps and has no file open.
_FULL_BYTES = 1 << 20
_SETTLING_S, _NAP_S, _POLL_S = 1.0, 0.0005, 0.01
_PIDFD_INFO, _PIDFD_GET_INFO, _PIDFD_INFO_EXIT = struct.Struct("=Q52xi"), 0xC040FF0B, 8
_STARTED, _WAIT_STATUS = slice(19, 20), 49  # In `stat`, behind the name.
_SHELLS_SIGNALS = 128  # A shell adds that to the signal which has ended its command.


class _Open(NamedTuple):
    fd: int
    device: int
    inode: int


class _Filter:
    def __init__(self, pid: int) -> None:
        self.pid, self.name, self.has_begun, self.is_new = pid, b"", False, False
        self.files: dict[int, Path] = {}
        self.input: tuple[int, int] | None = None  # Its pipes.
        self.output: tuple[int, int] | None = None
        self._started = _status(pid)[_STARTED]
        self._pidfd = -1
        with contextlib.suppress(OSError, AttributeError):
            self._pidfd = os.pidfd_open(pid)

    def is_alive(self) -> bool:
        return self._own_status()[:1] not in ([], [b"Z"], [b"X"])

    def is_zombie(self) -> bool:
        return self._own_status()[:1] == [b"Z"]

    def has_failed(self) -> bool:
        """Once it has ended. An exit code alone may be an answer, like grep's."""
        code = os.waitstatus_to_exitcode(self._wait_status())
        killer = -code if code < 0 else max(0, code - _SHELLS_SIGNALS)
        may_lack = self.name in _COMPRESSORS or any(map(_is_on_full_disk, self.files.values()))
        return killer not in (0, signal.SIGPIPE) or bool(code and self.files and may_lack)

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


class Filters:
    """Those of one launcher."""

    def __init__(self, markers: Markers, kept_as: Callable[[Path], Path | None]) -> None:
        """`kept_as` says where the user finds a file, if it lasts."""
        self._markers, self._kept_as = markers, kept_as
        self._filters: dict[int, _Filter] = {}
        self._spoilt: set[Path] = set()  # Those of compressors that have failed stay marked.
        self._cut_off: set[Path] = set()  # The files of those that have failed.

    @property
    def known(self) -> Collection[int]:
        """The processes that lived after the last good turn."""
        return self._filters.keys()

    @property
    def pids(self) -> set[int]:
        return {pid for pid, each in self._filters.items() if each.is_alive()}

    def check(self, has_broken_pipe: bool) -> None:
        """After each good turn. A rank may end a filter, but cannot then have more for it."""
        for each in self._filters.values():
            if not each.is_alive() and each.has_failed():
                self._cut_off |= (files := self._files_behind([each]))
                if each.name in _COMPRESSORS:
                    self._spoilt |= files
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
        known = self._filters.values()
        holding = [each for each in known if not is_settled or each.name not in _UNBUFFERED]
        self._markers.keep_only(self._spoilt | self._files_behind(holding))

    def look_again(self, roots: Collection[int], programs: Collection[int]) -> None:
        """Just before the ranks are killed. Finds further compressors, to end their streams.

        Other helpers without a marker are not spared, or they could write into the step's next try.
        """
        now = Filters(self._markers, self._kept_as)
        now._look(roots, programs, is_stop=True)
        compressing = now._behind(f for f in now._filters.values() if f.name in _COMPRESSORS)
        for pid, each in now._filters.items():
            if pid in self._filters or each not in compressing:
                each.close()
            else:
                each.is_new, self._filters[pid] = True, each

    def finish(self, pause: Callable[[float], object]) -> set[Path]:
        """Once all that fed them is dead. Returns the files that may lack earlier steps' bytes."""
        orphans.signal_trees(self.pids, signal.SIGCONT)
        earlier = [each for each in self._filters.values() if not each.is_new]
        began = time.monotonic()
        while self.pids and (waited_s := time.monotonic() - began) < FINISHING_S:
            alive = [each for each in earlier if each.is_alive()]
            threads = itertools.chain(*(syscalls.threads_below(each.pid) for each in alive))
            if waited_s > _BRIEFLY_S and not (
                self._files_behind(alive) or any(map(_is_busy, threads))
            ):
                break
            pause(_POLL_S)
        return self._spoilt | self._files_behind(
            f for f in earlier if f.is_alive() or f.has_failed()
        )

    def _files_behind(self, filters: Iterable[_Filter]) -> set[Path]:
        paths = (path for each in self._behind(filters) for path in each.files.values())
        return {*filter(None, map(self._kept_as, paths))}

    def _behind(self, filters: Iterable[_Filter]) -> list[_Filter]:
        """These, and those further down their pipelines. A shell shares its command's input."""
        found, others = [*filters], {*self._filters.values()}
        for each in found:
            others.discard(each)
            next_ones = {f for f in others if f.input and f.input in (each.input, each.output)}
            others -= next_ones
            found += next_ones
        return found

    def _look(
        self, roots: Collection[int], programs: Collection[int], is_stop: bool = False
    ) -> bool:
        """Returns whether all have shown what they are, and those without buffers are at rest."""
        before, self._filters, is_settled = self._filters, {}, True
        helpers = _helpers(roots, programs)
        theirs = (os.getpid(), *programs) if helpers else ()
        inherited = {each for pid in theirs for each, _ in _descriptors(pid)}
        # A helper whose output goes back to its rank may only answer that, so it gets no marker.
        answers = {each[1:] for each in inherited if each.fd > 2} - {*map(_pipe_at, helpers)}
        for pid in helpers:
            is_busy = _is_busy(pid)
            own = {each.fd: mode for each, mode in _descriptors(pid) if each not in inherited}
            known = before.pop(pid) if pid in before and before[pid].is_alive() else None
            is_fed = any(_is_input(pid, *each) for each in own.items())
            if not (
                known or (is_fed and (is_stop or 1 not in own or _pipe_at(pid, 1) not in answers))
            ):
                continue
            each = self._filters[pid] = known or _Filter(pid)
            each.name = _read(pid, "comm").strip()
            written = (fd for fd, mode in own.items() if stat.S_ISREG(mode) and fd != 2)
            each.files = {fd: path for fd in written if (path := _written_at(pid, fd))}
            each.input, each.output = _pipe_at(pid), _pipe_at(pid, 1)
            each.has_begun |= not is_busy or bool(each.files)
            is_settled &= not is_busy or (each.has_begun and each.name not in _UNBUFFERED)
        for pid, each in before.items():
            if each.is_zombie() and each.has_failed():  # Its rank has not noticed that.
                self._filters[pid] = each
            else:
                each.close()
        return is_settled and (not self._filters or helpers == _helpers(roots, programs))


def _helpers(roots: Iterable[int], programs: Collection[int]) -> set[int]:
    """Some processes and those below, apart from the `programs` and what has started them."""
    found = set()
    for pid in roots:
        if not any(each in programs for each in syscalls.threads_below(pid)):
            found.add(pid)
        found |= _helpers(syscalls.children_of(pid), programs)
    return found


def _descriptors(pid: int) -> Iterator[tuple[_Open, int]]:
    """With the mode of each one's file."""
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if (file := link.stat()).st_nlink:
                    yield _Open(int(link.name), file.st_dev, file.st_ino), file.st_mode


def _is_input(pid: int, fd: int, mode: int) -> bool:
    """Whether it is a pipe that can end: as the standard input, or one with a name."""
    with contextlib.suppress(OSError):
        link = Path(f"/proc/{pid}/fd/{fd}")
        is_only_read = stat.S_ISFIFO(mode) and not link.lstat().st_mode & stat.S_IWUSR
        return is_only_read and (fd == 0 or link.readlink().is_absolute())
    return False


def _pipe_at(pid: int, fd: int = 0) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        if stat.S_ISFIFO((file := Path(f"/proc/{pid}/fd/{fd}").stat()).st_mode):
            return file.st_dev, file.st_ino
    return None


def _written_at(pid: int, fd: int) -> Path | None:
    with contextlib.suppress(OSError):
        link = Path(f"/proc/{pid}/fd/{fd}")
        return link.readlink() if link.lstat().st_mode & stat.S_IWUSR else None
    return None


def _is_on_full_disk(path: Path) -> bool:
    with contextlib.suppress(OSError):
        return shutil.disk_usage(path).free < _FULL_BYTES
    return False


def _is_busy(pid: int) -> bool:
    return _status(pid)[:1] in ([b"R"], [b"D"])


def _status(pid: int) -> list[bytes]:
    return _read(pid, "stat").rpartition(b") ")[2].split()


def _read(pid: int, name: str) -> bytes:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/{name}").read_bytes()
    return b""
