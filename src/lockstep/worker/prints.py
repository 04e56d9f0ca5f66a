"""A node's workers print into one pipe: a line in a single write, and never with an error."""

import contextlib
import errno
import fcntl
import functools
import io
import os
import select
import signal
import stat
import sys
import termios
import time
from collections.abc import Callable, Iterator
from typing import Any

_LINE_BYTES_MAX = 1 << 20  # A longer one goes ahead of its end.
_ROOM_S, _NAP_S = 1.0, 50e-6
_GATE_SIGNAL = signal.SIGRTMAX - 3  # As in `board/gate.h`.

_streams: list[io.TextIOWrapper] = []


class _Log(io.FileIO):
    """Like a file that is open for appending, it has a position, which no seek can change."""

    _position = 0

    def write(self, data: Any, /) -> int:
        write(self.fileno(), view := memoryview(data).cast("B"))
        self._position += len(view)
        return len(view)

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return self._position

    def tell(self) -> int:
        return self._position


@io.RawIOBase.register  # NumPy's `tofile` asks the kernel for the position of any other stream.
class _Buffer(io.BufferedWriter): ...


def write(fd: int, data: bytes | memoryview) -> None:
    """In one piece. An error costs these lines, and must not fail the task that printed."""
    with contextlib.suppress(OSError):
        is_pipe = stat.S_ISFIFO(os.fstat(fd).st_mode)
        with _unsuspended(), _alone(fd, len(data)) if is_pipe else contextlib.nullcontext():
            while data:
                data = data[os.write(fd, data) :]


@contextlib.contextmanager
def _unsuspended() -> Iterator[None]:
    """A task that slept with the pipe's lock would hold up the rank that has taken its core."""
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, {_GATE_SIGNAL})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked)


@contextlib.contextmanager
def _alone(fd: int, nbytes: int) -> Iterator[None]:
    """A full pipe would let another's line into the middle of a long one."""
    os.set_blocking(fd, True)  # A program that a task starts may change that.
    fcntl.lockf(fd, fcntl.LOCK_EX)
    try:
        until = time.monotonic() + _ROOM_S
        while nbytes > select.PIPE_BUF and _lacks_room(fd, nbytes) and time.monotonic() < until:
            time.sleep(_NAP_S)  # Such a program takes no lock.
        yield
    finally:
        fcntl.lockf(fd, fcntl.LOCK_UN)


def _lacks_room(fd: int, nbytes: int) -> bool:
    """A pipe's pages may be half empty."""
    unread = int.from_bytes(fcntl.ioctl(fd, termios.FIONREAD, bytes(4)), sys.byteorder)
    return unread > 0 and unread + nbytes > fcntl.fcntl(fd, fcntl.F_GETPIPE_SZ) // 4


def _sparing_prints(sync: Callable[[Any], None]) -> Callable[..., None]:
    """A pipe cannot be synced, and the log behind it never is."""

    @functools.wraps(sync, assigned=("__name__", "__qualname__", "__doc__"))
    def call(fd: Any) -> None:
        try:
            sync(fd)
        except OSError as error:
            number = fd if isinstance(fd, int) else fd.fileno()
            if error.errno != errno.EINVAL or not any(
                os.path.sameopenfile(number, n) for n in (1, 2)
            ):
                raise

    call.__module__ = "os"  # So that it can be pickled.
    return call


def take_over() -> None:
    """Python's own streams are unbuffered here, so `print` would write each argument by itself."""
    os.fsync, os.fdatasync = map(_sparing_prints, (os.fsync, os.fdatasync))
    sys.stdout, sys.stderr = _streams[:] = [
        io.TextIOWrapper(
            _Buffer(_Log(fd, "w", closefd=False), _LINE_BYTES_MAX),
            encoding="utf-8",
            errors="backslashreplace",
            line_buffering=True,
        )
        for fd in (1, 2)
    ]


@contextlib.contextmanager
def muted() -> Iterator[None]:
    logs = {fd: os.dup(fd) for fd in (1, 2)}
    with io.FileIO(os.devnull, "w") as nowhere:
        for fd in logs:
            os.dup2(nowhere.fileno(), fd)
    try:
        yield
    finally:
        flush()
        for fd, log in logs.items():
            os.dup2(log, fd)
            os.close(log)


def flush() -> None:
    """For a line without an end, which would be lost with the worker."""
    for stream in _streams:
        with contextlib.suppress(ValueError):  # User code closed it.
            stream.flush()
