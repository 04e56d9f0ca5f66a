"""Carries a word about a step between its nodes, so that no node needs a link from every other."""

import functools
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from lockstep.protocol.layout import Layout
from lockstep.protocol.peer import PeerMessage
from lockstep.protocol.record import Plan

_FAN_IN = 32
_SENDS_MAX = 2  # A link also ends for harmless reasons, such as a shipment without room.


@dataclass(frozen=True, slots=True)
class Place:
    """One node's. The root owns partition 0, and only owners lie between an owner and the root."""

    parent: str  # Empty for the root.
    owners: tuple[str, ...]  # Its children that compute the step.
    children: tuple[str, ...]  # Also those that only hold its copies.


def place_of(here: str, plan: Plan, step: int) -> Place:
    return _place_in(here, plan.placement(step), plan.layout(step), _FAN_IN)


@functools.lru_cache(maxsize=64)
def _place_in(here: str, placement: Layout, layout: Layout, fan_in: int) -> Place:
    root = placement.nodes.index(placement.owner(0))
    owners = placement.nodes[root:] + placement.nodes[:root]
    nodes = (*owners, *sorted(layout.all_holders.difference(owners)))
    rank = nodes.index(here)
    below = slice(rank * fan_in + 1, (rank + 1) * fan_in + 1)
    return Place(nodes[(rank - 1) // fan_in] if rank else "", owners[below], nodes[below])


@dataclass(slots=True)
class _Sent:
    node: str
    word: PeerMessage
    sends: int = 1


class Words:
    """Those of one generation's steps that are not published."""

    def __init__(self, send: Callable[[str, PeerMessage], None]) -> None:
        self._send = send
        self._sent = defaultdict[int, list[_Sent]](list)
        self._heard = defaultdict[int, defaultdict[type, set[str]]](lambda: defaultdict(set))
        self._published = -1

    @property
    def in_flight(self) -> int:
        heard = (names for step in self._heard.values() for names in step.values())
        return sum(map(len, self._sent.values())) - sum(map(len, heard))

    def forget_through(self, published: int) -> None:
        self._published = published
        for by_step in (self._sent, self._heard):
            for step in [step for step in by_step if step <= published]:
                del by_step[step]

    def tell(self, node: str, step: int, word: PeerMessage) -> None:
        self._sent[step].append(_Sent(node, word))
        self._send(node, word)

    def hear(self, node: str, step: int, word: PeerMessage) -> bool:
        """False for a repeat, and for a word that has come too late to matter."""
        if step <= self._published or node in self._heard[step][type(word)]:
            return False
        self._heard[step][type(word)].add(node)
        return True

    def have_come(self, step: int, kind: type, nodes: tuple[str, ...]) -> bool:
        return self._heard[step][kind].issuperset(nodes)

    def repeat_to(self, node: str) -> bool:
        """After a link has broken. False if that has been tried already."""
        owed = [each for step in self._sent.values() for each in step if each.node == node]
        if any(each.sends >= _SENDS_MAX for each in owed):
            return False
        for each in owed:
            each.sends += 1
            self._send(node, each.word)
        return True
