"""Says when a gang takes back a node that was away. See journal/gang-health.md.

No rank can be shipped, and a move takes some steps. So that takes a recovery, which loses least
just after a step was saved. The node must end a step within 30 s of its return.
"""

import math
from collections.abc import Callable

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.record import RunRecord

_PROBATION_S = 12.0
_WAIT_S_MAX = 15.0  # A replay may follow.
_WAIT_AND_STEP_S_MAX = 22.0  # The rest is for the recovery, the launch and the analysis.


class Returns:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._back_at: dict[str, float] = {}
        self._now = 0.0
        self._progress = (-1, -1)  # A generation and its last saved step.
        self._saved_at, self._step_s = 0.0, math.inf

    def trouble(self, record: RunRecord, has_loaded: Callable[[str], bool], now: float) -> str:
        """Why a running gang should recover now, if so."""
        self._now = now
        before, self._progress = self._progress, (record.generation, record.reach)
        if is_fresh := before != self._progress:
            if before[0] == record.generation:
                self._step_s = now - self._saved_at
            self._saved_at = now
        back = (name for name in record.plan.owed if name in record.plan.crew)
        self._back_at = {name: self._back_at.get(name, now) for name in back}
        wait_s = min(_WAIT_S_MAX, _WAIT_AND_STEP_S_MAX - self._step_s)
        next_at = max(now, self._saved_at + self._step_s)
        for name, since in self._back_at.items():
            is_time = is_fresh or next_at > since + wait_s
            if is_time and has_loaded(name) and not self.keeps_out(record, name):
                return f"{name} is back"
        return ""

    def keeps_out(self, record: RunRecord, name: str) -> bool:
        """Whether a probation does. A gang cuts that short, and skips a first one that is dear."""
        if name in record.plan.owed and self._membership.is_quiet(name, self._now):
            return True
        case = self._membership.aside.get(name)
        if case and record.spec.is_gang and not case.is_grave:
            has_time = _PROBATION_S + self._step_s <= _WAIT_AND_STEP_S_MAX
            has_room = any(each.cores >= record.spec.ranks for each in record.plan.layouts[-1:])
            is_cheap = has_time and (has_room or record.spec.ranks_max > 0)
            return (case.is_relapse or is_cheap) and case.term_s - case.left_s < _PROBATION_S
        return case is not None
