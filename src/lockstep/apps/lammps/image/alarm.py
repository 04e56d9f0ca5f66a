"""Brings all ranks together after an error of one, for which the others would wait in MPI for ever.

The alarm spreads along a binary tree. A rank that has heard it goes on as far as it can, so that
its files hold what they would under mpiexec. See journal/lammps-as-a-gang.md.
Its line also takes questions, since a rank listens to it whenever it waits.
"""

import ctypes
import os
import time
from collections.abc import Callable
from ctypes import CFUNCTYPE, c_int, c_size_t

from lockstep.apps.lammps.image.mpi import Mpi
from lockstep.apps.lammps.image.relocated import address_of

_STUCK_AFTER_S = 2.0
_QUESTION_BYTES_MAX = 8192  # Twice the longest path.
_buffers: list[object] = []  # MPI still listens with each, after the ranks have joined again.


class Alarm:
    def __init__(
        self,
        mpi: Mpi,
        world: int,
        number: int,
        count: int,
        when_stuck: Callable[[], object],
        answer: Callable[[int, bytes], object],
    ) -> None:
        """`when_stuck` is called within a call of MPI that can never end, and must not return."""
        self._number, self._answer = number, answer
        self._heard = ctypes.create_string_buffer(_QUESTION_BYTES_MAX)
        _buffers.append(self._heard)
        self._answering = CFUNCTYPE(c_int)(self._answer_question)
        mpi.variable("answer_question").value = address_of(self._answering)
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

    def ask(self, rank: int, question: bytes) -> None:
        message = (b"%d %b" % (self._number, question))[: _QUESTION_BYTES_MAX - 1]
        given = (ctypes.c_char_p(message), len(message), self._mpi.byte, rank, 0, self._line)
        self._mpi.call("Send", *given, heeds_alarm=True)

    def reset(self) -> None:
        """Once all ranks have sounded it."""
        left = len(self._neighbours)
        while left:
            self._mpi.call("Wait", ctypes.byref(self._request), self._mpi.no_status)
            left -= not self._heard.value  # Nobody waits for an answer any more.
            self._listen()
        self._is_raised = False

    def _listen(self) -> None:
        mpi, heard = self._mpi, self._heard
        ctypes.memset(heard, 0, len(heard))
        source = (mpi.byte, mpi.any_source, 0, self._line)
        self._request.value = mpi.get("Irecv", heard, len(heard), *source)

    def _answer_question(self) -> int:
        """Unless the message is the alarm, which is empty."""
        if message := self._heard.value:
            asker, _, question = message.partition(b" ")
            self._listen()
            self._answer(int(asker), question)
        return 0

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
