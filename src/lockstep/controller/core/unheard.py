"""Results that a lost ledger may have published, although no surviving record has heard of it.

A reader may have seen them, so they are published again just as they are. They may be down to
one copy, so the run keeps a way back, as it does on a lone machine.
"""

from collections.abc import Iterable, Iterator, Sequence

from msgspec import structs

from lockstep.protocol.record import Fallback, RunRecord, SavedStep
from lockstep.protocol.result import Kept


def chain(record: RunRecord, results: Iterable[Kept]) -> Iterator[Kept]:
    """The results that follow on from the published ones. The latest attempt's version counts."""
    ordered = sorted(results, key=lambda each: each.generation)
    following = {(each.receipt.step, each.receipt.previous): each for each in ordered}
    previous = record.chain
    for step in range(record.published + 1, record.last_step + 1):
        kept = following.get((step, previous))
        if kept is None or kept.generation < record.attempt:
            return
        previous = kept.receipt.hash
        if record.pledged.get(step, previous) != previous:
            return
        yield kept


def pledge(record: RunRecord, results: Sequence[Kept]) -> RunRecord:
    hashes = {each.receipt.step: each.receipt.hash for each in results}
    return structs.replace(record, pledged=record.pledged | hashes)


def publish(record: RunRecord, results: Sequence[Kept]) -> RunRecord:
    """`results` are the start of a chain, and all from the record's attempt."""
    if not results:
        return record
    receipts = [each.receipt for each in results]
    last, eras = receipts[-1], record.eras
    if record.era(last.step) != record.attempt:
        eras += ((receipts[0].step, record.attempt),)
    new = (each for each in receipts if each.step > record.reach)
    live = (*record.live, *(SavedStep(each.step, record.attempt, each.snapshot) for each in new))
    return structs.replace(
        pledge(record, results),
        fallback=record.fallback or Fallback(record.published, record.saved, live, record.chain),
        published=last.step,
        saved=max(record.saved, last.step),
        live=tuple(each for each in live if each.step >= last.step),
        chain=last.hash,
        eras=eras,
        thin=last.step,
    )
