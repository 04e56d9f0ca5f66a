"""Gives a node that owns no partition yet one task of each program, backlog or not.

Partitions reach a returning node only some steps later, and a balanced cluster ships nothing.
An owner that has come back asks too, if the tasks that it has finished meanwhile leave it none.
"""

from collections.abc import Callable, Sequence
from typing import TypeGuard

from lockstep.node.core.scheduling.ready_queue import Item, OwnTask, ReadyQueue, Rerun, Unfolding
from lockstep.node.core.stealing.shipping import Shipping, is_slight
from lockstep.protocol.graph import Side
from lockstep.protocol.peer import PeerMessage, Volunteer
from lockstep.protocol.record import Phase, RunRecord

_ASK_EVERY_S = 2.0
_RENEW_EVERY_S = 10.0  # An idle node may be cut off and heal without any record showing it.
_ASKED_AT_ONCE = 4  # If tasks are long, an owner that is asked too late has none for a step.
_LOOKED_AT_MAX = 64
_HEALING_S = 30.0
_INSISTS_S = 1.0
_FIT_SPEED = 0.5


class Healed:
    """The nodes that have just come back to a run, across its attempts. True if there are any."""

    def __init__(self, here: str) -> None:
        self.lacking: set[Side] = set()  # Those for which this node has yet to work, if it is one.
        self._here = here
        self._until: dict[str, float] = {}
        self._favours: dict[str, set[Side]] = {}

    def __bool__(self) -> bool:
        return bool(self._until)

    def __contains__(self, node: str) -> bool:
        return node in self._until

    def follow(self, old: RunRecord, record: RunRecord, now: float) -> None:
        """A node that was cut off may have missed all the records that had it away."""
        away, plan = old.plan.away, record.plan
        for node in {*away}.intersection(plan.crew) if away != plan.away else ():
            self.add(node, now)
        has_missed = record.revision > old.revision + 1 and record.generation > old.generation
        if has_missed and old.phase is Phase.RUNNING and self._here in old.plan.crew:
            self.add(self._here, now)

    def add(self, node: str, now: float) -> None:
        self._until[node], self._favours[node] = now + _HEALING_S, {*Side}
        if node == self._here:
            self.lacking = {*Side}

    def tick(self, now: float) -> None:
        for node in [node for node, until in self._until.items() if until < now]:
            del self._until[node], self._favours[node]
        if self._here not in self._until:
            self.lacking.clear()

    def on_worked(self, item: Item, held_s: float) -> None:
        """Of any attempt, and for any node."""
        if self.lacking and not (isinstance(item, Unfolding) or is_slight(held_s, item.lane)):
            self.lacking.discard(_side_of(item))

    def favour(self, node: str, side: Side) -> bool:
        """True once for each of them and each program."""
        if is_due := side in self._favours.get(node, ()):
            self._favours[node].remove(side)
        return is_due


class Rejoin:
    """Both roles of one node in one generation: the volunteer, and the owner of tasks."""

    def __init__(
        self,
        here: str,
        lanes: Sequence[ReadyQueue],
        shipping: Shipping,
        healed: Healed,
        send: Callable[[str, PeerMessage], None],
    ) -> None:
        self.volunteers: dict[Side, list[str]] = {}
        self._here = here
        self._healed = healed
        self._insisting: dict[Side, dict[str, float]] = {side: {} for side in Side}  # Until when.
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
        self._had_slight: set[tuple[Side, str]] = set()  # These volunteers wait for a real task.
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

    def tick(self, record: RunRecord, speed: float, running: Sequence[Item], now: float) -> None:
        """Asks one owner after another, for one task at a time. The program must be loaded."""
        if self._here in self._healed:  # It may have worked for one by sharing a task.
            self._shipping.finished |= self._unserved - self._healed.lacking
        self._unserved -= self._shipping.finished
        while self._shipping.finished:
            self._due_at[self._shipping.finished.pop()] = now + _RENEW_EVERY_S
        shared = {each.side for each in running if isinstance(each, Rerun)}
        sides = [side for side in Side if self._homeless and side not in shared]
        wanted = [side for side in sides if self._wants(side, speed, now)]
        pressing = [side for side in wanted if side in self._unserved]
        if not (self._homeless or running or any(e.waiting and e.open for e in self._lanes)):
            is_slow = self._shipping.has_lengthy_tasks and self._here in record.plan.crew
            wanted = pressing = sorted(self._healed.lacking) if is_slow else []
        told = [n for side in Side if side not in wanted for n in self._offered.pop(side, ())]
        urged, is_back = list[str](), self._here in self._healed
        if wanted and now >= self._ask_at:
            is_unmeasured = not all(lane.predictor.longest_s for lane in self._lanes)
            is_pressed = pressing and (self._shipping.has_lengthy_tasks or is_unmeasured)
            asked = self._next_owners(record, range(_ASKED_AT_ONCE if is_pressed else 1))
            if is_pressed and self._asks and not self._shipping.is_full:
                urged = self._next_owners(record, [-1])
                urged += self._other_newcomers(record) * is_back  # They may have the only task.
                asked += urged
            told += asked
            self._ask_at = now + (_INSISTS_S if is_pressed else _ASK_EVERY_S)
            self._asks += 1
        for owner in sorted(record.plan.workers.intersection(told)):
            for side in wanted:
                self._offered.setdefault(side, set()).add(owner)
            insists = pressing * (owner in urged)
            self._send(owner, Volunteer(record.id, record.generation, [], wanted, insists, is_back))

    def _other_newcomers(self, record: RunRecord) -> list[str]:
        its = record.plan.layouts[0].partitions_of
        others = (name for name in record.plan.crew if name != self._here)
        newcomers = (name for name in others if name not in its or name in self._healed)
        return sorted(newcomers, key=lambda name: name not in self._healed)[:_ASKED_AT_ONCE]

    def _next_owners(self, record: RunRecord, offsets: Sequence[int]) -> list[str]:
        """First those with the most partitions, whom it relieves. Each volunteer has its own."""
        its = record.plan.layouts[0].partitions_of
        owners = sorted((name for name in its if name != self._here), key=lambda n: -len(its[n]))
        if not owners:
            return []
        homeless = [name for name in record.plan.crew if name not in its]
        if not record.spec.policy.ships:  # No other node will relieve them.
            fullest = sum(len(its[name]) == len(its[owners[0]]) for name in owners)
            owners = owners[: max(fullest, len(homeless))]
        place = homeless.index(self._here) if self._homeless else 0
        return [owners[(place + self._asks + each) % len(owners)] for each in offsets]

    def _wants(self, side: Side, speed: float, now: float) -> bool:
        # Each owner gives its most urgent task, and would wait for all that is here before it.
        if self._lanes[side].heap or self._shipping.guests_of[side]:
            return False
        is_fit = speed >= _FIT_SPEED and not self._shipping.faster  # Or it holds up a round.
        yields = side is Side.SIMULATION and self._shipping.must_analyse
        is_due = now >= self._due_at[side] + _RENEW_EVERY_S * yields
        return side in self._unserved or (is_fit and is_due and not self._shipping.is_full)

    def on_volunteer(self, node: str, offer: Volunteer, now: float) -> None:
        sides = offer.sides
        if offer.is_back and node not in self._healed:
            self._healed.add(node, now)
        for side in Side:
            self._insisting[side].pop(node, None)
            if side in offer.insists:
                self._insisting[side][node] = now + _INSISTS_S
            self._had_slight.discard((side, node))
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
            for node in nodes[:]:
                if (item := self._take_for(node, lane)) is None:
                    continue
                if self._shipping.has_lengthy_tasks and is_slight(item.predicted_s, lane):
                    self._had_slight.add((side, node))
                else:
                    nodes.remove(node)
                if item.wide:
                    self._owed_wide.discard(node)
                self._shipping.ship(node, [item], now, for_volunteer=True)
            if not nodes:
                del self.volunteers[side]

    def claimant(self, task: Item, now: float) -> str | None:
        """A node that has come back, and is due this task although it has just begun here."""
        side = task.lane.side
        for node in self.volunteers.get(side, ()):
            if now < self._insisting[side].get(node, 0.0) and self._healed.favour(node, side):
                self._owed_wide.add(node)
                return node
        return None

    def is_needed_here(self, task: Item) -> bool:
        """Whether this node has come back too, and might get no other such task in time."""
        return self._here in self._healed and not task.wide

    def _keeps(self, task: OwnTask) -> bool:
        """A node that has just come back must itself work for both programs."""
        return task.lane.side in self._healed.lacking and _is_only_real_task(task)

    def _take_for(self, node: str, lane: ReadyQueue) -> OwnTask | None:
        """The most urgent task. Where some are long, one that is not slight goes before it."""

        def may_go(item: Item | None) -> TypeGuard[OwnTask]:
            if not isinstance(item, OwnTask) or item.job.builtin:
                return False
            if item.taken_back and not (item.may_go_to_healed and node in self._healed):
                return False
            if self._keeps(item):
                return False
            return self._gives_wide or not item.wide or node in self._owed_wide

        head = lane.claim_head()
        for *_, item in sorted(lane.heap[:_LOOKED_AT_MAX]) * self._shipping.has_lengthy_tasks:
            if may_go(item) and not is_slight(item.predicted_s, lane):
                lane.discard(item)
                return item
        if not may_go(head) or (lane.side, node) in self._had_slight:
            return None
        lane.pop()
        return head


def _is_only_real_task(task: OwnTask) -> bool:
    lane = task.lane
    others = (each for *_, each in lane.heap[:_LOOKED_AT_MAX] if each is not task)
    return not lane.short.count and all(is_slight(each.predicted_s, lane) for each in others)


def _side_of(item: Item) -> Side:
    return item.side if isinstance(item, Rerun) else item.lane.side
