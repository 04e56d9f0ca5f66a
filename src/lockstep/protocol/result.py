"""A step's published result, as keepers store it and clients read it."""

import msgspec
import xxhash
from msgspec import Struct

RESULT_FORMAT = 1
RESULT_BYTES_MAX = 512 << 20
UNKNOWN_HASH = b""
"""In a record's `pledged` and `replaced`: of a result that may have been seen, and is gone."""


class Result(Struct, frozen=True):
    step: int
    snapshot: bytes  # The digest of the snapshot that was analysed.
    previous: bytes  # The hash of the result before, or empty for step 0.
    line: bytes  # The step's line of results.jsonl, without the newline.
    files: dict[str, bytes]  # By path within the output folder.
    format: int = RESULT_FORMAT


class Receipt(Struct, frozen=True):
    """What the leader checks before it publishes a result."""

    step: int
    snapshot: bytes
    previous: bytes
    hash: bytes


class Kept(Struct, frozen=True):
    """A result on a keeper's disk, which its record does not call published."""

    generation: int
    receipt: Receipt


class _Heading(Struct):
    """The small fields of a `Result`."""

    step: int
    snapshot: bytes
    previous: bytes


def receipt_of(packed: bytes | memoryview) -> Receipt:
    heading = msgspec.msgpack.decode(packed, type=_Heading)
    return Receipt(heading.step, heading.snapshot, heading.previous, hash_of(packed))


def hash_of(packed: bytes | memoryview) -> bytes:
    return xxhash.xxh3_128_digest(packed)


def pack(result: Result) -> bytes:
    return msgspec.msgpack.encode(result)


def unpack(packed: bytes | memoryview) -> Result:
    return msgspec.msgpack.decode(packed, type=Result)
