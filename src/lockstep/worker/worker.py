"""A worker: runs one run's tasks on one core, and sleeps whenever it holds no row."""

import math
import os
import socket
import time
from collections.abc import Sequence
from typing import Any

from numpy.typing import DTypeLike, NDArray

from lockstep.board import Attachment, Gates, WorkerHandle, pack, suspended_s
from lockstep.model import context
from lockstep.model.program import Program
from lockstep.protocol import work
from lockstep.protocol.graph import Side
from lockstep.worker import canonical, execute, prints, threads
from lockstep.worker.agent_link import Line
from lockstep.worker.handover import Handover
from lockstep.worker.values import Heap

_SPIN_S = 0.005
"""Waking a core takes up to 100 µs. Longer than a tick, so that links need no timer to be set."""


class Worker(context.Context):
    _heap: Heap  # These are set by the agent's first message.
    _runner: execute.Runner
    _arrivals: int

    def __init__(
        self,
        link: socket.socket,
        memory: Handover,
        program: Program,
        cpu: int | None,
        timers: bool,
        gates: Gates | None = None,
    ) -> None:
        """It has joined its run's `gates`, if that has any, and entered."""
        self._gates = gates
        self._agent = Line(link)
        self._memory = memory
        self._program = program
        self._cpu = cpu
        self._timers = timers
        self._attach: work.Attach | None = None  # Until it is carried out.
        self._board: Attachment | None = None
        self._seat: WorkerHandle | None = None  # While it takes tasks from the board.

    def run(self) -> None:
        context.current = self
        os.register_at_fork(after_in_child=self._leave_to_parent)
        has_threads = threads.exist()  # Only if it has loaded the program itself.
        while True:
            request = self._agent.next_request()
            if isinstance(request, work.Attach):
                self._attach = self._memory.take(request)
                continue
            reply: work.Reply
            try:
                reply = self._handle(request)
            except BaseException as error:  # sys.exit() in a task is its failure, too.
                lacks_memory = isinstance(error, MemoryError)
                may_be_local = execute.may_be_local(error)
                reply = work.Raised(
                    execute.describe(error), lacks_memory, may_be_local=may_be_local
                )
            prints.flush()
            if has_threads:
                threads.wait_for_others()  # The reply gives up the core.
            self._reply(reply)

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike) -> NDArray[Any]:
        return self._heap.empty(shape, dtype)

    def sleep(self, seconds: float) -> None:
        self._runner.slept_s += seconds
        if not self._timers:
            time.sleep(seconds)

    def progress(self, fraction: float) -> None:
        runner = self._runner
        with runner.marking:  # A thread that a task has left behind may call this at any time.
            runner.is_marking = True
            if runner.in_task and not self._timers and 0 < fraction < math.inf:
                since, runner.marked_at = runner.marked_at, time.monotonic()
                where = self._seat.where() if self._seat else None
                at = (Side(where[0]), where[1], where[2]) if where else None
                away_s, runner.marked_away_s = suspended_s() - runner.marked_away_s, suspended_s()
                wall_s = max(0.0, runner.marked_at - since - away_s) * self.cores
                self._agent.tell(work.Marked(min(float(fraction), 1.0), wall_s, at))

    def _reply(self, reply: work.Reply) -> None:
        if self._gates:
            self._gates.hold()  # Or it would wake later, without a row.
        self._agent.reply(reply)
        if self._gates:
            self._gates.leave()
            self._gates.enter()

    def _leave_to_parent(self) -> None:
        context.current = context.OUTSIDE
        self._agent.close()

    def _handle(self, request: work.Work) -> work.Reply:
        self._seat = None
        if (attach := self._attach) is not None:
            self._board = None  # The next may lie at the same address.
            self._board = Attachment(attach.source, attach.address)
            self._heap, self._arrivals, self._attach = Heap(attach.source), attach.arrivals, None
            self._runner = execute.Runner(self._heap, self._timers)
        if isinstance(request, work.Serve):
            return self._serve(request)
        if isinstance(request, work.Unfold):
            where = (request.side, request.step, request.partition)
            cores = max(1, request.cores)
            graph = execute.unfold_piece(
                self._heap, self._program, *where, request.piece, cores, request.steering
            )
            return work.Unfolded(pack(graph))
        seat = WorkerHandle(request.seat)
        if request.is_quiet:
            self._runner.has_varied = False
            with prints.muted(), canonical.outputs(request.is_canonical):
                reply = self._reply_to(request, seat)
            reply.varies = self._runner.has_varied
            return reply
        if request.cpus is None:
            return self._reply_to(request, seat)
        self.cores = len(request.cpus)
        try:
            with threads.widened(request.cpus, self._cpu):
                return self._reply_to(request, seat)
        finally:
            self.cores = 1

    def _serve(self, request: work.Serve) -> work.Served | work.Called:
        spin_s = 0.0 if self._cpu is None else _SPIN_S
        self._seat = WorkerHandle(request.seat, spin_s, self._arrivals)
        spans: list[work.Span] = []
        while self._runner.serve(self._seat, spans if request.traced else None):
            self._agent.tell(work.Nudge())
        if self._seat.is_relieved:
            return work.Called(*self._runner.unfiled, self._runner.receipt)
        return work.Served(spans)

    def _reply_to(self, request: work.Call, seat: WorkerHandle) -> work.Called:
        self._runner.cores = self.cores
        try:
            outputs, usage = self._runner.call(seat, request)
        finally:
            self._runner.cores = 1
        return work.Called(outputs.blobs(), usage, self._runner.receipt)
