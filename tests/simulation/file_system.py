"""A file system in memory that keeps only what POSIX promises. It stands in for the real one.

A power cut keeps or loses each unsynced sector, size and name by itself. As on Linux, a failed
fsync leaves its pages in the cache and calls them clean, so that no later fsync writes them.
SQLite is trusted: a database is real but in memory, and a commit is atomic and durable. As in WAL
mode, even a reader needs a new file beside it, unless it was opened only to be read.
"""

import errno
import fnmatch
import os
import sqlite3
from dataclasses import dataclass
from pathlib import Path

from lockstep.file_system import OpenFile
from lockstep.vault.rules import Urgency

_SECTOR, _PAGE = 512, 4096
_VOLUME_BYTES = 1 << 40
_FLOOR_BYTES = 256 << 20  # What a vault leaves free on such a volume, for its essential writes.
_FREE_BYTES = {
    Urgency.LATER: _VOLUME_BYTES,
    Urgency.OLDEST: _FLOOR_BYTES,
    Urgency.ESSENTIAL: _FLOOR_BYTES // 2,
    -1: 0,
}
_FOLDER_SHARE = 0.1  # Of a file's fsync, in time.
_HUNG_S = 0.2


@dataclass
class Drive:
    """How the device under a disk behaves now. A stranger takes whatever space is freed."""

    room: int = Urgency.LATER  # The least urgent write that fits. Below 0, nothing does.
    failing: bool = False
    hung: bool = False  # No fsync ends.
    read_only: bool = False
    without_inodes: bool = False  # No file or folder can be made, although there is room.
    unreadable: float = 0.0  # The share of reads that fail. A dead disk has 1, and is `failing`.
    write_s: float = 0.02
    copies_on_write: bool = True  # As on Btrfs and ZFS, even an overwrite needs room.

    @property
    def is_full(self):
        return self.room <= Urgency.ESSENTIAL

    @property
    def gives_errors(self):
        return self.failing or self.read_only or self.without_inodes or self.unreadable > 0

    def refuses(self, path):
        """Pieces are the first to lack room, being the largest."""
        return self.copies_on_write and (self.is_full if "/pieces/" in path else self.room < 0)


class Inode:
    """Bytes between the end of `data` and `size` are zeros."""

    def __init__(self):
        self.data, self.size = bytearray(), 0
        self.durable, self.durable_size = b"", 0
        self.version = self.durable_version = 0
        self.dropped = set()  # The pages that a failed fsync has called clean.
        self.syncing = []  # What each fsync that is under way will make durable.
        self.written_at = 0.0
        self.database = None
        self.has_bad_index = False  # Of a database. Only a scan still finds its rows.
        self.parsed = (None,)  # For `Disk`: some durable bytes, and what it found in them.

    def copy(self):
        twin = Inode()
        vars(twin).update(
            vars(self), data=self.data.copy(), dropped=self.dropped.copy(), syncing=[]
        )
        if self.database:
            twin.database = sqlite3.connect(":memory:")
            if self.database.execute("PRAGMA page_count").fetchone()[0]:
                twin.database.deserialize(self.database.serialize())
        return twin

    def to_write_back(self):
        data = self.data.copy() if self.dropped else self.data
        for at in self.dropped:
            if count := len(data[at : at + _PAGE]):
                data[at : at + count] = self.durable[at : at + count].ljust(count, b"\0")
        return bytes(data)

    def drop_dirty_pages(self):
        pages = range(0, len(self.data), _PAGE)
        self.dropped = {p for p in pages if self.data[p : p + _PAGE] != self.durable[p : p + _PAGE]}

    def lose_power(self, random):
        if self.version != self.durable_version:
            size = max(len(self.data), len(self.durable))
            old, new = self.durable.ljust(size, b"\0"), self.to_write_back().ljust(size, b"\0")
            share = random.choice([0, 0.5, 0.5, 0.9, 1])
            sectors = range(0, size, _SECTOR)
            mixed = ((new if random.random() < share else old)[at : at + _SECTOR] for at in sectors)
            self.durable_size = self.size if random.random() < share else self.durable_size
            self.durable = b"".join(mixed)[: self.durable_size]
        self.data, self.size = bytearray(self.durable), self.durable_size
        self.durable_version, self.dropped = self.version, set()


FOLDER = Inode()


class Volume:
    """What outlives a process. Paths are strings."""

    def __init__(self):
        self.inodes = {"/": FOLDER}
        self.unsynced = {}  # By each name that has changed: its inode on the disk, or None.

    def on_change(self, path):
        """What a power cut would leave at `path`, or below it, may have changed."""

    def on_commit(self, path):
        """Of a database."""

    def bind(self, path, inode):
        self.unsynced.setdefault(path, self.inodes.get(path))
        if inode is None:
            del self.inodes[path]
        else:
            self.inodes[path] = inode
        self.on_change(path)

    def settle(self, path, inode):
        """A folder's fsync has written this name."""
        self.unsynced[path] = inode
        if self.inodes.get(path) is inode:
            del self.unsynced[path]
        self.on_change(path)

    def durable(self, path):
        """Its inode, if no power cut can take the name away."""
        if any(f"{path}/".startswith(f"{name}/") for name in self.unsynced):
            return None
        return self.inodes.get(path)

    def below(self, folder):
        return [path for path in self.inodes if path.startswith(f"{folder}/")]

    def lose_power(self, random):
        lost = {path: old for path, old in self.unsynced.items() if random.random() < 0.5}
        found, self.inodes, self.unsynced = self.inodes | lost, {"/": FOLDER}, {}
        for path in sorted(found, key=lambda path: path.count("/")):
            if found[path] and _parent(path) in self.inodes:
                self.inodes[path] = found[path]
                found[path].lose_power(random)


class FileSystem:
    """One process's way to a volume."""

    def __init__(self, volume, drive, threads, name):
        self.disk = volume
        self.drive = drive
        self.threads = threads
        self.syncing = 0
        self._name = name

    def open(self, path, flags=os.O_RDONLY, mode=0o666):
        path = str(path)
        if flags & os.O_ACCMODE != os.O_RDONLY and self.drive.read_only:
            raise _error(errno.EROFS, path)
        if flags & os.O_CREAT and path not in self.disk.inodes:
            self._create(path, Inode())
        elif flags & os.O_EXCL:
            raise _error(errno.EEXIST, path)
        file = File(self, path, self._inode(path))
        if flags & os.O_TRUNC:
            file.truncate(0)
        return file

    def connect(self, path):
        try:
            inode = self.open(path, os.O_RDWR | os.O_CREAT).inode
        except OSError as error:
            raise _sqlite_error(error) from None
        if self.drive.without_inodes:
            raise _sqlite_error(_error(errno.ENOSPC), sqlite3.SQLITE_CANTOPEN)
        return Connection(self, str(path), inode)

    def connect_to_read(self, path):
        if not self.exists(path):
            raise _sqlite_error(_error(errno.ENOENT), sqlite3.SQLITE_CANTOPEN)
        return Connection(self, str(path), self._inode(str(path)))

    def exists(self, path):
        return str(path) in self.disk.inodes

    def size(self, path):
        return self._inode(str(path)).size

    def age_s(self, path):
        return self.threads.process.clock.now - self._inode(str(path)).written_at

    def touch(self, path):
        self._inode(str(path)).written_at = self.threads.process.clock.now

    def glob(self, folder, pattern):
        self.read()
        names = (path.removeprefix(f"{folder}/") for path in self.disk.below(folder))
        return [Path(folder, name) for name in fnmatch.filter(names, pattern) if "/" not in name]

    def rename(self, path, target):
        inode = self._inode(str(path))
        self._create(str(target), inode, nbytes=0)
        if is_set_aside := Path(target).name.startswith("damaged-"):  # Its rows stay readable.
            self.disk.settle(str(target), inode)
        self.disk.bind(str(path), None)
        if is_set_aside:
            self.disk.settle(str(path), None)

    def remove(self, path):
        if self.exists(path):
            self.change()
            self.disk.bind(str(path), None)

    def make_folder(self, folder):
        if not self.exists(folder):
            self._create(str(folder), FOLDER)

    def remove_folder(self, folder):
        self.threads.check()
        if self.exists(folder) and not (self.drive.failing or self.drive.read_only):
            for path in [*self.disk.below(folder), str(folder)]:
                self.disk.bind(path, None)

    def sync(self, path):
        path, disk = str(path), self.disk
        if (inode := self._inode(path)) is not FOLDER:
            File(self, path, inode).sync()
        elif names := {n: disk.inodes.get(n) for n in disk.unsynced if _parent(n) == path}:
            self.wait_for_disk(_FOLDER_SHARE)
            if self.drive.failing:
                raise _error(errno.EIO, path)
            for name, named in names.items():
                if name in disk.unsynced:  # Or a later fsync has overtaken this one.
                    disk.settle(name, named)

    def usage(self, folder):
        return _VOLUME_BYTES, _FREE_BYTES[self.drive.room]

    def volume(self, folder):
        return self._name

    def lock(self, path):
        return True

    def read(self):
        if self.drive.unreadable and self.threads.random.random() < self.drive.unreadable:
            raise _error(errno.EIO)

    def change(self, nbytes=0):
        """Before any write, which needs `nbytes` of new space. Most reach the cache regardless."""
        self.threads.check()
        if self.drive.read_only:
            raise _error(errno.EROFS)
        if nbytes > 0 and self.drive.room < 0:
            raise _error(errno.ENOSPC)
        if self.drive.failing and self.threads.random.random() < 0.2:
            raise _error(errno.EIO)

    def wait_for_disk(self, share=1.0):
        threads = self.threads
        threads.check()
        if not threads.hurried:
            self.syncing += 1
            threads.sleep(share * self.drive.write_s * (0.1 + 3 * threads.random.random() ** 4))
            while self.drive.hung:
                threads.sleep(_HUNG_S)
            self.syncing -= 1

    def _inode(self, path):
        if inode := self.disk.inodes.get(path):
            return inode
        raise _error(errno.ENOENT, path)

    def _create(self, path, inode, nbytes=1):
        self._inode(_parent(path))
        self.change(nbytes)
        if nbytes and self.drive.without_inodes:
            raise _error(errno.ENOSPC, path)
        self.disk.bind(path, inode)


class File(OpenFile):
    def __init__(self, fs, path, inode):
        self.name = path
        self.inode = inode
        self._fs = fs

    def read_at(self, nbytes, offset):
        assert not self.closed
        self._fs.read()
        count = max(min(nbytes, self.inode.size - offset), 0)
        return bytes(self.inode.data[offset : offset + count]).ljust(count, b"\0")

    def write_at(self, data, offset):
        inode, end = self.inode, offset + len(data)
        if self._fs.drive.refuses(self.name):
            raise _error(errno.ENOSPC)
        self._resize(max(inode.size, end))
        inode.data.extend(bytes(max(offset - len(inode.data), 0)))
        inode.data[offset:end] = data
        if inode.dropped:
            inode.dropped.difference_update(range(offset - offset % _PAGE, end, _PAGE))
        if not offset:
            self._fs.disk.on_change(self.name)

    def size(self):
        return self.inode.size

    def map(self):
        return memoryview(self.read_at(self.inode.size, 0))

    def allocate(self, offset, nbytes):
        self._resize(max(self.inode.size, offset + nbytes))

    def truncate(self, size):
        self._resize(size)
        del self.inode.data[size:]

    def sync(self, data_only=False):
        """It promises nothing of what is written while it is under way."""
        inode, fs = self.inode, self._fs
        if (version := inode.version) == inode.durable_version:
            return
        inode.syncing.append(image := bytearray(inode.to_write_back()))
        size = inode.size
        try:
            fs.wait_for_disk()
        finally:
            inode.syncing = [each for each in inode.syncing if each is not image]
        if fs.drive.failing:
            inode.drop_dirty_pages()
            raise _error(errno.EIO, self.name)
        if version > inode.durable_version:
            inode.durable, inode.durable_size, inode.durable_version = bytes(image), size, version
            fs.disk.on_change(self.name)

    def uncache(self, offset=0, nbytes=0):
        pass

    def _resize(self, size):
        assert not self.closed
        inode = self.inode
        self._fs.change(size - inode.size)
        inode.size, inode.written_at = size, self._fs.threads.process.clock.now
        inode.version += 1


class Connection:
    """A commit takes time, can fail, and may be durable before it returns."""

    def __init__(self, fs, path, inode):
        inode.database = inode.database or sqlite3.connect(":memory:")
        self.close = inode.database.rollback
        self._fs = fs
        self._path = path
        self._inode = inode
        self._database = inode.database

    def execute(self, query, values=()):
        try:
            self._fs.read()
        except OSError as error:  # SQLite takes some of them for damage.
            codes = [sqlite3.SQLITE_IOERR] * 9 + [sqlite3.SQLITE_CORRUPT]
            raise _sqlite_error(error, self._fs.threads.random.choice(codes)) from None
        if self._inode.has_bad_index and " results " in query and "rowid" not in query:
            raise _sqlite_error(_error(errno.EUCLEAN), sqlite3.SQLITE_CORRUPT)
        return self._database.execute(query, values)

    def executescript(self, script):
        if "journal_mode" in script:
            assert "synchronous = FULL" in script, "without it, a commit is not durable"
            return
        self._begin_commit()
        self._database.executescript(script)

    def __enter__(self):
        return self

    def __exit__(self, kind, *_):
        try:
            if kind is None and self._database.in_transaction:
                self._begin_commit()
                self._database.commit()
                self._fs.disk.on_commit(self._path)
                self._fs.wait_for_disk(0.5)
        finally:
            self._database.rollback()

    def _begin_commit(self):
        self._fs.wait_for_disk(0.5)
        drive = self._fs.drive
        if drive.failing or drive.read_only:
            raise _sqlite_error(_error(errno.EIO))
        if drive.room < 0:
            raise _sqlite_error(_error(errno.ENOSPC))


def _parent(path):
    return path.rpartition("/")[0] or "/"


def _error(number, *path):
    return OSError(number, os.strerror(number), *path)


def _sqlite_error(cause, code=None):
    error = sqlite3.OperationalError(cause.strerror)
    full = cause.errno == errno.ENOSPC
    error.sqlite_errorcode = code or (sqlite3.SQLITE_FULL if full else sqlite3.SQLITE_IOERR)
    return error
