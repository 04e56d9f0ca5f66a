"""Says which snapshots a run can do without, and which nodes."""

from collections.abc import Mapping

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.placement.home_pairs import (
    is_handing_over,
    last_sent,
    unarchived,
    unfilled,
)
from lockstep.controller.core.repair import shortage
from lockstep.protocol import replicas
from lockstep.protocol.control import Meter
from lockstep.protocol.record import LAG_STEPS_MAX, Phase, RunRecord
from lockstep.words import few, span

_COPYING = "its results or kept snapshots have yet to reach "


def release(record: RunRecord, membership: Membership) -> RunRecord:
    """Lets nodes delete the snapshots whose results have two copies, all but the last saved."""
    if record.thin >= 0 and not record.degraded and _are_keepers_level(record, membership):
        record = structs.replace(record, thin=-1)
    if record.thin >= 0 or record.fallback:
        return record
    return structs.replace(record, released=min(record.published, record.saved - 1))


def needs_fallback(record: RunRecord, membership: Membership) -> bool:
    """Whether the way back must stay, since results that a recovery published may have one copy."""
    if record.fallback is None or record.thin <= record.fallback.published or record.degraded:
        return False
    return not _are_keepers_level(record, membership)


def need(
    record: RunRecord, membership: Membership, meters: Mapping[str, Meter], node: str, holds: str
) -> str:
    """Why switching a node off now would cost a recovery or some second copy, if it would.

    `holds` is that reason for a holder of the run's snapshots, or empty if it may go.
    """
    if record.phase in (Phase.UPLOADING, Phase.DELETED):
        return ""  # Nothing of an upload is confirmed, and its client gets other keepers.
    works = record.phase.active and node in record.plan.workers
    if holds and (works or node in record.plan.holders or node == record.plan.arbiter):
        return holds
    if behind := _waiting_for(node, record, membership):
        return f"its snapshot has yet to reach {few(behind)}"
    return _need_for_results(record, membership, meters, node)


def at_risk(
    record: RunRecord,
    membership: Membership,
    meters: Mapping[str, Meter],
    node: str,
    snapshots: str,
) -> str:
    """All that a silent node may be the last to have. `snapshots` is what a search says of it."""
    if record.phase in (Phase.UPLOADING, Phase.DELETED):
        return ""
    plan = record.plan
    holds = node in (plan.heirs if plan.layouts else record.keepers)
    if not snapshots and record.live and (holds or _waiting_for(node, record, membership)):
        snapshots = span(range(record.live[0].step, record.reach + 1))
    steps = range(record.first_result, record.published + 1)
    if not (steps and _need_for_results(record, membership, meters, node)):
        return snapshots
    what = "results and kept snapshots" if record.keeping or record.spec.keeps_any else "results"
    return " and ".join(filter(None, (f"its share of the {what} of {span(steps)}", snapshots)))


def _need_for_results(
    record: RunRecord, membership: Membership, meters: Mapping[str, Meter], node: str
) -> str:
    homes = record.plan.homes
    if node in record.keepers or node in homes.nodes:
        return "it holds results, and no other node has taken its place yet"
    queued = record.phase is Phase.QUEUED and node in record.archives
    if queued and (behind := unarchived(record, membership, record.published, {node})):
        return f"its program or its results have yet to reach {few(behind)}"
    is_former = node in homes.former or node in record.archives
    if homes.filling is not None and is_former:
        if (step := last_sent(record, meters)) > record.published:
            return f"it may be sent results until step {step} is published"
        if behind := unfilled(record, membership, step, node):
            return _COPYING + few(behind)
    if is_former and is_handing_over(record, membership, node):
        return "the homes of its results or kept snapshots have yet to read them back"
    # Filling covers all that a former keeper was sent. Reports never catch up with short steps.
    if node not in record.archives or (record.phase.active and homes.pairs):
        return ""
    step = record.published - (LAG_STEPS_MAX if record.phase.active else 0)
    behind = unarchived(record, membership, step, {node})
    return _COPYING + few(behind) if behind else ""


def _are_keepers_level(record: RunRecord, membership: Membership) -> bool:
    """Whether both have every result up to `thin` that is to be had. Some may be lost for good."""
    for name in record.keepers:
        if name not in membership.up:
            return False
        disk = membership.up[name].report.disk
        if disk.archived.get(record.id, -1) < record.thin:
            search = disk.keeper_searches.get(record.id)
            if not search or search.through < record.thin or membership.up.keys() & search.failed:
                return False
    return True


def _waiting_for(node: str, record: RunRecord, membership: Membership) -> list[str]:
    """The holders that may still need a piece or carried state from a former holder."""
    plan = record.plan
    former = [n for each in plan.restores for n in each.silent] if plan.layouts else record.archives
    if plan.layouts and record.phase.active and not record.saving and node in former:
        return sorted(plan.layouts[0].all_holders)  # A recovery is still making second copies.
    if not replicas.is_moving(record) or node not in former:
        return []
    searches = shortage.failed_searches(record, membership)
    asked = {holder for holder, search in searches if node not in search.unanswered}
    return [name for name in shortage.unrestored(record, membership) if name not in asked]
