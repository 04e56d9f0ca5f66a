"""Suspends a task that has threads or child processes, which its own sleep would not stop.

See journal/suspending-tasks.md.
"""

import signal
import time

from lockstep.board import Gates
from lockstep.linux import syscalls

_STOPPING_S, _NAP_S = 0.005, 1e-4


def freeze(gates: Gates, row: int, worker: int) -> bool:
    """Returns whether it now stands still. If not, it was at a bad moment: try again."""
    syscalls.signal_trees([worker], signal.SIGSTOP)
    until = time.monotonic() + _STOPPING_S
    while (is_awake := syscalls.has_runnable_thread(worker)) and time.monotonic() < until:
        time.sleep(_NAP_S)
    if not is_awake and gates.freeze(row):
        syscalls.signal_trees([worker], signal.SIGSTOP)  # It may have forked in between.
        return True
    syscalls.signal_trees([worker], signal.SIGCONT)
    return False


def thaw(gates: Gates, row: int, worker: int) -> None:
    """Once its gate is open again."""
    if gates.thaw(row) and worker:
        syscalls.signal_trees([worker], signal.SIGCONT)
