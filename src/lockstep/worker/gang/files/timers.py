"""Fails a step that leaves a timer of its rank running, whose handler may have yet to write.

Waiting for it would set off a watchdog, which looks the same. See journal/jobs-of-ranks.md.
"""

import contextlib
import ctypes
import re
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from lockstep.errors import ProgramError
from lockstep.worker.gang import baton, proc
from lockstep.worker.gang.files import waits

_ALARM = -1  # In place of a POSIX timer's id, as in `alarms.c`.
_ROUNDING_NS = 10_000
_LISTED = re.compile(rb"ID: (\d+)\nsignal: (\d+)/\w+\nnotify: (\w+)/(\w+)\.\d+\nClockID: (-?\d+)")
_TAKEN = re.compile(rb"Sig(?:Blk|Cgt):\s*(\w+)")
_CPU_CLOCKS = (time.CLOCK_PROCESS_CPUTIME_ID, time.CLOCK_THREAD_CPUTIME_ID)

_RUNNING = (
    "the step has set an alarm or a timer for {name}, which still runs at its end. A stop would "
    "lose what its handler has yet to write. Wait for it or cancel it within the step, or set it "
    "once, before the first step. If it is a watchdog's or a profiler's, call "
    "rank.keep_open({name}) in main()"
)


class Setting(NamedTuple):
    """All are 0 if the timer does not run."""

    due_ns_min: int
    due_ns_max: int
    period_ns: int

    def continues(self, first: "Setting") -> bool:
        if self.period_ns or first.period_ns:
            return self.period_ns == first.period_ns
        gap_ns = max(self.due_ns_min - first.due_ns_max, first.due_ns_min - self.due_ns_max)
        return gap_ns < _ROUNDING_NS


class Timers:
    """Those that run before a program's first step belong to the run, as each start sets them."""

    def __init__(self) -> None:
        self.promised: set[int] = set()  # Signals.
        self._first: dict[int, dict[int, Setting]] = {}

    @contextlib.contextmanager
    def checked(self, program: int, read: Callable[[int], Setting]) -> Iterator[None]:
        """Around the wait for its threads, which a timer may wake, and which may set one."""
        if program in self._first:
            self._check(program, read)
            yield
            self._check(program, read)
        else:
            yield
            self._first[program] = {timer: read(timer) for timer, _, _ in _timers_of(program)}

    def _check(self, program: int, read: Callable[[int], Setting]) -> None:
        for timer, number, is_for_a_thread in _timers_of(program):
            if number in self.promised or not any(setting := read(timer)):
                continue
            if (first := self._first[program].get(timer)) and setting.continues(first):
                continue
            if is_for_a_thread or _takes(program, number):
                raise ProgramError(_RUNNING.format(name=_name_of(number)))


def read_own(timer: int) -> Setting:
    found = (ctypes.c_int64 * len(Setting._fields))()
    baton.native.lockstep_read_timer(timer, found)
    return Setting(*found)


def _timers_of(pid: int) -> Iterator[tuple[int, int, bool]]:
    """Each with its signal, and whether one thread gets that. CPU time passes only in steps."""
    yield _ALARM, signal.SIGALRM, False
    with contextlib.suppress(OSError):
        listed = Path(f"/proc/{pid}/timers").read_bytes()
        for timer, number, how, whom, clock in _LISTED.findall(listed):
            counts_cpu_time = int(clock) < 0 or int(clock) in _CPU_CLOCKS
            if not (how == b"none" or counts_cpu_time or int(number) == waits.BATON_SIGNAL):
                yield int(timer), int(number), whom == b"tid"


def _takes(pid: int, number: int) -> bool:
    """With a handler, or by blocking it for `sigwait`. Otherwise it can only fail the rank."""
    return any(int(mask, 16) >> number - 1 & 1 for mask in _TAKEN.findall(proc.read(pid, "status")))


def _name_of(number: int) -> str:
    with contextlib.suppress(ValueError):
        return f"signal.{signal.Signals(number).name}"
    return str(number)
