"""Has a run's links surveyed when it is held up, and sets the slow ones' nodes aside.

See journal/slow-links.md.
"""

import itertools
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from lockstep.controller.core.membership.health import Symptom
from lockstep.controller.core.membership.link_survey import LinkSurvey
from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import LinkTimed, Meter
from lockstep.protocol.record import Phase, RunRecord
from lockstep.protocol.uses import Use

_WAITS = (Use.WAIT_NETWORK, Use.WAIT_COPY, Use.WAIT_RANKS)
_ALLOWED, _SUSPECT_S = 0.25, 2.0  # Of a node's time, and how much it may wait beyond that.
_LATE = 1.5  # Times the last step, and `_SUSPECT_S` more.
_STEP_MAX_S = 15.0  # For a step of unknown length, and the longest that a survey waits out.
_REST_S, _REST_MAX_S = 20.0, 320.0  # A large gang always waits, so each rest doubles.
_RETRIAL_S = 30.0  # Before a probation ends.
SLOW_LINK = Symptom("its network link is far slower than the others'", term_s=300.0, is_grave=True)


@dataclass
class _Pace:
    """Of one run."""

    generation: int = -1
    saved: int = -1
    since: float = 0.0
    step_s: float = _STEP_MAX_S
    late_at: float = 0.0
    rest_s: float = _REST_S
    rests_until: float = 0.0
    excess_s: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))

    def is_late(self, record: RunRecord, now: float) -> bool:
        """True once when a step is late, and again each time that it has taken twice as long."""
        if (record.generation, record.saved) != (self.generation, self.saved):
            if record.generation == self.generation and record.saved > self.saved:
                self.step_s = (now - self.since) / (record.saved - self.saved)
            self.generation, self.saved, self.since = record.generation, record.saved, now
            self.late_at = now + _LATE * self.step_s + _SUSPECT_S
        if now < self.late_at:
            return False
        self.late_at = now + (now - self.since)
        return True

    def has_waited(self, node: str, excess_s: float, now: float) -> bool:
        """A link that is slow from the start makes no step late."""
        self.excess_s[node] = max(0.0, self.excess_s[node] + excess_s)
        if self.excess_s[node] < _SUSPECT_S or now < self.rests_until:
            return False
        self.excess_s.clear()
        self.rests_until, self.rest_s = now + self.rest_s, min(2 * self.rest_s, _REST_MAX_S)
        return True


class SlowLinks:
    def __init__(self, membership: Membership, epoch: int) -> None:
        self._membership, self._epoch = membership, epoch
        self._paces: dict[str, _Pace] = {}
        self._wanted: set[str] = set()  # The nodes for the next survey.
        self._span_s = 0.0
        self._retried: set[str] = set()
        self._survey: LinkSurvey | None = None
        self._numbers = itertools.count()

    def on_meter(self, node: str, meter: Meter, record: RunRecord, now: float) -> None:
        if self._survey:
            self._survey.on_carried(node, meter.traffic)
        if record.phase is not Phase.RUNNING or meter.spent is None:
            return
        core_s, cores = meter.spent.core_s, self._membership.nodes[node].cores
        waited_s = sum(core_s[use] for use in _WAITS if use < len(core_s))
        excess_s = (waited_s - _ALLOWED * sum(core_s)) / (cores or 1)
        if (pace := self._paces.get(record.id)) is None:
            pace = self._paces[record.id] = _Pace()
        if pace.is_late(record, now) or pace.has_waited(node, excess_s, now):
            self._wanted.update(record.plan.holders, record.plan.crew, record.writes_to)
            self._wanted.difference_update(self._membership.aside)
            self._span_s = max(self._span_s, min(pace.step_s, _STEP_MAX_S))

    def on_timed(self, timed: LinkTimed) -> None:
        if self._survey:
            self._survey.on_timed(timed)

    def tick(self, open_runs: Mapping[str, object], now: float) -> None:
        membership = self._membership
        self._paces = {run: pace for run, pace in self._paces.items() if run in open_runs}
        barred = (each for each in membership.aside.values() if each.why == SLOW_LINK.why)
        ending = {each.node for each in barred if each.left_s < _RETRIAL_S}
        self._wanted, self._retried = self._wanted | (ending - self._retried), ending
        if self._survey is None and self._wanted:
            about = (self._epoch, self._numbers, self._wanted, self._span_s)
            self._survey = LinkSurvey(membership, *about)
            self._wanted, self._span_s = set(), 0.0
        if self._survey and (slow := self._survey.verdict(now)) is not None:
            self._survey = None
            self._wanted.difference_update(slow)
            for name in slow:  # All at once, so that one recovery does for them.
                membership.charge(name, SLOW_LINK)
