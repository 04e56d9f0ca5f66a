"""A clean stop: before the nodes are switched off, the ledger learns every step that is saved.

It is a recovery after which no new step may get a second copy. The run then needs no word from
a machine that stays off at the next start.
"""

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.record import Phase, RunRecord

SUSPENDED_S = 120.0
"""If its nodes are still there after this, the stop was abandoned, and the run goes on."""


class Suspension:
    def __init__(self, membership: Membership, record: RunRecord, now: float) -> None:
        """A leader that takes over in the middle of a stop keeps the run at rest."""
        self._membership = membership
        self._until = now + SUSPENDED_S if _is_suspended(record) else 0.0
        self._members = record.plan.members if _is_suspended(record) else ()  # As of the stop.

    def begin(self, now: float) -> None:
        self._until, self._members = now + SUSPENDED_S, ()

    def is_under_way(self, now: float) -> bool:
        return now < self._until

    def holds(self, record: RunRecord, now: float) -> bool:
        """Whether to leave the record alone, whichever nodes go."""
        if now >= self._until:
            return False
        if _is_suspended(record):
            self._members = record.plan.members
        up = self._membership.up
        if any(m.name in up and up[m.name].member != m for m in self._members):
            self._until = 0.0  # The cluster has been started again.
        return now < self._until and record.at_rest

    def trouble(self, record: RunRecord, now: float) -> str:
        """Why a running run needs a recovery: to come to rest, or to go on from there."""
        if record.quiescent:
            return "the cluster was stopped"
        stopping = now < self._until and record.saving and not record.degraded
        return "the cluster is being stopped" if stopping else ""

    def withhold_credit(self, record: RunRecord, now: float) -> RunRecord:
        """For a record that would be the first of its attempt to let new steps be saved."""
        if now < self._until and record.saving:
            return structs.replace(record, saving=False, quiescent=True)
        return record


def _is_suspended(record: RunRecord) -> bool:
    return record.phase is Phase.RUNNING and record.quiescent
