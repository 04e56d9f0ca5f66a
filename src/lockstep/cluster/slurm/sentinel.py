"""Requeues a job that has lost its first host.

`--no-kill` lets a job outlast its other hosts. But Slurm then also keeps a job whose script has
died with the first one, idle until its time limit. If the host is alive when it is set DOWN, Slurm
kills the script, and ends the job as failed. So two other hosts watch for both.
"""

import itertools
import os
import signal
import subprocess
import threading
from pathlib import Path

from lockstep.cluster.hosts import remote
from lockstep.cluster.slurm.slurm import Start

SENTINELS = 2
_ASK_EVERY_S = 20.0  # Slurm itself takes 300 s, by default, to give a host up.


def watch(first_host: str, any_hosts: bool = False) -> None:
    """Runs on another host. It prints nothing, as its `srun` dies with the first host."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])  # It also begins a grace time.
    start, hosts = Start.this(), () if any_hosts else None
    while not start.has_ended():
        state = start.state() if remote.lost_to_slurm({first_host}) else None
        if state and (start.requeue(hosts) if state.can_requeue else start.cancel()):
            return
        signal.sigtimedwait([signal.SIGTERM], _ASK_EVERY_S)
    if start.was_killed() and start.has_lost(first_host):
        start.requeue(hosts)


class Sentinels:
    """The steps that run `watch`. Under `salloc` there are none, as no script runs on a host."""

    def __init__(self, log: Path, any_hosts: bool = False) -> None:
        self._log = log
        self._options = ["--any-hosts"] * any_hosts
        self._first = os.environ.get("SLURMD_NODENAME", "")
        hosts = remote.read_allocation(None).hosts if self._first else []
        self._others = [name for name in reversed(hosts) if name != self._first]
        self._turns = itertools.cycle(self._others)
        self._steps: dict[str, subprocess.Popen[bytes]] = {}
        self._lock = threading.Lock()

    def tend(self) -> None:
        """One that has ended, with its host or otherwise, is replaced on the next host."""
        with self._lock:
            self._steps = {name: step for name, step in self._steps.items() if step.poll() is None}
            while len(self._steps) < min(SENTINELS, len(self._others)):
                if (name := next(self._turns)) not in self._steps:
                    watch = ["cluster", "watch", self._first, *self._options]
                    self._steps[name] = remote.begin_on(name, watch, self._log)

    def close(self) -> None:
        with self._lock:
            self._others = []
            for step in self._steps.values():
                step.kill()
                step.wait()
