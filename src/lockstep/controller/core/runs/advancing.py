"""Counts a running run's next steps as saved and published, and places the steps after them."""

from dataclasses import dataclass

from msgspec import structs

from lockstep.controller.core.commit import Steps, have_holders_reported
from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.controller.core.placement import home_pairs
from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.recovery import remnants
from lockstep.controller.core.recovery.suspension import Suspension
from lockstep.controller.core.repair import checkpoints, retention
from lockstep.controller.core.runs import doubts
from lockstep.controller.core.runs.readiness import can_work
from lockstep.controller.core.sharing import memory
from lockstep.controller.core.sharing.gang_size import GangSize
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
    size: GangSize
    suspension: Suspension
    epoch: int
    may_plan: bool  # A new leader plans only once it has heard from every holder.

    def record_after(self, record: RunRecord, now: float) -> RunRecord:
        """The record with all that the nodes have reported. It may raise `Mismatch`."""
        before = record
        if self.steps.await_homes and not record.writes:
            record = structs.replace(self.planner.amend(record), writes=True)
            record = self.planner.with_homes(record)
        if self.may_plan and record.plan.homes.pairs:  # The next step may be hours away.
            self.planner.room.look(record.id)
            record = self.planner.with_homes(record)
        housed = record
        if not retention.needs_fallback(record, self.membership):
            record = self._confirm(record, now)
        if not before.saving:
            record = self.suspension.withhold_credit(record, now)
        if saved := self.steps.save_next(record):
            record, works = saved
            self.accounts.saved(record.saved, works)
            self.accounts.saw_lag(record)
            self.planner.costs.on_saved(now)
            self.planner.learn(record, Side.SIMULATION, works)
            self.size.on_saved(record, works, self.steps.computed_at[record.saved], self._cores_of)
        # In the same commit if it can, since short steps wait for little but the ledger.
        unpublished = record
        if published := self.steps.publish_next(record):
            record, works = published
            computed_at = self.steps.computed_at.get(record.published)
            self.accounts.published(record, works, computed_at, now)
            self.planner.learn(record, Side.ANALYSIS, works)
            self.size.on_analysed(works)
            record = remnants.without_returned(record, self.membership.up.keys())
        wall_s = self.accounts.wall_s(now)
        if record is housed:  # A checkpoint may end long before the next step does.
            return checkpoints.follow(record, record, self.membership, wall_s)
        record = doubts.with_compared(self._place(record), self.accounts.meters)
        record = checkpoints.follow(unpublished, record, self.membership, wall_s)
        if wall_s > memory.MEASURED_AFTER_S:
            record = memory.with_peak(record, self.accounts.meters.values())
        if have_holders_reported(record):  # From this attempt, so no later one has fenced them.
            record = structs.replace(record, confirmed_in=self.epoch)
        return retention.release(record, self.membership)

    def _cores_of(self, node: str) -> int:
        """The run's. A node that has left it has no grant."""
        state = self.membership.nodes.get(node)
        return self.planner.granted(node) or (state.cores if state else 1)

    def _confirm(self, record: RunRecord, now: float) -> RunRecord:
        """No new step is saved before the copies of lost keepers and homes are made again."""
        if record.saving or not record.plan.lost or record.degraded:
            return self.steps.confirm(record)
        if self.steps.began_after is None:
            self.steps.began_after = record.published
        restoring = home_pairs.restoring(record, self.membership, self.steps.began_after)
        if restoring or not self.may_plan:
            return self.steps.confirm(record, is_short=not self.suspension.is_under_way(now))
        record = self.steps.confirm(record)
        return self.planner.amend(record, lost={}) if record.saving else record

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
