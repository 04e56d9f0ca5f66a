"""Many timesteps in one compiled call. They come in *legs*, and only a leg's last has a ballot.

Each ballot forecasts how long the lists will hold, and the next leg takes most of that time. So no
tile waits for distant ones in between, unless the integrator needs sums. If anything has gone wrong
in a leg, such as an atom that has outrun its list, all tiles go back to where it began. Python then
takes those timesteps one by one.
"""

from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.kernels import atomics, exact_sums, simd, terms
from lockstep.apps.kernels.kernel import In1, In2, Indices, Kernel, Out1, Out2, Reals, inlined
from lockstep.apps.kernels.terms import Terms, call_of
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.integrate.course import (
    IS_TROUBLED,
    OWNED,
    TIMESTEP,
    Course,
    CourseIn,
    rows_of,
)
from lockstep.apps.md.integrate.integrator import Integrator
from lockstep.apps.md.timestep import points, totals
from lockstep.apps.md.timestep.crew import Longs, Longs2, Out3
from lockstep.apps.md.timestep.domain import Domain
from lockstep.apps.md.timestep.layout import ATOM, VELOCITY
from lockstep.apps.md.timestep.points import BROKEN, EXPIRE
from lockstep.apps.md.timestep.post import broken_link
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.sums import compiled_add_up
from lockstep.apps.md.timestep.tile import GHOSTS_END, HAS_FAILED, MUST_CAST, SINCE, VOTE
from lockstep.apps.md.timestep.tree import RelayIn

_BOLDNESS, _LEG, _AGE, _END, _REACH, _LEEWAY, _ARE_NEW, _DT, _MOVES, _PLAN = range(10)
_FIRST_BOLDNESS, _BOLDER, _BOLDEST, _HUMBLED = 0.75, 1.002, 0.95, 0.85  # Shares of a forecast.
_LEG_MAX = 32
_REST = 0.1  # Of their age: lists that have no longer to live are not worth another ballot.
_KEPT = VELOCITY + 3


class Standing(NamedTuple):
    """Of the lists."""

    vote: int
    age: int
    reach: float
    leeway: float
    are_new: bool
    """The forces have then yet to be found, and the vote is a guess."""


class Sums(NamedTuple):
    """The first counts the forces beyond the `bound`, and the integrator's follow."""

    size: int
    bound: float
    adder: tuple[Any, ...]


class Legs:
    """Those of one step. All workers of all domains make the same calls, with the same outcome."""

    def __init__(
        self,
        domain: Domain,
        rounds: Rounds,
        integrator: Integrator,
        frame: Reals,
        cutoff: float,
        sums: Sums | None,
    ) -> None:
        self._rounds, self._integrator, self._prepared = rounds, integrator, 0
        self._state, self._plan, tile = domain.tile.state, np.zeros(_PLAN), domain.tile
        variables = np.empty(0) if integrator.variables is None else integrator.variables
        virial = np.zeros((exact_sums.LIMBS * integrator.needs_virial, len(TENSOR)))
        self._course = course = domain.course(variables, virial, sums.size if sums else 1)
        self.sums = course.sums[1:]
        """The integrator's, at the timestep that has been reached."""
        own, passes = integrator.compiled(course), rounds.compiled()
        self.are_possible = bool(own and passes)
        if not self.are_possible:
            return
        calls = own[:1]
        if integrator.scales() is not None:
            box = *integrator.lengths(), frame, cutoff
            calls.append(call_of(_stretch, course, self._plan, *box, tile.periods))
        self._plan[[_BOLDNESS, _DT, _MOVES]] = _FIRST_BOLDNESS, integrator.dt, len(calls)
        calls += passes
        if sums:
            calls.append(call_of(_weigh, course, tile.state, domain.part(FORCES), sums.bound))
            calls += [*own[1:], call_of(_add_up, course, *sums.adder)]
        self._calls = Terms(calls)
        given = tile.state, tile.clocks, self._plan, variables.copy(), self._calls.table
        self._run = Terms([call_of(_run, course, *given)])

    def take_sums(self, owned: Indices, sums: Reals | None) -> None:
        """The rows that count in them, and those at the first timestep if its forces are known."""
        self._course.owned[: len(owned)], self._course.clock[OWNED] = owned, len(owned)
        if sums is not None:
            self.sums[:] = sums

    def run(self, timesteps: range, lists: Standing, is_troubled: bool) -> tuple[int, int, int]:
        """Moves on from each of the `timesteps`, and finds the forces, while the lists hold.

        Returns the timestep reached, the vote there, and the end of a leg that has gone wrong.
        After such a leg the vote is `BROKEN`, and the forces are not known.
        """
        plan, clock = self._plan, self._course.clock
        self._integrator.look_ahead(range(max(timesteps.start, self._prepared), timesteps.stop))
        self._rounds.name_passes()
        plan[_AGE:_DT] = lists.age, timesteps.stop, lists.reach, lists.leeway, lists.are_new
        clock[TIMESTEP], self._state[VOTE] = timesteps.start, lists.vote
        self._prepared, clock[IS_TROUBLED] = timesteps.stop, is_troubled
        if not self._run.call():
            raise broken_link()
        self._rounds.check_passes()
        reached, vote = clock.item(TIMESTEP), self._state.item(VOTE)
        return reached, vote, reached + int(plan[_LEG]) * (vote == BROKEN)


@Kernel
def _stretch(
    course: CourseIn, plan: Out1, seen: In1, lengths: In1, frame: In2, cutoff: float, periods: Out2
) -> None:
    scales = np.empty(3)
    for axis in range(3):
        scales[axis] = seen[axis] / lengths[axis]
        course.clock[IS_TROUBLED] |= not scales[axis] >= points.SCALE_MIN
    if not course.clock[IS_TROUBLED]:
        cutoff = points.in_frame(cutoff, scales)
        plan[_LEEWAY] = min(plan[_LEEWAY], (plan[_REACH] - cutoff) / 2)
        box = points.compiled_stretch(rows_of(course)[2], frame, scales, cutoff)
        for axis in range(3):
            periods[0, axis] = box[3, axis]


@Kernel
def _weigh(course: CourseIn, state: Longs, parts: In2, bound: float) -> None:
    course.sums[0] = totals.compiled_count_beyond(rows_of(course)[1], bound)
    if len(course.virial):
        first, end = course.rows[0], state[GHOSTS_END]
        virial = totals.compiled_virial(course.points[first:end], parts[first:end], 3, 1.0)
        for limb in range(len(virial)):
            for axis in range(3):
                course.virial[limb, axis] = virial[limb, axis]


@Kernel
def _add_up(
    course: CourseIn, shown: Out3, arrivals: Longs2, standing: Longs, relay: RelayIn, domains: int
) -> None:
    sums, outcome = compiled_add_up(course.sums, shown, arrivals, standing, relay, domains)
    if outcome:
        raise ConnectionResetError
    for at in range(len(sums)):
        course.sums[at] = sums[at]
    course.clock[IS_TROUBLED] |= sums[0] != 0


@Kernel
def _run(
    course: CourseIn, state: Longs, clocks: Longs, plan: Out1, variables: Out1, calls: terms.Table
) -> None:
    clock, (atoms, _, own_points) = course.clock, rows_of(course)
    kept = course.sides[1 - course.rows[3], course.rows[2] :]
    clocks[SINCE] = atomics.now_ns()
    while state[VOTE] < EXPIRE and clock[TIMESTEP] < plan[_END] and not state[HAS_FAILED]:
        wanted = max(int(-state[VOTE] * plan[_BOLDNESS] + 0.5), 1)
        plan[_LEG] = length = min(wanted, _LEG_MAX, int(plan[_END]) - clock[TIMESTEP])
        course.strays[0], plan[_AGE] = 0.0, plan[_AGE] + length
        _copy(kept, _KEPT, atoms, ATOM, len(atoms))
        for at in range(len(variables)):
            variables[at] = course.variables[at]
        for left in range(length - 1 + int(plan[_ARE_NEW]), -1, -1):
            for at in range(int(left == length), len(calls)):
                if not terms.call(calls, at):
                    raise ConnectionResetError
                if at + 1 == plan[_MOVES] and not left:
                    state[VOTE], state[MUST_CAST] = _vote(course, state, plan, atoms), True
            clock[TIMESTEP] += left < length
        plan[_ARE_NEW] = False
        if state[VOTE] == BROKEN or course.sums[0] != 0:
            for at in range(len(variables)):
                course.variables[at] = variables[at]
            _copy(atoms, ATOM, kept, _KEPT, len(atoms))
            for i in range(len(atoms)):
                own_points[i, 0], own_points[i, 1] = atoms[i, 0], atoms[i, 1]
                own_points[i, 2] = atoms[i, 2]
            clock[TIMESTEP], state[HAS_FAILED] = clock[TIMESTEP] - length, False
            plan[_BOLDNESS], state[VOTE] = plan[_BOLDNESS] * _HUMBLED, BROKEN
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
