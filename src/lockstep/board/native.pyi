import select
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from lockstep.protocol.arena import Source
from lockstep.protocol.graph import Blob, Graph, Packed, Side
from lockstep.protocol.result import Receipt
from lockstep.protocol.work import Call, Span, Usage

_Block = tuple[dict[str, int], Blob]
"""After its label: its program, step, address, turn and pile."""

BOARD_BYTES_MAX: int

def pack(graph: Graph) -> Packed: ...
def board_of(blob: Blob) -> Board | None:
    """In the agent: whose arena has the blob's bytes."""

def bytes_of(blob: Blob) -> memoryview: ...

class Broken(Exception):
    """The board is broken. Only calls that cannot just do nothing raise it."""

class Board:
    source: Source
    address: int
    broken: bool
    """A worker died or was stopped while it held the lock. Nothing happens here any more."""
    fault: str
    """Why it is broken, if the same attempt would end in the same way."""
    is_arena_full: bool
    nbytes: int
    used: int
    peak: int
    refused: int
    """What the arena's use would have been with the last block that it refused, or 0."""
    """Bytes of the arena."""
    recalls: bool
    """As of the last `collect`: flow control may want some jobs back. See `Job.hold`."""
    def __init__(
        self, rows: int = 0, source: Source | None = None, clock: Callable[[], float] | None = None
    ) -> None:
        """It takes over both files. Without them it has no arena, serves one process, and may have
        a `clock` of its own."""

    def limit(self, nbytes: int) -> None:
        """A task that would take the arena's use above this gets a `MemoryError`."""

    def announce_arrivals(self, arrivals: select.epoll) -> None:
        """Its receivers then sleep until an idle worker finds their socket in this set."""

    def collect(self) -> tuple[list[Job], list[str], list[Any]] | None:
        """Ready tasks that are not short, nodes to which a link must be opened, and the owners of
        the postings that have ended."""

    def steer(self, terms: list[Any], lending: bool, brief_s: float) -> None:
        """Sets each program's `core_table.Terms`. With `lending`, a row takes the tasks of both:
        first one below `brief_s`, and else one of the program furthest below its share."""

    def unlink(self, node: str, whole: bool) -> None:
        """The link to a node has ended. Unless it was `whole`, what waits for it is dropped."""

    def take(self, node: str) -> list[_Block]:
        """What a `Sender` would send. This and `deliver` are for boards without an arena."""

    def deliver(self, blocks: list[_Block], node: str, transit_s: float) -> bool:
        """Returns whether to nudge the agent."""

    def seal(self, side: Side, step: int) -> None:
        """No more graphs will come, so a block of this step now goes with its last reader."""

    def close_through(self, side: Side, step: int) -> None:
        """Drops what the graphs of these steps gave each other, and what still comes for them."""

    def in_flight(self) -> int:
        """Blocks of open steps that were sent to other nodes, less those received."""

    def economise(self, strictly: bool = False) -> None:
        """Holds piles back sooner, since what a pile has taken cannot go to one that needs it.

        If `strictly`, a pile is sure only of what `widen` has given to that very pile.
        """

    def held(self) -> int:
        """0 unless flow control holds something back. A stall likelier waits for a higher one."""

    def held_givers(self) -> list[int]:
        """The partitions that are held back for their readers. Call `waits` first."""

    def widen(self, held: int, only: Sequence[int] = ()) -> None:
        """Gives more memory, also in later steps, to what is held back in this way.

        With `only`, not to the piles that are known to be of other partitions.
        """

    def make_room(self, blobs: Iterable[Blob]) -> bool:
        """Sets each one's offset and hold to fresh bytes. False if the board is broken."""

    def adopt(self, blobs: Iterable[Blob]) -> None:
        """Moves here those that lie in another board's arena."""

    def seat(self, row: int) -> int:
        """The address of a row's `WorkerHandle`."""

    def idle_s(self, rows: Iterable[int]) -> float:
        """For how long workers have held these rows without a task."""

    def running(self, row: int) -> tuple[int, int, int, int, str] | None:
        """Of the short task on a row: its program, step and partition, a number that changes
        with each task there, and its name."""

    def relieve(self, row: int, serial: int) -> Job | None:
        """Takes charge of the short task that `running` gave with this number, if it still runs.

        Its worker goes on with it, and then replies with its outputs as if the agent had sent it.
        """

    def claim(self, row: int, blobs: list[Blob]) -> bool:
        """After a row's task: holds its outputs, and frees whatever else it took. False if an
        output lies in memory that the task did not take."""

    def unseat(self, row: int) -> Job | None:
        """For a worker that has returned or died. Gives the task that it left unfinished."""

    def trim(self) -> None:
        """Returns the arena's free pages to the system. Many go in the background."""

class Job:
    """A ready task in the agent's hands."""

    part: Any
    """Its posting's owner."""
    name: str
    kind: str
    """The name under which its cost is predicted."""
    order: int
    outputs: int
    wide: bool
    builtin: bool
    is_bundled: bool
    input_bytes: int
    def call(self) -> Call: ...
    def hold(self) -> bool:
        """Whether flow control has taken it back. The task then becomes ready again later."""

    def finish(self, outputs: list[Blob]) -> None: ...

class PostedGraph:
    """One partition's graph. Its tasks of one name share a predicted cost."""

    def __init__(
        self,
        board: Board,
        owner: object,
        graph: Packed,
        where: tuple[Side, int, int],
        tail: int,
        routes: list[tuple[bool, list[str]]],
        piece: Mapping[str, Blob],
    ) -> None:
        """`where` is the program, step and partition, and `tail` is added to each task's order.
        For each of the graph's targets, `routes` says whether some of that group is on this node,
        and which nodes have the rest."""

    def post(self, words: int) -> tuple[int, bool]:
        """Posts about that many more words. Returns how many, and whether they were the last."""

    def conclude(self, blobs: dict[int, Blob]) -> None:
        """Fills slots late. The posting ends only after its last task, one call for the carried
        slots, and one for each given block that the piece lacked."""

    def predict(self, name: str, predicted_s: float, short: bool, shippable_bytes: int) -> None: ...
    def await_next(self, name: str) -> None:
        """The next ready task of this name goes to the agent. Call it before `post`."""

    def harvest(self) -> list[tuple[str, int, int, tuple[float, float, float]]]:
        """What workers have run by themselves since the last call: the name, how many, the bytes
        that the last one wrote, and their summed `Usage`."""

    def awaited(self) -> list[tuple[str, float]]:
        """By name: the idle core-seconds that its tasks have explained since the last call."""

    def blocked(self) -> tuple[str, str, int] | None:
        """The first task that waits for another partition, the block's label, and its source."""

    def waits(self) -> tuple[list[int], list[int]]:
        """From which partitions a block would ready a task, and whose piled blocks are unread."""

    def close(self) -> dict[int, Blob] | None:
        """Once it has ended: its kept blocks and its result, by slot."""

class Queue:
    """One program's short ready tasks. The attributes are as the last call found them."""

    count: int
    shippable: int
    idle: int
    """Rows whose worker waits here for a task."""
    ready_s: float
    priority: tuple[int, int]
    """Of the first task: its step and order."""
    predicted_s: float
    def __init__(self, board: Board, side: Side) -> None: ...
    def look(self) -> None: ...
    def take(self, urgent: bool) -> Job | None: ...
    def seat(self, row: int) -> int:
        """Puts the first task on a row, and gives the address of that row's `WorkerHandle`."""

    def arrivals(self) -> list[int]:
        """Rows that have come over from the other program since the last call."""

class Stopwatch:
    """Times a board's rows. Each call gives the core-seconds since the last such call."""

    def __init__(self, board: Board) -> None: ...
    def watch(self, cores: int, queued: int, side: Side | None) -> float:
        """From now on the run has `cores` for short tasks, and `queued` others wait in the agent.
        Whatever makes a task of `side` ready, or ends a graph of it, explains the idle time before.

        Returns the time that went unused though a task was ready.
        """

    def explain(self) -> float:
        """The idle time that no task or block has explained."""

    def times(self) -> dict[str, list[float]]:
        """Of short tasks, by program: `busy_s`, and its parts `off_cpu_s`, `blocked_s` and
        `overhead_s`."""

    def senders(self) -> list[tuple[str, list[float], float]]:
        """The idle time that each node's blocks have explained: until they were made, by program,
        and while they were on their way."""

class Attachment:
    """Keeps a board mapped in a worker."""

    def __init__(self, source: Source, address: int) -> None: ...

class WorkerHandle:
    """A worker's place on a board."""

    idle: bool
    """It has no task yet, and `next` would wait a moment for one."""
    is_relieved: bool
    """`finish` has found that the agent is in charge of the task, and needs its outputs."""
    def __init__(self, address: int, spin_s: float = 0, arrivals: int = -1) -> None:
        """A worker with a core of its own stays awake for the first `spin_s` of a wait. It runs the
        links' threads on that core, and finds in `arrivals` which of them has something to read."""

    def next(self, wait: bool = True) -> Call | None:
        """The task to run, or None when the row goes back to the agent."""

    def allocate(self, sizes: list[int]) -> list[int]:
        """Offsets of fresh bytes in the arena. What the task does not return is freed after it."""

    def where(self) -> tuple[int, int, int, str] | None:
        """The running task's program, step, partition and name, until `Board.relieve`."""

    def finish(self, made: Outputs | list[Blob], usage: Usage) -> bool:
        """Returns whether to nudge the agent."""

class Outputs:
    """Where a task's outputs lie in the arena."""

    def blobs(self) -> list[Blob]: ...
    def blob(self, at: int) -> Blob: ...
    def set_digest(self, at: int, digest: bytes) -> None: ...

class Arrays:
    """A task's arrays from `lockstep.empty`. Only the large ones lie in the arena."""

    lent: bool
    """Something still refers to one."""
    def overrun(self) -> tuple[int, ...] | None:
        """The shape of one beside which the task has written."""

    def take_back(self) -> None:
        """Ends the task. Those that are still lent become private copies."""

    def forbid_writing(self) -> None: ...

class Values:
    """Reads and writes blocks. A subclass has the `decode`, `parse` and `encode` that it calls for
    what is not a plain array of a recent form."""

    inputs: Window
    arrays: Arrays
    seat: WorkerHandle | None
    """Of the running task."""
    copied_below: int
    """Arrays of fewer bytes do not lie in the arena."""
    def __init__(self, path: bytes, numpy_capsule: object) -> None: ...
    def read(self, blob: Blob) -> Any: ...
    def shared_array(self, sizes: tuple[int, ...], dtype: Any) -> Any:
        """An unfilled one of `arrays`, or None if it belongs elsewhere."""

    def write(self, values: Iterable[Any]) -> Outputs:
        """Arrays that lie in the task's own memory, or in its inputs, mostly stay there."""

class Caller:
    """Runs tasks. A subclass has the methods that it calls for a new call, or an error."""

    in_task: bool
    receipt: Receipt | None
    """If the last task has packed a result."""
    unfiled: tuple[list[Blob], Usage]
    """What came of the last task of `serve`, if its seat was relieved."""
    is_marking: bool
    """A task's end must call `await_marks`."""
    cores: int
    slept_s: float
    """The running task's `lockstep.sleep`."""
    marked_away_s: float  # What `suspended_s` was at the last mark.
    marked_at: float
    """When it began, or last marked its progress."""
    def __init__(self, heap: Values, timers: bool = False) -> None:
        """With `timers`, the agent serves the tasks' sleep."""

    def serve(self, seat: WorkerHandle, spans: list[Span] | None) -> bool:
        """Takes tasks from the board. True to nudge the agent, False to give the row back."""

    def call(self, seat: WorkerHandle, call: Call) -> tuple[Outputs, Usage]: ...

class TaskNotes:
    """Workers note each task that costs this much, and reads and writes so few bytes for that."""

    def __init__(self, board: Board, cost_min_s: float, bytes_a_second: float) -> None: ...
    @property
    def nbytes(self) -> int: ...
    def limit(self, nbytes: int) -> None: ...
    def consult_before(self, simulation_step: int, analysis_step: int) -> None:
        """In earlier steps, tasks of that cost go to the agent, however short they are."""

    def drop_through(self, simulation_step: int, analysis_step: int) -> None: ...
    def take(
        self,
    ) -> tuple[int, int, int, str, Call, list[Blob], tuple[float, float, float], int] | None:
        """The oldest: its side, step, partition, name, call, outputs, times and size."""

class Sender:
    """Several may serve one node."""

    backlogs: int
    """How often it has left a whole batch behind, with no other sender free to take it."""
    written: int
    confirmed: int
    """Of the blocks that it has `written`. It keeps the others."""
    stopped: bool
    def __init__(self, stream: Any, board: Board) -> None: ...
    def send(self, node: str, idle_s: float, bytes_max: int) -> int:
        """Writes the blocks for a node as they come, until none has come for `idle_s` or it has
        written `bytes_max`. Returns how many bytes it wrote."""

    def resume(self, stream: Any, node: str, received: int) -> None:
        """Takes a new stream, on which it will send again what the node has not `received`."""

    def stop(self) -> None:
        """For another thread: `send` returns after the batch that it is writing."""

    def finish(self) -> None:
        """Has the other end's `receive` return."""

    def close(self) -> None:
        """Drops the blocks that it has kept."""

class Receiver:
    received: int
    """How many blocks the link has brought, also on its earlier streams."""
    def __init__(self, stream: Any, board: Board) -> None: ...
    def receive(self, agent_fd: int, node: str, latency_s: float) -> None:
        """Puts a node's blocks on the board until that breaks or the link ends. A byte nudges the
        agent. `latency_s` is the least time that the network takes one way."""

class Window:
    """A process's view of an arena. A write to one that is not writable stays in that process."""

    lent: bool
    """Something still refers to one of its spans."""
    def __init__(self, path: bytes, writable: bool) -> None: ...
    def span(self, offset: int, nbytes: int) -> Any:
        """A buffer."""

    def fresh(self, offset: int, nbytes: int) -> Any:
        """A span that is about to be filled."""

    def take_back(self) -> bool:
        """Turns every span that is still lent into a private copy, at the same address. Returns
        whether a window that is not writable has been written to."""

GATE_BYTES: int

class Gates:
    """Each stands between a core and one run's worker for it. See gate.h."""

    count: int
    @property
    def address(self) -> int: ...
    def __init__(self, fd: int) -> None:
        """Maps a file that has `GATE_BYTES` for each row."""
    def offer(self, row: int) -> None:
        """For the agent: it has sent the worker a request."""
    def host(self, row: int, is_hosted: bool) -> None:
        """For the agent: the core goes to a host, or comes back."""
    def reset(self, row: int) -> None:
        """For the agent: the worker has died."""
    def take_move(self, row: int) -> bool:
        """For the agent: whether a rank has bound the worker to a CPU since the last call."""
    def suspended_s(self, row: int) -> float:
        """For how long the last request has been without its core."""
    def evict(self, row: int, process: int | None = None) -> bool:
        """Whether the worker still has a core that is a host's. If so, it is told to stop.

        The agent names its `process`, since a task can write to the gates.
        """
    def bar(self, is_barred: bool) -> bool:
        """For the agent: no further loans begin, or they may again. Returns whether one lasts."""
    def is_suspended(self, row: int) -> bool:
        """Whether the worker has a request, and neither its core nor a loan."""
    def has_company(self, row: int) -> bool:
        """Whether the worker cannot be suspended, since it has threads or child processes."""
    def have_refused(self) -> bool:
        """Whether any task has kept a core from its host."""
    def join(self, row: int) -> None:
        """Makes this process that row's worker. The next three are for it."""
    def enter(self) -> None:
        """Sleeps until there is a request and a core. From then on, it may be suspended."""
    def hold(self) -> None:
        """It is about to leave, and may no longer be suspended."""
    def leave(self) -> None:
        """The request is done."""

def suspended_s() -> float:
    """For how long this worker's present request has been without its core."""
