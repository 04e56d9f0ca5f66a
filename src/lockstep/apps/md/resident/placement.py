"""Where a rank works: its crew, its links, and the part of the box that its domain has."""

import time
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.resident import sorting
from lockstep.apps.md.resident.crew import WAITED, WORKERS_MAX, Crew
from lockstep.apps.md.resident.division import HIGH, Division, Layout, bisect
from lockstep.apps.md.resident.domain import Domain
from lockstep.apps.md.resident.post import Post, await_recovery
from lockstep.apps.md.resident.rounds import Rounds
from lockstep.apps.md.resident.space import Space
from lockstep.apps.md.resident.sweep import WAITED_FOR_POST
from lockstep.apps.md.resident.tuning import Record, Times

_SAMPLE = 4096
_SKIN_MIN = 0.02  # In cutoffs.


class _Verdict(NamedTuple):
    known: Division | None
    has_new_crews: bool
    costs_s: Reals | None
    """If the box is to be cut again."""
    skin: float | None
    """If the division changes at all."""


class Placement:
    def __init__(self, rank: lockstep.Rank, system: System, rounds: Rounds, skin: float) -> None:
        """The `skin` is the one to begin with."""
        self._system, self._rounds, self._first_skin = system, rounds, skin
        self.space, self._rank = Space(system), rank.number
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
        self.crew = Crew(rank.scratch / f"domain-{number}", self._seat, len(self._ranks))
        self.domain = Domain(number, self.crew, self._post, system.atoms)
        self._seated = [[*range(len(ranks))] for ranks in crews]
        """The seats of each domain's workers."""
        self._division: Division | None = None
        self._layout: Layout | None = None
        """That of the lists. Without one the atoms are *loose*: each is in some domain, once."""
        self._record = Record(np.zeros(len(crews)))
        self._turn, self.times = 0, Times()

    def begin(self, step: lockstep.RankStep) -> bool:
        """Whether this rank works in the step. It would only slow down one whose core it shares."""
        working = [each for each in self._ranks if each in (self._ranks[0], *step.first_on_cores)]
        self._turn += 1
        if self._rank not in working:
            self.times = Times()
            return False
        self.crew.muster(working.index(self._rank), len(working), self._turn)
        self._began, self._post.waited_s = time.perf_counter(), 0.0
        self.domain.progress[WAITED_FOR_POST] = 0
        self._renewing_s, self._renewals = 0.0, 0
        return True

    def end(self) -> None:
        for_post_s = self._post.waited_s + self.domain.progress[WAITED_FOR_POST] / 1e9
        waits = (self.crew.standing[WAITED] / 1e9, for_post_s)
        all_s = time.perf_counter() - self._began
        self.times = Times(all_s, *waits, self._renewing_s, self._renewals)

    def loose_atoms(self) -> Reals:
        """This worker's share of what the domain was last filled with."""
        atoms = self.domain.all_atoms()
        return atoms[slice(*self.crew.share(len(atoms), 1))]

    def enter(self, frame: System) -> None:
        """Takes the loose atoms into the space of that box. The cuts stretch with the box."""
        old, self.space, self._system, self._layout = self.space, Space(frame), frame, None
        self.space.enter(self.loose_atoms())
        if self._division:
            boxes = self._division.boxes.copy()
            for axis in np.flatnonzero(frame.periodic):
                ends = (each.origin[axis] + [0, each.lengths[axis]] for each in (old, self.space))
                boxes[:, axis::HIGH] = np.interp(boxes[:, axis::HIGH], *ends)
            self._division = self._division._replace(boxes=boxes)

    def plan(self) -> tuple[bool, bool]:
        """Fits the division to the cores that each domain has now, and to the measured costs.

        The first worker of all decides, since rounding and sorting differ between processors.
        Returns whether the lists must be renewed, and whether the workers' rows are void too.
        """
        notes, here = self.domain.everyone((self._seat, self.times)), self.domain.number
        seated = [[seat for seat, _ in crew] for crew in notes]
        cores, verdict = [*map(len, seated)], None
        if not (self._seat or here):
            verdict = self._judge(seated, [[times for _, times in crew] for crew in notes])
        known, is_new, costs_s, skin = self.domain.everyone(verdict)[0][0]
        self._seated, self._division = seated, known
        if is_new:  # This worker may have sat out the last step.
            mine = (self._system, self.space, self._layout)
            self._system, self.space, self._layout = self.crew.gather(mine)[0]
            self._lanes = [self._lane(other) for other in range(len(notes)) if other != here]
        if skin is not None:
            boxes = known.boxes if costs_s is None else self._cut(costs_s[here], cores)
            self._division = Division(boxes, skin)
        return skin is not None or self._layout is None, is_new

    def renew(self, cutoff: float) -> float:
        """Returns how far the new lists reach. A box that has shrunk needs a longer `cutoff`."""
        began, new, division = time.perf_counter(), self._layout, self._division
        assert division is not None
        if not (new and new.reach == cutoff + division.skin and _is_same(new.division, division)):
            new = Layout(division, self.domain.number, self.space, cutoff, self._system.atoms)
        self.domain.renew(self._layout, new, self._lanes)
        self._layout = new
        self._renewing_s += time.perf_counter() - began
        self._renewals += 1
        return new.reach

    def owned_rows(self) -> Indices:
        """Among this worker's."""
        assert self._layout is not None
        return sorting.owned_rows(self.domain.atoms, self._layout.owned)

    def reduce(self, values: Reals, combine: Any = np.add) -> Reals:
        """Of all workers' values, which have one shape. The order must not matter to `combine`."""
        values = self.crew.reduce(values, combine)
        if len(self._seated) == 1:
            return values
        if not self._seat:
            for each in self._post.swap(dict.fromkeys(self._post.links, values.tobytes())).values():
                values = combine(values, np.frombuffer(each).reshape(values.shape))
        return self.crew.broadcast(values)

    def renew_keys(self) -> None:
        self._post.renew_keys()

    def _within_limits(self, skin: float) -> float:
        """Lists reach under half a box, so a domain overlaps only the nearest images of any."""
        cutoff = self._system.cutoff
        return min(max(skin, _SKIN_MIN * cutoff), cutoff, 0.49 * min(self._system.lengths) - cutoff)

    def _judge(self, seated: list[list[int]], times: list[list[Times]]) -> _Verdict:
        record, self._record = self._record.after(times), Record(np.zeros(len(times)))
        if (known := self._division) is None:
            return _Verdict(None, True, record.costs_s, self._within_limits(self._first_skin))
        if seated != self._seated:
            return _Verdict(known, True, record.costs_s, known.skin)
        skin = self._within_limits(record.best_skin(known.skin, self._system.cutoff))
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

    def _lane(self, partner: int) -> tuple[int, int]:
        """As `Domain.renew` takes it. Short messages are spread over the workers."""
        seats = sorted({*self._seated[self.domain.number]} & {*self._seated[partner]})
        if self._seat not in seats:
            return -1, len(seats)
        return (seats.index(self._seat) + self.domain.number + partner) % len(seats), len(seats)


def _is_same(one: Division, other: Division) -> bool:
    return one.skin == other.skin and np.array_equal(one.boxes, other.boxes)
