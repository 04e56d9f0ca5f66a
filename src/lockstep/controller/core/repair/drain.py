"""Takes a stopped run's copies off draining nodes, when others of its copies are lost or silent.

No new layout fits such a run, and the old one still says whom a later search must wait for.
So the layout stays, and the nodes that take the copies are listed as the plan's `heirs`.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.placement.replicas import choose_keepers
from lockstep.protocol.record import Key, RunRecord

Orders = dict[str, list[tuple[Key, str]]]
"""By source: each copy to send, and to whom."""


class Salvage(NamedTuple):
    orders: Orders
    freed: frozenset[str]  # The run does not need these nodes once the orders are carried out.


def leaving(record: RunRecord, roster: Membership) -> frozenset[str]:
    """The draining holders whose copies have two other machines to go to."""
    return frozenset(roster.up.keys() & record.plan.holders) - roster.stores().keys()


def plan(
    record: RunRecord,
    roster: Membership,
    holdings: Iterable[tuple[str, Key]],
    lost_step: int | None,
) -> Salvage:
    """`lost_step` is one that the run can never pass, or None while it waits for silent nodes."""
    stores, sources = roster.stores(), leaving(record, roster)
    freed, orders = set(sources), defaultdict[str, list[tuple[Key, str]]](list)
    for key, holders in _by_key(record, holdings).items():
        if not (held := [name for name in holders if name in sources]):
            continue
        doubled = machines(roster.up[name].member for name in holders if name in roster.up) > 1
        if not doubled and key.step > max(record.saved, (lost_step or 0) - 1):
            # A second copy would pass for proof that its step was saved.
            freed.difference_update(held if lost_step is None else ())
            continue
        staying = [name for name in holders if name in record.plan.holders]
        for heir in choose_keepers((*staying, *record.keepers), stores):
            if heir not in staying:
                orders[held[0]].append((key, heir))
    return Salvage(dict(orders), frozenset(freed))


def _by_key(record: RunRecord, holdings: Iterable[tuple[str, Key]]) -> Mapping[Key, list[str]]:
    holders = defaultdict[Key, list[str]](list)
    for name, key in sorted(holdings):
        if not record.is_obsolete(key):
            holders[key].append(name)
    return holders
