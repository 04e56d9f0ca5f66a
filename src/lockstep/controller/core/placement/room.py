"""Finds the nodes that have no room for a run's copies, while another has more."""

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.racks import Racks

_PATIENCE_S = 5.0  # A write may only be waiting until older copies are deleted.


class Room:
    """For one run. Copies move only to more room than they had, so they never move in circles."""

    def __init__(self, membership: Membership) -> None:
        self.shunned: frozenset[str] = frozenset()  # They get no further copies to even things out.
        self.refusing: frozenset[str] = frozenset()  # Those of them that still wait for room.
        self._membership = membership
        self._since: dict[str, float] = {}
        self._racks: tuple[object, Racks] | None = None

    def look(self, run: str) -> bool:
        """Returns whether a further node is shunned."""
        up, now = self._membership.up, self._membership.ticked_at
        names = (n for n in self._membership.without_room if n in up)
        names = (n for n in names if run in up[n].report.disk.without_room)
        self._since = {name: self._since.get(name, now) for name in names}
        late = (name for name, since in self._since.items() if now - since >= _PATIENCE_S)
        self.refusing = frozenset(name for name in late if self.heirs(name, run))
        before, self.shunned = self.shunned, self.shunned | self.refusing
        return self.shunned != before

    def heirs(self, name: str, run: str) -> list[str]:
        """The stores with more room than a node has for the run in all, the roomiest first."""
        disks = {n: self._membership.up[n].report.disk for n in self._membership.stores()}
        own = self._membership.up[name].report.disk
        least = own.free_bytes + own.without_room.get(run, 0)
        fit = (n for n, disk in disks.items() if disk.free_bytes > least and n not in self._since)
        return sorted(fit, key=lambda n: -disks[n].free_bytes)

    def racks(self) -> Racks:
        """Without the shunned nodes, if two machines are left."""
        membership, racks = self._membership, self._membership.racks()
        if not self.shunned:
            return racks
        if self._racks is None or self._racks[0] != (racks, self.shunned):
            others = [name for name in racks.stores if name not in self.shunned]
            rest = membership.racks_of(others) if racks.machines(others) > 1 else racks
            self._racks = (racks, self.shunned), rest
        return self._racks[1]
