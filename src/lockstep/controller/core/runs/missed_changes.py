"""Carries steering and programs over from a record that loses to one that never had them.

Records rank by how far the run got. After a restore of the ledger, the one that ranks highest may
come from machines that missed a confirmed change. See journal/orders.md.
"""

from msgspec import structs

from lockstep.controller.core.runs import edits, orders
from lockstep.protocol.client import Resume, Steer
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import Phase, RunRecord


def carried_over(register: RunOrders, loser: RunRecord, record: RunRecord) -> RunRecord:
    """The record with the loser's changes, or failed if it cannot have a confirmed one."""
    if record.phase is Phase.DELETED or not loser.obeyed.has_change_beyond(record.obeyed):
        return record
    was_changed_apart = record.obeyed.has_change_beyond(loser.obeyed)
    obeyed = record.obeyed | loser.obeyed.only_changes
    if loser.spec == record.spec:
        return structs.replace(record, obeyed=obeyed)
    if not was_changed_apart and (changed := _with_spec_of(loser, record)):
        return orders.obey_anew(register, structs.replace(changed, obeyed=obeyed))
    if orders.lacks_change(register, record):
        return orders.halted(_what_is_lost(loser, record), record)
    return record


def _with_spec_of(loser: RunRecord, record: RunRecord) -> RunRecord | None:
    """None if the run may have computed a step to which one of the changes applies."""
    steering, known = loser.spec.steering, len(record.spec.steering)
    if steering[:known] != record.spec.steering:
        return None
    begun = record.published if record.at_rest else record.last_credited
    if any(change.step <= begun for change in steering[known:]):
        return None
    spec = loser.spec.after(record.spec)
    got_further = record.published > loser.published or record.reach > loser.reach
    if spec != record.spec and (got_further or record.rivals or record.pledged):
        return None
    changed: RunRecord | str = orders.stopped(record)
    if spec != record.spec:
        resume = Resume(record.id, spec, loser.plan.topology)
        changed = edits.apply(resume, _with_keepers_of(loser, orders.stopped(record)))
    for count, change in enumerate(steering[known:], known):
        if not isinstance(changed, str):
            changed = edits.apply(Steer(record.id, change, spec.bundle, count), changed)
    return None if isinstance(changed, str) else changed


def _with_keepers_of(loser: RunRecord, record: RunRecord) -> RunRecord:
    """Lets the run's nodes fetch the program from those to which it was uploaded."""
    plan, known = record.plan, loser.plan.member
    new = [name for name in loser.keepers if name not in record.archives and name in known]
    if loser.spec.bundle == record.spec.bundle or not new:
        return record
    members = (*plan.members, *(known[name] for name in new if name not in plan.member))
    plan = structs.replace(plan, serial=record.revision + 1, members=members)
    return structs.replace(record, archives=(*record.archives, *new), plan=plan)


def _what_is_lost(loser: RunRecord, record: RunRecord) -> str:
    lost = [
        f"the steering {change.settings} from step {change.step} on"
        for change in loser.spec.steering
        if change not in record.spec.steering
    ]
    if loser.spec.after(record.spec) != record.spec or not lost:
        lost.append("another program, policy or number of steps")
    return f"{orders.LOST_CHANGE} (it lacks {', and '.join(lost)})"
