"""Large files that nothing is left of, however the process ends."""

import os
import tempfile
import weakref
from pathlib import Path


class OpenFile(os.PathLike[str]):
    """Its path works in this process and its forks for as long as the object lives.

    It is a new file without a name in TMPDIR, or else an existing one, which may then be deleted.
    """

    def __init__(self, existing: Path | None = None) -> None:
        with existing.open("rb") if existing else tempfile.TemporaryFile() as file:
            self._descriptor = os.dup(file.fileno())
        weakref.finalize(self, os.close, self._descriptor)

    def __fspath__(self) -> str:
        return f"/proc/self/fd/{self._descriptor}"
