"""The agent's side of the gates of one run's workers. See `board/gate.h`."""

import contextlib
import os
import time
import weakref
from collections.abc import Iterable

from lockstep.board import GATE_BYTES, Gates
from lockstep.linux import syscalls

_NAP_S, _BARRING_S = 50e-6, 0.2  # A loan is over in well under a millisecond, if it has a CPU.


class Gatekeeper:
    def __init__(self, cores: int) -> None:
        """Each core has a guest's row and a host's."""
        self.fd = syscalls.shared_memory("lockstep-gates", 2 * cores * GATE_BYTES)
        weakref.finalize(self, os.close, self.fd)
        self.gates = Gates(self.fd)
        self.shut: set[int] = set()  # The rows whose cores have a host, or are about to.
        self._offers: list[int] = []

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
            self.gates.host(row, False)  # First, or a further loan could move the worker again.
            if self.gates.take_move(row) and pid and cpu is not None:
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(pid, {cpu})

    def bar(self, is_barred: bool) -> None:
        """Ends all loans, since a guest that is stopped during one may have the board's lock."""
        until = time.monotonic() + _BARRING_S
        while self.gates.bar(is_barred) and is_barred and time.monotonic() < until:
            time.sleep(_NAP_S)
