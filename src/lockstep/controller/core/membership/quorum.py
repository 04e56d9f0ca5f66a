"""Which nodes vote on the register of orders, and how many of them are enough.

More than half must have been heard before an order gets its version, and at least half must have
stored it before it is confirmed. So whoever reads meets a voter that has each confirmed order.
"""

from collections.abc import Iterable, Mapping, Set

from lockstep.controller.core.membership.nodes import Membership

VOTERS_MAX = 31
"""Every node is sent their names, so a large cluster has only a sample."""

_VOTERS_WANTED = 3  # Of two, a new leader needs both.

Sets = Iterable[tuple[str, ...]]


def unheard(sets: Sets, remembering: Set[str], answered: Set[str]) -> list[str]:
    """The voters that a read waits for. One that has `answered` may have lost its disk."""
    short = (each for each in sets if 2 * len(remembering & {*each}) <= len(each))
    return sorted({name for each in short for name in each} - answered)


def unstored(sets: Sets, stored: Set[str], gone: Set[str]) -> list[str]:
    """The voters that a write waits for. No read counts those that are `gone`."""
    awaited = set[str]()
    for each in sets:
        missing = {*each} - stored - gone
        if 2 * len(missing) > len(each) or stored.isdisjoint(each):
            awaited |= missing
    return sorted(awaited)


def choose(
    membership: Membership, machine_of: Mapping[str, str], old: tuple[str, ...]
) -> tuple[str, ...]:
    """Voters follow the nodes in service, so that losses over time do not add up to a majority."""
    serving = [name for name in membership.up if name not in membership.draining]
    if len(chosen := spread(serving, machine_of)) >= _VOTERS_WANTED:
        return chosen
    away = [name for name in old if name in machine_of and name not in membership.draining]
    return spread([*serving, *membership.up, *away], machine_of)[:_VOTERS_WANTED]


def spread(names: Iterable[str], machine_of: Mapping[str, str]) -> tuple[str, ...]:
    """One node of each machine, or of machines at even distances, since neighbours die together."""
    first: dict[str, str] = {}
    for name in names:
        first.setdefault(machine_of[name], name)
    nodes, count = [*first.values()], min(len(first), VOTERS_MAX)
    return tuple(nodes[index * len(nodes) // count] for index in range(count))
