"""How long a waiting rank is without its core, and how much of that core a task gets.

python -m benchmarks.gang.loans
"""

import mmap
import os
import signal
import time

import numpy as np

from lockstep.board import GATE_BYTES, Gates
from lockstep.linux import syscalls
from lockstep.worker.gang import baton

_SECONDS = 1.0


def _count(counter: memoryview, until: float = float("inf")) -> None:
    while time.monotonic() < until:
        counter[0] += 1


def main() -> None:
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    gates, batons = Gates(syscalls.shared_memory("gates", GATE_BYTES)), baton.Batons(1)
    counter, parent = memoryview(mmap.mmap(-1, 8)).cast("q"), os.getpid()
    _count(counter, time.monotonic() + _SECONDS)
    alone, counter[0] = counter[0], 0
    gates.host(0, True)
    gates.offer(0)
    if not (guest := os.fork()):
        syscalls.die_with_parent(parent)
        gates.join(0)
        gates.enter()
        _count(counter)
    baton.lend_through(gates)
    baton.join(batons.fd, 0)
    batons.lend_at(0, 0)
    batons.start([[0]], True)
    baton.wait()
    polls = [time.monotonic()]
    while polls[-1] < polls[0] + _SECONDS:
        baton.native.sched_yield()
        polls.append(time.monotonic())
    os.kill(guest, signal.SIGKILL)
    gaps = np.diff(polls) * 1e6
    median, worst = np.percentile(gaps[gaps > 50], [50, 99])
    print(f"a loan: {median:.0f} µs, 1% over {worst:.0f}; the task gets {counter[0] / alone:.2f}")


if __name__ == "__main__":
    main()
