"""A worker: runs one program's tasks on one core, and sleeps whenever it holds no row."""

import os
import resource
import socket
import threading
import time
from collections.abc import Sequence
from typing import Any

from numpy.typing import DTypeLike, NDArray

from lockstep.board import Seat
from lockstep.model import context, tracebacks
from lockstep.model.program import Program
from lockstep.protocol import work
from lockstep.protocol.result import Receipt
from lockstep.worker import execute, prints, threads
from lockstep.worker.line import Line
from lockstep.worker.slabs import Slabs
from lockstep.worker.values import Heap

_ERROR_CHARS_MAX = 8000


class Worker(context.Context):
    def __init__(
        self,
        link: socket.socket,
        program: Program,
        memory: memoryview,
        cpu: int | None,
        timers: bool,
    ) -> None:
        self._agent = Line(link)
        self._slabs = Slabs(self._agent)
        self._program = program
        self._heap = Heap(memory, self._slabs.allocate)
        self._cpu = cpu
        self._timers = timers
        self._slept_s = self._marked_at = 0.0
        self._seat: Seat | None = None
        self._turn = threading.Lock()  # A task's own threads share the line to the agent.

    def run(self) -> None:
        context.current = self
        if self._cpu is not None:
            os.sched_setaffinity(0, {self._cpu})
        # A batch process never preempts the agent that has just woken it.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        while True:
            request = self._agent.next_request()
            reply: work.Reply
            try:
                reply = self._handle(request)
            except BaseException as error:  # sys.exit() in a task is its failure, too.
                reply = work.Raised(_describe(error))
            self._heap.end_task()
            prints.flush()
            self._agent.reply(reply, self._slabs.order_next())

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike) -> NDArray[Any]:
        with self._turn:
            return self._heap.empty(shape, dtype)

    def sleep(self, seconds: float) -> None:
        self._slept_s += seconds
        if not self._timers:
            time.sleep(seconds)

    def progress(self, fraction: float) -> None:
        if not self._timers:
            with self._turn:
                since, self._marked_at = self._marked_at, time.monotonic()
                at = self._seat.where()[:2] if self._seat else None
                wall_s = (self._marked_at - since) * self.cores
                self._agent.tell(work.Marked(float(fraction), wall_s, at))

    def _handle(self, request: work.Work) -> work.Reply:
        self._seat = None
        if isinstance(request, work.Serve):
            return self._serve(request)
        if isinstance(request, work.Unfold):
            where = (request.side, request.step, request.partition)
            return work.Unfolded(
                execute.unfold_piece(self._heap, self._program, *where, request.piece)
            )
        if request.cpus is None:
            return self._call(request)
        self.cores = len(request.cpus)
        try:
            with threads.widened(request.cpus, self._cpu):
                return self._call(request)
        finally:
            self.cores = 1

    def _serve(self, request: work.Serve) -> work.Served:
        seat = self._seat = Seat(request.seat)
        spans = []
        while (call := seat.next()) is not None:
            called = self._call(call)
            self._heap.end_task()
            if request.traced:
                spans.append(work.Span(*seat.where(), time.monotonic(), called.usage.wall_s))
            if seat.finish(called.outputs, called.usage):
                self._agent.tell(work.Nudge())
            if order := self._slabs.order_next():
                self._agent.tell(order)
        return work.Served(spans)

    def _call(self, request: work.Call) -> work.Called:
        self._slept_s, round_trips = 0.0, self._agent.round_trips
        waits = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        began = self._marked_at = time.monotonic()
        cpu_began = time.process_time()
        function = execute.prepare(self._heap, request.call, request.inputs, request.turn)
        cpu_entered = time.process_time()
        values = function()
        useful_s = time.process_time() - cpu_entered + self._slept_s
        outputs = execute.store(self._heap, values, request.hashed)
        cost_s = time.process_time() - cpu_began + self._slept_s
        owed_s = self._slept_s * self._timers
        wall_s = cost_s if self._timers else (time.monotonic() - began) * self.cores
        waits = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - waits
        if waits > self._agent.round_trips - round_trips and not self._slept_s:
            cost_s = wall_s  # It waited for something of its own, so the core is not to blame.
        receipt = values[-1] if isinstance(values[-1], Receipt) else None
        return work.Called(outputs, work.Usage(wall_s, cost_s, useful_s, owed_s), receipt)


def _describe(error: BaseException) -> str:
    text = tracebacks.describe(error).encode(errors="replace").decode()
    half = _ERROR_CHARS_MAX // 2
    return text if len(text) <= _ERROR_CHARS_MAX else f"{text[:half]}\n...\n{text[-half:]}"
