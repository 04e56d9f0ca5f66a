"""The disk's format number and small parts: folders, and values that survive a torn write."""

import contextlib
import errno
import os
import struct
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec
import xxhash

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.file_system import FileSystem, OpenFile

T = TypeVar("T")

DISK_FORMAT = 1


def is_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def is_failing(error: OSError) -> bool:
    """Whether the disk is to blame. File systems turn read-only when they find damage."""
    return error.errno in (errno.EIO, errno.EROFS, errno.EUCLEAN, errno.EBADMSG, errno.ESTALE)


def check_format(found: int, path: Path) -> None:
    if found != DISK_FORMAT:
        raise LockstepError(
            f"{path} has format {found}, and this version of Lockstep reads only {DISK_FORMAT}"
        )


def uncache(fs: FileSystem, path: Path) -> None:
    """Has the next reads come from the disk: the page cache would hide rot."""
    with contextlib.suppress(FileNotFoundError), fs.open(path) as file:
        file.uncache()


def make_folder(fs: FileSystem, folder: Path) -> None:
    """Syncs even if it is there: its maker may have died before doing so."""
    fs.make_folder(folder)
    fs.sync(folder.parent)


def remove_drafts(fs: FileSystem, folder: Path) -> None:
    for path in fs.glob(folder, durable.DRAFTS):
        fs.remove(path)


class Register(Generic[T]):
    """One value in two files that are overwritten in turn, so a torn write spares the last one.

    A save takes one fsync and, unless the value grew, no new space. It writes only the pages that
    differ, so a large field that seldom changes is put `first`.
    """

    _HEAD = struct.Struct("<8sHQI")  # Magic, format, sequence number, length.
    _MAGIC = b"LSREGSTR"
    _CHECKSUM_BYTES = 16
    _PAGE_BYTES = 4096

    def __init__(self, fs: FileSystem, stem: Path, kind: Any, first: str = "") -> None:
        self._fs = fs
        self._first = first
        self._paths = [stem.with_name(f"{stem.name}.{side}") for side in (0, 1)]
        self._kind = kind
        self._sequence = 0
        self._synced: dict[Path, bytes] = {}  # After a failure, the cache may hide the disk.
        self._unreadable: set[Path] = set()

    def load(self, only_latest: bool = False) -> T | None:
        """A file that the disk cannot read counts as damaged, if the other's value will do."""
        found, errors = list[tuple[int, bytes]](), dict[Path, OSError]()
        for path in self._paths:
            try:
                found += filter(None, [self._read(path)])
            except OSError as error:
                if not is_failing(error):
                    raise
                errors[path] = error
        if errors and (only_latest or not found):
            raise errors.popitem()[1]
        if not found:
            return None
        self._unreadable = set(errors)
        self._sequence, body = max(found)
        value: T = msgspec.msgpack.decode(body, type=self._kind)
        return value

    def save(self, value: T, twice: bool = False) -> None:
        """`twice` is for a value that damage to one file must not take back."""
        fields: Any = value
        if self._first:
            fields = {self._first: None} | msgspec.structs.asdict(fields)
        body = msgspec.msgpack.encode(fields)
        for _ in range(1 + twice):
            sequence = self._sequence + 1
            data = self._HEAD.pack(self._MAGIC, DISK_FORMAT, sequence, len(body)) + body
            path = self._paths[sequence % 2]
            if path in self._unreadable:  # A bad sector cannot be written in part.
                self._fs.remove(path)
                self._unreadable.remove(path)
            data, synced = xxhash.xxh3_128_digest(data) + data, self._synced.pop(path, b"")
            with self._fs.open(path, os.O_RDWR | os.O_CREAT, 0o600) as file:
                is_intact = not twice and self._still_has(file, synced)
                for start, end in self._changes(synced if is_intact else b"", data):
                    file.write_at(data[start:end], start)
                file.sync(data_only=True)
            if not synced:
                self._fs.sync(path.parent)
            self._synced[path] = data
            self._sequence = sequence

    def erase(self) -> None:
        """A crash may bring back either file."""
        for path in self._paths:
            self._fs.remove(path)
        self._synced.clear()

    def _still_has(self, file: OpenFile, data: bytes) -> bool:
        with contextlib.suppress(OSError):
            return len(data) > 2 * self._PAGE_BYTES and file.read_at(len(data), 0) == data
        return False

    def _changes(self, old: bytes, new: bytes) -> list[tuple[int, int]]:
        """The first page, which has the head, and all from the next page that differs."""
        page = self._PAGE_BYTES
        pages = range(page, len(new), page)
        start = next((at for at in pages if old[at : at + page] != new[at : at + page]), len(new))
        return [(0, len(new))] if start <= page or not pages else [(0, page), (start, len(new))]

    def _read(self, path: Path) -> tuple[int, bytes] | None:
        try:
            with self._fs.open(path) as file:
                file.sync(data_only=True)  # Its writer may have died before doing so.
                checksum, data = file.read(self._CHECKSUM_BYTES), file.read()
            _, version, sequence, length = self._HEAD.unpack_from(data)
        except (FileNotFoundError, struct.error):
            return None
        data = data[: self._HEAD.size + length]
        if xxhash.xxh3_128_digest(data) != checksum:
            return None
        check_format(version, path)
        return sequence, data[self._HEAD.size :]
