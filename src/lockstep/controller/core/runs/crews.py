"""Keeps a plan's crew in step with the one that the queue wants, and with the nodes that are up."""

from collections.abc import Sequence, Set

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.controller.core.placement.planner import Planner
from lockstep.protocol.record import Phase, RunRecord
from lockstep.words import few


def present(wanted: Sequence[str], membership: Membership) -> tuple[str, ...]:
    return tuple(name for name in wanted if name in membership.up)


def with_guests(record: RunRecord, crew: Sequence[str], aside: Set[str]) -> Sequence[str]:
    """A node on probation stays with its runs, for shipped tasks. Its loss costs no recovery."""
    plan = record.plan
    guests = sorted(aside & {*plan.crew, *plan.away}) if aside and record.phase.active else []
    room = max(0, record.spec.nodes_max - len(crew)) if record.spec.nodes_max else None
    return [*crew, *guests[:room]] if crew else crew


def follow(
    record: RunRecord, wanted: Sequence[str], membership: Membership, planner: Planner
) -> RunRecord:
    """Also replaces a running run's homes, which must not wait for a step that may take hours."""
    same = present(wanted, membership) == record.plan.crew
    record = planner.amend(record, **({} if same else changes(record, wanted, membership)))
    return planner.with_homes(record) if record.phase is Phase.RUNNING else record


def changes(
    record: RunRecord, wanted: Sequence[str], membership: Membership
) -> dict[str, tuple[str, ...]]:
    plan, crew = record.plan, present(wanted, membership)
    # A node that leaves for a drain may be cut off too, and is then owed its seat.
    draining = membership.draining if plan.layouts else ()
    lost = (name for name in plan.crew if name not in membership.up or name in draining)
    return {"crew": crew, "away": tuple(sorted({*plan.away, *lost}.difference(crew)))}


def unready(crew: Sequence[str], accounts: Accounts) -> str:
    """Why an attempt cannot begin on these nodes yet, if so."""
    if not crew:
        return "waiting for a node with cores"
    loading = [] if accounts.admitted else [n for n in crew if not has_loaded(n, accounts)]
    return f"loading the program on {few(loading)}" if loading else ""


def has_loaded(node: str, accounts: Accounts) -> bool:
    return node in accounts.meters and accounts.meters[node].loaded


def let_finish(
    before: RunRecord,
    record: RunRecord,
    membership: Membership,
    accounts: Accounts,
    planner: Planner,
) -> RunRecord:
    """A node that leaves the crew keeps its program until the tasks that it has are done."""
    plan, old = record.plan, before.plan

    def is_busy(name: str, revision: int, step: int) -> bool:
        if name in plan.crew or name not in membership.up or record.published >= step:
            return False
        meter = accounts.meters.get(name)
        informed = meter is not None and meter.revision >= revision
        return not (meter and informed) or any(g.running or g.ready for g in meter.gauges)

    left = () if plan.crew is old.crew else set(old.crew).difference(plan.crew)
    leaving = dict.fromkeys(sorted(left), (record.revision + 1, record.last_credited))
    busy = {name: at for name, at in (plan.finishing | leaving).items() if is_busy(name, *at)}
    return record if busy == plan.finishing else planner.amend(record, finishing=busy)
