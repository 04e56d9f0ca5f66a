"""The agent's side of the gates of one run's workers. See `board/gate.h`."""

import asyncio
import contextlib
import os
import time
import weakref
from collections.abc import Iterable
from typing import NamedTuple

from lockstep.board import GATE_BYTES, Gates, freezing
from lockstep.linux import syscalls

_NAP_S, _BARRING_S = 50e-6, 0.2  # A loan is over in well under a millisecond, if it has a CPU.
_LOOK_S = 0.001
LOOKS_GENTLE = 50  # A task that has not slept by then has blocked the signal.
_SLICE_S, _HALF_S = 0.02, 0.5
_URGENT_S = 15.0  # No task of a step that P5 covers takes longer.


class _Relief(NamedTuple):
    task: asyncio.Task[None]
    host: int  # These two are processes.
    guest: int


class Gatekeeper:
    def __init__(self, cores: int) -> None:
        self._cores = cores  # Each has a guest's row, and a host's that is higher by so many.
        self.fd = syscalls.shared_memory("lockstep-gates", 2 * cores * GATE_BYTES)
        weakref.finalize(self, os.close, self.fd)
        self.gates = Gates(self.fd)
        self.shut: set[int] = set()  # The rows whose cores have a host, or are about to.
        self._offers: list[int] = []
        self._relieved: dict[int, _Relief] = {}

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

    def relieve(self, row: int, host: int, guest: int, ran_s: float) -> None:
        """Lets a task run in place of the one that has suspended it, and may wait for its lock.

        Call it every second. A `host` that never sleeps gives up a slice of that.
        """
        self.end_relief(row)
        if syscalls.has_runnable_thread(host):
            slice_s = _SLICE_S if ran_s < _URGENT_S else _HALF_S
            relief = self._give_slice(row, host, guest, slice_s)
        else:
            relief = self._fill_sleeps(row, host, guest)
        self._relieved[row] = _Relief(asyncio.create_task(relief), host, guest)

    def end_relief(self, row: int) -> None:
        if relief := self._relieved.pop(row, None):
            relief.task.cancel()
            self._let_run(row, relief.guest, False)
            self.open(row + self._cores, relief.host)

    def end_reliefs(self) -> None:
        for row in [*self._relieved]:
            self.end_relief(row)

    async def _fill_sleeps(self, row: int, host: int, guest: int) -> None:
        while True:
            self._let_run(row, guest, not syscalls.has_runnable_thread(host))
            await asyncio.sleep(_LOOK_S)

    async def _give_slice(self, row: int, host: int, guest: int, slice_s: float) -> None:
        """Each of the two goes on only once the other sleeps."""
        self.close([row + self._cores])
        await self._evicted(row + self._cores, host)
        self._let_run(row, guest, True)
        await asyncio.sleep(slice_s)
        self._let_run(row, guest, False)
        await self._evicted(row, guest)
        self.open(row + self._cores, host)

    async def _evicted(self, row: int, worker: int) -> None:
        looks = 0
        while self.evict(row, worker, by_force=looks > LOOKS_GENTLE):
            looks += 1
            await asyncio.sleep(_LOOK_S)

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
