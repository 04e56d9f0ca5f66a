"""One recovery's wait for the nodes' inventories: whom it waits for, and why."""

import dataclasses
from collections.abc import Iterable, Mapping

from msgspec import structs

from lockstep.controller.core import alone, freshness, recovery, unheard
from lockstep.controller.core.freshness import Freshness
from lockstep.controller.core.inventories import Inventories
from lockstep.controller.core.recovery import Found, Missing
from lockstep.controller.core.roster import Roster, machines
from lockstep.protocol.control import Inventory
from lockstep.protocol.record import Key, Kind, Phase, RunRecord, Term
from lockstep.words import few

INVENTORY_WAIT_S = 2.0
"""After this, a node that is up and has not answered is treated like a silent one."""

_REMEDY = "start them, or `lockstep drain` those that are gone for good"


class Inquiry:
    def __init__(self, roster: Roster, term: Term, now: float) -> None:
        self.hopeless = False  # Every holder has answered or was given up, and a piece is missing.
        self._roster = roster
        self._term = term
        self._began_at = now
        self._inventories: dict[str, tuple[int, Inventory]] = {}
        self._searched: Found | Missing | str | None = None
        self._searched_for = (-1, Freshness.STALE)  # With the roster's changes.

    def add(self, node: str, inventory: Inventory) -> None:
        self._inventories[node] = (self._roster.nodes[node].member.incarnation, inventory)
        self._searched = None

    @property
    def answered(self) -> frozenset[str]:
        return frozenset(self._inventories)

    def holdings(self) -> set[tuple[str, Key]]:
        answers = self._inventories.items()
        return {(node, copy.key) for node, (_, each) in answers for copy in each.copies}

    def conclude(self, record: RunRecord, asked: Iterable[str], now: float) -> Found | str:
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
        state = (roster.changes, fresh := freshness.of(record, self._term))
        if self._searched is None or self._searched_for != state:
            self._searched, self._searched_for = self._judge(record, heard, fresh), state
        outcome = self._searched
        if isinstance(outcome, Missing):
            self.hopeless = not outcome.silent and not expected
            return describe(record, outcome)
        if isinstance(outcome, Found) and (outcome.lost or outcome.falls_back) and expected:
            return ""
        return outcome

    def fail(self, record: RunRecord, error: str) -> RunRecord:
        """Ends a hopeless run, unless its stored results are all that it had yet to publish."""
        assert isinstance(self._searched, Missing)
        record = unheard.publish(record, self._searched.results)
        if record.published == record.spec.steps - 1:
            return structs.replace(record, phase=Phase.FINISHED, error="")
        return structs.replace(record, phase=Phase.FAILED, error=error)

    def _judge(
        self, record: RunRecord, heard: Mapping[str, Inventory], fresh: Freshness
    ) -> Found | Missing | str:
        up = {name: node.member for name, node in self._roster.up.items()}
        held = Inventories(record, heard, {n: up[n] for n in heard}, self._roster.given_up)
        silent = freshness.may_know_more(record, held, fresh)
        ordinary = freshness.is_one_loss(record, held, fresh, machines(up.values()))
        awaited = [] if ordinary else silent
        if fresh is Freshness.STALE:
            awaited = awaited or self._may_have_served(record, held)
        if awaited:
            cause = "the ledger was lost, and " if fresh is Freshness.STALE else ""
            return f"{cause}{few(awaited)} may know a later state of the run: {_REMEDY}"
        outcome = _search(record, held, fresh)
        if isinstance(outcome, Missing):
            return outcome
        return dataclasses.replace(outcome, epoch=self._term.epoch, latest=not silent)

    def _may_have_served(self, record: RunRecord, held: Inventories) -> list[str]:
        """Silent keepers, if the analysis got beyond the record and no other can say how far."""
        for name in held.answers.keys() & record.keepers:
            archived = self._roster.up[name].report.disk.archived.get(record.id, -1)
            if archived >= 0 or held.answers[name].copies or held.answers[name].results:
                return []
        if not any(key.kind is Kind.CARRY and key.step > record.published for key in held.holding):
            return []
        return sorted(held.silent(record.keepers))


def _search(record: RunRecord, held: Inventories, fresh: Freshness) -> Found | Missing:
    outcome = recovery.search(record, held, fresh is Freshness.STALE)
    gap = outcome.lost if isinstance(outcome, Found) else outcome
    if gap and alone.may_undo(record, gap.silent):
        earlier = recovery.search_again(record, held)
        if isinstance(earlier, Found) and not earlier.lost:
            return dataclasses.replace(earlier, falls_back=True)
        if isinstance(earlier, Missing) and earlier.silent:
            return earlier
    if gap and not gap.silent and (keepers := tuple(held.silent(record.keepers))):
        # The result may be stored there, and would stand in for what is lost.
        return Missing(Kind.RESULT, max(gap.step, record.published + 1), 0, keepers, keepers)
    return outcome


def describe(record: RunRecord, gap: Missing) -> str:
    member = record.plan.member
    names = gap.silent or gap.holders
    where = few([f"{n} (machine {member[n].machine})" if n in member else n for n in names])
    what = "snapshot" if gap.kind is Kind.PIECE else "carried analysis state"
    piece = f"partition {gap.partition} of step {gap.step}'s {what}"
    if gap.kind is Kind.RESULT:
        piece = f"the result of step {gap.step}"
    if gap.silent:
        return f"waiting for {where}, which may hold {piece}: {_REMEDY}"
    return f"every copy of {piece} is lost: it was on {where}"
