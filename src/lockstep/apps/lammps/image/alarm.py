"""Brings all ranks together after an error of one, for which the others would wait in MPI for ever.

The alarm spreads along a binary tree. A rank that has heard it goes on as far as it can, so that
its files hold what they would under mpiexec. See journal/lammps-as-a-gang.md.
"""

import ctypes
import os
import time
from collections.abc import Callable
from ctypes import CFUNCTYPE, c_int, c_size_t

from lockstep.apps.lammps.image.mpi import Mpi
from lockstep.apps.lammps.image.relocated import address_of

_STUCK_AFTER_S = 2.0


class Alarm:
    def __init__(
        self, mpi: Mpi, world: int, number: int, count: int, when_stuck: Callable[[], object]
    ) -> None:
        """`when_stuck` is called within a call of MPI that can never end, and must not return."""
        self._mpi, self._line, self._when_stuck = mpi, mpi.get("Comm_dup", world), when_stuck
        beside = ((number - 1) // 2, 2 * number + 1, 2 * number + 2)
        self._neighbours = [each for each in beside if 0 <= each < count]
        self._request = mpi.variable("alarm_request")
        self._callback = CFUNCTYPE(c_int, c_size_t, c_size_t)(self._wait)
        mpi.variable("wait_after_alarm").value = address_of(self._callback)
        self._is_raised = False
        self._listen()
        mpi.never_block()

    def sound(self) -> None:
        for each in () if self._is_raised else self._neighbours:
            self._mpi.free(
                "Request", self._mpi.get("Isend", 0, 0, self._mpi.byte, each, 0, self._line)
            )
        self._is_raised = True

    def reset(self) -> None:
        """Once all ranks have sounded it."""
        for _ in self._neighbours:
            self._mpi.call("Wait", ctypes.byref(self._request), self._mpi.no_status)
            self._listen()
        self._is_raised = False

    def _listen(self) -> None:
        mpi = self._mpi
        self._request.value = mpi.get("Irecv", 0, 0, mpi.byte, mpi.any_source, 0, self._line)

    def _wait(self, request: int, status: int) -> int:
        self.sound()
        is_done, give_up_at = c_int(), time.monotonic() + _STUCK_AFTER_S
        while True:
            self._mpi.call("Test", request, ctypes.byref(is_done), status)
            if is_done.value:
                return 0
            if time.monotonic() > give_up_at:
                self._when_stuck()
            os.sched_yield()
