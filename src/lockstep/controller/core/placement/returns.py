"""Says when a gang takes back a node that was away. See journal/gang-health.md.

No rank can be shipped, and a move takes some steps. So that takes a recovery, which loses least
just after a step was saved. The node must end a step within 30 s of its return. If more nodes
return than there are ranks, they take turns, of one step each.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.record import RunRecord

_PROBATION_S = 12.0
_WAIT_S_MAX = 15.0  # A replay may follow.
_WAIT_AND_TURNS_S_MAX = 21.0  # The rest is for the node's redial, the recovery and the analysis.
_MOVE_STEPS = 6  # Until a move is decided, takes effect, and has brought a step.
_LEEWAY = 1.5  # A first step has a launch, and mostly fewer nodes.
_RESUME_S = 30.0
_SLIPPING_S_MAX = 25.0  # Two steps, which is the gap before a result that slips behind a turn.
_TRIES_MAX = 2  # Returns in a row without a whole step. More would keep the gang from any.


@dataclass
class _Return:
    since: float
    has_recovered: bool = False  # The gang has, for this node's sake.
    is_late: bool = False  # It loaded for so long that no step is given up for it.


class Returns:
    def __init__(self, membership: Membership) -> None:
        self.would_replay = False  # The last saved step has no state. The next ones will.
        self._membership = membership
        self._back: dict[str, _Return] = {}  # Until a step that the node had a part in is saved.
        self._tries = Counter[str]()
        self._now = 0.0
        self._progress = (-1, -1)  # A generation and its last saved step.
        self._saved_at, self._step_s = 0.0, math.inf
        self._gap_s = 0.0  # Between the last two saved steps.
        self._lapsed_at = -math.inf
        self._first_step_s = 0.0  # Of the last attempt that saved one. It has a launch and replays.
        self._has_saved = False  # This attempt has.

    @property
    def moves_slowly(self) -> bool:
        """Whether a node that gets its ranks by a move would not end a step in time."""
        return _MOVE_STEPS * self._step_s > _WAIT_AND_TURNS_S_MAX

    @property
    def is_urgent(self) -> bool:
        """Whether a cut may have just healed, and a result that slips would come too late."""
        return self._now < self._lapsed_at + _RESUME_S and 2 * self._step_s > _SLIPPING_S_MAX

    def note_lapse(self) -> None:
        """One of the gang's nodes has been heard from after a silence."""
        self._lapsed_at = self._now

    def trouble(self, record: RunRecord, can_work: Callable[[str], bool], now: float) -> str:
        """Why a running gang should recover now, if so."""
        is_fresh = self._follow(record, now)
        if not self._back:
            return ""
        serving = self._back.keys() & record.plan.placement(record.reach + 1).nodes
        if len(serving) >= _seats(record):
            return ""
        next_at = self._next_saved_at()
        for name, back in self._back.items():
            if name in serving or (serving and back.has_recovered):
                continue
            if not can_work(name):
                back.is_late = now - back.since > _WAIT_S_MAX
                continue
            is_urgent = next_at > back.since + self._spare_s(record) and not back.is_late
            is_cheap = is_fresh and not self.would_replay
            if (is_cheap or is_urgent) and not self.keeps_out(record, name):
                back.has_recovered = True
                return f"{name} is back"
        return ""

    def keeps_out(self, record: RunRecord, name: str) -> bool:
        """Whether a probation does. A gang cuts that short, and skips one that is dear."""
        if name in record.plan.owed and self._membership.is_quiet(name, self._now):
            return True
        case = self._membership.aside.get(name)
        if case is None or case.is_grave or not record.spec.is_gang:
            return case is not None
        has_room = any(each.cores >= record.spec.ranks for each in record.plan.layouts[-1:])
        is_worthwhile = case.is_relapse or has_room or record.spec.ranks_max > 0
        has_time = self._spare_s(record) >= _PROBATION_S
        flaps = self._tries[name] >= _TRIES_MAX
        is_held = flaps or (is_worthwhile and has_time)
        return is_held and case.term_s - case.left_s < _PROBATION_S

    def _follow(self, record: RunRecord, now: float) -> bool:
        """Returns whether a step has only just begun."""
        self._now = now
        before, self._progress = self._progress, (record.generation, record.reach)
        if is_fresh := before != self._progress:
            if before[0] == record.generation:
                # A gang that lends may make no pause after one step, and a long one after the next.
                gap_s = now - self._saved_at
                self._step_s = max(gap_s, (gap_s + self._gap_s) / 2) if self._has_saved else gap_s
                self._first_step_s = self._first_step_s if self._has_saved else gap_s
                self._gap_s = gap_s if self._has_saved else 0.0
            self._has_saved = before[0] == record.generation
            self._saved_at = now
        owed = record.plan.owed
        back = {n: self._back.get(n) or _Return(now) for n in owed if n in record.plan.crew}
        self._tries.update(self._back.keys() - back.keys())
        self._tries = Counter({name: n for name, n in self._tries.items() if name in owed})
        self._back = back
        return is_fresh

    def _next_saved_at(self) -> float:
        """Once a first step far outlasts the last such, nothing says how long its replay takes."""
        if self._has_saved:
            return max(self._now, self._saved_at + self._step_s)
        usual_s = max(self._step_s, self._first_step_s)
        is_overdue = self._now - self._saved_at >= _LEEWAY * usual_s
        return math.inf if is_overdue else max(self._now, self._saved_at + usual_s)

    def _spare_s(self, record: RunRecord) -> float:
        """For how long the nodes that are back can wait for their ranks."""
        turns = max(1, math.ceil(len(self._back) / _seats(record)))
        so_far_s = 0.0 if self._has_saved else self._now - self._saved_at
        turn_s = max(self._step_s, self._first_step_s, so_far_s)
        return min(_WAIT_S_MAX, _WAIT_AND_TURNS_S_MAX - turns * turn_s)


def _seats(record: RunRecord) -> int:
    """How many nodes can have ranks at once."""
    return min(record.spec.ranks, record.spec.partitions)
