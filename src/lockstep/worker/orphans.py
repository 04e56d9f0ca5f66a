"""Keeps hold of the processes that user code has left behind, so that they can be ended."""

import contextlib
import ctypes
import os
import signal
import time
from collections.abc import Collection

from lockstep.linux import lineage, syscalls

_PR_SET_CHILD_SUBREAPER = 36
_ENDING_S = 2.0


class Orphans:
    """From now on, each descendant of this process that loses its parent becomes its child."""

    def __init__(self) -> None:
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
        self._earlier = syscalls.children_of(os.getpid())

    def beside(self, own: Collection[int]) -> set[int]:
        """The living children that are not this process's `own`. Ended ones are reaped."""
        adopted = syscalls.children_of(os.getpid()).difference(self._earlier, own)
        return {pid for pid in adopted if not os.waitpid(pid, os.WNOHANG)[0]}

    def kill(self, own: Collection[int] = (), branch: int | None = None) -> None:
        """All of them, or those of one `lineage` branch."""
        known = {*own}
        # One may have forked while it was being killed.
        while found := {n for n in self.beside(known) if branch in (None, lineage.marks_of(n)[0])}:
            kill_children(found)
            known |= found


def has_children() -> bool:
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def kill_children(pids: Collection[int]) -> None:
    """Waits for their ends, unless one sleeps on in the kernel, where it needs no core."""
    syscalls.signal_trees(pids, signal.SIGKILL)
    until = time.monotonic() + _ENDING_S
    while pids := [pid for pid in pids if not os.waitpid(pid, os.WNOHANG)[0]]:
        if time.monotonic() > until and not any(syscalls.Thread(n).is_runnable() for n in pids):
            return
        time.sleep(0.002)
