"""For tests whose claim holds only while no disk is slow."""

import contextlib
import tempfile
from pathlib import Path

from lockstep.linux import memory_folder


@contextlib.contextmanager
def in_memory():
    """A folder in which no write waits for a disk."""
    options = {"prefix": "tests-", "dir": memory_folder.root(), "ignore_cleanup_errors": True}
    with tempfile.TemporaryDirectory(**options) as folder:
        yield Path(folder)
