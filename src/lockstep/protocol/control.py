"""Between nodes and controllers. Each message is a whole state, so repeats do no harm."""

from collections import defaultdict
from collections.abc import Iterable
from enum import IntEnum

from msgspec import Struct

from lockstep.protocol.checkpoints import Outcome, SharedFolder
from lockstep.protocol.deletions import Deletions
from lockstep.protocol.graph import Side, add_digests
from lockstep.protocol.knots import Waits
from lockstep.protocol.layout import pack_indices
from lockstep.protocol.orders import OrderRegister
from lockstep.protocol.record import Copy, Key, Kind, Mark, Member, RunRecord, Term
from lockstep.protocol.result import Kept, Receipt
from lockstep.protocol.uses import Spent
from lockstep.protocol.work import Straggling

LONG_TASK_S = 2.0
_LATE_FACTOR = 4
REPORT_EVERY_S = 0.5
GRANT_VALID_S = 0.5
"""G: a node refuses a grant that comes later than this after the report that it answers."""


class Message(Struct, tag=True, frozen=True):
    pass


# From a node.


class Present(Message, frozen=True):
    """The first message on a link to any controller, and a standby's sign of life."""

    name: str
    version: str = ""


class Hello(Message, frozen=True):
    """Answers `Leading`."""

    member: Member
    version: str
    cores: int
    memory_bytes: int
    disk_bytes: int  # Free.
    marks: dict[str, Mark]  # Of every record on its disk.
    orders: OrderRegister = OrderRegister()  # So that a lost ledger undoes no order.
    deletions: Deletions = Deletions()  # And revives no run.
    rack: str = ""  # Empty unless the cluster names its racks.
    checkpoints: SharedFolder | None = None
    is_virtual: bool = False  # Its cores are.


class Outranked(Message, frozen=True):
    """Answers `Leading` from a term that the node knows to be over."""

    term: Term


class Recalled(Message, frozen=True):
    """A record that is ahead of the leader's, or belongs to another history."""

    record: RunRecord


class Gauge(Struct, frozen=True, array_like=True):
    """One program of one run on one node."""

    cost_s: float = 0.0  # Core-seconds that a step of this node's partitions takes now.
    position: float = 0.0  # Steps done, with the finished part of open ones.
    ready: int = 0
    running: int = 0
    wide: int = 0  # The tasks among both that can use a whole node.


class Counters(Struct, frozen=True, array_like=True):
    """Sums since the node began the generation."""

    busy_s: float = 0.0
    repeated_core_s: float = 0.0
    paused_s: float = 0.0
    tasks_shipped: int = 0
    bytes_moved: int = 0


class Meter(Struct, frozen=True, array_like=True):
    run: str
    generation: int
    loaded: bool
    simulated: int  # The last step that all its partitions have computed.
    gauges: tuple[Gauge, Gauge]  # By `Side`.
    counters: Counters
    in_flight: int  # Blocks sent less blocks received. In a stall, the sum over nodes is 0.
    stuck: str | None  # Set when it has nothing to do or save: what waits for what.
    revision: int  # Of the record that it acts on.
    processor: str = ""  # The type that computes for the run here.
    spent: Spent | None = None  # None without an attempt.
    held: int = 0  # While it is stuck: `Board.held`.
    waits: Waits | None = None  # While it is stuck, once a `Widen` has asked for it.
    inspected: list[int] = []  # The steps of each `Inspect` that has found its files good.
    compared: int = 0  # It was found to compute like its peers, after all steps before this.
    peak_bytes: int = 0  # The most that this attempt's blocks took, and its processes' own memory.
    unrepeatable: list[str] = []  # Those that it has found, and that its record lacks.
    suspicions: "list[Suspicion]" = []
    traffic: float = 0.0  # The bytes a second that its machine's link carries each way, for anyone.


class Search(Struct, frozen=True, array_like=True):
    """A vault lacks copies of a run, and has asked every source for them."""

    serial: int  # Of the run's homes. For pieces and carried state, of its plan.
    through: int  # The last step that it covered.
    failed: tuple[str, ...]  # These sources did not answer.
    in_vain: bool = True  # Or else it got them all, and more have come due since.
    unsure: tuple[str, ...] = ()  # These could not read their disks.

    @property
    def unanswered(self) -> tuple[str, ...]:
        """Only these sources may still have one of the copies."""
        return self.failed + self.unsure


class Lack(Struct, frozen=True, array_like=True):
    """How many of the copies that `replicas` assigns to a node are not on its disk."""

    attempt: int  # Of the record that it compared with.
    copies: int


class Disk(Struct, frozen=True):
    free_bytes: int = 0
    full: bool = False  # A write waits for space.
    write_busy: float = 0.0  # The share of recent time with a write or an fsync under way.
    send_busy: float = 0.0  # The same for sending copies, apart from the receiver's disk.
    archived: dict[str, int] = {}  # By run that it keeps: it has every result up to this step.
    unrecorded: tuple[str, ...] = ()  # Runs of which it has files, but no record.
    missing: dict[str, int] = {}  # By run that it keeps: a result that it sought in vain.
    # By run whose homes are filling: their serial, and up to which step it has its share.
    filled: dict[str, tuple[int, int]] = {}
    volume: str = ""  # The same for nodes that share a file system on one host.
    keeper_searches: dict[str, Search] = {}  # By run.
    home_searches: dict[str, Search] = {}
    holder_searches: dict[str, Search] = {}
    lacking: dict[str, Lack] = {}  # By run, if it lacks any or the run's copies are moving.
    catching_up: tuple[str, ...] = ()  # Runs whose results or kept pieces it has yet to check.
    without_program: tuple[str, ...] = ()  # Runs whose program it has asked others for in vain.
    checkpoints: dict[str, Outcome] = {}  # By run.
    handing_over: tuple[str, ...] = ()  # Runs whose homes have yet to vouch for some of its copies.
    without_room: dict[str, int] = {}  # By run whose repair waits for room: the bytes that it has.


class LongTask(Struct, frozen=True, array_like=True):
    """A task that has run for `LONG_TASK_S` or more, and has not ended."""

    run: str
    side: Side
    name: str
    step: int
    partition: int | None  # Not known of a task that was shipped here.
    age_s: float
    usual_s: float | None  # Not known of the first of its name.
    cores: int  # Held by all such tasks of its run on the node.

    @property
    def late(self) -> bool:
        return self.usual_s is not None and self.age_s > _LATE_FACTOR * self.usual_s

    def rank(self) -> tuple[bool, bool, float]:
        """The highest is the most worth naming."""
        return self.late, self.partition is not None, self.age_s


class Report(Message, frozen=True):
    nonce: int
    speed: float  # 1 for cores that give their tasks all their time.
    meters: list[Meter]
    disk: Disk
    memory_bytes: int = 0  # Held by blocks.
    grants_refused: int = 0
    disk_failing: bool = False  # It cannot write, or list its copies.
    long_tasks: list[LongTask] = []  # One for each run that has any.
    clock: float = 1.0  # The work in one second of its CPU time, against a reference CPU.
    is_leaving: bool = False  # It is to be stopped, once no run needs it.
    oom_kills: int = 0  # How many processes its machine's kernel has killed for lack of memory.
    round_trip_s: float = 0.0  # The least lately, on this link.


class Work(Struct, frozen=True, array_like=True):
    """A node's share of one step of one program, done and on two machines."""

    step: int
    digest: bytes  # The sum of its pieces' digests.
    useful_core_s: float
    age_s: float  # How long ago it was computed.
    partitions: list[int]
    costs_s: list[float]  # By partition, as on one of this node's cores at speed 1.
    nbytes: list[int]
    width: int = 0  # The sum of its graphs' widths.
    has_state: bool = True  # Or else a gang that goes on from this step must replay it.
    turn_s: float = 0.0  # For how long a gang's ranks were in the step.
    engaged_core_s: float = 0.0  # In which they had cores, and were not seen to wait for ranks.


class Progress(Message, frozen=True):
    """Everything that is done here and not yet in the record."""

    run: str
    generation: int
    stored: list[Work]
    analysed: list[Work]
    receipts: list[Receipt]
    unrecorded_s: float = 0.0  # For a new leader: the node's work since it last got a record.
    spent: Spent | None = None  # With the last step.
    awaits_homes: bool = False  # It has written copies, and the record has no homes for them.


class Holding(Struct, frozen=True, array_like=True, gc=False):
    """One node's copies of one step's pieces, or of its carried state."""

    kind: Kind
    step: int
    generation: int
    partitions: bytes  # Packed, in ascending order.
    digests: bytes  # Of each partition's copy, joined.
    total: bytes  # Their sum.

    @classmethod
    def of(cls, copies: Iterable[Copy]) -> list["Holding"]:
        groups = defaultdict[tuple[Kind, int, int], dict[int, bytes]](dict)
        for key, digest in sorted((copy.key, copy.digest) for copy in copies):
            groups[key.kind, key.step, key.generation][key.partition] = digest
        return [
            cls(*at, pack_indices(each), b"".join(each.values()), add_digests(*each.values()))
            for at, each in groups.items()
        ]

    def key(self, run: str, partition: int) -> Key:
        return Key(run, self.step, self.kind, partition, self.generation)


class Unread(Struct, frozen=True, array_like=True):
    """What a disk may well have, although it gave errors."""

    groups: tuple[Key, ...] = ()  # Each stands for all partitions, and has partition 0.
    may_be_any: bool = False  # Of the pieces and carried states.

    @classmethod
    def of(cls, groups: Iterable[Key | None]) -> "Unread":
        found = {*groups}
        return cls(tuple(sorted(each for each in found if each)), None in found)

    def __bool__(self) -> bool:
        return bool(self.groups) or self.may_be_any

    def covers(self, key: Key) -> bool:
        group = Key(key.run, key.step, key.kind, 0, key.generation)
        return group in self.groups or (self.may_be_any and not key.kind.has_homes)


class Inventory(Message, frozen=True):
    """Sent once the node durably refuses copies from older generations."""

    run: str
    generation: int
    copies: list[Holding]  # Each was read back and checked.
    damaged: bool  # It has found a bad copy, so the lack of a copy proves nothing.
    results: list[Kept] = []
    unreadable: bool = False  # It began with ruined files, which hold nothing that it confirmed.
    behind: bool = False  # It lacks the last published result.
    seals: list[Kept] = []
    unread: Unread = Unread()
    last_archived: int = -1  # If the run has remnants: the last step that its archives have.


class Fatal(Message, frozen=True):
    """The program failed. The steps before `step` are still published."""

    run: str
    generation: int
    step: int
    error: str
    is_end: bool = False  # No failure: the program says that it has only those steps.
    has_inputs: bool = False  # Which another node may have computed from a bad file.
    retry: str = ""  # If the machine may be to blame: what failed, in the same words on any other.
    needs_bytes: int = 0  # If it was refused memory: what its blocks would have taken.
    is_kill: bool = False  # Its process was killed, and has not crashed.
    lacks_room: bool = False  # Others have filled the disk. The node is `Broken` once it has room.


class Mishap(Message, frozen=True):
    """A task has lost its worker here, or does not end although it has elsewhere."""

    run: str
    generation: int
    lost_s: float
    hangs: bool
    why: str = ""  # For a gang: a clause about the node.
    step: int = 0  # If a rank has died: in which step, and how many tries that gets in all.
    tries: int = 0
    may_have_filled_disk: bool = False


class Straggler(Message, frozen=True):
    """Every second, while a gang may be waiting for some of this node's ranks."""

    run: str
    generation: int
    news: Straggling


class Disagreement(Message, frozen=True):
    """The same task on the same inputs has other outputs on these nodes, time after time."""

    run: str
    generation: int
    nodes: tuple[str, ...]
    task: str
    worked_from: int  # The first step that any of them has had a part in.
    outvoted: bool  # Otherwise they differ from each other, and no side has a majority.
    is_steady: bool  # They never agreed in between.
    agreed_before: int | None = None  # The least of their `Signature.agreed_before`, for a task.


class Suspicion(Struct, frozen=True, array_like=True):
    """A vote that is still going on. It holds `step` back, and its votes so far say `found`."""

    step: int
    found: Disagreement


class Thrift(IntEnum):
    """How much speed a run gives up for memory. It rises each time that blocks outgrow a node."""

    NONE = 0
    FEW_UNREAD = 1  # Flow control holds piles back sooner.
    STRICT = 2  # Also, one step runs at a time, and a pile gets room only in a stall of its own.


class Broken(Message, frozen=True):
    """Blocks or copies were lost: on the link to `peer`, or else on this node's disk."""

    run: str
    generation: int
    peer: str = ""
    cause: str = ""  # Set if neither is to blame: what happened to the node.
    thrift: Thrift = Thrift.NONE  # What the next attempt needs of all nodes.
    is_outside: bool = False  # The `cause` does not lie in the run.


class Recast(Message, frozen=True):
    """A program that had tasks in an earlier release loads as an elastic gang in this one."""

    run: str
    generation: int
    ranks_max: int


class Duplicated(Message, frozen=True):
    """Answers `Duplicate`. In a running run, a holder sends it as its restored pieces arrive."""

    run: str
    generation: int
    complete: bool
    through: int = -1  # The holder has all its pieces up to this step.
    unreachable: str = ""  # The node that a copy could not be sent to.
    number: int = 0  # Of the order.


class Reached(Message, frozen=True):
    """Answers `Probe`, once the link works."""

    peer: str
    round_trip_s: float = 0.0


class LinkTimed(Message, frozen=True):
    """Answers `TimeLink`."""

    number: int
    rate: float | None  # In bytes a second, unless the peer could not be reached.


class KeptOrders(Message, frozen=True):
    """Answers `KeepOrders`, once they are on disk."""

    epoch: int
    revision: int


AboutRun = (
    Progress | Inventory | Fatal | Mishap | Straggler | Disagreement | Broken | Duplicated | Recast
)
FromNode = (
    Present | Hello | Outranked | Recalled | Report | AboutRun | Reached | LinkTimed | KeptOrders
)


# From a controller.


class Leading(Message, frozen=True):
    term: Term
    version: str = ""  # So that a node that it will refuse can say why.


class Command(Message, frozen=True):
    """A node obeys only the highest epoch that it has seen."""

    epoch: int


class Share(Struct, frozen=True, array_like=True):
    run: str
    cores: tuple[int, int]  # By `Side`.
    is_urgent: bool = False  # A gang's next result must not wait for a further turn.


class Grant(Command, frozen=True):
    """The node's whole assignment, in answer to its one outstanding report."""

    nonce: int
    shares: list[Share]
    may_leave: bool = False


class Order(Command, frozen=True):
    """A committed record. `plan_serial` is set when its plan is left out as known."""

    record: RunRecord
    plan_serial: int | None = None


class Recall(Command, frozen=True):
    run: str


class Duplicate(Command, frozen=True):
    """A node is to send each of these copies to the node that is named with it."""

    run: str
    generation: int
    copies: list[tuple[Key, str]]
    number: int = 0  # Within the generation. A drain has only one order.


class Widen(Command, frozen=True):
    """The whole run stands still, so it waits for something that flow control holds back."""

    run: str
    generation: int
    held: int  # The highest that any of its nodes has reported. 0 only asks for their `Waits`.
    only: list[int] = []  # The partitions whose piles it waits for, if that is known.


class Economise(Command, frozen=True):
    """For the run's later attempts. The blocks that fill a node may be other nodes'."""

    run: str
    thrift: Thrift


class Inspect(Command, frozen=True):
    """The program has failed in this step, so the node is to check its files."""

    run: str
    generation: int
    step: int


class Probe(Command, frozen=True):
    peer: Member


class TimeLink(Command, frozen=True):
    number: int
    peer: Member
    enough: float  # The timing may stop at this rate.


class Revoked(Command, frozen=True):
    """For a node of another release, which gets no `KeepOrders`."""

    serials: list[str]


class KeepOrders(Command, frozen=True):
    """What the node's register of orders lacks of the ledger's."""

    revision: int
    news: OrderRegister


class Forget(Command, frozen=True):
    """The node removes these runs, and then their tombstones too."""

    deletions: Deletions


ToNode = (
    Leading
    | Grant
    | Order
    | Recall
    | Duplicate
    | Widen
    | Economise
    | Inspect
    | Probe
    | TimeLink
    | Revoked
    | KeepOrders
    | Forget
)
