"""Between clients and the leader. Each request gets one reply; `Watch` keeps replying.

Results, programs, logs and checkpoints go between clients and vaults, never through the leader.
Every request can be repeated safely after a lost reply.
"""

from msgspec import Struct

from lockstep.protocol.doubts import Doubt
from lockstep.protocol.layout import Topology
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Member, RunRecord, RunSpec
from lockstep.protocol.steering import Change

WITH_SPARES = "+spares"
"""Ends the name of a `Hold` that includes the snapshots for which the next result may ask."""

DAY_S = 86_400
"""Days are numbered by Unix time."""

NO_TICKET = bytes(8)
"""An order's `ticket` is random, and the same in each repeat, so that none undoes a later order."""


class Message(Struct, tag=True, frozen=True):
    pass


class Origin(Struct, frozen=True):
    """The published step of a checkpoint. Its copies are uploaded with generation 0."""

    step: int
    digest: bytes  # Of its snapshot.
    chain: bytes  # The hash of its result.


class Submit(Message, frozen=True):
    """Creates the run, and names two keepers. Upload the bundle to both, then `Resume`."""

    run: str  # The client's choice: 1 to 64 of a-z, 0-9 and "-".
    spec: RunSpec
    origin: Origin | None = None
    is_new: bool = False  # The client has made up the id, and has sent no `Resume` for it.
    doubts: tuple[Doubt, ...] = ()  # About the steps that led to the origin, or to its inputs.


class Prepare(Message, frozen=True):
    """Makes sure that a stopped run has two live keepers, to upload a new bundle to."""

    run: str
    is_new: bool = False  # As in `Submit`.
    refusing: tuple[str, ...] = ()  # Keepers that have turned the upload down, as for lack of room.


class Resume(Message, frozen=True):
    """Queues a run. A new `spec` must keep the partitions and the identity."""

    run: str
    spec: RunSpec | None = None
    topology: Topology | None = None  # It comes with every program.
    first: bool = False  # It ends a submission, and so undoes no `Cancel` that came meanwhile.
    to_publish: bool = False  # The run pauses again once it has published what it has saved.
    replaces: tuple[bytes, Policy] | None = None  # The bundle and policy that `spec` is made from.
    ticket: bytes = NO_TICKET
    doubts: tuple[Doubt, ...] = ()  # About the inputs of its new program.
    undoes: int | None = None  # The version of a cancel. It is refused after any other stop.


class Pause(Message, frozen=True):
    """Stops the run once every step that may have begun is published: at most four more."""

    run: str
    ticket: bytes = NO_TICKET


class Cancel(Message, frozen=True):
    """Stops the run at once. What it saved is kept, so it can be resumed."""

    run: str
    to_change: bool = False  # A `Resume` with another spec follows. Both wait for silent nodes.
    ticket: bytes = NO_TICKET


class Steer(Message, frozen=True):
    """Changes the run's analysis from a step on. The client has checked it with the program."""

    run: str
    change: Change
    bundle: bytes  # That program.
    after: int  # How many changes the run had then.
    or_later: bool = False  # If that step may have begun, from the first that cannot have.


class Hold(Message, frozen=True):
    """Leaves the last saved step on the disks while the run goes on, until it is released."""

    run: str
    holding: bool = True
    by: str = ""  # It replaces or releases only the hold of this name.


class Delete(Message, frozen=True):
    run: str


class Inspect(Message, frozen=True):
    """The run's status with its whole plan, which says who holds each piece."""

    run: str
    to_change: bool = False  # A new spec is made from it, so it waits for silent nodes.


class Watch(Message, frozen=True):
    """A status now, on each change of phase, and a few times a second."""

    run: str
    seen: bool = False  # So if the leader does not know the run, its nodes have yet to tell.


class Survey(Message, frozen=True):
    """Asks for a `ClusterStatus`."""

    node: str = ""  # It is listed even if it was forgotten, as long as a run names it.
    days: tuple[int, int] | None = None  # The first and the last whose use of cores is wanted.


class Drain(Message, frozen=True):
    """For an administrator: moves all work off a node, or takes it back into service."""

    node: str
    draining: bool = True
    give_up: bool = False  # It is gone for good, with whatever only it holds.
    ticket: bytes = NO_TICKET
    after: int | None = None  # `ClusterStatus.orders_about_node`, from before it was first sent.


class Suspend(Message, frozen=True):
    """For an administrator who is about to stop the cluster: brings every run to rest."""


class Unlist(Message, frozen=True):
    """For an administrator: these nodes are gone for good, and are no longer listed."""

    nodes: list[str]


class Revoke(Message, frozen=True):
    """For an administrator."""

    serial: str
    others: list[str] = []  # More serials.


class Cap(Message, frozen=True):
    """For an administrator: a user's runs get at most so many cores together."""

    user: str
    cores: int  # 0 lifts it.


JobsOwn = Submit | Prepare | Resume | Cancel


class FromJob(Message, frozen=True):
    """A request of the batch job that the cluster belongs to, which its users may not make."""

    request: JobsOwn


Administration = Drain | Suspend | Unlist | Revoke | Cap
Request = (
    Submit
    | Prepare
    | Resume
    | Pause
    | Cancel
    | Steer
    | Hold
    | Delete
    | Inspect
    | Watch
    | Survey
    | Administration
)
Sent = Request | FromJob


class StepStats(Struct, frozen=True):
    step: int
    published_s: float  # Since the run was admitted.
    latency_s: float | None  # From computed on every node to published.
    simulation_core_s: float | None  # Both are unknown if the step was saved before a failover.
    analysis_core_s: float
    simulation_cores: int | None  # As granted, once the leader has heard from all nodes.
    analysis_cores: int | None
    lag: int  # Saved steps that were not published, just before this one was.
    spent: tuple[float, ...] = ()  # Core-seconds reported since the step before, by `uses.Use`.


class RunStatus(Message, frozen=True):
    record: RunRecord  # With current totals. Only `Inspect` includes the plan.
    simulated: int
    nodes: int
    cores: tuple[int, int]  # Granted, by `Side`.
    reason: str  # Why it is not faster, or what it waits for, in one line.
    stores: list[Member]  # The live nodes that may have its results, keepers first.
    steps: list[StepStats] = []  # For `Watch`: those since the last status, or the recent ones.
    unsettled: str = ""  # Why a stopped run's disks cannot be searched, if so.
    diagnosis: str = ""  # The last verdict on its speed, whatever it does now.
    incomplete: str = ""  # Why readers may have seen results beyond `record.published`, if so.
    lost: bool = False  # It has failed because some piece has no copy left.
    alone: bool = False  # Its last machine has every saved step, and waits only for a second one.
    unaware: list[str] = []  # They missed this stop, and could go on under a restored ledger.


class NodeStatus(Struct, frozen=True):
    member: Member  # Without an address, if it has been silent since before this leader.
    state: str  # "up", "silent", "cut off", "refused", "disk failing", "draining" or "drained".
    cores: int
    granted: tuple[int, int]  # By `Side`.
    busy: float  # The recent share of its cores that ran tasks.
    speed: float
    lag: float  # Steps between its own simulation and analysis.
    memory_bytes: int
    disk_free_bytes: int
    grants_refused: int
    runs: list[str]
    reason: str = ""  # While it is draining: which run still needs it, and why.
    at_risk: list[str] = []  # While it is silent: the runs and steps that giving it up may cost.
    forgotten: bool = False  # It is listed only because a run waits for it.
    aside: list[str] = []  # For each probation: from what, why, and when it is tried again.
    is_virtual: bool = False  # Its cores are.


class ClusterStatus(Message, frozen=True):
    leader: str
    epoch: int
    nodes: list[NodeStatus]
    runs: list[RunStatus]  # Oldest first, without deleted ones.
    revoked: list[str]
    absent_voters: list[str] = []  # No order can be confirmed for lack of these nodes.
    ledger: str = ""  # What is wrong with it, if anything.
    disputed: list[str] = []  # The nodes for which no drain or undo is known to be the last.
    orders_about_node: int = 0  # How many drains and undos `Survey.node` has had.
    caps: dict[str, int] = {}  # By user.
    core_s: dict[str, dict[int, float]] = {}  # By user and day, for `Survey.days`.


class Refused(Message, frozen=True):
    reason: str  # One sentence for the user.


class NotNow(Message, frozen=True):
    """This controller does not lead, or has only just begun to. Try the next one."""

    reason: str
    leads: bool = False  # It is the leader, and the request itself must wait.


Reply = RunStatus | ClusterStatus | Refused | NotNow
