"""Moves one run's record forward. Nothing is acted on or shown before it is committed.

uploading -> queued -> recovering <-> running -> finished, paused, failed or cancelled
               ^-------------------------------------------' (resume)
"""

import functools
from collections import deque
from collections.abc import Callable, Iterable, Sequence

from msgspec import structs

from lockstep.controller.core.commit import Mismatch
from lockstep.controller.core.consensus.election import first_generation
from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.effects import Note
from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.recovery import (
    degraded,
    freshness,
    search,
    split_brain,
    stored_results,
)
from lockstep.controller.core.recovery.freshness import Freshness
from lockstep.controller.core.recovery.round import InventoryRound, describe, is_loss
from lockstep.controller.core.recovery.suspension import Suspension
from lockstep.controller.core.repair import checkpoints, shortage
from lockstep.controller.core.repair.stopped_runs import Repairer
from lockstep.controller.core.runs import (
    crews,
    doubts,
    edits,
    engines,
    invariants,
    missed_changes,
    orders,
)
from lockstep.controller.core.runs.advancing import Advance
from lockstep.controller.core.runs.broadcast import Broadcaster
from lockstep.controller.core.runs.generation import Generation, loss
from lockstep.controller.core.runs.readiness import Readiness, can_work
from lockstep.controller.core.runs.retrials import Retrials
from lockstep.controller.core.runs.setbacks import Setbacks
from lockstep.controller.core.runs.stalls import StallWatch
from lockstep.controller.core.runs.stored import RecordEntry
from lockstep.controller.core.sharing import memory, queue
from lockstep.controller.core.sharing.gang_size import GangSize
from lockstep.protocol import control, lineage
from lockstep.protocol.control import (
    Broken,
    Disagreement,
    Duplicated,
    Fatal,
    Inventory,
    Meter,
    Mishap,
    Progress,
    Straggler,
)
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import RECORD_FORMAT, Mark, Phase, RunRecord
from lockstep.words import few

_TWO_HISTORIES = "the run has two histories, and only a resume chooses one"
_OVER = (Phase.FINISHED, Phase.DELETED)

Edit = Callable[[RunRecord], RunRecord | str]
"""A change that a user or a node asks for. It returns the new record, or why not."""


class Coordinator:
    def __init__(
        self,
        context: LeaderContext,
        membership: Membership,
        record: RunRecord,
        stored: bytes | None,
        now: float,
    ) -> None:
        """`stored` is the ledger's value, or None for a record that it does not have yet."""
        record = stored_results.inherited(record)
        self.record = record if stored else structs.replace(record, confirmed_in=context.term.epoch)
        self.exists = stored is not None
        self.orders = RunOrders()  # As the register has them.
        self.crew: Sequence[str] = record.plan.crew  # What the queue wants it to be.
        self.rationed = ""  # Why the queue gives it less than it could use.
        self.outgrown = ""  # An engine that it should leave for an upgrade's.
        self.waiting = ""  # Why a recovery cannot end yet.
        self.accounts = Accounts(record.totals, context.unix_offset_s, record.open_core_s)
        self.audience = Broadcaster(membership, context.term.epoch)
        self.planner = Planner(membership, record.spec.partitions)
        self.planner.granted = self._granted
        self.size = GangSize(record)
        self.mender: Repairer | None = None
        self.suspension = Suspension(membership, record, now)
        self.setbacks = Setbacks()
        self.on_commit: Callable[[RunRecord, float], None] = lambda old, now: None
        self.open_records: Callable[[], Iterable[RunRecord]] = tuple
        self._context = context
        self._membership = membership
        self._entry = RecordEntry(context, record.id, stored)
        self._edits: deque[tuple[Edit, Callable[[str, float], None]]] = deque()
        self._stalls = StallWatch()
        self._retrials = Retrials(membership)
        self._checked = -1  # The membership's changes, when the run's members were last found well.
        self._generation = self._new_generation(now)
        if record.phase.active:
            self._generation.inherited = record.mark
            if freshness.of(record, context.term) is Freshness.STALE:
                self._generation.trouble = "the ledger has forgotten a leader"

    @property
    def unsettled(self) -> str:
        """What keeps the leader from learning how far a stopped run got."""
        if self.record.settled:
            return ""
        return _TWO_HISTORIES if self.record.rivals else self.unmended

    @property
    def unmended(self) -> str:
        """What keeps a stopped run's copies from being found and made again."""
        return self.mender.waiting if self.mender else ""

    @property
    def alone(self) -> bool:
        """Whether its recovery waits only for a second machine."""
        recovering = self.record.phase is Phase.RECOVERING
        return recovering and self._generation.inquiry.lacks_only_a_machine

    @property
    def awaits_machines(self) -> bool:
        return bool(self._generation.inquiry.awaited)

    @property
    def incomplete(self) -> str:
        """Why readers may have seen results that the record does not call published, if so."""
        record = self.record
        nodes = freshness.may_have_published(record, self._context.term, self._membership)
        if nodes := nodes or stored_results.may_be_known_to(record, self._membership):
            why = f"{few(nodes)} may know of later results, if the ledger is a backup"
            return f"{why}: start them, or `lockstep drain --give-up` those that are gone for good"
        if record.published >= record.spec.steps - 1:
            return ""
        if record.phase.stopped:
            is_cancelled = record.phase is Phase.CANCELLED
            return self.unsearched if is_cancelled and self.has_yet_to_search() else ""
        if record.published + 1 in record.pledged:
            return f"result {record.published + 1} was lost, and has yet to be computed again"
        return self.unsearched

    @property
    def unsearched(self) -> str:
        """Why the nodes' disks may have published results that the record lacks, if so."""
        record = self.record
        if not record.at_rest and freshness.of(record, self._context.term) is Freshness.STALE:
            return "the ledger was lost, and the run's latest results are still being looked for"
        return ""

    def has_yet_to_search(self) -> bool:
        """For a run that was stopped before a recovery had looked for a lost ledger's results."""
        record = self.record
        is_searching = not (record.phase.active or record.rivals or is_loss(self.unmended))
        return is_searching and bool(self.unsearched)

    def may_be_old(self) -> bool:
        """Whether a node may yet bring a later record."""
        return bool(freshness.may_have_published(self.record, self._context.term, self._membership))

    def at_risk(self, node: str) -> str:
        """The steps that it may cost to give up on a silent node."""
        return self._generation.inquiry.at_risk(self.record, node)

    def edit(
        self, edit: Edit, done: Callable[[str, float], None] = lambda refusal, now: None
    ) -> None:
        self._edits.append((edit, done))

    def assign(self, crew: Sequence[str], rationed: str = "") -> None:
        self.crew, self.rationed = crew, rationed

    def erase(self, landed: Callable[[float], None]) -> None:
        """Takes a deleted run's record out of the ledger, unless a change of it is under way."""
        if not (self._edits or self._entry.busy):
            self._entry.erase(landed)

    def greet(self, node: str, theirs: Mark | None) -> None:
        """Brings a node up to date. `theirs` is the mark of the record that it has."""
        record, audience = self.record, self.audience
        if self.mender is not None:
            self.mender.interrupt()  # A new link may stand for lost messages.
        if not self.exists or (theirs is None and node not in record.plan.member):
            audience.remove(node)  # If it ever had copies, it has lost them.
            return
        if theirs and node not in audience.told and self._is_ahead(theirs):
            # The ledger was put back, so this generation now has two histories.
            self._generation.trouble = f"{node} was ahead of the ledger"
            audience.shut_out(node)
            self.edit(split_brain.doubt)
        if theirs == record.mark and not record.phase.active:
            audience.add(node, record)
        else:
            audience.welcome(node, record)

    def remind(self, node: str) -> None:
        """A node has copies of the run but never got its record, so it can delete none."""
        if self.exists:
            self.audience.welcome(node, self.record)

    def on_node(self, node: str, message: control.AboutRun, now: float) -> None:
        record = self.record
        if message.generation != record.generation:
            return
        match message:
            case Inventory():
                self._generation.inquiry.add(node, message)
            case Duplicated() if message.number:
                self._generation.inquiry.second_copies.on_duplicated(node, message, now)
            case Duplicated() if self.mender is not None:
                self.mender.on_duplicated(node, message, now)
            case Duplicated() if record.phase is Phase.RUNNING:
                self._generation.steps.add_rebuilt(record, node, message)
            case Progress() if record.phase.active:
                self.accounts.caught_up(node, message.unrecorded_s)
                self.accounts.spend(node, message.spent, now)
                self._generation.steps.add(record, node, message, now)
            case Fatal():
                self._on_fatal(node, message, now)
            case Mishap() if record.phase.active:
                self._generation.leave(self._retrials.on_mishap(node, message, record))
            case Straggler() if record.phase is Phase.RUNNING and not self._generation.trouble:
                self._generation.leave(self._retrials.on_straggler(node, message, record, now))
            case Disagreement():
                self.edit(functools.partial(doubts.noted, message))
                if message.outvoted:
                    doubts.bar(message, record, self._membership)
                    self._generation.leave(f"{few(message.nodes)} computed wrong numbers")
            case Broken() if record.phase.active:
                self._on_broken(node, message, now)
            case control.Recast():
                self.edit(functools.partial(self._recast, message))

    def on_recalled(self, node: str, theirs: RunRecord) -> None:
        self.audience.add(node, theirs)
        self.edit(functools.partial(self._recall, node, theirs))

    def on_meter(self, node: str, meter: Meter, now: float) -> None:
        if meter.generation == self.record.generation:
            self.accounts.metered(node, meter, len(self.record.plan.workers), now)
            for failure in self._generation.failures.inspected(node, meter.inspected):
                self._believe(failure)

    def tick(self, now: float) -> None:
        self._entry.tick(now)
        if failure := self._retrials.lacks_room_to_repeat(self.record):
            self._believe(failure)
        working = self.record.phase is Phase.RUNNING and not self.record.quiescent
        if self.record.phase.active and self._generation.failures.in_doubt:
            self._generation.failures.ask(now, self._inspect)
        elif working and not self._generation.trouble:
            story = self._stalls.check(self.record, self.accounts.meters, now, self._widen)
            if story:
                self._suspect(f"the program cannot go on:\n{story}")

    def settle(self, now: float) -> None:
        while self._edits and not self._entry.busy:
            edit, done = self._edits.popleft()
            outcome = edit(self.record)
            if isinstance(outcome, edits.NotYet) and self.record.rivals:
                outcome = f"{outcome}: resume it unchanged first, to choose its history"
            elif isinstance(outcome, edits.NotYet) and self.unsettled:
                outcome = f"{outcome}: {self.unsettled}"
            if isinstance(outcome, str) or (outcome is self.record and self.exists):
                done(outcome if isinstance(outcome, str) else "", now)
            else:
                self._commit(outcome, now, functools.partial(done, ""))
        if self.exists and not self._entry.busy and not self.suspension.holds(self.record, now):
            record = self._next(now)
            if record is not self.record:
                self._commit(record, now)

    def validate(self) -> None:
        record = self.record
        invariants.check(record)
        self._generation.steps.validate(record)
        assert not (self.mender and record.phase is Phase.RUNNING), "a running run is being mended"
        workers = record.plan.workers if record.phase.active else frozenset()
        assert self.accounts.splits.keys() <= workers, "a node has a grant and no work"

    def _recall(self, node: str, theirs: RunRecord, ours: RunRecord) -> RunRecord:
        """An edit: takes in a record that a node will not exchange for the ledger's."""
        if theirs.mark <= ours.mark and self.exists:
            if lineage.contradictions(ours, theirs):
                ours = split_brain.stop(node, theirs, ours)
            return missed_changes.carried_over(self.orders, theirs, ours)
        self._context.out.append(Note(f"run {ours.id} is rebuilt from a node's record"))
        record, self.mender = stored_results.inherited(split_brain.recalled(theirs, ours)), None
        self.accounts = Accounts(record.totals, self._context.unix_offset_s, record.open_core_s)
        if record.phase.active:
            record = search.with_restarts(theirs, self._recovering(record))
        if lineage.contradictions(theirs, ours):  # The nodes that could say so may be gone.
            record = split_brain.stop(ours.keepers[0], ours, record)
        return orders.obey(self.orders, missed_changes.carried_over(self.orders, ours, record))

    def _recast(self, news: control.Recast, record: RunRecord) -> RunRecord:
        """An edit. No attempt changes its kind of simulation, so another begins."""
        if news.generation != record.generation or not record.phase.active:
            return record
        spec = structs.replace(record.spec, ranks_max=news.ranks_max)
        return self._recovering(structs.replace(record, spec=spec))

    def _granted(self, node: str) -> int | None:
        return split.cores if (split := self.accounts.splits.get(node)) else None

    def _new_generation(self, now: float) -> Generation:
        inquiry = InventoryRound(self._membership, self._context.term, now)
        return Generation(inquiry, Readiness(self._membership, self.planner))

    def _is_ahead(self, theirs: Mark) -> bool:
        """Whether an earlier leader gave a node a record that the ledger has since lost."""
        inherited = self._generation.inherited
        if inherited is None or not self.record.phase.active:
            return False
        return theirs > inherited or theirs.generation > inherited.generation

    def _on_fatal(self, node: str, message: Fatal, now: float) -> None:
        record = self.record
        if self._retrials.excuses(message):
            return
        if memory.may_fit_alone(message, node, record, self._membership.workers()):
            self._generation.needs_bytes = max(self._generation.needs_bytes, message.needs_bytes)
            self._generation.leave(f"{node} has too little memory left for it")
        elif (failure := self._retrials.judge(node, message, record)) is None:
            self._generation.failed_on.add(node)
            self._generation.leave(f"a task keeps failing on {node}")
        elif failure.has_inputs and record.phase.active:
            self._generation.failures.add(failure, record.plan.holders)
            self._generation.failures.ask(now, self._inspect)
        else:
            self._believe(failure)

    def _on_broken(self, node: str, message: Broken, now: float) -> None:
        record, membership = self.record, self._membership
        for name in sorted(record.plan.member) if message.thrift else ():
            order = control.Economise(self._context.term.epoch, record.id, message.thrift)
            membership.tell(name, order)
        self._generation.on_broken(node, message, record, membership, now)

    def _next(self, now: float) -> RunRecord:
        is_unranked = self.orders.cannot_be_ranked and self.record.phase not in _OVER
        if is_unranked and orders.UNRANKED not in self.record.error:
            return orders.halted(orders.UNRANKED, self.record)
        if (obeying := orders.obey(self.orders, self.record)) is not self.record:
            return obeying
        if orders.lacks_change(self.orders, self.record):
            if self.may_be_old() or self._membership.is_gathering(now):
                return self.record
            if orders.LOST_CHANGE not in self.record.error:
                return orders.halted(orders.LOST_CHANGE, self.record)
        if self.outgrown and self.outgrown == self.record.bound_engine:
            self._context.out.append(Note(f"run {self.record.id} goes over to the new release"))
            return self._recovering(structs.replace(self.record, engine=""))
        match self.record.phase:
            case Phase.QUEUED:
                return self._admit(self.record, now)
            case Phase.RECOVERING:
                return self._end_if_done(self.record) or self._recover(self.record, now)
            case Phase.RUNNING:
                return self._run(self.record, now)
            case Phase.UPLOADING | Phase.DELETED:
                return self.record
        # Mending a run with two histories would copy one of them over the other.
        return self.record if self.record.rivals else self._preserve(self.record, now)

    def _mender(self) -> Repairer:
        if self.mender is None:
            self.mender = Repairer(self._membership, self.planner, self._context.term.epoch)
        return self.mender

    def _preserve(self, record: RunRecord, now: float) -> RunRecord:
        mender = self._mender()
        # That search must know which keepers can have served results, so none is replaced before.
        waits = self.has_yet_to_search()
        tended = self.planner.amend(record) if waits else mender.tend(record, now)
        if tended is not record:
            return tended
        if mender.is_due(record, now):
            return mender.begin(self._next_generation(record), now)
        return mender.advance(record, self._generation.inquiry, self.audience.nodes, now)

    def _admit(self, record: RunRecord, now: float) -> RunRecord:
        if not self.crew:
            # It may wait for days, and until then needs the same care as a stopped run.
            return record if self._membership.warming_up(now) else self._preserve(record, now)
        if error := queue.refusal(record, list(self._membership.up.values())):
            return structs.replace(record, phase=Phase.FAILED, error=f"the run cannot fit: {error}")
        self.accounts.reset()
        self._stalls, self.setbacks = StallWatch(), Setbacks()
        return self._recovering(structs.replace(record, engine=""))

    def _next_generation(self, record: RunRecord) -> RunRecord:
        generation = max(record.generation + 1, first_generation(self._context.term))
        return structs.replace(record, generation=generation)

    def _recovering(self, record: RunRecord) -> RunRecord:
        self.mender = None
        self.planner.balancer_of(record)  # Now, since the turn that ends the recovery is long.
        record = structs.replace(
            self._next_generation(record),
            phase=Phase.RECOVERING,
            quiescent=record.at_rest,
            needs_bytes=max(record.needs_bytes, self._generation.needs_bytes) * record.phase.active,
        )
        changes = crews.changes(record, self.crew, self._membership, self.accounts.admitted)
        return self.planner.amend(record, finishing={}, **changes)

    def _following_crew(self, record: RunRecord) -> RunRecord:
        has_begun = self.accounts.admitted
        return crews.follow(record, self.crew, self._membership, self.planner, has_begun)

    def _recover(self, record: RunRecord, now: float) -> RunRecord:
        membership, crew = self._membership, crews.present(self.crew, self._membership)
        if self._generation.inherited:  # It may have run already, if the ledger was put back.
            return self._recovering(record)
        if self._checked != membership.changes or crew != record.plan.crew:
            self._checked = membership.changes
            if (followed := self._following_crew(record)) is not record:
                return followed
        if engines.was_upgraded_whole(record, membership, now):
            return structs.replace(record, engine="")
        inquiry = self._generation.inquiry
        found = inquiry.conclude(record, self.audience.nodes, now)
        if inquiry.second_copies.has_failed or (self.mender and self.mender.outdates(inquiry)):
            return self._recovering(record)
        is_known = inquiry.hopeless or not isinstance(found, str)
        if is_known and (copying := inquiry.copy_first(record, self.planner.amend)):
            self.waiting = "copying its last results to a second machine"
            return copying
        if isinstance(found, str):
            self.waiting = found
            for name in inquiry.awaited:
                membership.swap_ends(name)
            drains = membership.draining & membership.up.keys() & record.plan.member.keys()
            if found and inquiry.awaited and drains and not self.unsearched:
                return self._mender().drain_meanwhile(record, inquiry, found, now)
            return inquiry.fail(record, found) if inquiry.hopeless else record
        self.mender = None
        if shortage.lost_program(record, membership):
            # Vaults ask only members, and a node that the run has left may still have it.
            former = membership.up.keys() & self.audience.nodes
            if (widened := self.planner.amend(record, also=former)) is not record:
                return widened
        lack = memory.awaited(record, crew, membership.up, self.open_records())
        lack = lack or self._retrials.awaited()
        if not (lack or self._generation.failed_on.isdisjoint(crew)):
            return self._set_back(record, self._generation.trouble, now)
        readiness = self._generation.readiness
        self.waiting = lack or readiness.awaited(record, crew, not self.accounts.admitted, now)
        if self.waiting or (engine := engines.of_crew(record, crew, membership)) is None:
            return record
        record = structs.replace(record, engine=engine)
        if not self.accounts.admitted:
            self.accounts.admit(record, now)
        if found.lost:
            error = describe(record, found.lost)
            record = edits.fail(Fatal(record.id, record.generation, found.lost.step, error), record)
        record, old = inquiry.with_holders(record), record.plan
        record = self.planner.afresh(record, crew, readiness.ready, found.restores)
        record = found.applied(record, old)
        record = doubts.closed(record.with_program_noted(engines.release_of(crew, membership)))
        if record.stop_after is not None and not record.error:  # A pause publishes all it saved.
            saved = record.saved if record.degraded else record.reach
            record = structs.replace(record, stop_after=max(record.stop_after, saved))
        if record.degraded and record.saved >= 0:
            record = degraded.begin(record)
        record = structs.replace(record, phase=Phase.RUNNING, saving=not record.live)
        return self.suspension.withhold_credit(record, now)

    def _run(self, record: RunRecord, now: float) -> RunRecord:
        if ended := self._end_if_done(record):
            return ended
        if self._checked != self._membership.changes or self._membership.warming_up(now):
            self._generation.trouble = self._generation.trouble or loss(
                record, self.crew, self._membership, now
            )
            self._checked = -1 if self._membership.warming_up(now) else self._membership.changes
            self._generation.followed = None
        is_ready = functools.partial(can_work, run=record.id, membership=self._membership)
        trouble = self._generation.trouble or self.planner.returns.trouble(record, is_ready, now)
        if trouble := trouble or self.suspension.trouble(record, now):
            return self._set_back(record, trouble, now)
        if self._checked >= 0 and self.crew != self._generation.followed:
            self._generation.followed = self.crew
            if not record.degraded and self.planner.must_replace_keepers(record):
                # The members first, or a node that has restarted stays listed as its old process.
                record = self.planner.with_keepers(self.planner.amend(record), record.plan.crew)
            record = self._following_crew(record)
        record = self.planner.with_debts(record)
        if record.votes or self.accounts.suspecting:
            record = doubts.with_votes(record, self.accounts.meters)
        record = crews.let_finish(
            self.record, record, self._membership, self.accounts, self.planner
        )
        advance = Advance(
            self.record,
            self._generation.steps,
            self._membership,
            self.planner,
            self.accounts,
            self.size,
            self.suspension,
            self._context.term.epoch,
            may_plan=self._checked >= 0,
        )
        try:
            record = advance.record_after(record, now)
        except Mismatch as mismatch:
            self._suspect(str(mismatch))
        record = edits.end(self._generation.ends_before, record)
        if ended := self._end_if_done(record):
            self.accounts.close(now)
        return ended or record

    def _set_back(self, record: RunRecord, trouble: str, now: float) -> RunRecord:
        if error := self.setbacks.add(record, trouble, self._generation.own_trouble, now):
            return edits.give_up(error, record)
        self._context.out.append(Note(f"run {record.id} recovers: {trouble}"))
        return self._recovering(record)

    def _end_if_done(self, record: RunRecord) -> RunRecord | None:
        if record.published < record.last_step:
            return None
        finished = record.published >= record.spec.steps - 1
        phase = Phase.FAILED if record.error else Phase.FINISHED if finished else Phase.PAUSED
        return structs.replace(record, phase=phase)

    def _believe(self, failure: Fatal) -> None:
        if failure.is_end:
            known = self._generation.ends_before or failure.step
            self._generation.ends_before = min(known, failure.step)
        elif self.record.phase.active:
            self.edit(functools.partial(edits.fail, failure))

    def _inspect(self, node: str, step: int) -> None:
        epoch, record = self._context.term.epoch, self.record
        self._membership.tell(node, control.Inspect(epoch, record.id, record.generation, step))

    def _widen(self, held: int, only: list[int]) -> None:
        epoch, record = self._context.term.epoch, self.record
        for name in sorted(record.plan.holders):
            self._membership.tell(
                name, control.Widen(epoch, record.id, record.generation, held, only)
            )

    def _suspect(self, error: str) -> None:
        """A recovery mends what the system got wrong. If that fails, the program is wrong."""
        if self._stalls.is_repeat(self.record):
            self.edit(functools.partial(edits.give_up, error))
        else:
            self._generation.trouble = error

    def _commit(
        self, record: RunRecord, now: float, done: Callable[[float], None] = lambda now: None
    ) -> None:
        totals = self.accounts.totals(now) if self.record.phase.active else record.totals
        record = doubts.unsettled(self.record, record, self.accounts.meters)
        record = structs.replace(
            search.with_restarts(self.record, record),
            format=RECORD_FORMAT,
            revision=record.revision + 1,
            checkpoints=checkpoints.at_rest(record),
            unheard=stored_results.remaining(self.record, record, self._membership),
            totals=totals,
            open_core_s=self.accounts.open_core_s,
        )

        def landed(now: float) -> None:
            old, self.record = self.record, record
            if record.generation != old.generation:
                self.accounts.new_generation()
                self._generation, self.waiting = self._new_generation(now), ""
            if old.phase.active and not record.phase.active:
                self.mender, self.size = None, GangSize(record)
            if record.phase is not old.phase:
                self._checked = -1
                self._context.out.append(Note(f"run {record.id} is {record.phase}"))
            if record.sends_to_homes != old.sends_to_homes:
                self._checked = -1  # It now depends on its homes.
            if record.plan.serial != old.plan.serial or not record.phase.active:
                self.accounts.keep_splits(record.plan.workers if record.phase.active else set())
            self._generation.steps.forget_through(record)
            self._retrials.follow(record)
            self.audience.announce(old if self.exists else None, record)
            self.exists = True
            self.on_commit(old, now)
            done(now)

        self._entry.commit(record, landed)
