"""What a step has changed in a gang's working folder, as its piece and its result have it.

See journal/the-folder-is-part-of-the-step.md.
"""

import struct
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

import msgspec
import xxhash
from msgspec import Struct

VALUE, SUFFIX = "working_folder", ".changes"
"""The name under which a result has its file of changes, and that file's ending."""

_HEAD = struct.Struct("<8sQ")
_MAGIC = b"LSCHANG1"
_NAME_BYTES_MAX = 255

Spans = tuple[tuple[int, int], ...]
"""Offsets and lengths."""


class Change(Struct, frozen=True, array_like=True, omit_defaults=True):
    """Gives a file its size and some of its bytes. The others stay."""

    name: bytes
    digest: bytes  # Of the whole file afterwards, or empty if the name is then no file.
    nbytes: int
    is_executable: bool
    spans: Spans
    link: bytes | None = None  # A link's text, or empty for a folder.
    source: bytes = b""  # It begins as a copy of what that name had before the step.

    @property
    def given_bytes(self) -> int:
        return sum(nbytes for _, nbytes in self.spans)

    @property
    def is_whole(self) -> bool:
        """Whether it needs nothing of earlier changes."""
        return self.given_bytes == self.nbytes


class Claim(NamedTuple):
    """What one node's ranks have made of a name since they started."""

    nbytes: int  # -1 if they have removed it.
    digest: bytes
    builds_on_earlier: bool  # It still has bytes that earlier ranks wrote.
    is_new: bool = False  # This step is the first in which they have changed it.


class Changes(Struct, frozen=True, array_like=True):
    """One partition's. A change without a claim gives way to any other of that name."""

    claims: dict[bytes, Claim]
    changes: list[Change]
    data: list[bytes]  # The bytes of all spans, in parts of which none belongs to two changes.


class Claims(Struct, frozen=True, array_like=True):
    """`Changes`, for a reader that needs no data, and only passes the claims on."""

    claims: msgspec.Raw
    changes: list[Change]


def head_of(changes: list[Change]) -> bytes:
    """Of a result's file. Each change's bytes follow."""
    packed = msgspec.msgpack.encode(changes)
    return _HEAD.pack(_MAGIC, len(packed)) + packed


def read(file: BinaryIO) -> Iterator[tuple[Change, int]]:
    """Each with the offset of its bytes."""
    head = file.read(_HEAD.size)
    if len(head) < _HEAD.size or not head.startswith(_MAGIC):
        raise ValueError("it is no file of changes that this release knows")
    at = _HEAD.size + _HEAD.unpack(head)[1]
    if at > file.seek(0, 2):
        raise ValueError("it is cut short")
    file.seek(_HEAD.size)
    for change in msgspec.msgpack.decode(file.read(at - _HEAD.size), type=list[Change]):
        yield change, at
        at += change.given_bytes


def with_suffix(name: bytes, suffix: str) -> bytes:
    """A checksum replaces the end of a name that would be too long."""
    folder, slash, last = name.rpartition(b"/")
    if len(last) > (room := _NAME_BYTES_MAX - len(suffix)):
        last = last[: room - 8].decode(errors="ignore").encode() + (
            xxhash.xxh32_hexdigest(last).encode()
        )
    return folder + slash + last + suffix.encode()
