"""A node's workers print into one pipe: a line in a single write, and never with an error."""

import contextlib
import fcntl
import io
import os
import stat
import sys
from collections.abc import Iterator
from typing import Any

_streams: list[io.TextIOWrapper] = []


class _Log(io.FileIO):
    def write(self, data: Any, /) -> int:
        try:
            is_pipe = stat.S_ISFIFO(os.fstat(self.fileno()).st_mode)
            with self._alone() if is_pipe else contextlib.nullcontext():
                return super().write(data)
        except OSError:  # It costs the line, and must not fail the task that printed.
            return memoryview(data).nbytes

    @contextlib.contextmanager
    def _alone(self) -> Iterator[None]:
        """A full pipe would let another worker's line into the middle of a long one."""
        os.set_blocking(self.fileno(), True)  # A program that a task starts may change that.
        fcntl.lockf(self, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.lockf(self, fcntl.LOCK_UN)


def take_over() -> None:
    """Python's own streams are unbuffered here, so `print` would write each argument by itself."""
    sys.stdout, sys.stderr = _streams[:] = [
        io.TextIOWrapper(
            io.BufferedWriter(_Log(fd, "w", closefd=False)),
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
