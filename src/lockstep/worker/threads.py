"""The threads of a program's libraries: finds them, lends them a wide task's cores, awaits them."""

import contextlib
import os
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from lockstep.linux import syscalls

_NAP_S = 50e-6
_SPIN_S_MAX = 0.25
"""Of CPU time for each thread. Libraries spin for less, so this one is the task's own."""
_NOT_MISSED = ("async", "jemalloc_bg_thd")
"""Threads that a forked process does without: that of UCX, under MPI, and an allocator's."""
_EXIT_LOOKS, _EXIT_LOOK_EVERY_S = 3, 0.02


def exist() -> bool:
    """Whether this process has other threads that it may rely on."""
    names = []
    for thread in _others():
        with contextlib.suppress(OSError):  # It has just ended.
            names.append(Path(f"/proc/self/task/{thread}/comm").read_text(errors="replace"))
    return any(name.strip() not in _NOT_MISSED for name in names)


def prevent_forking() -> bool:
    """Whether a fork of this process would wait for threads that it does not have."""
    if numba := sys.modules.get("numba"):
        # Once used, its OpenMP layer ends any forked process, even with one thread.
        with contextlib.suppress(ValueError):
            return bool(numba.threading_layer())
    # A joined thread stays listed until it has had a CPU on which to end, however long that takes.
    for _ in range(_EXIT_LOOKS):
        if not exist():
            return False
        time.sleep(_EXIT_LOOK_EVERY_S)
        wait_for_others()
    return exist()


def wait_for_others() -> None:
    """A pool's thread reports that its work is done, and only then goes to sleep."""
    _wait_until_asleep(_others())


@contextlib.contextmanager
def widened(cpus: Sequence[int], home: int | None) -> Iterator[None]:
    """Ends with every other thread asleep. `home` is the worker's CPU, or None on virtual cores."""
    if home is not None:
        _pin_all(cpus)
    try:
        _limit_pools(len(cpus))
        yield
    finally:
        # Not back to what they were: a library that the task has loaded may be wide by now, too.
        _limit_pools(1)
        wait_for_others()
        if home is not None:
            _pin_all([home])


def _limit_pools(threads: int) -> None:
    import threadpoolctl  # Only wide tasks pay for it.

    for library in threadpoolctl.ThreadpoolController().lib_controllers:
        before = set(_threads())
        library.set_num_threads(threads)
        # OpenBLAS starts its threads here, and NumPy and SciPy have a pool each.
        _wait_until_asleep(set(_threads()) - before)


def _wait_until_asleep(ids: set[int]) -> None:
    others = [syscalls.Thread(each) for each in ids]
    limit_s = _others_cpu_s() + _SPIN_S_MAX * len(others)
    while any(each.is_runnable() for each in others) and _others_cpu_s() < limit_s:
        time.sleep(_NAP_S)


def _others_cpu_s() -> float:
    return time.process_time() - time.thread_time()


def _pin_all(cpus: Sequence[int]) -> None:
    for thread in _threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cpus)


def _others() -> set[int]:
    return set(_threads()) - {threading.get_native_id()}


def _threads() -> Iterator[int]:
    return (int(each.name) for each in Path("/proc/self/task").iterdir())
