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
    if freshness is Freshness.CONFIRMED or not record.plan.layouts:
        return []
    pairs = _whole_pairs(record, held)
    if any(all(held.has_lasted(name, record.attempt) for name in pair) for pair in pairs):
        return []
    if held.machines(name for pair in pairs for name in pair) >= 4:
        return []
    return sorted(held.silent(record.plan.holders))


def is_one_loss(record: RunRecord, held: Inventories, freshness: Freshness) -> bool:
    """Whether all is as after the loss of one machine, together with the leader or the power.

    One machine cannot have saved a step. If the ledger is a backup after all, and that machine
    had gone on with others that the record does not name, `lineage` shows it when they return.
    """
    plan = record.plan
    lasted = any(held.has_lasted(name, record.attempt) for name in plan.holders)
    suspects = plan.holders if lasted else plan.holders.union(plan.crew, plan.away)
    return freshness is Freshness.INHERITED and held.machines(held.silent(suspects)) == 1


def _whole_pairs(record: RunRecord, held: Inventories) -> list[tuple[str, ...]]:
    """The holders of each node's pieces, where all of them have answered with their copies."""
    partitions_of = record.plan.layout(record.saved).partitions_of
    keys = (record.key(Kind.PIECE, record.saved, each[0]) for each in partitions_of.values())
    return [
        pair
        for pair in map(held.holders, keys)
        if all(held.has_lasted(name, record.attempt) or held.is_intact(name) for name in pair)
    ]
