"""One recovery's wait for the nodes' inventories: whom it waits for, for how long, and why."""

import dataclasses
from collections.abc import Iterable, Mapping

from msgspec import structs

from lockstep.controller.core import alone, recovery, unheard
from lockstep.controller.core.roster import Roster
from lockstep.protocol.control import Inventory
from lockstep.protocol.record import Key, Kind, Phase, RunRecord
from lockstep.words import few

INVENTORY_WAIT_S = 2.0
SECOND_OPINION_S = 15.0
"""How long a silent holder is waited for, when only a restarted one says that it has nothing."""


class Inquiry:
    def __init__(self, roster: Roster, rebuilt: bool, recalled: bool, now: float) -> None:
        """`rebuilt` says that the ledger has forgotten things since the run last got going.

        `recalled` says that the record is a node's, as it also is after a recent backup.
        """
        self.rebuilt = rebuilt
        self._may_be_behind = rebuilt or recalled
        self.hopeless = False  # Every holder has answered, and a piece is missing.
        self._roster = roster
        self._began_at = now
        self._inventories: dict[str, tuple[int, Inventory]] = {}
        self._searched: recovery.Found | recovery.Missing | None = None
        self._roster_changes = -1
        self._doubted_at: float | None = None

    def add(self, node: str, inventory: Inventory) -> None:
        self._inventories[node] = (self._roster.nodes[node].member.incarnation, inventory)
        self._searched = None

    def holdings(self) -> set[tuple[str, Key]]:
        answers = self._inventories.items()
        return {(node, copy.key) for node, (_, each) in answers for copy in each.copies}

    def conclude(self, record: RunRecord, asked: Iterable[str], now: float) -> recovery.Found | str:
        """Where the run goes on, or else why it cannot yet."""
        roster, patient = self._roster, now < self._began_at + INVENTORY_WAIT_S
        self.hopeless = False
        if patient and len(self._inventories) < len(record.plan.crew):
            return ""
        heard = {
            name: inventory
            for name, (incarnation, inventory) in self._inventories.items()
            if name in roster.up and roster.up[name].member.incarnation == incarnation
        }
        expected = [name for name in asked if name in roster.up and name not in heard]
        unknown = roster.warming_up(now) and not record.plan.member.keys() <= roster.nodes.keys()
        if unknown or (expected and patient):
            return ""
        silent = self._may_know_better(record, heard)
        if self.rebuilt and (silent := silent or self._may_have_served(record, heard)):
            return (
                f"the ledger was lost, and {few(silent)} may know a later state of the run: "
                "start them, or `lockstep drain` those that are gone for good"
            )
        if self._searched is None or self._roster_changes != roster.changes:
            self._searched, self._roster_changes = self._search(record, heard), roster.changes
        if isinstance(self._searched, recovery.Missing):
            self.hopeless = not self._searched.silent and not expected
            return describe(record, self._searched)
        if (self._searched.lost or self._searched.falls_back) and expected:
            return ""
        if (doubt := self._searched.doubt) is not None:
            self._doubted_at = self._doubted_at or now
            if now < self._doubted_at + SECOND_OPINION_S:
                return describe(record, doubt)
        return dataclasses.replace(self._searched, latest=not silent)

    def fail(self, record: RunRecord, error: str) -> RunRecord:
        """Ends a hopeless run."""
        assert isinstance(self._searched, recovery.Missing)
        record = unheard.publish(record, self._searched.results)
        return structs.replace(record, phase=Phase.FAILED, error=error)

    def _search(
        self, record: RunRecord, heard: Mapping[str, Inventory]
    ) -> recovery.Found | recovery.Missing:
        members = {name: self._roster.up[name].member for name in heard}
        search = recovery.search_beyond if self._may_be_behind else recovery.search
        outcome = search(record, heard, members)
        gap = outcome.lost if isinstance(outcome, recovery.Found) else outcome
        if gap and alone.may_undo(record, set(gap.silent) - self._roster.draining):
            earlier = recovery.search(alone.undo(record), heard, members)
            if isinstance(earlier, recovery.Found) and not earlier.lost:
                return dataclasses.replace(earlier, falls_back=True)
            if isinstance(earlier, recovery.Missing) and earlier.silent:
                return earlier
        return outcome

    def _may_know_better(self, record: RunRecord, heard: Mapping[str, Inventory]) -> list[str]:
        """Any later recovery fenced a holder of every piece. So one whole pair rules it out."""
        if not record.plan.layouts:
            return []
        for pair in record.plan.layout(record.saved).partner_of.items():
            if all(name in heard and heard[name].copies for name in pair if name):
                return []
        return sorted(record.plan.holders - heard.keys() - self._roster.draining)

    def _may_have_served(self, record: RunRecord, heard: Mapping[str, Inventory]) -> list[str]:
        """Silent keepers, if the analysis got beyond the record and no other can say how far."""
        for name in heard.keys() & record.keepers:
            archived = self._roster.up[name].report.disk.archived.get(record.id, -1)
            if archived >= 0 or heard[name].copies or heard[name].results:
                return []
        keys = (copy.key for each in heard.values() for copy in each.copies)
        if not any(key.kind is Kind.CARRY and key.step > record.published for key in keys):
            return []
        return sorted(set(record.keepers) - heard.keys() - self._roster.draining)


def describe(record: RunRecord, gap: recovery.Missing) -> str:
    member = record.plan.member
    names = gap.silent or gap.holders
    where = few([f"{n} (machine {member[n].machine})" if n in member else n for n in names])
    what = "snapshot" if gap.kind is Kind.PIECE else "carried analysis state"
    piece = f"partition {gap.partition} of step {gap.step}'s {what}"
    if gap.silent:
        return f"waiting for {where}, which may hold {piece}"
    return f"every copy of {piece} is lost: it was on {where}"
