"""One run on one node, across generations: its record, its program, its copies and its attempt."""

import functools
import re
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Literal

from msgspec import structs

from lockstep.board import Board
from lockstep.node.core.attempt import Attempt
from lockstep.node.core.effects import (
    AskVault,
    CarryHalos,
    Effect,
    SettleAgain,
    StartProgram,
    StopProgram,
)
from lockstep.node.core.freezes import Freezes
from lockstep.node.core.gang.failures import Failure, Failures
from lockstep.node.core.gang.launchers import Launchers
from lockstep.node.core.hardware import Hardware
from lockstep.node.core.metrics.logs import RunLogs
from lockstep.node.core.metrics.story import Story
from lockstep.node.core.replication.file_checks import FileChecks
from lockstep.node.core.replication.memory_window import MemoryWindow
from lockstep.node.core.replication.repair import Duplication, Rebuild
from lockstep.node.core.scheduling.costs import Predictor
from lockstep.node.core.scheduling.memo import Memo
from lockstep.node.core.scheduling.partition_graph import waits_on
from lockstep.node.core.scheduling.ready_queue import GangTurn, Item
from lockstep.node.core.stealing.rejoin import Healed
from lockstep.node.core.stealing.sampling import Sampling
from lockstep.node.core.stealing.shipping import Ring
from lockstep.protocol import vault
from lockstep.protocol.bulk import describe
from lockstep.protocol.control import (
    Broken,
    Disagreement,
    Duplicate,
    Duplicated,
    Fatal,
    FromNode,
    Holding,
    Inspect,
    Inventory,
    Recast,
    Straggler,
    Thrift,
    Widen,
)
from lockstep.protocol.graph import START, Side
from lockstep.protocol.knots import Waits
from lockstep.protocol.peer import PeerMessage, Returned
from lockstep.protocol.record import Copy, Key, Member, Phase, RunRecord
from lockstep.protocol.releases import AWAITS_RESTART, engine_of
from lockstep.protocol.result import Kept
from lockstep.protocol.work import KILLS_MAX, Fenced, Loaded, Straggling, Unanswered, Vacated

TRIES_MAX = 4
"""How many workers a task, or the loading of a program, may kill."""
KILLED = re.compile(r"was killed(?! by signal (?!9 |15 )| as memory)")  # Begins an exit's cause.

_ERROR_END_CHARS = 16_000
_ALTERATIONS_MAX = 3
_READ_ONLY = "A program must not write to its own files: let it copy one, and change the copy."

_News = Inventory | Fatal | Disagreement | Broken | Duplicated | Recast
"""What is repeated to a new leader."""


class NodeRun:
    def __init__(
        self,
        me: Member,
        hardware: Hardware,
        record: RunRecord,
        out: list[Effect],
        tell_leader: Callable[[FromNode], None],
    ) -> None:
        self.record = record
        self.attempt: Attempt | None = None
        # It lasts for the generation: a node can leave and come back, and halos may come first.
        self.board: Board | None = None
        self.logs = RunLogs(record.id, out)
        self.story = Story()
        self.healed = Healed(me.name)
        self.memo = Memo(hardware.memory_bytes)
        self.lookahead = MemoryWindow(hardware.memory_bytes)
        self.sampling = Sampling(hardware.processor)
        self.program: Literal["absent", "unpacking", "loading", "loaded"] = "absent"
        self.loaded = Loaded()
        self.launchers = Launchers(record.id, out)
        self.freezes = Freezes()
        self.busy_s = self.paused_s = 0.0
        self.inspected: set[int] = set()  # For its meter.
        self._me = me
        self._hardware = hardware
        self._out = out
        self._tell_leader = tell_leader
        self._ordered = False  # A record from the disk counts only once a leader confirms it.
        self._ring = Ring()
        # They outlast a recovery, or a long task that is shipped after it would seem overdue.
        self._predictors = [Predictor() for _ in Side]
        self._bundle = b""
        self._returning = False  # The run went on without this node, and will take it back.
        self._checks = FileChecks(out)
        self._alterations = Counter[str]()  # Of the program's files, since the last result.
        self._load_crashes = 0  # Since the last result.
        self._gang_failures = Failures(me.name)
        self._altered_in: int | None = None  # The generation in which a block first changed.
        self._recorded_s = 0.0  # `busy_s` when the last record came.
        self._rebuild: Rebuild | None = None
        self._duplication: Duplication | None = None
        self._surveyed = False
        self._recast = 0  # The `ranks_max` of a program that the record takes for one of tasks.
        self._tells_waits = False  # They can be long, and few runs need them.
        self._held: dict[Key, Copy] = {}
        self._unlisted = False  # A copy has come since the last inventory.
        self._early: list[tuple[str, PeerMessage]] = []
        self._news: list[_News] = []
        self._failures: list[Fatal] = []  # Of the program, until the disk is found well.

    @property
    def active(self) -> bool:
        return self._ordered and self.record.phase.active

    def order(self, record: RunRecord, now: float) -> None:
        old, self.record = self.record, record
        fresh = not self._ordered or record.generation != old.generation
        name, plan = self._me.name, record.plan
        if not self._ordered and record.saved >= 0:
            before = (*plan.owners, *plan.away, *(old.plan.crew if old is not record else ()))
            if name in before:
                self.sampling.inherit(min(old.compared, record.compared))
        self._ordered = True
        # A node that is drained is away too, but first finishes its work.
        was_evicted = fresh or not (name in plan.workers or name in old.plan.away)
        self._returning = name in plan.away and (was_evicted or self._returning)
        self.story.follow(record, now)
        self.healed.follow(old, record, now)
        self._out.append(AskVault(vault.KeepRecord(record)))
        if fresh or not record.phase.active:
            self.attempt, self._rebuild, self._surveyed, self._news = None, None, False, []
            self.board, self._failures, self.inspected = None, [], set()
            self._checks.end_attempt()
            self.memo.end_attempt()
            self.busy_s = self.paused_s = 0.0
        if record.phase.stopped:
            self._altered_in, self._tells_waits = None, False
            self._gang_failures, self.freezes = Failures(self._me.name), Freezes()
            self.lookahead = MemoryWindow(self._hardware.memory_bytes)
        # Within an attempt a spec changes only for steps that have not begun, as by a steer.
        is_outdated = record.doubts != old.doubts or (fresh and record.spec != old.spec)
        if is_outdated or not record.phase.active:
            self.memo.give_up()  # Or its board would go on taking notes, which nobody drops.
            self.memo = Memo(self._hardware.memory_bytes)
        if record.doubts != old.doubts:
            self.launchers.distrust()
        if not record.phase.active or record.spec.bundle != old.spec.bundle:
            self._checks.request = None
            self._predictors = [Predictor() for _ in Side]
        self.memo.follow(record)
        self.sampling.follow(old, record, self.active and (name in plan.workers or self._returning))
        self._recorded_s = self.busy_s
        if fresh:
            self._duplication = None
        if fresh and (record.phase.active or self._is_asked()):
            self._out.append(AskVault(vault.SurveyCopies(record.id, record.generation)))
        if record.published != old.published or not record.phase.active:
            self._load_crashes = 0
            self._alterations.clear()
            for key in [key for key in self._held if not record.is_needed_on(name, key)]:
                del self._held[key]
        self._manage_program()
        self._proceed(now)
        self.follow_gang()

    def follow_gang(self) -> None:
        """Acts on its failures, and lets go of the launchers that no attempt wants any more."""
        gang = self.attempt and self.attempt.gang
        if gang:
            gang.failed_steps = self._gang_failures
        while gang and gang.failures:
            self._on_gang_failed(gang.failures.pop(0))
        has_partitions = self.active and self._me.name in self.record.plan.owners
        self.launchers.follow(gang.launchers if gang else set(), has_partitions)

    def collect(self, now: float) -> None:
        if self._unlisted:
            self._amend_inventory()
        if self.attempt:
            self.memo.inherit_some(self.attempt.lanes)
            self.attempt.collect(now)
            if self.memo.finish_some(self.attempt.pipelines, self.attempt.comparisons.on_recalled):
                self._out.append(SettleAgain())
            if self.attempt.homecoming.volunteers:  # Only now, or they would repeat such tasks.
                self.attempt.homecoming.serve(now)
            self._checks.ask()
            while self.attempt.comparisons.found:
                self._announce(self.attempt.comparisons.found.pop())
            if fault := self.attempt.board.fault:
                if not (self.attempt.board.is_arena_full and self.retreats()):
                    self.fail(START, f"the run cannot go on on {self._me.name}: {fault}")
            elif self.attempt.board.broken:
                cause = "lost a worker in the middle of its bookkeeping"
                self._announce(Broken(self.record.id, self.record.generation, cause=cause))

    def count(self, busy_s: float = 0.0, paused_s: float = 0.0) -> None:
        self.busy_s += busy_s
        self.paused_s += paused_s

    def tell(self, now: float) -> str:
        """What has happened here to the next step to be published, and where it stands."""
        step = self.record.published + 1
        head = f"run {self.record.id} has long waited for step {step}, and on this node:"
        state = self.attempt.state_of(step) if self.attempt else ["it has not begun"]
        lines = [*self.story.tell(step, now), f"the program is {self.program}", *state]
        return "\n  ".join([head, *lines])

    def validate(self, running: Sequence[Item]) -> None:
        assert self.active or self.program == "absent", "a stopped run keeps its workers"
        if self.attempt:
            assert self.active and self._named() and self._surveyed
            assert self.attempt.record is self.record and self.attempt.board is self.board
            self.attempt.validate(running)

    def repeat_news(self, now: float) -> None:
        for message in self._news:
            self._tell_leader(message)
        if self.attempt:
            progress = self.attempt.progress(now)
            self._tell_leader(
                structs.replace(progress, unrecorded_s=self.busy_s - self._recorded_s)
            )

    def on_peer(self, node: str, message: PeerMessage, now: float) -> None:
        attempt, generation = self.attempt, self.record.generation
        if attempt and message.generation == generation and attempt.ready_for(node, message):
            away = attempt.shipping.away
            if isinstance(message, Returned) and message.usage and message.id in away:
                self.memo.keep(away[message.id].item, message.blobs, message.usage)
            attempt.on_peer(node, message, now)
        elif message.generation > generation or (
            message.generation == generation and not self.record.phase.stopped
        ):
            self._early.append((node, message))

    def duplicate(self, order: Duplicate) -> None:
        record = self.record
        if order.generation == record.generation and record.phase is not Phase.RUNNING:
            self._duplication = Duplication(record, order, self._out)

    def widen(self, order: Widen) -> None:
        self._tells_waits |= not order.held
        if self.board and order.generation == self.record.generation:
            self.board.widen(order.held, order.only)

    def waits(self) -> Waits | None:
        if not (self.attempt and self._tells_waits):
            return None
        flows = (stage.flow for each in self.attempt.pipelines for stage in each.stages.values())
        return waits_on(self.attempt.board, [part for f in flows for part in f.parts.values()])

    def inspect(self, order: Inspect) -> None:
        if order.generation == self.record.generation:
            self._checks.vouch(functools.partial(self.inspected.add, order.step))
            self._checks.ask()

    def on_link_broken(self, peer: Member, now: float) -> None:
        if self.attempt:
            self.story.mishap(f"the link to {peer.name} broke", now)
            self.attempt.shipping.lost(peer.name, now)
            self.attempt.reruns.lost(peer.name)
            mended = peer not in self.attempt.relied_on and self.attempt.words.repeat_to(peer.name)
            if not mended and peer.name in self.record.plan.holders:
                self._announce(Broken(self.record.id, self.record.generation, peer.name))

    def on_halo_link_ended(self, link: CarryHalos, whole: bool, now: float) -> None:
        if self.board and link.generation == self.record.generation:
            self.board.unlink(link.peer.name, whole)
            if self.attempt and not whole and link.peer.name in self.record.plan.holders:
                self.story.mishap(f"the halo link to {link.peer.name} broke", now)
                self._announce(Broken(self.record.id, link.generation, link.peer.name))

    def on_arrived(self, copy: Copy) -> None:
        if not self.record.is_obsolete(copy.key):
            self._held[copy.key] = copy
            self._unlisted |= self._is_asked()
            if self.attempt:
                self.attempt.copies.arrived(copy)
                self._report_rebuilt()

    def on_surveyed(self, generation: int, reply: vault.Reply, now: float) -> None:
        if generation != self.record.generation or not isinstance(reply, vault.Surveyed):
            return
        if self._surveyed and not self._is_asked():  # A repeat, for a search that has ended.
            return
        self._held = {copy.key: copy for copy in reply.copies}
        self._surveyed = True
        if self._is_asked():
            found = (Holding.of(reply.copies), reply.damaged, reply.results, reply.unreadable)
            more = (reply.behind, reply.seals, reply.unread, reply.last_archived)
            inventory = Inventory(self.record.id, generation, *found, *more)
            self._news = [n for n in self._news if n == inventory or not isinstance(n, Inventory)]
            self._announce(inventory)
        self._proceed(now)

    def on_copied(
        self, request: vault.Write | vault.Send | vault.Load, reply: vault.Reply, now: float
    ) -> None:
        generation = (request.key if isinstance(request, vault.Write) else request).generation
        if generation != self.record.generation:
            return
        if isinstance(request, vault.Send) and request.order is not None:
            if self._duplication and (outcome := self._duplication.answered(request, reply)):
                self._duplication = None
                self._tell_leader(outcome)
            return
        if not self.attempt:
            return
        key = request.copy.key if isinstance(request, vault.Load) else request.key
        if not isinstance(reply, vault.Failed) or self.record.is_obsolete(key):
            self.attempt.copies.answered(request, reply, now)
        elif reply.cause is vault.Cause.ALTERED:
            self._on_altered(key)
        elif reply.cause is not vault.Cause.FENCED:
            away = isinstance(request, vault.Send) and reply.cause is vault.Cause.UNREACHABLE
            peer = request.target.name if isinstance(request, vault.Send) and away else ""
            self._announce(Broken(self.record.id, generation, peer))

    def on_sealed(self, seal: Kept, reply: vault.Reply) -> None:
        if self.attempt and seal.generation == self.record.generation:
            if isinstance(reply, vault.Done):
                self.attempt.sealing.kept(seal.receipt.step)
            else:
                self._announce(Broken(self.record.id, seal.generation))

    def on_unpacked(self, bundle: bytes, reply: vault.Reply) -> None:
        if self.program != "unpacking" or bundle != self._bundle:
            return
        if isinstance(reply, vault.Unpacked):
            files = vault.Verify(self.record.id, bundle, reply.unpacking)
            if self._checks.request not in (None, files):
                self._distrust_files()
            self.program, self._checks.request = "loading", files
            self._out.append(
                StartProgram(self.record.id, self.record.spec, reply, self.record.user)
            )
        elif isinstance(reply, vault.Failed) and reply.cause is vault.Cause.INVALID:
            self.on_program_failed(f"the program could not be unpacked: {reply.detail}")
        elif isinstance(reply, vault.Failed) and reply.cause is vault.Cause.DAMAGED:
            pass  # The node reports a failing disk, and repeats the request.
        else:
            self.program = "absent"
            self._manage_program()

    def on_verified(self, request: vault.Verify, reply: vault.Reply) -> None:
        self._checks.answered(isinstance(reply, vault.Done))
        if isinstance(reply, vault.Failed) and request == self._checks.request:
            altered = reply.cause is vault.Cause.ALTERED  # The program itself may have done it.
            self._alterations[reply.detail] += altered
            if self._alterations[reply.detail] >= _ALTERATIONS_MAX:
                record = self.record
                error = f"{reply.detail}, on {self._me.name}, again and again\n{_READ_ONLY}"
                self._announce(Fatal(record.id, record.generation, record.published + 1, error))
            self._distrust_files(f"found that {reply.detail}" if altered else "")
            self._reload()

    def on_program_loaded(self, program: Loaded) -> None:
        ranks_max, release = program.ranks_max, program.release
        if self.program != "loading":  # The shell has yet to stop it.
            return
        if release and engine_of(release) != engine_of(self._hardware.version):
            error = f"Lockstep {release} was installed after the node had started"
            if self._hardware.is_one_off:
                error, retry = f"{error}: repeat the command", "the release"
            else:
                error, retry = f"{error}: restart its host", AWAITS_RESTART
            self._stop_program()
            self.on_program_failed(error, "cannot run", retry)
        elif ranks_max and not self.record.spec.is_gang:
            self._recast = ranks_max
            self._manage_program()
        else:
            self.program, self.loaded = "loaded", program

    def on_program_failed(
        self, error: str, what: str = "does not load", retry: str = "", is_kill: bool = False
    ) -> None:
        self.program = "absent"
        self.fail(
            START, f"the program {what} on {self._me.name}: {error}", retry=retry, is_kill=is_kill
        )

    def on_program_died(self, cause: str) -> None:
        what = "keeps dying" if self.program == "loaded" else "does not load"
        self.program = "absent"
        self._load_crashes += 1
        if self._load_crashes >= TRIES_MAX:
            self._load_crashes = 0
            error, is_kill = f"its process {cause}, {TRIES_MAX} times", bool(KILLED.match(cause))
            self.on_program_failed(error, what, "the program", is_kill)
        else:
            self._manage_program()

    def stuck(self) -> str | None:
        """What waits for what, if nothing is under way here but the tasks that are running."""
        if self.attempt is None or self._failures or self.program in ("unpacking", "loading"):
            return None
        # Without the program, all that can be queued are guests, which their owners take back.
        return self.attempt.stuck(self.attempt.lanes if self.program == "loaded" else [])

    def is_current(self, item: Item) -> bool:
        lanes = self.attempt.lanes if self.attempt else []
        return item.lane in lanes and not item.lane.board.broken

    def on_launcher(
        self, item: Item | None, message: Fenced | Unanswered | Straggling | Vacated
    ) -> None:
        if isinstance(message, Straggling):
            if item and self.is_current(item):
                self._tell_leader(Straggler(self.record.id, self.record.generation, message))
        elif isinstance(item, GangTurn) and self.attempt and self.attempt.gang:
            self.attempt.gang.on_launcher(item, message)

    def on_ended(self, item: Item | None) -> Item | None:
        """A task has left its row. Returns it, unless its outcome no longer matters."""
        if item is not None and self.attempt:
            self.attempt.overdue.on_ended(item)
        return None if item is None or item.is_moot else item

    def fail(
        self,
        step: int,
        error: str,
        is_end: bool = False,
        has_inputs: bool = False,
        retry: str = "",
        is_kill: bool = False,
    ) -> None:
        """A program reads its files from this disk, so the disk is heard before it is blamed."""
        if len(error) > 2 * _ERROR_END_CHARS:  # It goes into the ledger.
            error = f"{error[:_ERROR_END_CHARS]}\n[...]\n{error[-_ERROR_END_CHARS:]}"
        known = (each for each in (*self._news, *self._failures) if isinstance(each, Fatal))
        if all(step < each.step for each in known):
            record = self.record
            needs = self.board.refused if self.board and "MemoryError" in error else 0
            kinds = (is_end, has_inputs, retry, needs, is_kill)
            self._failures.append(Fatal(record.id, record.generation, step, error, *kinds))
            self._out.append(AskVault(vault.Check(self._failures[-1])))

    def on_checked(self, failure: Fatal, reply: vault.Reply) -> None:
        if failure not in self._failures:
            return
        excused = structs.replace(failure, lacks_room=True)
        if isinstance(reply, vault.Failed) and reply.cause is vault.Cause.FULL:
            self._announce(excused)
            self._out.append(AskVault(vault.Check(failure)))
            return
        self._failures.remove(failure)
        if isinstance(reply, vault.Done) and excused in self._news:
            cause = f"had a full disk when {failure.error.splitlines()[0].rstrip(':'):.200}"
            self._announce(Broken(self.record.id, failure.generation, cause=cause, is_outside=True))
        elif isinstance(reply, vault.Done):
            self._announce(failure)
        else:
            self._announce(Broken(self.record.id, failure.generation))
            self._distrust_files()
            self._reload()

    def retreats(self) -> bool:
        """Asks for a recovery that uses less memory. False if there is no way to use less."""
        if how := self.lookahead.retreat(has_stalled=self._tells_waits):
            cause, thrift = f"ran out of memory, and {how}", self.lookahead.thrift
            self._announce(Broken(self.record.id, self.record.generation, "", cause, thrift))
        return bool(how)

    def repeat_turn(self, turn: GangTurn) -> None:
        if self.is_current(turn):
            cause = f"has frozen its ranks for another run, so step {turn.step} is repeated"
            self._announce(
                Broken(self.record.id, self.record.generation, cause=cause, is_outside=True)
            )

    def _on_gang_failed(self, failure: Failure) -> None:
        mishap, outcome = self._gang_failures.judge(failure, self.record)
        if mishap:
            self._tell_leader(mishap)
        if isinstance(outcome, Broken):
            self._announce(outcome)
        else:
            is_kill = failure.tries == KILLS_MAX
            self.fail(outcome.step, outcome.error, outcome.is_end, True, outcome.retry, is_kill)

    def _distrust_files(self, cause: str = "") -> None:
        """All that is in memory may have been computed from a bad file."""
        self.memo.give_up()
        self._checks.request = None
        if self.attempt:
            self._checks.fail()
            self._announce(Broken(self.record.id, self.record.generation, cause=cause))

    def _reload(self) -> None:
        self._stop_program()
        self._manage_program()

    def _on_altered(self, key: Key) -> None:
        """No disk is to blame. Once may be the hardware, and a recovery drops all its memory."""
        what = f"{describe(key)} changed in memory after its task had ended"
        if self._altered_in in (None, self.record.generation):
            self._altered_in = self.record.generation
            self._announce(
                Broken(self.record.id, self.record.generation, cause=f"found that {what}")
            )
        else:
            cause = (
                "Some task of this run writes outside its arrays, or that node's memory is faulty."
            )
            self.fail(key.step, f"{what}, on {self._me.name}, and not for the first time\n{cause}")

    def _announce(self, message: _News) -> None:
        if isinstance(message, Broken) and message.cause:  # This node's memory is in doubt.
            self.memo.give_up()
            self.launchers.distrust()
        if message not in self._news:
            self._news.append(message)
            self._tell_leader(message)

    def _amend_inventory(self) -> None:
        """The vault fetches saved pieces during a search too, and their source may then be lost."""
        self._unlisted = False
        for old in [each for each in self._news if isinstance(each, Inventory)]:
            self._news.remove(old)
            self._announce(structs.replace(old, copies=Holding.of(list(self._held.values()))))

    def _report_rebuilt(self) -> None:
        if self._rebuild and (news := self._rebuild.news(self.record, self._held)):
            self._announce(news)

    def _is_asked(self) -> bool:
        """Whether the leader waits for inventories: in a recovery, or to mend a stopped run."""
        return self.record.generation > self.record.attempt and self.record.phase != Phase.DELETED

    def _named(self) -> bool:
        return self.record.plan.member.get(self._me.name) == self._me

    def _stop_program(self) -> None:
        self._recast = 0
        if self.program != "absent":
            self.program = "absent"
            self._out.append(StopProgram(self.record.id))

    def _manage_program(self) -> None:
        record = self.record
        needed = self.active and self._named() and self._me.name in record.plan.workers
        needed = needed and bool(self._hardware.cpus)  # The plan may be from when it had some.
        needed = needed and record.bound_engine in ("", engine_of(self._hardware.version))
        # Loading it again could take longer than a node has to return to work.
        kept = needed or (self.active and self._returning)
        is_recast = self._recast and record.spec.is_gang  # Its processes need another library.
        if is_recast or not (kept and self._bundle == record.spec.bundle):
            self._stop_program()
        if self._recast:
            self._announce(Recast(record.id, record.generation, self._recast))
        if self.program == "absent" and needed:
            self.program, self._bundle = "unpacking", record.spec.bundle
            self._out.append(AskVault(vault.Unpack(record.id, self._bundle)))

    def _proceed(self, now: float) -> None:
        record = self.record
        if not self._named():
            if self.attempt:
                self.attempt.board.trim()
                self._checks.end_attempt()
            self.attempt = None
        elif self.attempt:
            self.attempt.update(record)
        elif record.phase is Phase.RUNNING and self._surveyed:
            start = structs.replace(record, saved=record.reach)  # Adopted steps are not redone.
            rows = 2 * len(self._hardware.cpus)  # Each core has a second, for its host.
            self.board = self.board or self._hardware.make_board(rows)
            if thrift := self.lookahead.thrift:
                self.board.economise(strictly=thrift is Thrift.STRICT)
            self.memo.begin_attempt(self.board, len(self._hardware.cpus))
            self.attempt = Attempt(
                self._me.name,
                self._hardware,
                self.board,
                start,
                self._ring,
                self.healed,
                self.sampling,
                self._predictors,
                self.lookahead,
                self._checks,
                self._held,
                self._out,
                functools.partial(self.logs.part_done, record.generation),
            )
            self.attempt.update(record)
            self._rebuild = None if record.saving else Rebuild(self._me.name, record)
        self._report_rebuilt()
        early, self._early = self._early, []
        for node, message in early:
            self.on_peer(node, message, now)
