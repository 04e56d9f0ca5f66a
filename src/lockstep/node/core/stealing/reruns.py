"""Runs a task once more, on this node or another, while its first run still counts."""

import copy
import functools
import itertools
from collections.abc import Callable, Iterable, Sequence

from msgspec import structs

from lockstep.node.core.scheduling.ready_queue import Item, ReadyQueue, Rerun
from lockstep.node.core.stealing.digests import digest_of
from lockstep.node.core.stealing.shipping import peers_of
from lockstep.protocol.graph import Side
from lockstep.protocol.peer import PeerMessage, Repeat, Repeated, Signature
from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import Call, Called

Answer = Callable[[Repeated], None]


class Reruns:
    """Both roles of one node in one generation: the one that asks, and the one that runs."""

    def __init__(
        self,
        here: str,
        record: RunRecord,
        lanes: Sequence[ReadyQueue],
        signature: Callable[[Side, str], Signature],
        send: Callable[[str, PeerMessage], None],
        when_checked: Callable[[Callable[[], None]], None],
    ) -> None:
        """`when_checked` calls back once the program's files have been found good."""
        self.here = here
        self.record = record
        self.has_free_core = self.is_idle = False  # Of the run's own tasks.
        self._lanes = lanes
        self._signature = signature
        self._send = send
        self._when_checked = when_checked
        self._head = (record.id, record.generation)
        self._ids = itertools.count(record.revision << 32)  # Unlike any earlier attempt's.
        self._asked: dict[int, tuple[str, Repeat, Answer]] = {}
        self._guests: dict[tuple[str, int], Rerun] = {}
        self._put_off: list[Rerun] = []
        self._peers: tuple[int, list[str]] = (-1, [])  # With the plan's serial.

    def update(self, record: RunRecord) -> None:
        self.record = record
        for guest in list(self._guests.values()):
            if guest.is_obsolete(record) or self.here not in record.plan.workers:
                self._drop(guest.asker, guest.id)
                self._answer(guest, None)
        for guest in [each for each in self._put_off if each.step <= record.published + 1]:
            self._put_off.remove(guest)
            if not guest.is_moot:
                guest.lane.push(guest)

    def put_off(self, guest: Rerun) -> None:
        """A check that makes way begins again when its step is next. Its asker would go without."""
        if self._guests.get(key := (guest.asker, guest.id)) is guest:
            self._put_off.append(again := copy.copy(guest))
            self._guests[key] = again
        guest.is_moot = True

    def peers(self) -> list[str]:
        """Some nodes that have the program, each on a machine of its own, and none on this one."""
        plan = self.record.plan
        if self._peers[0] != plan.serial:
            ring = sorted({self.here, *plan.owners.intersection(plan.crew)})
            spread = sorted(peers_of(self.here, ring), key=lambda node: node < self.here)
            by_machine = {plan.member[node].machine: node for node in spread}
            by_machine.pop(plan.member[self.here].machine, None)
            self._peers = plan.serial, [*by_machine.values()]
        return self._peers[1]

    def third_machine(self) -> list[str]:
        """If there is only one peer: a node of the run without partitions, to break a tie."""
        plan, pair = self.record.plan, [self.here, *self.peers()]
        taken = {plan.member[node].machine for node in pair}
        apart = (node for node in plan.crew if plan.member[node].machine not in taken)
        return [*itertools.islice(apart, len(pair) == 2)]

    def ask(
        self, node: str, task: Item, call: Call, answer: Answer, age_s: float | None, name: str = ""
    ) -> int:
        """`age_s` is that of a task which still runs. The answer may never come."""
        number, bare = next(self._ids), structs.replace(call, inputs=[], is_quiet=age_s is None)
        about = (task.lane.side, task.step, name or task.name, None, age_s, task.wide)
        order = Repeat(self.record.id, self.record.generation, [], number, *about)
        self._asked[number] = node, order, answer
        self._post(node, structs.replace(order, blobs=call.inputs, call=bare))
        return number

    def awaits(self, number: int) -> bool:
        return number in self._asked

    def cancel(self, numbers: Iterable[int]) -> None:
        for node, order, _ in filter(None, [self._asked.pop(each, None) for each in numbers]):
            self._post(node, order)

    def lost(self, node: str) -> None:
        """The link to a node broke."""
        for number in [number for number, asked in self._asked.items() if asked[0] == node]:
            self.on_peer(node, Repeated(*self._head, [], number))

    def on_peer(self, node: str, message: Repeat | Repeated) -> None:
        if isinstance(message, Repeated):
            if asked := self._asked.pop(message.id, None):
                asked[2](message)
        elif message.call is None:
            self._drop(node, message.id)
        else:
            own, other = self._lanes[message.side], self._lanes[not message.side]
            guest = Rerun(own if own.open else other, node, message)
            works = self.here in self.record.plan.workers
            if self._is_welcome(message) and works and not guest.is_obsolete(self.record):
                self._guests[node, guest.id] = guest
                guest.lane.push(guest)
            else:
                self._answer(guest, None)

    def on_ended(self, guest: Rerun, reply: Called | None) -> None:
        if self._guests.pop((guest.asker, guest.id), None):
            self._when_checked(functools.partial(self._answer, guest, reply))

    def _is_welcome(self, order: Repeat) -> bool:
        """An overdue task gets only an idle core, unless its like have taken that long here."""
        if order.age_s is None:
            return True
        predictor = self._lanes[order.side].predictor
        if (
            order.name in predictor.output_bytes
            and order.age_s < predictor.overdue_s(order.name) / 2
        ):
            return False
        has_room = self.is_idle if order.wide else self.has_free_core
        return has_room and not any(lane.waiting for lane in self._lanes if lane.open)

    def _answer(self, guest: Rerun, reply: Called | None) -> None:
        answer = Repeated(*self._head, [], guest.id)
        if reply and not guest.lane.board.broken:
            answer.usage, answer.signature = reply.usage, self._signature(guest.side, guest.of)
            if guest.is_check:
                answer.digest, answer.varies = digest_of(reply.outputs), reply.varies
            else:
                answer.blobs, answer.receipt = reply.outputs, reply.receipt
        self._post(guest.asker, answer)

    def _drop(self, asker: str, number: int) -> None:
        if guest := self._guests.pop((asker, number), None):
            guest.is_moot = True
            guest.lane.discard(guest)

    def _post(self, node: str, message: Repeat | Repeated) -> None:
        if node == self.here:
            self._lanes[0].board.adopt(message.blobs)
            self.on_peer(node, message)
        else:
            self._send(node, message)
