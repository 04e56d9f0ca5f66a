"""Many timesteps in one compiled call. They come in *legs*, and only a leg's last has a ballot.

Each ballot forecasts how long the lists will hold, and the next leg takes most of that time. So no
tile waits for distant ones in between, unless the integrator needs sums. If anything has gone wrong
in a leg, such as an atom that has outrun its list, all tiles go back to where it began. Python then
takes those timesteps one by one.

Between legs they renew the lists. A worker may leave any such renewal to Python, which makes the
same calls.
"""

from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.kernels import atomics, exact_sums, simd, terms
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    Kernel,
    Out1,
    Out2,
    Reals,
    inlined,
    signed,
)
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
from lockstep.apps.md.timestep import anchors, points, sorting, totals, ulimits
from lockstep.apps.md.timestep.crew import Longs, Longs2, Out3
from lockstep.apps.md.timestep.domain import Domain
from lockstep.apps.md.timestep.layout import ATOM, VELOCITY
from lockstep.apps.md.timestep.points import BROKEN, EXPIRE, MUSTER
from lockstep.apps.md.timestep.roll import Wishes, WishesIn, compiled_wants_muster
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.sums import compiled_add_up
from lockstep.apps.md.timestep.tile import (
    COST_NS,
    GHOSTS_END,
    HAS_FAILED,
    LISTING,
    MOVING,
    MUST_CAST,
    SINCE,
    SORTING,
    TIMED,
    VOTE,
    WAITING,
    TileIn,
    charge,
)
from lockstep.apps.md.timestep.tree import BROKEN_LINK, RelayIn

_END, _AGE, _REACH, _SKIN, _LEEWAY, _ARE_NEW, _RENEWALS, _BOLDNESS = range(8)
_LEG, _DT, _CUTOFF, _SPAN, _PLAN = range(8, 13)
FIRST_BOLDNESS, _BOLDER, _BOLDEST, _HUMBLED = 0.75, 1.0005, 0.95, 0.85  # Shares of a forecast.
_LEG_MAX = 16
_REST = 0.1  # Of their age: lists that have no longer to live are not worth another ballot.
_KEPT = VELOCITY + 3
_CACHED = 256  # So many atoms.


class Standing(NamedTuple):
    """Of the lists."""

    vote: int
    age: int
    reach: float
    skin: float
    leeway: float
    are_new: bool
    """The forces have then yet to be found."""
    renewals: int
    """So many need no Python."""
    boldness: float


class Outcome(NamedTuple):
    reached: int
    vote: int
    """After a leg that has gone wrong it is `BROKEN`, and the forces are not known."""
    careful_until: int
    """The end of such a leg."""
    age: int
    boldness: float
    renewals: int
    renewing_s: float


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
        wishes: Wishes,
    ) -> None:
        self._rounds, self._integrator, self._prepared = rounds, integrator, 0
        self._domain, self._plan, tile = domain, np.zeros(_PLAN), domain.tile
        variables = np.empty(0) if integrator.variables is None else integrator.variables
        virial = np.zeros((exact_sums.LIMBS * integrator.needs_virial, len(TENSOR)))
        self._course = course = domain.course(variables, virial, sums.size if sums else 1)
        self.sums = course.sums[1:]
        """The integrator's, at the timestep that has been reached."""
        own, span = integrator.compiled(course), rounds.compiled()
        self.are_possible = bool(own and span)
        if not self.are_possible:
            return
        self._depth, self._span_max = domain.depth, 1 if sums else _LEG_MAX // 2
        passes, self._plan[_SPAN] = span[0], min(len(span), self._span_max)
        moves, self._plan[_DT], self._plan[_CUTOFF] = own[:1], integrator.dt, cutoff
        if integrator.scales() is not None:
            box = *integrator.lengths(), frame
            moves.append(call_of(_stretch, course, self._plan, *box, tile.periods))
        if sums:
            passes.append(call_of(_weigh, course, tile.state, domain.part(FORCES), sums.bound))
            passes += [*own[1:], call_of(_add_up, course, tile, *sums.adder)]
        self._tables = Terms(moves), Terms(passes), Terms(span[-1])
        owned = domain.owned if sums else np.empty(0)
        self._given = course, tile, self._plan, variables.copy(), domain.trial, owned, wishes
        self._renewal: Terms | None = None

    def take_sums(self, owned: Indices, sums: Reals | None) -> None:
        """The rows that count in them, and those at the first timestep if its forces are known."""
        self._course.owned[: len(owned)], self._course.clock[OWNED] = owned, len(owned)
        if sums is not None:
            self.sums[:] = sums

    @ulimits.blamed()
    def run(self, timesteps: range, lists: Standing, is_troubled: bool) -> Outcome:
        """Moves on from each of the `timesteps`, and finds the forces, until Python is needed."""
        plan, clock, tile = self._plan, self._course.clock, self._domain.tile
        self._integrator.look_ahead(range(max(timesteps.start, self._prepared), timesteps.stop))
        self._rounds.name_passes()
        plan[:_LEG], before = (timesteps.stop, *lists[1:]), tile.clocks.copy()
        clock[TIMESTEP], tile.state[VOTE] = timesteps.start, lists.vote
        self._prepared, clock[IS_TROUBLED] = timesteps.stop, is_troubled
        if self._renewal is not self._domain.renewal:
            self._bind()
        self._run.call()
        self._rounds.check_passes()
        reached, vote, spent = clock.item(TIMESTEP), tile.state.item(VOTE), tile.clocks - before
        renewals = lists.renewals - int(plan[_RENEWALS]), (spent[SORTING] + spent[LISTING]) / 1e9
        self._domain.depths.note(
            reached - timesteps.start, spent, self._rounds.count, self._span_max
        )
        careful_until = reached + int(plan[_LEG]) * (vote == BROKEN)
        return Outcome(reached, vote, careful_until, int(plan[_AGE]), plan[_BOLDNESS], *renewals)

    def _bind(self) -> None:
        renewal = self._renewal = self._domain.renewal
        assert renewal is not None and self._domain.depth == self._depth
        inner = *self._tables, renewal
        self._run = Terms(
            [terms.around(inner, call_of(_run, *self._given, *(each.table for each in inner)))]
        )


@Kernel
def _stretch(
    course: CourseIn, plan: Out1, seen: In1, lengths: In1, frame: In2, periods: Out2
) -> None:
    scales = np.empty(3)
    for axis in range(3):
        scales[axis] = seen[axis] / lengths[axis]
        course.clock[IS_TROUBLED] |= not scales[axis] >= points.SCALE_MIN
    if not course.clock[IS_TROUBLED]:
        cutoff = points.in_frame(plan[_CUTOFF], scales)
        plan[_LEEWAY] = min(plan[_LEEWAY], (plan[_REACH] - cutoff) / 2)
        box = points.compiled_stretch(rows_of(course)[2], frame, scales, cutoff)
        for axis in range(3):
            periods[0, axis] = box[3, axis]


@Kernel
def _weigh(course: CourseIn, state: Longs, parts: In2, bound: float) -> None:
    course.sums[0] = totals.compiled_count_beyond(rows_of(course)[1], bound)
    if len(course.virial):
        first, end = course.rows[0], state[GHOSTS_END]
        totals.plain_virial(course.points[first:end], parts[first:end], course.virial)


@Kernel
def _add_up(
    course: CourseIn,
    tile: TileIn,
    shown: Out3,
    arrivals: Longs2,
    standing: Longs,
    relay: RelayIn,
    domains: int,
) -> None:
    charge(tile, MOVING)
    sums, outcome = compiled_add_up(course.sums, shown, arrivals, standing, relay, domains)
    charge(tile, WAITING)
    if outcome:
        raise ConnectionResetError(BROKEN_LINK)
    for at in range(len(sums)):
        course.sums[at] = sums[at]
    course.clock[IS_TROUBLED] |= sums[0] != 0


@Kernel
def _run(
    course: CourseIn,
    tile: TileIn,
    plan: Out1,
    variables: Out1,
    trial: Out1,
    owned: In1,
    wishes: WishesIn,
    moves: terms.Table,
    passes: terms.Table,
    alone: terms.Table,
    renewal: terms.Table,
) -> None:
    clock, state, tile.clocks[SINCE] = course.clock, tile.state, atomics.now_ns()
    half, is_kept = signed(0), False
    while state[VOTE] < MUSTER and clock[TIMESTEP] < plan[_END] and not state[HAS_FAILED]:
        if state[VOTE] == EXPIRE:
            if not (plan[_RENEWALS] and clock[TIMESTEP] + 1 < plan[_END]):
                return
            _keep(course, variables, half, is_kept)
            plan[_LEEWAY] = (plan[_REACH] - plan[_CUTOFF]) / 2
            _call(moves)
            if clock[IS_TROUBLED] or not points.suits(plan[_LEEWAY], plan[_SKIN]):
                _go_back(course, variables, half)
                return
            anchors.note_life(trial, plan[_AGE] + 1)
            charge(tile, MOVING)
            _call(renewal)
            if len(owned):
                clock[OWNED] = sorting.find_owned(rows_of(course)[0], owned, course.owned)
            plan[_AGE], plan[_ARE_NEW], plan[_RENEWALS] = 0, True, plan[_RENEWALS] - 1
            clock[TIMESTEP], is_kept = clock[TIMESTEP] + 1, False
        forecast = anchors.expected_life(trial) - 1 if plan[_ARE_NEW] else -state[VOTE]
        wanted = max(int(forecast * plan[_BOLDNESS] + 0.5), 1 - int(plan[_ARE_NEW]))
        plan[_LEG] = length = min(wanted, _LEG_MAX, int(plan[_END]) - clock[TIMESTEP])
        _keep(course, variables, half, is_kept)
        course.strays[0] = 0.0
        for left in range(length - 1 + int(plan[_ARE_NEW]), -1, -1):
            _call(moves[int(left == length) :])
            if not left:
                state[VOTE] = _vote(course, state, plan, length, 1 - half, wishes.leg_ns[0])
                state[MUST_CAST] = True
                if compiled_wants_muster(wishes):
                    state[VOTE] = max(state[VOTE], MUSTER)
            _call(alone if left % int(plan[_SPAN]) else passes)
            clock[TIMESTEP] += left < length
        if state[VOTE] == BROKEN or course.sums[0] != 0:
            _go_back(course, variables, half)
            clock[TIMESTEP], state[HAS_FAILED] = clock[TIMESTEP] - length, False
            plan[_BOLDNESS], state[VOTE] = plan[_BOLDNESS] * _HUMBLED, BROKEN
        else:
            plan[_BOLDNESS] = min(plan[_BOLDNESS] * _BOLDER, _BOLDEST)
            plan[_AGE], plan[_ARE_NEW] = plan[_AGE] + length, False
            half, is_kept = 1 - half, plan[_SPAN] == 1  # Or a shell was kept while it was wrong.


@inlined
def _call(calls: terms.Table) -> None:
    if not terms.call(calls):
        raise RuntimeError


@inlined
def _keep(course: Course, variables: Reals, half: int, has_atoms: bool) -> None:
    _keep_atoms(course, half, signed(0), 0 if has_atoms else len(rows_of(course)[0]))
    for at in range(len(variables)):
        variables[at] = course.variables[at]


@inlined
def _keep_atoms(course: Course, half: int, first: int, end: int) -> None:
    """Their first `_KEPT` columns, which are one vector and all that a move changes."""
    atoms, (kept, start) = rows_of(course)[0], _way_back(course, half)
    for i in range(first, end):
        simd.store(kept, start + i * _KEPT, simd.load(atoms, i * ATOM))


@inlined
def _way_back(course: Course, half: int) -> tuple[Reals, int]:
    """The side that only renewals use has room for two: this leg's, and the next one's."""
    base, end, first, side = course.rows[0], course.rows[1], course.rows[2], course.rows[3]
    return course.sides[1 - side, first:], half * (end - base) * _KEPT


@inlined
def _go_back(course: Course, variables: Reals, half: int) -> None:
    (atoms, _, own), (kept, start) = rows_of(course), _way_back(course, half)
    for i in range(len(atoms)):
        simd.store(atoms, i * ATOM, simd.load(kept, start + i * _KEPT))
        own[i, 0], own[i, 1], own[i, 2] = atoms[i, 0], atoms[i, 1], atoms[i, 2]
    for at in range(len(variables)):
        course.variables[at] = variables[at]


@inlined
def _vote(course: Course, state: Longs, plan: Reals, length: int, half: int, leg_ns: int) -> int:
    """It also keeps the atoms for the next leg. The last that have moved are still in the cache."""
    has_broken = points.have_broken(course.strays[0], plan[_LEEWAY])
    if has_broken or course.clock[IS_TROUBLED] or state[HAS_FAILED]:
        return BROKEN
    atoms, left = rows_of(course)[0], points.FORECAST_MAX
    for end in range(len(atoms), 0, -_CACHED):
        first = max(end - _CACHED, 0)
        left = min(left, points.timesteps_left(atoms[first:end], plan[_DT], plan[_LEEWAY]))
        _keep_atoms(course, half, first, end)
    most = max(leg_ns * state[TIMED] // max(state[COST_NS], 1), 2) if state[TIMED] else left
    return -min(left, most) if left > min(_REST * (plan[_AGE] + length), _LEG_MAX / 4) else EXPIRE


CALLS = (_run, _stretch, _weigh, _add_up)
