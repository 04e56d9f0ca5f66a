"""Keeps a user's runs to nodes whose cores add up to at most that user's cap.

A run borrows the idle cores of its nodes, so only whole nodes can be withheld.
"""

import bisect
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import NamedTuple

from lockstep.controller.core.membership.nodes import NodeState


class Tenant(NamedTuple):
    """One of the user's runs."""

    is_active: bool
    crew: Sequence[str]
    healed: Set[str]  # They have just come back to it, and must work soon.
    barred: Set[str]
    nodes_min: int
    memory_bytes: int  # That it cannot do without.
    unmeasured: Set[str]  # Its nodes, if only an earlier leader knew how much of them it needs.


class Allowance(NamedTuple):
    cap: int
    nodes: frozenset[str]
    cores: int
    memory_bytes: int
    nodes_max: int  # No choice of nodes within the cap has more.
    memory_max: int  # The same for its memory.
    needed_bytes: int


def allowance(
    cap: int,
    own: Sequence[Tenant],
    all_crews: Iterable[Sequence[str]],
    nodes: Mapping[str, NodeState],
) -> Allowance:
    """`own` are in the order of the queue. It chooses for the active ones, or else for the next.

    It exceeds the cap only for the memory of runs that have begun, or to give each any node at all.
    """

    def memory_of(names: Iterable[str]) -> int:
        return sum(nodes[name].hello.memory_bytes for name in names)

    def roomiest_first(names: Iterable[str]) -> list[str]:
        return sorted(names, key=lambda name: -memory_of([name]) / nodes[name].cores)

    smallest_first = sorted(nodes, key=lambda name: nodes[name].cores)
    nodes_max = max(1, len(_within(cap, smallest_first, 1, nodes)))
    memory_max = memory_of(_within(cap, roomiest_first(nodes), 1, nodes) or smallest_first[:1])
    active = [each for each in own if each.is_active]
    fitting = [e for e in own if e.nodes_min <= nodes_max and e.memory_bytes <= memory_max]
    served = active or fitting[:1]
    order = _by_preference(served, all_crews, nodes)
    nodes_min = min(nodes_max, max((each.nodes_min for each in served), default=1))
    chosen, needed = _within(cap, order, nodes_min, nodes), _needed_bytes(active, nodes)
    if not active and memory_of(chosen) < sum(each.memory_bytes for each in served):
        chosen = _within(cap, roomiest_first(order), nodes_min, nodes)
    lacking = needed - memory_of(chosen)
    for name in order:
        if lacking > 0 and name not in chosen:
            chosen, lacking = chosen | {name}, lacking - memory_of([name])
    for barred in [each.barred for each in served] or [frozenset()]:
        if chosen <= barred and (usable := [name for name in order if name not in barred]):
            chosen.add(min(usable, key=lambda name: nodes[name].cores))
    cores = sum(nodes[name].cores for name in chosen)
    return Allowance(
        cap, frozenset(chosen), cores, memory_of(chosen), nodes_max, memory_max, needed
    )


def _within(
    cap: int, order: Sequence[str], nodes_min: int, nodes: Mapping[str, NodeState]
) -> set[str]:
    """The first nodes that fit, and leave room for as many of the later ones as it still takes."""
    chosen, later = set[str](), sorted(nodes[name].cores for name in order)
    for name in order:
        del later[bisect.bisect_right(later, cores := nodes[name].cores) - 1]
        if cores + sum(later[: max(0, nodes_min - len(chosen) - 1)]) <= cap:
            chosen.add(name)
            cap -= cores
    return chosen


def _by_preference(
    served: Sequence[Tenant], all_crews: Iterable[Sequence[str]], nodes: Mapping[str, NodeState]
) -> list[str]:
    """Those that the runs can use: first the healed, then their own, and then the emptiest."""
    barred = Counter(name for each in served for name in each.barred)
    healed = {name for each in served for name in each.healed}
    held = Counter(name for each in served for name in each.crew)
    tenants = Counter(name for crew in all_crews for name in crew)
    return sorted(
        nodes, key=lambda n: (barred[n], n not in healed, -held[n], tenants[n], -nodes[n].cores)
    )


def _needed_bytes(served: Sequence[Tenant], nodes: Mapping[str, NodeState]) -> int:
    memory = {name: node.hello.memory_bytes for name, node in nodes.items()}
    least, unmeasured = min(memory.values()), {n for each in served for n in each.unmeasured}
    had = sum(memory.get(name, least) for name in unmeasured)
    return max(had, sum(each.memory_bytes for each in served))


def trimmed(
    allowed: Allowance,
    crews: Mapping[str, Sequence[str]],
    spared_first: Iterable[str],
    nodes: Mapping[str, NodeState],
) -> dict[str, Sequence[str]]:
    """A user's crews, which nodes on probation have joined, without what exceeds the cap."""
    kept = {name for crew in crews.values() for name in crew}
    excess = sum(nodes[name].cores for name in kept) - max(allowed.cap, allowed.cores)
    for name in spared_first:
        if excess <= 0:
            break
        rest = kept - {name}
        memory = sum(nodes[each].hello.memory_bytes for each in rest)
        is_needed = name in allowed.nodes and memory < allowed.needed_bytes
        if not (is_needed or any(crew and rest.isdisjoint(crew) for crew in crews.values())):
            kept, excess = rest, excess - nodes[name].cores
    return {run: [name for name in crew if name in kept] for run, crew in crews.items()}
