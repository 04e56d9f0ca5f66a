"""One generation of a run as its leader sees it, and the faults that end it."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from lockstep.controller.core.commit import Steps
from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.recovery.round import InventoryRound
from lockstep.controller.core.runs.failures import Failures
from lockstep.controller.core.runs.readiness import Readiness
from lockstep.protocol.control import Broken
from lockstep.protocol.record import Mark, RunRecord


@dataclass
class Generation:
    """What the leader knows of one generation, and forgets with it."""

    inquiry: InventoryRound
    readiness: Readiness
    steps: Steps = field(default_factory=Steps)
    failures: Failures = field(default_factory=Failures)
    inherited: Mark | None = None  # How the ledger had it, if another leader began it.
    trouble: str = ""  # Why it must end.
    own_trouble: bool = False  # No fault of a node or a link explains it.
    failed_on: set[str] = field(default_factory=set)  # They work only for a later one.
    needs_bytes: int = 0  # What a node has refused it.
    ends_before: int | None = None  # The step in which the program said that it had ended.
    followed: Sequence[str] | None = None  # The crew that the plan has caught up with.

    def leave(self, trouble: str) -> None:
        """If there is any, the run goes on from its last saved step without a sick node."""
        self.trouble = self.trouble or trouble

    def on_broken(
        self, node: str, message: Broken, record: RunRecord, membership: Membership, now: float
    ) -> None:
        peer = message.peer
        if message.cause:
            if not self.trouble:
                self.trouble = f"{node} {message.cause}"
                self.own_trouble = not message.is_outside
        elif not peer:
            self.leave(f"{node} has a bad copy or a failing disk")
            membership.blame_disk(node, now)
        elif not self.trouble:  # One dead node has many accusers.
            self.trouble = f"{node} lost its link to {peer}"
            member = record.plan.member.get(peer)
            if member is not None and not membership.is_lost(member, now):
                membership.blame_link(node, peer, now)


def loss(record: RunRecord, crew: Sequence[str], membership: Membership, now: float) -> str:
    """Why a running run cannot go on with the nodes that it has, if so."""
    for name in sorted(record.plan.holders.union(record.writes_to)):
        if membership.is_lost(record.plan.member[name], now):
            return f"{name} is gone or has restarted"
    holders = frozenset[str]().union(*(layout.all_holders for layout in record.plan.layouts))
    for name, case in membership.aside.items():
        if case.is_grave and (name in holders or name in record.writes_to):
            return f"{name} is set aside"
    # Partitions leave a draining node between steps, and a full disk lets no step end.
    for name in membership.draining_while_full():
        if name in holders and name not in crew:
            return f"{name} is draining, and its disk is full"
    if record.degraded and machines(membership.stores().values()) > 1:
        return "a second machine is there"
    return ""
