"""A node's part in giving restored snapshots their second copies again."""

from collections import defaultdict
from collections.abc import Container

from lockstep.node.core.effects import AskVault, Effect
from lockstep.protocol.control import Duplicate, Duplicated
from lockstep.protocol.record import Key, Kind, RunRecord
from lockstep.protocol.vault import Cause, Failed, Reply, Send


class Rebuild:
    """In a running run, each holder fetches its own copies, and says how far it has got."""

    def __init__(self, here: str, record: RunRecord) -> None:
        layout = record.plan.layouts[0]
        partitions = [
            partition
            for owner, partner in layout.partner_of.items()
            if here in (owner, partner)
            for partition in layout.partitions_of[owner]
        ]
        oldest = min(record.published + 1, record.reach)
        self._lacking: defaultdict[int, list[Key]] = defaultdict(list)
        for each in record.plan.restores if partitions else ():
            if each.kind is Kind.CARRY or each.step >= oldest:
                keys = (record.key(each.kind, each.step, partition) for partition in partitions)
                self._lacking[max(each.step, oldest)] += keys

    def news(self, record: RunRecord, held: Container[Key]) -> Duplicated | None:
        through = None
        for step, keys in sorted(self._lacking.items()):
            while keys and (keys[-1] in held or record.is_obsolete(keys[-1])):
                keys.pop()
            if keys:
                break
            del self._lacking[step]
            through = step
        if through is None:
            return None
        return Duplicated(record.id, record.generation, not self._lacking, through)


class Duplication:
    """A node sends the copies that the leader names. It goes in step order, like all copies."""

    def __init__(self, record: RunRecord, order: Duplicate, out: list[Effect]) -> None:
        self._order = order
        self._out = out
        self._steps: defaultdict[int, list[Send]] = defaultdict(list)
        for key, target in order.copies:
            send = Send(key, record.generation, record.plan.member[target], None, order.number)
            self._steps[max(key.step, record.saved)].append(send)
        self._under_way = 0
        self._send_next()

    def answered(self, request: Send, reply: Reply) -> Duplicated | None:
        """Returns the answer to the order, once there is one."""
        if request.order != self._order.number:
            return None  # This order has replaced that one.
        self._under_way -= 1
        run, generation, number = self._order.run, self._order.generation, self._order.number
        if isinstance(reply, Failed):
            peer = request.target.name if reply.cause is Cause.UNREACHABLE else ""
            return Duplicated(run, generation, False, unreachable=peer, number=number)
        if not (self._under_way or self._steps):
            return Duplicated(run, generation, True, number=number)
        if not self._under_way:
            self._send_next()
        return None

    def _send_next(self) -> None:
        sends = self._steps.pop(min(self._steps))
        self._under_way = len(sends)
        self._out += map(AskVault, sends)
