"""Keeps a step open until all that it has put in the background has ended or rests.

Such a job may have no file open yet, and a stop would kill it. See journal/jobs-of-ranks.md.
"""

import functools
import multiprocessing.util
import os
import re
import signal
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Set
from pathlib import Path
from typing import Any

from lockstep.errors import ProgramError
from lockstep.linux import syscalls
from lockstep.worker.gang import proc
from lockstep.worker.gang.files import waits
from lockstep.worker.gang.files.waits import Work

WORK_S = 30.0
_START_S, _NAP_S = 3.0, 0.0005
_STREAK, _CALM_LOOKS = 3, 8  # A monitor runs for fewer looks in a row than a job.
_MONITORS = ("tqdm._monitor", "rich.live")  # Their threads write no file.
_OWN_BIT, _OTHER_BIT = (1 << signal.SIGRTMAX - n - 1 for n in (4, 5))  # As in `threads.c`.
_NEW_BITS = 3 << 31  # glibc blocks even its own two signals until a thread has begun to run.
_STATUS = re.compile(rb"(?ms)^State:\s*(\w).*^SigBlk:\s*(\w+)")

_BUSY = (
    "{name} is still at work {seconds:.0f} s after the step's end, or sleeps and will go on. A "
    "stop would lose what it has yet to write. Let the step wait for it. If it works for the whole "
    "run, start it before the first step, or name a process's program in rank.keep_open"
)

Sign = tuple[int, Work]
"""A process or a thread, and what it does at least."""


def signs_of(found: Mapping[int, Mapping[int, Work]], idle: Collection[int]) -> set[Sign]:
    """The threads that are known to be `idle` may wait with a time limit."""
    signs = set()
    for key, its in found.items():
        works = (work for thread, work in its.items() if work > Work.WAITS or thread not in idle)
        signs |= {(key, Work(each + 1)) for each in range(max(works, default=Work.RESTS))}
    return signs


class Jobs:
    """What was so throughout the ranks' start is no sign of a step's job, until it has ceased."""

    def __init__(self, pause: Callable[[float], object], name_of: Callable[[int], str]) -> None:
        self._pause, self._name_of = pause, name_of
        self._has_started = False
        self._may_last: set[Sign] = set()
        self._lasting: set[Sign] = set()

    def expects_some(self) -> bool:
        """Whether the next looks must show all that may last."""
        return bool(self._lasting) or not self._has_started

    def wait(self, at_work: Callable[[], Set[Sign]]) -> None:
        """After the start, and after each step."""
        limit_s, began = WORK_S if self._has_started else _START_S, time.monotonic()
        streaks, looks, calm = Counter[Sign](), 0, 0
        latest = deque[Set[Sign]](maxlen=_CALM_LOOKS)
        self._lasting -= self._ceased(at_work)
        while calm < _CALM_LOOKS:
            had_some, looks = bool(streaks), looks + 1
            latest.append(at_work() - self._lasting)
            streaks = Counter({each: streaks[each] + 1 for each in latest[-1]})
            if not (streaks or had_some) and looks > 1:
                break
            busy = {each for each in streaks if streaks[each] >= _STREAK}
            calm = 0 if busy else calm + 1
            if (waited_s := time.monotonic() - began) > limit_s:
                seen = Counter(each for its in latest for each in its)
                usual = {each for each in seen if seen[each] > _CALM_LOOKS / 2}
                self._give_up(busy if self._has_started else busy | usual)
                break
            if streaks:
                self._pause(_NAP_S + waited_s / 50)
        self._has_started = True

    def _ceased(self, at_work: Callable[[], Set[Sign]]) -> set[Sign]:
        """A thread may only seem to rest, behind a lock whose holder needs this core."""
        ceased = {*self._lasting}
        for _ in range(_CALM_LOOKS):
            if not (ceased := ceased and ceased - at_work()):
                break
            self._pause(_NAP_S)
        return ceased

    def _give_up(self, busy: set[Sign]) -> None:
        if self._has_started and (new := busy - self._may_last):
            raise ProgramError(_BUSY.format(name=self._name_of(max(new)[0]), seconds=WORK_S))
        self._may_last |= busy
        self._lasting |= busy


class Threads:
    """Those of a rank's program, and the processes that may wake them. A rank then flushes."""

    def __init__(self) -> None:
        self._jobs = Jobs(time.sleep, _name_of)

    def wait(self, program: int, kept_open: Iterable[bytes]) -> None:
        kept = [Path(os.fsdecode(each)) for each in kept_open]
        self._jobs.wait(lambda: self._at_work(program, kept))

    def _at_work(self, program: int, kept: Collection[Path]) -> set[Sign]:
        threads = {each.native_id: each for each in threading.enumerate() if each.native_id}
        ids = {*filter(_is_marked, {*proc.threads_of([program])} - {program, *threads})}
        ids |= {number for number, each in threads.items() if is_the_programs(each)}
        groups = {each: functools.partial(_with_children, each, kept) for each in ids}
        pids = {pid for has_tasks, pids in _pools() if has_tasks for pid in pids}
        if ids or self._jobs.expects_some():
            pids |= syscalls.children_of(program).difference(*map(proc.started_by, ids))
        for pid in pids:
            if not is_promised(pid, kept):
                groups[pid] = functools.partial(syscalls.threads_below, pid)
        idle = {number for number, each in threads.items() if _is_a_monitor(each)}
        idle.update(proc.threads_of(idle_workers()))
        found = waits.look(groups)
        pythons = [each for each in threads.keys() & found.keys() - idle if found[each].get(each)]
        if any(found[each][each] is Work.RUNS for each in pythons):  # They take turns at the GIL.
            found |= {each: {each: Work.RUNS} for each in pythons}
        return signs_of(found, idle)


def is_promised(pid: int, kept_open: Collection[Path]) -> bool:
    """Whether `rank.keep_open` has named its program, or one that it has started."""
    programs = filter(None, map(proc.program_of, proc.below([pid]))) if kept_open else ()
    return any(program.is_relative_to(kept) for program in programs for kept in kept_open)


def _with_children(thread: int, kept_open: Collection[Path]) -> Iterator[int]:
    """They count as one, so a monitor stays the same while it runs a program."""
    yield thread
    for pid in proc.started_by(thread):
        if not is_promised(pid, kept_open):
            yield from syscalls.threads_below(pid)


def idle_workers() -> list[int]:
    """Of this process's managers, and of its pools that have no task."""
    return [pid for has_tasks, pids in _pools() if not has_tasks for pid in pids]


def _pools() -> Iterator[tuple[bool, list[int]]]:
    """Whether each has a task, and its processes. Neither library has a public list."""
    registry: dict[Any, Any] = multiprocessing.util._finalizer_registry  # type: ignore[attr-defined]
    for each in [*registry.values()]:
        name, given = getattr(each._callback, "__name__", ""), each._args
        if name == "_finalize_manager":
            yield False, [given[0].pid]
        elif name == "_terminate_pool":
            yield bool(given[-1]), [its.pid for its in given[3] if hasattr(its, "pid")]
    for thread in threading.enumerate():  # An executor of `concurrent.futures`, or of joblib.
        if type(thread).__name__ == "_ExecutorManagerThread":
            its = vars(thread)
            yield bool(its.get("pending_work_items")), [*(its.get("processes") or ())]


def _is_marked(thread: int) -> bool:
    """Whether Python or the program's own code has started it. A library's may spin idly."""
    if not (found := _STATUS.search(proc.read(thread, "status"))):
        return False
    blocked = int(found[2], 16)
    is_new = found[1] == b"R" and blocked & _NEW_BITS == _NEW_BITS
    return is_new or blocked & (_OWN_BIT | _OTHER_BIT) == _OWN_BIT


def is_the_programs(thread: threading.Thread) -> bool:
    module = getattr(getattr(thread, "_target", None), "__module__", None)
    return thread is not threading.current_thread() and not str(module).startswith("lockstep.")


def _is_a_monitor(thread: threading.Thread) -> bool:
    """Or a compiled library's own, which has only called Python."""
    if type(thread).__name__ == "_DummyThread":
        return not _is_marked(thread.native_id or 0)
    return type(thread).__module__ in _MONITORS


def _name_of(number: int) -> str:
    if names := [each.name for each in threading.enumerate() if each.native_id == number]:
        return f"the thread {names[0]}"
    if any(number in pids for _, pids in _pools()):
        return "a pool's task"
    is_process = proc.process_of(number) == number
    return name_of_process(number) if is_process else f"a thread of {proc.name_of(number)}"


def name_of_process(pid: int) -> str:
    return f"{proc.name_of(pid)}, which a rank has started,"
