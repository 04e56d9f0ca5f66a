"""One partition's task graph for one step, as an agent sees it: numbers and opaque bytes."""

from collections.abc import Mapping
from enum import IntEnum

import xxhash
from msgspec import Struct

START = -1
"""The step that makes the initial state. It is never saved or analysed."""

DIGEST_MODULUS = 1 << 128


class Side(IntEnum):
    """The two programs of a run."""

    SIMULATION = 0
    ANALYSIS = 1

    def __str__(self) -> str:
        return self.name.lower()


class Hold(Struct, array_like=True):
    """Keeps a part of the arena from being reused. On the wire it is empty."""


class Blob(Struct, array_like=True, gc=False, omit_defaults=True):
    """Where a block's bytes lie in a node's arena."""

    form: bytes  # How to read the bytes. Only workers understand it.
    rows: int  # An array's first dimension, or -1.
    offset: int
    nbytes: int
    digest: bytes = b""  # xxh3-128 of the bytes, for blocks that go to disk.
    hold: Hold | None = None  # The shell sets it, so the memory lives as long as the blob does.


FORM_NONE = b"n"
FORM_BYTES = b"b"
FORM_NOT_AN_ARRAY = b"!"
NOTHING = Blob(FORM_NONE, -1, 0, 0)


class Task(Struct, array_like=True, gc=False, omit_defaults=True):
    """One call. Blocks are named by slot, a number within the graph."""

    name: str
    call: bytes  # The pickled function and constants.
    inputs: list[int]
    output: int  # The first of `outputs` consecutive slots.
    outputs: int
    rank: int  # How many rounds of communication come before it.
    turn: int = 0  # The iteration, inside `repeat`.
    after: list[int] = []  # Control-only dependences.
    urgent: bool = False  # Another partition waits for it.
    hashed: list[int] = []  # Which of its outputs go to disk.
    wide: bool = False
    builtin: bool = False  # The runtime's own: it is never shipped, and is not useful work.


class View(Struct, array_like=True, gc=False):
    slot: int
    parent: int
    index: int
    count: int


class Imports(Struct, array_like=True, gc=False):
    """Consecutive slots that other partitions fill."""

    slot: int
    address: int  # Each block has this one, plus the number of its source.
    sources: int  # An index into `Graph.groups`.
    label: str


class Export(Struct, array_like=True, gc=False):
    slot: int
    address: int
    targets: int  # An index into `Graph.groups`.


class Graph(Struct, gc=False):
    slots: int = 0
    tasks: list[Task] = []
    views: list[View] = []
    imports: list[Imports] = []
    exports: list[Export] = []
    groups: list[list[int]] = []  # Lists of partitions.
    given: dict[str, int] = {}  # Blocks of the piece that the graph starts from.
    carried: dict[str, int] = {}  # Blocks that the previous step's analysis kept.
    kept: dict[str, int] = {}  # This step's piece, or the state that its analysis carries on.
    result: int | None = None  # On partition 0 of the analysis: the packed result.


def digest_of(step: int, partition: int, blobs: Mapping[str, Blob]) -> bytes:
    """Identifies one partition's named blocks of one step."""
    state = xxhash.xxh3_128(b"%d %d" % (step, partition))
    for name, blob in sorted(blobs.items()):
        state.update(b"|%a %a %d %a" % (name, blob.form, blob.rows, blob.digest))
    return state.digest()


def add_digests(*digests: bytes) -> bytes:
    """Combines digests in a way that no order or grouping changes."""
    return (sum(int.from_bytes(each) for each in digests) % DIGEST_MODULUS).to_bytes(16)
