"""All that a vault asks of its disk. The simulation replaces these two classes, and no more of it.

A write is durable once its file is synced, and a name once its folder is. Until then a power cut
may keep any of the 512-byte sectors that were written, and any of the names.
"""

import contextlib
import fcntl
import io
import mmap
import os
import shutil
import socket
import sqlite3
import time
from pathlib import Path

from lockstep.locks import flock

REPLACE = os.O_RDWR | os.O_CREAT | os.O_TRUNC
CREATE = os.O_RDWR | os.O_CREAT | os.O_EXCL


class File(io.FileIO):
    """Unbuffered. Any number of threads may use the methods that take an offset."""

    def read_at(self, nbytes: int, offset: int) -> bytes:
        return os.pread(self.fileno(), nbytes, offset)

    def write_at(self, data: bytes | bytearray | memoryview, offset: int) -> None:
        while (count := os.pwrite(self.fileno(), data, offset)) < len(data):
            data, offset = data[count:], offset + count

    def map(self) -> memoryview:
        return memoryview(mmap.mmap(self.fileno(), 0, prot=mmap.PROT_READ))

    def allocate(self, offset: int, nbytes: int) -> None:
        os.posix_fallocate(self.fileno(), offset, nbytes)

    def sync(self, data_only: bool = False) -> None:
        (os.fdatasync if data_only else os.fsync)(self.fileno())

    def uncache(self, offset: int = 0, nbytes: int = 0) -> None:
        """Starts writing dirty pages to the disk, and drops clean ones from the cache."""
        os.posix_fadvise(self.fileno(), offset, nbytes, os.POSIX_FADV_DONTNEED)


class FileSystem:
    def open(self, path: Path, flags: int = os.O_RDONLY, mode: int = 0o666) -> File:
        access = "r" if flags == os.O_RDONLY else "r+"
        return File(path, access, opener=lambda name, _: os.open(name, flags, mode))

    def connect(self, path: Path) -> sqlite3.Connection:
        return sqlite3.connect(path, check_same_thread=False)

    def exists(self, path: Path) -> bool:
        return path.exists()

    def size(self, path: Path) -> int:
        return path.stat().st_size

    def age_s(self, path: Path) -> float:
        """Since it was last written or touched."""
        return time.time() - path.stat().st_mtime

    def touch(self, path: Path) -> None:
        os.utime(path)

    def glob(self, folder: Path, pattern: str) -> list[Path]:
        return list(folder.glob(pattern))

    def rename(self, path: Path, target: Path) -> None:
        path.replace(target)

    def remove(self, path: Path) -> None:
        path.unlink(missing_ok=True)

    def make_folder(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, exist_ok=True)

    def remove_folder(self, folder: Path) -> None:
        """As much of it as it can."""
        shutil.rmtree(folder, ignore_errors=True)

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
