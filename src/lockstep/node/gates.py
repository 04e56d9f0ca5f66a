"""The agent's side of the gates of one run's workers. See `board/gate.h`."""

import asyncio
import contextlib
import os
import time
import weakref
from collections.abc import Iterable

from lockstep.board import GATE_BYTES, Gates, freezing
from lockstep.linux import syscalls

_NAP_S, _BARRING_S = 50e-6, 0.2  # A loan is over in well under a millisecond, if it has a CPU.
_LOOK_S = 0.001


class Gatekeeper:
    def __init__(self, rows: int) -> None:
        self.fd = syscalls.shared_memory("lockstep-gates", rows * GATE_BYTES)
        weakref.finalize(self, os.close, self.fd)
        self.gates = Gates(self.fd)
        self.shut: set[int] = set()  # The rows whose cores have a host, or are about to.
        self._offers: list[int] = []
        self._relieved: dict[int, tuple[asyncio.TimerHandle, int]] = {}  # With the guest's process.

    def offer(self, row: int) -> None:
        """The row's worker wakes at the next `flush`, when it has been sent its request."""
        self._offers.append(row)

    def flush(self) -> None:
        while self._offers:
            self.gates.offer(self._offers.pop())

    def close(self, rows: Iterable[int]) -> None:
        for row in rows:
            self.shut.add(row)
            self.gates.host(row, True)

    def open(self, row: int, pid: int = 0, cpu: int | None = None) -> None:
        """Its worker has that `cpu` to itself again, wherever a rank has run it."""
        if row in self.shut:
            self.shut.remove(row)
            if self.gates.take_move(row) and pid and cpu is not None:
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(pid, {cpu})
            self.gates.host(row, False)
            freezing.thaw(self.gates, row, pid)

    def evict(self, row: int, guest: int, by_force: bool = False) -> bool:
        """Returns whether the worker still has the core of a shut gate."""
        is_awake = self.gates.evict(row, guest)
        if is_awake and guest and (by_force or self.gates.has_company(row)):
            return not freezing.freeze(self.gates, row, guest)
        return is_awake

    def freeze_again(self, row: int, guest: int) -> None:
        """After a SIGCONT to the whole run."""
        if self.gates.thaw(row):
            self.evict(row, guest, by_force=True)

    def relieve(self, row: int, host: int, guest: int) -> None:
        """Lets a task run whenever the task that has suspended it sleeps, perhaps for its lock."""
        if row in self._relieved:
            self._relieved.pop(row)[0].cancel()
        self._let_run(row, guest, not syscalls.has_runnable_thread(host))
        again = asyncio.get_running_loop().call_later(_LOOK_S, self.relieve, row, host, guest)
        self._relieved[row] = again, guest

    def end_relief(self, row: int) -> None:
        if row in self._relieved:
            again, guest = self._relieved.pop(row)
            again.cancel()
            self._let_run(row, guest, False)

    def _let_run(self, row: int, guest: int, runs: bool) -> None:
        if row not in self.shut:
            return
        self.gates.host(row, not runs)
        if runs:
            freezing.thaw(self.gates, row, guest)
        else:
            self.evict(row, guest)

    def bar(self, is_barred: bool) -> None:
        """Ends all loans, since a guest that is stopped during one may have the board's lock."""
        until = time.monotonic() + _BARRING_S
        while self.gates.bar(is_barred) and is_barred and time.monotonic() < until:
            time.sleep(_NAP_S)
