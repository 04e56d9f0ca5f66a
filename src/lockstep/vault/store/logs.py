"""A run's logs on one node. Offsets count from a log's first byte ever, across rotations."""

import contextlib
import os
import threading
from collections.abc import Callable
from pathlib import Path

from lockstep.protocol.bulk import CHUNK_BYTES, LogPart

ROTATE_AT_BYTES = {"output": 16 << 20, "costs": 64 << 20, "trace": 64 << 20, "waits": 16 << 20}


class Logs:
    """Each is `NAME.log`, after at most one `NAME.OFFSET.old`."""

    def __init__(self, folder: Path, make_folder: Callable[[Path], None]) -> None:
        self._folder = folder
        self._make_folder = make_folder
        self._made = False
        self._lock = threading.Lock()

    def create(self, name: str) -> Path:
        if not self._made:
            self._make_folder(self._folder)
            self._made = True
        self._path(name).touch()
        return self._path(name)

    def append(self, name: str, data: bytes) -> None:
        with self.create(name).open("ab", buffering=0) as file:
            size = file.tell()
            if file.write(data) < len(data):
                file.truncate(size)  # A full disk must not leave half a line.
        self.rotate(name)

    def rotate(self, name: str) -> None:
        path = self._path(name)
        with self._lock, contextlib.suppress(FileNotFoundError):
            if path.stat().st_size < ROTATE_AT_BYTES[name]:
                return
            *olds, (start, _) = self._parts(name)
            if name == "output":
                _copy_and_empty(path, name, start)
            else:
                path.rename(self._folder / f"{name}.{start}.old")
            for _, old in olds:
                old.unlink()

    def read(self, name: str, offset: int) -> LogPart:
        with self._lock:
            for start, path in self._parts(name):
                offset = max(offset, start)
                with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                    if data := os.pread(file.fileno(), CHUNK_BYTES, offset - start):
                        return LogPart(offset, data)
        return LogPart(offset, b"")

    def _path(self, name: str) -> Path:
        return self._folder / f"{name}.log"

    def _parts(self, name: str) -> list[tuple[int, Path]]:
        olds = sorted((int(p.name.split(".")[1]), p) for p in self._folder.glob(f"{name}.*.old"))
        end = olds[-1][0] + olds[-1][1].stat().st_size if olds else 0
        return [*olds, (end, self._path(name))]


def _copy_and_empty(path: Path, name: str, start: int) -> None:
    """Workers hold the file open. What they print between the last read and the cut is lost."""
    limit = 2 * ROTATE_AT_BYTES[name]
    with path.open("r+b", buffering=0) as source:
        skipped = source.seek(max(0, path.stat().st_size - limit + CHUNK_BYTES))  # Of a flood.
        data = source.read(limit)
        rest = source.read(CHUNK_BYTES)
        source.truncate(0)
    with path.with_name(f"{name}.{start + skipped}.old").open("wb") as copy:
        copy.writelines((data, rest))
