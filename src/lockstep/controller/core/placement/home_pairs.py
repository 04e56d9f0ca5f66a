"""Chooses a run's homes: the pairs of nodes that hold its results and kept snapshots for good.

Each change of a pair moves data, so pairs stay while they can. Like partners, they start as
fixed couples of machines, so that few double failures lose anything.
"""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence, Set

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.placement.room import Room
from lockstep.protocol.control import Disk, Meter, Search
from lockstep.protocol.racks import Racks
from lockstep.protocol.record import LAG_STEPS_MAX, Homes, RunRecord

STRIPE_STEPS = 16

Pairs = tuple[tuple[str, str], ...]


def are_needed(record: RunRecord) -> bool:
    """A short run's results never leave its keepers."""
    published = record.published + 1 - record.first_result
    return bool(record.plan.homes.pairs or record.sends_to_homes or published >= STRIPE_STEPS)


def arrange(record: RunRecord, racks: Racks, room: Room) -> Homes:
    """Spreads them over the run's nodes, and replaces those that cannot store or share a rack."""
    old, layout = record.plan.homes, record.plan.layouts[-1]
    if racks.machines(racks.stores) < 2 or (record.degraded and not old.pairs):
        return old
    pairs = old.pairs
    # Another number of pairs moves nearly everything, so it comes only with twice the nodes.
    if len(layout.nodes) >= 2 * len(pairs) and not record.degraded:
        pairs = tuple(layout.partner_of.items())
    holders = layout.all_holders - room.shunned
    wanted = [name for name in racks.stores if name in holders]
    heirs = {name: room.heirs(name, record.id) for name in room.refusing}
    pairs = _reseat(pairs, wanted, racks, room.shunned, heirs)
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
    formers = {*record.plan.homes.former, *record.archives} & membership.draining
    is_unread = any(is_handing_over(record, membership, name) for name in formers)
    return not (is_unread or unfilled(record, membership, step))


def is_handing_over(record: RunRecord, membership: Membership, name: str) -> bool:
    """Whether a former store may have a copy that one of its homes has yet to read back.

    One that cannot keep the run's record cannot ask them, so the homes' own word must do.
    """
    disk, homes = _disk(membership, name), record.plan.homes
    if name not in membership.up or record.id in disk.without_room:
        return False
    is_behind = homes.filling is not None and disk.filled.get(record.id, (0, 0))[0] != homes.serial
    return is_behind or record.id in disk.handing_over


def with_losses(record: RunRecord, membership: Membership) -> RunRecord:
    """For a recovery: notes the stores that are gone or have restarted, and asks all homes anew."""
    plan, lost = record.plan, dict[str, int]()
    for name in (*record.keepers, *plan.homes.nodes) if record.published >= 0 else ():
        if record.restarts.get(name, 0) > record.attempt:
            lost[name] = 0
        elif name not in membership.up and name in plan.member:
            lost[name] = plan.member[name].incarnation
    if not lost:
        return record
    homes = refill(record, plan.homes) if plan.homes.pairs else plan.homes
    return structs.replace(record, plan=structs.replace(plan, lost=plan.lost | lost, homes=homes))


def restoring(record: RunRecord, membership: Membership, step: int) -> list[str]:
    """The stores that are still fetching what lost ones had up to `step`, unless those are back."""
    up = membership.up
    behind = [name for name in _behind(record, membership, step, frozenset()) if name in up]

    def is_back(name: str, incarnation: int) -> bool:
        has_disk = record.id in up[name].hello.marks and name not in behind
        return has_disk or up[name].member.incarnation == incarnation

    return [] if all(n in up and is_back(n, was) for n, was in record.plan.lost.items()) else behind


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
    return _behind(record, membership, step, None if source is None else {source})


def _behind(
    record: RunRecord, membership: Membership, step: int, sources: Set[str] | None
) -> list[str]:
    """With `sources`, it leaves out those that have searched, and heard from all of these."""
    homes, behind = record.plan.homes, []
    for name in homes.nodes if homes.filling is not None else ():  # Or else they have reported.
        disk = _disk(membership, name)
        serial, filled = disk.filled.get(record.id, (0, -1))
        lacks = serial != homes.serial or filled < step
        if lacks and not _is_exhausted(sources, record, disk.home_searches, step):
            behind.append(name)
    return list(dict.fromkeys(behind + unarchived(record, membership, step, sources)))


def unarchived(
    record: RunRecord, membership: Membership, step: int, sources: Set[str] | None
) -> list[str]:
    """The keepers that lack a result up to `step`, unless `sources` have shown to have none."""
    disks = {name: _disk(membership, name) for name in record.keepers}
    return [
        name
        for name, disk in disks.items()
        if disk.archived.get(record.id, -2) < step  # Only a keeper that is in place reports one.
        and not _is_exhausted(sources, record, disk.keeper_searches, step)
    ]


def archived(record: RunRecord, membership: Membership) -> int:
    """The last step up to which both keepers have every result that is theirs to keep."""
    nodes = [membership.up.get(name) for name in record.keepers]
    return min((n.report.disk.archived.get(record.id, -1) if n else -1 for n in nodes), default=-1)


def _disk(membership: Membership, name: str) -> Disk:
    return membership.up[name].report.disk if name in membership.up else Disk()


def _is_exhausted(
    sources: Set[str] | None, record: RunRecord, searches: Mapping[str, Search], step: int
) -> bool:
    if sources is None or (search := searches.get(record.id)) is None:
        return False
    current = search.serial == record.plan.homes.serial and search.through >= step
    return current and sources.isdisjoint(search.unanswered)


def _reseat(
    pairs: Pairs,
    wanted: list[str],
    racks: Racks,
    shunned: Set[str] = frozenset(),
    roomier: Mapping[str, Sequence[str]] = {},
) -> Pairs:
    """A seat changes hands if its node cannot serve, or has two more than its heir would.

    `roomier` has the heirs of the nodes that have no room for their copies.
    """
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
    for pair, side in itertools.product(seats, (1, 0)):
        fit = (name for name in roomier.get(pair[side], ()) if racks.may_pair(pair[1 - side], name))
        seat(pair, side, next(fit, pair[side]))
    # Mates come first, so a node that returns mends its own couple.
    for pair, side in itertools.product(seats, (1, 0)):
        heir = racks.partner(pair[1 - side])
        if burden[heir] + 2 <= burden[pair[side]] and heir not in shunned:
            seat(pair, side, heir)
    # Another heir splits a couple, which is worth it only if it has no seat, or three fewer.
    least = min((burden[name] for name in wanted), default=0)
    for pair, side in itertools.product(seats, (1, 0)):
        if burden[pair[side]] >= (least + 3 if least else 2):
            heirs = (name for name in wanted if burden[name] == least)
            apart = (name for name in heirs if racks.are_apart(name, pair[1 - side]))
            seat(pair, side, next(apart, pair[side]))
    return tuple((one, other) for one, other in seats)
