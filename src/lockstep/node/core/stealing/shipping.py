"""Lets idle nodes pull ready tasks from busy ones.

A busy node tells its few peers once that it has a backlog. An idle one asks the busiest that it
knows of, and the answer says whether to come again. So a balanced cluster is silent.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import cast

from lockstep.node.core.scheduling.ready_queue import Item, OwnTask, ReadyQueue, StolenTask
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.peer import Offer, PeerMessage, Returned, Shipment, Shipped, Steal
from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import Usage

PEERS_MAX = 16
_CHEAP = 0.15
_RING_FILLED = 0.7
_FAR_FASTER = 2.5
_BYTES_AVERSION = 4  # Bytes also hold up the two agents, and with them every halo behind.
_CONGESTED = 0.7
"""A node that sends copies for more of its time is limited by its link, and not by its cores."""

_ASK_TIMEOUT_S = 0.3
_REST_S = 0.02
_ROUND_TRIP_S = 0.02  # With the wake-ups of two busy agents.
_OVERDUE_FACTOR, _OVERDUE_SLACK_S = 5, 1.0


def peers_of(node: str, nodes: Sequence[str]) -> list[str]:
    """Spread evenly over the ring of nodes, because a hot spot covers nodes that are adjacent."""
    if node not in nodes:
        return []
    index, count = nodes.index(node), len(nodes)
    steps = {max(1, round(count * k / (PEERS_MAX + 1))) for k in range(1, PEERS_MAX // 2 + 1)}
    if count <= PEERS_MAX + 1:
        steps = set(range(1, count))
    return sorted({nodes[(index + by * sign) % count] for by in steps for sign in (1, -1)} - {node})


class Ring:
    """A run's nodes, with the places of those that left: a loss must not renew everyone's links."""

    def __init__(self) -> None:
        self._nodes: frozenset[str] = frozenset()

    def peers_of(self, node: str, workers: frozenset[str]) -> list[str]:
        self._nodes |= workers
        if len(workers) <= max(PEERS_MAX + 1, _RING_FILLED * len(self._nodes)):
            self._nodes = workers
        return peers_of(node, sorted(self._nodes)) if node in workers else []


@dataclass(slots=True)
class _Away:
    item: OwnTask
    thief: str
    due: float


class Shipping:
    """Both roles of one node in one generation: the owner of tasks, and the thief."""

    def __init__(
        self,
        here: str,
        cores: int,
        record: RunRecord,
        ring: Ring,
        lanes: Sequence[ReadyQueue],
        send: Callable[[str, PeerMessage], None],
    ) -> None:
        self.away: dict[int, _Away] = {}
        self.guests = 0  # Tasks of other nodes that wait or run here.
        self.tasks_shipped = 0
        self.bytes_moved = 0
        self._here = here
        self._cores = cores
        self._ring = ring
        self._lanes = lanes
        self._send = send
        self._head = (record.id, record.generation)
        self._ids = itertools.count(record.revision << 32)  # Unlike any earlier attempt's.
        self._steals = self._works = self._congested = False
        self._ships = record.spec.policy.ships
        self._peers: set[str] = set()
        self._untold: dict[str, float] = {}  # Peers to make an offer to, and from when on.
        self._offers: dict[str, float] = {}
        self._speeds: dict[str, float] = {}  # Of peers. One that has not said is taken as fast.
        self._asked: dict[str, tuple[int, float]] = {}
        self._serial = -1
        self._ahead = 1.0  # Falls towards 0 as tasks get longer than a round trip.
        self.update(record)

    def update(self, record: RunRecord) -> None:
        plan = record.plan
        if plan.serial == self._serial:
            return
        self._serial = plan.serial
        peers = set(self._ring.peers_of(self._here, plan.workers)).intersection(plan.crew)
        if not record.spec.policy.ships:
            # Under every policy, a node that has come back works before it has partitions again.
            peers -= set(plan.layouts[0].nodes)
        self._steals, self._works = self._here in plan.crew, self._here in plan.workers
        self._turn_guests_away()
        # Telling all again also reaches a peer that has restarted.
        self._peers, self._untold = peers, dict.fromkeys(sorted(peers), 0.0)
        known = {*self._offers, *self._asked, *(away.thief for away in self.away.values())}
        for node in sorted(known - plan.workers):
            self.lost(node, 0.0)

    def shed(self, speed: float, now: float) -> None:
        """Pushes a slow node's tasks to fast peers, before its own cores hold everyone up."""
        if speed * _FAR_FASTER > 1 or not any(lane.all_shippable for lane in self._lanes):
            return
        fast = [n for n in sorted(self._peers) if self._speeds.get(n, 1) >= speed * _FAR_FASTER]
        room = 2 * self._cores * len(fast) - len(self.away)
        shed: list[OwnTask] = []
        for lane in self._lanes if room > 0 and self._ships else ():
            lane.recall(room, urgent=True)
            for item in [lane.pop() for _ in range(len(lane.heap))]:
                sooner = item.predicted_s + _BYTES_AVERSION * item.ship_s < item.predicted_s / speed
                if isinstance(item, OwnTask) and sooner and len(shed) < room:
                    shed.append(item)
                else:
                    lane.push(item)
        busy = Counter(away.thief for away in self.away.values())
        for index, node in enumerate(sorted(fast, key=busy.__getitem__)[: len(shed)]):
            self.ship(node, shed[index :: len(fast)], self._speeds.get(node, 1), 0.0, now)

    def settle(self, free: int, speed: float, now: float) -> None:
        """Offers or asks, as the queues stand now that every free core has had its pick."""
        if shippable := sum(lane.all_shippable for lane in self._lanes):
            task_s = self._ready_s() / shippable
            self._ahead = _ROUND_TRIP_S / max(task_s, _ROUND_TRIP_S)
        if self._untold and not free and (backlog_s := self._backlog_s(speed)):
            for node in [node for node, after in self._untold.items() if after <= now]:
                del self._untold[node]
                self._send(node, Offer(*self._head, [], backlog_s))
        wanted = 1
        if self._offers and self._steals:
            # Asking a little early hides the round trip, but a long task would only wait here.
            ready = sum(lane.waiting for lane in self._lanes)
            if self._in_waves and max(self._offers.values()) > 2 * self._wait_s(speed):
                ready = self._lanes[Side.SIMULATION].waiting  # Its own analysis can wait.
            asked = sum(cores for cores, _ in self._asked.values())
            wanted = free + round((self._cores + 2) // 3 * self._ahead) - ready - asked
            if wanted > 0:
                node = max(self._offers, key=self._offers.__getitem__)
                del self._offers[node]
                self._asked[node] = (wanted, now + _ASK_TIMEOUT_S)
                self._send(node, Steal(*self._head, [], wanted, speed))
        for lane in self._lanes:  # Or workers would run dry before the agent looks again.
            lane.low = lane.short.count + wanted if wanted <= 0 else 0

    def tick(self, send_busy: float, now: float) -> None:
        self._congested = send_busy > _CONGESTED
        self._asked = {node: ask for node, ask in self._asked.items() if ask[1] > now}
        for number in [number for number, away in self.away.items() if away.due < now]:
            self._speeds[self.away[number].thief] = 0.0
            self._take_back(number)

    def lost(self, node: str, now: float) -> None:
        """The link to a node broke, or it has left the run."""
        self._offers.pop(node, None)
        self._speeds[node] = 0.0
        self._asked.pop(node, None)
        if node in self._peers:
            self._untold[node] = now + _OVERDUE_SLACK_S
        for number in [number for number, away in self.away.items() if away.thief == node]:
            self._take_back(number)

    def on_offer(self, node: str, backlog_s: float) -> None:
        if backlog_s:
            self._offers[node] = backlog_s

    def on_steal(self, node: str, steal: Steal, speed: float, now: float) -> None:
        self._speeds[node] = steal.speed
        items = self._pick(steal, speed) if node in self._peers and not self._congested else []
        backlog_s = self._backlog_s(speed) if items else 0.0
        if not backlog_s and node in self._peers:
            self._untold[node] = now if items else now + _REST_S / steal.speed**2
        self.ship(node, items, steal.speed, backlog_s, now)

    def ship(
        self, node: str, items: list[OwnTask], its_speed: float, backlog_s: float, now: float
    ) -> None:
        blobs: dict[object, tuple[int, Blob]] = {}  # Each travels once, whoever reads it.
        tasks = []
        for item in items:
            number, call = next(self._ids), item.job.call()
            due = now + _OVERDUE_FACTOR * item.predicted_s / its_speed + _OVERDUE_SLACK_S
            self.away[number] = _Away(item, node, due)
            inputs = [blobs.setdefault(_identity(b), (len(blobs), b))[0] for b in call.inputs]
            call.inputs = []
            tasks.append(
                Shipped(
                    number, item.lane.side, item.step, item.name, item.predicted_s, call, inputs
                )
            )
        payload = [blob for _, blob in blobs.values()]
        self.tasks_shipped += len(tasks)
        self.bytes_moved += sum(blob.nbytes for blob in payload)
        self._send(node, Shipment(*self._head, payload, tasks, backlog_s))

    def on_shipment(self, node: str, shipment: Shipment) -> None:
        self._asked.pop(node, None)
        self.on_offer(node, shipment.backlog_s)
        self.guests += len(shipment.tasks)
        for shipped in shipment.tasks:
            lane = self._lanes[shipped.side]
            lane.push(StolenTask(lane, node, shipped, shipment.blobs))
        self._turn_guests_away()

    def give_back(self, guest: StolenTask, outputs: list[Blob], usage: Usage | None) -> None:
        self.guests -= 1
        self.bytes_moved += sum(blob.nbytes for blob in outputs)
        self._send(guest.owner, Returned(*self._head, outputs, guest.id, usage))

    def on_returned(self, returned: Returned) -> OwnTask | None:
        """The task that these outputs finish, unless it failed there or was taken back."""
        if returned.id not in self.away:
            return None
        if returned.usage is None or len(returned.blobs) != self.away[returned.id].item.job.outputs:
            self._take_back(returned.id)
            return None
        away, usage = self.away.pop(returned.id), returned.usage
        self._speeds.setdefault(away.thief, min(1.0, usage.cost_s / (usage.wall_s or 1)))
        return away.item

    @property
    def _in_waves(self) -> bool:
        """Long tasks make few waves in a round, so the simulation must not miss one.

        That holds until the analysis is due.
        """
        return self._ahead < 0.25 and self._lanes[Side.SIMULATION].loan >= 0

    def _turn_guests_away(self) -> None:
        """A node that has left the run has no program, and would keep them until it returns."""
        for lane in () if self._works else self._lanes:
            while lane.heap and isinstance(lane.heap[0][2], StolenTask):  # They come first.
                self.give_back(cast(StolenTask, lane.pop()), [], None)

    def _take_back(self, number: int) -> None:
        item = self.away.pop(number).item
        item.ship_s, item.taken_back = math.inf, True
        item.lane.push(item)

    def _ready_s(self) -> float:
        return sum(lane.ready_s + lane.short.ready_s for lane in self._lanes)

    def _wait_s(self, speed: float) -> float:
        """How long the last ready task would wait here."""
        return self._ready_s() / self._cores / speed

    def _backlog_s(self, speed: float) -> float:
        shippable = sum(lane.all_shippable for lane in self._lanes) * (not self._congested)
        return self._wait_s(speed) if shippable > self._cores * speed / 2 else 0.0

    def _pick(self, steal: Steal, speed: float) -> list[OwnTask]:
        """Takes tasks for as long as the thief would end them sooner than this node could."""
        urgent = steal.speed > speed / 2  # A slow thief must stay off the critical path.
        picked: list[OwnTask] = []
        passed: list[Item] = []
        for lane in self._lanes:
            lane.recall(steal.cores, urgent)
        wait_s = self._wait_s(speed)
        while len(picked) < steal.cores and len(passed) < 4 * self._cores:
            lanes = [lane for lane in self._lanes if lane.shippable and lane.open]
            if not lanes:
                break
            hurry = urgent and self._in_waves
            item = (lanes[0] if hurry else min(lanes, key=_shipping_order)).pop(urgent)
            queued_s = min(item.predicted_s, _ROUND_TRIP_S) / 2
            there_s = (queued_s + item.predicted_s + _BYTES_AVERSION * item.ship_s) / steal.speed
            if isinstance(item, OwnTask) and there_s < wait_s + item.predicted_s / speed:
                picked.append(item)
                wait_s -= item.predicted_s / self._cores / speed
            else:
                passed.append(item)
        for item in passed:
            item.lane.push(item)
        return picked


def _identity(blob: Blob) -> object:
    return blob.offset, blob.nbytes, blob.rows, blob.form, blob.digest


def _shipping_order(lane: ReadyQueue) -> tuple[bool, int]:
    """Tasks that are cheap to ship first, and among those the oldest step."""
    head = lane.heap[0][2]
    return math.inf > head.ship_s > _CHEAP * head.predicted_s, head.step
