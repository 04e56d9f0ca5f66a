"""One partition's task graph for one step, as numbers and opaque bytes."""

from collections import Counter
from collections.abc import Mapping
from enum import IntEnum
from typing import Annotated

import xxhash
from msgspec import Meta, Struct

START = -1
"""The step that makes the initial state. It is never saved or analysed."""

UNLISTED = "lockstep unlisted: "
"""An empty block of this name and another's keeps that other out of `step.names`."""

HIDDEN = "lockstep gang: "
"""Blocks whose names begin so are the runtime's. No analysis or reader sees them."""

WRITTEN = "lockstep written: "
"""What an analysis keeps under names that begin so is its written copy, and is not carried.

That holds if the block of this very name is not None. Otherwise the result has the bytes.
"""

DIGEST_MODULUS = 1 << 128

RANK_SHIFT = 39
"""A node uses the bits of a task's order below this one to tell its partitions apart."""

_DEPTH_SHIFT, _DEPTH_MAX = 17, (1 << 16) - 1  # Bits that a node leaves free.


class Side(IntEnum):
    """The two programs of a run."""

    SIMULATION = 0
    ANALYSIS = 1

    def __str__(self) -> str:
        return self.name.lower()


class Hold(Struct, array_like=True):
    """Keeps a part of the arena from being reused. On the wire it is empty."""


class Blob(Struct, array_like=True, omit_defaults=True):
    """Where a block's bytes lie in a node's arena. Its hold can close a cycle with the board."""

    form: bytes  # How to read the bytes. Only workers understand it.
    rows: int  # An array's first dimension, or -1.
    offset: int
    nbytes: int
    digest: bytes = b""  # xxh3-128 of the bytes, for blocks that go to disk.
    hold: Hold | None = None  # The shell sets it, so the memory lives as long as the blob does.


FORM_NONE = b"n"
FORM_BYTES = b"b"
FORM_PICKLE = b"p"  # The sizes of the pickle and of its buffers follow in the form.
FORM_INTEGER, FORM_LITERAL = b"i", b"l"  # The value follows in the form. They are never stored.
NOTHING = Blob(FORM_NONE, -1, 0, 0)

COUNTER, DIGEST = "\0counter", "\0digest"
"""Blocks that a node gives a graph besides the piece: the step's number, and the piece's digest."""

REUSES_MAX = 63


class Task(Struct, array_like=True, gc=False, omit_defaults=True):
    """One call. Blocks are named by slot, a number within the graph."""

    name: str
    call: bytes  # The pickled function and constants.
    inputs: list[int]
    output: int  # The first of `outputs` consecutive slots.
    outputs: int
    rank: int  # How many rounds of communication come before it.
    after: list[int] = []  # Control-only dependences.
    urgent: bool = False  # Another partition waits for it.
    hashed: list[int] = []  # Which of its outputs go to disk. In a loop, of the last turn's.
    wide: bool = False
    builtin: bool = False  # The runtime's own: it is never shipped, and is not useful work.
    depth: int = 0  # How many tasks of its own partition lead up to it, one after another.
    sums: bool = False  # It adds up its inputs, in order, which the board may do in its place.
    is_bundled: bool = False  # It runs no code of a user's, so it may be suspended.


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


class Validity(Struct, array_like=True, gc=False):
    """For which later steps a partition would declare the same graph."""

    steps: Annotated[int, Meta(ge=0)]  # A bit for each of the next `REUSES_MAX`, the lowest first.
    values: list[str]  # Provided that these blocks of the piece are the same.
    sizes: list[str] = []  # And that these have the same `rows_at_most`.


def rows_at_most(rows: int) -> int:
    """The next power of two, so that a graph outlasts small changes."""
    return 1 << (rows - 1).bit_length() if rows > 0 else 0


class Graph(Struct, gc=False):
    slots: int = 0
    tasks: list[Task] = []
    views: list[View] = []
    imports: list[Imports] = []
    exports: list[Export] = []
    loops: list["Loop"] = []
    groups: list[list[int]] = []  # Lists of partitions.
    given: dict[str, int] = {}  # Blocks of the piece that the graph starts from.
    carried: dict[str, int] = {}  # Blocks that the previous step's analysis kept.
    kept: dict[str, int] = {}  # This step's piece, or the state that its analysis carries on.
    result: int | None = None  # On partition 0 of the analysis: the packed result.
    validity: Validity | None = None
    is_bundled: bool = False  # Lockstep's own function has declared it.

    @property
    def width(self) -> int:
        """The most tasks of one name that can run side by side."""
        alike = Counter((task.name, task.rank, task.depth) for task in self.tasks)
        return max([*alike.values(), *(loop.body.width for loop in self.loops)], default=0)


class Loop(Struct, gc=False):
    """A body that is declared once. Its slots are its own, and it uses the graph's groups."""

    times: int
    body: Graph
    initial: list[int]  # The graph's slots that fill the body's first slots in turn 0.
    ends: list[int]  # The body's slots that fill them in the next turn.
    finals: int  # The first of the graph's slots that these fill after the last turn.
    ranks: int  # What each turn adds to a task's rank.
    position: int  # How many of the graph's tasks were declared before it.


_Slot = Annotated[int, Meta(ge=0, lt=1 << 31)]


class Packed(Struct, gc=False):
    """A graph as a worker sends it. Only the board reads `words` and `text`."""

    words: bytes
    text: bytes
    slots: _Slot
    counts: dict[str, Annotated[int, Meta(gt=0)]]  # Of its tasks, by name.
    rounds: int
    targets: list[list[int]]  # The groups of partitions that it gives blocks to.
    given: dict[str, _Slot]
    carried: dict[str, _Slot]
    kept: dict[str, _Slot]
    result: _Slot | None
    validity: Validity | None = None
    width: Annotated[int, Meta(ge=0, lt=1 << 31)] = 0


def order_of(task: Task) -> int:
    """Within a step: what a neighbour awaits, then early rounds. Unfoldings go before any.

    Then tasks that use blocks up go before those that would make more.
    """
    shallowness = _DEPTH_MAX - min(task.depth, _DEPTH_MAX)
    urgency = 1 if task.urgent or task.builtin else 2
    return urgency << 61 | task.rank << RANK_SHIFT | shallowness << _DEPTH_SHIFT


def digest_of(step: int, partition: int, blobs: Mapping[str, Blob]) -> bytes:
    """Identifies one partition's named blocks of one step."""
    state = xxhash.xxh3_128(b"%d %d" % (step, partition))
    for name, blob in sorted(blobs.items()):
        if not name.startswith(HIDDEN):  # Timing decides in which steps a gang saves its state.
            state.update(b"|%a %a %d %a" % (name, blob.form, blob.rows, blob.digest))
    return state.digest()


def split_written(kept: Mapping[str, Blob]) -> tuple[dict[str, Blob], dict[str, Blob] | None]:
    """An analysis's carried state, and its written copy if the step has those."""
    carried = {name: blob for name, blob in kept.items() if not name.startswith(WRITTEN)}
    if kept.get(WRITTEN, NOTHING).form == FORM_NONE:
        return carried, None
    names = (name for name in kept if name not in carried and name != WRITTEN)
    return carried, {name.removeprefix(WRITTEN): kept[name] for name in names}


def add_digests(*digests: bytes) -> bytes:
    """Combines digests in a way that no order or grouping changes."""
    return (sum(int.from_bytes(each) for each in digests) % DIGEST_MODULUS).to_bytes(16)
