"""What a node's core asks the shell to do."""

from dataclasses import dataclass

from lockstep.protocol.control import FromNode
from lockstep.protocol.graph import Side
from lockstep.protocol.peer import PeerMessage
from lockstep.protocol.record import Member, RunSpec
from lockstep.protocol.vault import Request, Unpacked
from lockstep.protocol.work import Abandon, Dismiss, Fenced, Offer, Recall, Turn, Work


@dataclass(slots=True)
class ToController:
    controller: str
    message: FromNode


@dataclass(slots=True)
class ToPeer:
    """Arrives once and in order, or else the shell reports that the peer cannot be reached."""

    peer: Member
    message: PeerMessage


@dataclass(slots=True)
class CarryHalos:
    """Sends the board's blocks for a peer from now on, until the shell says that the link ended."""

    run: str
    generation: int
    peer: Member


@dataclass(slots=True)
class ProbePeer:
    peer: Member


@dataclass(slots=True)
class ProbeSpeed:
    """Times a fixed piece of work on one core, for so long or else as briefly as it can."""

    seconds: float
    sleeping: bool  # The node's tasks only sleep.


@dataclass(slots=True)
class HangUp:
    peer: Member


@dataclass(slots=True)
class RedialControllers:
    pass


@dataclass(slots=True)
class AskVault:
    request: Request


@dataclass(slots=True)
class StartProgram:
    run: str
    spec: RunSpec
    files: Unpacked
    user: str


@dataclass(slots=True)
class StopProgram:
    """Kills the run's workers. Each task that they held is reported as crashed."""

    run: str


@dataclass(slots=True)
class SuspendProgram:
    """Stops all of the run's processes where they are, or lets them go on."""

    run: str
    suspended: bool


@dataclass(slots=True)
class SuspendTask:
    """Has the worker on a row sleep where it is, or go on."""

    run: str
    row: int
    suspended: bool


@dataclass(slots=True)
class EndTask:
    """Kills the worker on a row. Its task is reported as crashed, unless it has just ended."""

    run: str
    row: int


@dataclass(slots=True)
class SettleAgain:
    """Long work is done in slices, so that other events get their turn in between."""

    after_s: float = 0.0


@dataclass(slots=True)
class TellLauncher:
    """If it still lives. One that is dismissed in a turn is reported as crashed."""

    run: str
    launcher: str
    message: Fenced | Offer | Recall | Dismiss | Abandon


@dataclass(slots=True)
class Log:
    text: str


@dataclass(slots=True)
class Execute:
    """Gives a task to the program's worker on `rows[0]`."""

    rows: tuple[int, ...]
    run: str
    side: Side
    message: Work | Turn


Effect = (
    ToController
    | ToPeer
    | CarryHalos
    | ProbePeer
    | ProbeSpeed
    | HangUp
    | RedialControllers
    | AskVault
    | StartProgram
    | StopProgram
    | SuspendProgram
    | SuspendTask
    | EndTask
    | SettleAgain
    | TellLauncher
    | Log
    | Execute
)
