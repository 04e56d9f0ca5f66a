"""Fences: every node of a gang gives something, and then each gets what all have given.

They go up and down a tree, so no node has more than 17 links, and 4,000 nodes need six hops.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec import structs

from lockstep.protocol.gang import Figures
from lockstep.protocol.peer import Fence

_FAN_IN = 16


class _Open(NamedTuple):
    parent: str | None
    children: Sequence[str]
    then: Callable[[Fence], None]


class Fences:
    def __init__(self, here: str, send: Callable[[str, Fence], None]) -> None:
        self._here = here
        self._send = send
        self._open: dict[str, _Open] = {}  # Those that this node has entered.
        self._parts: defaultdict[str, list[Fence]] = defaultdict(list)
        self._noticed: set[str] = set()

    @property
    def in_flight(self) -> int:
        """Its sum over all nodes is the number of parts and totals that are on their way."""
        sent = (1 - len(each.children) for k, each in self._open.items() if k not in self._parts)
        heard = (len(parts) - (key in self._open) for key, parts in self._parts.items())
        return sum(sent) - sum(heard)

    def enter(self, nodes: Sequence[str], part: Fence, then: Callable[[Fence], None]) -> None:
        self._open[part.key] = _Open(*self._family(nodes), then)
        self.receive(part)

    def spread(self, nodes: Sequence[str], notice: Fence) -> bool:
        """Passes a notice on along the tree, if its key is new here, and says whether it was."""
        if notice.key in self._noticed:
            return False
        self._noticed.add(notice.key)
        parent, children = self._family(nodes)
        for node in filter(None, (parent, *children)):
            self._send(node, notice)
        return True

    def receive(self, fence: Fence) -> None:
        if fence.is_total:
            self._release(fence)
            return
        parts, entered = self._parts[fence.key], self._open.get(fence.key)
        parts.append(fence)
        if entered is None or len(parts) <= len(entered.children):
            return
        del self._parts[fence.key]
        total = structs.replace(
            fence,
            data=b"".join(part.data for part in parts),
            figures=functools.reduce(Figures.merged, (part.figures for part in parts)),
            is_total=entered.parent is None,
        )
        if entered.parent is None:
            self._release(total)
        else:
            self._send(entered.parent, total)

    def _family(self, nodes: Sequence[str]) -> tuple[str | None, Sequence[str]]:
        """This node's parent and children."""
        at = nodes.index(self._here)
        return nodes[(at - 1) // _FAN_IN] if at else None, nodes[at * _FAN_IN + 1 :][:_FAN_IN]

    def _release(self, total: Fence) -> None:
        if entered := self._open.pop(total.key, None):
            for child in entered.children:
                self._send(child, total)
            entered.then(total)
