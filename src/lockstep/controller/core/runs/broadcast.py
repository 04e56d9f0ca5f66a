"""Sends a run's committed records to the nodes that they concern."""

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import Order
from lockstep.protocol.record import LAG_STEPS_MAX, Plan, RunRecord


class Broadcaster:
    def __init__(self, membership: Membership, epoch: int) -> None:
        # Every node that has a record of the run, with the last step of which it may hold copies.
        self.nodes: dict[str, int] = {}
        self.told: set[str] = set()  # By this leader.
        self._strays: set[str] = set()
        self._plans: dict[str, int] = {}  # By node: the serial of the plan that it was last sent.
        self._membership = membership
        self._epoch = epoch

    def add(self, node: str, record: RunRecord) -> None:
        """For a node that has a record already, and needs none until the next change."""
        self.nodes.setdefault(node, record.spec.steps)
        self._plans.pop(node, None)

    def remove(self, node: str) -> None:
        self.nodes.pop(node, None)
        self._plans.pop(node, None)

    def shut_out(self, node: str) -> None:
        """It hears nothing more of this generation."""
        self._strays.add(node)

    def welcome(self, node: str, record: RunRecord) -> None:
        self.nodes[node] = record.published + LAG_STEPS_MAX + 1
        self._plans.pop(node, None)
        self._send([node], record)

    def announce(self, old: RunRecord | None, record: RunRecord) -> None:
        if old is None or old.generation != record.generation or not record.phase.active:
            self._strays.clear()
        last_step = record.published + LAG_STEPS_MAX + 1
        self.nodes.update(dict.fromkeys(record.plan.member, last_step))
        if old is None or (old.phase, old.generation) != (record.phase, record.generation):
            self._send(list(self.nodes), record)
        else:
            # A node that has left hears on until it may delete all that it held.
            self._send([name for name, step in self.nodes.items() if step >= old.released], record)

    def _send(self, names: list[str], record: RunRecord) -> None:
        serial = record.plan.serial
        whole = Order(self._epoch, record)
        brief = Order(self._epoch, structs.replace(record, plan=Plan()), serial)
        for name in names:
            if name in self._membership.nodes and name not in self._strays:
                self._membership.tell(name, brief if self._plans.get(name) == serial else whole)
                self._plans[name] = serial
                self.told.add(name)
