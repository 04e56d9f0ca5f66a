"""Notices a run in which every node waits and nothing is on its way.

It waits for what flow control holds back, or else for a missing block, or in a cycle.
"""

from collections.abc import Callable, Mapping

from lockstep.protocol.control import REPORT_EVERY_S, Meter
from lockstep.protocol.knots import UNREAD, held_in_knots
from lockstep.protocol.record import RunRecord

STALL_S = 2.0
_HELD_S = 1.2 * REPORT_EVERY_S  # Every node has then said it twice.
_CHECK_EVERY_S = 0.25
_STORY_LINES = 12


class StallWatch:
    def __init__(self) -> None:
        self._check_at = 0.0
        self._since: tuple[object, float] | None = None
        self._suspected: tuple[int, int] | None = None

    def check(
        self,
        record: RunRecord,
        meters: Mapping[str, Meter],
        now: float,
        widen: Callable[[int, list[int]], None],
    ) -> str:
        """What waits for what, once nothing has changed for `STALL_S` and nothing is held back."""
        # The analysis of a step that is not saved may wait for a second machine, which is no stall.
        if now < self._check_at or (record.degraded and record.published >= record.saved):
            return ""
        if record.plan.lost and not (record.saving or record.degraded):  # It waits for copies.
            return ""
        self._check_at = now + _CHECK_EVERY_S
        stories, waits, in_flight, busy_s, held = [], [], 0, 0.0, 0
        for name in sorted(record.plan.holders):
            meter = meters.get(name)
            if meter is None or meter.stuck is None or meter.revision != record.revision:
                self._since = None
                return ""
            stories += meter.stuck.splitlines()
            in_flight += meter.in_flight
            busy_s += meter.counters.busy_s
            waits.append(meter.waits)
            held = max(held, meter.held)
        state = (record.revision, in_flight, busy_s, held)
        if self._since is None or self._since[0] != state or in_flight:
            self._since = (state, now)
        if now - self._since[1] < (_HELD_S if held else STALL_S):
            return ""
        self._since = None
        if held:
            if held == UNREAD and None in waits:
                widen(0, [])
            else:
                widen(held, held_in_knots([*filter(None, waits)]))
            return ""
        # The simulation's waits come first: the analysis usually waits because of them.
        return "\n".join(
            sorted(stories, key=lambda line: line.startswith("analysis"))[:_STORY_LINES]
        )

    def is_repeat(self, record: RunRecord) -> bool:
        """Whether the run was under suspicion at this very point before."""
        before, self._suspected = self._suspected, (record.saved, record.published)
        return before == self._suspected
