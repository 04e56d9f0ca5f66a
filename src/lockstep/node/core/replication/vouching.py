"""Holds a result back until every node that had a part in it has found its program's files
good, and has got its written copies to their homes.

A recovery may publish a stored result with nothing else to go by. The nodes' word travels up a
tree to the owner of partition 0, so that no node needs a link from every other.
"""

import functools
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from lockstep.node.core.replication.copies import Copies
from lockstep.node.core.replication.file_checks import FileChecks
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.peer import PeerMessage, Vouch
from lockstep.protocol.record import Kind, Member

_FAN_IN = 32
_SENDS_MAX = 2  # A link also ends for harmless reasons, such as a shipment without room.


@dataclass(slots=True)
class _Step:
    result: Blob | None = None
    is_checked: bool = False  # On this node.
    heard: set[str] = field(default_factory=set)
    parent: str = ""  # Once it has been told.
    sends: int = 0


class Vouching:
    """For one generation."""

    def __init__(
        self,
        here: str,
        copies: Copies,
        checks: FileChecks,
        send: Callable[[str, PeerMessage], None],
    ) -> None:
        self._here = here
        self._copies = copies
        self._checks = checks
        self._send = send
        self._steps = defaultdict[int, _Step](_Step)

    @property
    def in_flight(self) -> int:
        return sum(bool(each.parent) - len(each.heard) for each in self._steps.values())

    def forget_through(self, published: int) -> None:
        for step in [step for step in self._steps if step <= published]:
            del self._steps[step]

    def analysed(self, step: int, result: Blob | None, is_last: bool) -> None:
        """One partition has ended, and may be the last of this node's."""
        if result is not None:
            self._steps[step].result = result
        if is_last:
            checked = functools.partial(self._checked, step)
            written = functools.partial(self._copies.when_written, step, checked)
            self._checks.after_step(Side.ANALYSIS, step, written)

    def on_vouch(self, node: str, step: int) -> None:
        if step > self._copies.record.published and node not in self._steps[step].heard:
            self._steps[step].heard.add(node)
            self._pass_on(step)

    def repeat_to(self, peer: Member) -> bool:
        """After a link has broken. False if that has been tried already."""
        owed = {step: each for step, each in self._steps.items() if each.parent == peer.name}
        if any(each.sends >= _SENDS_MAX for each in owed.values()):
            return False
        for step in owed:
            self._tell_parent(step)
        return True

    def _checked(self, step: int) -> None:
        self._steps[step].is_checked = True
        self._pass_on(step)

    def _pass_on(self, step: int) -> None:
        record, state = self._copies.record, self._steps[step]
        if not state.is_checked:
            return
        layout = record.plan.placement(step)
        root = layout.nodes.index(layout.owner(0))
        nodes = layout.nodes[root:] + layout.nodes[:root]
        rank = nodes.index(self._here)
        if not state.heard.issuperset(nodes[rank * _FAN_IN + 1 : (rank + 1) * _FAN_IN + 1]):
            return
        if rank:
            state.parent = nodes[(rank - 1) // _FAN_IN]
            self._tell_parent(step)
        elif state.result is not None:
            blobs, state.result = {"result": state.result}, None
            self._copies.store(record.key(Kind.RESULT, step, 0), blobs, is_checked=True)

    def _tell_parent(self, step: int) -> None:
        record, state = self._copies.record, self._steps[step]
        state.sends += 1
        self._send(state.parent, Vouch(record.id, record.generation, [], step))
