"""Keeps a run's record in step with its entry in the register of orders."""

from collections.abc import Set

from msgspec import structs

from lockstep.controller.core.recovery.freshness import side_with_arbiter
from lockstep.controller.core.runs import edits
from lockstep.protocol.client import NO_TICKET, Cancel, Pause, Resume, Steer
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import Phase, RunRecord

Order = Pause | Cancel | Resume | Steer

_TICKETS_MAX = 8

LOST_CHANGE = (
    "the run was steered, or resumed with another program or policy, which the ledger has lost: "
    "start any nodes that are off, or resume the run with its file again to go on without that"
)
UNRANKED = (
    "the run was both stopped and resumed, among machines that knew nothing of each other, and "
    "nothing shows which came later: resume it if it is to go on"
)


def entered(order: Order, version: int) -> RunOrders:
    """What the register gets for an order."""
    if isinstance(order, Resume):
        return RunOrders(resumed=version)
    if isinstance(order, Steer):
        return RunOrders(steered=version)
    return RunOrders(paused=version) if isinstance(order, Pause) else RunOrders(cancelled=version)


def with_ticket(order: Order, version: int, record: RunRecord) -> RunRecord:
    if isinstance(order, Steer) or order.ticket == NO_TICKET:
        return record
    tickets = (
        *(each for each in record.tickets if each[0] != order.ticket),
        (order.ticket, version),
    )
    return structs.replace(record, tickets=tickets[-_TICKETS_MAX:])


def late_repeat(order: Order, known: RunOrders, record: RunRecord) -> str:
    """The refusal of an order that has taken effect before, and would undo what came after it."""
    if isinstance(order, Steer) or not (version := dict(record.tickets).get(order.ticket)):
        return ""
    if not isinstance(order, Resume):
        since = "was resumed" if known.resumed > version else ""
    elif max(known.paused, known.cancelled) > version:
        since = "was stopped"
    else:
        since = "has failed" if record.phase is Phase.FAILED else ""
    return since and f"the order took effect, but run {record.id} {since} since"


def is_change(order: Order, orders: RunOrders, before: RunRecord, after: RunRecord) -> bool:
    """Whether an order gives the run another spec, or one in place of a change that is lost."""
    if isinstance(order, Resume):
        return after.spec != before.spec or lacks_change(orders, before)
    return isinstance(order, Steer)


def lacks_change(orders: RunOrders, record: RunRecord) -> bool:
    """Whether the record is a backup, or has gone on from one, that missed a change of its spec."""
    return record.phase is not Phase.DELETED and orders.has_change_beyond(record.obeyed)


def voters(record: RunRecord) -> frozenset[str]:
    """The nodes whose word lets the run go on after a change of leader."""
    plan = record.plan
    return plan.voters or frozenset(filter(None, (*record.archives, plan.arbiter)))


def could_go_on(record: RunRecord, unaware: Set[str]) -> bool:
    """Whether these of its voters are enough for a restored ledger to run it as it was."""
    plan = record.plan
    others = {plan.member[n].machine for n in voters(record) - unaware if n in plan.member}
    pairs = plan.layout(record.saved).partner_of.items() if plan.layouts else ()
    vouch = len(others) < 2 or any(unaware >= {*pair} for pair in pairs)
    vouch = vouch or any(side_with_arbiter(each, unaware) for each in plan.layouts)
    return len(unaware) > 1 and vouch and not any(map(unaware.isdisjoint, pairs))


def obey(orders: RunOrders, record: RunRecord) -> RunRecord:
    """Brings a record from a backup into the state that was last ordered, as far as it can be."""
    if record.phase is Phase.DELETED:
        return record
    if record.error:
        record = _without_past_halts(orders, record)
    if orders.resumed > record.obeyed.resumed:
        record = _resumed(orders, record)
    obeyed, resumed = record.obeyed, max(orders.resumed, record.obeyed.resumed)
    stops: list[tuple[int, int, Order]] = [
        (orders.paused, obeyed.paused, Pause(record.id)),
        (orders.cancelled, obeyed.cancelled, Cancel(record.id)),
    ]
    for version, last, stop in sorted(stops, key=lambda each: each[0]):
        if version > max(last, resumed):
            record = _with_order(stop, version, record)
    return record


def stopped(record: RunRecord) -> RunRecord:
    phase = Phase.FAILED if record.error else Phase.CANCELLED
    return structs.replace(record, phase=phase, quiescent=record.at_rest)


def halted(why: str, record: RunRecord) -> RunRecord:
    """Fails a run whose orders are not clear. `why` is `UNRANKED` or begins with `LOST_CHANGE`."""
    if why in record.error:
        return record
    others = (line for line in record.error.splitlines() if not (line and why.startswith(line)))
    return stopped(structs.replace(record, error="\n".join((why, *others))))


def obey_anew(orders: RunOrders, record: RunRecord) -> RunRecord:
    """Repeats the last resume, pause or cancel, for a run that was stopped without an order."""
    unordered = structs.replace(stopped(record), obeyed=record.obeyed.only_changes)
    ordered = obey(orders | record.obeyed, unordered)
    return structs.replace(ordered, obeyed=ordered.obeyed | record.obeyed)


def _without_past_halts(orders: RunOrders, record: RunRecord) -> RunRecord:
    holds = {LOST_CHANGE: lacks_change(orders, record), UNRANKED: orders.cannot_be_ranked}
    past = tuple(why for why, still in holds.items() if not still and why in record.error)
    if not past:
        return record
    error = "\n".join(line for line in record.error.splitlines() if not line.startswith(past))
    return obey_anew(orders, structs.replace(record, error=error))


def _resumed(orders: RunOrders, record: RunRecord) -> RunRecord:
    pausing = record.phase.active and record.stop_after is not None
    # To resume a run that has failed can give up results, which takes a user who has seen why.
    if pausing or record.error or lacks_change(orders, record):
        return record
    unstopped = structs.replace(record, obeyed=record.obeyed.only_changes)
    resumed = _with_order(Resume(record.id), orders.resumed, unstopped)
    return record if resumed is unstopped else resumed


def _with_order(order: Order, version: int, record: RunRecord) -> RunRecord:
    if isinstance(steered := edits.apply(order, record), str):
        return record
    return structs.replace(steered, obeyed=record.obeyed | entered(order, version))
