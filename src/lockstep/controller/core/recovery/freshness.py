"""Whether a run's record is its latest. Any ledger that a leader inherits may be a backup.

The answer comes from quorums that overlap. A run's *voters* are its holders and its arbiter. Each
of these rules out an attempt that the ledger has forgotten, if those nodes know of none:

    both holders of some piece               since an attempt begins with a holder of every piece
    the voters on all machines but one       since it begins with voters on two
    the arbiter and a holder of every piece  since it begins with the arbiter or a whole pair

During a move, an attempt may have begun from either layout, so each must be ruled out.
"""

from collections.abc import Callable, Set
from enum import Enum, auto

from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.protocol.layout import Layout
from lockstep.protocol.record import LAG_STEPS_MAX, Kind, RunRecord, Term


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

    split = [each for each in _open_layouts(record) if not _has_pair(record, each, held, vouches)]
    if plan.layouts and not split:
        return []
    voters = plan.voters if plan.layouts else _first_voters(record, draining)
    sure = set(filter(vouches, voters))
    unsure = held.machines(voters - sure)
    if inherited and unsure == 1 and _has_three_machines(record, held):
        return []
    if not plan.layouts:
        chosen = (*plan.crew, *plan.away) if unsure and not inherited else ()
        return sorted(held.silent(voters.union(chosen)))
    sound = {name for name in sure if not held.answers[name].damaged}
    settled = inherited and all(side_with_arbiter(each, sound) for each in split)
    return [] if settled and not _has_outrun(record, held) else sorted(held.silent(plan.holders))


def side_with_arbiter(layout: Layout, names: Set[str]) -> bool:
    """Whether these nodes include the arbiter and a holder of every piece."""
    return layout.arbiter in names and not any(map(names.isdisjoint, layout.partner_of.items()))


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

    return not any(_has_pair(record, each, held, vouches) for each in _open_layouts(record)[:1])


def lacking_for_quorum(record: RunRecord, held: Inventories, draining: Set[str]) -> list[str]:
    """The silent voters, if a later leader could overlook an attempt that began without them."""
    if record.plan.layouts:
        voters = _voters(record, held)
        # No later leader would wait for the word of a vacated node.
        heard = voters.intersection(held.answers).difference(record.plan.vacated)
        layout = record.plan.layout(record.saved)
        has_pair = any(map(heard.issuperset, layout.partner_of.items()))
        lacks_arbiter = layout.arbiter in (*held.silent(voters), *record.plan.vacated)
        enough = held.machines(heard) > 1 and (has_pair or not lacks_arbiter)
    else:  # New keepers add to these without a word from the old, so two would not overlap.
        voters = _first_voters(record, draining) if record.plan.arbiter else frozenset()
        enough = held.machines(held.silent(voters)) < 2
    return [] if enough else sorted(held.silent(voters))


def _open_layouts(record: RunRecord) -> tuple[Layout, ...]:
    """Those from which an attempt may begin."""
    layouts = record.plan.layouts
    return layouts[layouts.index(record.plan.layout(record.saved)) :] if layouts else ()


def _has_outrun(record: RunRecord, held: Inventories) -> bool:
    """Whether a partner has a piece beyond the credit, so a forgotten layout may be in effect."""
    return any(
        key.kind is Kind.PIECE
        and key.generation == record.attempt
        and key.step > record.published + LAG_STEPS_MAX
        and names != [record.plan.layout(key.step).owner(key.partition)]
        for key, names in held.holding.items()
    )


def _voters(record: RunRecord, held: Inventories) -> frozenset[str]:
    """Empty if either of two machines may go on alone. A third votes as soon as it is planned."""
    voters = frozenset[str]()
    for layout in _open_layouts(record):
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


def _has_pair(
    record: RunRecord, layout: Layout, held: Inventories, vouches: Callable[[str], bool]
) -> bool:
    step = max(record.saved, layout.first_step)
    keys = (record.key(Kind.PIECE, step, each[0]) for each in layout.partitions_of.values())
    return any(all(map(vouches, held.holders(key))) for key in keys)
