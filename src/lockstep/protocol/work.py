"""Between an agent and the processes that run user code."""

from msgspec import Struct

from lockstep.protocol.graph import Blob, Graph, Side
from lockstep.protocol.result import Receipt


class Message(Struct, tag=True, array_like=True):
    pass


class Call(Message):
    call: bytes
    inputs: list[Blob]
    turn: int
    hashed: list[int]
    cpus: list[int] | None = None  # For a wide task: all the cores that it holds.


class Unfold(Message):
    side: Side
    step: int
    partition: int
    piece: dict[str, Blob]


class Serve(Message):
    """Has the worker take short tasks from a board, until the board sends it away."""

    seat: int
    traced: bool


class Allocated(Message):
    offset: int
    refusal: str = ""


Work = Call | Unfold | Serve
ToWorker = Work | Allocated


class Usage(Struct, array_like=True, gc=False):
    wall_s: float  # For which the task held its core.
    cost_s: float  # What `wall_s` would be on a core that nothing else takes time from.
    useful_s: float  # CPU time inside the user's function, and its `lockstep.sleep`.
    owed_s: float = 0.0  # Sleep that a virtual core has yet to serve.


class Called(Message):
    outputs: list[Blob]
    usage: Usage
    receipt: Receipt | None = None  # When the task packed a result.


class Unfolded(Message):
    graph: Graph


class Span(Struct, array_like=True, gc=False):
    step: int
    partition: int
    name: str
    ended_at: float
    wall_s: float


class Served(Message):
    spans: list[Span]  # Only in a traced run.


class Raised(Message):
    error: str  # With the user's own traceback.


class Allocate(Message):
    """Asks for an extent. The agent keeps a worker's newest slab alive between tasks."""

    nbytes: int
    slab: bool


class Marked(Message):
    fraction: float
    wall_s: float  # Core-seconds since the task's start or its last mark.
    at: tuple[int, int] | None  # The step and partition of a task from a board.


class Nudge(Message):
    """Something on the board is for the agent."""


Reply = Called | Unfolded | Served | Raised
FromWorker = Reply | Allocate | Marked | Nudge


class Fork(Message):
    """To the fork server, with the worker's socket attached."""

    worker: int
    cpu: int | None  # None on virtual cores.


class Loaded(Message):
    """From the fork server, once the program is imported and compiled."""


class Forked(Message):
    worker: int
    pid: int


class Exited(Message):
    worker: int
    code: int  # Negative for a signal.


FromServer = Loaded | Raised | Forked | Exited
