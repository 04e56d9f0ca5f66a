"""Results beyond an inherited record, which a forgotten ledger may have published.

A commit reaches readers without waiting for any node. So the nodes that answer can agree with a
backup, while one that is silent has heard of more.
"""

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.recovery import freshness
from lockstep.controller.core.recovery.freshness import Freshness
from lockstep.protocol.control import Inventory
from lockstep.protocol.record import RunRecord, Term


class StoredResults:
    """Of one run, under one leader."""

    def __init__(self, membership: Membership, term: Term) -> None:
        self._membership = membership
        self._term = term
        self._last: int | None = None  # Once a keeper has answered.
        self._holders = frozenset[str]()  # At that time.

    def add(self, node: str, inventory: Inventory, record: RunRecord) -> None:
        if node in record.keepers and self._is_inherited(record):
            made = (e.receipt.step for e in inventory.results if e.generation == record.attempt)
            self._last = max([-1 if self._last is None else self._last, *made])
            self._holders = record.plan.holders

    def may_be_known_to(self, record: RunRecord) -> list[str]:
        """The holders that this leader has never heard, until those results are published."""
        if self._last is None:
            holders = record.plan.holders if self._is_inherited(record) else frozenset()
        else:
            is_due = record.phase.active and record.published < min(self._last, record.last_step)
            holders = self._holders if is_due else frozenset()
        return sorted(holders - self._membership.nodes.keys() - self._membership.given_up)

    def _is_inherited(self, record: RunRecord) -> bool:
        was_under_way = record.phase.active and not record.at_rest
        return was_under_way and freshness.of(record, self._term) is Freshness.INHERITED
