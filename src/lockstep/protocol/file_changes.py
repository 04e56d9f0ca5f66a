"""What a step has changed in a gang's working folder, as its piece and its result have it.

See journal/working-folders-on-a-cluster.md.
"""

import stat
import struct
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import xxhash
from msgspec import Struct

VALUE, SUFFIX = "working_folder", ".changes"
"""The name under which a result has its file of changes, and that file's ending."""

_PAGE_BYTES = 4096
_HEAD = struct.Struct("<8sQ")
_MAGIC = b"LSCHANG1"


class SavedFile(Struct, frozen=True, array_like=True):
    data: bytes | None  # None if it was removed.
    since: int = -1  # The first new step of the ranks that last changed it.
    mode: int = 0
    changed_ns: int = 0

    def rank(self) -> tuple[int, int, bytes]:
        """The higher counts. Of one launch's nodes, all may open what one writes."""
        if self.data is None:
            return self.since, -1, b""
        return self.since, len(self.data), xxhash.xxh3_128_digest(self.data)


Files = dict[bytes, SavedFile]


class Change(Struct, frozen=True, array_like=True):
    """Gives a file its size and some of its bytes. The others stay."""

    name: bytes
    digest: bytes  # Of the whole file afterwards, or empty if it is removed.
    nbytes: int = 0
    is_executable: bool = False
    spans: tuple[tuple[int, int], ...] = ()  # Offsets and lengths.


class Claim(NamedTuple):
    """What one node's ranks have made of a file since they started."""

    nbytes: int  # -1 if they have removed it.
    digest: bytes
    builds_on_earlier: bool  # It still has bytes that earlier ranks wrote.


class Changes(Struct, frozen=True, array_like=True):
    """One node's, in a block of its first piece."""

    claims: dict[bytes, Claim]
    changes: list[Change]
    data: list[bytes]  # For each change, its spans joined.


def between(name: bytes, old: bytes, new: SavedFile) -> tuple[Change, bytes]:
    """With its bytes: whole pages of what both have, and then the rest."""
    if (data := new.data) is None:
        return Change(name, b""), b""
    common, spans = min(len(old), len(data)), list[tuple[int, int]]()
    for at in () if data.startswith(old) else range(0, common, _PAGE_BYTES):
        if old[at : (end := min(at + _PAGE_BYTES, common))] != data[at:end]:
            start = spans.pop()[0] if spans and sum(spans[-1]) == at else at
            spans.append((start, end - start))
    spans += [(common, len(data) - common)] * (len(data) > common)
    digest, is_executable = xxhash.xxh3_128_digest(data), bool(new.mode & stat.S_IXUSR)
    change = Change(name, digest, len(data), is_executable, (*spans,))
    return change, b"".join(data[at : at + nbytes] for at, nbytes in spans)


def head_of(changes: list[Change]) -> bytes:
    """Of a result's file. Each change's bytes follow."""
    packed = msgspec.msgpack.encode(changes)
    return _HEAD.pack(_MAGIC, len(packed)) + packed


def read(file: bytes) -> Iterator[tuple[Change, memoryview]]:
    if len(file) < _HEAD.size or not file.startswith(_MAGIC):
        raise ValueError("it is no file of changes that this release knows")
    at = _HEAD.size + _HEAD.unpack_from(file)[1]
    for change in msgspec.msgpack.decode(file[_HEAD.size : at], type=list[Change]):
        yield change, memoryview(file)[at : (at := at + sum(n for _, n in change.spans))]


def apply(change: Change, data: memoryview, content: bytearray) -> None:
    del content[change.nbytes :]
    content.extend(bytes(change.nbytes - len(content)))
    for offset, nbytes in change.spans:
        content[offset : offset + nbytes], data = data[:nbytes], data[nbytes:]
