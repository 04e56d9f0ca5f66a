"""Which node should hold each copy that a run goes on from, as a function of its record.

These copies are the pieces of its live steps, and the carried state of its last result.
`protocol.homes` answers the same question for results and kept snapshots.
"""

from collections.abc import Callable, Iterator

from lockstep.protocol.record import Key, Kind, Phase, RunRecord


def is_at_rest(record: RunRecord) -> bool:
    """Whether the run has something to go on from, and no attempt that looks after it."""
    busy = record.phase in (Phase.UPLOADING, Phase.RUNNING, Phase.DELETED)
    # Of two histories, one would be copied over the other.
    return bool(record.live) and not (busy or record.rivals)


def is_moving(record: RunRecord) -> bool:
    """Whether the leader may wait to hear that a holder lacks nothing."""
    return is_at_rest(record) and bool(record.plan.restores or not record.plan.layouts)


def holders(record: RunRecord, step: int) -> frozenset[str]:
    """A run from a checkpoint has no layout until it starts. Its keepers hold everything."""
    plan = record.plan
    return plan.layout(step).all_holders if plan.layouts else frozenset(record.keepers)


def all_holders(record: RunRecord) -> frozenset[str]:
    return frozenset().union(*(holders(record, step) for _, step in _needed(record)))


def holders_of(record: RunRecord, key: Key) -> list[str]:
    plan = record.plan
    return plan.layout(key.step).holders(key.partition) if plan.layouts else list(record.keepers)


def sources(record: RunRecord, key: Key) -> list[str]:
    """Every node that may have a copy, the likeliest first."""
    plan, restore = record.plan, record.plan.restore(key.kind, key.step)
    found = [restore.source(key.partition)] if restore else []
    names = (*found, *holders_of(record, key), *plan.heirs, *record.archives, *plan.member)
    return list(dict.fromkeys(names))


def count_lacking(record: RunRecord, node: str, holds: Callable[[Key], bool]) -> int:
    return sum(not holds(key) for keys in _due(record, node) for key in keys)


def lacking(record: RunRecord, node: str, holds: Callable[[Key], bool]) -> Iterator[list[Key]]:
    """What a node is to fetch, one batch before it asks for the next."""
    behind = False
    for keys in _due(record, node):
        if behind and any(key.step > record.saved for key in keys):
            return  # Steps are saved in order.
        if wanted := [key for key in keys if not holds(key)]:
            yield wanted
            behind = behind or not all(map(holds, wanted))


def _due(record: RunRecord, node: str) -> Iterator[list[Key]]:
    """The copies that a node should hold, for one kind and step at a time, oldest first."""
    for kind, step in _needed(record):
        if node in holders(record, step):
            yield [record.key(kind, step, each) for each in _partitions(record, node, step)]


def _needed(record: RunRecord) -> list[tuple[Kind, int]]:
    if not is_at_rest(record):
        return []
    # A second copy saves an adopted step, so it gets none while a search may still leave it out.
    searching = record.generation > record.attempt
    steps = [
        each.step
        for each in record.live
        if each.step <= record.saved
        or (not searching and record.plan.restore(Kind.PIECE, each.step))
    ]
    if len(steps) > 1 and steps[0] == record.published:
        del steps[0]  # It is only there to fall back on, and may have gaps.
    carried = [] if record.era(record.published) is None else [(Kind.CARRY, record.published)]
    return carried + [(Kind.PIECE, step) for step in steps]


def _partitions(record: RunRecord, node: str, step: int) -> list[int]:
    if not record.plan.layouts:
        return list(range(record.spec.partitions))
    layout = record.plan.layout(step)
    owners = (owner for owner, partner in layout.partner_of.items() if node in (owner, partner))
    return [partition for owner in owners for partition in layout.partitions_of[owner]]
