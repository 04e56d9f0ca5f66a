"""Work outside a run, such as parsing an input or writing an export, on this machine's cores."""

import multiprocessing
import os
import signal
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import Any, TypeVar

from lockstep.errors import LockstepError
from lockstep.linux import syscalls

T = TypeVar("T")
R = TypeVar("R")

processes_max = 32
"""A node lowers it to 1, because all its cores are granted to tasks."""

_QUIET_S = 1.0
_work: tuple[Callable[[Any], Any], Sequence[Any]]
_line_due_at: float | None = None


def parallel_processes() -> int:
    """How many processes may share such work here. On a node, that is one."""
    return min(len(os.sched_getaffinity(0)), processes_max)


def parallel_map(function: Callable[[T], R], items: Sequence[T], label: str) -> Iterator[R]:
    """Yields `function(item)` in order, and shows progress. Only a few results wait at a time.

    The processes are forked, so the function and the items need not pickle. The results must.
    """
    processes = min(len(items), parallel_processes())
    results = _forked(function, items, processes) if processes > 1 else map(function, items)
    for done, result in enumerate(results):
        show_progress(label, done / len(items))
        yield result


def show_progress(label: str, fraction: float) -> None:
    """Prints at most a line a second, and none for a fraction of 0, so short work is silent."""
    global _line_due_at
    now = time.monotonic()
    if fraction and _line_due_at is not None and now < _line_due_at:
        return
    if _line_due_at is not None and fraction:
        print(f"{label}: {fraction:.0%}", file=sys.stderr, flush=True)
    _line_due_at = now + _QUIET_S


def _forked(function: Callable[[T], R], items: Sequence[T], processes: int) -> Iterator[R]:
    context, work = multiprocessing.get_context("fork"), (os.getpid(), function, items)
    pool = ProcessPoolExecutor(processes, context, _adopt, work)
    pending: deque[Future[R]] = deque()
    try:
        for index in range(len(items)):
            pending.append(pool.submit(_call, index))
            if len(pending) > 2 * processes:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    except BrokenProcessPool:
        raise LockstepError("a helper process was killed; is there too little memory?") from None
    finally:
        pool.shutdown(cancel_futures=True)


def _adopt(parent: int, function: Callable[[Any], Any], items: Sequence[Any]) -> None:
    global _work, processes_max
    syscalls.die_with_parent(parent)
    syscalls.keep_freed_memory()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    _work, processes_max = (function, items), 1


def _call(index: int) -> Any:
    function, items = _work
    return function(items[index])
