"""The round trip between nodes, which is needed before a run has given them any links."""

import statistics

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import Probe

_NEAR_S = 2.5e-4  # Nodes that are so near to the leader are near to each other.
_PROBES, _AGAIN_S, _UNANSWERED_S = 9, 60.0, 1.0


class RoundTrips:
    """The leader may be far from all nodes. If so, a few of them time a link to another machine."""

    def __init__(self, membership: Membership, epoch: int) -> None:
        self._membership, self._epoch = membership, epoch
        self._between_s: dict[str, float] = {}  # By the node that has timed it.
        self._asked_at = -_AGAIN_S

    @property
    def usual_s(self) -> float:
        between_s = [*self._between_s.values()]
        return statistics.median_high(between_s) if between_s else self._to_leader_s()

    def on_reached(self, node: str, round_trip_s: float) -> None:
        self._between_s[node] = round_trip_s

    def tick(self, now: float) -> None:
        if now < self._asked_at + (_AGAIN_S if self._between_s else _UNANSWERED_S):
            return
        self._asked_at = now
        if self._to_leader_s() < _NEAR_S:
            self._between_s = {}
            return
        members = (node.member for node in self._membership.workers().values())
        row = [*{each.machine: each for each in members}.values()]
        asked = row[:: len(row) // _PROBES or 1] if len(row) > 1 else []
        for member in asked:
            peer = row[row.index(member) - len(row) // 2]
            self._membership.tell(member.name, Probe(self._epoch, peer))
        names = (each.name for each in asked)
        self._between_s = {n: self._between_s[n] for n in names if n in self._between_s}

    def _to_leader_s(self) -> float:
        nodes = self._membership.up.values()
        return statistics.median_high([node.report.round_trip_s for node in nodes] or [0.0])
