"""A step's published result, as keepers store it and clients read it."""

from collections.abc import Iterator
from contextlib import suppress

import msgspec
import xxhash
from msgspec import UNSET, Struct, UnsetType

from lockstep.errors import KEEP_SNAPSHOTS, RUN_ENDED, RUN_FAILED

RESULT_FORMAT = 3
WITHOUT_EXTENTS = 2
"""The format of a result that holds all its files itself."""
RESULT_BYTES_MAX = 512 << 20
UNKNOWN_HASH = b""
"""In a record's `pledged` and `replaced`: of a result that may have been seen, and is gone."""
_FAILURE_CHARS_MAX = 4000  # It goes into the ledger.


class Extent(Struct, frozen=True, array_like=True, gc=False):
    """Some bytes of a file. They lie in a block of a partition's written copy of the same step."""

    partition: int
    block: str
    offset: int
    nbytes: int
    digest: bytes  # xxh3-128.

    def __len__(self) -> int:
        return self.nbytes


class Result(Struct, frozen=True):
    step: int
    snapshot: bytes  # The digest of the snapshot that was analysed.
    previous: bytes  # The hash of the result before, or empty for step 0.
    line: bytes  # The step's line of results.jsonl, without the newline.
    files: dict[str, bytes]  # By path within the output folder.
    format: int = WITHOUT_EXTENTS
    joined: dict[str, list[bytes | Extent]] | UnsetType = UNSET  # The files that it only names.


class Receipt(Struct, frozen=True):
    """What the leader checks before it publishes a result."""

    step: int
    snapshot: bytes
    previous: bytes
    hash: bytes
    failure: str = ""  # With which the run stops there.
    ends: bool = False  # It asks for the run to end.
    keeps: bool = False  # It asks to keep the latest snapshots.
    has_written: bool = False  # Its step has written copies.


class Kept(Struct, frozen=True):
    """A result on a disk, or its seal, which the record there does not call published."""

    generation: int
    receipt: Receipt


class _Heading(Struct):
    """The small fields of a `Result`."""

    step: int
    snapshot: bytes
    previous: bytes
    line: bytes
    joined: msgspec.Raw = msgspec.Raw()


def receipt_of(packed: bytes | memoryview) -> Receipt:
    heading = msgspec.msgpack.decode(packed, type=_Heading)
    asked = failure_in(heading.line), asks_to_end(heading.line), asks_to_keep(heading.line)
    digests = heading.snapshot, heading.previous, hash_of(packed)
    return Receipt(heading.step, *digests, *asked, bool(len(heading.joined)))


def asks_to_keep(line: bytes) -> bool:
    return any(_flags(_value_in(line, KEEP_SNAPSHOTS)))


def asks_to_end(line: bytes) -> bool:
    return any(_flags(_value_in(line, RUN_ENDED)))


def failure_in(line: bytes) -> str:
    """The text with which a line of results fails its run, if it does."""
    flag = next(filter(None, _flags(_value_in(line, RUN_FAILED))), "")
    return flag[:_FAILURE_CHARS_MAX] if isinstance(flag, str) else f"a result has {RUN_FAILED} set"


def _flags(value: object) -> Iterator[object]:
    """An array, or what was gathered from all partitions, asks if any of its elements does."""
    if isinstance(value, list | dict):
        for each in value.values() if isinstance(value, dict) else value:
            yield from _flags(each)
    else:
        yield value


def _value_in(line: bytes, name: str) -> object:
    if name.encode() in line:  # That spares decoding the others.
        with suppress(msgspec.DecodeError):
            values = msgspec.json.decode(line, type=dict[str, msgspec.Raw])
            return msgspec.json.decode(values.get(name, b""))
    return None


def hash_of(packed: bytes | memoryview) -> bytes:
    return xxhash.xxh3_128_digest(packed)


def pack(result: Result) -> bytes:
    return msgspec.msgpack.encode(result)


def unpack(packed: bytes | memoryview) -> Result:
    return msgspec.msgpack.decode(packed, type=Result)
