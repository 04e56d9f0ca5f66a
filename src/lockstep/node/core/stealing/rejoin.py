"""Gives a node that owns no partition yet one task of each program, backlog or not.

Partitions reach a returning node only some steps later, and a balanced cluster ships nothing.
"""

from collections.abc import Callable, Sequence

from lockstep.node.core.scheduling.ready_queue import OwnTask, ReadyQueue
from lockstep.node.core.stealing.shipping import Shipping
from lockstep.protocol.graph import Side
from lockstep.protocol.peer import PeerMessage, Volunteer
from lockstep.protocol.record import Plan, RunRecord

_ASK_EVERY_S = 2.0
_RENEW_EVERY_S = 10.0  # An idle node may be cut off and heal without any record showing it.
_FIT_SPEED = 0.5


class Rejoin:
    """Both roles of one node in one generation: the volunteer, and the owner of tasks."""

    def __init__(
        self,
        here: str,
        lanes: Sequence[ReadyQueue],
        shipping: Shipping,
        send: Callable[[str, PeerMessage], None],
    ) -> None:
        self.volunteers: dict[Side, list[str]] = {}
        self._here = here
        self._lanes = lanes
        self._shipping = shipping
        self._send = send
        self._crew: Sequence[str] = ()
        self._revision = 0
        self._homeless = self._gives_wide = False
        self._owed_wide: set[str] = set()  # Nodes that have been away since their last wide task.
        self._due_at = dict.fromkeys(Side, 0.0)  # For its next task.
        self._unserved: set[Side] = set()  # Since it came to the crew. However slow, it gets those.
        self._offered: dict[Side, set[str]] = {}  # The owners that may yet send it one.
        self._asks = 0
        self._ask_at = 0.0

    def update(self, record: RunRecord) -> None:
        was_out_of_reach = record.revision > self._revision + 1
        plan, is_new = record.plan, was_out_of_reach or self._here not in self._crew
        self._crew, self._revision = plan.crew, record.revision
        # A wide task may be dear to move, so a node that is due no partition gets only one.
        self._owed_wide.update(plan.away)
        self._gives_wide = record.spec.partitions >= len(plan.crew)
        self._homeless = self._here in plan.crew and self._here not in plan.layouts[0].partitions_of
        if is_new or not self._homeless:
            self._due_at = dict.fromkeys(Side, 0.0)
            self._unserved = {*Side} if self._homeless else set()
            self._shipping.served.clear()
            self._asks = 0

    def tick(self, record: RunRecord, speed: float, now: float) -> None:
        """Asks one owner after another, for one task at a time. The program must be loaded."""
        self._unserved -= self._shipping.finished
        while self._shipping.finished:
            self._due_at[self._shipping.finished.pop()] = now + _RENEW_EVERY_S
        wanted = [side for side in Side if self._homeless and self._wants(side, speed, now)]
        told = [n for side in Side if side not in wanted for n in self._offered.pop(side, ())]
        if wanted and now >= self._ask_at:
            told.append(self._next_owner(record.plan))
            self._ask_at, self._asks = now + _ASK_EVERY_S, self._asks + 1
        for owner in sorted(record.plan.workers.intersection(told)):
            for side in wanted:
                self._offered.setdefault(side, set()).add(owner)
            self._send(owner, Volunteer(record.id, record.generation, [], wanted))

    def _next_owner(self, plan: Plan) -> str:
        """First those with the most partitions, whom it relieves. Each volunteer has its own."""
        its = plan.layouts[0].partitions_of
        owners = sorted(its, key=lambda name: -len(its[name]))
        place = [name for name in plan.crew if name not in its].index(self._here)
        return owners[(place + self._asks) % len(owners)]

    def _wants(self, side: Side, speed: float, now: float) -> bool:
        # Each owner gives its most urgent task, and would wait for all that is here before it.
        if self._lanes[side].heap or self._shipping.guests_of[side]:
            return False
        is_fit = speed >= _FIT_SPEED and not self._shipping.faster  # Or it holds up a round.
        yields = side is Side.SIMULATION and self._shipping.must_analyse
        is_due = now >= self._due_at[side] + _RENEW_EVERY_S * yields
        return side in self._unserved or (is_fit and is_due and not self._shipping.is_full)

    def on_volunteer(self, node: str, sides: Sequence[Side], now: float) -> None:
        for side in Side:
            nodes = self.volunteers.setdefault(side, [])
            if side in sides and node not in nodes:
                nodes.append(node)
            elif side not in sides and node in nodes:
                nodes.remove(node)
        self.serve(now)

    def serve(self, now: float) -> None:
        """Call it when tasks have become ready, before any core has its pick."""
        for side, nodes in list(self.volunteers.items()):
            lane = self._lanes[side]
            nodes[:] = [node for node in nodes if node in self._crew]  # Some may have left again.
            while nodes and isinstance(item := lane.claim_head(), OwnTask):
                for_any = self._gives_wide or not item.wide
                node = next((each for each in nodes if for_any or each in self._owed_wide), None)
                if node is None or item.job.builtin or item.taken_back:
                    break
                lane.pop()
                nodes.remove(node)
                if item.wide:
                    self._owed_wide.discard(node)
                self._shipping.ship(node, [item], now, for_volunteer=True)
            if not nodes:
                del self.volunteers[side]
