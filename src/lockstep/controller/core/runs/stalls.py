"""Notices a run in which every node waits and nothing is on its way: a missing block or a cycle."""

from collections.abc import Mapping

from lockstep.protocol.control import Meter
from lockstep.protocol.record import RunRecord

STALL_S = 2.0
_CHECK_EVERY_S = 0.25
_STORY_LINES = 12


class StallWatch:
    def __init__(self) -> None:
        self._check_at = 0.0
        self._since: tuple[object, float] | None = None
        self._suspected: tuple[int, int] | None = None

    def check(self, record: RunRecord, meters: Mapping[str, Meter], now: float) -> str:
        """What waits for what, once nothing has changed for `STALL_S`."""
        # The analysis of a step that is not saved may wait for a second machine, which is no stall.
        if now < self._check_at or (record.degraded and record.published >= record.saved):
            return ""
        self._check_at = now + _CHECK_EVERY_S
        stories, in_flight, busy_s = [], 0, 0.0
        for name in sorted(record.plan.holders):
            meter = meters.get(name)
            if meter is None or meter.stuck is None or meter.revision != record.revision:
                self._since = None
                return ""
            stories += meter.stuck.splitlines()
            in_flight += meter.in_flight
            busy_s += meter.counters.busy_s
        state = (record.revision, in_flight, busy_s)
        if self._since is None or self._since[0] != state or in_flight:
            self._since = (state, now)
        if now - self._since[1] < STALL_S:
            return ""
        self._since = None
        # The simulation's waits come first: the analysis usually waits because of them.
        return "\n".join(
            sorted(stories, key=lambda line: line.startswith("analysis"))[:_STORY_LINES]
        )

    def is_repeat(self, record: RunRecord) -> bool:
        """Whether the run was under suspicion at this very point before."""
        before, self._suspected = self._suspected, (record.saved, record.published)
        return before == self._suspected
