"""Between an agent and the processes that run user code."""

from typing import Annotated

from msgspec import Meta, Struct

from lockstep.protocol.arena import Source
from lockstep.protocol.gang import RANKS_MAX, Launch, RankReport, Seconds
from lockstep.protocol.graph import Blob, Packed, Side
from lockstep.protocol.result import Receipt

CRASHES_MAX = 4
"""The `tries` of a step whose rank has crashed, or has met an error of its machine."""
KILLS_MAX = 8
"""Those after a kill from outside, as for a task. A program's use of memory may have caused it."""
STARVED = "was killed as memory ran out"
"""The cause of a process's end. Each such try costs all runs on the node, so a task gets few."""
BREAKS_MAX = 1000
"""The `tries` of a gang that has lost a connection. Only the leader's limits end those."""

LEAVING_S = 30.0
"""When one rank has left its gang's `main`, the others may wait so long while none works."""
LEFT_ALONE = "rank {} has left main(), and other ranks have not"
LEFT_AT_ONCE = "the ranks have left main() without ending a step"


class Message(Struct, tag=True, array_like=True):
    pass


class Call(Message):
    call: bytes
    inputs: list[Blob]
    turn: int
    hashed: list[int]
    cpus: list[int] | None = None  # For a wide task: all the cores that it holds.
    seat: int = 0  # Where it gets memory.
    is_quiet: bool = False  # It has run before, and what it prints is in the log.
    is_canonical: bool = False  # For such a run. Its outputs then serve only to be compared.
    is_bundled: bool = False  # See `graph.Task`.


class Unfold(Message):
    side: Side
    step: int
    partition: int
    piece: dict[str, Blob]
    cores: int = 0  # Of the layout that computes the step.
    steering: str = ""  # See `steering.in_force`.


class Serve(Message):
    """Has the worker take short tasks from a board, until the board sends it away."""

    seat: int
    traced: bool


class Attach(Message):
    """The board and arena of the requests that follow. It has no reply."""

    source: Source
    address: int
    arrivals: int  # An inherited descriptor: see `Board.announce_arrivals`.


class Turn(Message):
    """Lets a launcher's ranks run until each is at the beginning of a step again."""

    launcher: str
    step: int
    wants_state: bool
    is_replay: bool
    launch: Launch | None  # In its first turn, which ends where `step` begins.
    cpus: list[int] = []  # Of its rows.
    seats: list[int] = []  # Where the ranks on each row get memory.
    is_pinned: bool = False
    all_are_idle: bool = False
    is_retry: bool = True
    is_probed: bool = False
    is_last: bool = False  # Of the run, which a result may have ended early.
    gates: list[int] = []  # For each row, its core, if the ranks lend those while they wait.
    # A malleable turn lists all cores above. It begins on these, and never loses the first.
    present: list[int] | None = None
    heir_of: str = ""  # With a launch: an abandoned launcher, which takes this name if it lives.


class Offer(Message):
    """A malleable turn has got this core. It answers with `Vacated` if it has no use for it."""

    core: int


class Recall(Message):
    """Asks a malleable turn for a core."""

    core: int


class Vacated(Message):
    """From a malleable turn: no rank is awake on this core any more."""

    core: int


class Fenced(Message):
    """From a launcher, its ranks' part of a fence. To one, the parts of all nodes."""

    data: bytes
    topic: str = ""  # Makes it a notice, which waits for nobody. Each topic is passed on once.


class Unanswered(Message):
    """What an agent finds out for a launcher: these of its gang's nodes acknowledge nothing."""

    nodes: list[int]


class Straggling(Message):
    """From a launcher: since its last look, some ranks have neither waited for others nor ended."""

    rank: int  # The first of them.
    stuck_s: Seconds  # For so long, none of them has shown progress.
    computing: Annotated[float, Meta(ge=0, le=1)]  # Those that use a core, as a share of the gang.


class Dismiss(Message):
    """Has a launcher kill its ranks, and end."""


class Abandon(Message):
    """A lasting gang's launch is over. Its turn, if any, ends at once, or else the launcher."""


Work = Call | Unfold | Serve
ToWorker = Work | Attach
ToLauncher = Attach | Turn | Fenced | Offer | Recall | Dismiss | Abandon


class Usage(Struct, array_like=True, gc=False):
    wall_s: Seconds  # For which the task held its core.
    cost_s: Seconds  # What `wall_s` would be on a core that nothing else takes time from.
    useful_s: Seconds  # CPU time inside the user's function, and its `lockstep.sleep`.
    owed_s: Seconds = 0.0  # Sleep that a virtual core has yet to serve.
    blocked_s: Seconds = 0.0  # Of `cost_s`: the task waited for something of its own, like a file.


class Called(Message):
    outputs: list[Blob]
    usage: Usage
    receipt: Receipt | None = None  # When the task packed a result.
    varies: bool = False  # For a quiet call: the task says that it may differ between machines.


class Unfolded(Message):
    graph: Packed


class Turned(Message):
    reports: list[RankReport]
    usage: Usage
    turn_s: Seconds
    may_replay: bool
    lent_s: Seconds = 0.0  # Of all ranks: they waited, and a task had the core.
    waits_s: Seconds = 0.0  # That, and the time for which they spun.
    may_lend: bool = True  # False once a task could not be suspended.
    spells: int = 0  # The number of those waits.


class Span(Struct, array_like=True, gc=False):
    side: int
    step: int
    partition: int
    name: str
    ended_at: float
    wall_s: float


class Served(Message):
    spans: list[Span]  # Only in a traced run.


class Raised(Message):
    error: str  # With the user's own traceback.
    out_of_memory: bool = False
    is_end: bool = False  # It is `errors.Ended`.
    tries: int = 1  # Of a gang: the run fails when this has happened so often in one step.
    may_be_local: bool = False  # The machine's disks, mounts or limits may be to blame.


class Marked(Message):
    fraction: Annotated[float, Meta(ge=0, le=1)]
    wall_s: Seconds  # Core-seconds since the task's start or its last mark.
    at: tuple[Side, int, int] | None  # The program, step and partition of a task from a board.


class Nudge(Message):
    """Something on the board is for the agent."""


Reply = Called | Unfolded | Served | Turned | Raised
FromWorker = Reply | Marked | Nudge | Fenced | Straggling | Vacated


class Fork(Message):
    """To the fork server, with the worker's socket attached."""

    worker: int
    cpu: int | None  # None on virtual cores.
    is_launcher: bool = False
    gates: int | None = None  # An inherited descriptor.
    row: int = 0  # Whose gate is the worker's.


class Loaded(Message):
    """From the fork server, once the program is imported and compiled."""

    ranks_max: Annotated[int, Meta(ge=0, le=RANKS_MAX)] = 0
    release: str = ""  # Of the code that is installed now, and so of what it has imported.
    is_malleable: bool = False
    is_lasting: bool = False
    bundled: list[Side] = []  # Lockstep's own functions declare these programs' tasks.


class Forked(Message):
    worker: int
    pid: int


class Exited(Message):
    worker: int
    code: int  # Negative for a signal.


FromServer = Loaded | Raised | Forked | Exited
