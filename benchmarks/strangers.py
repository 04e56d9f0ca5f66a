"""Slows a node as a stranger's job would: with busy processes pinned to its cores."""

import contextlib
import multiprocessing
import os
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Self

import psutil

from lockstep.errors import LockstepError

_PROBE_S = 1.0
_AUTOGROUP = Path("/proc/sys/kernel/sched_autogroup_enabled")


class Strangers:
    def __init__(self, cpus: Sequence[int], times: int, niceness: int = 0) -> None:
        self._cpus = cpus
        self._processes = [
            multiprocessing.Process(target=_spin, args=(cpu, niceness, os.getpid()), daemon=True)
            for cpu in cpus
            for _ in range(times - 1)
        ]
        self._since: float | None = None
        self._active_s = 0.0
        self.fraction = 1.0

    def __enter__(self) -> Self:
        for process in self._processes:
            process.start()
        # Their CPU time during the run would also count cores that a contender leaves idle.
        with ProcessPoolExecutor(len(self._cpus)) as pool:
            self.fraction = sum(pool.map(_share, self._cpus)) / len(self._cpus)
        self._signal(signal.SIGSTOP)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def set_active(self, active: bool) -> None:
        if active and self._since is None:
            self._check_sessions()
            self._signal(signal.SIGCONT)
            self._since = time.monotonic()
        elif not active and self._since is not None:
            self._signal(signal.SIGSTOP)
            self._active_s += time.monotonic() - self._since
            self._since = None

    def _check_sessions(self) -> None:
        """Linux may share a core out by session first, and then `fraction` would be wrong."""
        if not (_AUTOGROUP.exists() and int(_AUTOGROUP.read_text())):
            return
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(ProcessLookupError, psutil.Error):
                there = set(process.cpu_affinity()) & {*self._cpus}
                if there and os.getsid(process.pid) != os.getsid(0):
                    raise LockstepError(
                        f"process {process.name()} has a session of its own, so the kernel's "
                        "autogroups would give it more of a slow core than was measured"
                    )

    @property
    def lost_core_s(self) -> float:
        return self._active_s * len(self._cpus) * (1 - self.fraction)

    def _signal(self, number: int) -> None:
        for process in self._processes:
            os.kill(process.pid, number)


def _spin(cpu: int, niceness: int, parent: int) -> None:
    os.sched_setaffinity(0, [cpu])
    os.nice(niceness)
    while os.getppid() == parent:
        sum(range(10_000))


def _share(cpu: int) -> float:
    """The part of a core that one more busy process gets."""
    os.sched_setaffinity(0, [cpu])
    began, used = time.monotonic(), time.process_time()
    while time.monotonic() < began + _PROBE_S:
        pass
    return (time.process_time() - used) / (time.monotonic() - began)
