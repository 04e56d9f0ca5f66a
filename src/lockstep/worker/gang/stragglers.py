"""Notices the ranks of a node that others may be waiting for. See journal/gang-health.md."""

import os
import re
import signal
import time
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from lockstep.errors import ProgramError
from lockstep.linux import syscalls
from lockstep.protocol.gang import IN_DOUBT
from lockstep.protocol.work import Straggling
from lockstep.worker.gang import proc

_BUSY_SHARE = 0.02  # Of a core. Passing the baton takes less.
_WAITING = 2 * _BUSY_SHARE  # So a rank that mostly waits for its core is busy too.
_UNSEEN_S_MAX = 2.0  # In a longer gap between two looks, the whole gang may have stood still.
_IN_LAUNCH = 1 / 4  # Libraries then wait for name servers and for cold file systems.
_HELPERS_LOOK_S, _HELPERS_SLEEP_S, _HELPERS_WORK_S = 0.25, 30.0, 600.0
_BELOW_MPI = re.compile(
    rb"\[vdso]|/(mca_|ld-|lib(mpi|fabric|open-pal|event|uc[mpst]|c[-.]|pthread))[^/]*$"
)


class _Activity(NamedTuple):
    cpu_s: float
    traffic: list[bytes]  # Its counts of bytes read and written.
    sleeps: bool  # For a set time.

    def is_busy_since(self, then: "_Activity", elapsed_s: float) -> bool:
        has_computed = abs(self.cpu_s - then.cpu_s) > _BUSY_SHARE * elapsed_s
        return has_computed or self.traffic != then.traffic


class Stragglers:
    """For one turn."""

    def __init__(
        self, waits: Mapping[int, int], ranks: int, is_steady: bool, is_launch: bool
    ) -> None:
        """`waits` says how often each rank here has waited for another of all the `ranks`."""
        self._waits, self._ranks, self._is_steady = waits, ranks, is_steady
        self._weight = _IN_LAUNCH if is_launch else 1.0
        self._seen: dict[int, tuple[_Activity, float]] = {}  # With how long it has been stuck.
        self._looked_at = time.monotonic()
        self.is_pausing = False  # Some rank slept for a set time, or read or wrote.
        self.is_working = False  # At the last look, some rank was getting on by itself.

    def look(
        self, pids: Mapping[int, int], waits: Mapping[int, int], lending: Iterable[int] = ()
    ) -> Straggling | None:
        """`pids` has the ranks that have not ended their turn. Those `lending` await a task."""
        before_at, self._looked_at = self._looked_at, time.monotonic()
        elapsed_s = min(self._looked_at - before_at, _UNSEEN_S_MAX)
        before, self._seen, computing = self._seen, {}, 0
        self.is_working = self.is_pausing = False
        if any(waits[rank] == self._waits[rank] for rank in lending):
            pids, self.is_working = {}, True  # A task is late, and holds up these ranks.
        for rank in (each for each in pids if waits[each] == self._waits[each]):
            now = _activity(pids[rank])
            then, stuck_s = before.get(rank, (None, 0.0))
            if then is None or now.traffic != then.traffic:
                stuck_s = 0.0
            elif abs(now.cpu_s - then.cpu_s) > _BUSY_SHARE * elapsed_s:
                stuck_s = (stuck_s + IN_DOUBT * elapsed_s) * self._is_steady
                computing += 1
            else:
                stuck_s += elapsed_s * (IN_DOUBT if now.sleeps else self._weight)
            self.is_working |= bool(then and (now.sleeps or now.is_busy_since(then, elapsed_s)))
            self.is_pausing |= bool(then and (now.sleeps or now.traffic != then.traffic))
            self._seen[rank] = now, stuck_s
        self._waits = waits
        times_s = [stuck_s for _, stuck_s in self._seen.values()]
        if not times_s:
            return None
        return Straggling(min(self._seen), min(times_s), computing / self._ranks)


def await_helpers(pids: Callable[[], set[int]], pause: Callable[[float], object]) -> None:
    """Lets the processes that ranks have left behind end their work, such as a `gzip &`.

    One that waits for input has none. One that mostly sleeps, like a monitor, gets a limited time.
    """
    before: dict[int, _Activity] = {}
    slept_s = worked_s = 0.0
    while now := {pid: _activity(pid) for pid in pids()}:
        if active := [*filter(proc.is_active, now)]:
            worked_s += _HELPERS_LOOK_S
            if worked_s > _HELPERS_WORK_S:
                name = proc.name_of(active[0])
                raise ProgramError(
                    f"{name}, which a rank has started, is still at work {_HELPERS_WORK_S:.0f} s "
                    "after main() has returned. Let main() wait for it, or end it"
                )
        else:
            slept_s += _HELPERS_LOOK_S
            are_blocked = now == before and not any(each.sleeps for each in now.values())
            if are_blocked or slept_s > _HELPERS_SLEEP_S:
                return
        before = now
        pause(_HELPERS_LOOK_S)


def is_in_own_code(pid: int) -> bool:
    """Stops a child for a moment, and tells whether that was outside of what a wait in MPI runs."""
    os.kill(pid, signal.SIGSTOP)
    try:
        os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        call = proc.read(pid, "syscall").split()
    finally:
        os.kill(pid, signal.SIGCONT)
    for line in proc.read(pid, "maps").splitlines() if len(call) > 1 else ():
        start, end = (int(each, 16) for each in line.split()[0].split(b"-"))
        if start <= int(call[-1], 16) < end:
            return not _BELOW_MPI.search(line)
    return False


def _activity(pid: int) -> _Activity:
    """Of a process and all that it has started."""
    cpu_s, traffic, sleeps = 0.0, list[bytes](), False
    for thread in syscalls.threads_below(pid):
        running_s, waiting_s = proc.schedule_times(thread)
        cpu_s += running_s + _WAITING * waiting_s
        traffic += (line for line in proc.read(thread, "io").splitlines() if b"sysc" not in line)
        sleeps |= b"nanosleep" in proc.read(thread, "wchan")
    return _Activity(cpu_s, traffic, sleeps)
