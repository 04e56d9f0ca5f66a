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
        self._usual_s = 0.0  # The longest that ranks were stuck, and then went on.
        self._restarts: set[tuple[int, int]] = set()  # The last saved step, and the rank.

    def may_restart(self, rank: int, record: RunRecord) -> bool:
        """A rank that is as long in its second try is left to take its time."""
        self._restarts = {each for each in self._restarts if each[0] == record.reach}
        if (record.reach, rank) in self._restarts or len(self._restarts) == _RESTARTS_MAX:
            return False
        self._restarts.add((record.reach, rank))
        self._heard.clear()
        return True

    def hear(self, node: str, news: Straggling, record: RunRecord, now: float) -> dict[str, int]:
        """Returns the nodes on which ranks seem to hang, each with one of those."""
        for name, (last, at) in [*self._heard.items()]:
            if now - at > _FRESH_S or (name == node and news.stuck_s < last.stuck_s):
                self._usual_s = max(self._usual_s, self._heard.pop(name)[0].stuck_s)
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
