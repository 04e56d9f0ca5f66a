"""A file with some or all of a node's copies of one step, kind and generation.

See docs/internals/formats.md.

They all become obsolete together, and then the file is reused with a new salt. Entries are
checksummed with the salt, so nothing from an earlier use can pass for an entry.

One fsync commits any number of entries. The head's `sealed` offset trails behind it and tells
two kinds of bad entry apart: before it lies damage, after it a write that a crash cut short.
"""

import contextlib
import errno
import logging
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from lockstep import durable
from lockstep.file_system import File, FileSystem
from lockstep.protocol.arena import aligned
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk, Damaged, Manifest
from lockstep.protocol.record import Key
from lockstep.vault.store.interface import Unreadable
from lockstep.vault.util import threads
from lockstep.vault.util.files import DISK_FORMAT, check_format

HEAD_BYTES = 512
UNKNOWN = -1
"""In `Segment.damaged`: some copy is lost, and nothing says which."""

_MAGIC = b"LSSEGMNT"
_HEAD = struct.Struct("<8sHH")  # Magic, format, and the length of the packed `_Head`.
_ENTRY = struct.Struct("<?IQQ")  # Whole, manifest length, data length, manifest checksum.
_CHECKSUM_BYTES = 8
_ENTRY_BYTES = _ENTRY.size + _CHECKSUM_BYTES
_WRITEBACK_BYTES = 8 << 20
_SMALL_BYTES = 1 << 15
"""Smaller entries wait in memory, so that one write before the fsync takes them all."""

log = logging.getLogger(__name__)


class _Head(msgspec.Struct, array_like=True):
    key: Key | None = None  # With partition 0. None in a spare file.
    serial: int = 0  # Of two copies with one key, the later one counts.
    salt: int = 0
    sealed: int = HEAD_BYTES

    def pack(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        data = _HEAD.pack(_MAGIC, DISK_FORMAT, len(body)) + body
        data = data.ljust(HEAD_BYTES - _CHECKSUM_BYTES, b"\0")
        return data + xxhash.xxh3_64_digest(data)


class Entry(NamedTuple):
    manifest: Manifest
    packed: bytes  # The manifest as it lies on disk, just before the data.
    data_offset: int

    @property
    def fields(self) -> tuple[int, int, int]:
        return len(self.packed), self.manifest.nbytes, xxhash.xxh3_64_intdigest(self.packed)


def entry_bytes(packed: bytes, nbytes: int) -> int:
    """Aligned, so that an entry's head lies within one sector and is rewritten atomically."""
    return aligned(_ENTRY_BYTES + len(packed) + nbytes)


def create_spare(fs: FileSystem, path: Path) -> None:
    durable.replace_file(path, _Head().pack(), fs=fs)


def _joined(parts: dict[int, bytes]) -> list[tuple[int, bytearray]]:
    runs: list[tuple[int, bytearray]] = []
    for offset, data in sorted(parts.items()):
        if not runs or runs[-1][0] + len(runs[-1][1]) != offset:
            runs.append((offset, bytearray()))
        runs[-1][1].extend(data)
    return runs


class Segment:
    """Open only while pinned. One thread at a time may `grow` and `append`."""

    _file: File

    def __init__(self, fs: FileSystem, path: Path) -> None:
        self.path = path
        self.head = _Head()
        self.entries: dict[int, Entry] = {}  # By partition.
        self.damaged: set[int] = set()
        self.unread: dict[int, Entry] = {}  # Those of `damaged` for which the disk gave an error.
        self.error: OSError | None = None  # For which `recover` could not tell what it holds.
        self.appendable = False
        self.failed = 0  # The error number of an fsync. Later ones would prove nothing.
        self.pins = 0
        self.end = HEAD_BYTES
        self.capacity = fs.size(path)
        self._fs = fs
        self._lock = threads.lock()
        self._writing = threads.lock()  # The kernel's own lock on the file would spin.
        self._syncing = threads.lock()
        self._syncs_begun = 0
        self._syncs_done = 0
        self._synced_end = HEAD_BYTES
        self._unfinished: set[int] = set()
        self._staged: dict[int, bytes] = {}  # By offset. The next `sync` writes them first.

    def pin(self) -> None:
        with self._lock:
            if not self.pins:
                self._file = self._open()
            self.pins += 1

    def unpin(self) -> None:
        with self._lock:
            self.pins -= 1
            if not self.pins:
                self._file.close()

    def begin(self, key: Key, serial: int) -> None:
        """Starts a new use of the file. Its first commit makes that durable too."""
        self.head = _Head(key, serial, int.from_bytes(os.urandom(8)))
        self.stage(self.head.pack(), 0)
        self.appendable = True

    def blank(self) -> None:
        """Makes it a spare, and returns the space that its last use was far from needing."""
        self.write(_Head().pack(), 0)
        if self.capacity > 2 * self.end + CHUNK_BYTES:
            self._file.truncate(self.end)
            self.capacity = self.end

    def grow(self, capacity: int) -> None:
        try:
            with self._writing:
                self._file.allocate(self.capacity, capacity - self.capacity)
        except OSError:
            self._file.truncate(self.capacity)  # It may have taken all that there was.
            raise
        self.capacity = capacity

    def append(self, manifest: Manifest, packed: bytes) -> "SegmentSlot":
        """Stages the head at once, so that a scan can step over an entry that never ends."""
        slot = SegmentSlot(self, self.end, manifest, packed)
        head = slot.head(whole=False)
        with self._lock:
            self.pins += 1
            self._staged[slot.offset] = head
            self._unfinished.add(slot.offset)
            self.end += slot.nbytes
        return slot

    def stage(self, data: bytes, offset: int) -> None:
        with self._lock:
            self._staged[offset] = data

    def write(self, data: Chunk, offset: int) -> None:
        with self._writing:
            self._file.write_at(data, offset)

    def start_writeback(self, start: int, end: int) -> None:
        """Keeps the disk busy before the fsync. The advice leaves dirty pages in the cache."""
        self._file.uncache(start, end - start)

    def sync(self) -> None:
        """Shares the fsync with every thread that waits for one."""
        needed = self._syncs_begun + 1
        with self._syncing:
            if self.failed:
                raise OSError(self.failed, f"an fsync of {self.path} has failed")
            if self._syncs_done >= needed:
                return
            self._syncs_begun += 1
            with self._lock:
                end, staged, self._staged = self.end, self._staged, {}
            try:
                for offset, data in _joined(staged):
                    self.write(data, offset)
                self._file.sync(data_only=True)
            except OSError as error:
                self.failed, self.appendable = error.errno or errno.EIO, False
                raise
            self._syncs_done, self._synced_end = self._syncs_begun, end

    def finish(self, offset: int) -> None:
        """The entry is durable, or will never be whole."""
        with self._lock:
            self._unfinished.discard(offset)

    def seal(self) -> None:
        with self._lock:
            sealed = min([self._synced_end, *self._unfinished])
        with self._writing, contextlib.suppress(OSError):  # The old value stays true.
            if sealed > self.head.sealed and not self.failed:
                self.head.sealed = sealed
                self._file.write_at(self.head.pack(), 0)

    def chunks(self, entry: Entry) -> Iterator[Chunk]:
        """Raises `Damaged`, at the latest after the last chunk."""
        manifest = entry.manifest
        return manifest.checked(self.raw_chunks(manifest.key, entry.data_offset, manifest.nbytes))

    def raw_chunks(self, key: Key, offset: int, nbytes: int) -> Iterator[Chunk]:
        end = offset + nbytes
        while offset < end:
            try:
                chunk = self._file.read_at(min(CHUNK_BYTES, end - offset), offset)
            except OSError as error:
                raise Unreadable(key, error) from None
            if not chunk:
                return
            offset += len(chunk)
            yield chunk

    def entry_head(self, offset: int, *fields: int) -> bytes:
        data = _ENTRY.pack(*fields)
        return data + xxhash.xxh3_64_digest(data, seed=self.head.salt ^ offset)

    def mend_heads(self) -> None:
        """Rewrites the rotten heads that only a restart would read, from what memory knows."""
        with self._writing:
            heads = {0: self.head.pack()}
            for entry in list(self.entries.values()):
                offset = entry.data_offset - len(entry.packed) - _ENTRY_BYTES
                heads[offset] = self.entry_head(offset, True, *entry.fields) + entry.packed
            rotten = [at for at, data in heads.items() if self._has_rotted(data, at)]
            for offset in rotten:
                self._file.write_at(heads[offset], offset)
        if rotten:
            self.sync()

    def recover(self) -> None:
        """Reads a file from before this process. Nothing is appended to it again."""
        try:
            if self._read_head() and self.head.key is not None:
                self._read_entries()
                self.sync()
                self.seal()
        except OSError as error:
            self.error = error
            self.entries.clear()
            self.damaged.add(UNKNOWN)

    def _open(self) -> File:
        try:
            return self._fs.open(self.path, os.O_RDWR)
        except OSError as error:
            if error.errno != errno.EROFS:
                raise
        return self._fs.open(self.path)

    def _has_rotted(self, data: bytes, offset: int) -> bool:
        try:
            return self._file.read_at(len(data), offset) != data
        except OSError:  # A bad sector cannot be written in part. Its copies fail their own check.
            self.appendable = False
            return False

    def _read_head(self) -> bool:
        data = self._file.read_at(HEAD_BYTES, 0)
        if xxhash.xxh3_64_digest(data[:-_CHECKSUM_BYTES]) != data[-_CHECKSUM_BYTES:]:
            self.damaged.add(UNKNOWN)
            return False
        _, version, length = _HEAD.unpack_from(data)
        check_format(version, self.path)
        self.head = msgspec.msgpack.decode(data[_HEAD.size : _HEAD.size + length], type=_Head)
        return True

    def _read_entries(self) -> None:
        while True:
            offset = self.end
            data = self._file.read_at(_ENTRY_BYTES, offset)
            whole, length, nbytes, checksum = _ENTRY.unpack_from(data.ljust(_ENTRY_BYTES))
            if data != self.entry_head(offset, whole, length, nbytes, checksum):
                break
            self.end += aligned(_ENTRY_BYTES + length + nbytes)
            if not whole:
                continue
            sealed = offset < self.head.sealed
            entry = self._read_entry(offset + _ENTRY_BYTES, length, checksum)
            if entry and (sealed or self._is_intact(entry)):
                self.entries[entry.manifest.key.partition] = entry
            elif sealed:
                self.damaged.add(UNKNOWN)
            else:
                log.warning("dropped a copy in %s: it is cut short or damaged", self.path)
                self.write(self.entry_head(offset, False, length, nbytes, checksum), offset)
        if self.end < self.head.sealed:
            self.damaged.add(UNKNOWN)

    def _read_entry(self, offset: int, length: int, checksum: int) -> Entry | None:
        packed = self._file.read_at(length, offset)
        if xxhash.xxh3_64_intdigest(packed) != checksum:
            return None
        return Entry(msgspec.msgpack.decode(packed, type=Manifest), packed, offset + length)

    def _is_intact(self, entry: Entry) -> bool:
        try:
            for _ in self.chunks(entry):
                pass
        except Unreadable:
            return True  # That is no sign of a torn write. Every later read checks it.
        except Damaged:
            return False
        return True


class SegmentSlot:
    """An entry that is being written. It holds a pin."""

    def __init__(self, segment: Segment, offset: int, manifest: Manifest, packed: bytes) -> None:
        self.segment = segment
        self.offset = offset
        self.entry = Entry(manifest, packed, offset + _ENTRY_BYTES + len(packed))
        self._fields = self.entry.fields
        self.nbytes = entry_bytes(packed, self._fields[1])
        self._held = bytearray(packed)
        self.data_offset = self._written = self._flushed = self.entry.data_offset
        self._in_doubt = False

    def head(self, whole: bool) -> bytes:
        return self.segment.entry_head(self.offset, whole, *self._fields)

    def write(self, chunk: Chunk) -> None:
        if self.nbytes <= _SMALL_BYTES:
            self._held += chunk
            return
        self.segment.write(chunk, self._written)
        self._written += len(chunk)
        if self._written - self._flushed >= _WRITEBACK_BYTES:
            self.segment.start_writeback(self._flushed, self._written)
            self._flushed = self._written

    def mark_whole(self) -> None:
        self._in_doubt = True
        data = self.head(whole=True) + self._held
        if self.nbytes <= _SMALL_BYTES:
            data = data.ljust(self.nbytes, b"\0")
        self.segment.stage(data, self.offset)

    def mark_durable(self) -> None:
        self._in_doubt = False
        self.segment.finish(self.offset)

    def release(self) -> None:
        if self._in_doubt:
            # After a failed fsync the cache may hold what the disk does not, and fool a restart.
            with contextlib.suppress(OSError):
                self.segment.write(self.head(whole=False), self.offset)
        else:
            self.segment.finish(self.offset)
        self.segment.unpin()
