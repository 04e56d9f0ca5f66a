"""Runs one task, or unfolds one graph, over blocks in an arena."""

import contextlib
import functools
import os
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

from lockstep.board import WorkerHandle
from lockstep.errors import ProgramError
from lockstep.model.builder import open_call
from lockstep.model.program import Program
from lockstep.model.task import Task
from lockstep.model.unfold import unfold
from lockstep.protocol.graph import Blob, Graph, Side, digest_of
from lockstep.protocol.result import Receipt
from lockstep.protocol.work import Call
from lockstep.worker.values import Heap

T = TypeVar("T")


class Outcome(NamedTuple):
    outputs: list[Blob]
    cpu_s: float  # Inside the user's function.
    receipt: Receipt | None


def unfold_piece(
    heap: Heap, program: Program, side: Side, step: int, partition: int, piece: Mapping[str, Blob]
) -> Graph:
    readers = {name: functools.partial(heap.read, blob) for name, blob in piece.items()}
    digest = digest_of(step, partition, piece)
    return _guarded(heap, unfold, program, side, step, partition, readers, digest)


def run_task(heap: Heap, seat: WorkerHandle, call: Call) -> Outcome:
    heap.begin(seat)
    outcome = _guarded(heap, _compute, heap, call, os.getpid())
    for index in call.hashed:
        heap.add_checksum(outcome.outputs[index])
    return outcome


def store(heap: Heap, values: Sequence[Any]) -> list[Blob]:
    return heap.write(values)


def _guarded(heap: Heap, function: Callable[..., T], *arguments: Any) -> T:
    """Calls user code. Its arrays are gone with its frame, unless it has kept them."""
    pid = os.getpid()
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


def _compute(heap: Heap, call: Call, pid: int) -> Outcome:
    function, args, kwargs, outputs = open_call(call.call, heap.read_all(call.inputs), call.turn)
    began = time.process_time()
    try:
        value = (function.function if type(function) is Task else function)(*args, **kwargs)
    except ValueError as error:
        if "read-only" in str(error):
            error.add_note("A task cannot change the arrays that it is given: change a copy.")
        raise
    cpu_s = time.process_time() - began
    _end_if_forked(pid)
    if outputs is not None and (not isinstance(value, tuple | list) or len(value) != outputs):
        got = len(value) if isinstance(value, tuple | list) else f"one {type(value).__name__}"
        raise ProgramError(f"the task must return a tuple or list of {outputs} values, not {got}")
    values = (value,) if outputs is None else value
    receipt = values[-1] if isinstance(values[-1], Receipt) else None
    return Outcome(store(heap, values), cpu_s, receipt)


def _end_if_forked(pid: int, error: BaseException | None = None) -> None:
    """A child that leaves the user's code must not go on as a second worker."""
    if os.getpid() == pid:
        return
    if isinstance(error, SystemExit) and isinstance(error.code, int | None):
        os._exit(error.code or 0)
    if error is not None:
        with contextlib.suppress(Exception):
            traceback.print_exception(error)
    os._exit(error is not None)
