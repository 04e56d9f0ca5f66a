"""Lists what a process has open for writing, as the kernel knows it."""

import contextlib
import enum
import os
import stat
from pathlib import Path

from msgspec import Struct

_SYSTEM = (b"/proc/", b"/sys/")


class State(enum.IntEnum):
    """What a process knows of one of its descriptors."""

    UNKNOWN = 0
    FLUSHED = 1  # It belongs to a stream that has just been flushed, or needs no flush.
    ENDED = 2  # So has the compressor or the archive above that stream.
    HELD = 3  # It has been flushed, but a library lies above it.


class OpenFile(Struct, array_like=True):
    """A regular file or a named pipe that is open for writing."""

    pid: int
    fd: int
    path: bytes
    is_pipe: bool = False
    state: State = State.UNKNOWN

    @property
    def link(self) -> Path:
        return Path(f"/proc/{self.pid}/fd/{self.fd}")

    @property
    def key(self) -> tuple[int, bytes]:
        """A process that inherits it has the same."""
        return self.fd, self.path


def written_by(pid: int, scratch: Path) -> list[OpenFile]:
    """Without devices, sockets, files that have no name any more, and those in `scratch`."""
    found, passing = [], (*_SYSTEM, bytes(scratch) + b"/")
    with contextlib.suppress(OSError):  # The process has ended.
        for entry in [*os.scandir(b"/proc/%d/fd" % pid)]:
            try:
                path = os.readlink(entry)  # noqa: PTH115
                if not (path.startswith(b"/") and os.lstat(entry).st_mode & stat.S_IWUSR):
                    continue
                file = entry.stat()
            except OSError:  # It has just been closed.
                continue
            is_pipe = stat.S_ISFIFO(file.st_mode)
            lasts = stat.S_ISREG(file.st_mode) and file.st_nlink and not path.startswith(passing)
            if is_pipe or lasts:
                found.append(OpenFile(pid, int(entry.name), path, is_pipe))
    return found


def target_of(pid: int, fd: int) -> str:
    """A path, or a text such as `pipe:[123]`. It is empty for a closed descriptor."""
    with contextlib.suppress(OSError):
        return str(Path(f"/proc/{pid}/fd/{fd}").readlink())
    return ""
