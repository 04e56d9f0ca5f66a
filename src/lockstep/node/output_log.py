"""Carries what a run's processes print into its log.

They get a pipe, since opening /dev/stdout by name would empty the log itself.
"""

import contextlib
import io
import os
import threading
from collections.abc import Iterator

_CHUNK_BYTES = 1 << 16  # All that a pipe holds.


@contextlib.contextmanager
def pipe_into(path: str) -> Iterator[int]:
    """The end to write to. The other is read until no process has this one any more."""
    log, (source, sink) = io.FileIO(path, "a"), os.pipe()
    try:
        # In a thread, so that a slow disk holds up only those that print.
        threading.Thread(target=_copy, args=[io.FileIO(source), log], daemon=True).start()
        yield sink
    finally:
        os.close(sink)


def _copy(source: io.FileIO, log: io.FileIO) -> None:
    with source, contextlib.suppress(OSError), log:
        while data := source.read(_CHUNK_BYTES):
            with contextlib.suppress(OSError):  # A full disk costs only the lines.
                while data:
                    data = data[log.write(data) :]
