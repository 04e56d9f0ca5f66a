"""A *stint* is one node's part of a gang, for as long as all partitions stay on their nodes."""

from collections.abc import Mapping, Sequence

import xxhash

from lockstep.node.core.effects import TellLauncher
from lockstep.node.core.gang.replay import Replay, checked_in, have_same_state
from lockstep.node.core.gang.schedule import Order, Schedule
from lockstep.node.core.gang.sizing import Sizing
from lockstep.node.core.gang.states import Event, State
from lockstep.protocol.gang import STATE, Figures, Launch, Piece, RankReport
from lockstep.protocol.layout import pack_indices
from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import Turned

Pieces = Mapping[int, Piece]
"""By partition: this node's, of the step before the next."""


class Stint:
    def __init__(self, here: str, record: RunRecord, step: int, pieces: Pieces) -> None:
        self.layout = layout = record.plan.placement(step)
        self.partitions, self._node = layout.partitions_of[here], layout.nodes.index(here)
        root = record.plan.member[layout.nodes[0]].incarnation
        key = f"{record.id} {record.generation} {step} {root}"
        self.name = xxhash.xxh3_64_hexdigest(key.encode())
        self.step = step  # The first that is not computed.
        self.state = State.RESTING
        self.sizing: Sizing | None = None  # Without it, each partition is a rank.
        if record.spec.ranks_max:
            self.sizing = Sizing(len(layout.nodes), self._node, record.spec.ranks_max)
        replay = self.replay_from(pieces)
        self.replay: Replay | None = replay
        self.schedule = Schedule(replay.state_step, step)
        self.order: Order | None = None  # Of the last turn.
        self.figures = Figures(has_work=True)  # What that turn has shown.
        self.may_replay = True
        self.turns = self.fences = self.sizes = 0  # How many it has had.
        self.notices: list[TellLauncher] = []

    @property
    def ranks(self) -> list[int]:
        return self.sizing.own if self.sizing and self.sizes else self.partitions

    @property
    def has_left(self) -> bool:
        """Whether one of its ranks has in the last turn, without ending the step."""
        return self.figures.left >= 0 and self.state in (State.RESTING, State.MEETING)

    def on(self, event: Event) -> None:
        self.state = self.state.after(event)

    def launcher(self, is_trial: bool) -> str:
        return f"{self.name}{self.sizes or ''}{'t' if is_trial else ''}"

    def lasts_to(self, record: RunRecord, step: int) -> bool:
        layout = record.plan.placement(step)
        return (layout.nodes, layout.owners) == (self.layout.nodes, self.layout.owners)

    def replay_from(self, pieces: Pieces) -> Replay:
        return Replay(self.step - 1, [pieces[each] for each in self.partitions])

    def resize(self, pieces: Pieces) -> None:
        self.schedule, self.sizes = Schedule(self.step - 1, self.step), self.sizes + 1
        self.replay = self.replay_from(pieces)

    def launch(self, record: RunRecord, order: Order, is_lasting: bool) -> Launch:
        assert self.replay is not None
        members = [record.plan.member[node] for node in self.layout.nodes]
        hosts, ports = [each.host for each in members], [each.port for each in members]
        owners = partitions = self.layout.owners
        if self.sizing:
            owners = b"".join(pack_indices([at]) * n for at, n in enumerate(self.sizing.counts))
        start = (order.step, self.replay.states, partitions)
        launch = Launch(owners, hosts, self._node, *start, ports, order.is_trial, is_lasting)
        launch.first_new = self.step
        return launch

    def on_turned(self, order: Order, reply: Turned, pieces: Pieces) -> None:
        reports = dict(zip(self.ranks, reply.reports, strict=True))
        left = [rank for rank, each in reports.items() if each.has_left and each.pieces is None]
        has_work = not all(each.is_idle for each in reply.reports)
        self.on(Event.TURNED)
        self.may_replay = reply.may_replay
        self.figures = Figures(
            turn_s=reply.turn_s,
            state_bytes=sum(_state_bytes(each.pieces or {}) for each in reply.reports),
            ended=max(reports.keys() - left, default=-1),
            left=max(left, default=-1),
            differs=-1 if order.is_new else self._compare(order, reply.reports, left, pieces),
            has_work=self.figures.has_work if order.is_trial else has_work,
            trial_has_work=has_work,
            has_checked=any(map(checked_in, reply.reports)),
        )

    def _compare(
        self, order: Order, reports: Sequence[RankReport], left: list[int], pieces: Pieces
    ) -> int:
        """After a launch or a replayed step: a rank that is now known to differ, or -1."""
        replay = self.replay
        assert replay is not None
        if left and order.step < self.step:
            return left[0]
        if order.is_replay:
            replay.follow(order.step, self.ranks, reports)
        if not (order.is_replay and order.step == self.step - 1):
            return -1
        for seat, (rank, report) in enumerate(zip(self.ranks, reports, strict=True)):
            if order.is_trial:
                repeated = (report.pieces or {})[rank]
                is_exact = replay.has_repeated(seat) and have_same_state(pieces[rank], repeated)
                passes = is_exact and not report.may_differ
            else:
                passes = replay.has_repeated(seat) or report.may_differ
            if not passes:
                return rank
        return -1


def _state_bytes(pieces: Pieces) -> int:
    return sum(each[n].nbytes for each in pieces.values() for n in each if n.startswith(STATE))
