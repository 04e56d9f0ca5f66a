"""Gangs: simulations whose partitions are long-lived ranks. See journal/gangs.md."""

import struct
from collections.abc import Iterable, Sequence
from typing import Annotated, TypeVar

import msgspec
import xxhash
from msgspec import Meta, Struct

from lockstep.errors import ProgramError
from lockstep.protocol.graph import FORM_LITERAL, Blob
from lockstep.protocol.graph import HIDDEN as HIDDEN

RANKS = "gang ranks"
"""The entry of a program's identity that marks it as a gang whose rank count is fixed."""

RANK_COUNT = "rank count"
"""Another: what `rank_count` has answered, where that is not simply the number of ranks."""

RANKS_MAX = 1 << 40

WRITTEN_VARIABLE = "LOCKSTEP_WRITTEN_FOLDER"
"""For the nodes of a local run: its `written/`."""
SHELF_VARIABLE = "LOCKSTEP_SHELF_FOLDER"
"""For the same: a folder on their disk for the packs of large files."""

WORKING_PREFIX = ".ranks-"
"""Begins the name of a launch's own folder, within a node's copy of the program."""

RANK_DOOR = b"R"
"""Begins a connection to a node's port that is meant for a rank. A `KNOCK` follows."""
KNOCK = struct.Struct("!32pI")
"""The launcher's name, and the rank."""

MPI_PORTS = (
    "MPI, which scripts and users' gangs may use, listens on ports of the kernel's choice. "
    "Open net.ipv4.ip_local_port_range between the hosts, or name an open range in the nodes' "
    "environment, as MPICH_PORT_RANGE=LOW:HIGH, or submit such runs with --nodes-max 1"
)

STATE = HIDDEN + "state "
TRAIL = HIDDEN + "trail 1"  # The number is its format.
IDLE = HIDDEN + "idle 1"
"""Marks the piece of a rank that was idle after the step."""
LEFT = HIDDEN + "left 1"
"""Marks that of a rank that left `main` after the step, with the steps that the run then had."""
UNFINISHED = HIDDEN + "unfinished 1"
"""Only in pieces of 0.9.1: the files that a rank fed through a pipe, each with its marker."""
FOLDER = STATE + HIDDEN + "folder "
"""Begins the names of the blocks that have the working folder."""
INDEX = FOLDER + "2"
"""In every piece of a gang that keeps files: a `saved_folder.Index`, or else a mark."""
PACK = FOLDER + "pack "
WHOLE_FILES = FOLDER + "1"
"""In place of the index, in pieces of 0.10.0 on a cluster."""
CHANGES = HIDDEN + "changes 1"
"""Beside an index: what the step has changed in those files."""

LACKS_FILES = 999
"""The `tries` of a gang that must start again with more of its files on each node."""

IN_DOUBT = 1 / 8
"""What a second without progress counts, for a rank that may yet go on by itself."""

Seconds = Annotated[float, Meta(ge=0, le=1e12)]
Piece = dict[str, Blob]
T = TypeVar("T")


class Trail(Struct, frozen=True, array_like=True):
    """How a rank got to a piece: from the state of `state_step`, by steps with this digest."""

    state_step: int
    digest: bytes = b""

    @classmethod
    def of(cls, step: int, piece: Piece) -> "Trail":
        if TRAIL not in piece:
            return cls(step)
        return _read_mark(piece[TRAIL], cls)

    def then(self, digest: bytes) -> "Trail":
        return Trail(self.state_step, xxhash.xxh3_128_digest(self.digest + digest))


def mark(value: object) -> Blob:
    """A block whose value lies in its form, where an agent can read it."""
    form = FORM_LITERAL + msgspec.msgpack.encode(value)
    return Blob(form, -1, 0, 0, xxhash.xxh3_128_digest(b""))


def _read_mark(blob: Blob, kind: type[T]) -> T:
    return msgspec.msgpack.decode(blob.form.removeprefix(FORM_LITERAL), type=kind)


def is_final(piece: Piece, steps: int) -> bool:
    """Whether its rank has left for good. Only more `steps` than it then had call it back."""
    return LEFT in piece and steps <= _read_mark(piece[LEFT], int)


def unfinished_in(pieces: Iterable[Piece]) -> set[tuple[bytes, bytes]]:
    marks = (piece[UNFINISHED] for piece in pieces if UNFINISHED in piece)
    return {each for blob in marks for each in _read_mark(blob, list[tuple[bytes, bytes]])}


def state_of(piece: Piece) -> Piece:
    """All that a rank saved in the last step with a state, by the rank's own names."""
    names = (n for n in piece if TRAIL not in piece or n.startswith((STATE, UNFINISHED)))
    return {name.removeprefix(STATE): piece[name] for name in names}


def as_before() -> Blob:
    """Stands for the block of the same name in the step before, which is then not copied."""
    return mark("as before")


def with_unchanged_files(piece: Piece, before: Piece) -> Piece:
    form = as_before().form
    names = (name for name, blob in piece.items() if name.startswith(FOLDER) and blob.form == form)
    return piece | {name: before[name] for name in names if name in before}


def with_earlier_state(blobs: Piece, digest: bytes, step: int, before: Piece) -> Piece:
    """The piece of a step without a state. Like any other, it is enough to go on from."""
    earlier = ((n, blob) for n, blob in state_of(before).items() if n not in (UNFINISHED, CHANGES))
    state = {STATE + n: blob for n, blob in earlier if not (STATE + n).startswith(FOLDER)}
    return state | blobs | {TRAIL: mark(Trail.of(step - 1, before).then(digest))}


def spares_among(nodes: int) -> int:
    """One core with two ranks halves a gang's speed, so a large one leaves some cores free."""
    return 1 + nodes // 64 if nodes >= 16 else 0


def with_spares(nodes: int) -> int:
    return max(each for each in range(nodes, 2 * nodes + 1) if each - spares_among(each) <= nodes)


def rings(ranks: int, rows: int) -> list[range]:
    """For each row of a turn: which of the node's ranks share it, by their places among those."""
    return [range(-(-row * ranks // rows), -(-(row + 1) * ranks // rows)) for row in range(rows)]


def roams(ranks: int, rows: int) -> bool:
    """Whether ranks that share a row move on to others, so that all get the same time."""
    return rows < ranks < 2 * rows


def dealt(pieces: Sequence[T], ranks: int) -> list[Sequence[T]]:
    """Which of a node's pieces each of its ranks restores and saves."""
    return [pieces[each.start : each.stop] for each in rings(len(pieces), ranks)]


class Launch(Struct, array_like=True):
    """What one node needs to start its ranks."""

    owners: bytes  # For each rank, the index of its node: see `layout.unpack_indices`.
    hosts: list[str]  # Each node's address.
    node: int
    first_step: int
    states: list[Piece]  # Of this node's partitions, in order.
    partitions: bytes  # Like `owners`, for each partition.
    ports: list[int] = []  # Each node's own.
    is_trial: bool = False
    is_lasting: bool = False  # Its ranks may have served the last launch, and may serve the next.
    first_new: int = 0  # The steps from `first_step` up to this one are replayed.


class Probed(Struct, frozen=True, array_like=True):
    """What came of a computation that all ranks make alike."""

    digest: bytes = b""
    library: str = ""  # The C library's version.
    cost_s: Seconds = 0.0


class RankReport(Struct, array_like=True):
    """What one rank has done in a turn."""

    pieces: dict[int, Piece] | None = None  # By partition. None unless it has ended a step.
    digest: bytes = b""  # Of the blocks that a replay must repeat.
    has_left: bool = False  # Its `main` has returned.
    cpu_s: Seconds = 0.0
    delay_s: Seconds = 0.0  # For which other processes had its core.
    is_idle: bool = False
    may_differ: bool = False
    row: int = 0  # Of the turn's rows, the one that it ran on.
    waited_s: Seconds = 0.0  # Of `cpu_s`: it spun, for other ranks.
    probed: Probed = Probed()
    unchecked: list[str] = []  # The names of the blocks that `digest` leaves out.


def joined(reports: Iterable[RankReport], partitions: Iterable[int]) -> dict[int, Piece]:
    """A node's pieces. In an elastic gang, any of its ranks may have added to each."""
    pieces: dict[int, Piece] = {each: {} for each in partitions}
    for partition, blobs in (its for each in reports for its in (each.pieces or {}).items()):
        if partition not in pieces:
            raise ProgramError(f"a rank has saved partition {partition}, which another node has")
        if twice := blobs.keys() & pieces[partition]:
            raise ProgramError(f"two ranks have saved {min(twice)!r} of partition {partition}")
        pieces[partition] |= blobs
    return pieces


def add_marks(
    pieces: dict[int, Piece], reports: Sequence[RankReport], step: int, steps: int
) -> None:
    """Notes what later steps depend on. A rank without a piece counts for all of its node's."""
    have_steps_run_out = step == steps - 1
    idle, left = {*pieces}, set() if have_steps_run_out else {*pieces}
    for report in reports:
        if not report.is_idle:
            idle.difference_update(report.pieces or pieces)
        if not report.has_left:
            left.difference_update(report.pieces or pieces)
    for partition in idle:
        pieces[partition][IDLE] = mark(True)
    for partition in left:
        pieces[partition][LEFT] = mark(steps)


class Figures(Struct, frozen=True, array_like=True):
    """What the nodes of a gang tell each other before each turn. All get the largest of each."""

    turn_s: Seconds = 0.0  # This and the next four are of the turn before.
    state_bytes: int = 0  # Of one node.
    ended: int = -1  # A rank that ended its step.
    left: int = -1  # A rank that left `main` instead.
    differs: int = -1  # A rank whose replay gave other digests.
    must_save: bool = False  # The next new step needs a state.
    needs_pause: bool = False  # The analysis has no core beside the ranks, or too few.
    is_shared: bool = False  # Another run has cores of the node.
    ticket: int = 0  # The turn's place among those of all gangs.
    has_work: bool = False  # Some rank is not idle.
    trial_has_work: bool = False  # The same of the trial's ranks.
    has_checked: bool = False  # Some rank has saved a value that a replay must repeat.
    goes_on: bool = False  # Some piece of the last step is not final.
    cores: int = 0  # The run's. This and the next two are added up instead, for their ratios.
    analysis_cores: float = 0.0  # Those that the analysis is granted, less what the waits give it.
    lending_cores: float = 0.0  # Those whose ranks wait, on average, if they lend meanwhile.

    def merged(self, other: "Figures") -> "Figures":
        largest = Figures(*map(max, msgspec.structs.astuple(self), msgspec.structs.astuple(other)))
        added = ("cores", "analysis_cores", "lending_cores")
        sums = {name: getattr(self, name) + getattr(other, name) for name in added}
        return msgspec.structs.replace(largest, **sums)
