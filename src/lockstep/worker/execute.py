"""Runs one task, or unfolds one graph, over blocks in an arena."""

import contextlib
import errno
import functools
import os
import threading
import traceback
from collections.abc import Mapping, Sequence
from typing import Any, NoReturn

from lockstep.board import Caller
from lockstep.errors import ProgramError
from lockstep.model import builder, pickling, tracebacks
from lockstep.model.program import Program
from lockstep.model.task import Task
from lockstep.model.unfold import unfold
from lockstep.protocol.confinement import MEMORY_VARIABLE
from lockstep.protocol.graph import Blob, Graph, Side
from lockstep.worker.values import Heap

_DEPTH_MAX = 20
_CONFINED = (
    "\nOn this cluster, a task can read only installed software and the run's input files, and "
    "write only to TMPDIR and HOME. The operator can add `readable` and `writable` paths. "
    "A folder that holds the cluster's keys, data or checkpoints takes no new files."
)
_ERROR_CHARS_MAX = 8000
_CONTAINERS = (tuple, list, dict)


class Runner(Caller):
    """What the compiled path of a task leaves to Python."""

    def __init__(self, heap: Heap, timers: bool = False) -> None:
        super().__init__(heap, timers)
        self.marking = threading.Lock()  # Held by a task's thread while it reports progress.
        self.has_varied = False  # It has opened a task that varies, since this was last reset.

    def open(self, call: bytes, inputs: Sequence[Any], turn: Any) -> tuple[Any, ...]:
        function, *rest = builder.open_call(call, inputs, turn)
        if type(function) is not Task:
            return function, *rest
        self.has_varied |= function.varies
        return function.function, *rest

    def template(self, call: bytes, holes: Sequence[Any], turn: Any) -> tuple[Any, ...] | None:
        """Only a call of plain values can be copied for each turn. One that varies must be seen."""
        if not pickling.is_plain(call):
            return None
        self.has_varied = False
        template = self.open(call, holes, turn)
        return template if _is_tree(template, set(), 0) and not self.has_varied else None

    def await_marks(self) -> None:
        with self.marking:
            self.is_marking = False

    def explain(self, error: ValueError) -> None:
        if "read-only" in str(error):
            error.add_note("A task cannot change the arrays that it is given: change a copy.")

    def miscounted(self, value: Any, count: int) -> ProgramError:
        got = len(value) if isinstance(value, tuple | list) else f"one {type(value).__name__}"
        return ProgramError(f"the task must return a tuple or list of {count} values, not {got}")

    def end_child(self, error: BaseException | None) -> NoReturn:
        _end_child(error)


def unfold_piece(
    heap: Heap,
    program: Program,
    side: Side,
    step: int,
    partition: int,
    piece: Mapping[str, Blob],
    cores: int = 1,
    steering: str = "",
) -> Graph:
    readers = {name: functools.partial(heap.read, blob) for name, blob in piece.items()}
    pid = os.getpid()
    try:
        graph = unfold(program, side, step, partition, readers, cores, steering)
    except BaseException as error:
        if os.getpid() != pid:
            _end_child(error)
        raise
    else:
        if os.getpid() != pid:
            _end_child(None)
        return graph
    finally:
        heap.end()


def may_be_local(error: BaseException) -> bool:
    """Whether this machine's disks, mounts or limits may be to blame."""
    numbers = {errno.EIO, errno.ESTALE, errno.ENOMEM, errno.ENOSPC, errno.EROFS, errno.ENFILE}
    return isinstance(error, OSError) and error.errno in numbers


def describe(error: BaseException) -> str:
    text = tracebacks.describe(error).encode(errors="replace").decode()
    text += _CONFINED * (MEMORY_VARIABLE in os.environ and "Permission denied" in text)
    half = _ERROR_CHARS_MAX // 2
    return text if len(text) <= _ERROR_CHARS_MAX else f"{text[:half]}\n...\n{text[-half:]}"


def _end_child(error: BaseException | None) -> NoReturn:
    """A forked process that leaves the user's code must not go on as a second worker."""
    if isinstance(error, SystemExit) and isinstance(error.code, int | None):
        os._exit(error.code or 0)
    if error is not None:
        with contextlib.suppress(Exception):
            traceback.print_exception(error)
    os._exit(error is not None)


def _is_tree(value: Any, seen: set[int], depth: int) -> bool:
    """Whether a copy of its containers has all that a task could change, and no part twice."""
    kind = type(value)
    if kind not in _CONTAINERS:
        return kind not in (set, frozenset, bytearray)
    if id(value) in seen or depth > _DEPTH_MAX:
        return False
    if value != ():
        seen.add(id(value))
    if kind is dict and not all(type(key) in (str, int) for key in value):
        return False
    members = value.values() if kind is dict else value
    return all(_is_tree(each, seen, depth + 1) for each in members)
