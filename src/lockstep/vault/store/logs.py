"""A run's logs on one node. Offsets count from a log's first byte ever, across rotations."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from lockstep.file_system import REPLACE, File, FileSystem
from lockstep.protocol.bulk import CHUNK_BYTES, LogPart
from lockstep.vault.util import threads

ROTATE_AT_BYTES = {"output": 16 << 20, "costs": 64 << 20, "trace": 64 << 20, "waits": 16 << 20}


class Logs:
    """Each is `NAME.log`, after at most one `NAME.OFFSET.old`."""

    def __init__(self, fs: FileSystem, folder: Path, make_folder: Callable[[Path], None]) -> None:
        self._fs = fs
        self._folder = folder
        self._make_folder = make_folder
        self._made = False
        self._lock = threads.lock()

    def create(self, name: str) -> Path:
        self._open(name).close()
        return self._path(name)

    def append(self, name: str, data: bytes) -> None:
        with self._open(name) as file:
            size = file.size()
            try:
                file.write_at(data, size)
            except OSError:
                file.truncate(size)  # A full disk must not leave half a line.
                raise
        self.rotate(name)

    def rotate(self, name: str) -> None:
        path = self._path(name)
        with self._lock, contextlib.suppress(FileNotFoundError):
            if self._fs.size(path) < ROTATE_AT_BYTES[name]:
                return
            *olds, (start, _) = self._parts(name)
            if name == "output":
                _copy_and_empty(self._fs, path, name, start)
            else:
                self._fs.rename(path, self._folder / f"{name}.{start}.old")
            for _, old in olds:
                self._fs.remove(old)

    def read(self, name: str, offset: int) -> LogPart:
        with self._lock:
            for start, path in self._parts(name):
                offset = max(offset, start)
                with contextlib.suppress(FileNotFoundError), self._fs.open(path) as file:
                    if data := file.read_at(CHUNK_BYTES, offset - start):
                        return LogPart(offset, data)
        return LogPart(offset, b"")

    def _open(self, name: str) -> File:
        if not self._made:
            self._make_folder(self._folder)
            self._made = True
        return self._fs.open(self._path(name), os.O_RDWR | os.O_CREAT | os.O_APPEND)

    def _path(self, name: str) -> Path:
        return self._folder / f"{name}.log"

    def _parts(self, name: str) -> list[tuple[int, Path]]:
        paths = self._fs.glob(self._folder, f"{name}.*.old")
        olds = sorted((int(path.name.split(".")[1]), path) for path in paths)
        end = olds[-1][0] + self._fs.size(olds[-1][1]) if olds else 0
        return [*olds, (end, self._path(name))]


def _copy_and_empty(fs: FileSystem, path: Path, name: str, start: int) -> None:
    """Workers hold the file open. What they print between the last read and the cut is lost."""
    limit = 2 * ROTATE_AT_BYTES[name]
    with fs.open(path, os.O_RDWR) as source:
        skipped = source.seek(max(0, fs.size(path) - limit + CHUNK_BYTES))  # Of a flood.
        data = source.read(limit)
        rest = source.read(CHUNK_BYTES)
        source.truncate(0)
    with fs.open(path.with_name(f"{name}.{start + skipped}.old"), REPLACE) as copy:
        copy.write_at(data, 0)
        copy.write_at(rest, len(data))
