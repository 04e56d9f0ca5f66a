"""Whether a run's record is its latest. Any ledger that a leader inherits may be a backup.

The answer comes from quorums that overlap. An attempt begins only once it has fenced a holder of
every piece, and two machines among the run's *voters*: its holders and its arbiter. So either of
these rules out an attempt that the ledger has forgotten: both nodes of a pair know of none, or
the voters on all machines but one know of none.
"""

from collections.abc import Callable, Set
from enum import Enum, auto

from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.protocol.record import Kind, RunRecord, Term


class Freshness(Enum):
    CONFIRMED = auto()  # This leader has begun the attempt, or seen it make progress.
    INHERITED = auto()  # As after a failover or a power cut, or a backup that no node gives away.
    STALE = auto()  # The ledger is known to have forgotten things, so it is only a lower bound.


def of(record: RunRecord, term: Term) -> Freshness:
    if record.confirmed_in == term.epoch:
        return Freshness.CONFIRMED
    return Freshness.STALE if record.confirmed_in < term.rebuilt_in else Freshness.INHERITED


def may_know_more(
    record: RunRecord, held: Inventories, freshness: Freshness, draining: Set[str]
) -> list[str]:
    """The silent voters, unless the answers rule out an attempt after the record's."""
    if freshness is Freshness.CONFIRMED:
        return []
    plan, inherited = record.plan, freshness is Freshness.INHERITED

    def vouches(name: str) -> bool:
        """A restarted node's disk may have been put back. It is believed after a clean stop."""
        believed = inherited and record.at_rest and held.is_intact(name)
        return believed or held.has_lasted(name, record.attempt)

    if _has_whole_pair(record, held, vouches):
        return []
    voters = plan.holders if plan.layouts else _first_voters(record, draining)
    unsure = held.machines(name for name in voters if not vouches(name))
    if inherited and unsure == 1 and _has_three_machines(record, held):
        return []
    chosen = () if plan.layouts or not unsure else (*plan.crew, *plan.away)
    return sorted(held.silent(voters.union(() if inherited else chosen)))


def may_have_published(record: RunRecord, term: Term, membership: Membership) -> list[str]:
    """The nodes that may know of later results, by what the nodes have said in their hellos."""
    if of(record, term) is Freshness.CONFIRMED:
        return []
    plan = record.plan
    voters = plan.holders.union(record.keepers) if plan.layouts else _first_voters(record, set())
    heard = {name for name in voters if name in membership.nodes and not membership.refusal(name)}
    marks = {name: membership.nodes[name].hello.marks.get(record.id) for name in heard}
    if ahead := [name for name, mark in marks.items() if mark and mark > record.mark]:
        return sorted(ahead)
    agreed = {name for name, mark in marks.items() if mark}
    pairs = plan.layout(record.saved).partner_of.items() if plan.layouts else ()
    members = [plan.member[name] for name in voters if name in plan.member]
    # Of two machines, either may have gone on without the other.
    outvoted = machines(each for each in members if each.name not in agreed) < 2 < machines(members)
    enough = outvoted or any(map(agreed.issuperset, pairs))
    return [] if agreed and enough else sorted(voters - heard - membership.given_up)


def may_have_gone_on(record: RunRecord, held: Inventories) -> bool:
    """Whether a later attempt may have begun, of which all who knew have lost their disks."""

    def vouches(name: str) -> bool:
        return held.has_lasted(name, record.attempt) or (record.at_rest and held.is_intact(name))

    return not _has_whole_pair(record, held, vouches)


def lacking_for_quorum(record: RunRecord, held: Inventories, draining: Set[str]) -> list[str]:
    """The silent voters, if a later leader could overlook an attempt that began without them."""
    if record.plan.layouts:
        voters = _voters(record, held)
        enough = held.machines(voters & held.answers.keys()) > 1
    else:  # New keepers add to these without a word from the old, so two would not overlap.
        voters = _first_voters(record, draining) if record.plan.arbiter else frozenset()
        enough = held.machines(held.silent(voters)) < 2
    return [] if enough else sorted(held.silent(voters))


def _voters(record: RunRecord, held: Inventories) -> frozenset[str]:
    """Empty if either of two machines may go on alone. A third votes as soon as it is planned."""
    layouts, voters = record.plan.layouts, frozenset[str]()
    for layout in layouts[layouts.index(record.plan.layout(record.saved)) :]:
        voters |= layout.voters
        if held.machines(layout.voters) > 2:
            return voters
    return frozenset()


def _first_voters(record: RunRecord, draining: Set[str]) -> frozenset[str]:
    """Before the first attempt. A keeper that was drained has heard that it was replaced."""
    former = (name for name in record.archives if name not in draining)
    return frozenset(filter(None, (*record.keepers, *former, record.plan.arbiter)))


def _has_three_machines(record: RunRecord, held: Inventories) -> bool:
    """With two voters, either may go on alone, so neither can vouch for the other."""
    plan = record.plan
    return held.machines(plan.layouts[-1].voters) > 2 if plan.layouts else bool(plan.arbiter)


def _has_whole_pair(record: RunRecord, held: Inventories, vouches: Callable[[str], bool]) -> bool:
    if not record.plan.layouts:
        return False
    partitions_of = record.plan.layout(record.saved).partitions_of
    keys = (record.key(Kind.PIECE, record.saved, each[0]) for each in partitions_of.values())
    return any(all(map(vouches, held.holders(key))) for key in keys)
