"""Puts a file into a cache, whole or not at all."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO


@contextlib.contextmanager
def replacing(path: Path) -> Iterator[BinaryIO]:
    """The draft lies beside it: on older kernels, a confined process cannot move a file."""
    fd, draft = tempfile.mkstemp(dir=path.parent)
    try:
        with os.fdopen(fd, "wb") as file:
            yield file
            file.flush()
            os.fsync(fd)
        Path(draft).replace(path)
    finally:
        Path(draft).unlink(missing_ok=True)
