"""What one rank does in a step, and in each of its timesteps.

All domains renew their lists at once. Their votes on that travel with the forces, a timestep ahead.
If an atom has left the skin unforeseen, they renew the lists and evaluate the same positions again.
"""

import time
from typing import NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import In2, Kernel, Out2, Reals
from lockstep.apps.md.integrate.integrator import Integrator
from lockstep.apps.md.resident import sorting
from lockstep.apps.md.resident.crew import WAITED, WORKERS_MAX, Crew
from lockstep.apps.md.resident.division import Division, Layout, bisect
from lockstep.apps.md.resident.domain import Domain
from lockstep.apps.md.resident.post import Post, await_recovery
from lockstep.apps.md.resident.rounds import TALLIES, Rounds
from lockstep.apps.md.resident.space import Space
from lockstep.apps.md.resident.sweep import WAITED_FOR_POST
from lockstep.apps.md.resident.tuning import Record, Times
from lockstep.apps.md.timestep.layout import ANCHOR, VELOCITY

_HOLD, _EXPIRE, _BROKEN = range(3)  # Votes on the lists.
_CAUTION = 0.98  # Of the skin. The rest is for what the next kick adds to a move.
_SAMPLE = 4096
_KEY_TIMESTEPS = 128  # Even the longest messages stay within what one key may encrypt.
_SKIN_MIN = 0.02  # In cutoffs.


class Job(NamedTuple):
    system: System
    rounds: Rounds
    integrator: Integrator
    skin: float
    """To begin with."""

    def within_limits(self, skin: float) -> float:
        """Lists reach under half a box, so a domain overlaps only the nearest images of any."""
        cutoff = self.system.cutoff
        return min(max(skin, _SKIN_MIN * cutoff), cutoff, 0.49 * min(self.system.lengths) - cutoff)


class _Verdict(NamedTuple):
    known: Division | None
    has_new_crews: bool
    costs_s: Reals | None
    """If the box is to be cut again."""
    skin: float | None
    """If the division changes at all."""


class Worker:
    def __init__(self, rank: lockstep.Rank, job: Job) -> None:
        self._job, self.space, self._rank = job, Space(job.system), rank.number
        crews = [
            part.tolist()
            for ranks in rank.nodes
            for part in np.array_split(ranks, -(-len(ranks) // WORKERS_MAX))
        ]
        [number] = (at for at, ranks in enumerate(crews) if rank.number in ranks)
        self._ranks, self._seat = crews[number], crews[number].index(rank.number)
        peers = {
            at: ranks[self._seat]
            for at, ranks in enumerate(crews)
            if self._seat < len(ranks) and at != number
        }
        try:
            links = rank.connect(peers.values())
        except OSError as error:
            await_recovery(error)
        self._post = Post({domain: links[peer] for domain, peer in peers.items()})
        self._crew = Crew(rank.scratch / f"domain-{number}", self._seat, len(self._ranks))
        self.domain = Domain(number, self._crew, self._post, job.system.atoms)
        self._seated = [[*range(len(ranks))] for ranks in crews]
        """The seats of each domain's workers."""
        self._layout: Layout | None = None
        self._record = Record(np.zeros(len(crews)))
        self._totals: Reals = np.empty((0, 0))
        self._vote, self._turn, self.times = _EXPIRE, 0, Times()
        self._renewing_s, self._renewals = 0.0, 0

    def settle(self, atoms: Reals) -> None:
        """Before the first step, all ranks bring the atoms that they have read."""
        self.space.enter(atoms)
        self.domain.fill(atoms)

    def step(self, step: lockstep.RankStep, first: int, last: int) -> tuple[Reals, Reals]:
        """Goes from timestep `first` to `last`. Returns its rows' owned atoms and tallies."""
        crew, post, integrator = self._crew, self._post, self._job.integrator
        working = [each for each in self._ranks if each in (self._ranks[0], *step.first_on_cores)]
        self._turn += 1
        if self._rank not in working:  # It would only slow down the rank whose core it shares.
            self.times = Times()
            return self.domain.atoms[:0].copy(), np.empty((0, TALLIES.width))
        crew.muster(working.index(self._rank), len(working), self._turn)
        began, post.waited_s, progress = time.perf_counter(), 0.0, self.domain.progress
        progress[WAITED_FOR_POST] = 0
        self._renewing_s, self._renewals = 0.0, 0
        self._plan()
        for timestep in range(first, last):
            if not timestep % _KEY_TIMESTEPS:
                post.renew_keys()
            if timestep == first:
                integrator.start(self.domain.atoms, self._totals, timestep, None)
            else:
                integrator.advance(self.domain.atoms, self._totals, timestep, None, None)
            self._evaluate(tally=timestep + 1 == last)
        integrator.finish(self.domain.atoms, self._totals, last, None, None)
        rows = sorting.owned_rows(self.domain.atoms, self._next.owned)
        self.space.leave(atoms := self.domain.atoms[rows])
        waits = (crew.standing[WAITED] / 1e9, post.waited_s + progress[WAITED_FOR_POST] / 1e9)
        self.times = Times(time.perf_counter() - began, *waits, self._renewing_s, self._renewals)
        return atoms, self._totals[rows]

    def _plan(self) -> None:
        """Fits the division to the cores that each domain has now, and to the measured costs.

        The first worker of all decides, since rounding and sorting differ between processors.
        """
        notes, here = self.domain.everyone((self._seat, self.times)), self.domain.number
        seated = [[seat for seat, _ in crew] for crew in notes]
        cores, verdict = [*map(len, seated)], None
        if not (self._seat or here):
            verdict = self._judge(seated, [[times for _, times in crew] for crew in notes])
        known, is_new, costs_s, skin = self.domain.everyone(verdict)[0][0]
        self._seated = seated
        if is_new:  # This worker may have sat out the last step.
            self._layout = known and self._lay_out(known)
            self._lanes = [self._lane(other) for other in range(len(notes)) if other != here]
        if skin is not None:
            boxes = known.boxes if costs_s is None else self._cut(costs_s[here], cores)
            self._next, self._vote = self._lay_out(Division(boxes, skin)), _EXPIRE
        if is_new:
            self._evaluate(tally=False)

    def _judge(self, seated: list[list[int]], times: list[list[Times]]) -> _Verdict:
        record, self._record = self._record.after(times), Record(np.zeros(len(times)))
        if self._layout is None:
            return _Verdict(None, True, record.costs_s, self._job.within_limits(self._job.skin))
        known = self._layout.division
        if seated != self._seated:
            return _Verdict(known, True, record.costs_s, known.skin)
        skin = self._job.within_limits(record.best_skin(known.skin, self._job.system.cutoff))
        if record.is_uneven([*map(len, seated)]):
            return _Verdict(known, False, record.costs_s, skin)
        if skin != known.skin:
            return _Verdict(known, False, None, skin)
        self._record = record
        return _Verdict(known, False, None, None)

    def _cut(self, cost_s: float, cores: list[int]) -> Reals:
        sample, low, lengths = None, self.space.origin, self.space.lengths
        if not self._seat:
            atoms = self.domain.all_atoms()
            rows = (
                sorting.owned_rows(atoms, self._layout.owned)
                if self._layout
                else np.arange(len(atoms))
            )
            chosen = rows[np.linspace(0, len(rows), min(len(rows), _SAMPLE), False, dtype=int)]
            weight = (cost_s or len(rows)) / max(len(chosen), 1)
            sample = np.insert(atoms[chosen, :3].clip(low, low + lengths), 3, weight, axis=1)
        samples, boxes = [crew[0] for crew in self.domain.everyone(sample)], None
        if not (self._seat or self.domain.number):
            boxes = bisect(np.concatenate([low, low + lengths]), np.concatenate(samples), cores)
        return np.array(self.domain.everyone(boxes)[0][0])

    def _lay_out(self, division: Division) -> Layout:
        system = self._job.system
        return Layout(division, self.domain.number, self.space, system.cutoff, system.atoms)

    def _lane(self, partner: int) -> tuple[int, int]:
        """As `Domain.renew` takes it. Short messages are spread over the workers."""
        seats = sorted({*self._seated[self.domain.number]} & {*self._seated[partner]})
        if self._seat not in seats:
            return -1, len(seats)
        return (seats.index(self._seat) + self.domain.number + partner) % len(seats), len(seats)

    def _evaluate(self, tally: bool) -> None:
        """The forces where the atoms are now."""
        domain, vote = self.domain, self._vote
        while True:
            if vote:
                self._renew()
            points, skin = domain.points[domain.first : domain.end], self._next.division.skin
            vote = _place(domain.atoms, points, self._job.integrator.dt, skin / 2)
            self._totals, vote = self._job.rounds.evaluate(domain, vote, tally)
            if vote != _BROKEN:
                self._vote = vote
                return

    def _renew(self) -> None:
        began = time.perf_counter()
        self.domain.renew(self._layout, self._next, self._lanes)
        self._layout = self._next
        self._renewing_s += time.perf_counter() - began
        self._renewals += 1


@Kernel
def _place(atoms: In2, points: Out2, dt: float, leeway: float) -> int:
    """Copies the positions to the points, and votes on the lists."""
    broken = expiring = False
    for i in range(len(atoms)):
        now = soon = 0.0
        for axis in range(3):
            points[i, axis] = atoms[i, axis]
            moved = atoms[i, axis] - atoms[i, ANCHOR + axis]
            now, soon = now + moved**2, soon + (moved + atoms[i, VELOCITY + axis] * dt) ** 2
        broken |= now >= leeway**2 * (1 - 1e-9)
        expiring |= soon >= (_CAUTION * leeway) ** 2
    return _BROKEN if broken else _EXPIRE if expiring else _HOLD
