"""Has the stored results that a recovery is to publish copied to a second machine first.

The carried state after the last of them goes along, since the run goes on from it.
"""

import itertools
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from lockstep.controller.core.effects import LinkId
from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.protocol import homes
from lockstep.protocol.control import Duplicate, Duplicated
from lockstep.protocol.record import Key, Kind, Member, RunRecord
from lockstep.protocol.result import Kept


def singles(held: Inventories, results: Sequence[Kept]) -> list[Key]:
    """The copies that the inventories show on one machine, with one key for each group."""
    keys = [*map(held.result_key, results)]
    for last in results[-1:]:
        keys += held.keys(Kind.CARRY, last.receipt.step, last.generation)
    return [key for key in keys if key in held.holding and not held.is_doubled(key)]


class _Order(NamedTuple):
    number: int
    link: LinkId | None  # A new one may stand for a lost message.
    targets: dict[Key, Member]


class SecondCopies:
    """For one generation."""

    def __init__(self, membership: Membership, epoch: int) -> None:
        self.has_failed = False  # So the inventories no longer hold.
        self._membership = membership
        self._epoch = epoch
        self._numbers = itertools.count(1)
        self._orders: dict[str, _Order] = {}  # By source.
        self._made: dict[Key, Member] = {}

    def lacking(self, held: Inventories, results: Sequence[Kept]) -> list[Key]:
        return [key for key in singles(held, results) if not self.holder(key)]

    def holder(self, key: Key) -> str:
        """The node that has confirmed a second copy, if it is still there."""
        member = self._made.get(key)
        return member.name if member and self._is_up(member) else ""

    def order(self, record: RunRecord, held: Inventories, keys: Sequence[Key]) -> list[str]:
        """Returns a node that the record must name first, if none of its own can take a copy."""
        by_source = defaultdict[str, dict[Key, Member]](dict)
        for key in (key for key in keys if not self._is_at_work(held.holding[key][0])):
            source = held.holding[key][0]
            if (target := self._target(record, held, key, source)) in record.plan.members:
                by_source[source][key] = target
            elif target:
                return [target.name]
        for source, targets in by_source.items():
            order = _Order(next(self._numbers), self._membership.up[source].link, targets)
            copies = [(each, to.name) for key, to in targets.items() for each in held.group(key)]
            command = Duplicate(self._epoch, record.id, record.generation, copies, order.number)
            self._orders[source] = order
            self._membership.tell(source, command)
        return []

    def on_duplicated(self, node: str, message: Duplicated, now: float) -> None:
        if node not in self._orders or self._orders[node].number != message.number:
            return
        order = self._orders.pop(node)
        if message.complete:
            self._made |= order.targets
        elif message.unreachable:  # Or the next round would try the same link again.
            self._membership.blame_link(node, message.unreachable, now)
        self.has_failed |= not message.complete

    def _is_up(self, member: Member) -> bool:
        node = self._membership.up.get(member.name)
        return node is not None and node.member == member

    def _is_at_work(self, source: str) -> bool:
        order = self._orders.get(source)
        is_heard = order is not None and order.link == self._membership.up[source].link
        return is_heard and all(map(self._is_up, self._orders[source].targets.values()))

    def _target(self, record: RunRecord, held: Inventories, key: Key, source: str) -> Member | None:
        """Where the copy belongs anyway, if that is possible."""
        up, stores = self._membership.up, self._membership.stores()
        own = homes.first_holders(record, key) if key.kind is Kind.RESULT else held.holders(key)
        names = (*own, *record.keepers, *held.answers, *stores)
        others = (n for n in names if n in up and up[n].member.machine != up[source].member.machine)
        best = min(others, key=lambda n: (up[n].report.disk.full, n not in stores), default=None)
        return up[best].member if best else None
