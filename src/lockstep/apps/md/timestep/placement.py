"""Where a rank works: its crew, its links, and the part of the box that its domain has."""

import contextlib
import functools
import time
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels.kernel import Indices, Kernel, Reals
from lockstep.apps.md.integrate.course import WINDOW
from lockstep.apps.md.timestep import (
    anchors,
    cuts,
    division,
    legs,
    mail,
    points,
    renewal,
    roll,
    sorting,
    space,
    sums,
    tuning,
)
from lockstep.apps.md.timestep.crew import ABSENT, STALLED, WAITED, WORKERS_MAX, Crew
from lockstep.apps.md.timestep.division import Layout, Survey
from lockstep.apps.md.timestep.domain import Domain
from lockstep.apps.md.timestep.paces import Paces
from lockstep.apps.md.timestep.post import Post, check
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.space import Space
from lockstep.apps.md.timestep.stalls import Stalls
from lockstep.apps.md.timestep.tuning import Record, Times

_SAMPLE_MIN, _SAMPLE_PER_DOMAIN = 16_384, 512  # The atoms by which the box is cut.
_SURVEYED, _SURVEY_RENEWALS = 2048, 64  # The next survey then waits for a step or a muster.
_COMMON = ("space", "_boxes", "_layout", "_survey", "_survey_age", "_listed_skin", "boldness")


def load() -> None:
    for module in (anchors, cuts, division, mail, renewal, roll, sorting, space, sums):
        for each in vars(module).values():
            if isinstance(each, Kernel):
                each.load()


class _Verdict(NamedTuple):
    seated: list[int] | None
    """If the crews have changed."""
    skin: float
    cost_s: float | None
    """This domain's, if the box is to be cut again. It is 0 until it has been measured."""
    is_due: bool = False
    """Whether a new skin is worth a renewal of its own."""
    depth: int = 0


class Placement:
    def __init__(self, rank: lockstep.Rank, system: System, rounds: Rounds, skin: float) -> None:
        """The `skin` is the one to begin with."""
        self._system, self._rounds, self._rank = system, rounds, rank.number
        self._cells_of = rank.partitions_of
        self.space, self._skin = Space(system), tuning.within_limits(skin, system.cutoff)
        self.crews: list[list[int]] = [
            part.tolist()
            for ranks in rank.nodes
            for part in np.array_split(ranks, -(-len(ranks) // WORKERS_MAX))
        ]
        """The ranks of each domain."""
        self._post = post = Post(rank, self.crews)
        self.crew = Crew(
            rank.scratch / f"domain-{post.here}", post.seat, len(self.crews[post.here])
        )
        self.domain = Domain(self.crew, post, system, rounds)
        self.roll, self.boldness = roll.Roll(self.crew, post.seat), legs.FIRST_BOLDNESS
        self._boxes = np.empty((0, 6))
        self._layout: Layout | None = None
        """That of the lists. Without one the atoms are *loose*: each is in some domain, once."""
        self._survey, self._survey_age = Survey(0, np.empty((3, 0))), _SURVEY_RENEWALS
        self._needs_survey = True
        self._record, self._paces = Record(np.zeros(len(self.crews))), Paces(len(self.crews))
        self._stalls, self.has_sums = Stalls(len(self.crews)), False
        """Whether each timestep waits for all domains. Votes then gain nothing by a detour."""
        self.times, self._listed_skin, self._renewal_s = Times(), 0.0, 0.0
        self.waited_s = 0.0
        """Since this rank has last begun or joined a step."""

    def begin(self, step: lockstep.RankStep) -> bool:
        """Whether this rank works in the step. It would only slow down one whose core it shares."""
        ranks, self.waited_s = self.crews[self._post.here], 0.0
        seats = sum(1 << at for at, each in enumerate(ranks) if each in step.first_on_cores)
        return self._take_seats(self.roll.begin(step, seats | 1))

    def muster(self) -> bool:
        """Whether it goes on working. Otherwise this is as if a step ended, and another began."""
        self.end()
        return self._take_seats(self.roll.call())

    def _take_seats(self, seats: int) -> bool:
        if not seats:
            self.times = Times()
            self.domain.depths.forget()
            return False
        post = self._post
        self._began, post.waited_s = time.perf_counter(), 0.0
        self._renewing_s = self._renewals = self._cutting_s = self._saving_s = 0.0
        times = self.crew.reduce(np.array([*self.times, self.times.all_s > 0]), np.add)
        spent = self.domain.report_for_depth()
        verdict = None if post.seat else self._judge(seats, times, spent)
        seated, self._skin, self._cost_s, self._is_due, self._depth = self.crew.tell(verdict)
        self._has_new_crews = seated is not None
        if seated:  # This worker may have sat out the last step.
            post.seated = seated
            anchors.begin(self.domain.trial)
            self.domain.tiling.forget()
            vars(self).update(self.crew.tell({name: getattr(self, name) for name in _COMMON}))
        return True

    def end(self) -> None:
        self.times = self._times()
        self.waited_s += self.times.all_s - self.times.busy_s

    def settle(self) -> None:
        """After a muster, in place of `plan`."""
        if self.plan()[1]:
            self.domain.take_share(1)
        self.roll.note_price(time.perf_counter() - self._began + self._renewal_s)

    @contextlib.contextmanager
    def saving(self) -> Iterator[None]:
        """For work on cells. All wait for the slowest before it, so no cut can make up for it."""
        before = self._times().busy_s
        yield
        self._saving_s += self._times().busy_s - before

    def loose_atoms(self) -> Reals:
        """This worker's share of what the domain was last filled with."""
        atoms = self.domain.all_atoms()
        return atoms[slice(*self.crew.share(len(atoms), 1))]

    def enter(self, frame: System) -> None:
        """Takes the loose atoms into the space of that box. The cuts stretch with the box."""
        self.space, self._layout = Space(frame), None
        self.space.enter(self.loose_atoms())

    def plan(self) -> tuple[bool, bool]:
        """Fits the division to the cores that each domain has now, and to the measured costs.

        Returns whether the lists must be renewed, and whether the workers' rows are void too.
        """
        cost_s, self._cost_s, began = self._cost_s, None, time.perf_counter()
        is_new, self._has_new_crews = self._has_new_crews, False
        self._needs_survey = self._survey_age >= _SURVEY_RENEWALS
        self._post.go_around(frozenset() if self.has_sums else self._stalls.benched)
        if cost_s is not None:
            self._boxes = self._cut(cost_s)
            self._cutting_s += (time.perf_counter() - began) * (not is_new)
        is_stale = self._layout is None or self._layout.depth != self._depth
        return cost_s is not None or self._is_due or is_stale, is_new

    def renew(self, cutoff: float, age: int) -> float:
        """Returns how far the new lists reach. The old ones have held for `age` timesteps.

        A box that has shrunk needs a longer `cutoff`.
        """
        began, new, reach = time.perf_counter(), self._layout, cutoff + self._skin
        if not (old := self._layout):
            self.crew.meet()
        elif self._skin == self._listed_skin and points.suits((old.reach - cutoff) / 2, self._skin):
            reach = old.reach
        self._try_anchors(age if old and old.boxes is self._boxes else None)
        if self._needs_survey:
            self._survey, self._survey_age, self._needs_survey = self._surveyed(), 0, False
        is_same = new and (new.reach, new.depth) == (reach, self._depth)
        if not (new and is_same and new.boxes is self._boxes and new.survey is self._survey):
            margins = reach, self._rounds.looks_around, self._depth
            new = Layout(self._boxes, self._survey, self._post.here, self.space, *margins)
        self.domain.renew(old, new)
        self._layout, self._survey_age = new, self._survey_age + 1
        self._listed_skin, self._renewal_s = self._skin, time.perf_counter() - began
        if old and old.boxes is not new.boxes:
            self._cutting_s += self._renewal_s
        elif old:  # No thicker skin would have spared any other renewal.
            self._renewing_s += self._renewal_s
            self._renewals += 1
        return reach

    @property
    def skin(self) -> float:
        return self._skin

    def routine_renewals(self) -> int:
        """So many can follow that need only the domain's `renewal`, and a note of their life."""
        is_settled = self._skin == self._listed_skin and anchors.is_ready(self.domain.trial)
        return WINDOW * (is_settled and not self._needs_survey)

    def note_renewals(self, count: int, seconds: float) -> None:
        """Of those."""
        self._survey_age, self._renewals = self._survey_age + count, self._renewals + count
        self._renewing_s += seconds
        self._renewal_s = seconds / count if count else self._renewal_s

    def owned_rows(self) -> Indices:
        """Among this worker's."""
        assert self._layout is not None
        return sorting.owned_rows(self.domain.atoms, self._layout.owned)

    def reduce(self, values: Reals, combine: Any = np.add) -> Reals:
        """Of all workers' values, which have one shape. The order must not matter to `combine`."""
        crew = self.crew
        if combine is np.add:
            totals, outcome = sums.add_up(values.ravel(), *self.adder(values.size))
            check(outcome)
            return totals.reshape(values.shape)
        values = crew.reduce(values, combine)
        if len(self.crews) == 1:
            return values
        if not crew.worker:
            values = self._post.reduce(values, combine)
        return self.crew.broadcast(values)

    def adder(self, size: int) -> tuple[Any, ...]:
        """What `sums.add_up` needs besides so many values."""
        crew = self.crew
        return crew.shown, crew.arrivals, crew.standing, self._post.adder(size), len(self.crews)

    def deliver(self, parcels: Mapping[int, Reals]) -> list[Reals]:
        """See `Mail.deliver`."""
        return self.domain.mail.deliver(parcels)

    def renew_keys(self) -> None:
        self._post.renew_keys()

    def _try_anchors(self, life: int | None) -> None:
        """Lists that are given up for another reason than their age have no `life`."""
        trial = self.domain.trial
        if self._needs_survey or self._skin != self._listed_skin:
            anchors.begin(trial)
        elif life:
            if not anchors.is_ready(trial):
                [speed] = self.reduce(np.array([anchors.top_speed(self.domain.atoms)]), np.maximum)
                anchors.set_lead(trial, self._skin, speed)
            anchors.note_life(trial, life)

    def _times(self) -> Times:
        waits = (self.crew.standing[WAITED] / 1e9, self._post.waited_s)
        parts = (self._renewing_s, self._renewals, self._cutting_s, self._saving_s)
        away_s = self.crew.standing[[STALLED, ABSENT]] / 1e9
        return Times(time.perf_counter() - self._began, *waits, *parts, self._renewal_s, *away_s)

    def _judge(self, seats: int, times: Reals, spent: list[float]) -> _Verdict:
        """`times` has the last `Times` of the workers that are still here, and their number."""
        post, cutoff = self._post, self._system.cutoff
        cores = [each.bit_count() for each in post.seated]
        own = (times[:-1] * cores[post.here] / max(times[-1], 1)).tolist()
        notes = post.gather((seats, own, spent))
        seated = [each for each, *_ in notes]
        if not len(self._boxes):
            return _Verdict(seated, self._skin, 0.0)
        layout, reports = self._layout, [each for *_, each in notes]
        depth = self.domain.depths.choose(reports, layout) if layout else 0
        crews, stalls = [Times(*each) for _, each, _ in notes], self._stalls
        working = [each for each in range(len(crews)) if each not in stalls.benched]
        stalls.note(crews, cores)
        crews, cores = [crews[each] for each in working], [cores[each] for each in working]
        self._record = record = self._record.after(crews, cores)
        has_new_bench = stalls.choose([each.bit_count() for each in seated], record.cut_s)
        skin = self._skin
        if skin == self._listed_skin:
            skin = tuning.within_limits(
                record.best_skin(skin, cutoff, self._rounds.looks_around), cutoff
            )
        if has_new_skin := skin != self._listed_skin:
            self._record = record.for_another_skin()
        if seated == post.seated and not (has_new_bench or record.is_uneven(cores)):
            return _Verdict(None, skin, None, has_new_skin and record.is_renewal_cheap(), depth)
        self._record = self._record.for_other_cuts(len(seated) - len(stalls.benched))
        cost_s = record.costs_s[working.index(post.here)] if post.here in working else 0.0
        return _Verdict(None if seated == post.seated else seated, skin, cost_s, depth=depth)

    def _cut(self, cost_s: float) -> Reals:
        """The first worker of all does it, since sorting differs between processors."""
        crew, post, (atoms, rows) = self.crew, self._post, self._owned()
        weights = cuts.weigh(atoms, rows, UNITS[self._system.units].spacing)
        cost = weights.sum(keepdims=True)
        [weight] = crew.reduce(cost, np.add)
        if cost_s:
            cost *= cost_s / max(weight, 1e-9)
        wanted = max(_SAMPLE_MIN, _SAMPLE_PER_DOMAIN * len(self.crews))
        rows = rows[cuts.scattered(weights, round(wanted * cost[0] / self.reduce(cost)[0]))]
        samples, boxes = crew.gather(self.space.shares(atoms[rows, :3]).astype(np.float32)), None
        if not crew.worker:
            if found := post.gather_at_first((np.concatenate(samples), weight)):
                seated, benched = enumerate(post.seated), self._stalls.benched
                cores = [each.bit_count() * (at not in benched) for at, each in seated]
                boxes = self._bisection.boxes(*self._paces.allot(found, cores), self.space.lengths)
            boxes = post.gather(boxes)[0]
        return np.asarray(crew.tell(boxes))

    @functools.cached_property
    def _bisection(self) -> cuts.Bisection:
        """A domain's home is the middle of the cells that its ranks read and save."""
        grid = self._system.grid
        cells = ([at for rank in ranks for at in self._cells_of(rank)] for ranks in self.crews)
        homes = [np.mean(np.unravel_index(each or [0], grid.shape), 1) for each in cells]
        return cuts.Bisection(np.array(homes), self._rounds.cells)

    def _surveyed(self) -> Survey:
        atoms, rows = self._owned()
        count = int(_SURVEYED * len(rows) / self._system.atoms + self._rank * cuts.GOLDEN % 1)
        rows = rows[cuts.scattered(np.ones(len(rows)), min(count, len(rows)))]
        found = self.crew.gather(self.space.shares(atoms[rows, :3]))
        if not self.crew.worker:
            found = [np.sort(np.concatenate(self._post.gather(np.concatenate(found))).T.copy())]
        return Survey(self._system.atoms, self.crew.tell(found)[0])

    def _owned(self) -> tuple[Reals, Indices]:
        """This worker's share of the domain's atoms, and the rows that count in it."""
        self.crew.meet()
        atoms = self.loose_atoms()
        if self._layout is None:
            return atoms, np.arange(len(atoms), dtype=np.int32)
        return atoms, sorting.owned_rows(atoms, self._layout.owned)
