"""Divides a node's cores between a gang's turns and its analysis. See journal/pacing-a-gang.md."""

from collections.abc import Callable

from lockstep.node.core.effects import Effect, Log, SettleAgain
from lockstep.node.core.gang import sharing
from lockstep.node.core.gang.following import Following
from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.ready_queue import WorkerLease
from lockstep.node.core.scheduling.steps import Pipeline
from lockstep.protocol.gang import Figures
from lockstep.protocol.graph import Side
from lockstep.protocol.record import RunRecord
from lockstep.protocol.work import Offer, Recall, Turned

_WAITS_MIN = 0.03  # Of the ranks' time. In fewer, a guest would only hold up its result.
_WAITS_AMPLE = 0.4
"""In so many, even a long task gets on. They are the network's, which also makes musters dear."""
_SHORT_WAIT_S = 200e-6  # On average. A loan takes as long.
_LONG_TASK = 0.1  # Of a turn.
_LOANS_YIELD = 0.7  # The share of a wait that a guest gets.
_NO_LOANS = (
    "a task could not be suspended, since it has threads or child processes. "
    "So the analysis no longer runs while the ranks wait"
)


class Division:
    """For one attempt."""

    def __init__(self, analysis: Pipeline, out: list[Effect]) -> None:
        self.spare = 0  # Cores that the analysis could have during the turn, and has no task for.
        self.pauses = True  # The analysis gets all cores after the present turn.
        self.is_overdue = False  # A result is, so the analysis goes first.
        self._analysis, self._out = analysis, out
        self._lane = analysis.lane.siblings[Side.SIMULATION]
        self._may_lend = True  # Until a task could not be suspended.
        self._waiting = 0.0  # The cores whose ranks waited in the last turn, on average.
        self._work_s = self._waits_s = 0.0  # The ranks' core-seconds in that turn.
        self._turn_s = 0.0
        self._share = 0.0  # Of a malleable gang's cores, the analysis's. All nodes have the same.
        self._mostly_waits = False  # The whole gang does, and lends its cores meanwhile.
        self._are_waits_short = False
        self._tail = -1, 0  # As of the last `note_tail`.
        self._following: Following | None = None  # While cores may come and go.

    @property
    def lending(self) -> float:
        """The cores that guests could have in the last turn, on average."""
        return self._waiting * self._lane.has_guests

    @property
    def do_waits_suffice(self) -> bool:
        """Whether the analysis is left to them alone, until the lag limit stops the gang."""
        return self._mostly_waits and self._lane.has_guests

    def arrange(self, record: RunRecord, table: CoreTable, is_malleable: bool) -> None:
        """Says whether a turn hosts."""
        lane, may_suspend = self._lane, self._may_suspend(record)
        lane.is_malleable, lane.has_guests = is_malleable, may_suspend and self._waiting > 0
        lane.keeps_cores = not is_malleable or self.do_waits_suffice
        goes_on = lane.has_guests or is_malleable or self.pauses  # Or else a guest never would.
        is_due = self.is_overdue or self._spares_a_task(record, table)
        lane.hosts = may_suspend and goes_on and table.granted == [record.id] and not is_due

    def fit(self, record: RunRecord, table: CoreTable, ranks: int, step: int, now: float) -> None:
        """Sets the rows of the turn of that `step`, and moves cores if it has begun."""
        lane, analysis, turn = self._lane, self._analysis.lane, table.host_of(self._lane)
        lane.width = self.width(record, table, ranks, step)
        self.spare = 0
        if turn:
            usable = self._allowed(record, table) + int(self._lent())
            self.spare = max(0, usable - self._tasks(table)) * (not self.is_overdue)
        if turn and self._following:
            may_suspend = self._may_suspend(record) and not self._spares_a_task(record, table)
            guests = analysis.tenant if may_suspend else None
            self._following.follow(table, turn, lane.width, guests, now)

    def width(self, record: RunRecord, table: CoreTable, ranks: int, step: int) -> int:
        if not self._lane.is_malleable:
            return sharing.rows_for(ranks, record, table)
        left, has_begun = self._allowed(record, table), table.running[self._lane.tenant] > 0
        if has_begun or self._analysis.computed_through() >= step - 1:  # Or else tasks will come.
            left = min(left, self._tasks(table))
        if not has_begun and record.spec.policy.lends and table.granted == [record.id]:
            left = max(left, self._kept(table))
        return max(1, min(ranks, sharing.cores_for(record, table) - left))

    def needs(self, record: RunRecord, table: CoreTable) -> float:
        """The cores that this node's analysis needs beside the ranks, if it gets their waits."""
        if not record.spec.policy.lends or record.spec.policy.name == "turns":
            return 0.0
        lane = self._analysis.lane
        if self._lane.has_guests and lane.predictor.longest_s < _LONG_TASK * self._turn_s:
            return 0.0  # What the waits leave fills a pause without a gap, and costs no muster.
        own_s, cores = self._analysis.gauge(0, 1.0).cost_s, sharing.cores_for(record, table)
        needed_s = table.owned[lane.tenant] / cores * (self._work_s + own_s)
        if record.spec.policy.steers:  # A grant is for one core at least, and at first for half.
            needed_s = min(needed_s, own_s)
        # It divides only the work. The waits make a step longer, with or without guests.
        lent_s = _LOANS_YIELD * self._waits_s * self._lane.has_guests
        return cores * (needed_s - lent_s) / (self._work_s + own_s + self._waits_s - lent_s or 1)

    def left(self, record: RunRecord, table: CoreTable) -> int:
        """The analysis's share of a malleable gang's cores, as of the last fence."""
        return round(max(0.0, self._share) * sharing.cores_for(record, table))

    def note_tail(self, step: int, cores: int) -> None:
        """The pause ends before that step's analysis, whose last tasks keep so many cores."""
        self._tail = step, max(cores, 1)

    def may_overlap(self, table: CoreTable) -> bool:
        """Whether a turn could begin at once, with the analysis going on in its waits."""
        lane = self._analysis.lane
        begun = (row.item for row in table.rows if row.item and row.item.lane is lane)
        tasks = (*begun, *(entry[2] for entry in lane.heap[:1]))
        return self._lane.hosts and self._lane.has_guests and all(t.is_bundled for t in tasks)

    def prefers_pause(self, cores: int) -> bool:
        """Short waits hide none of the agent's work, which is most of a brief analysis."""
        is_brief = self._analysis.gauge(0, 1.0).cost_s < sharing.MOVES_S * cores
        return self._are_waits_short and is_brief

    def begin_turn(
        self, figures: Figures, step_s: float, tell: Callable[[Offer | Recall], None] | None
    ) -> None:
        """Cores move only in a turn that there is a way to `tell`."""
        self._mostly_waits = figures.lending_cores > _WAITS_AMPLE * figures.cores
        self._share = figures.analysis_cores / (figures.cores or 1) * (not self._mostly_waits)
        self._following = Following(step_s, tell, self._wake) if tell else None

    def on_vacated(self, core: int) -> None:
        if self._following:
            self._following.on_vacated(core)

    def on_turned(self, run: str, turn: Turned) -> None:
        if self._may_lend and not turn.may_lend:
            self._may_lend = False
            self._out.append(Log(f"run {run}: {_NO_LOANS}"))
        has_waits = turn.waits_s > _WAITS_MIN * turn.usage.wall_s
        self._work_s, self._waits_s, self._turn_s = turn.usage.useful_s, turn.waits_s, turn.turn_s
        self._are_waits_short = turn.waits_s < _SHORT_WAIT_S * turn.spells
        self._waiting = turn.waits_s / (turn.turn_s or 1) * has_waits

    def _may_suspend(self, record: RunRecord) -> bool:
        is_auto = record.spec.policy.name == "auto" and record.spec.policy.lends
        return is_auto and self._may_lend and self._analysis.lane.is_bundled

    def _spares_a_task(self, record: RunRecord, table: CoreTable) -> bool:
        """One that may hang keeps its core, unless it would get on as a guest too."""
        return table.overdue[record.id] > 0 and not self.do_waits_suffice

    def _lent(self) -> float:
        return _LOANS_YIELD * self.lending

    def _allowed(self, record: RunRecord, table: CoreTable) -> int:
        """The cores that the ranks leave to the analysis, if it has tasks for them."""
        if not (self._following and record.spec.policy.lends):
            return 0
        if self.is_overdue:
            return sharing.cores_for(record, table)
        step, cores = self._tail
        is_late = self._analysis.computed_through() < step and not self._mostly_waits
        return max(self.left(record, table), cores * is_late)

    def _tasks(self, table: CoreTable) -> int:
        """Those of the analysis that could use a core which the ranks leave."""
        lane = self._analysis.lane
        begun = table.running[lane.tenant] + table.suspended_of(lane.tenant)
        return max(0, lane.waiting + begun - lane.short.idle - self._has_lasting_guest(table))

    def _kept(self, table: CoreTable) -> int:
        """The cores of long tasks that a turn cannot suspend. Other nodes would spin for those."""
        long_s, lane = max(_LONG_TASK * self._turn_s, sharing.MOVES_S), self._analysis.lane
        tasks = (row.item for row in table.rows if row.item and row.item.lane is lane)
        kept = (task for task in tasks if not (self._lane.hosts and task.may_be_guest))
        return sum(task.predicted_s > long_s for task in kept)

    def _has_lasting_guest(self, table: CoreTable) -> bool:
        """Whether a task is suspended on the turn's first core, which is never given back."""
        turn = table.host_of(self._lane)
        if not (turn and (row := table.rows[table.cores_of(turn)[0]]).item):
            return False
        if isinstance(row.item, WorkerLease) and not row.item.lane.board.running(row.index):
            return False
        return row.item.lane is self._analysis.lane

    def _wake(self, after_s: float) -> None:
        self._out.append(SettleAgain(after_s))
