"""One run's processes on a node: its fork server, and a worker for each row."""

import asyncio
import contextlib
import functools
import itertools
import logging
import os
import select
import signal
import socket
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec import structs

from lockstep.linux import oom, preload, silent_hosts, syscalls
from lockstep.net.frames import Codec, frame
from lockstep.net.link import Link
from lockstep.node import children, confining, output_log
from lockstep.node.config import NodeConfig
from lockstep.node.core import events
from lockstep.node.core.effects import Execute, StartProgram, TellLauncher
from lockstep.node.core.node import Node
from lockstep.node.core.scheduling.ready_queue import GangTurn, Item
from lockstep.node.core.scheduling.rows import Row
from lockstep.node.disk_use import DiskUse
from lockstep.node.gates import Gatekeeper
from lockstep.node.replies import answers, claim_pieces
from lockstep.protocol import work
from lockstep.protocol.arena import Source
from lockstep.protocol.environment import FOR_US_ONLY, OF_TASKS, UNBUFFERED
from lockstep.protocol.gang import KNOCK

_FROM_WORKER: Codec[work.FromWorker] = Codec(work.FromWorker)
_FROM_SERVER: Codec[work.FromServer] = Codec(work.FromServer)

TIMER_STEP_S = 0.001  # The loop's timers may be this early, and no task may end early.
_DOZE_S = 0.0002  # Ample for a worker that has a CPU to get from its reply to sleep.
_LOOKS_MAX = 200  # At a task that is to be suspended.
_FORKS_ASKED_MAX = 64  # The server's socket holds some 270 requests, fewer than a large node makes.

_ENVIRONMENT = OF_TASKS | {
    # After a wide task, idle library threads must sleep and not spin.
    "OMP_WAIT_POLICY": "passive",
    "GOMP_SPINCOUNT": "0",  # These two overrule the policy, and a site may have set them.
    "KMP_BLOCKTIME": "0",
    "OPENBLAS_THREAD_TIMEOUT": "4",
    UNBUFFERED: os.environ.get(UNBUFFERED) or FOR_US_ONLY,
}

Place = int | str
"""Tells a pool's workers apart. A gang's launcher has a name."""

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Host:
    """What the pools of a node share."""

    config: NodeConfig
    node: Node
    cpus: tuple[int, ...]
    core_locks: list[int]
    tasks: children.Tasks
    wake: Callable[[], None]
    oom_kills: oom.Kills


class Worker:
    def __init__(self, number: int, place: Place, cpu: int | None, memory: socket.socket) -> None:
        self.number = number
        self.place = place
        self.cpu = cpu  # None if it is not pinned.
        self.link: Link[work.FromWorker] = Link(_FROM_WORKER)
        self.memory = memory  # It carries the descriptors of each board.
        memory.setblocking(False)
        self.calls: socket.socket | None = None  # Of a launcher: for connections to its ranks.
        self.pid = 0
        self.thread: syscalls.Thread | None = None  # Once it is forked.
        self.fate: str | None = None
        self.rows: deque[int] = deque()  # Of the tasks that it has been given, in order.
        self.hosts: list[str] = []  # Of a launcher: those of its gang's nodes.
        self.source: Source | None = None  # The board that it has been told to use.

    def hand_over(self, source: Source) -> None:
        self.source = source
        try:
            socket.send_fds(self.memory, [b"."], [source.board_fd, source.arena_fd])
        except OSError:
            self.memory.close()  # If the worker still lives, it ends at that.

    def open_door(self) -> None:
        self.calls, theirs = socket.socketpair()
        self.calls.setblocking(False)
        with theirs:
            socket.send_fds(self.memory, [b"."], [theirs.fileno()])

    def close_lines(self) -> None:
        for line in filter(None, (self.memory, self.calls)):
            line.close()

    def falls_asleep(self) -> bool:
        """Whether it sleeps, after a moment's wait. Its reply may have let the agent preempt it."""
        deadline = time.monotonic() + _DOZE_S
        while self.thread is None or self.thread.is_runnable():
            if time.monotonic() > deadline:
                return False
            if self.cpu == syscalls.current_cpu():
                os.sched_yield()
        return True


class Pool:
    mode = "real"  # For the fork server.

    def __init__(self, host: Host, start: StartProgram) -> None:
        self._host = host
        self._run, self._is_gang = start.run, start.spec.is_gang
        # On virtual cores, only a gang's launcher takes turns with the worker of a row.
        self._awaits_sleep = start.spec.is_gang or not host.config.virtual
        self._numbers = itertools.count()
        self._workers: dict[int, Worker] = {}
        self._placed: dict[Place, Worker] = {}
        self._outbox: defaultdict[Worker, list[work.ToWorker | work.ToLauncher]] = defaultdict(list)
        self._unasked: deque[tuple[work.Fork, socket.socket, socket.socket]] = deque()
        self._forks_asked = self._timeouts = 0
        self._loaded = self._stopping = self._suspended = False
        self._last_words, self._program = "", work.Loaded()
        self._server_fate: str | None = None
        self._arrivals = select.epoll()
        inherited = [*host.core_locks, self._arrivals.fileno()]
        self._keeper = Gatekeeper(len(host.cpus)) if self.mode == "real" else None
        inherited += [self._keeper.fd] if self._keeper else []
        environment, folder, wrapper = os.environ | _ENVIRONMENT, start.files.folder, []
        environment.setdefault("UCX_MEM_EVENTS", "yes")  # Only a client turns these hooks off.
        if host.config.allowance:
            folder, wrapper = "/", confining.wrapper(host.config, start)
        elif start.spec.is_gang:
            environment |= preload.environment()
        self._family = children.Family() if self.mode == "real" else None
        with output_log.pipe_into(start.files.output_log) as log:
            self._server, connection = children.spawn(
                "lockstep.worker",
                [start.files.folder, self.mode],
                inherited,
                wrapper,
                self._family,
                cwd=folder,
                env=environment,
                stdout=log,
                stderr=log,
            )
        self.disk_use = DiskUse(host.config.data, self._server.pid)
        self._forks = connection.dup()
        self._link = Link(_FROM_SERVER, self._on_server, self._on_server_closed)
        host.tasks.create_task(children.attach(self._link, connection))

    def execute(self, effect: Execute) -> None:
        message = effect.message
        place = message.launcher if isinstance(message, work.Turn) else self._place_of(effect)
        if isinstance(message, work.Turn) and (old := self._placed.pop(message.heir_of, None)):
            old.place, self._placed[place] = place, old
        row, worker = effect.rows[0], self._worker(place)
        worker.rows.append(row)
        board = self._item(row).lane.board
        if worker.source != board.source:
            board.announce_arrivals(self._arrivals)
            worker.hand_over(board.source)
            attach = work.Attach(board.source, board.address, self._arrivals.fileno())
            self._outbox[worker].append(attach)
        if isinstance(message, work.Call):
            message.seat = board.seat(row)
        elif isinstance(message, work.Turn):
            message.seats = [*map(board.seat, self._seats_of(row))]
            worker.hosts = message.launch.hosts if message.launch else worker.hosts
            message.is_pinned = not self._host.config.virtual
            if self._keeper:
                self._keeper.close(message.present or message.gates)
        if self._keeper and not isinstance(message, work.Turn):
            self._keeper.offer(row)
        self._outbox[worker].append(message)

    def tell_launcher(self, effect: TellLauncher) -> None:
        if self._keeper and isinstance(effect.message, work.Offer):
            self._keeper.close([effect.message.core])
        if worker := self._placed.get(effect.launcher):
            self._outbox[worker].append(effect.message)

    async def usher(self, knock: bytes, connection: socket.socket) -> None:
        """Gives a connection to the launcher that its caller has named, if that is one of these."""
        name = KNOCK.unpack(knock)[0].decode(errors="replace")
        while (launcher := self._placed.get(name)) and launcher.calls:
            try:
                socket.send_fds(launcher.calls, [knock], [connection.fileno()])
            except BlockingIOError:
                await asyncio.sleep(10 * TIMER_STEP_S)
            else:
                return

    def end_task(self, row: int) -> None:
        for worker in [each for each in self._workers.values() if [*each.rows] == [row]]:
            worker.link.close()

    def suspend_task(self, row: int, suspended: bool) -> None:
        if not suspended:
            self._open(row)
        elif self._keeper and row in self._placed and self._placed[row].rows:
            self._keeper.close([row])
            asyncio.get_running_loop().call_soon(self._evict, row, self._item(row), 0)

    def suspended_s(self) -> dict[tuple[str, int], float]:
        """For how long each suspended request has been."""
        keeper = self._keeper
        return {(self._run, n): keeper.gates.suspended_s(n) for n in keeper.shut} if keeper else {}

    def flush(self) -> None:
        while self._outbox:
            worker, messages = self._outbox.popitem()
            worker.link.send_all(messages)
        if self._keeper:
            self._keeper.flush()

    def stop(self) -> None:
        self._stopping = True
        self._link.close()

    def suspend(self, suspended: bool) -> None:
        self._suspended = suspended
        if self._keeper:
            self._keeper.bar(suspended)
        if not self._link.closed:  # Or else they are all being killed.
            if suspended:
                syscalls.stop_trees([self._server.pid])
            else:
                syscalls.signal_trees([self._server.pid], signal.SIGCONT)

    def private_bytes(self) -> int:
        return syscalls.private_bytes(self._server.pid)

    def watched(self, now: float) -> Iterator[int]:
        """The processes that hold up a task if they are stopped."""
        if self._suspended:
            return
        if not self._link.closed:
            yield self._server.pid
        for worker in self._workers.values():
            ran_s = now - self._row(worker.rows[0]).started_at if worker.rows else 0.0
            if worker.pid and ran_s > 1:
                yield worker.pid
                if len(set(worker.hosts)) > 1 and self._timeouts < (
                    count := silent_hosts.timeouts()
                ):
                    self._timeouts = count
                    self._host.tasks.create_task(self._look_for_cuts(worker))

    async def _look_for_cuts(self, launcher: Worker) -> None:
        nodes = await asyncio.to_thread(silent_hosts.unanswered, launcher.hosts)
        if nodes and launcher.rows:
            self._tell(events.FromLauncher(self._run, launcher.rows[0], work.Unanswered(nodes)))
            self._host.wake()

    def _evict(self, row: int, item: Item, looks: int) -> None:
        """Tells the core once the task sleeps, or will not. One that ends first needs no word."""
        worker = self._placed.get(row)
        if not (self._keeper and worker and worker.rows and self._item(row) is item):
            return
        is_awake = self._keeper.gates.evict(row, worker.pid) or (
            self._awaits_sleep and not worker.falls_asleep()
        )
        if is_awake and looks < _LOOKS_MAX and not self._keeper.gates.has_company(row):
            asyncio.get_running_loop().call_later(TIMER_STEP_S, self._evict, row, item, looks + 1)
            return
        if is_awake:
            self._open(row)
        self._tell(events.TaskSuspended(self._run, row, not is_awake))
        self._host.wake()

    def _open(self, row: int) -> None:
        if self._keeper:
            guest = self._placed.get(row)
            self._keeper.open(row, *((guest.pid, guest.cpu) if guest else ()))

    def _open_after(self, index: int) -> None:
        """The gates that were shut for a request that has ended, or for its suspension."""
        row, table = self._row(index), self._host.node.table
        if not isinstance(row.item, GangTurn):
            if not self._is_gang:
                self._open(index)
        elif row.item.turn.gates:
            for core in table.cores_of(row):
                self._open(core)

    def _reset_gate(self, place: Place) -> None:
        if self._keeper and isinstance(place, int):
            self._keeper.gates.reset(place)

    def _seats_of(self, index: int) -> tuple[int, ...]:
        """The rows whose memory a turn's ranks may use."""
        row, cores = self._row(index), len(self._host.cpus)
        is_malleable = isinstance(row.item, GangTurn) and row.item.turn.present is not None
        return tuple(range(cores, 2 * cores)) if is_malleable else row.rows

    def _place_of(self, effect: Execute) -> int:
        """Which worker is to do it."""
        return effect.rows[0]

    def _cpu_of(self, place: int) -> int | None:
        return self._host.cpus[place % len(self._host.cpus)]

    def _worker(self, place: Place) -> Worker:
        if worker := self._placed.get(place):
            return worker
        cpu = None if isinstance(place, str) else self._cpu_of(place)
        memory, their_memory = socket.socketpair()
        worker = self._placed[place] = Worker(next(self._numbers), place, cpu, memory)
        self._workers[worker.number] = worker
        if isinstance(place, str):
            worker.open_door()
        worker.link.on_message = functools.partial(self._on_worker, worker)
        worker.link.on_close = functools.partial(self._on_worker_closed, worker)
        ours, theirs = socket.socketpair()
        self._reset_gate(place)
        gate = (self._keeper.fd if self._keeper else None, place if isinstance(place, int) else 0)
        fork = work.Fork(worker.number, cpu, isinstance(place, str), *gate)
        self._unasked.append((fork, theirs, their_memory))
        self._ask_for_forks()
        self._host.tasks.create_task(children.attach(worker.link, ours))
        return worker

    def _ask_for_forks(self) -> None:
        while self._unasked and (self._forks_asked < _FORKS_ASKED_MAX or self._link.closed):
            request, theirs, memory = self._unasked.popleft()
            self._forks_asked += 1
            with theirs, memory:
                try:
                    socket.send_fds(
                        self._forks, [frame(request)], [theirs.fileno(), memory.fileno()]
                    )
                except OSError:
                    self._link.close()  # The server is dead. The worker ends with it.

    def _on_server(self, message: work.FromServer) -> None:
        match message:
            case work.Loaded():
                self._program = message
                self._on_loaded()
            case work.Raised(error) if self._loaded or message.may_be_local:
                self._last_words = f" after {error}"
            case work.Raised(error):
                self.stop()
                self._tell(events.ProgramFailed(self._run, error))
            case work.Forked(number, pid):
                worker = self._workers[number]
                worker.pid = pid
                worker.thread = syscalls.Thread(pid) if self._awaits_sleep else None
                if worker.link.closed:  # At its gate, it would never notice.
                    self._on_worker_closed(worker)
                self._forks_asked -= 1
                self._ask_for_forks()
            case work.Exited(number, code):
                worker = self._workers[number]
                worker.fate, worker.pid = self._describe_exit(code), 0
                worker.link.close()
                self._bury(worker)
        self._host.wake()

    def _describe_exit(self, code: int) -> str:
        is_starved = code == -signal.SIGKILL and self._host.oom_kills.are_recent()
        return work.STARVED if is_starved else syscalls.describe_exit(code)

    def _on_loaded(self) -> None:
        self._loaded = True
        self._tell(events.ProgramLoaded(self._run, self._program))

    def _on_server_closed(self) -> None:
        self._host.tasks.create_task(self._bury_server())

    async def _bury_server(self) -> None:
        has_strays = not (self._stopping and self._loaded)  # Or else the server leads to them all.
        is_spared = self._family.is_apart if self._family else lambda pid: False
        syscalls.signal_trees([self._server.pid], signal.SIGKILL, is_spared)
        self._forks.close()
        self._ask_for_forks()  # In vain, which closes their sockets.
        fate = self._describe_exit(await children.reap(self._server))
        if self._family:
            await self._family.end(has_strays)
        self._server_fate = fate
        if not self._stopping:
            self._tell(events.ProgramDied(self._run, self._server_fate + self._last_words))
        for worker in list(self._workers.values()):
            self._bury(worker)
        self._host.wake()

    def _on_worker_closed(self, worker: Worker) -> None:
        if worker.pid:  # It may live on, if it has sent nonsense.
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker.pid, signal.SIGKILL)
        self._bury(worker)

    def _bury(self, worker: Worker) -> None:
        """Frees a worker's rows once its socket is closed, which shows that it runs no more."""
        if self._placed.get(worker.place) is worker and worker.link.closed:
            del self._placed[worker.place]
        known = worker.fate or self._server_fate
        if worker.link.closed and known and self._workers.pop(worker.number, None):
            self._outbox.pop(worker, None)
            worker.close_lines()
            while worker.rows:
                row = worker.rows.popleft()
                self._reset_gate(worker.place)
                self._open_after(row)
                for each in self._seats_of(row):
                    self._item(row).lane.board.claim(each, [])
                self._tell(events.WorkerDied(self._run, row, worker.fate))
            self._host.wake()

    def _on_worker(self, worker: Worker, message: work.FromWorker) -> None:
        if isinstance(message, work.Nudge):
            self._host.wake()
        elif isinstance(message, work.Marked) and worker.rows:
            self._tell(events.TaskMarked(self._run, worker.rows[0], message))
        elif isinstance(message, work.Fenced | work.Straggling) and worker.rows:
            self._tell(events.FromLauncher(self._run, worker.rows[0], message))
            self._host.wake()
        elif isinstance(message, work.Vacated) and self._may_vacate(worker, message.core):
            self._open(message.core)
            self._tell(events.FromLauncher(self._run, worker.rows[0], message))
            self._host.wake()
        elif isinstance(message, work.Reply) and worker.rows and self._accepts(worker, message):
            if isinstance(message, work.Raised) and message.tries == work.KILLS_MAX:
                message = self._explain_kill(message)
            self._on_reply(worker, worker.rows.popleft(), message)
        else:
            name = type(message).__name__
            log.warning("run %s: a worker is ended, since its %s fits no request", self._run, name)
            worker.link.close()

    def _explain_kill(self, death: work.Raised) -> work.Raised:
        """Of a rank. Without memory, more tries would only keep the node short of it."""
        if not self._host.oom_kills.are_recent():
            return death
        error = f"{death.error}, as memory ran out"
        return structs.replace(death, error=error, tries=work.CRASHES_MAX)

    def _may_vacate(self, worker: Worker, core: int) -> bool:
        row = self._row(worker.rows[0]) if worker.rows else None
        is_malleable = row and isinstance(row.item, GangTurn) and row.item.turn.present
        return bool(row and is_malleable and core in self._host.node.table.cores_of(row)[1:])

    def _accepts(self, worker: Worker, reply: work.Reply) -> bool:
        item = self._item(row := worker.rows[0])
        if isinstance(item, GangTurn):
            return claim_pieces(item, self._seats_of(row), reply)
        outputs = reply.outputs if isinstance(reply, work.Called) else []
        return answers(item, row, reply) and item.lane.board.claim(row, outputs)

    def _on_reply(self, worker: Worker, row: int, reply: work.Reply) -> None:
        """The worker keeps its row until it sleeps, or two threads would want one core."""
        if worker.link.closed or not self._awaits_sleep or worker.falls_asleep():
            self._finish(row, reply)
        else:
            asyncio.get_running_loop().call_later(TIMER_STEP_S, self._on_reply, worker, row, reply)

    def _finish(self, row: int, reply: work.Reply) -> None:
        self._open_after(row)
        self._tell(events.WorkerReplied(self._run, row, reply, self._suspended_s(row)))
        self._host.wake()

    def _suspended_s(self, row: int) -> float:
        is_task = not isinstance(self._item(row), GangTurn)
        return self._keeper.gates.suspended_s(row) if self._keeper and is_task else 0.0

    def _tell(self, event: events.Event) -> None:
        self._host.node.handle(event, time.monotonic())

    def _row(self, row: int) -> Row:
        return self._host.node.table.row(self._run, row)

    def _item(self, row: int) -> Item:
        item = self._row(row).item
        assert item is not None
        return item
