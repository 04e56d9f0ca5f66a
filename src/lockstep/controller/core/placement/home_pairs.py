"""Chooses a run's homes: the pairs of nodes that hold its results and kept snapshots for good.

Each change of a pair moves data, so pairs stay while they can. Like partners, they start as
fixed couples of machines, so that few double failures lose anything.
"""

import itertools
from collections import Counter
from collections.abc import Mapping

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import Disk, Meter, Search
from lockstep.protocol.racks import Racks
from lockstep.protocol.record import LAG_STEPS_MAX, Homes, RunRecord

STRIPE_STEPS = 16

Pairs = tuple[tuple[str, str], ...]


def are_needed(record: RunRecord) -> bool:
    """A short run's results never leave its keepers."""
    published = record.published + 1 - record.first_result
    return bool(record.plan.homes.pairs or record.sends_to_homes or published >= STRIPE_STEPS)


def arrange(record: RunRecord, racks: Racks) -> Homes:
    """Spreads them over the run's nodes, and replaces those that cannot store or share a rack."""
    old, layout = record.plan.homes, record.plan.layouts[-1]
    if racks.machines(racks.stores) < 2 or (record.degraded and not old.pairs):
        return old
    pairs = old.pairs
    # Another number of pairs moves nearly everything, so it comes only with twice the nodes.
    if len(layout.nodes) >= 2 * len(pairs) and not record.degraded:
        pairs = tuple(layout.partner_of.items())
    pairs = _reseat(pairs, [name for name in racks.stores if name in layout.all_holders], racks)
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

    A kept piece waits until its step is saved, and the rest until its sender has simulated it.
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


def _reseat(pairs: Pairs, wanted: list[str], racks: Racks) -> Pairs:
    """A seat changes hands if its node cannot serve, or has two more than its heir would."""
    seats = [list(pair) for pair in pairs]
    burden = Counter(name for pair in pairs for name in pair)

    def seat(pair: list[str], side: int, heir: str) -> None:
        burden[pair[side]] -= 1
        burden[heir] += 1
        pair[side] = heir

    for pair in seats:
        if racks.may_pair(*pair) or racks.may_pair(*pair[::-1]):
            continue
        if not any(name in racks.stores for name in pair):
            seat(pair, 0, min(wanted or racks.stores, key=burden.__getitem__))
        side = int(pair[0] in racks.stores)
        seat(pair, side, racks.partner(pair[1 - side]))
    # Mates come first, so a node that returns mends its own couple.
    for pair, side in itertools.product(seats, (1, 0)):
        if burden[heir := racks.partner(pair[1 - side])] + 2 <= burden[pair[side]]:
            seat(pair, side, heir)
    # Another heir splits a couple, which is worth it only if it has no seat, or three fewer.
    least = min((burden[name] for name in wanted), default=0)
    for pair, side in itertools.product(seats, (1, 0)):
        if burden[pair[side]] >= (least + 3 if least else 2):
            heirs = (name for name in wanted if burden[name] == least)
            apart = (name for name in heirs if racks.are_apart(name, pair[1 - side]))
            seat(pair, side, next(apart, pair[side]))
    return tuple((one, other) for one, other in seats)
