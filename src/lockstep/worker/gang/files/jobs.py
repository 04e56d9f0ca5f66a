"""Keeps a step open while work that it has put in the background goes on.

Such a job may have no file open yet, and a stop would kill it.
See journal/bugs/background-job-lost-its-file.md.
"""

import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Set

from lockstep.errors import ProgramError
from lockstep.worker.gang import proc

WORK_S = 30.0
_START_S, _NAP_S = 3.0, 0.0005
_STREAK, _CALM_LOOKS = 3, 8  # A monitor is at work for fewer looks in a row than a job.
_THREADS = 0  # They count as one, since all but one may sleep for Python's lock.

_BUSY = (
    "{name} is still at work {seconds:.0f} s after the step's end, and a stop would lose what it "
    "has yet to write. Let the step wait for it. If it works for the whole run, start it before "
    "the first step"
)


class Jobs:
    """What was at work throughout the ranks' start is no step's job, until it has come to rest."""

    def __init__(self, pause: Callable[[float], object], name_of: Callable[[int], str]) -> None:
        self._pause, self._name_of = pause, name_of
        self._has_started = False
        self._may_last: set[int] = set()
        self._lasting: set[int] = set()

    def wait(self, at_work: Callable[[], Set[int]]) -> None:
        """After the start, and after each step."""
        limit_s, began = WORK_S if self._has_started else _START_S, time.monotonic()
        streaks, looks, calm = Counter[int](), 0, 0
        if self._lasting:
            self._lasting &= at_work() | at_work()
        while calm < _CALM_LOOKS:
            had_some, looks = bool(streaks), looks + 1
            streaks = Counter({each: streaks[each] + 1 for each in at_work() - self._lasting})
            if not (streaks or had_some) and looks > 1:
                break
            busy = {each for each in streaks if streaks[each] >= _STREAK}
            calm = 0 if busy else calm + 1
            if (waited_s := time.monotonic() - began) > limit_s:
                self._give_up(busy)
                break
            if streaks:
                self._pause(_NAP_S + waited_s / 50)
        self._has_started = True

    def _give_up(self, busy: set[int]) -> None:
        if self._has_started and (new := busy - self._may_last):
            raise ProgramError(_BUSY.format(name=self._name_of(max(new)), seconds=WORK_S))
        self._may_last |= busy
        self._lasting |= busy


class Threads:
    """Those of a rank's Python. The ones of native libraries may spin while they have no work."""

    def __init__(self) -> None:
        self._jobs = Jobs(time.sleep, lambda _: f"the thread {self._latest}")
        self._latest = ""

    def wait(self) -> None:
        threads = [*filter(_is_the_programs, threading.enumerate())]
        self._jobs.wait(lambda: self._at_work(threads))

    def _at_work(self, threads: Collection[threading.Thread]) -> set[int]:
        for each in threads:
            if each.native_id and proc.is_running(each.native_id):
                self._latest = each.name
                return {_THREADS}
        return set()


def _is_the_programs(thread: threading.Thread) -> bool:
    module = getattr(getattr(thread, "_target", None), "__module__", None)
    return thread is not threading.current_thread() and not str(module).startswith("lockstep.")
