"""Tells whether two records of one run belong to one history.

A record lists how far each earlier attempt got. A ledger that was lost or restored can let a run
go on without the nodes that knew more. Their records then show steps that the list lacks.
"""

from collections.abc import Iterator

from msgspec import structs

from lockstep.protocol.record import Extent, Phase, RunRecord

_ANY_STEP = 1 << 62


def with_attempt_ended(record: RunRecord, ended: Extent) -> RunRecord:
    """The caller gives the plan a new serial."""
    plan = structs.replace(record.plan, past=(*record.plan.past, ended))
    return structs.replace(record, plan=plan)


def contradictions(later: RunRecord, earlier: RunRecord) -> list[Extent]:
    """What a record with an earlier mark saved or published, and the later one has put aside."""
    past = later.plan.past
    if earlier.attempt == later.attempt or not past or later.phase is Phase.DELETED:
        return []
    return [
        claim
        for claim in _claims(earlier)
        # Records before format 3 listed nothing, so the list may begin in the middle of a run.
        if claim.generation >= past[0].generation and claim.generation != later.attempt
        if not any(_covers(each, claim) for each in past)
    ]


def branch(theirs: RunRecord, ours: RunRecord) -> set[int]:
    """The attempts in which another history may differ from ours."""
    ended = {each.generation for each in theirs.plan.past if each not in ours.plan.past}
    return ended | {theirs.attempt, *(each.generation for each in _claims(theirs))}


def without_rivals(record: RunRecord) -> RunRecord:
    """Gives up the other history of a forked run, so that its nodes take this record."""
    if not record.rivals:
        return record
    given_up = (Extent(each, _ANY_STEP, _ANY_STEP) for each in record.rivals)
    plan = structs.replace(
        record.plan, serial=record.revision + 1, past=(*record.plan.past, *given_up)
    )
    return structs.replace(record, plan=plan, rivals=())


def _claims(record: RunRecord) -> Iterator[Extent]:
    doubled = record.fallback or record  # A lone machine also calls adopted steps saved.
    for each in doubled.live:
        if each.step == doubled.saved:
            yield Extent(each.generation, each.step, -1)
    if (generation := record.era(record.published)) is not None:
        yield Extent(generation, -1, record.published)


def _covers(known: Extent, claim: Extent) -> bool:
    within = claim.saved <= known.saved and claim.published <= known.published
    return known.generation == claim.generation and within
