"""Every node that has joined and has not been forgotten, kept in one ledger key.

The membership holds only the nodes that greeted this leader, so without this a failover would hide
the dead ones. No run is refused for its size while one of them is away.
"""

from collections.abc import Callable, Iterable

import msgspec
from msgspec import Struct

from lockstep.controller.core.consensus.fenced_key import Entry, LeaderContext
from lockstep.controller.core.membership.nodes import Membership
from lockstep.errors import LockstepError
from lockstep.protocol.racks import Place
from lockstep.protocol.record import Member

CENSUS_KEY = "nodes"
CENSUS_FORMAT = 2  # Format 1 had no racks.
_WRITE_EVERY_S = 1.0  # A thousand nodes that join together cost a few writes.


class Known(Struct, frozen=True, array_like=True):
    machine: str
    cores: int
    rack: str = ""


class _Stored(Struct, frozen=True):
    format: int = CENSUS_FORMAT
    revision: int = 0
    nodes: dict[str, Known] = {}


class KnownNodes:
    def __init__(
        self, context: LeaderContext, membership: Membership, stored: bytes | None
    ) -> None:
        self._stored = msgspec.msgpack.decode(stored, type=_Stored) if stored else _Stored()
        if (found := self._stored.format) > CENSUS_FORMAT:
            raise LockstepError(f"the ledger's list of nodes has format {found}: upgrade Lockstep")
        self._nodes = dict(self._stored.nodes)
        self._membership = membership
        self._entry = Entry(context, CENSUS_KEY, stored)
        self._waiting: list[Callable[[float], None]] = []
        self._write_at = 0.0
        self._tell_places()

    def nodes(self) -> dict[str, Known]:
        for name, node in self._membership.nodes.items():
            if not node.silent:
                self._nodes[name] = Known(node.member.machine, node.cores, node.hello.rack)
        return self._nodes

    def recall(self, members: Iterable[Member]) -> None:
        """A ledger that has lost a run's record may have lost its nodes, whom nobody forgot."""
        for each in members:
            self._nodes.setdefault(each.name, Known(each.machine, 0))

    def forget(self, names: Iterable[str], done: Callable[[float], None]) -> None:
        """A node that is alive, or comes back, is counted again."""
        for name in names:
            self._nodes.pop(name, None)
        self._waiting.append(done)
        self._write_at = 0.0

    def tick(self, now: float) -> None:
        self._entry.tick(now)
        if now >= self._write_at and not self._entry.busy:
            self._write_at = now + _WRITE_EVERY_S
            if self.nodes() != self._stored.nodes or self._waiting:
                self._write()

    def _tell_places(self) -> None:
        self._membership.places = {n: Place(k.machine, k.rack) for n, k in self._nodes.items()}

    def _write(self) -> None:
        self._tell_places()
        stored = _Stored(revision=self._stored.revision + 1, nodes=dict(self._nodes))
        waiting, self._waiting = self._waiting, []

        def landed(now: float) -> None:
            self._stored = stored
            for done in waiting:
                done(now)

        self._entry.write(stored, landed)
