"""Takes a stopped run's copies off draining nodes, when others of its copies are lost or silent.

No new layout fits such a run, and the old one still says whom a later search must wait for.
So the layout stays, and the nodes that take the copies are listed as the plan's `heirs`.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Set
from typing import NamedTuple

from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.placement.replicas import choose_keepers
from lockstep.controller.core.recovery.round import InventoryRound
from lockstep.protocol.record import LAG_STEPS_MAX, Key, Kind, RunRecord

Orders = dict[str, list[tuple[Key, str]]]
"""By source: each copy to send, and to whom."""


class Salvage(NamedTuple):
    orders: Orders
    freed: frozenset[str]  # The run does not need these nodes once the orders are carried out.


def leaving(record: RunRecord, membership: Membership) -> frozenset[str]:
    """The draining holders whose copies have two other machines to go to."""
    return frozenset(membership.up.keys() & record.plan.holders) - membership.stores().keys()


def plan(
    record: RunRecord,
    membership: Membership,
    inquiry: InventoryRound,
    lost_step: int | None,
) -> Salvage:
    """`lost_step` is one that the run can never pass, or None while it waits for silent nodes."""
    racks, sources = membership.racks(), leaving(record, membership)
    freed, orders = set(sources), defaultdict[str, list[tuple[Key, str]]](list)
    # By step and partition: who will have sent a piece by the time that the next step's are sent.
    senders = dict[tuple[int, int], Set[str]]()
    for key, holders in sorted(_by_key(record, inquiry.holdings()).items()):
        held = [name for name in holders if name in sources]
        doubled = (
            machines(membership.up[name].member for name in holders if name in membership.up) > 1
        )
        is_piece, at = key.kind is Kind.PIECE, (key.step, key.partition)
        if doubled and is_piece:
            senders[at] = sources
        if not held:
            continue
        if not doubled and key.step > record.saved and lost_step is not None:
            if key.step >= lost_step:
                continue
        elif not doubled and key.step > record.saved and is_piece:
            if inquiry.was_never_saved(key):
                continue
            if not _may_double(record, key, held[0], senders):
                freed.difference_update(held)
                continue
            senders[at] = {held[0]}
        staying = [name for name in holders if name in record.plan.holders]
        for heir in choose_keepers((*staying, *record.keepers), racks):
            if heir not in staying:
                orders[held[0]].append((key, heir))
    return Salvage(dict(orders), frozenset(freed))


def _may_double(
    record: RunRecord, key: Key, source: str, senders: Mapping[tuple[int, int], Set[str]]
) -> bool:
    """A second copy may save a step, so it keeps to the lag limit and to the order of steps."""
    before = key.step - 1
    in_order = before <= record.saved or source in senders.get((before, key.partition), ())
    return in_order and key.step <= record.published + LAG_STEPS_MAX


def _by_key(record: RunRecord, holdings: Iterable[tuple[str, Key]]) -> Mapping[Key, list[str]]:
    holders = defaultdict[Key, list[str]](list)
    for name, key in sorted(holdings):
        if not record.is_obsolete(key):
            holders[key].append(name)
    return holders
