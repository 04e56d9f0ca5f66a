"""One run's processes on a node: its fork server, and a worker for each program and row."""

import asyncio
import functools
import itertools
import os
import socket
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from lockstep import linux
from lockstep.board import Space
from lockstep.net.frames import Codec, frame
from lockstep.net.link import Link
from lockstep.node import children
from lockstep.node.arena import Arena, Extent
from lockstep.node.config import NodeConfig
from lockstep.node.core.effects import Execute, StartProgram
from lockstep.node.core.lane import Shift
from lockstep.node.core.node import Node
from lockstep.protocol import work
from lockstep.protocol.graph import Side

_FROM_WORKER: Codec[work.FromWorker] = Codec(work.FromWorker)
_FROM_SERVER: Codec[work.FromServer] = Codec(work.FromServer)

_TIMER_STEP_S = 0.001  # The loop's timers may be this early, and no task may end early.
_DOZE_S = 0.0002  # Ample for a worker that has a CPU to get from its reply to sleep.
_FORKS_ASKED_MAX = 64  # The server's socket holds some 270 requests, fewer than a large node makes.

_THREAD_LIMITS = ("OMP", "OPENBLAS", "MKL", "BLIS", "NUMBA", "NUMEXPR")
_ENVIRONMENT = {f"{library}_NUM_THREADS": "1" for library in _THREAD_LIMITS} | {
    # After a wide task, idle library threads must sleep and not spin.
    "OMP_WAIT_POLICY": "passive",
    "GOMP_SPINCOUNT": "0",  # These two overrule the policy, and a site may have set them.
    "KMP_BLOCKTIME": "0",
    "OPENBLAS_THREAD_TIMEOUT": "4",
    "PYTHONHASHSEED": "0",  # A set of strings must iterate alike on every node.
    "PYTHONUNBUFFERED": "1",
}


@dataclass(frozen=True)
class Host:
    """What the pools of a node share."""

    config: NodeConfig
    node: Node
    arena: Arena
    boards: Space
    cpus: tuple[int, ...]
    core_locks: list[int]
    memory_bytes: int
    tasks: children.Tasks
    wake: Callable[[], None]


class _Worker:
    def __init__(self, number: int, place: tuple[int, int], cpu: int | None) -> None:
        self.number = number
        self.place = place
        self.cpu = cpu  # None on virtual cores.
        self.link: Link[work.FromWorker] = Link(_FROM_WORKER)
        self.pid = 0
        self.thread: linux.Thread | None = None  # Once it is forked, on a real core.
        self.fate: str | None = None
        self.rows: deque[int] = deque()  # Of the tasks that it has been given, in order.
        self.extents: list[Extent] = []  # That its running task may write to.
        self.slab: Extent | None = None

    def falls_asleep(self) -> bool:
        """Whether it sleeps, after a moment's wait. Its reply may have let the agent preempt it."""
        deadline = time.monotonic() + _DOZE_S
        while self.thread is None or self.thread.is_runnable():
            if time.monotonic() > deadline:
                return False
            if self.cpu == linux.current_cpu():
                os.sched_yield()
        return True


class Pool:
    def __init__(self, host: Host, start: StartProgram) -> None:
        self._host = host
        self._run = start.run
        self._timers = host.config.virtual and start.spec.sleeping
        self._numbers = itertools.count()
        self._workers: dict[int, _Worker] = {}
        self._placed: dict[tuple[int, int], _Worker] = {}
        self._outbox: defaultdict[_Worker, list[work.ToWorker]] = defaultdict(list)
        self._unasked: deque[tuple[work.Fork, socket.socket]] = deque()
        self._forks_asked = 0
        self._stopping = False
        self._server_fate: str | None = None
        mode = "timers" if self._timers else "real"
        with Path(start.files.output_log).open("ab") as log:
            self._server, connection = children.spawn(
                "lockstep.worker",
                [host.arena.fd, host.boards.fd, host.boards.address, start.files.folder, mode],
                [host.arena.fd, host.boards.fd, *host.core_locks],
                cwd=start.files.folder,
                env=os.environ | _ENVIRONMENT,
                stdout=log,
                stderr=log,
            )
        self._forks = connection.dup()
        self._link = Link(_FROM_SERVER, self._on_server, self._on_server_closed)
        host.tasks.create_task(children.attach(self._link, connection))

    def execute(self, effect: Execute) -> None:
        row = effect.rows[0]
        if self._timers:  # One worker serves all rows, and a long unfolding must not hold it up.
            slow = isinstance(effect.message, work.Unfold) and effect.side is Side.SIMULATION
            worker = self._worker(slow, 0)
        else:
            worker = self._worker(effect.side, row)
        worker.rows.append(row)
        if isinstance(effect.message, work.Serve):
            worker.extents = []
            if worker.slab:
                self._lend(worker, worker.slab)
        self._outbox[worker].append(effect.message)

    def flush(self) -> None:
        """Wakes no worker that has no row: the slab that it ordered goes with its next task."""
        for worker in [each for each in self._outbox if each.rows]:
            worker.link.send_all(self._outbox.pop(worker))

    def stop(self) -> None:
        self._stopping = True
        self._link.close()

    def watched(self, now: float) -> Iterator[int]:
        """The processes that hold up a task if they are stopped."""
        rows = self._host.node.table.rows
        if not self._link.closed:
            yield self._server.pid
        for worker in self._workers.values():
            if worker.pid and worker.rows and now - rows[worker.rows[0]].started_at > 1:
                yield worker.pid

    def _worker(self, kind: int, row: int) -> _Worker:
        place = (kind, row)
        if worker := self._placed.get(place):
            return worker
        cpu = None if self._host.config.virtual else self._host.cpus[row]
        worker = self._placed[place] = _Worker(next(self._numbers), place, cpu)
        self._workers[worker.number] = worker
        worker.link.on_message = functools.partial(self._on_worker, worker)
        worker.link.on_close = functools.partial(self._bury, worker)
        ours, theirs = socket.socketpair()
        self._unasked.append((work.Fork(worker.number, cpu), theirs))
        self._ask_for_forks()
        self._host.tasks.create_task(children.attach(worker.link, ours))
        return worker

    def _ask_for_forks(self) -> None:
        while self._unasked and (self._forks_asked < _FORKS_ASKED_MAX or self._link.closed):
            request, theirs = self._unasked.popleft()
            self._forks_asked += 1
            with theirs:
                try:
                    socket.send_fds(self._forks, [frame(request)], [theirs.fileno()])
                except OSError:
                    self._link.close()  # The server is dead. The worker ends with it.

    def _on_server(self, message: work.FromServer) -> None:
        node = self._host.node
        match message:
            case work.Loaded():
                if self._timers:  # Any other worker starts on the row of its first task.
                    for side in Side:
                        self._worker(side, 0)
                node.on_program_loaded(self._run)
            case work.Raised(error):
                self.stop()
                node.on_program_failed(self._run, error)
            case work.Forked(number, pid):
                worker = self._workers[number]
                worker.pid, worker.thread = pid, None if worker.cpu is None else linux.Thread(pid)
                self._forks_asked -= 1
                self._ask_for_forks()
            case work.Exited(number, code):
                worker = self._workers[number]
                worker.fate, worker.pid = children.describe_exit(code), 0
                worker.link.close()
                self._bury(worker)
        self._host.wake()

    def _on_server_closed(self) -> None:
        self._host.tasks.create_task(self._bury_server())

    async def _bury_server(self) -> None:
        self._forks.close()
        self._ask_for_forks()  # In vain, which closes their sockets.
        self._server_fate = children.describe_exit(await children.reap(self._server))
        if not self._stopping:
            self._host.node.on_program_died(self._run, self._server_fate)
        for worker in list(self._workers.values()):
            self._bury(worker)
        self._host.wake()

    def _bury(self, worker: _Worker) -> None:
        """Frees a worker's rows once its socket is closed, which shows that it runs no more."""
        if self._placed.get(worker.place) is worker and worker.link.closed:
            del self._placed[worker.place]
        known = worker.fate or self._server_fate
        if worker.link.closed and known and self._workers.pop(worker.number, None):
            self._outbox.pop(worker, None)
            while worker.rows:
                self._host.node.on_crashed(worker.rows.popleft(), worker.fate, time.monotonic())
            self._host.wake()

    def _on_worker(self, worker: _Worker, message: work.FromWorker) -> None:
        if isinstance(message, work.Allocate):
            self._outbox[worker].append(self._allocate(worker, message))
            asyncio.get_running_loop().call_soon(self.flush)  # Its reply may be right behind.
            return
        if isinstance(message, work.Nudge):
            self._host.wake()
            return
        if isinstance(message, work.Marked):
            self._host.node.on_marked(worker.rows[0], message)
            return
        row, owed_s = worker.rows.popleft(), 0.0
        if isinstance(message, work.Called):
            for blob in message.outputs:
                for extent in worker.extents:
                    if extent.offset <= blob.offset < extent.offset + extent.nbytes:
                        blob.hold = extent
            owed_s = message.usage.owed_s * self._host.config.slowdown
            message.usage.wall_s += owed_s - message.usage.owed_s
        worker.extents = [worker.slab] if worker.slab else []
        if isinstance(message, work.Called) and owed_s:
            # From when it got its row: a real core would not have queued for a shared worker.
            due = self._host.node.table.rows[row].started_at + message.usage.wall_s
            asyncio.get_running_loop().call_at(due + _TIMER_STEP_S, self._finish, row, message)
        else:
            self._finish_once_asleep(worker, row, message)

    def _finish_once_asleep(self, worker: _Worker, row: int, reply: work.Reply) -> None:
        """Until then the worker keeps its row, or two threads would want one core."""
        if worker.cpu is None or worker.link.closed or worker.falls_asleep():
            self._finish(row, reply)
        else:
            again = functools.partial(self._finish_once_asleep, worker, row, reply)
            asyncio.get_running_loop().call_later(_TIMER_STEP_S, again)

    def _finish(self, row: int, reply: work.Reply) -> None:
        self._host.node.on_finished(row, reply, time.monotonic())
        self._host.wake()

    def _allocate(self, worker: _Worker, request: work.Allocate) -> work.Allocated:
        arena, limit = self._host.arena, self._host.memory_bytes
        if shift := self._shift_of(worker):
            shift.lane.board.tidy()
        used = arena.used()
        wanted = used[self._run] + request.nbytes
        # Only a run above its even share is refused, so that it cannot stop the others.
        if used.total() + request.nbytes > limit and wanted > limit / max(1, len(used)):
            return work.Allocated(
                0,
                f"the run's blocks would take {wanted / 1e9:.2f} GB on {self._host.config.name}, "
                f"which has {limit / 1e9:.2f} GB for the blocks of all its runs",
            )
        extent = arena.allocate(request.nbytes, self._run)
        if request.slab:
            worker.slab = extent
        self._lend(worker, extent)
        return work.Allocated(extent.offset)

    def _lend(self, worker: _Worker, extent: Extent) -> None:
        """Keeps an extent while the running task may write to it. On a shift, the board does."""
        if shift := self._shift_of(worker):
            span = (extent.offset, extent.nbytes)
            shift.lane.board.lend(worker.rows[0], extent, *span, extent is worker.slab)
        else:
            worker.extents.append(extent)

    def _shift_of(self, worker: _Worker) -> Shift | None:
        item = self._host.node.table.rows[worker.rows[0]].item if worker.rows else None
        return item if isinstance(item, Shift) else None
