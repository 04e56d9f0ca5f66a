"""Runs one task, or unfolds one graph, over blocks in an arena."""

import contextlib
import functools
import os
import traceback
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

from lockstep.board import Outputs, TaskClock, WorkerHandle
from lockstep.errors import ProgramError
from lockstep.model.program import Program
from lockstep.model.task import Task
from lockstep.model.unfold import unfold
from lockstep.protocol.graph import Blob, Graph, Side
from lockstep.protocol.result import Receipt
from lockstep.protocol.work import Call
from lockstep.worker import calls
from lockstep.worker.values import Heap

T = TypeVar("T")

_SEQUENCES = (tuple, list)
_pid = os.getpid()  # Asking for it is a system call.

Outcome = tuple[Outputs, float, Receipt | None]
"""With the CPU time inside the user's function."""


def unfold_piece(
    heap: Heap,
    program: Program,
    side: Side,
    step: int,
    partition: int,
    piece: Mapping[str, Blob],
    cores: int = 1,
) -> Graph:
    readers = {name: functools.partial(heap.read, blob) for name, blob in piece.items()}
    return _guarded(heap, unfold, program, side, step, partition, readers, cores)


def run_task(heap: Heap, seat: WorkerHandle, call: Call) -> Outcome:
    heap.begin(seat)
    outcome = _guarded(heap, _compute, heap, seat.clock, call)
    for index in call.hashed:
        outcome[0].set_digest(index, heap.checksum(outcome[0].blob(index)))
    return outcome


def store(heap: Heap, values: Sequence[Any]) -> Outputs:
    return heap.write(values)


def _guarded(heap: Heap, function: Callable[..., T], *arguments: Any) -> T:
    """Calls user code. Its arrays are gone with its frame, unless it has kept them."""
    pid = _pid
    try:
        value = function(*arguments)
    except BaseException as error:
        _end_if_forked(pid, error)
        raise
    else:
        _end_if_forked(pid)
        return value
    finally:
        heap.end()


def _compute(heap: Heap, clock: TaskClock, call: Call) -> Outcome:
    inputs = [*map(heap.read, call.inputs)] if call.inputs else heap.read_given()
    function, args, kwargs, outputs = calls.open_call(call.call, inputs, call.turn)
    del inputs
    pid, began = _pid, clock.cpu_s()
    try:
        value = (function.function if type(function) is Task else function)(*args, **kwargs)
    except ValueError as error:
        if "read-only" in str(error):
            error.add_note("A task cannot change the arrays that it is given: change a copy.")
        raise
    cpu_s = max(0.0, clock.cpu_s() - began)
    _end_if_forked(pid)
    if outputs is not None and (not isinstance(value, _SEQUENCES) or len(value) != outputs):
        got = len(value) if isinstance(value, _SEQUENCES) else f"one {type(value).__name__}"
        raise ProgramError(f"the task must return a tuple or list of {outputs} values, not {got}")
    values = (value,) if outputs is None else value
    receipt = values[-1] if isinstance(values[-1], Receipt) else None
    return store(heap, values), cpu_s, receipt


def _end_if_forked(pid: int, error: BaseException | None = None) -> None:
    """A child that leaves the user's code must not go on as a second worker."""
    if _pid == pid:
        return
    if isinstance(error, SystemExit) and isinstance(error.code, int | None):
        os._exit(error.code or 0)
    if error is not None:
        with contextlib.suppress(Exception):
            traceback.print_exception(error)
    os._exit(error is not None)


def _note_fork() -> None:
    global _pid
    _pid = os.getpid()


os.register_at_fork(after_in_child=_note_fork)
