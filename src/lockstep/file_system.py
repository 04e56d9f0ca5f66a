"""All that a vault asks of its disk. The simulation replaces `File` and `FileSystem`.

A write is durable once its file is synced, and a name once its folder is. Until then a power cut
may keep any of the 512-byte sectors that were written, and any of the names.
"""

import contextlib
import errno
import fcntl
import fnmatch
import io
import mmap
import os
import socket
import sqlite3
import time
from abc import abstractmethod
from pathlib import Path
from typing import Any

from lockstep.folders import remove_tree
from lockstep.locks import flock

REPLACE = os.O_RDWR | os.O_CREAT | os.O_TRUNC
CREATE = os.O_RDWR | os.O_CREAT | os.O_EXCL

Chunk = bytes | bytearray | memoryview


class OpenFile(io.RawIOBase):
    """Makes a stream of the three methods that follow, which any number of threads may use."""

    name: str
    _position = 0

    @abstractmethod
    def read_at(self, nbytes: int, offset: int) -> bytes: ...

    @abstractmethod
    def write_at(self, data: Chunk, offset: int) -> None: ...

    @abstractmethod
    def size(self) -> int: ...

    def read(self, nbytes: int = -1) -> bytes:
        wanted = nbytes if nbytes >= 0 else max(self.size() - self._position, 0)
        self._position += len(data := self.read_at(wanted, self._position))
        return data

    def write(self, data: Any) -> int:
        self.write_at(data := memoryview(data).cast("B"), self._position)
        self._position += len(data)
        return len(data)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        offset += self.size() if whence == os.SEEK_END else whence and self._position
        if offset < 0:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL), self.name)
        self._position = offset
        return offset

    def seekable(self) -> bool:
        return True

    readable = writable = seekable


class File(OpenFile):
    """Unlike `io.FileIO`, it opens with one system call. Each one costs a turn at the GIL."""

    _descriptor = -1

    def __init__(self, path: Path, flags: int, mode: int) -> None:
        self.name = str(path)
        self._descriptor = os.open(path, flags, mode)

    def fileno(self) -> int:
        return self._descriptor

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, -1
        super().close()
        if descriptor >= 0:
            os.close(descriptor)

    def read_at(self, nbytes: int, offset: int) -> bytes:
        return os.pread(self._descriptor, nbytes, offset)

    def write_at(self, data: Chunk, offset: int) -> None:
        while (count := os.pwrite(self._descriptor, data, offset)) < len(data):
            data, offset = data[count:], offset + count

    def size(self) -> int:
        return os.fstat(self._descriptor).st_size

    def truncate(self, size: Any = None) -> int:
        os.ftruncate(self._descriptor, size)
        return int(size)

    def map(self) -> memoryview:
        return memoryview(mmap.mmap(self._descriptor, 0, prot=mmap.PROT_READ))

    def allocate(self, offset: int, nbytes: int) -> None:
        os.posix_fallocate(self._descriptor, offset, nbytes)

    def sync(self, data_only: bool = False) -> None:
        (os.fdatasync if data_only else os.fsync)(self._descriptor)

    def uncache(self, offset: int = 0, nbytes: int = 0) -> None:
        """Starts writing dirty pages to the disk, and drops clean ones from the cache."""
        os.posix_fadvise(self._descriptor, offset, nbytes, os.POSIX_FADV_DONTNEED)


class FileSystem:
    def open(self, path: Path, flags: int = os.O_RDONLY, mode: int = 0o666) -> File:
        return File(path, flags, mode)

    def connect(self, path: Path) -> sqlite3.Connection:
        return sqlite3.connect(path, check_same_thread=False)

    def connect_to_read(self, path: Path) -> sqlite3.Connection:
        """It creates and locks nothing, so it works on a disk that is full or read-only."""
        options = "mode=ro&vfs=unix-none" if self.exists(Path(f"{path}-wal")) else "immutable=1"
        uri = f"{path.absolute().as_uri()}?{options}"
        connection = sqlite3.connect(uri, uri=True, check_same_thread=False)
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")  # No shared memory file.
        return connection

    def exists(self, path: Path) -> bool:
        """This and `glob` raise a disk's errors, which `pathlib` would take for absence."""
        try:
            path.stat()
        except (FileNotFoundError, NotADirectoryError):
            return False
        return True

    def size(self, path: Path) -> int:
        return path.stat().st_size

    def age_s(self, path: Path) -> float:
        """Since it was last written or touched."""
        return time.time() - path.stat().st_mtime

    def touch(self, path: Path) -> None:
        os.utime(path)

    def glob(self, folder: Path, pattern: str) -> list[Path]:
        try:
            return [path for path in folder.iterdir() if fnmatch.fnmatchcase(path.name, pattern)]
        except (FileNotFoundError, NotADirectoryError):
            return []

    def rename(self, path: Path, target: Path) -> None:
        path.replace(target)

    def remove(self, path: Path) -> None:
        path.unlink(missing_ok=True)

    def make_folder(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, exist_ok=True)

    def remove_folder(self, folder: Path) -> None:
        """As much of it as it can."""
        remove_tree(folder, ignore_errors=True)

    def sync(self, path: Path) -> None:
        """Makes a file's bytes, or a folder's names, durable."""
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def usage(self, folder: Path) -> tuple[int, int]:
        """The bytes in all, and those that are free."""
        stat = os.statvfs(folder)
        return stat.f_blocks * stat.f_frsize, stat.f_bavail * stat.f_frsize

    def volume(self, folder: Path) -> str:
        """The same for all folders that share their space."""
        return f"{socket.gethostname()} {folder.stat().st_dev}"

    def lock(self, path: Path) -> bool:
        """Held until the process ends. False if another process holds it."""
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        with contextlib.suppress(BlockingIOError):
            flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, path.parent)
            return True
        os.close(descriptor)
        return False


LOCAL = FileSystem()
