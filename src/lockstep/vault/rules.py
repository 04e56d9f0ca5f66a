"""The vault's decisions, as pure functions of a run's record. `None` is a run not yet known."""

from collections.abc import Callable
from enum import IntEnum

from lockstep.protocol import homes
from lockstep.protocol.record import Key, Kind, Phase, RunRecord

_FAN_OUT = 4


class Urgency(IntEnum):
    """Who gets the last of the disk."""

    ESSENTIAL = 0  # May use all of it.
    OLDEST = 1  # Leaves room for the essential.
    LATER = 2  # Also leaves room for every run's oldest unpublished step.


def group_of(key: Key) -> Key:
    """The same for all copies that become obsolete together."""
    return Key(key.run, key.step, key.kind, 0, key.generation)


def supersedes(new: RunRecord, old: RunRecord | None) -> bool:
    return old is None or new.mark >= old.mark


def is_fenced(latest: RunRecord | None, generation: int) -> bool:
    """Whether to refuse the work of `generation`. `latest` need not be on disk yet."""
    return latest is not None and (generation < latest.generation or is_deleted(latest))


def is_deleted(record: RunRecord | None) -> bool:
    return record is not None and record.phase is Phase.DELETED


def may_delete(kept: RunRecord | None, key: Key) -> bool:
    """`kept` must be on disk: otherwise a restart could bring back a record that needs the copy."""
    return kept is not None and kept.is_obsolete(key)


def bundle_grace_s(kept: RunRecord) -> float:
    """How long to keep a bundle that the record does not name.

    A client uploads a changed program first, and only then asks for a record that names it.
    """
    return 600.0 if kept.phase.active else 86_400.0


def bundle_parent(record: RunRecord, node: str) -> str | None:
    """The worker that passes the program on to `node`, so that few ask the keepers.

    Its name always sorts first, so not even different records can make nodes wait in a circle.
    """
    workers = sorted(record.plan.workers)
    rank = workers.index(node) if node in record.plan.workers else 0
    return workers[rank // _FAN_OUT - 1] if rank >= _FAN_OUT else None


def result_key(kept: RunRecord | None, step: int) -> Key | None:
    """The one result of `step` that readers may see."""
    if kept is None or is_deleted(kept) or not kept.first_result <= step <= kept.published:
        return None
    generation = kept.era(step)
    return None if generation is None else Key(kept.id, step, Kind.RESULT, 0, generation)


def result_before(record: RunRecord | None, key: Key) -> Key | None:
    """The result that a new holder gets ahead of a copy: the last stays beside partition 0."""
    is_first = key.kind is Kind.CARRY and key.partition == 0
    return result_key(record, key.step) if is_first else None


def still_complete(kept: RunRecord, complete: int, holds: Callable[[Key], bool]) -> int:
    """How much is left of a run of results without gaps, under a record with other eras.

    Results that were lost with a lone machine are published again, by a later generation.
    """
    ends = [first - 1 for first, _ in kept.eras[1:]] + [complete]
    for (first, _), end in zip(kept.eras, ends, strict=False):
        first, last = max(first, kept.first_result), min(end, complete)
        keys = [result_key(kept, step) for step in {first, last} if first <= last]
        if not all(key and holds(key) for key in keys):
            return first - 1
    return complete


def is_home(record: RunRecord | None, node: str, key: Key) -> bool:
    if record is None or not record.plan.homes.pairs or not key.kind.has_homes:
        return False
    return 0 <= key.partition < record.spec.partitions and node in homes.homes_of(record, key)


def same_homes(one: RunRecord, other: RunRecord) -> bool:
    ours, theirs = one.plan.homes, other.plan.homes
    return (ours.serial, ours.pairs) == (theirs.serial, theirs.pairs)


def may_serve(kept: RunRecord | None, key: Key) -> bool:
    return key.kind is not Kind.RESULT or key == result_key(kept, key.step)


def urgency(latest: RunRecord | None, key: Key) -> Urgency:
    oldest = latest is not None and key.step <= latest.published + 1
    if key.kind is Kind.PIECE:
        return Urgency.OLDEST if oldest else Urgency.LATER
    if latest and key.kind.has_homes and key.step <= homes.due_through(latest, key.kind):
        return Urgency.LATER  # A repair must not take the room in which runs go on.
    if key.kind in (Kind.KEPT, Kind.WRITTEN):
        return Urgency.OLDEST
    return Urgency.ESSENTIAL if oldest or key.kind is Kind.RESULT else Urgency.OLDEST


def later_steps_before(latest: RunRecord | None, step: int) -> range:
    """The steps between the oldest unpublished one, which has headroom, and `step`."""
    return range(latest.published + 2 if latest else step, step)


def step_bytes(record: RunRecord, node: str) -> int:
    """A first guess at what one step puts on a node's disk, both first and second copies."""
    if not record.plan.layouts:
        return 0
    layout = record.plan.layouts[-1]
    held = sum(
        len(partitions)
        for owner, partitions in layout.partitions_of.items()
        if node in (owner, layout.partner_of[owner])
    )
    return record.spec.snapshot_bytes * held // max(record.spec.partitions, 1)
