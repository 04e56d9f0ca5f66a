"""One generation of one run on one node: follows each piece from its task to two disks.

    piece n-1 --simulate--> piece n --analyse--> carried state n, and on partition 0 result n

A recovery throws the whole attempt away, so nothing here has to undo anything.
"""

import functools
import itertools
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence

from lockstep.board import Board, Job
from lockstep.node.core.effects import CarryHalos, Effect, SettleAgain, ToPeer
from lockstep.node.core.gang.gang import Gang
from lockstep.node.core.gang.probes import Probes
from lockstep.node.core.hardware import Hardware
from lockstep.node.core.metrics.idle_time import Waits
from lockstep.node.core.replication.copies import Blobs, Copies
from lockstep.node.core.replication.file_checks import FileChecks
from lockstep.node.core.replication.memory_window import MemoryWindow
from lockstep.node.core.replication.migration import Handovers
from lockstep.node.core.replication.sealing import Sealing
from lockstep.node.core.replication.tree import Words
from lockstep.node.core.replication.vouching import Vouching
from lockstep.node.core.scheduling.chores import Chores
from lockstep.node.core.scheduling.costs import Predictor
from lockstep.node.core.scheduling.partition_graph import Part
from lockstep.node.core.scheduling.priority import (
    Backfill,
    Deadline,
    arrange,
    is_overdue,
    would_delay_result,
)
from lockstep.node.core.scheduling.ready_queue import (
    GangTurn,
    Item,
    OwnTask,
    ReadyQueue,
    Rerun,
    StolenTask,
    Tenant,
    Unfolding,
    queue_ready,
)
from lockstep.node.core.scheduling.speed import Speedometer
from lockstep.node.core.scheduling.steps import Pipeline, Stage
from lockstep.node.core.stealing.comparisons import Comparisons
from lockstep.node.core.stealing.overdue import Overdue
from lockstep.node.core.stealing.rejoin import Healed, Rejoin
from lockstep.node.core.stealing.reruns import Reruns
from lockstep.node.core.stealing.sampling import Sampling
from lockstep.node.core.stealing.shipping import Ring, Shipping
from lockstep.protocol import peer
from lockstep.protocol.control import Progress
from lockstep.protocol.graph import START, Blob, Packed, Side, digest_of, split_written
from lockstep.protocol.record import Copy, Key, Kind, Member, RunRecord
from lockstep.protocol.result import Receipt
from lockstep.protocol.steering import in_force
from lockstep.protocol.uses import Use
from lockstep.protocol.work import Called, Turned, Unfolded
from lockstep.words import count

_KIND_OF = {Side.SIMULATION: Kind.PIECE, Side.ANALYSIS: Kind.CARRY}
_STORY_LINES = 3
_PACE_PARTITION_S = 1e-4  # A node with thousands of partitions adds up their costs less often.
_POSTED_WORDS_MAX = 50_000
"""In one turn of the agent: some 3,000 tasks, or a millisecond."""
_QUEUED_TASKS_MAX = 10_000  # Some 30 ms. One block can make any number ready.


class Attempt:
    def __init__(
        self,
        here: str,
        hardware: Hardware,
        board: Board,
        record: RunRecord,
        ring: Ring,
        healed: Healed,
        sampling: Sampling,
        predictors: Sequence[Predictor],
        lookahead: MemoryWindow,
        checks: FileChecks,
        held: dict[Key, Copy],
        out: list[Effect],
        part_done: Callable[[Stage, int], None],
    ) -> None:
        self.record = record
        cores = len(hardware.cpus)
        self.board = board
        self.lanes: list[ReadyQueue] = []
        self.lanes += [
            ReadyQueue(record, side, board, self.lanes, predictors[side]) for side in Side
        ]
        # Timers hold the rows of sleeping tasks on virtual cores, and only the agent has those.
        shifts = not (hardware.virtual and record.spec.sleeping)
        first = START if record.saved < 0 and not record.spec.is_gang else record.saved + 1
        self.simulation = Pipeline(here, self.lanes[Side.SIMULATION], first, shifts)
        self.analysis = Pipeline(here, self.lanes[Side.ANALYSIS], record.published + 1, shifts)
        self.pipelines = (self.simulation, self.analysis)
        self.copies = Copies(here, record, held, lookahead, checks, out, self)
        self.handovers = Handovers(self.copies, self._send_reliably)
        self.words = Words(self._send)
        self.vouching = Vouching(here, self.copies, checks, self.words)
        self.sealing = Sealing(here, record, self.words, out, self._note_news)
        self.shipping = Shipping(
            here, cores, hardware.memory_bytes, record, ring, self.lanes, self._send
        )
        self.homecoming = Rejoin(here, self.lanes, self.shipping, healed, self._send)
        self.reruns = Reruns(
            here, record, self.lanes, sampling.signature_for, self._send, checks.after
        )
        self.overdue = Overdue(self.reruns, self.lanes, self._finish_task)
        self.comparisons = Comparisons(sampling, self.reruns, hardware.memory_bytes, checks.hold)
        self.gang: Gang | None = None
        if record.spec.is_gang:
            probes = Probes(here, sampling, checks.hold, self.comparisons.found)
            self.gang = Gang(
                here, record, self.pipelines, out, self._send_reliably, self._made, probes
            )
        self.reserve = Backfill(cores)
        self._deadline = Deadline()
        self.waits = Waits(board, self.pipelines)
        self.has_news = False  # The leader should get `progress`.
        # Peers that were sent what cannot be sent again, and the last step that needs it.
        self.relied_on: dict[Member, int] = {}
        self.repeated_s = 0.0
        self._here = here
        self._healed = healed
        self._out = out
        self._part_done = part_done
        self._checks = checks
        self._sampling = sampling
        self._returning: set[StolenTask] = set()  # Done, and waiting for a check.
        self._pieces: dict[tuple[int, int], Blobs] = {}  # By the step and partition they start.
        self._carries: dict[tuple[int, int], Blobs] = {}
        self._undoubled: dict[Key, Part] = {}  # By piece: the analysis that withholds its digest.
        self._receipts: dict[int, Receipt] = {}
        self._lingered_s = board.idle_s(range(cores))
        self._cores = cores
        self._pace_at = 0.0
        self._unposted: deque[Part] = deque()
        self._unqueued: deque[Job] = deque()
        self._chores = Chores(lambda: out.append(SettleAgain()))
        self._first_step = first
        self._lookahead = lookahead
        lookahead.begin_attempt(record.published)
        self._chores.add(self._restore, self._to_restore(record))
        self.update(record)

    def update(self, record: RunRecord) -> None:
        """Takes a later record of the same generation, with its credits."""
        self.record = record
        self._lookahead.on_published(record.published)
        for key in [key for key in self._undoubled if key.step <= record.saved]:
            self._undoubled.pop(key).release_digest()
        self.copies.update(record)
        self.handovers.update(record)
        self.words.forget_through(record.published)
        self.sealing.update(record)
        self.shipping.update(record)
        self.homecoming.update(record)
        self.reruns.update(record)
        if self.gang:
            self.gang.record = record
        if record.saved >= 0:
            self.simulation.close_through(record.saved)
        self.analysis.close_through(record.published)
        self._carries = {at: each for at, each in self._carries.items() if at[0] > record.published}
        while record.may_start(self.analysis.next_step):
            self._open(self.analysis)
        while record.may_start(self.simulation.next_step) and not record.degraded:
            self._open(self.simulation)
        self._chores.add(self._carry, _take_before(self._carries, self.analysis.next_step))
        self._chores.add(self._credit, _take_before(self._pieces, self.simulation.next_step))

    def tick(self, meter: Speedometer, cores: int, spared: bool, now: float) -> None:
        """The run has so many of the node's `cores`. An earlier attempt may have `spared` tasks."""
        if now >= self._pace_at:
            partitions = self.record.plan.layouts[-1].partitions_of.get(self._here, ())
            self._pace_at = now + _PACE_PARTITION_S * len(partitions)
            for usage in () if self.shipping.is_sure else self.simulation.unreported():
                meter.add(usage)  # Peers must not see a guess for as long as a report takes.
            load_s = sum(each.gauge(0, meter.share).cost_s for each in self.pipelines) / cores
            is_sure = self.analysis.computed_through() >= max(self._first_step, 0)
            pace = peer.Pace(meter.share, meter.clock, load_s, is_ahead=spared and not is_sure)
            self.shipping.set_pace(pace, is_sure)
        self.shipping.tick(now)
        self.comparisons.hasten(self.shipping.weighty, bool(self._healed))
        if self._healed:
            self.shipping.return_blocked(now)
        if self.gang:
            self.gang.tick(now)

    def arrange(self, owned: Mapping[Tenant, int], is_crowded: bool) -> None:
        """Before cores are given out: settles which program wins one that both want."""
        behind = self.simulation.computed_through() - self.analysis.computed_through()
        # On a crowded node other runs fill the simulation's waits, so a reserve would only delay.
        overdue = is_crowded or self._deadline.has_passed or self.is_overdue()
        circumstances = (bool(self.shipping.away), self.reserve.wanted, overdue)
        is_open, loan = (
            ((True, True), self.gang.loan)
            if self.gang
            else arrange(self.lanes, self.record.spec.policy, behind, owned, *circumstances)
        )
        self.shipping.is_overdue = self.is_overdue()
        for lane, sign in zip(self.lanes, (1, -1), strict=True):
            yields = not self.gang and would_delay_result(lane, self.record) and self.is_overdue()
            is_wanted = lane.side in self.homecoming.volunteers
            lane.steer(is_open[lane.side] and not yields, sign * loan, is_wanted)

    def trade(self, idle: int, now: float) -> None:
        """After cores have been given out: offers tasks to other nodes, or asks for theirs."""
        idle = max(idle, self.gang.division.spare) if self.gang else idle
        spare = self.shipping.settle(idle, now)
        for lane in self.lanes:
            lane.warn_after(spare)

    def ready_for(self, node: str, message: peer.PeerMessage) -> bool:
        """A peer may have heard of a credit or a newcomer first. Its messages wait for ours."""
        if isinstance(message, peer.Want | peer.Repeat):
            return node in self.record.plan.member
        if isinstance(message, peer.Seal):  # Its holders may not have heard of their step yet.
            return message.step <= self.record.last_placed
        return not isinstance(message, peer.Volunteer) or node in self.record.plan.crew

    def on_peer(self, node: str, message: peer.PeerMessage, now: float) -> None:
        self.board.adopt(message.blobs)
        match message:
            case peer.Want():
                self.copies.want(node, message.key)
            case peer.Handover():
                self._take_over(message)
            case peer.PieceStored():
                self.copies.stored_elsewhere(message.key)
            case peer.Vouch():
                self.vouching.on_vouch(node, message)
            case peer.Carried() | peer.Seal() | peer.Sealed():
                self.sealing.on_peer(node, message)
            case peer.Fence() if self.gang:
                self.gang.on_peer(message)
            case peer.Offer():
                self.shipping.on_offer(node, message.pace)
            case peer.Steal():
                self.shipping.on_steal(node, message, now)
            case peer.Volunteer():
                self.homecoming.on_volunteer(node, message, now)
            case peer.Shipment():
                self.shipping.on_shipment(node, message)
            case peer.Repeat() | peer.Repeated():
                self.reruns.on_peer(node, message)
            case peer.Returned(usage=usage):
                if (item := self.shipping.on_returned(message)) and usage:
                    usage.cost_s *= message.pace.clock / self.shipping.pace.clock  # As if run here.
                    self.pipelines[item.lane.side].finish(item, message.blobs, usage)
                elif usage:
                    self.repeated_s += usage.useful_s

    def on_done(self, item: Item, reply: Called | Unfolded | Turned) -> None:
        if isinstance(reply, Turned):
            assert isinstance(item, GangTurn) and self.gang
            self.gang.turned.append((item, reply))
        elif isinstance(reply, Unfolded):
            assert isinstance(item, Unfolding)
            self.pipelines[item.lane.side].graphs.keep(item, reply.graph)
            self._add_graph(item, reply.graph)
        elif isinstance(item, Rerun):
            self.reruns.on_ended(item, reply)
        elif isinstance(item, OwnTask):
            self.comparisons.on_done(item, reply)
            self._finish_task(item, reply)
        else:
            assert isinstance(item, StolenTask)
            self._returning.add(item)
            self.comparisons.on_done(item, reply)
            give_back = functools.partial(self._give_back, item, reply)
            self._checks.after_step(item.lane.side, item.step, give_back)

    def collect(self, now: float) -> None:
        """Acts on what has happened on the board, whether through the agent or a worker."""
        self.comparisons.tick(self.shipping.pace.load_s, now)
        self._chores.do_some()
        while self.gang and self.gang.turned:
            self.gang.on_turned(*self.gang.turned.pop(), now)
        words = self._post_some(_POSTED_WORDS_MAX)
        tasks = self._queue_some(_QUEUED_TASKS_MAX) if self._unqueued else _QUEUED_TASKS_MAX
        while news := self.board.collect():
            ready, unlinked, ended = news
            self._unqueued += ready
            tasks = self._queue_some(tasks)
            for node in unlinked:
                self._link(node)
            self._chores.add(self._computed, zip(ended, itertools.repeat(now)))
            words = self._post_some(words)
        if self._unposted or self._unqueued:
            self._out.append(SettleAgain())
        for lane in self.lanes:
            lane.short.look()

    def note_waste(self, free: int, now: float) -> None:
        """`free` cores have found nothing to run."""
        simulated = self.simulation.computed_through()
        # Keeping analysis back cannot help a simulation that waits for a credit.
        counts = simulated + 1 < self.simulation.next_step
        traded = len(self.shipping.away) + self.shipping.guests
        before_s, self._lingered_s = self._lingered_s, self.board.idle_s(range(self._cores))
        self.reserve.add_idle((self._lingered_s - before_s) * counts)
        self.reserve.observe(simulated, free * counts, traded, now)
        analysed = self.analysis.computed_through()
        self._deadline.observe(simulated, analysed, self.is_overdue(), now)

    def progress(self, now: float) -> Progress:
        self.has_news = False
        stored, analysed = (pipeline.done_work(now) for pipeline in self.pipelines)
        receipts = list(self.sealing.receipts)
        heading, awaits = (self.record.id, self.record.generation), self.copies.await_homes
        return Progress(*heading, stored, analysed, receipts, awaits_homes=awaits)

    def is_overdue(self) -> bool:
        """Whether readers have had no result since a recovery, or a node has just come back."""
        return is_overdue(self.record) or bool(self._healed)

    def held_back(self) -> bool:
        """Whether the simulation has finished all that the lag limit and memory allow."""
        step = min(self.simulation.next_step, self.record.published + self._lookahead.steps + 1)
        ended = self.simulation.computed_through() == step - 1 and step <= self.record.last_step
        return ended and not self._awaits_placement()

    def limit(self) -> Use:
        """What a core waits for while no task is ready."""
        record, simulated = self.record, self.simulation.computed_through()
        if self._here not in record.plan.placement(record.published + 1).nodes:
            return Use.NO_PARTITION
        if self._awaits_placement():
            return self.copies.delay(record.saved + 1) or Use.WAIT_COMMIT
        ended = simulated >= record.last_step
        if not (ended or self.held_back()):
            return Use.WAIT_TASK if self.simulation.lane.open else Use.WAIT_POLICY
        if self._lookahead.steps == 1 and not ended:  # With room for two, the programs overlap.
            return Use.WAIT_MEMORY
        # An analysis that is further on will be done before its copies are. One whose step is not
        # saved cannot end.
        analysed, due = self.analysis.computed_through(), min(simulated, record.saved)
        behind = analysed < due and (ended or analysed <= record.published + 1)
        if behind and not self.copies.keeping:
            return Use.WAIT_ANALYSIS
        delay = self.copies.delay(record.published + 1) or self.copies.delay(record.saved + 1)
        return delay or (Use.WAIT_DISK if self.sealing.requests else Use.WAIT_COMMIT)

    def stuck(self, lanes: list[ReadyQueue]) -> str | None:
        """When nothing here is queued, away or with the vault: what waits for what."""
        busy = self.copies.busy or self.shipping.away or self._unposted or self._chores
        has_tasks = self._unqueued or any(one.waiting for one in lanes if one.open)
        if busy or self._checks.busy or self.sealing.requests or has_tasks:
            return None
        # The analysis of a step that may not be saved yet waits for that, which is no stall.
        record = self.record
        due = (
            each
            for n, each in self.analysis.stages.items()
            if n <= record.saved or record.may_copy(n)
        )
        stages = (*self.simulation.stages.values(), *due)
        ordered = sorted(stages, key=lambda stage: (stage.flow.step, stage.flow.side))
        waits = (line for stage in ordered for line in stage.flow.waits())
        of_gang = self.gang.waits() if self.gang else []
        return "\n".join([*of_gang, *itertools.islice(waits, _STORY_LINES)])

    def state_of(self, step: int) -> list[str]:
        lines = []
        for pipeline in self.pipelines:
            side, stage = pipeline.lane.side, pipeline.stages.get(step)
            if stage is None:
                state = "is over" if step < pipeline.next_step else "may not begin yet"
                lines.append(f"its {side} {state}")
            else:
                left = f"{stage.computing} to compute and {stage.storing} to store"
                lines.append(f"its {side} has {count(len(stage.partitions), 'partition')}: {left}")
                lines += itertools.islice(stage.flow.waits(), _STORY_LINES)
        return [*lines, f"idle cores count under {self.limit().name.lower()}"]

    def validate(self, running: Sequence[Item]) -> None:
        """`running` is what holds the node's rows."""
        record = self.record
        for pipeline in self.pipelines:
            pipeline.validate()
            for step, stage in pipeline.stages.items():
                assert step <= record.last_placed, f"step {step} began without its credit"
                assert all(self._owns(step, partition) for partition in stage.tallies)
        assert sum(lane.loan for lane in self.lanes) == 0, "a loan made cores"
        assert self.copies.requests >= 0, "the vault answered twice"
        queued = (entry[2] for lane in self.lanes for entry in lane.heap)
        items = [*(item for item in running if not item.is_moot), *queued, *self._returning]
        if not self.board.broken:
            self.shipping.validate([item for item in items if item.lane in self.lanes])

    def _give_back(self, guest: StolenTask, reply: Called) -> None:
        self._returning.remove(guest)
        self._sampling.note_work(guest.step)
        self.shipping.give_back(guest, reply.outputs, reply.usage)
        ended = self.analysis.computed_through() >= self.record.last_step
        self.has_news |= ended and not self.shipping.guests  # No report may follow.

    def _awaits_placement(self) -> bool:
        """Whether only the saving of an earlier step keeps the simulation from going on."""
        record = self.record
        placed = record.last_placed
        last = min(record.last_credited, record.last_step, record.published + self._lookahead.steps)
        return placed < last and self.simulation.computed_through() == placed

    def _to_restore(self, record: RunRecord) -> Iterator[tuple[Key, str, bool]]:
        layout = record.plan.layouts[0]
        backed_up = [node for node, partner in layout.partner_of.items() if partner == self._here]
        for restore in record.plan.restores:
            for node in (self._here, *backed_up):
                for partition in layout.partitions_of.get(node, ()):
                    key = record.key(restore.kind, restore.step, partition)
                    yield key, restore.source(partition), node == self._here

    def _restore(self, key: Key, source: str, owns: bool) -> None:
        """Brings what the recovery found to its new holders, and into the owner's memory."""
        if not self.copies.holds(key):
            self._want(source, key)
        if owns:
            self.copies.load(key)

    def _credit(self, step: int, partition: int, piece: Blobs) -> None:
        self._start(step, partition, piece)
        if (step, partition) not in self._pieces:
            self.waits.credited()

    def _open(self, pipeline: Pipeline) -> None:
        step = pipeline.next_step
        for partition in pipeline.open(self.record.plan.placement(step)).partitions:
            if step == (0 if self.gang else START) and pipeline is self.simulation:
                self._pieces[step, partition] = {}
            elif step == 0 and pipeline is self.analysis:
                self._carries[step, partition] = {}

    def _start(self, step: int, partition: int, piece: Blobs) -> None:
        """Simulates a step from the piece before it, once the step has its credit and room."""
        if step >= self.simulation.next_step:
            self._pieces[step, partition] = piece
        elif step in self.simulation.stages:
            if not self._owns(step, partition):
                self._hand_over(Side.SIMULATION, step, partition, piece)
            elif not self._lookahead.admit(step):
                self._pieces[step, partition] = piece
            elif self.gang:
                self.gang.offer(step, partition, piece)
            else:
                self._unfold(self.simulation, step, partition, piece)

    def _analyse(self, step: int, partition: int, piece: Blobs) -> None:
        if step in self.analysis.stages and self._owns(step, partition):
            if self.record.may_keep(step):  # So wherever its result is found, its pieces are kept.
                self.copies.store(self.record.key(Kind.KEPT, step, partition), piece)
            else:
                self._unfold(self.analysis, step, partition, piece)

    def _finish_task(self, task: OwnTask, reply: Called) -> None:
        if reply.receipt is not None:
            self._receipts[task.step] = reply.receipt
        self.pipelines[task.lane.side].finish(task, reply.outputs, reply.usage)

    def _unfold(self, pipeline: Pipeline, step: int, partition: int, piece: Blobs) -> None:
        cores = self.record.plan.placement(step).cores
        steering = in_force(self.record.spec.steering, step) if pipeline is self.analysis else ""
        item = Unfolding(pipeline.lane, step, partition, piece, cores, steering)
        if (graph := pipeline.graphs.find(item)) is None:
            pipeline.lane.push(item)
        else:
            self._add_graph(item, graph)

    def _add_graph(self, item: Unfolding, graph: Packed) -> None:
        pipeline, at = self.pipelines[item.lane.side], (item.step, item.partition)
        part = pipeline.add(pipeline.stages[item.step], item.partition, graph, item.piece)
        self.comparisons.on_unfolded(part, pipeline.stages[item.step].partitions)
        self._unposted.append(part)
        if pipeline is self.analysis:
            # So a result proves that its step was saved, to a recovery that has no other proof.
            if self.copies.is_doubled(key := self.record.key(Kind.PIECE, *at)):
                part.release_digest()
            else:
                self._undoubled[key] = part
            if at in self._carries:
                part.carry(self._carries.pop(at))

    def _carry(self, step: int, partition: int, blobs: Blobs) -> None:
        stage = self.analysis.stages.get(step)
        if stage is not None and partition in stage.flow.parts:
            stage.flow.parts[partition].carry(blobs)
        elif stage is not None and not self._owns(step, partition):
            self._hand_over(Side.ANALYSIS, step, partition, blobs)
        else:
            self._carries[step, partition] = blobs

    def _hand_over(self, side: Side, step: int, partition: int, blobs: Blobs) -> None:
        if self._owns(step - 1, partition):  # Only its maker does, so it never runs twice.
            self.handovers.give(side, step, partition, blobs)

    def _take_over(self, handover: peer.Handover) -> None:
        step, partition, blobs = handover.step, handover.partition, self.handovers.take(handover)
        self.waits.explain(Use.WAIT_HALO)  # For another node's tasks, and not for any disk.
        if handover.side is Side.SIMULATION:
            self._lookahead.on_piece(step - 1, partition, sum(b.nbytes for b in handover.blobs))
            self._start(step, partition, blobs)
        else:
            self._carry(step, partition, blobs)

    def _owns(self, step: int, partition: int) -> bool:
        return self.record.plan.placement(step).owner(partition) == self._here

    def _post_some(self, words: int) -> int:
        """Returns how many of the `words` are left."""
        while self._unposted and words > 0:
            posted, done = self._unposted[0].post(words)
            self.waits.posted(self._unposted[0].flow.side)
            words -= posted
            if done:
                self._unposted.popleft()
        return words

    def _queue_some(self, most: int) -> int:
        """Returns how many more may be queued."""
        count = min(most, len(self._unqueued))
        queue_ready(self.lanes, [self._unqueued.popleft() for _ in range(count)])
        return most - count

    def _link(self, node: str) -> None:
        if (member := self.record.plan.member.get(node)) is None:
            self.board.unlink(node, whole=False)
        else:
            self._out.append(CarryHalos(self.record.id, self.record.generation, member))

    def _computed(self, part: Part, now: float) -> None:
        step, pipeline = part.flow.step, self.pipelines[part.flow.side]
        pipeline.harvest(part)
        if not self.board.broken:
            self.waits.ended(part, pipeline.stages[step])
        if made := part.close():
            self._made(pipeline.stages[step], part.partition, made[0], now, made[1])

    def _made(
        self, stage: Stage, partition: int, blobs: Blobs, now: float, result: Blob | None = None
    ) -> None:
        step, pipeline = stage.flow.step, self.pipelines[stage.flow.side]
        if stage.flow.side is Side.ANALYSIS:
            blobs, written = split_written(blobs)
            self.copies.write(step, partition, written)
            self.has_news |= self.copies.await_homes
        nbytes = sum(blob.nbytes for blob in blobs.values())
        stage.computed(partition, digest_of(step, partition, blobs), nbytes, now)
        pipeline.lane.finish(step == self.record.last_step and not stage.computing)
        if step != START:
            self.copies.store(self.record.key(_KIND_OF[stage.flow.side], step, partition), blobs)
            self._part_done(stage, partition)
        if stage.flow.side is Side.SIMULATION:
            self._lookahead.on_piece(step, partition, nbytes)
            self._analyse(step, partition, blobs)
            self._start(step + 1, partition, blobs)
        else:
            self.vouching.analysed(step, result, is_last=not stage.computing)
            self._carry(step + 1, partition, blobs)

    def on_stored(self, key: Key, blobs: Blobs) -> None:
        if key.kind is Kind.KEPT:
            self._unfold(self.analysis, key.step, key.partition, blobs)
        elif key.kind is Kind.WRITTEN:
            self.vouching.on_written(key.step)
        elif key.kind is Kind.RESULT:
            self.sealing.stored(self._receipts.pop(key.step))
        else:
            if (part := self._undoubled.pop(key, None)) is not None:
                part.release_digest()
            pipeline = self.simulation if key.kind is Kind.PIECE else self.analysis
            stage = pipeline.stages[key.step]
            stage.stored()
            self.has_news |= not stage.storing
            if key.kind is Kind.CARRY and not stage.storing:
                self.sealing.carried(key.step)
            self.handovers.on_stored(key)

    def _note_news(self) -> None:
        self.has_news = True

    def on_loaded(self, key: Key, blobs: Blobs, now: float) -> None:
        self.board.adopt(blobs.values())
        holders = self.record.plan.layout(key.step).holders(key.partition)
        self.waits.explain(Use.WAIT_DISK if self._here in holders else Use.WAIT_COPY)
        if key.kind is Kind.CARRY:
            self._carry(key.step + 1, key.partition, blobs)
            return
        if key.step < self._first_step:
            self._analyse(key.step, key.partition, blobs)
        if key.step + 1 >= self._first_step:
            self._start(key.step + 1, key.partition, blobs)

    def _want(self, node: str, key: Key) -> None:
        self._send_reliably(node, peer.Want(key.run, self.record.generation, [], key), key.step + 1)

    def _send_reliably(self, node: str, message: peer.PeerMessage, step: int) -> None:
        if member := self.record.plan.member.get(node):
            self.relied_on[member] = max(step, 0, self.relied_on.get(member, 0))
            self._send(node, message)

    def _send(self, node: str, message: peer.PeerMessage) -> None:
        if (member := self.record.plan.member.get(node)) is not None:
            self._out.append(ToPeer(member, message))


def _take_before(waiting: dict[tuple[int, int], Blobs], step: int) -> list[tuple[int, int, Blobs]]:
    return [(*at, waiting.pop(at)) for at in [at for at in waiting if at[0] < step]]
