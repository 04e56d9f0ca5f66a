"""A node's workers print into one file, so each line must be a single write."""

import contextlib
import io
import sys

_STREAMS = [each for each in (sys.stdout, sys.stderr) if isinstance(each, io.TextIOWrapper)]


def write_whole_lines() -> None:
    """Unbuffered, `print` writes each of its arguments by itself."""
    for stream in _STREAMS:
        stream.reconfigure(line_buffering=True, write_through=False)


def flush() -> None:
    """For a line without an end, which would be lost with the worker."""
    for stream in _STREAMS:
        with contextlib.suppress(OSError, ValueError):  # A full disk, or user code closed it.
            stream.flush()
