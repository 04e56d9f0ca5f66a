"""One program's ready queue on one node, and the things that wait in it."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from lockstep.board import Board, Job, Queue
from lockstep.node.core.scheduling.costs import Predictor
from lockstep.node.core.scheduling.partition_graph import Part
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.peer import Repeat, Shipped
from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import Call, Serve, Turn, Unfold, Work

Tenant = tuple[str, Side]
"""One program of one run."""

Priority = tuple[int, int]
"""Oldest step first, and then by `graph.order_of`."""

_UNFOLD_S = 0.0005


def identity(blob: Blob) -> object:
    """Equal for two blobs of one block, for as long as either is held."""
    return blob.offset, blob.nbytes, blob.rows, blob.form, blob.digest


def sizes_of(blobs: Iterable[Blob]) -> dict[object, int]:
    return {identity(blob): blob.nbytes for blob in blobs}


def _is_done(side: Side, step: int, record: RunRecord) -> bool:
    return max(step, 0) <= (record.saved, record.published)[side]


class Item:
    """Something that needs a core."""

    __slots__ = (
        "crashes",
        "has_made_way",
        "is_beaten",
        "is_moot",
        "is_void",
        "lane",
        "name",
        "predicted_s",
        "priority",
        "ship_s",
        "step",
        "wide",
    )

    def __init__(
        self, lane: "ReadyQueue", name: str, predicted_s: float, priority: Priority
    ) -> None:
        self.lane = lane
        self.name = name
        self.predicted_s = predicted_s
        self.priority = priority
        self.step = priority[0]
        self.ship_s = math.inf  # What running it on another node would cost.
        self.wide = False
        self.crashes = 0
        self.has_made_way = False  # It was ended for an overdue result.
        self.is_beaten = False  # It still runs, and has ended elsewhere.
        self.is_moot = False  # It still runs, and nobody needs its outputs.
        self.is_void = False  # Lockstep has ended or frozen this run of it, so it must run again.

    @property
    def is_bundled(self) -> bool:
        """Whether it runs no code of a user's, and so may be suspended."""
        return False

    @property
    def may_be_guest(self) -> bool:
        return self.is_bundled and not self.wide

    def message(self) -> Work | Turn:
        raise NotImplementedError

    def is_obsolete(self, record: RunRecord) -> bool:
        return _is_done(self.lane.side, self.step, record)

    def crashed(self, to_blame: bool) -> None:
        self.crashes += to_blame


class Unfolding(Item):
    __slots__ = ("cores", "partition", "piece", "steering")

    def __init__(
        self,
        lane: "ReadyQueue",
        step: int,
        partition: int,
        piece: Mapping[str, Blob],
        cores: int = 0,
        steering: str = "",
    ) -> None:
        super().__init__(lane, "unfold", _UNFOLD_S, (step, partition))
        self.partition = partition
        self.piece = dict(piece)
        self.steering = steering
        self.cores = cores

    @property
    def is_bundled(self) -> bool:
        return self.lane.is_bundled and not self.steering  # That may bring a user's file.

    def message(self) -> Unfold:
        return Unfold(
            self.lane.side, self.step, self.partition, self.piece, self.cores, self.steering
        )


class OwnTask(Item):
    __slots__ = ("inputs", "is_sample", "job", "part", "taken_back")

    def __init__(self, lane: "ReadyQueue", job: Job) -> None:
        self.job = job
        self.part: Part = job.part
        predicted_s = lane.predictor.cost_s(job.kind, self.part.partition)
        super().__init__(lane, job.name, predicted_s, (self.part.flow.step, job.order))
        self.wide = job.wide
        self.taken_back = False  # Only at home can it fail its run.
        self.is_sample = False  # It is kept at home only to be compared.
        self.ship_s = self.price(job.input_bytes)
        self.inputs: Sequence[Blob] = ()  # Held for its worker, if another may end the task.
        if job.kind in self.part.awaited:
            self.part.awaited.remove(job.kind)
            self.keep_at_home()
            self.is_sample = True

    @property
    def is_bundled(self) -> bool:
        return self.job.is_bundled

    @property
    def is_untried(self) -> bool:
        return not (self.crashes or self.taken_back)

    @property
    def may_go_to_healed(self) -> bool:
        """A sample can be taken in a later step, but a node that has come back cannot wait."""
        return self.is_sample or not self.taken_back

    def price(self, input_bytes: int) -> float:
        """Of shipping it, if so many bytes have to travel with it."""
        if self.wide or self.job.builtin or self.taken_back:
            return math.inf
        return self.lane.predictor.ship_s(self.job.kind, self.predicted_s, input_bytes)

    def message(self) -> Call:
        return self.job.call()

    def keep_at_home(self) -> None:
        self.ship_s, self.taken_back, self.is_sample = math.inf, True, False


class StolenTask(Item):
    """A task that another node shipped here. That node waits for it, so it goes early."""

    __slots__ = ("call", "id", "owner")

    def __init__(
        self, lane: "ReadyQueue", owner: str, shipped: Shipped, inputs: list[Blob]
    ) -> None:
        super().__init__(lane, shipped.name, shipped.predicted_s, (-2, shipped.step))
        self.step = shipped.step
        self.wide = shipped.wide
        self.owner = owner
        self.id = shipped.id
        self.call = shipped.call
        self.call.inputs = inputs

    @property
    def is_bundled(self) -> bool:
        return self.call.is_bundled

    def message(self) -> Call:
        return self.call


class GangTurn(Item):
    """A node's ranks run together, on as many rows as their queue's `width`."""

    __slots__ = ("ranks", "turn")

    NAME = "rank"

    def __init__(
        self, lane: "ReadyQueue", turn: Turn, ranks: list[int], predicted_s: float
    ) -> None:
        super().__init__(lane, self.NAME, predicted_s, (turn.step, 0))
        self.wide = True
        self.turn = turn
        self.ranks = ranks

    def message(self) -> Turn:
        return self.turn


class Rerun(Item):
    """Another run of a task, for a node that waits for it.

    It passes for brief, so that it gets the next core of either program.
    """

    __slots__ = ("asker", "call", "id", "is_check", "of", "side")

    def __init__(self, lane: "ReadyQueue", asker: str, order: Repeat) -> None:
        assert order.call is not None
        name = f"rerun of {order.name} (for {asker})"
        super().__init__(lane, name, 0.0, (-1, -1))
        self.of = order.name
        self.side = order.side
        self.step = order.step
        self.wide = order.wide
        self.asker = asker
        self.id = order.id
        self.is_check = order.age_s is None
        self.call = order.call
        self.call.inputs = order.blobs

    @property
    def is_bundled(self) -> bool:
        return self.call.is_bundled

    def is_obsolete(self, record: RunRecord) -> bool:
        """A comparison goes on when the task's owner has done without the node in question."""
        return not self.is_check and _is_done(self.side, self.step, record)

    def message(self) -> Call:
        return self.call


class WorkerLease(Item):
    """A row's worker takes short tasks from the board by itself, for as long as it may.

    Where the programs lend each other cores, it takes those of both, and `lane` follows.
    """

    __slots__ = ("idle_before_s", "seat", "task")

    def __init__(self, lane: "ReadyQueue") -> None:
        super().__init__(lane, "short tasks", lane.short.predicted_s, lane.short.priority)
        self.seat = 0
        self.idle_before_s = 0.0
        self.task: OwnTask | None = None  # The last, once the agent has taken charge of it.

    @property
    def is_bundled(self) -> bool:
        return all(each.is_bundled or each.is_gang for each in self.lane.siblings)

    def message(self) -> Serve:
        return Serve(self.seat, self.lane.traced)

    def follow(self, lane: "ReadyQueue") -> None:
        self.lane = lane

    def relieve(self, row: int, serial: int) -> OwnTask | None:
        if job := self.lane.board.relieve(row, serial):
            self.task = OwnTask(self.lane.siblings[job.part.flow.side], job)
        return self.task

    def end(self, row: int) -> OwnTask | None:
        """The task that the worker left unfinished."""
        job = self.lane.board.unseat(row)
        return self.task if job is None else OwnTask(self.lane.siblings[job.part.flow.side], job)


class ReadyQueue:
    """Short tasks wait on the board, in `short`. Everything else waits in `heap`."""

    def __init__(
        self,
        record: RunRecord,
        side: Side,
        board: Board,
        siblings: list["ReadyQueue"],
        predictor: Predictor,
    ) -> None:
        self.side = side
        self.siblings = siblings  # Both of the run's, by side.
        self.tenant: Tenant = (record.id, side)
        self.family = [(record.id, each) for each in Side]
        self.borrows = record.spec.policy.lends  # Its tasks may use cores that it does not own.
        self.traced = record.spec.trace
        self.partitions = record.spec.partitions
        self.is_gang = record.spec.is_gang and side is Side.SIMULATION
        self.is_bundled = False  # Lockstep declares its tasks, and puts no user's on the board.
        self.open = True  # Its tasks may start.
        self.supervised = False  # The agent must see each ready task before a worker does.
        self.finished = False  # It has no step left to run here.
        self.low = 0  # The agent must hear when fewer short tasks than this are waiting.
        self.loan = 0  # Cores that it has from the run's other program for now, or gives to it.
        self.width = 0  # Of a gang: the rows that its next turn takes.
        self.hosts = False  # That turn suspends the analysis, and so need not wait for it.
        self.has_guests = False  # Analysis tasks begin in the waits of a turn that hosts.
        self.is_malleable = False  # The turn gives up and takes single cores, so it always hosts.
        self.keeps_cores = False  # That turn is to leave none to the analysis.
        self.keeps_rows = False  # That turn is about to be queued.
        self.ticket: int | None = None  # Of that turn, until it has them.
        self.predictor = predictor
        self.board = board
        self.short = Queue(board, side)
        self.heap: list[tuple[Priority, int, Item]] = []
        self.ready_s = 0.0  # This and the next are of `heap`.
        self.shippable = 0
        self._order = itertools.count()

    @property
    def waiting(self) -> int:
        return len(self.heap) + self.short.count

    @property
    def all_shippable(self) -> int:
        return self.shippable + self.short.shippable

    def steer(self, is_open: bool, loan: int, supervised: bool) -> None:
        self.open, self.loan, self.supervised = is_open, loan, supervised

    def warn_after(self, tasks: int | None) -> None:
        """The agent is to hear when workers have taken more than so many short tasks."""
        self.low = 0 if tasks is None else self.short.count - tasks

    def finish(self, finished: bool) -> None:
        self.finished = finished

    def validate(self) -> None:
        items = [entry[2] for entry in self.heap]
        assert len({*items}) == len(items), "a task is queued twice"
        assert self.shippable == sum(item.ship_s < math.inf for item in items)

    def push(self, item: Item) -> None:
        heapq.heappush(self.heap, (item.priority, next(self._order), item))
        self.ready_s += item.predicted_s
        self.shippable += item.ship_s < math.inf

    def head(self) -> Item:
        """What a free row would get. Something must be waiting."""
        return WorkerLease(self) if self._short_first() else self.heap[0][2]

    def start(self, row: int) -> Item:
        if not self._short_first():
            return self.pop()
        shift = WorkerLease(self)
        shift.seat, shift.idle_before_s = self.short.seat(row), self.board.idle_s([row])
        return shift

    def pop(self, urgent: bool = True) -> Item:
        """The most urgent item of `heap`, or else one of the least urgent."""
        item = (heapq.heappop(self.heap) if urgent else self.heap.pop())[2]
        self.ready_s = self.ready_s - item.predicted_s if self.heap else 0.0
        self.shippable -= item.ship_s < math.inf
        return item

    def discard(self, item: Item) -> None:
        for each in [self.pop() for _ in range(len(self.heap))]:
            if each is not item:
                self.push(each)

    def recall(self, count: int, urgent: bool) -> None:
        """Moves short tasks from the board to `heap`, if some are worth shipping."""
        self.short.look()
        while count and self.short.shippable and (job := self.short.take(urgent)):
            self.push(OwnTask(self, job))
            count -= 1

    def claim_head(self) -> Item | None:
        """The most urgent item, which is then in `heap`, where no worker can take it."""
        self.short.look()
        if self._short_first() and (job := self.short.take(True)):
            self.push(OwnTask(self, job))
        return self.heap[0][2] if self.heap else None

    def give_back_held(self) -> None:
        """Flow control takes back those of `heap` that it now holds, unless they were tried."""
        for item in [self.pop() for _ in range(len(self.heap))]:
            if not (isinstance(item, OwnTask) and item.is_untried and item.job.hold()):
                self.push(item)

    def _short_first(self) -> bool:
        short = self.short
        return short.count > 0 and (not self.heap or short.priority < self.heap[0][0])


def queue_ready(lanes: Sequence[ReadyQueue], jobs: Sequence[Job]) -> None:
    """Tasks that read the same large block share the price of shipping it."""
    items = [OwnTask(lanes[job.part.flow.side], job) for job in jobs]
    heavy = (item for item in items if item.price(0) < item.ship_s == math.inf)
    inputs = {item: sizes_of(item.job.call().inputs) for item in heavy}
    readers = Counter(block for sizes in inputs.values() for block in sizes)
    for item, sizes in inputs.items():
        item.ship_s = item.price(sum(size // readers[block] for block, size in sizes.items()))
    for item in items:
        item.lane.push(item)
    for lane in lanes:
        if lane.board.recalls:
            lane.give_back_held()
