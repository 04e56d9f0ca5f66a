"""Who works in a crew. That can change within a step, at a *muster* of all domains.

A worker votes for one if its core is wanted back, if a rank that has been given a core knocks, or
if it is time to compare the domains' costs. See journal/md-musters.md.
"""

import os
import time
from typing import Annotated, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import IndicesOut, Kernel, also_compiled
from lockstep.apps.md.timestep.crew import Crew, Longs, fields_of

_TURN, _ENDED, _SEATS = range(3)  # The door then has an entry for each seat.
_KNOCKS, _IS_HEARD = -1, -2  # Or else 0, or the seats of the crew that takes it in.
_FOR_CORES, _FOR_COSTS = 10, 100  # The least times between musters, in what the last one took.
_COSTS_S_MIN, _GROWTH_MAX = 1.0, 4
_LEG_S_MIN, _FOR_LEGS = 0.1, 2  # Cores come and go only between legs, but each ends in a ballot.


class Wishes(NamedTuple):
    should_leave: IndicesOut
    door: Longs
    due_ns: Longs
    """From when on cores may go and costs are compared, and then if so many ranks knock."""
    leg_ns: Longs
    """How long a leg may take. Where musters are slow, so are ballots."""


WishesIn = Annotated[Wishes, fields_of(Wishes)]


class Roll:
    """*Seats* are a bit for each of a crew's ranks. The first always works."""

    def __init__(self, crew: Crew, seat: int) -> None:
        self._crew, self._seat, self._step, self._price_s = crew, seat, 0, 0.0
        self._door = crew.array("door", (_SEATS + crew.seats,), np.int64)
        times = np.zeros(2 + crew.seats, np.int64), np.zeros(1, np.int64)
        self.wishes = Wishes(np.zeros(1, np.int32), self._door, *times)

    def begin(self, step: lockstep.RankStep, seats: int) -> int:
        """Returns the seats of the crew that this rank works in, or 0."""
        self._step = step.number
        if self._seat:
            self.wishes = self.wishes._replace(should_leave=step.should_leave)
        seats = self._muster(self._knock() if step.is_joining else seats)
        self._put_off(0.0)
        return seats

    def call(self) -> int:
        """The same within a step. Ranks leave if they are asked to, and join if they knock."""
        crew, door = self._crew, self._door
        seats = sum(crew.gather((not self.wishes.should_leave[0]) << self._seat))
        if not self._seat:
            door[_TURN] += 1
            heard = [n for n in range(crew.seats) if _replace(door, _SEATS + n, _KNOCKS, _IS_HEARD)]
            seats += sum(1 << each for each in heard)
        seats = crew.tell(seats)
        for each in () if self._seat else heard:
            _replace(door, _SEATS + each, _IS_HEARD, seats)
        return self._muster(seats)

    def note_price(self, seconds: float) -> None:
        """Of the muster that has just ended. One stall must not hold the cores for seconds."""
        self._price_s = min(seconds, _GROWTH_MAX * self._price_s or seconds)
        self._put_off(self._price_s)

    def close(self) -> None:
        """Once the step has no timesteps left."""
        if not self._seat:
            self._door[_TURN] += 1
            self._door[_ENDED] = self._step + 1

    def _put_off(self, price_s: float) -> None:
        """Ranks that knock wait only until their idle cores have lost as much as a muster takes."""
        seats = self._crew.seats
        later_s = [_FOR_CORES * price_s, max(_FOR_COSTS * self._price_s, _COSTS_S_MIN)]
        later_s += [min(_FOR_CORES, seats / knocks) * price_s for knocks in range(1, seats + 1)]
        self.wishes.due_ns[:] = [time.monotonic_ns() + int(each * 1e9) for each in later_s]
        self.wishes.leg_ns[0] = int(max(_FOR_LEGS * self._price_s, _LEG_S_MIN) * 1e9)

    def _knock(self) -> int:
        door, at = self._door, _SEATS + self._seat
        door[at] = _KNOCKS
        while (seats := door.item(at)) < 0:
            gives_up = self.wishes.should_leave[0] or door[_ENDED] > self._step
            if gives_up and _replace(door, at, _KNOCKS, 0):
                return 0
            os.sched_yield()
        _replace(door, at, seats, 0)
        return int(seats)

    def _muster(self, seats: int) -> int:
        if not seats >> self._seat & 1:
            return 0
        worker = (seats % (1 << self._seat)).bit_count()
        self._crew.muster(worker, seats.bit_count(), self._door.item(_TURN))
        return seats


@also_compiled
def compiled_wants_muster(wishes: WishesIn) -> bool:
    knocks = 0
    for at in range(_SEATS, len(wishes.door)):
        knocks += atomics.load(wishes.door, at) == _KNOCKS
    reason = 0 if wishes.should_leave[0] and not knocks else 1 + knocks
    return bool(atomics.now_ns() >= wishes.due_ns[reason])


wants_muster = Kernel(compiled_wants_muster)


@Kernel
def _replace(door: Longs, at: int, old: int, new: int) -> bool:
    return bool(atomics.replace(door, at, old, new))
