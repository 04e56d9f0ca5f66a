"""Where a run's results, their files and kept snapshots stay for good, as a function of its record.

Each has two homes, on distinct machines. A kept piece or a written copy goes straight there,
before its step's result is stored.

A result waits on the keepers, where readers look for it, and on the holders of its
step's partition 0. So no crash takes a new result and spares its snapshot, and a recovery, which
hears from a holder of every piece, meets every result that a reader may have seen.
"""

from collections.abc import Iterator

from lockstep.protocol.record import Key, Kind, RunRecord


def spread_through(record: RunRecord) -> int:
    """The last step whose result is for its homes to hold, and no longer for the keepers."""
    homes = record.plan.homes
    if not homes.pairs:
        return -1
    # `released` stands still for as long as the run may have to publish a step again.
    return max((record.released + 1) // homes.stripe - 1, 0) * homes.stripe - 1


def due_through(record: RunRecord, kind: Kind) -> int:
    """The last step of which the homes must have their copies."""
    if kind is Kind.RESULT:
        return spread_through(record)
    return record.published if record.plan.homes.pairs else -1


def homes_of(record: RunRecord, key: Key) -> tuple[str, ...]:
    homes = record.plan.homes
    if not homes.pairs:
        return record.keepers
    if key.kind is Kind.RESULT:
        return homes.pairs[key.step // homes.stripe % len(homes.pairs)]
    index = key.partition * len(homes.pairs) // record.spec.partitions
    return homes.pairs[(index + _turn(record, key.kind, key.step)) % len(homes.pairs)]


def _turn(record: RunRecord, kind: Kind, step: int) -> int:
    """One rank may write all of a run's files, and they must not fill one pair's disks."""
    return step // record.plan.homes.stripe if kind is Kind.WRITTEN else 0


def first_holders(record: RunRecord, key: Key) -> tuple[str, ...]:
    """Where a new copy that has homes goes. On a lone machine, most homes are out of reach."""
    if key.kind is Kind.RESULT:
        return tuple(dict.fromkeys((*record.keepers, *beside_snapshot(record, key.step))))
    return record.keepers if record.degraded else homes_of(record, key)


def beside_snapshot(record: RunRecord, step: int) -> list[str]:
    """The holders that have a step's result too. Unlike the keepers, they are fixed beforehand."""
    return record.plan.layout(step).holders(0) if record.plan.layouts else []


def sources(record: RunRecord, key: Key) -> list[str]:
    """Every node that may have a copy, the likeliest first."""
    homes = record.plan.homes
    former = (*reversed(record.archives), *reversed(homes.former))
    return list(dict.fromkeys((*homes_of(record, key), *record.keepers, *former, *homes.nodes)))


def due(record: RunRecord, node: str, kind: Kind, first: int, last: int) -> Iterator[Key]:
    """The copies of a stretch of steps that have `node` for a home."""
    homes, partitions = record.plan.homes, record.spec.partitions
    mine = [index for index, pair in enumerate(homes.pairs) if node in pair]
    for step in range(max(first, record.first_result), last + 1) if mine else ():
        if kind is Kind.RESULT and step // homes.stripe % len(homes.pairs) in mine:
            yield record.key(kind, step, 0)
        elif record.may_keep(step) if kind is Kind.KEPT else _is_written(record, kind, step):
            for index in ((at - _turn(record, kind, step)) % len(homes.pairs) for at in mine):
                start, end = (-(-at * partitions // len(homes.pairs)) for at in (index, index + 1))
                yield from (record.key(kind, step, partition) for partition in range(start, end))


def _is_written(record: RunRecord, kind: Kind, step: int) -> bool:
    return kind is Kind.WRITTEN and step in record.written


def is_surplus(record: RunRecord, node: str, key: Key) -> bool:
    """Whether `node` may delete its copy, once both homes have vouched for theirs."""
    return key.step <= due_through(record, key.kind) and node not in homes_of(record, key)
