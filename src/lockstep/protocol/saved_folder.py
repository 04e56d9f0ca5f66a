"""A gang's working folder, as its pieces have it: an index of names, and packs of chunks.

See journal/the-folder-is-part-of-the-step.md.
"""

from collections.abc import Iterator
from enum import IntEnum

import xxhash
from msgspec import Struct

CHUNK_BYTES = 1 << 18
DIGEST_BYTES = 16


class Kind(IntEnum):
    GONE = 0
    FOLDER = 1
    LINK = 2
    FILE = 3


class Maker(IntEnum):
    """Of a link or a folder. Each start may make again what an earlier start has made."""

    STEP = 0
    START = 1
    BOTH = 2  # A start has made it, and a step has changed it since.


class Life(IntEnum):
    """What steps have done to a file since it was made."""

    NEW = 0
    GROWN = 1  # They have only added to it.
    LENGTHENED = 2  # They have also rewritten it, each time longer.
    REWRITTEN = 3
    REGROWN = 4  # It has become longer since.


class Sharing(IntEnum):
    """Whose large files every node needs. It rises when a rank opens one that its node lacks."""

    NOBODY = 0
    FIRST = 1  # Those of partition 0.
    ALL = 2


class Entry(Struct, frozen=True, array_like=True, omit_defaults=True):
    kind: Kind = Kind.GONE
    digest: bytes = b""  # Of a file's bytes, or of a link's text.
    nbytes: int = 0
    mode: int = 0
    changed_ns: int = 0
    chunks: bytes = b""  # Their digests, joined.
    since: int = -1  # The first new step of the ranks that last changed it.
    step: int = -1  # In which they did.
    life: Life = Life.NEW
    is_shared: bool = False  # Several ranks open it.
    maker: Maker = Maker.STEP
    link: bytes = b""  # A link's text. For a file with hard links, the first of its names.
    is_to_input: bool = False  # The link leads to the program's own copy of what its text names.
    is_as_given: bool = False  # It has an input's bytes, with another mode or further names.
    born: int = -1  # The step that made this link or folder, whatever a link has said since.

    def rank(self) -> tuple[int, int, bytes, int, Kind, bytes]:
        """The higher counts. Of one launch's nodes, all may open what one writes."""
        contents = self.digest if self.nbytes else b""
        return self.since, self.nbytes, contents, self.step, self.kind, self.digest

    def is_like(self, other: "Entry") -> bool:
        ours = self.kind, self.digest, self.mode, self.link
        return ours == (other.kind, other.digest, other.mode, other.link)

    def digests(self) -> Iterator[bytes]:
        starts = range(0, len(self.chunks), DIGEST_BYTES)
        return (self.chunks[at : at + DIGEST_BYTES] for at in starts)


GONE, FOLDER = Entry(), Entry(Kind.FOLDER, b"folder")


class Pack(Struct, frozen=True, array_like=True):
    chunks: dict[bytes, int]  # Their sizes by their digests, in the order of their bytes.
    is_shelved: bool = False  # It is a file beside a local run's nodes, and no block of the piece.


class Index(Struct, array_like=True):
    """One partition's share. Of the entries that several have for a name, the highest counts."""

    entries: dict[bytes, Entry] = {}
    packs: dict[str, Pack] = {}
    marked: dict[bytes, Entry | None] = {}  # What later ranks find in place of those entries.
    sharing: Sharing = Sharing.NOBODY


class WholeFile(Struct, frozen=True, array_like=True):
    """As 0.10.0 has saved it. A name that begins with a null byte is of a link or a folder."""

    data: bytes | None  # None if it was removed.
    since: int = -1
    mode: int = 0
    changed_ns: int = 0


WholeFiles = dict[bytes, WholeFile]


def digest_of(data: bytes | memoryview) -> bytes:
    return xxhash.xxh3_128_digest(data)
