"""Keeps a plan's crew in step with the one that the queue wants, and with the nodes that are up."""

from collections.abc import Sequence, Set

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.runs.readiness import can_work
from lockstep.protocol.record import Phase, RunRecord

_HEALED_S = 40.0  # The 30 s in which such a node must work, and some slack.
_FLAPS_WITHIN_S, _STEADY_S = 60.0, 12.0


def present(wanted: Sequence[str], membership: Membership) -> tuple[str, ...]:
    return tuple(name for name in wanted if name in membership.up)


def with_guests(
    record: RunRecord,
    crew: Sequence[str],
    most: int,
    aside: Set[str],
    membership: Membership,
    now: float,
) -> Sequence[str]:
    """A node on probation stays with its runs, for shipped tasks. Its loss costs no recovery.

    One that has just come back must work soon, so another node makes way in a crew of the `most`.
    """
    plan = record.plan
    guests = sorted(aside & {*plan.crew, *plan.away}) if aside and record.phase.active else []
    if not (crew and guests):
        return crew
    if not most or len(crew) + len(guests) <= most:
        return [*crew, *guests]
    healed = [name for name in guests if _is_due(name, record, membership, now)]
    staying = sorted(crew, key=lambda name: (name not in plan.crew, name not in plan.owners))
    chosen = {*[*dict.fromkeys((*healed, *staying, *guests))][:most]}
    return [name for name in (*crew, *guests) if name in chosen]


def spared_first(
    records: Sequence[RunRecord], names: Set[str], membership: Membership, now: float
) -> list[str]:
    """The order in which these runs do without their nodes, as in `with_guests`."""

    def rank(name: str) -> tuple[bool, bool, bool, bool, str]:
        is_guest = name in membership.aside
        is_due = is_guest and any(_is_due(name, each, membership, now) for each in records)
        works = any(name in each.plan.crew for each in records)
        return is_due, not is_guest, works, any(name in e.plan.owners for e in records), name

    return sorted(names, key=rank)


def _is_due(name: str, record: RunRecord, membership: Membership, now: float) -> bool:
    """Whether a sound node should make way for it. One that flaps must first stay a while."""
    ages_s = [now - at for at in membership.up[name].back_at]
    if not ages_s or membership.aside[name].is_grave or not can_work(name, record.id, membership):
        return False
    flaps = sum(age_s < _FLAPS_WITHIN_S for age_s in ages_s) > 2
    return _STEADY_S * flaps <= ages_s[-1] < _HEALED_S


def follow(
    record: RunRecord,
    wanted: Sequence[str],
    membership: Membership,
    planner: Planner,
    has_begun: bool,
) -> RunRecord:
    """Also replaces a running run's homes, which must not wait for a step that may take hours."""
    new = changes(record, wanted, membership, has_begun)
    same = all(getattr(record.plan, field) == names for field, names in new.items())
    record = planner.amend(record, **({} if same else new))
    return planner.with_homes(record) if record.phase is Phase.RUNNING else record


def changes(
    record: RunRecord, wanted: Sequence[str], membership: Membership, has_begun: bool
) -> dict[str, tuple[str, ...]]:
    """Until a resumed run `has_begun`, the owners of its partitions only store them."""
    plan, crew = record.plan, present(wanted, membership)
    # A node that leaves for a drain may be cut off too, and is then owed its seat.
    drained = membership.draining.intersection(plan.crew).union(plan.excused).difference(crew)
    lost = {name for name in plan.crew if name not in membership.up}
    if plan.layouts:  # Until then, a node that is away holds its drain up.
        lost, drained = lost | drained, frozenset()
    if has_begun:  # A node that has left the crew works on until its partitions have left too.
        lost |= plan.owners.difference(membership.up)
    away = sorted({*plan.away, *lost}.difference(crew))
    return {"crew": crew, "away": tuple(away), "excused": tuple(sorted(drained))}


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
