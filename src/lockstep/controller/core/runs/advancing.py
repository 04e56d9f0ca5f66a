"""Counts a running run's next steps as saved and published, and places the steps after them."""

from dataclasses import dataclass

from msgspec import structs

from lockstep.controller.core.commit import Steps, have_holders_reported
from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.recovery.suspension import Suspension
from lockstep.controller.core.repair import checkpoints, retention
from lockstep.controller.core.runs import doubts
from lockstep.controller.core.runs.readiness import can_work
from lockstep.controller.core.sharing import memory
from lockstep.protocol.graph import Side
from lockstep.protocol.record import RunRecord


@dataclass(frozen=True)
class Advance:
    """All that goes into one commit."""

    committed: RunRecord
    steps: Steps
    membership: Membership
    planner: Planner
    accounts: Accounts
    suspension: Suspension
    epoch: int
    may_plan: bool  # A new leader plans only once it has heard from every holder.

    def record_after(self, record: RunRecord, now: float) -> RunRecord:
        """The record with all that the nodes have reported. It may raise `Mismatch`."""
        before = record
        if self.steps.await_homes and not record.writes:
            record = structs.replace(self.planner.amend(record), writes=True)
            record = self.planner.with_homes(record)
        if not retention.needs_fallback(record, self.membership):
            record = self.steps.confirm(record)
        if not before.saving:
            record = self.suspension.withhold_credit(record, now)
        if saved := self.steps.save_next(record):
            record, works = saved
            self.accounts.saved(record.saved, works)
            self.accounts.saw_lag(record)
            self.planner.costs.on_saved(now)
            self.planner.learn(record, Side.SIMULATION, works)
        # In the same commit if it can, since short steps wait for little but the ledger.
        unpublished = record
        if published := self.steps.publish_next(record):
            record, works = published
            computed_at = self.steps.computed_at.get(record.published)
            self.accounts.published(record, works, computed_at, now)
            self.planner.learn(record, Side.ANALYSIS, works)
        wall_s = self.accounts.wall_s(now)
        if record is before:  # A checkpoint may end long before the next step does.
            return checkpoints.follow(record, record, self.membership, wall_s)
        record = doubts.with_compared(self._place(record), self.accounts.meters)
        record = checkpoints.follow(unpublished, record, self.membership, wall_s)
        if wall_s > memory.MEASURED_AFTER_S:
            record = memory.with_peak(record, self.accounts.meters.values())
        if have_holders_reported(record):  # From this attempt, so no later one has fenced them.
            record = structs.replace(record, confirmed_in=self.epoch)
        return retention.release(record, self.membership)

    def _place(self, record: RunRecord) -> RunRecord:
        up, plan = self.membership.up, record.plan
        ready = [
            n
            for n in plan.crew
            if (n in plan.owners and n in up) or can_work(n, record.id, self.membership)
        ]
        placed = self.planner.after_progress(self.committed, record, ready if self.may_plan else [])
        old, new = plan.layouts[-1], placed.plan.layouts[-1]
        if new is not old:
            partitions = range(record.spec.partitions)
            self.accounts.add(
                "partitions_moved", sum(old.owner(p) != new.owner(p) for p in partitions)
            )
        return placed
