"""Keeps a user's runs to nodes whose cores add up to at most that user's cap.

A run borrows the idle cores of its nodes, so only whole nodes can be withheld.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import NamedTuple

from lockstep.controller.core.membership.nodes import NodeState


class Tenant(NamedTuple):
    """One of the user's runs."""

    crew: Sequence[str]
    barred: Set[str]
    memory_bytes: int  # That it cannot do without, if it has begun.


class Allowance(NamedTuple):
    cap: int
    nodes: frozenset[str]
    cores: int
    memory_bytes: int


def allowance(
    cap: int,
    own: Sequence[Tenant],
    all_crews: Iterable[Sequence[str]],
    nodes: Mapping[str, NodeState],
) -> Allowance:
    """Those that the runs have come first, and then the emptiest.

    It exceeds the cap only for the memory of runs that have begun, or to have any node at all.
    """
    held = Counter(name for each in own for name in each.crew)
    barred = Counter(name for each in own for name in each.barred)
    tenants = Counter(name for crew in all_crews for name in crew)
    order = sorted(nodes, key=lambda n: (barred[n], -held[n], tenants[n], -nodes[n].cores))
    needed, chosen, cores, memory = sum(each.memory_bytes for each in own), set[str](), 0, 0
    for name in order:
        node = nodes[name]
        if cores + node.cores <= cap or (held[name] and memory < needed):
            chosen.add(name)
            cores, memory = cores + node.cores, memory + node.hello.memory_bytes
    if not chosen:
        node = nodes[name := min(order, key=lambda each: nodes[each].cores)]
        chosen, cores, memory = {name}, node.cores, node.hello.memory_bytes
    return Allowance(cap, frozenset(chosen), cores, memory)
