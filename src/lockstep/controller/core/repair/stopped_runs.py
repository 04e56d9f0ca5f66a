"""Gives a stopped or queued run new holders, so that it stays on two machines and can resume.

It is a recovery that runs nothing: raise the generation, take inventories, commit the new
holders, wait until they have fetched their copies, and only then forget the old holders. It
also finds the steps that reached two machines just as the run was cancelled or failed.
Whether that is due follows from the record and the disks' reports, so any leader can tell.
"""

from collections.abc import Iterable

from msgspec import structs

from lockstep.controller.core.commit import with_saved
from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.placement.home_pairs import archived
from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.recovery.round import InventoryRound, describe
from lockstep.controller.core.repair import drain, retention, shortage
from lockstep.protocol.control import Duplicate, Duplicated
from lockstep.protocol.record import Phase, RunRecord

GRACE_S = 5.0
"""How long a node may be away before a stopped run's copies are made elsewhere."""

COPYING = "its snapshots are being copied to other nodes"


class Repairer:
    """For one spell in which a run is stopped, queued, or waits for silent nodes."""

    def __init__(self, membership: Membership, planner: Planner, epoch: int) -> None:
        self.waiting = ""  # Why the search cannot end, if it waits for more than answers.
        self._membership = membership
        self._planner = planner
        self._epoch = epoch
        self._round: tuple[int, int] | None = None  # Its generation, and the membership's changes.
        self._copying: set[str] = set()  # The draining nodes that are sending their copies.
        self._freed: frozenset[str] | None = None  # Set once they have been told to.
        self._retry_at = 0.0
        self._hopeless = False
        self._well_placed: tuple[int, int] | None = None  # For this membership and plan.
        self._tended: object = None  # What the homes were last found right for.

    def need(self, record: RunRecord, holder: str) -> str:
        """Why a draining holder cannot go yet. After a salvage it can, though it stays listed."""
        current = self._round is not None and self._round[1] == self._membership.changes
        if not current or self._freed is None or self._copying:
            return COPYING
        if holder not in self._freed:
            return self.waiting or COPYING
        return "" if holder in record.plan.vacated else COPYING  # Or a later leader would wait.

    def need_vote(self) -> str:
        """Why a draining arbiter cannot go yet, while the run has no layout."""
        return "" if self._hopeless else self.waiting or "no other node votes in its place yet"

    def tend(self, record: RunRecord, now: float) -> RunRecord:
        """Replaces a keeper or a home that is draining, or has been away for long."""
        membership, planner = self._membership, self._planner
        if planner.room.look(record.id):  # It may be a holder, which a new search replaces.
            self._well_placed = None
            if not planner.room.refusing.isdisjoint(record.plan.holders):
                self.interrupt()
        record = self._tend_keepers(record, now)
        homes = record.plan.homes
        state = (membership.changes, record.plan.serial, planner.room.refusing)
        if membership.warming_up(now) or self._tended == state:
            return record
        waits = self._may_return(homes.nodes, now)
        stays = waits or not homes.pairs
        tended = record if stays else planner.end_filling(planner.with_homes(record))
        tended = planner.amend(tended)  # Vaults find each other by the addresses in the record.
        if tended is record and not waits and homes.filling is None:
            self._tended = state
        return tended

    def is_due(self, record: RunRecord, now: float) -> bool:
        """Whether to raise the generation, and `begin`."""
        membership = self._membership
        if membership.warming_up(now) or now < self._retry_at:
            return False
        if self._round is not None:
            return self._round[1] != membership.changes
        stores = membership.stores()
        doubtful = [
            name
            for name in _voters(record)
            if name not in stores or record.restarts.get(name, 0) > record.attempt
        ]
        if self._may_return(doubtful, now):
            return False
        if not record.plan.layouts:
            # Its keepers hold all that it has. Only a layout can replace the voters, though.
            return not stores.keys() >= _voters(record) and machines(stores.values()) > 1
        interrupted = record.plan.restores or record.generation > record.attempt
        in_vain = any(shortage.failed_searches(record, membership))
        needed = doubtful or interrupted or in_vain or self._is_misplaced(record)
        returned = any(membership.up.keys() >= {*each.nodes} for each in record.remnants)
        needed = needed or record.may_have_shown_more or returned
        return not record.settled or (bool(needed) and machines(stores.values()) > 1)

    def begin(self, record: RunRecord, now: float) -> RunRecord:
        self._round, self._copying = (record.generation, self._membership.changes), set()
        self._freed, self._retry_at = None, now + GRACE_S
        return record

    def advance(
        self, record: RunRecord, inquiry: InventoryRound, asked: Iterable[str], now: float
    ) -> RunRecord:
        """Where a copy is out of reach, the round stays open until the membership changes."""
        if self._round is None or self._round[0] != record.generation:
            return record
        is_current = self._round[1] == self._membership.changes
        if record.attempt != record.generation:
            found = inquiry.conclude(record, asked, now)
            # A search that finds everything stands, or nodes that come and go would put it off.
            if not is_current and (isinstance(found, str) or found.lost or self._freed is not None):
                return record
            self._hopeless = inquiry.hopeless
            if isinstance(found, str):
                self.waiting = found
                lost_step = record.published + 1 if inquiry.hopeless else None
                return self._salvage(record, inquiry, lost_step) if found else record
            self.waiting = describe(record, found.lost) if found.lost else ""
            if found.lost:
                return self._salvage(record, inquiry, found.lost.step)
            if self._freed is not None:  # A late answer. A node takes one order in a generation.
                self.interrupt()
                return record
            if record.settled and machines(self._membership.stores().values()) < 2:
                return record
            if copying := inquiry.copy_first(record, self._planner.amend):
                if inquiry.second_copies.has_failed:
                    self.interrupt()
                return copying
            ended, old = record.published >= record.last_step, record.plan
            record = self._planner.rehouse(inquiry.with_holders(record), found.restores)
            record = found.applied(record, old)
            # It computes the lost results again, and then ends as it did before.
            undone = ended and record.published < record.last_step
            return structs.replace(record, phase=Phase.QUEUED) if undone else record
        if record.degraded or not is_current:  # So the old holders are not forgotten.
            return record
        if shortage.unrestored(record, self._membership):
            self._unblock(record, now)
            return record
        if retention.needs_fallback(record, self._membership):
            return record
        self._round = None
        record = structs.replace(with_saved(record, record.reach), fallback=None)
        return self._planner.amend(record, restores=())

    def drain_meanwhile(
        self, record: RunRecord, inquiry: InventoryRound, why: str, now: float
    ) -> RunRecord:
        """For a recovery that waits: takes the run's copies off the nodes that are drained."""
        self.waiting, queued = why, as_if_queued(record)
        if self._freed is None:
            self._round = (record.generation, self._membership.changes)
        if (moved := self.tend(queued, now)) is queued:
            moved = self._salvage(queued, inquiry, None)
        return record if moved is queued else structs.replace(moved, phase=record.phase)

    def outdates(self, inquiry: InventoryRound) -> bool:
        """Whether that recovery must ask anew, since copies have moved and there is news."""
        is_current = self._round is not None and self._round[1] == self._membership.changes
        return self._freed is not None and not (is_current and inquiry.awaited)

    def interrupt(self) -> None:
        if self._round is not None:
            self._round = (self._round[0], -1)

    def on_duplicated(self, node: str, message: Duplicated, now: float) -> None:
        if self._round is not None and self._copying and message.generation == self._round[0]:
            self._copying.discard(node)
            if message.unreachable:  # Or the next round would try the same link again.
                self._membership.blame_link(node, message.unreachable, now)
            if not message.complete:  # The record still has the draining node.
                self._round = None

    def _is_misplaced(self, record: RunRecord) -> bool:
        """Every stopped run is asked each second, so the answer is kept."""
        state = (self._membership.changes, record.plan.serial)
        if self._well_placed != state and not self._planner.must_replace_holders(record):
            self._well_placed = state
        return self._well_placed != state

    def _may_return(self, names: Iterable[str], now: float) -> bool:
        """The longest absence counts, or nodes that go in turn would put off all repair."""
        absent = (name for name in names if name not in self._membership.up)
        longest_s = max((self._membership.absent_s(name, now) for name in absent), default=GRACE_S)
        return longest_s < GRACE_S

    def _tend_keepers(self, record: RunRecord, now: float) -> RunRecord:
        membership, planner = self._membership, self._planner
        if self._may_return(record.keepers, now):
            return planner.amend(record)  # The other may be looking for results, at old addresses.
        is_level = archived(record, membership) >= record.published
        if is_level and not planner.must_replace_keepers(record):
            return record
        kept = planner.with_keepers(record)
        changed = len(kept.keepers) == 2 and set(kept.keepers) != set(record.keepers)
        return planner.amend(kept if changed else record)

    def _unblock(self, record: RunRecord, now: float) -> None:
        """A holder that cannot get a copy has a bad link, or the copy has gone since the search."""
        for holder, search in shortage.failed_searches(record, self._membership):
            self.interrupt()
            up = (name for name in search.failed if name in self._membership.up)
            if source := next(filter(self._membership.is_linked, up), None):
                self._membership.blame_link(source, holder, now)  # The source has the only copy.
            return

    def _salvage(
        self, record: RunRecord, inquiry: InventoryRound, lost_step: int | None
    ) -> RunRecord:
        leaving = drain.leaving(record, self._membership)
        if self._freed is not None:
            return record if self._copying else self._with_vacated(record, self._freed)
        if not leaving or not leaving <= inquiry.answered:
            return record
        orders, freed = drain.plan(record, self._membership, inquiry, lost_step)
        heirs = {heir for copies in orders.values() for _, heir in copies} - record.plan.holders
        if heirs:
            return self._planner.amend(record, heirs=(*record.plan.heirs, *sorted(heirs)))
        for source, copies in orders.items():
            self._membership.tell(
                source, Duplicate(self._epoch, record.id, record.generation, copies)
            )
        if {*inquiry.awaited} - self._membership.draining:  # One that is drained will not return.
            freed -= inquiry.still_awaited(record, leaving)
        self._copying, self._freed = set(orders), freed - inquiry.unsure
        return record

    def _with_vacated(self, record: RunRecord, freed: frozenset[str]) -> RunRecord:
        """So that no later search waits for a node that was called drained."""
        names = sorted(freed.difference(record.plan.vacated))
        done = [n for n in names if not retention.need(record, self._membership, {}, n, "")]
        return (
            self._planner.amend(record, vacated=(*record.plan.vacated, *done)) if done else record
        )


def as_if_queued(record: RunRecord) -> RunRecord:
    """A recovery that waits for silent nodes computes and stores nothing either."""
    return structs.replace(record, phase=Phase.QUEUED) if record.phase.active else record


def _voters(record: RunRecord) -> frozenset[str]:
    plan = record.plan
    first = filter(None, (*record.archives, plan.arbiter))
    return plan.holders if plan.layouts else frozenset(first)
