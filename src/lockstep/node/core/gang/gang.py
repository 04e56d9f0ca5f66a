"""One node's part of a gang, for one attempt.

The ranks run in turns, and hold no core between two. Before each turn all nodes meet in a fence,
so that no rank spins while another node lacks the step's credit, or is busy with its analysis.
"""

import functools
from collections import defaultdict
from collections.abc import Callable

from msgspec import structs

from lockstep.errors import ProgramError
from lockstep.node.core.effects import Effect, Log, SettleAgain, TellLauncher
from lockstep.node.core.gang import sharing
from lockstep.node.core.gang.division import Division
from lockstep.node.core.gang.failures import Failure, Failures
from lockstep.node.core.gang.fences import Fences
from lockstep.node.core.gang.probes import Probes
from lockstep.node.core.gang.replay import DIFFERS
from lockstep.node.core.gang.schedule import Order
from lockstep.node.core.gang.states import Event, State
from lockstep.node.core.gang.stint import Stint
from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.priority import is_overdue
from lockstep.node.core.scheduling.ready_queue import GangTurn
from lockstep.node.core.scheduling.steps import Pipeline, Stage
from lockstep.protocol import work
from lockstep.protocol.gang import (
    Figures,
    Piece,
    RankReport,
    add_marks,
    is_final,
    joined,
    with_earlier_state,
    with_unchanged_files,
)
from lockstep.protocol.graph import Packed
from lockstep.protocol.peer import Fence
from lockstep.protocol.record import RunRecord

_ONE_TASK = Packed(b"", b"", 0, {GangTurn.NAME: 1}, 1, [], {}, {}, {}, None, width=1)
_NOTICE = " notice "  # In a key, between the launcher's name and the topic.


class Gang:
    def __init__(
        self,
        here: str,
        record: RunRecord,
        pipelines: tuple[Pipeline, Pipeline],
        out: list[Effect],
        send: Callable[[str, Fence, int], None],
        made: Callable[[Stage, int, Piece, float], None],
        probes: Probes,
    ) -> None:
        self.record = record
        self.launchers: set[str] = set()  # Those that are to live on.
        self.failures: list[Failure] = []  # For the run to take.
        self.failed_steps = Failures(here)  # On this node, in earlier attempts.
        self.turned: list[tuple[GangTurn, work.Turned]] = []  # Until the attempt collects.
        self.loan = 0  # The cores that it has from the analysis for now, or gives to it.
        self._here, self._first_step = here, record.saved + 1
        self._simulation, self._analysis = pipelines
        self._lane = self._simulation.lane
        self.division = Division(self._analysis, out)
        self._out = out
        self._made = made
        self._probes = probes
        self._send_reliably = send
        self._fences = Fences(here, self._send)
        self._courtesy = sharing.Courtesy()
        self._pieces: defaultdict[int, dict[int, Piece]] = defaultdict(dict)
        self._stint: Stint | None = None
        self._has_stopped = self._is_lasting = False
        self._keeps_rows_until = 0.0

    def offer(self, step: int, partition: int, piece: Piece) -> None:
        """A step has its credit, and this is the partition's piece of the step before."""
        self._pieces[step][partition] = piece

    def arrange(self, table: CoreTable, program: work.Loaded, now: float) -> None:
        """Asks for the next turn if it is time."""
        owned, running = table.owned, table.running
        lane, policy, stint = self._lane, self.record.spec.policy, self._current_stint()
        self._is_lasting = program.is_lasting
        # A result of an older step is not enough: a node that is back has had no part in it.
        is_older = self._first_step > 0 and self.record.published < self._first_step
        is_urgent = self.record.id in table.urgent
        self.division.is_overdue = is_older or is_urgent or is_overdue(self.record)
        self.division.arrange(self.record, table, program.is_malleable)
        if stint is not None:
            self.division.fit(self.record, table, len(stint.ranks), stint.step, now)
            if stint.state is State.RESTING and self._is_ready(stint, table, now):
                if not self.division.pauses:
                    self._keeps_rows_until = now + sharing.FENCE_S
                    self._out.append(SettleAgain(sharing.FENCE_S))
                self._declare_ready(stint, table)
        lane.keeps_rows = stint is not None and now < self._keeps_rows_until
        if policy.lends:
            rows = lane.width if lane.waiting or lane.keeps_rows else running[lane.tenant]
            self.loan = rows - owned[lane.tenant]

    def tick(self, now: float) -> None:
        """Repeats the notices that may have come before their launcher was there."""
        stint = self._stint
        if stint and stint.order and stint.order.is_launch and stint.state.has_begun_turn:
            self._out += stint.notices

    def on_peer(self, fence: Fence) -> None:
        name, is_notice, topic = fence.key.partition(_NOTICE)
        stint = self._stint
        if not is_notice:
            self._fences.receive(fence)
        elif stint and stint.name in name and self._fences.spread(stint.layout.nodes, fence):
            stint.notices.append(TellLauncher(self.record.id, name, work.Fenced(fence.data, topic)))
            self._out.append(stint.notices[-1])

    def on_launcher(
        self, item: GangTurn, message: work.Fenced | work.Unanswered | work.Vacated
    ) -> None:
        if not (stint := self._stint) or (name := item.turn.launcher) not in self.launchers:
            return
        if isinstance(message, work.Vacated):
            self.division.on_vacated(message.core)
        elif isinstance(message, work.Unanswered):
            # If the agents' link breaks too, the run recovers. A fence that is not open is ignored.
            for at, node in enumerate(stint.layout.nodes):
                if at in message.nodes and node != self._here:
                    self._send(node, structs.replace(self._part("", b"", Figures()), is_total=True))
        elif message.topic:
            notice = self._part(name + _NOTICE + message.topic, message.data, Figures())
            self._fences.spread(stint.layout.nodes, notice)
        else:
            stint.fences += 1
            part = self._part(f"{name} fence {stint.fences}", message.data, Figures())
            self._fences.enter(stint.layout.nodes, part, functools.partial(self._fenced, name))

    def on_turned(self, item: GangTurn, reply: work.Turned, now: float) -> None:
        stint = self._stint
        if not (stint and stint.order and item.turn.launcher in self.launchers):
            return
        stint.on_turned(order := stint.order, reply, self._pieces.get(stint.step, {}))
        self.division.on_turned(self.record.id, reply)
        if stint.has_left:
            return
        if item.turn.is_probed:
            self._vote(stint, reply.reports)
        if order.is_new:
            waits_s = max(reply.waits_s, sum(e.waited_s for e in reply.reports) + reply.lent_s)
            self._simulation.stages[stint.step].engaged_core_s = reply.usage.cost_s - waits_s
            self._keep(stint, order, reply.reports, now)

    def on_lost(self, item: GangTurn, error: str, tries: int) -> None:
        if item.turn.launcher in self.launchers:
            self.fail(error, tries)

    def fail(self, error: str, tries: int = 1, is_end: bool = False) -> None:
        """The ranks stay until the leader has heard, or their ends would fail other nodes' too."""
        stint = self._stint
        assert stint is not None
        is_trial = bool(stint.order and stint.order.is_trial)
        self.failures.append(Failure(stint.step, error, tries, is_end, is_trial))
        stint.on(Event.FAILURE)

    @property
    def in_flight(self) -> int:
        return self._fences.in_flight

    def waits(self) -> list[str]:
        if (stint := self._stint) is None or stint.state is State.RESTING:
            return []
        if stint.has_left:
            return [work.LEFT_ALONE.format(stint.figures.left)]
        return [f"simulation step {stint.step}: the gang waits for its other nodes"]

    def _current_stint(self) -> Stint | None:
        stint, record = self._stint, self.record
        if stint and stint.state.has_begun_turn and stint.step > record.last_step:  # It has failed.
            while self._lane.heap:
                self._lane.pop()
            self._lane.ticket = None
            self._has_stopped, self.launchers = True, set()
            self._end(stint, Event.STOP)
        elif (
            stint
            and stint.step < self._simulation.next_step
            and not stint.lasts_to(self.record, stint.step)
        ):
            self._end(stint, Event.MOVE)
            self._retire(stint)
        if self._stint is None and self._pieces and not self._has_stopped:
            pieces = self._pieces[step := min(self._pieces)]
            if len(pieces) == len(record.plan.placement(step).partitions_of[self._here]):
                self._stint = Stint(self._here, record, step, pieces)
        return self._stint

    def _end(self, stint: Stint, cause: Event) -> None:
        stint.on(cause)
        self._stint, self._keeps_rows_until, self.division.pauses = None, 0.0, True

    def _retire(self, stint: Stint) -> None:
        """Ranks on other nodes may still be in their last step, and need ours until it ends."""
        name = stint.launcher(is_trial=False)
        part = self._part(f"{name} end", b"", Figures())
        self._fences.enter(stint.layout.nodes, part, lambda _: self.launchers.discard(name))

    def _is_ready(self, stint: Stint, table: CoreTable, now: float) -> bool:
        owned, running = table.owned, table.running
        if stint.has_left:
            return True
        if self._is_lasting and self.launchers and not stint.turns:
            return False  # Other nodes may still need the ranks that are to serve it.
        if len(self._pieces.get(stint.step, ())) < len(stint.partitions):
            self.division.pauses = True
            return False
        policy, analysis, rows = self.record.spec.policy, self._analysis.lane, self._lane.width
        has_own_cores = not policy.lends and owned[analysis.tenant] > 0
        if has_own_cores or self._analysis.computed_through() >= stint.step - 1:
            return True
        if not (self.division.pauses or self.division.is_overdue):
            return True
        if policy.name == "turns":
            return False
        cores = sum(owned[tenant] for tenant in analysis.family)
        shares = self._lane.is_malleable and cores > 1 and not self.division.is_overdue
        shares = shares and self.division.left(self.record, table) > 0
        fills_waits = self.division.may_overlap(table) and not self.division.prefers_pause(cores)
        if fills_waits and self.division.do_waits_suffice:
            return True  # All nodes would stand still for this one's last tasks.
        if (shares or fills_waits) and self._analysis.computed_through() >= stint.step - 2:
            return True
        spare = max(0, cores - rows)
        busy = running[analysis.tenant] - analysis.short.idle - spare
        limit_s = sharing.patience_s(self.division.is_overdue, stint.figures.turn_s)
        limit_s = max(limit_s, sharing.MOVES_S * self._lane.is_malleable)
        wait_s = self._courtesy.wait_s(analysis.waiting, busy, rows, limit_s, now)
        if wait_s:
            self._out.append(SettleAgain(wait_s))
        elif wait_s == 0:
            self.division.note_tail(stint.step - 1 - (shares or fills_waits), busy)
        return wait_s == 0

    def _declare_ready(self, stint: Stint, table: CoreTable) -> None:
        record, step, cores = self.record, stint.step, sharing.cores_for(self.record, table)
        may_replay = stint.may_replay and not (stint.sizing or self.failed_steps.has_failed_trial)
        must_save = not may_replay or step == record.last_step or record.may_keep(step)
        is_awaited = not {*record.plan.owed}.isdisjoint(record.plan.crew)  # For a node's return.
        figures = structs.replace(
            stint.figures,
            must_save=must_save or is_awaited or not stint.lasts_to(self.record, step + 1),
            goes_on=not all(is_final(p, record.spec.steps) for p in self._pieces[step].values()),
            needs_pause=self._lane.width >= cores or self._analysis.computed_through() < step - 2,
            is_shared=table.granted != [record.id],
            cores=cores,
            analysis_cores=self.division.needs(record, table),
            lending_cores=self.division.lending,
        )
        stint.on(Event.READY)
        stint.turns += 1
        self._courtesy.reset()
        news, step_s = b"", stint.schedule.step_s
        if stint.sizing and self._lane.is_malleable:
            most = record.spec.policy.simulation_cores or len(table.rows)
            news = stint.sizing.news(min(most, len(table.rows)))
        elif stint.sizing:
            if step_s or not stint.sizes:
                stint.sizing.spare = sharing.wants_spare(record, cores, step_s, stint.sizing.spare)
            news = stint.sizing.news(cores - stint.sizing.spare)
        part = self._part(f"{stint.name} turn {stint.turns}", news, figures)
        self._fences.enter(
            stint.layout.nodes, part, functools.partial(self._queue_up, stint, table)
        )

    def _queue_up(self, stint: Stint, table: CoreTable, total: Fence) -> None:
        """Skeen's way to one order: each node proposes a ticket, and the highest counts."""
        if not total.figures.is_shared:
            self._begin_turn(stint, table, total)
            return
        self._lane.ticket = table.last_ticket = table.last_ticket + 1
        figures = structs.replace(total.figures, ticket=table.last_ticket)
        part = self._part(f"{total.key} ticket", total.data, figures)
        self._fences.enter(
            stint.layout.nodes, part, functools.partial(self._begin_turn, stint, table)
        )

    def _begin_turn(self, stint: Stint, table: CoreTable, total: Fence) -> None:
        figures, was_trial = total.figures, bool(stint.order and stint.order.is_trial)
        self._lane.ticket, table.last_ticket = None, max(table.last_ticket, figures.ticket)
        if stint.state is State.OVER or (not was_trial and self._stops(stint, figures)):
            return
        if stint.sizing and stint.sizing.follow(
            total.data, figures.turn_s, stint.schedule.launch_s
        ):
            self._resize(stint)
        order = stint.order = stint.schedule.next(figures, self.record.last_step)
        self.division.pauses, self._keeps_rows_until = (
            sharing.wants_pause(self.record, figures),
            0.0,
        )
        if was_trial and not order.is_trial:
            self.launchers.remove(stint.launcher(is_trial=True))
            verdict = stint.schedule.replays.name.lower()
            self._out.append(Log(f"run {self.record.id}: the gang's replays are {verdict}"))
        if order.is_new:
            self._begin_step(stint, order)
        stint.on(Event.MET)
        self.launchers.add(name := stint.launcher(order.is_trial))
        launch = stint.launch(self.record, order, self._is_lasting) if order.is_launch else None
        turn = work.Turn(name, order.step, order.wants_state, order.is_replay, launch)
        turn.all_are_idle = not (figures.trial_has_work if order.is_trial else figures.has_work)
        turn.is_last = order.is_new and order.step == self.record.spec.steps - 1
        turn.is_retry = order.is_replay or order.step in self.failed_steps
        end = self.record.spec.steps if order.is_new else stint.step
        if not {*stint.layout.nodes} <= {*self.record.plan.placement(stint.step + 1).nodes}:
            end = min(end, stint.step + 1)  # No later probe would try the node that leaves.
        turn.is_probed = self._probes.is_due(order, figures.turn_s, end)
        # A rank that has ended the last step has left `main`, and could not join again.
        follows = self._lane.is_malleable and order.is_new and not turn.is_last
        tell = functools.partial(self._tell, name) if follows else None
        self.division.begin_turn(figures, stint.schedule.step_s, tell)
        self._lane.width = self.division.width(self.record, table, len(stint.ranks), stint.step)
        self._lane.ticket = figures.ticket
        self._lane.push(GangTurn(self._lane, turn, stint.ranks, figures.turn_s))

    def _resize(self, stint: Stint) -> None:
        """The old ranks can go at once, since those of all nodes have ended their turn."""
        self.launchers.discard(stint.launcher(is_trial=False))
        stint.resize(self._pieces[stint.step])

    def _stops(self, stint: Stint, figures: Figures) -> bool:
        if figures.differs >= 0:
            self.fail(DIFFERS.format(figures.differs))
        elif figures.left >= 0 and figures.ended >= 0:
            self.fail(work.LEFT_ALONE.format(figures.left))
        elif figures.left >= 0 or not figures.goes_on:
            self.fail(work.LEFT_AT_ONCE, is_end=stint.step > 0)
        else:
            return False
        return True

    def _begin_step(self, stint: Stint, order: Order) -> None:
        for partition in stint.partitions:
            costs = {GangTurn.NAME: self._lane.predictor.cost_s(GangTurn.NAME, partition)}
            self._simulation.stages[order.step].add(partition, _ONE_TASK, costs)
        if not order.is_sampled:
            stint.replay = None
        elif stint.replay is None:
            stint.replay = stint.replay_from(self._pieces[stint.step])

    def _vote(self, stint: Stint, reports: list[RankReport]) -> None:
        ballot, count = self._probes.vote(self.record, stint.step, [r.probed for r in reports])
        part = self._part(f"{stint.name} probe {stint.turns}", ballot, Figures())
        self._fences.enter(stint.layout.nodes, part, count)

    def _keep(self, stint: Stint, order: Order, reports: list[RankReport], now: float) -> None:
        try:
            pieces = joined(reports, stint.partitions)
        except ProgramError as error:
            self.fail(str(error))
            return
        add_marks(pieces, reports, stint.step, self.record.spec.steps)
        step, stint.step = stint.step, stint.step + 1
        stage, before = self._simulation.stages[step], self._pieces.pop(step)
        stage.has_state, stage.turn_s = order.wants_state, stint.figures.turn_s
        if stint.replay is not None:
            stint.replay.expect(reports)
        if stint.sizing:  # Its work belongs to no one partition.
            mean_s = sum(each.cpu_s - each.waited_s for each in reports) / len(pieces)
            reports = [RankReport(cpu_s=mean_s)] * len(pieces)
        for (partition, piece), report in zip(pieces.items(), reports, strict=True):
            piece = with_unchanged_files(piece, before[partition])
            if not order.wants_state:
                piece = with_earlier_state(piece, report.digest, step, before[partition])
            work_s = max(0.0, report.cpu_s - report.waited_s)
            self._lane.predictor.learn(GangTurn.NAME, partition, work_s, 0)
            stage.tallies[partition].add(GangTurn.NAME, 1, work_s, work_s)
            self._made(stage, partition, piece, now)

    def _fenced(self, launcher: str, total: Fence) -> None:
        self._tell(launcher, work.Fenced(total.data))

    def _tell(self, launcher: str, message: work.Fenced | work.Offer | work.Recall) -> None:
        self._out.append(TellLauncher(self.record.id, launcher, message))

    def _send(self, node: str, fence: Fence) -> None:
        self._send_reliably(node, fence, self.record.last_credited)

    def _part(self, key: str, data: bytes, figures: Figures) -> Fence:
        return Fence(self.record.id, self.record.generation, [], key, data, figures)
