"""Chooses a run's homes: the pairs of nodes that hold its results and kept snapshots for good.

Each change of a pair moves data, so pairs stay while they can. Like partners, they start as
fixed couples of machines, so that few double failures lose anything.
"""

from collections import Counter
from collections.abc import Mapping

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.protocol.control import Disk, Meter, Search
from lockstep.protocol.record import LAG_STEPS_MAX, Homes, Member, RunRecord

STRIPE_STEPS = 16

Pairs = tuple[tuple[str, str], ...]


def are_needed(record: RunRecord) -> bool:
    """A short run's results never leave its keepers."""
    published = record.published + 1 - record.first_result
    return bool(record.plan.homes.pairs or record.spec.keep_every or published >= STRIPE_STEPS)


def arrange(record: RunRecord, stores: Mapping[str, Member]) -> Homes:
    """Spreads them over the run's nodes, and replaces those that are not among `stores`."""
    old, layout = record.plan.homes, record.plan.layouts[-1]
    if machines(stores.values()) < 2 or (record.degraded and not old.pairs):
        return old
    pairs = old.pairs
    # Another number of pairs moves nearly everything, so it comes only with twice the nodes.
    if len(layout.nodes) >= 2 * len(pairs) and not record.degraded:
        pairs = tuple(layout.partner_of.items())
    pairs = _reseat(pairs, [name for name in stores if name in layout.all_holders], stores)
    if pairs == old.pairs:
        return old
    seated = {name for pair in pairs for name in pair}
    former = dict.fromkeys(name for name in (*old.former, *old.nodes) if name not in seated)
    stripe = old.stripe if old.pairs else STRIPE_STEPS
    return refill(record, Homes(pairs=pairs, stripe=stripe, former=tuple(former)))


def refill(record: RunRecord, homes: Homes) -> Homes:
    """Until the homes have reported, other nodes may hold the only copies of some step."""
    filling = record.published + LAG_STEPS_MAX + 1
    return structs.replace(homes, serial=record.revision + 1, filling=filling)


def are_filled(record: RunRecord, membership: Membership) -> bool:
    """Whether the homes and the keepers have reported all that came before their last change."""
    filling = record.plan.homes.filling
    assert filling is not None
    step = filling if record.phase.active else min(filling, record.published)
    return not unfilled(record, membership, step)


def last_sent(record: RunRecord, meters: Mapping[str, Meter]) -> int:
    """The last step of which a former keeper or home can have been sent anything.

    A kept piece waits until its step is saved, and a result until its sender has simulated it.
    """
    homes = record.plan.homes
    assert homes.filling is not None
    if not record.phase.active:
        return min(homes.filling, record.published)
    informed = (meters.get(name) for name in record.plan.owners)
    steps = (m.simulated if m and m.revision >= homes.serial else homes.filling for m in informed)
    return min(homes.filling, max([record.saved, *steps]))


def unfilled(
    record: RunRecord, membership: Membership, step: int, source: str | None = None
) -> list[str]:
    """The homes and keepers that lack a copy up to `step`; with a `source`, one it may have."""
    homes, behind = record.plan.homes, []
    for name in homes.nodes:
        disk = _disk(membership, name)
        serial, filled = disk.filled.get(record.id, (0, -1))
        lacks = serial != homes.serial or filled < step
        if lacks and not _is_exhausted(source, record, disk.home_searches, step):
            behind.append(name)
    return list(dict.fromkeys(behind + unarchived(record, membership, step, source)))


def unarchived(
    record: RunRecord, membership: Membership, step: int, source: str | None
) -> list[str]:
    """The keepers that lack a result up to `step`, unless `source` has shown that it has none."""
    disks = {name: _disk(membership, name) for name in record.keepers}
    return [
        name
        for name, disk in disks.items()
        if disk.archived.get(record.id, -2) < step  # Only a keeper that is in place reports one.
        and not _is_exhausted(source, record, disk.keeper_searches, step)
    ]


def archived(record: RunRecord, membership: Membership) -> int:
    """The last step up to which both keepers have every result that is theirs to keep."""
    nodes = [membership.up.get(name) for name in record.keepers]
    return min((n.report.disk.archived.get(record.id, -1) if n else -1 for n in nodes), default=-1)


def keeping(record: RunRecord) -> tuple[tuple[int, int], ...]:
    """For a new attempt: `keep_every` holds from its first unpublished step on."""
    first, every = record.published + 1, record.spec.keep_every
    if every == (record.keeping[-1][1] if record.keeping else 0):
        return record.keeping
    return (*(each for each in record.keeping if each[0] < first), (first, every))


def _disk(membership: Membership, name: str) -> Disk:
    return membership.up[name].report.disk if name in membership.up else Disk()


def _is_exhausted(
    source: str | None, record: RunRecord, searches: Mapping[str, Search], step: int
) -> bool:
    if source is None or (search := searches.get(record.id)) is None:
        return False
    current = search.serial == record.plan.homes.serial and search.through >= step
    return current and source not in search.failed


def _reseat(pairs: Pairs, wanted: list[str], stores: Mapping[str, Member]) -> Pairs:
    """A seat changes hands if its node cannot serve, or has two more than one of `wanted`."""
    seats = [list(pair) for pair in pairs]
    burden = Counter(name for pair in pairs for name in pair)
    least = min((burden[name] for name in wanted), default=len(seats))
    for pair in seats:
        for side, name in enumerate(pair):
            mate = stores[pair[1 - side]].machine if pair[1 - side] in stores else None
            serves = name in stores and stores[name].machine != mate
            if serves and burden[name] < least + 2:
                continue
            heirs = [each for each in wanted if stores[each].machine != mate]
            heirs = heirs or [each for each in stores if stores[each].machine != mate]
            heir = min(heirs, key=burden.__getitem__)
            if not serves or (heir in wanted and burden[heir] + 2 <= burden[name]):
                pair[side] = heir
                burden.update({name: -1, heir: 1})
    return tuple((one, other) for one, other in seats)
