"""Tells a gang that hangs on one machine from one with a long step. See journal/gang-health.md."""

from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import Straggling

_STUCK_S, _BEYOND_USUAL = 3.5, 8
_RESTARTS_MAX = 3  # In one step.
_FRESH_S = 2.5  # A launcher looks every second.
_MACHINE_SHARE = 3  # One in so many. If more are waited for, that is the program's way.


class HungRanks:
    """Of one run, across its generations."""

    def __init__(self) -> None:
        self._heard: dict[str, tuple[Straggling, float]] = {}  # By node, with the time.
        self._usual_s = 0.0  # The longest that ranks were stuck in a step that then ended.
        self._reach, self._longest_s = -1, 0.0  # Since that step was saved.
        self._restarted: set[int] = set()  # For these ranks, since then.

    def may_restart(self, rank: int, record: RunRecord) -> bool:
        """A rank that is as long in its second try is left to take its time."""
        if rank in self._restarted or len(self._restarted) == _RESTARTS_MAX:
            return False
        self._restarted.add(rank)
        self._longest_s = 0.0
        self._heard.clear()
        return True

    def hear(self, node: str, news: Straggling, record: RunRecord, now: float) -> dict[str, int]:
        """Returns the nodes on which ranks seem to hang, each with one of those."""
        if self._reach != record.reach:
            self._usual_s = max(self._usual_s, self._longest_s)
            self._reach, self._longest_s, self._restarted = record.reach, 0.0, set()
        self._longest_s = max(self._longest_s, news.stuck_s)
        self._heard = {n: last for n, last in self._heard.items() if now - last[1] <= _FRESH_S}
        self._heard[node] = news, now
        layout, member = record.plan.placement(record.reach + 1), record.plan.member
        late = {name: each for name, (each, _) in self._heard.items() if name in member}
        suspects, machines = ({member[n].machine for n in its} for its in (late, layout.nodes))
        is_rare = len(suspects) <= max(1, len(machines) // _MACHINE_SHARE)
        most_wait = 2 * sum(each.computing for each in late.values()) <= 1
        limit_s = max(_STUCK_S, _BEYOND_USUAL * self._usual_s)
        are_stuck = all(each.stuck_s >= limit_s for each in late.values())
        ranks = {name: each.rank for name, each in sorted(late.items())}
        return ranks if is_rare and most_wait and are_stuck else {}
