"""Marks a process so that all which it starts can be found, whatever becomes of their parents.

The marks are the two limits on file locks. Linux does not enforce those, and hands them down
through every fork, exec and new session. The hard one names a *family*, and the soft one a *branch*
of it. As a script, this kills a family, so it imports only the standard library.
"""

import contextlib
import os
import random
import resource
import signal
import sys

_RLIMIT_LOCKS = 10
_FAMILIES = range(1 << 40, 1 << 62)  # No site sets such a limit.


def new_family() -> int | None:
    """None if the site's own limit leaves no room for one."""
    limit = resource.getrlimit(_RLIMIT_LOCKS)[1]
    end = _FAMILIES.stop if limit == resource.RLIM_INFINITY else limit
    return random.SystemRandom().randrange(_FAMILIES.start, end) if end > _FAMILIES.start else None


def join_family(family: int) -> None:
    resource.setrlimit(_RLIMIT_LOCKS, (0, family))


def leave_family() -> None:
    branch, family = resource.getrlimit(_RLIMIT_LOCKS)
    if family in _FAMILIES:
        resource.setrlimit(_RLIMIT_LOCKS, (branch, family - 1))


def has_left(pid: int, family: int) -> bool:
    return marks_of(pid)[1] == family - 1


def begin_branch(branch: int) -> None:
    with contextlib.suppress(ValueError):  # It is beyond the site's own limit.
        resource.setrlimit(_RLIMIT_LOCKS, (branch, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def marks_of(pid: int) -> tuple[int, int]:
    """Its branch and its family. Both are -1 if it has ended, or is another account's."""
    try:
        return resource.prlimit(pid, _RLIMIT_LOCKS)
    except OSError:
        return -1, -1


def kill_family(family: int) -> None:
    """All stop first, so that none starts another, or acts on another's death."""
    stopped = set[int]()
    while found := _members(family) - stopped:
        _signal_all(found, signal.SIGSTOP)
        stopped |= found
    _signal_all(stopped, signal.SIGKILL)


def _signal_all(pids: set[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)


def _members(family: int) -> set[int]:
    pids = (int(name) for name in os.listdir("/proc") if name.isdigit())  # noqa: PTH208
    return {pid for pid in pids if marks_of(pid)[1] == family}


if __name__ == "__main__" and int(sys.argv[1]) in _FAMILIES:
    kill_family(int(sys.argv[1]))
