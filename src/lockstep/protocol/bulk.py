"""Between a vault and other vaults or clients. Bulk bytes follow their frame raw.

The vault speaks first, with `Welcome`. Then requests and their replies take turns.
"""

import operator
import re
from collections.abc import Iterable, Iterator, Mapping
from enum import IntEnum

import xxhash
from msgspec import Struct

from lockstep.errors import LockstepError
from lockstep.protocol.arena import aligned
from lockstep.protocol.deletions import Serial
from lockstep.protocol.graph import Blob, digest_of
from lockstep.protocol.record import Copy, Key, Kind, Phase

BULK_FORMAT = 1
CHUNK_BYTES = 1 << 20
BUNDLE_BYTES_MAX = 64 << 30
"""Zipped, and also unzipped."""

ECHO_BYTES_MAX = 2 << 20
ALIVE_EVERY_S = 1.0
TRACE_LOGS = ("trace", "waits")
LOGS = ("output", "costs", *TRACE_LOGS)
RUN_ID = re.compile(r"[a-z0-9-]{1,64}")

_NBYTES = operator.attrgetter("nbytes")

Chunk = bytes | bytearray | memoryview


class Damaged(LockstepError):
    """Bytes do not match their checksum, or end too soon."""


class Manifest(Struct, frozen=True, array_like=True):
    """Describes a copy. Its bytes are those of its blobs, in this order and without gaps."""

    key: Key
    blobs: dict[str, Blob]  # Their offsets are 0.

    @classmethod
    def of(cls, key: Key, blobs: Mapping[str, Blob]) -> "Manifest":
        return cls(key, {n: Blob(b.form, b.rows, 0, b.nbytes, b.digest) for n, b in blobs.items()})

    @property
    def nbytes(self) -> int:
        return sum(map(_NBYTES, self.blobs.values()))

    @property
    def copy(self) -> Copy:
        room = sum(aligned(blob.nbytes) for blob in self.blobs.values())
        return Copy(self.key, digest_of(self.key.step, self.key.partition, self.blobs), room)

    def checked(self, chunks: Iterable[Chunk]) -> Iterator[Chunk]:
        """Passes on every chunk, and then raises `Damaged` unless all blobs were right."""
        source, rest, good = iter(chunks), memoryview(b""), True
        for blob in self.blobs.values():
            state, left = xxhash.xxh3_128(), blob.nbytes
            while left:
                if not rest:
                    if (chunk := next(source, None)) is None:
                        raise Damaged(f"{describe(self.key)} is cut short")
                    yield chunk
                    rest = memoryview(chunk)
                part, rest = rest[:left], rest[left:]
                state.update(part)
                left -= len(part)
            good &= state.digest() == blob.digest or not (blob.nbytes or blob.digest)
        if not good:
            raise Damaged(f"{describe(self.key)} does not match its checksum")


def describe(key: Key) -> str:
    if key.kind is Kind.RESULT:
        return f"the result of step {key.step}"
    names = {Kind.CARRY: "the carried state", Kind.WRITTEN: "the written copy"}
    return f"{names.get(key.kind, 'the piece')} of step {key.step}, partition {key.partition}"


class Message(Struct, tag=True, frozen=True):
    pass


# Requests.


class Unchanged(Struct, frozen=True, array_like=True):
    """These blocks of a copy are not sent. The receiver has them in the copy `key`."""

    key: Key
    names: frozenset[str]


class Offer(Message, frozen=True):
    """Copies of one run and kind, from a node. Answered by `Verdicts` once they are fsynced.

    If `eager`, all their bytes follow at once. If not, `Wanted` first says which ones should.
    """

    generation: int
    manifests: list[Manifest]
    eager: bool
    serial: Serial | None = None  # Of the run, which the receiver may have forgotten.
    unchanged: dict[int, Unchanged] = {}  # By index into `manifests`.


class BeginCheckpoint(Message, frozen=True):
    """Lets the run's owner send manifests as long as a node's. Answered by `Wanted`."""

    run: str


class PutCopy(Message, frozen=True):
    """Part of a checkpoint. Goes on like an `Offer` that is not eager."""

    manifest: Manifest


class PutBundle(Message, frozen=True):
    """Answered by `Wanted`, and after the bytes by `Verdicts`."""

    run: str
    digest: bytes
    nbytes: int


class GetCopies(Message, frozen=True):
    """Answered by `Found` or `Lacking` for each key."""

    keys: list[Key]


class GetHeads(Message, frozen=True):
    """As `GetCopies`, but no bytes follow a `Found`."""

    keys: list[Key]


class Vouch(Message, frozen=True):
    """From a node, for keys of one run. Answered by `Vouched` for each."""

    keys: list[Key]


class GetResult(Message, frozen=True):
    run: str
    step: int


class Follow(Message, frozen=True):
    """Answered by `Found` for each step and `Alive` between them, until `Lacking` or `Refused`."""

    run: str
    step: int


class GetBundle(Message, frozen=True):
    run: str
    digest: bytes
    patient: bool = False  # For as long as the vault is fetching it too, it answers `Alive`.


class Echo(Message, frozen=True):
    """From a node, to time the link. So many bytes follow it, and its answer `Echoed`."""

    nbytes: int


class ReadLog(Message, frozen=True):
    run: str
    log: str
    offset: int


Request = (
    Offer
    | BeginCheckpoint
    | PutCopy
    | PutBundle
    | GetCopies
    | GetHeads
    | Vouch
    | GetResult
    | Follow
    | GetBundle
    | Echo
    | ReadLog
)


# Replies.


class Welcome(Message, frozen=True):
    node: str
    format: int = BULK_FORMAT


class Wanted(Message, frozen=True):
    each: list[bool]


class Vouched(Message, frozen=True):
    good: bool  # The vault is a home of that copy, and has just read it back.


class Verdict(IntEnum):
    STORED = 0  # Or not needed any more.
    FENCED = 1
    FULL = 2  # Offer it again later.
    CORRUPT = 3  # The bytes did not match the manifest.
    DISK_ERROR = 4


class Verdicts(Message, frozen=True):
    each: list[Verdict]
    writing_s: float = 0.0  # How long the sender had to wait for the disk.


class Found(Message, frozen=True):
    """The copy's bytes follow."""

    manifest: Manifest


class Bundle(Message, frozen=True):
    """The zip file follows."""

    nbytes: int


class Echoed(Message, frozen=True):
    pass


class Alive(Message, frozen=True):
    """What the vault's kept record says. It may be behind the leader's."""

    published: int
    phase: Phase


class LogPart(Message, frozen=True):
    offset: int  # Where `data` starts: later than asked for, if older lines are gone.
    data: bytes  # Empty at the end of the log.

    @property
    def end(self) -> int:
        return self.offset + len(self.data)


class Lacking(Message, frozen=True):
    reason: str
    is_unsure: bool = False  # Its disk gave an error, so it may well have a good copy.


class Refused(Message, frozen=True):
    reason: str


Reply = (
    Welcome
    | Wanted
    | Vouched
    | Verdicts
    | Found
    | Bundle
    | Echoed
    | Alive
    | LogPart
    | Lacking
    | Refused
)
