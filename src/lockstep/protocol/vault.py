"""Between an agent and its vault: the process that owns the node's disk and bulk transfers.

Every request gets exactly one reply. Until then the agent keeps the request's blobs alive.
"""

from enum import StrEnum

from msgspec import Struct

from lockstep.protocol.arena import Source
from lockstep.protocol.control import Disk, Fatal, KeptOrders, Unread
from lockstep.protocol.deletions import Deletions
from lockstep.protocol.graph import Blob
from lockstep.protocol.orders import OrderRegister
from lockstep.protocol.record import Copy, Key, Member, RunRecord, Term
from lockstep.protocol.result import Kept


class Message(Struct, tag=True):
    pass


class KeepTerm(Message):
    """Done once the term is on disk."""

    term: Term


class KeepRecord(Message):
    """Fences older generations at once. Done when this record or a later one is on disk.

    Only then may the vault delete what the record makes obsolete, or serve what it publishes.
    """

    record: RunRecord
    same_plan: bool = False  # Only on the agent's socket: the record lacks the plan of the last.


class KeepSeal(Message):
    """Done once it is on disk. It stays until a record there says what became of the result."""

    run: str
    seal: Kept


class Write(Message):
    """Done once the copy is fsynced here, file and directory."""

    key: Key
    blobs: dict[str, Blob]


class Send(Message):
    """Done once `target` has checked and fsynced the copy. Without blobs, it comes from disk."""

    key: Key
    generation: int  # The sender's, for the target's fence. A restored key has an older one.
    target: Member
    blobs: dict[str, Blob] | None
    order: int | None = None  # The number of the leader's `Duplicate`, if no attempt sends it.


class Load(Message):
    """Reads a copy into the arena, and checks it."""

    copy: Copy
    offset: int = 0  # The shell allocates `copy.nbytes` and fills this in.
    generation: int = 0  # The one that asks.


class SurveyCopies(Message):
    """Lists a run's copies, each read back and checked, once its kept record is on disk.

    Every write that was accepted before has ended by then. A copy that is not listed
    is announced by an `Arrived` after the reply.
    """

    run: str
    generation: int


class Unpack(Message):
    """Gets the bundle from any member of the run's record that has it, and unzips it.

    Tries until it succeeds, or fails as fenced when the record no longer needs this bundle.
    """

    run: str
    bundle: bytes


class Verify(Message):
    """Done if the files of that unpacking still have the bytes that were unpacked."""

    run: str
    bundle: bytes
    unpacking: int


class Check(Message):
    """Done once a small write, and all that began before it, have reached the disk.

    A program that had a `failure` may be blameless, if the disk gives an error or has spoiled one
    of its files.
    """

    failure: Fatal | None = None
    may_await_room: bool = False  # The run has not filled the disk, so a full one excuses it too.


class TimeLink(Message):
    """Answered by `Rate`."""

    number: int  # The leader's.
    peer: Member
    enough: float  # It stops at this rate.


class Append(Message):
    """Adds lines to one of the run's logs, which have a bounded size. No fsync."""

    run: str
    log: str
    data: bytes


class Revoke(Message):
    """The serials of every revoked credential."""

    serials: list[str]


class KeepDeletions(Message):
    """Done once they are on disk. Soon nothing else is left of those runs, not even a record."""

    deletions: Deletions


class KeepOrders(Message):
    """Done once they are on disk."""

    orders: OrderRegister
    receipt: KeptOrders  # For the agent to send then.


Request = (
    KeepTerm
    | KeepOrders
    | KeepRecord
    | KeepSeal
    | KeepDeletions
    | Write
    | Send
    | Load
    | SurveyCopies
    | Unpack
    | Verify
    | Check
    | TimeLink
    | Append
    | Revoke
)


class Done(Message):
    pass


class Cause(StrEnum):
    FENCED = "fenced"  # A later generation or record made the request pointless.
    DAMAGED = "damaged"  # The copy on this disk is missing or bad, or the disk gave an error.
    ALTERED = "altered"  # A block in memory, or a program's file, has changed since it was made.
    UNREACHABLE = "unreachable"
    INVALID = "invalid"  # A bundle that no disk could unpack.
    FULL = "full"  # For a `Check` that may await room. It takes a while, so ask again at once.


def floor_bytes(total_bytes: int) -> int:
    """A disk with less room than this takes no pieces."""
    return min(256 << 20, total_bytes // 16)


class Failed(Message):
    cause: Cause
    detail: str = ""


class Read(Message):
    blobs: dict[str, Blob]


class Surveyed(Message):
    copies: list[Copy]
    damaged: bool
    results: list[Kept] = []
    unreadable: bool = False  # It has files that it could not read at its start.
    behind: bool = False  # It lacks the last published result.
    seals: list[Kept] = []
    unread: Unread = Unread()
    last_archived: int = -1


class Unpacked(Message):
    folder: str
    output_log: str  # Where the run's workers append what they print.
    unpacking: int = 0  # It changes whenever the files are made anew.


class Rate(Message):
    bytes_a_second: float


Reply = Done | Failed | Read | Surveyed | Unpacked | Rate


class Ask(Message):
    ticket: int
    request: Request
    arena: Source | None = None  # Where its blobs lie, or are to be read to.


class Answer(Message):
    ticket: int
    reply: Reply


class Opened(Message):
    """The vault's first message: what the disk remembers."""

    port: int
    term: Term
    records: list[RunRecord]
    disk: Disk
    revoked: list[str] = []
    deletions: Deletions = Deletions()  # None of `records` is among them.
    orders: OrderRegister = OrderRegister()


class Arrived(Message):
    """A piece or carried state from another node is on this disk, even if it was before."""

    copy: Copy


class DiskChanged(Message):
    """At most twice a second."""

    disk: Disk


FromVault = Opened | Answer | Arrived | DiskChanged
