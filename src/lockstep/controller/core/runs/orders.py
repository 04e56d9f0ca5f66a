"""Keeps a run's record in step with its entry in the register of orders."""

from collections.abc import Set

import msgspec
import xxhash
from msgspec import structs

from lockstep.controller.core.recovery.freshness import side_with_arbiter
from lockstep.controller.core.runs import edits
from lockstep.protocol.client import Cancel, Pause, Resume, Steer
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import Phase, RunRecord, RunSpec

Order = Pause | Cancel | Resume | Steer

LOST_CHANGE = (
    "the run was steered, or resumed with another program or policy, which the ledger has lost: "
    "start the nodes that have it, or resume the run with its file again"
)


def entered(order: Order, version: int, spec: RunSpec) -> RunOrders:
    """What the register gets for an order. `spec` is the run's from then on."""
    if isinstance(order, Resume):
        return RunOrders(resumed=version, spec=_digest(spec))
    if isinstance(order, Steer):
        return RunOrders(steered=version)
    return RunOrders(paused=version) if isinstance(order, Pause) else RunOrders(cancelled=version)


def is_change(order: Order, orders: RunOrders, before: RunRecord, after: RunRecord) -> bool:
    """Whether a resume gives the run another spec, or one in place of a change that is lost."""
    return isinstance(order, Resume) and (after.spec != before.spec or lacks_change(orders, before))


def lacks_change(orders: RunOrders, record: RunRecord) -> bool:
    """Whether the record is a backup from before the run got its present spec."""
    if record.phase is Phase.DELETED:
        return False
    if orders.steered > record.obeyed.steered:
        return True
    return orders.resumed > record.obeyed.resumed and orders.spec != _digest(record.spec)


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


def without_change(record: RunRecord) -> RunRecord:
    """No node has the run's present spec, and it must not go on with the one before."""
    if LOST_CHANGE in record.error:
        return record
    error = "\n".join(filter(None, (LOST_CHANGE, record.error)))
    return structs.replace(record, phase=Phase.FAILED, error=error, quiescent=record.at_rest)


def _resumed(orders: RunOrders, record: RunRecord) -> RunRecord:
    pausing = record.phase.active and record.stop_after is not None
    # To resume a run that has failed can give up results, which takes a user who has seen why.
    if pausing or record.error or lacks_change(orders, record):
        return record
    unstopped = structs.replace(record, obeyed=RunOrders(steered=record.obeyed.steered))
    resumed = _with_order(Resume(record.id), orders.resumed, unstopped)
    return record if resumed is unstopped else resumed


def _with_order(order: Order, version: int, record: RunRecord) -> RunRecord:
    if isinstance(steered := edits.apply(order, record), str):
        return record
    return structs.replace(steered, obeyed=record.obeyed | entered(order, version, steered.spec))


def _digest(spec: RunSpec) -> int:
    """Defaults are left out, so that a release can add fields."""
    spec = structs.replace(spec, ranks_max=0)  # It follows from the bundle and the release.
    plain = RunSpec(name="", bundle=b"", partitions=0, steps=0)
    fields = {k: each for k, each in structs.asdict(spec).items() if each != getattr(plain, k)}
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(fields, order="deterministic"))
