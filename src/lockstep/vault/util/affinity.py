"""Keeps all threads on one CPU while the vault has little bulk work.

They take turns at the GIL anyway, and waking a thread on another CPU costs more than most of
those turns. Bulk work runs outside the GIL, so it gets every CPU back at once.
Otherwise it keeps to its agent's CPUs, which leave out those of a gang's ranks where they can.
"""

import contextlib
import os
import threading
from pathlib import Path

_ITEMS_MIN = 8
_BULK_BYTES = 32 << 20
"""A tick, which is about a quarter of a core's work."""

_TICKS_MAX = 10
"""Then the scheduler gets a tick to find a better CPU."""

_TICKS_AFTER_BULK = 60


class CpuAffinity:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._all = self._cpus = os.sched_getaffinity(0)
        self._items = 0
        self._nbytes = 0
        self._ticks_left = 0  # Until the next decision.

    def count(self, nbytes: int) -> None:
        self._items += 1
        self._nbytes += nbytes
        if self._nbytes >= _BULK_BYTES:
            with self._lock:
                self._keep_to(self._all)
                self._ticks_left = _TICKS_AFTER_BULK

    def tick(self) -> None:
        with self._lock:
            busy, self._items, self._nbytes = self._items >= _ITEMS_MIN, 0, 0
            if self._ticks_left:
                self._ticks_left -= 1
            elif (of_agent := _of_agent()) and of_agent < self._all:
                self._keep_to(of_agent)
            elif self._cpus != self._all:
                self._keep_to(self._all)
            elif busy:
                self._ticks_left = _TICKS_MAX
                self._keep_to({_last_cpu()})

    def _keep_to(self, cpus: set[int]) -> None:
        if cpus != self._cpus:
            self._cpus = cpus
            _confine(cpus)


def _of_agent() -> set[int]:
    with contextlib.suppress(OSError):
        return os.sched_getaffinity(os.getppid())
    return set()


def _last_cpu() -> int:
    return int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[36])


def _confine(cpus: set[int]) -> None:
    # The main thread goes first, since most others start from it and inherit its CPUs.
    for thread in threading.enumerate():
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread.native_id or 0, cpus)
