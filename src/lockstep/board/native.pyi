from collections.abc import Hashable, Iterable, Mapping
from typing import Any, ClassVar

from lockstep.protocol.graph import Blob, Graph, Hold, Side, Task
from lockstep.protocol.work import Call, Usage

class Space:
    """A node's boards. The agent chooses the address, and its fork servers name the same one."""

    BYTES: ClassVar[int]
    fd: int
    address: int
    def __init__(self, fd: int, address: int = 0) -> None: ...

class Board:
    reachable: bool
    """False if its `Space` was full. One made without a `Space` is for use in one process."""
    broken: bool
    """A worker died or was stopped while it held the lock. Nothing happens here any more."""
    nbytes: int
    def __init__(self, rows: int = 0, space: Space | None = None, outbox_wait_s: float = 0) -> None:
        """Blocks for other nodes gather for `outbox_wait_s` before a busy worker says so."""

    def collect(self) -> tuple[list[Job], list[tuple[Any, int, Blob]], list[Any]] | None:
        """Ready tasks that are not short; each block that leaves, after its route and address;
        and the owners of the postings that have ended."""

    def lend(self, row: int, extent: Hold, start: int, nbytes: int, slab: bool) -> None:
        """Keeps an extent for as long as the row's worker or a block needs it."""

    def tidy(self) -> None:
        """Lets go of the extents that nothing needs any more. So does `collect`."""

    def unseat(self, row: int) -> Job | None:
        """For a worker that has returned or died. Gives the task that it left unfinished."""

class Job:
    """A ready task in the agent's hands."""

    part: Any
    """Its posting's owner."""
    task: Task
    order: int
    input_bytes: int
    def blobs(self) -> list[Blob]: ...
    def finish(self, outputs: list[Blob]) -> None: ...

class Mailbox:
    """The blocks that the graphs of one program's step pass to each other, by address."""

    def __init__(self, board: Board) -> None: ...
    def deliver(self, addresses: list[int], blobs: list[Blob]) -> None: ...
    def seal(self) -> None:
        """No more graphs will come, so a block now goes with its last reader."""

    def close(self) -> None: ...

class Posting:
    """One partition's graph. Its tasks of one name share a predicted cost."""

    def __init__(
        self,
        board: Board,
        owner: object,
        graph: Graph,
        names: Iterable[str],
        side: Side,
        step: int,
        partition: int,
    ) -> None: ...
    def post(
        self,
        mailbox: Mailbox,
        orders: list[int],
        routes: Mapping[int, tuple[bool, Hashable | None]],
        piece: Mapping[str, Blob],
    ) -> None:
        """Lets its tasks run, lowest order first. For each group that the graph exports to,
        `routes` says whether some of it is on this node, and the route to the rest."""

    def conclude(self, blobs: dict[int, Blob]) -> None:
        """Fills the carried slots. The posting ends only after this call, and its last task."""

    def predict(self, name: str, predicted_s: float, short: bool, shippable_bytes: int) -> None: ...
    def harvest(self) -> list[tuple[str, int, int, tuple[float, float, float]]]:
        """What workers have run by themselves since the last call: the name, how many, the bytes
        that the last one wrote, and their summed `Usage`."""

    def blocked(self) -> tuple[int, list[int]] | None:
        """The first task that waits, and for which of its `inputs + after`."""

    def close(self) -> dict[int, Blob] | None:
        """Once it has ended: its kept blocks and its result, by slot."""

class Queue:
    """One program's short ready tasks. The attributes are as the last call found them."""

    count: int
    shippable: int
    ready_s: float
    priority: tuple[int, int]
    """Of the first task: its step and order."""
    predicted_s: float
    def __init__(self, board: Board, side: Side) -> None: ...
    def look(self) -> None: ...
    def take(self, urgent: bool) -> Job | None: ...
    def seat(self, row: int) -> int:
        """Puts the first task on a row, and gives the address of that row's `Seat`."""

    def steer(
        self, keep: int, want: int, low: int, rivals: int, rival: tuple[int, int], linger_s: float
    ) -> None:
        """Between tasks, workers leave until `keep` are left. Below `want`, they tell the agent
        of spare tasks, and they tell it when fewer than `low` tasks are left. Up to `rivals` leave
        when the agent's own first task, with the priority `rival`, goes before theirs. One that
        finds no task waits `linger_s` for one."""

class Seat:
    """A worker's place at a queue."""

    idle: bool
    """It has no task yet, and `next` would wait a moment for one."""
    def __init__(self, address: int) -> None: ...
    def next(self, wait: bool = True) -> Call | None:
        """The task to run, or None when the row goes back to the agent."""

    def where(self) -> tuple[int, int, str]:
        """The running task's step, partition and name."""

    def finish(self, outputs: list[Blob], usage: Usage) -> bool:
        """Returns whether to nudge the agent."""
