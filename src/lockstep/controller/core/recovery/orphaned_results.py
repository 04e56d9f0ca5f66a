"""Results that nodes have stored, although the record does not call them published.

A recovery publishes them as they are if a forgotten ledger may have shown them to a reader,
or if their snapshots are gone. They get `second_copies` first, and until the keepers have them the
run keeps a way back, as it does on a lone machine. Their steps were saved, since nodes make a
result only after that. Release 0.2.0 did not wait, so witnesses are still heard on it.
"""

import itertools
from collections.abc import Iterable, Iterator, Sequence

from msgspec import structs

from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.controller.core.wishes import as_asked
from lockstep.protocol import homes
from lockstep.protocol.record import Fallback, Key, Kind, RunRecord, SavedStep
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
        if record.is_outdated(kept.generation, step):
            return
        previous = kept.receipt.hash
        if record.pledged.get(step, previous) != previous:
            return
        yield kept


def basis(record: RunRecord, held: Inventories, kept: Kept) -> list[Key]:
    """The snapshot that a result was made from, and the carried state after it."""
    return _snapshot(record, held, kept) + held.keys(Kind.CARRY, kept.receipt.step, kept.generation)


def of_saved_steps(
    record: RunRecord, held: Inventories, results: Iterable[Kept]
) -> tuple[Kept, ...]:
    """The start of a chain, as far as the record's attempt made it from steps that may be saved."""

    def counts(kept: Kept) -> bool:
        keys = _snapshot(record, held, kept) if kept.receipt.step > record.saved else ()
        return kept.generation == record.attempt and not any(map(held.was_single, keys))

    return tuple(itertools.takewhile(counts, results))


def maybe_seen(
    record: RunRecord, held: Inventories, stale: bool
) -> tuple[tuple[Kept, ...], tuple[Kept, ...]]:
    """What readers may have seen: as far as the run can go on from it, and as far as it goes.

    A result is published only once it, its snapshot and its carried state have two copies, and
    all holders of its step have then stored its seal.
    """
    if record.degraded or not (stale or record.may_have_shown_more):
        return (), ()
    if all(held.has_lasted(name, record.attempt) for name in record.informed):
        return (), ()  # Nodes serve only what their own records publish.

    def may_be_published(kept: Kept) -> bool:
        if kept.generation != record.attempt:
            return True  # Nobody knows that attempt's plan.
        keys = [held.result_key(kept), *basis(record, held, kept)]
        return not (any(map(held.was_single, keys)) or _was_missed(record, held, keys[0]))

    def can_go_on(kept: Kept) -> bool:
        whole = all(key in held.holding for key in basis(record, held, kept))
        return whole and held.digest(_snapshot(record, held, kept)) == kept.receipt.snapshot

    seen = tuple(itertools.takewhile(may_be_published, chain(record, held.results)))
    usable = list(itertools.takewhile(lambda kept: kept.generation == record.attempt, seen))
    while usable and not can_go_on(usable[-1]):
        usable.pop()
    further = seen[len(usable) :] if stale else _despite_disks(record, held, seen[len(usable) :])
    sealed = tuple(itertools.takewhile(may_be_published, chain(record, held.seals)))
    pledged = max((*usable, *further), sealed, key=len)
    return tuple(usable), pledged if len(pledged) > len(usable) else ()


def _despite_disks(
    record: RunRecord, held: Inventories, results: tuple[Kept, ...]
) -> tuple[Kept, ...]:
    """Those that may have been seen although no disk has their seal, as they may all be put back.

    A power cut leaves results without their carried state, and must not stop a random program.
    It never leaves one without its snapshot. So that is a sign of a loss, and one that no operator
    has accepted unless a holder was given up.
    """
    pieces = (key for kept in results for key in _snapshot(record, held, kept))
    gone = (key for key in pieces if key not in held.holding and not held.silent_holders(key))
    if any(held.answers.keys() >= {*held.holders(key)} for key in gone):
        return results
    if all(map(held.remembers, record.unheard.nodes or record.informed)):
        return ()

    def is_denied(key: Key) -> bool:
        absent = key not in held.holding and not held.silent_holders(key)
        return absent and any(map(held.is_intact, held.holders(key)))

    def is_open(kept: Kept) -> bool:
        return not any(map(is_denied, basis(record, held, kept)))

    return tuple(itertools.takewhile(is_open, results))


def may_have_been_made(record: RunRecord, held: Inventories, step: int) -> bool:
    """Whether no witness rules out that the record's attempt published a step's result."""
    made = next((each.generation for each in record.live if each.step == step), record.attempt)
    keys = held.keys(Kind.PIECE, step, made) + held.keys(Kind.CARRY, step, record.attempt)
    missed = _was_missed(record, held, Key(record.id, step, Kind.RESULT, 0, record.attempt))
    return record.degraded or not (missed or any(map(held.was_single, keys)))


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
    record = structs.replace(
        pledge(record, results),
        fallback=record.fallback or Fallback(record.published, record.saved, live, record.chain),
        published=last.step,
        saved=max(record.saved, last.step),
        live=tuple(each for each in live if each.step >= last.step),
        chain=last.hash,
        eras=eras,
        thin=last.step,
    )
    for receipt in receipts:
        record = as_asked(record.with_hash_noted(receipt.step, receipt.hash), receipt)
    return record


def _was_missed(record: RunRecord, held: Inventories, result: Key) -> bool:
    """Whether a witness lacks a result or its seal, before which it is not published."""
    if held.was_never_sealed(result.step):
        return True
    lacking = {*homes.beside_snapshot(record, result.step)} - {*held.holding.get(result, ())}
    is_placed = result.step <= record.last_credited
    return is_placed and any(held.is_witness(name, result.generation) for name in lacking)


def _snapshot(record: RunRecord, held: Inventories, kept: Kept) -> list[Key]:
    step = kept.receipt.step
    made = next((each.generation for each in record.live if each.step == step), kept.generation)
    return held.keys(Kind.PIECE, step, made)
