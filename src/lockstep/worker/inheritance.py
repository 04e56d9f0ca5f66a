"""Gives a forked worker or rank what it would have of its own, had it loaded the program itself."""

import contextlib
import fcntl
import io
import os
import stat
from pathlib import Path

from lockstep.bundle import seeds


def renew() -> None:
    """Right after the fork."""
    seeds.renew()
    for fd in _descriptors():
        with contextlib.suppress(OSError):  # It was the listing's own, or cannot be opened again.
            _take_own_position(fd)


def incoming_lines() -> set[int]:
    """The inodes of the pipes and sockets that this process reads. A fork cannot have its own."""
    found = set()
    for fd in _descriptors():
        with contextlib.suppress(OSError):
            file, flags = os.fstat(fd), fcntl.fcntl(fd, fcntl.F_GETFL)
            is_line = stat.S_ISFIFO(file.st_mode) or stat.S_ISSOCK(file.st_mode)
            if is_line and flags & os.O_ACCMODE != os.O_WRONLY:
                found.add(file.st_ino)
    return found


def _descriptors() -> list[int]:
    return [*map(int, os.listdir("/proc/self/fd"))]  # noqa: PTH208


def _take_own_position(fd: int) -> None:
    """In a file that is open for reading. Those who write to one must go on sharing theirs."""
    flags = fcntl.fcntl(fd, fcntl.F_GETFL)
    if flags & (os.O_ACCMODE | os.O_PATH) != os.O_RDONLY or not stat.S_ISREG(os.fstat(fd).st_mode):
        return
    if b"\nlock:" in Path(f"/proc/self/fdinfo/{fd}").read_bytes():
        os.dup(fd)  # It keeps the lock.
    with io.FileIO(os.open(f"/proc/self/fd/{fd}", flags & ~os.O_NOFOLLOW)) as own:
        own.seek(os.lseek(fd, 0, os.SEEK_CUR))
        os.dup2(own.fileno(), fd, inheritable=os.get_inheritable(fd))
