"""Many timesteps in one compiled call. They come in *legs*, and only a leg's last has a ballot.

Each ballot forecasts how long the lists will hold, and the next leg takes most of that time. So no
tile waits for distant ones in between. If anything has gone wrong in a leg, such as an atom that has
outrun its list, all tiles go back to where it began. Python then takes those timesteps one by one.
"""

import numpy as np

from lockstep.apps.kernels import atomics, simd, terms
from lockstep.apps.kernels.kernel import Kernel, Out1, Reals, inlined
from lockstep.apps.kernels.terms import Term, Terms
from lockstep.apps.md.integrate.course import IS_TROUBLED, TIMESTEP, Course, CourseIn, rows_of
from lockstep.apps.md.timestep import points
from lockstep.apps.md.timestep.crew import Longs
from lockstep.apps.md.timestep.layout import ATOM, VELOCITY
from lockstep.apps.md.timestep.points import BROKEN, EXPIRE
from lockstep.apps.md.timestep.post import broken_link
from lockstep.apps.md.timestep.tile import HAS_FAILED, MUST_CAST, SINCE, VOTE

_BOLDNESS, _LEG, _AGE, _END, _LEEWAY, _DT, _PLAN = range(7)
_FIRST_BOLDNESS, _BOLDER, _BOLDEST, _HUMBLED = 0.75, 1.002, 0.95, 0.85  # Shares of a forecast.
_LEG_MAX = 32
_REST = 0.1  # Of their age: lists that have no longer to live are not worth another ballot.
_KEPT = VELOCITY + 3


class Legs:
    """All workers of all domains make the same calls, and get the same answers."""

    def __init__(self, course: Course, state: Longs, clocks: Longs, calls: list[Term]) -> None:
        """The `calls` make a timestep, and begin with the move. The two arrays are the tile's."""
        self._course, self._state, self._plan = course, state, np.zeros(_PLAN)
        self._calls = Terms(calls)
        self._run = Terms(
            [terms.call_of(_run, course, state, clocks, self._plan, self._calls.table)]
        )

    def run(
        self, timesteps: range, vote: int, age: int, leeway: float, dt: float, boldness: float
    ) -> tuple[int, int, int, float]:
        """Moves on from each of the `timesteps`, and finds the forces, while the lists hold.

        Returns the timestep reached, its `vote`, the end of a leg that has gone wrong, and the new
        `boldness`. After such a leg the vote is `BROKEN`, and the forces are not known.
        """
        plan, clock = self._plan, self._course.clock
        plan[:] = boldness or _FIRST_BOLDNESS, 0, age, timesteps.stop, leeway, dt
        clock[TIMESTEP], self._state[VOTE] = timesteps.start, vote
        if not self._run.call():
            raise broken_link()
        reached, vote = clock.item(TIMESTEP), self._state.item(VOTE)
        return reached, vote, reached + int(plan[_LEG]) * (vote == BROKEN), plan.item(_BOLDNESS)


@Kernel
def _run(course: CourseIn, state: Longs, clocks: Longs, plan: Out1, calls: terms.Table) -> None:
    clock, (atoms, _, own_points) = course.clock, rows_of(course)
    kept = course.sides[1 - course.rows[3], course.rows[2] :]
    clocks[SINCE] = atomics.now_ns()
    while state[VOTE] < EXPIRE and clock[TIMESTEP] < plan[_END] and not state[HAS_FAILED]:
        wanted = max(int(-state[VOTE] * plan[_BOLDNESS] + 0.5), 1)
        plan[_LEG] = length = min(wanted, _LEG_MAX, int(plan[_END]) - clock[TIMESTEP])
        clock[IS_TROUBLED], course.strays[0], plan[_AGE] = False, 0.0, plan[_AGE] + length
        _copy(kept, _KEPT, atoms, ATOM, len(atoms))
        for left in range(length - 1, -1, -1):
            for at in range(len(calls)):
                if not terms.call(calls, at):
                    raise ConnectionResetError
                if not (at or left):
                    state[VOTE], state[MUST_CAST] = _vote(course, state, plan, atoms), True
            clock[TIMESTEP] += 1
        if state[VOTE] == BROKEN:
            _copy(atoms, ATOM, kept, _KEPT, len(atoms))
            for i in range(len(atoms)):
                own_points[i, 0], own_points[i, 1] = atoms[i, 0], atoms[i, 1]
                own_points[i, 2] = atoms[i, 2]
            clock[TIMESTEP], state[HAS_FAILED] = clock[TIMESTEP] - length, False
            plan[_BOLDNESS] *= _HUMBLED
        else:
            plan[_BOLDNESS] = min(plan[_BOLDNESS] * _BOLDER, _BOLDEST)


@inlined
def _vote(course: Course, state: Longs, plan: Reals, atoms: Reals) -> int:
    has_broken = points.have_broken(course.strays[0], plan[_LEEWAY])
    if has_broken or course.clock[IS_TROUBLED] or state[HAS_FAILED]:
        return BROKEN
    left = points.timesteps_left(atoms, plan[_DT], plan[_LEEWAY])
    return -left if left > min(_REST * plan[_AGE], _LEG_MAX / 8) else EXPIRE


@inlined
def _copy(target: Reals, stride: int, source: Reals, source_stride: int, count: int) -> None:
    """The first `_KEPT` columns, which are one vector and all that a move changes."""
    for i in range(count):
        simd.store(target, i * stride, simd.load(source, i * source_stride))
