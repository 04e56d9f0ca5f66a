"""What a step has changed in a gang's working folder, as its piece and its result have it.

See journal/working-folders-on-a-cluster.md.
"""

import struct
from collections.abc import Iterator

import msgspec
from msgspec import Struct

VALUE, SUFFIX = "working_folder", ".changes"
"""The name under which a result has its file of changes, and that file's ending."""

_HEAD = struct.Struct("<8sQ")
_MAGIC = b"LSCHANG1"


class Change(Struct, frozen=True, array_like=True):
    """Gives a file its size and some of its bytes. The others stay."""

    name: bytes
    digest: bytes  # Of the whole file afterwards, or empty if it is removed.
    nbytes: int = 0
    is_executable: bool = False
    spans: tuple[tuple[int, int], ...] = ()  # Offsets and lengths.


class Claim(Struct, frozen=True, array_like=True):
    """What one node's ranks have made of a file since they started."""

    nbytes: int  # -1 if they have removed it.
    digest: bytes
    builds_on_earlier: bool  # It still has bytes that earlier ranks wrote.


class Changes(Struct, frozen=True, array_like=True):
    """One node's, in a block of its first piece."""

    claims: dict[bytes, Claim]
    changes: list[Change]
    data: list[bytes]  # For each change, its spans joined.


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
