"""How a rank's process begins and ends."""

import contextlib
import os
import signal
import socket
import traceback

from lockstep.linux import syscalls
from lockstep.protocol import work
from lockstep.worker.gang import baton

_FORKING_S = 1.0


def fork_asleep(batons: baton.Batons, seat: int) -> int:
    """The child returns with its baton. Until it sleeps, it has this process's core."""
    parent, (waiting, awake) = os.getpid(), socket.socketpair()
    with waiting, awake:
        if pid := os.fork():
            awake.close()
            waiting.settimeout(_FORKING_S)  # A signal may have stopped the child.
            with contextlib.suppress(TimeoutError):
                waiting.recv(1)
            return pid
        try:
            syscalls.die_with_parent(parent)
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            baton.join(batons.fd, seat)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
    baton.wait()
    return 0


def has_ended(pid: int) -> bool:
    return bool(os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))


def death_of(rank: int, code: int) -> work.Raised:
    tries = work.KILLS_MAX if -code in (signal.SIGKILL, signal.SIGTERM) else work.CRASHES_MAX
    return work.Raised(
        f"rank {rank} {syscalls.describe_exit(code)}", tries=tries if code < 0 else 2
    )
