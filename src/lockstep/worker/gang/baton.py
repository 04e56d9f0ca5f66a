"""Lets only one rank run on each row, also where a node has fewer cores than ranks."""

import contextlib
import ctypes
import fcntl
import mmap
import os
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from lockstep.board import Gates
from lockstep.linux import preload, syscalls

# As in C.
_FIELDS = ["may_run", "is_parked", "next", "is_pinned", "process", "is_asleep", "giver", "broken"]
_FIELDS += ["waits", "waited_ns", "was_hung_up_on", "claimant", "lent_ns", "core", "should_leave"]
_FIELDS += ["is_void", "may_roam", "thread", "inbox", "taken_ns", "awaits_guest"]
_FIELDS += ["passer", "has_monitor", "spells"]
_FORMATS = ["i8" if name.endswith("_ns") else "i4" for name in _FIELDS]
_SEAT = np.dtype({"names": _FIELDS, "formats": _FORMATS, "itemsize": 128}, align=True)

native = ctypes.CDLL(preload.library(), use_errno=True)


class Batons:
    """The launcher's side: a seat for each of the node's ranks."""

    def __init__(self, count: int) -> None:
        self.fd = syscalls.shared_memory("lockstep-batons", (count + 1) * _SEAT.itemsize)
        self._seats = np.frombuffer(mmap.mmap(self.fd, 0), _SEAT, count)  # `Strangers` follow.
        self._address = self._seats.ctypes.data
        self._seats["core"] = -1

    def start(self, rings: list[list[int]], is_pinned: bool, giver: int | None = None) -> None:
        """Wakes the first seat of each ring, once a `giver` sleeps. All must be parked."""
        seats = [seat for ring in rings for seat in ring]
        self._seats["next"][seats] = [seat for ring in rings for seat in ring[1:] + ring[:1]]
        self._seats["giver"][seats] = seats if giver is None else giver
        self._seats["is_parked"][seats], self._seats["is_pinned"][seats] = False, is_pinned
        for ring in rings:
            native.lockstep_baton_give(ctypes.c_void_p(self._address + ring[0] * _SEAT.itemsize))

    def let_roam(self, may_roam: bool) -> None:
        """Ranks that share a row then move to the others' in turn. All must be parked."""
        self._seats["may_roam"] = may_roam

    @contextlib.contextmanager
    def keeping(self, memory: int) -> Iterator[None]:
        """For a rank that allocates. One that began on its row may have roamed, and be awake."""
        with kept():
            if may_roam := self._seats["may_roam"][0]:
                fcntl.lockf(self.fd, fcntl.LOCK_EX, 1, memory)
            try:
                yield
            finally:
                if may_roam:
                    fcntl.lockf(self.fd, fcntl.LOCK_UN, 1, memory)

    def lend_at(self, seat: int, core: int | None) -> None:
        """While the rank waits, it lets the worker at that core's gate run."""
        self._seats["core"][seat] = -1 if core is None else core

    def should_leave(self, seat: int) -> NDArray[np.int32]:
        """One element, which the ranks that this process forks see too."""
        return self._seats["should_leave"][seat, ...].reshape(1)

    def is_void(self, seat: int) -> bool:
        return bool(self._seats["is_void"][seat])

    def void(self) -> None:
        """From now on, the ranks' calls of `sched_yield` fail."""
        self._seats["is_void"] = True

    def forget(self) -> None:
        """What has gone wrong in the last launch."""
        self._seats[["is_void", "broken", "was_hung_up_on"]] = 0

    def in_rings_of(self, seats: Iterable[int]) -> set[int]:
        """These, and all to which they may yet pass a baton."""
        following, found = self._seats["next"].tolist(), set[int]()
        for seat in seats:
            while seat not in found:
                found.add(seat)
                seat = following[seat]
        return found

    def waits(self) -> list[int]:
        """How often each rank has let others have its core, which is how it waits for them."""
        return [*map(int, self._seats["waits"])]

    def awaiting_guests(self) -> list[bool]:
        """Whether a task has each rank's core, for a loan or from before the turn."""
        return [*map(bool, self._seats["awaits_guest"])]

    def take_waits_s(self) -> list[tuple[float, float]]:
        """For how long each seat has polled, and lent, since the last call. All must be parked."""
        times = self._seats[["waited_ns", "lent_ns"]].tolist()
        self._seats["waited_ns"] = self._seats["lent_ns"] = 0
        return [(polled_ns / 1e9, lent_ns / 1e9) for polled_ns, lent_ns in times]

    def take_spells(self) -> int:
        """How often the seats have begun to wait, likewise."""
        count, self._seats["spells"] = int(self._seats["spells"].view(np.uint32).sum()), 0
        return count

    def connection_errors(self) -> list[int]:
        """The errno with which each rank has lost a connection to another, or 0."""
        return [*map(int, self._seats["broken"])]

    def hang_ups(self) -> list[bool]:
        """Whether another rank has closed a connection to each."""
        return [*map(bool, self._seats["was_hung_up_on"])]


def lend_through(gates: Gates) -> None:
    """For this process, and the ranks that it forks."""
    native.lockstep_lend_through(ctypes.c_void_p(gates.address), gates.count)


def join(fd: int, seat: int) -> None:
    if native.lockstep_baton_join(fd, seat):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def wait() -> None:
    native.lockstep_baton_await()


def park() -> None:
    native.lockstep_baton_park()


@contextlib.contextmanager
def kept() -> Iterator[None]:
    """This process passes no baton meanwhile."""
    native.lockstep_baton_allow(False)
    try:
        yield
    finally:
        native.lockstep_baton_allow(True)
