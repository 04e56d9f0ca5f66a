"""What the shell tells a node's core. With `effects`, this is all that passes between the two."""

from dataclasses import dataclass, field

from lockstep.node.core.effects import CarryHalos
from lockstep.protocol import control, vault, work
from lockstep.protocol.peer import PeerMessage
from lockstep.protocol.record import Member
from lockstep.protocol.uses import Amounts


@dataclass(slots=True)
class Tick:
    memory_bytes: int = 0  # In blocks.
    services_cpu_s: Amounts = ()  # Since the node started.
    private_bytes: dict[str, int] = field(default_factory=dict)  # By run: of its processes.
    oom_kills: int = 0
    traffic: float = 0.0  # In bytes a second, each way, on the machine's link.
    # By run and row: for how long its present request has been suspended.
    suspended_s: dict[tuple[str, int], float] = field(default_factory=dict)


@dataclass(slots=True)
class SpeedProbed:
    seconds: float  # As long as the probe was asked to last.
    share: float
    clock: float


@dataclass(slots=True)
class FromController:
    controller: str
    message: control.ToNode


@dataclass(slots=True)
class ControllerLost:
    controller: str


@dataclass(slots=True)
class FromPeer:
    node: str
    message: PeerMessage


@dataclass(slots=True)
class PeerReached:
    peer: Member
    round_trip_s: float = 0.0


@dataclass(slots=True)
class LinkBroken:
    peer: Member


@dataclass(slots=True)
class HaloLinkEnded:
    link: CarryHalos
    whole: bool  # It was closed for lack of use, and has lost nothing.


@dataclass(slots=True)
class VaultAnswered:
    request: vault.Request
    reply: vault.Reply


@dataclass(slots=True)
class FromVault:
    message: vault.Arrived | vault.DiskChanged


@dataclass(slots=True)
class ProgramLoaded:
    run: str
    program: work.Loaded = field(default_factory=work.Loaded)


@dataclass(slots=True)
class ProgramFailed:
    """Loading it raised an exception."""

    run: str
    error: str


@dataclass(slots=True)
class ProgramDied:
    run: str
    cause: str


@dataclass(slots=True)
class WorkerReplied:
    """It has finished what `Execute` gave it, and its row is free."""

    run: str
    row: int
    reply: work.Reply
    suspended_s: float = 0.0  # For so long, a host had its core.


@dataclass(slots=True)
class WorkerDied:
    run: str
    row: int
    cause: str | None  # None if its task is not to blame.


@dataclass(slots=True)
class TaskSuspended:
    """The answer to `SuspendTask`, unless the task ends first."""

    run: str
    row: int
    is_asleep: bool  # Or else it cannot be suspended, and runs on.


@dataclass(slots=True)
class TaskMarked:
    run: str
    row: int
    mark: work.Marked


@dataclass(slots=True)
class FromLauncher:
    run: str
    row: int
    message: work.Fenced | work.Unanswered | work.Straggling | work.Vacated


Event = (
    Tick
    | SpeedProbed
    | FromController
    | ControllerLost
    | FromPeer
    | PeerReached
    | LinkBroken
    | HaloLinkEnded
    | VaultAnswered
    | FromVault
    | ProgramLoaded
    | ProgramFailed
    | ProgramDied
    | WorkerReplied
    | WorkerDied
    | TaskSuspended
    | TaskMarked
    | FromLauncher
)
