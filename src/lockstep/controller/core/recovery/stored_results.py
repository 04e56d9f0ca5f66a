"""Results beyond an inherited record, which a forgotten ledger may have published.

A commit reaches readers without waiting for any node. So the nodes that answer can agree with a
backup, while one that is silent has heard of more.
"""

from collections.abc import Set

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.recovery import freshness
from lockstep.controller.core.recovery.freshness import Freshness
from lockstep.protocol.control import Inventory
from lockstep.protocol.record import Phase, RunRecord, Term, Unheard


class StoredResults:
    """Of one run, under one leader."""

    def __init__(self, membership: Membership, term: Term, record: RunRecord) -> None:
        # To stop it rules out no result, under this leader or the one before.
        self._was_active = record.phase.active or record.phase is Phase.CANCELLED
        self._membership = membership
        self._term = term
        self._last: int | None = None  # Once a keeper has answered.
        self._holders = frozenset[str]()  # At that time.

    def add(self, node: str, inventory: Inventory, record: RunRecord) -> None:
        # A node repeats to each new leader the inventory from which its attempt began.
        is_new = inventory.generation > record.attempt
        if is_new and node in record.keepers and self._is_inherited(record):
            made = (e.receipt.step for e in inventory.results if e.generation == record.attempt)
            self._last = max([-1 if self._last is None else self._last, *made])
            self._holders = record.plan.holders

    def unheard(self, record: RunRecord) -> Unheard:
        """For the record, since a recovery deletes the results from which a leader can tell."""
        found = Unheard(-1 if self._last is None else self._last, self._unknown(self._holders))
        due = [
            each for each in (record.unheard, found) if each.nodes and each.last > record.published
        ]
        nodes = {name for each in due for name in each.nodes}
        return Unheard(max((each.last for each in due), default=-1), tuple(sorted(nodes)))

    def without_heard(self, record: RunRecord) -> RunRecord:
        """For a run that publishes nothing, so that later leaders do not ask these nodes again."""
        nodes, known = record.unheard.nodes, self._membership.nodes
        marks = {name: known[name].hello.marks.get(record.id) for name in nodes if name in known}
        ahead = (name for name, mark in marks.items() if mark and mark > record.mark)
        left = tuple(sorted({*self._unknown({*nodes}), *ahead}))
        if left == nodes:
            return record
        return structs.replace(record, unheard=Unheard(record.unheard.last, left))

    def may_be_known_to(self, record: RunRecord) -> list[str]:
        """The holders that this leader has never heard, until those results are published."""
        is_due = record.published < record.last_step
        holders = set(self.unheard(record).nodes if is_due else ())
        if self._last is None and self._is_inherited(record):
            holders |= record.plan.holders
        return list(self._unknown(holders))

    def _unknown(self, names: Set[str]) -> tuple[str, ...]:
        return tuple(sorted(names - self._membership.nodes.keys() - self._membership.given_up))

    def _is_inherited(self, record: RunRecord) -> bool:
        was_under_way = (self._was_active or record.phase.active) and not record.at_rest
        return was_under_way and freshness.of(record, self._term) is Freshness.INHERITED
