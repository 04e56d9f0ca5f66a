"""Signals to a test's own processes, which may start others or end at any moment."""

import contextlib
import signal
from pathlib import Path

import psutil

from lockstep.linux.syscalls import children_of
from tests.waiting import eventually


def send(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def freeze(processes):
    """Stops them and all that they have started, and returns those once every thread stands still.

    Parents go first: a stopped one starts no child, and replaces none.
    """
    left, found = set(processes), []
    while left:
        parents = left - {child for each in left for child in _children(each)}
        send(parents, signal.SIGSTOP)
        _await_states(parents, "TtZX")
        found += parents
        left = {*left, *(child for each in parents for child in _children(each))} - {*found}
    return found


@contextlib.contextmanager
def frozen(processes):
    stopped = freeze(processes)
    try:
        yield
    finally:
        send(reversed(stopped), signal.SIGCONT)


def kill(processes):
    """With all that they have started. None of them sees another die."""
    send(stopped := freeze(processes), signal.SIGKILL)
    _await_states(stopped, "ZX")


def all_processes():
    """psutil's own listing can raise an `OSError` for a stranger's process that is just ending."""
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error, OSError):
            yield psutil.Process(pid)


def family(process):
    """It and its descendants."""
    return [process, *(each for child in _children(process) for each in family(child))]


def _children(process):
    """psutil would read every process of the machine, which takes seconds on a crowded one."""
    found = []
    for pid in children_of(process.pid) if process.is_running() else ():
        with contextlib.suppress(psutil.NoSuchProcess):
            found.append(psutil.Process(pid))
    return found


def _await_states(processes, wanted):
    def others():
        return {state for each in processes for state in _thread_states(each)} - {*wanted}

    eventually(others, holds=lambda states: not states, every_s=0.005)


def _thread_states(process):
    with contextlib.suppress(OSError):  # It has ended.
        for thread in Path(f"/proc/{process.pid}/task").iterdir() if process.is_running() else ():
            with contextlib.suppress(OSError):
                yield (thread / "stat").read_text(errors="replace").rpartition(") ")[2][0]
