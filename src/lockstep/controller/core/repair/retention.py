"""Keeps a run's results on two machines, and says which snapshots that makes needless."""

from collections.abc import Mapping

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.placement.home_pairs import archived, last_sent, unarchived, unfilled
from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.repair import shortage
from lockstep.protocol import replicas
from lockstep.protocol.control import Meter
from lockstep.protocol.record import LAG_STEPS_MAX, Phase, RunRecord
from lockstep.words import few

GRACE_S = 5.0
"""How long a node may be away before a stopped run's copies are made elsewhere."""

_COPYING = "its results or kept snapshots have yet to reach "


def release(record: RunRecord, roster: Membership) -> RunRecord:
    """Lets nodes delete the snapshots whose results have two copies, all but the last saved."""
    if record.thin >= 0 and not record.degraded and archived(record, roster) >= record.thin:
        record = structs.replace(record, thin=-1)
    if record.thin >= 0 or record.fallback:
        return record
    return structs.replace(record, released=min(record.published, record.saved - 1))


def tend(record: RunRecord, roster: Membership, planner: Planner, now: float) -> RunRecord:
    """Replaces an idle run's keeper or home that is draining, or has been away for long."""
    record = _tend_keepers(record, roster, planner, now)
    homes = record.plan.homes
    if roster.warming_up(now) or planner.tended == _state(record, roster):
        return record
    absent = (name for name in homes.nodes if name not in roster.up)
    waits = any(roster.absent_s(name, now) < GRACE_S for name in absent)
    stays = waits or not homes.pairs
    tended = record if stays else planner.end_filling(planner.with_homes(record))
    tended = planner.amend(tended)  # Vaults find each other by the addresses in the record.
    if tended is record and not waits and homes.filling is None:
        planner.tended = _state(record, roster)
    return tended


def _state(record: RunRecord, roster: Membership) -> tuple[int, int]:
    return roster.changes, record.plan.serial


def _tend_keepers(record: RunRecord, roster: Membership, planner: Planner, now: float) -> RunRecord:
    absent = [name for name in record.keepers if name not in roster.up]
    if any(roster.absent_s(name, now) < GRACE_S for name in absent):
        return planner.amend(record)  # The other may be looking for results, at old addresses.
    if archived(record, roster) >= record.published and not (
        absent or len(record.keepers) < 2 or roster.draining.intersection(record.keepers)
    ):
        return record
    kept = planner.with_keepers(record)
    changed = len(kept.keepers) == 2 and set(kept.keepers) != set(record.keepers)
    return planner.amend(kept if changed else record)


def need(
    record: RunRecord, roster: Membership, meters: Mapping[str, Meter], node: str, holds: str
) -> str:
    """Why switching a node off now would cost a recovery or some second copy, if it would.

    `holds` is that reason for a holder of the run's snapshots, or empty if it may go.
    """
    if record.phase is Phase.DELETED:
        return ""
    if holds and node in record.plan.holders and (record.phase.active or record.saved >= 0):
        return holds
    if behind := _waiting_for(node, record, roster):
        return f"its snapshot has yet to reach {few(behind)}"
    homes = record.plan.homes
    if node in record.keepers or node in homes.nodes:
        return "it holds results, and no other node has taken its place yet"
    queued = record.phase is Phase.QUEUED and node in record.archives
    if queued and (behind := unarchived(record, roster, record.published, node)):
        return f"its program or its results have yet to reach {few(behind)}"
    if homes.filling is not None and node in (*homes.former, *record.archives):
        if (step := last_sent(record, meters)) > record.published:
            return f"it may be sent results until step {step} is published"
        if behind := unfilled(record, roster, step, node):
            return _COPYING + few(behind)
    # Filling covers all that a former keeper was sent. Reports never catch up with short steps.
    if node not in record.archives or (record.phase.active and homes.pairs):
        return ""
    step = record.published - (LAG_STEPS_MAX if record.phase.active else 0)
    behind = unarchived(record, roster, step, node)
    return _COPYING + few(behind) if behind else ""


def _waiting_for(node: str, record: RunRecord, roster: Membership) -> list[str]:
    """The holders that may still need a piece or carried state from a former holder."""
    plan = record.plan
    former = [n for each in plan.restores for n in each.silent] if plan.layouts else record.archives
    if plan.layouts and record.phase.active and not record.saving and node in former:
        return sorted(plan.layouts[0].all_holders)  # A recovery is still making second copies.
    if not replicas.is_moving(record) or node not in former:
        return []
    searches = shortage.failed_searches(record, roster)
    asked = {holder for holder, failed in searches if node not in failed}
    return [name for name in shortage.unrestored(record, roster) if name not in asked]
