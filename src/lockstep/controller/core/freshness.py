"""Whether a run's record is its latest. Any ledger that a leader inherits may be a backup."""

from enum import Enum, auto

from lockstep.controller.core.inventories import Inventories
from lockstep.protocol.record import Kind, RunRecord, Term


class Freshness(Enum):
    CONFIRMED = auto()  # This leader has begun the attempt, or seen it make progress.
    INHERITED = auto()  # As after a failover or a power cut, or a backup that no node gives away.
    STALE = auto()  # The ledger is known to have forgotten things, so it is only a lower bound.


def of(record: RunRecord, term: Term) -> Freshness:
    if record.confirmed_in == term.epoch:
        return Freshness.CONFIRMED
    return Freshness.STALE if record.confirmed_in < term.rebuilt_in else Freshness.INHERITED


def may_know_more(record: RunRecord, held: Inventories, freshness: Freshness) -> list[str]:
    """The silent holders, unless the answers rule out an attempt after the record's.

    A later attempt has fenced a holder of every piece, so one node of every pair. A pair of
    witnesses rules that out. A restarted node may have forgotten it, so that takes two pairs.
    """
    if freshness is Freshness.CONFIRMED:
        return []
    pairs = _whole_pairs(record, held)
    if any(all(held.has_lasted(name, record.attempt) for name in pair) for pair in pairs):
        return []
    if held.machines(name for pair in pairs for name in pair) >= 4:
        return []
    return sorted(held.silent(_concerned(record, freshness)))


def is_one_loss(record: RunRecord, held: Inventories, freshness: Freshness, up: int) -> bool:
    """Whether all is as after the loss of one machine, together with the leader or the power.

    `up` counts the cluster's machines that are up. One machine cannot have saved a step, but it
    can have published some if it is in every pair. If the ledger is a backup after all, and that
    machine had gone on without these, `lineage` shows it.
    """
    plan, suspects = record.plan, _concerned(record, freshness)
    lasted = any(held.has_lasted(name, record.attempt) for name in suspects)
    if not lasted and plan.layouts:
        suspects = suspects.union(plan.crew, plan.away)
    if lasted or _whole_pairs(record, held):
        enough = up > 1
    else:  # All these may have been off while it went on, which matters if it had steps to publish.
        enough = up > 2 and record.settled and record.reach == record.published
    return freshness is Freshness.INHERITED and enough and held.machines(held.silent(suspects)) == 1


def _concerned(record: RunRecord, freshness: Freshness) -> frozenset[str]:
    """The nodes that a later attempt would have begun with."""
    plan = record.plan
    if plan.layouts:
        return plan.holders
    chosen = (*plan.crew, *plan.away) if freshness is Freshness.STALE else ()
    return frozenset((*record.archives, *chosen))


def _whole_pairs(record: RunRecord, held: Inventories) -> list[tuple[str, ...]]:
    """The holders of each node's pieces, where all of them have answered with their copies."""
    if not record.plan.layouts:
        # The first attempt would have told the keepers, but not those chosen in their place since.
        return [record.keepers] * all(name in held.answers for name in record.archives)
    partitions_of = record.plan.layout(record.saved).partitions_of
    keys = (record.key(Kind.PIECE, record.saved, each[0]) for each in partitions_of.values())
    return [
        pair
        for pair in map(held.holders, keys)
        if all(held.has_lasted(name, record.attempt) or held.is_intact(name) for name in pair)
    ]
