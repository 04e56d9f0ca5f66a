"""Makes runs take turns on a node whose cores are held by tasks that do not end.

A hung task looks just like a valid one that lasts for hours, so neither is failed. Its run's
processes are frozen while another run has its turn. The turn is the first run's in a recent
grant, so that a run on many nodes has it on all of them at once.
"""

from collections.abc import Iterator, Sequence, Set

from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.ready_queue import ReadyQueue
from lockstep.protocol.control import LONG_TASK_S, LongTask

STUCK_S = 30.0
"""The age from which a task can be suspended, and the length of a turn without a grant."""

_OWN_TASKS_MAX = 4

_LEAVING_TURN_S = 10.0
"""A run that hands a single core over has no share of it, and needs only to finish there."""


class Turns:
    def __init__(self, table: CoreTable) -> None:
        self.suspended: set[str] = set()
        self._table = table
        self._turn: str | None = None
        self._granted_unix_s = 0.0
        self._first: tuple[str | None, float] = (None, 0.0)  # In the grants, and since when.

    def on_grant(self, unix_s: float) -> None:
        self._granted_unix_s = unix_s

    def may_work(self, run: str) -> bool:
        """While a suspended run has its turn, its cores must come free."""
        return run not in self.suspended and self._turn not in self.suspended

    def tick(
        self,
        lanes: Sequence[ReadyQueue],
        long_tasks: Sequence[LongTask],
        leaving: Set[str],
        unix_s: float,
    ) -> Iterator[str]:
        """The runs to suspend. `lanes` are those of every run that has its program here."""
        table, runs = self._table, sorted({lane.tenant[0] for lane in lanes} | self.suspended)
        is_led = unix_s - self._granted_unix_s < STUCK_S
        granted = (run for run in table.granted if run in runs and is_led)
        by_clock = runs[int(unix_s / STUCK_S) % len(runs)] if runs else None
        if (first := next(granted, by_clock)) != self._first[0]:
            self._first = first, unix_s
        is_handed_over = bool(leaving) and len(table.rows) == 1 and len(table.granted) == 2
        is_over = is_handed_over and first in leaving and unix_s > self._first[1] + _LEAVING_TURN_S
        self._turn = turn = (is_over and _heir(lanes, leaving)) or first
        if turn is None:
            return
        # A worker between tasks may hold the board's lock, so all of a run's must be in long ones.
        stuck = [t for t in long_tasks if t.run != turn and 0 < t.cores == table.held_by(t.run)]
        if turn not in self.suspended:
            own = [each for each in lanes if each.tenant[0] == turn]
            stuck = [task for task in stuck if task.age_s >= self._patience_s(own, is_handed_over)]
            if table.needed_by(own) <= len(table.rows) - sum(task.cores for task in stuck):
                return
        for task in stuck:
            self.suspended.add(task.run)
            table.suspend(task.run)
            yield task.run

    def resume(self) -> Iterator[str]:
        """The runs that go on: in their turn, and at once if no task of theirs is left."""
        for run in sorted(self.suspended):
            due = run == self._turn or not self._table.has_suspended(run)
            if due and self._table.resume(run):
                self.suspended.remove(run)
                yield run

    def _patience_s(self, own: Sequence[ReadyQueue], is_handed_over: bool) -> float:
        """A run that waits for a whole task in each halo round would never get off a single core.

        At other times, turns would stop runs with short steps for longer than a heal may take.
        """
        if not is_handed_over:
            return STUCK_S
        return min(STUCK_S, _OWN_TASKS_MAX * max(each.predictor.longest_s for each in own))


def _heir(lanes: Sequence[ReadyQueue], leaving: Set[str]) -> str | None:
    """The run that stays, unless its own tasks are long enough to hold the other one up."""
    its = [lane for lane in lanes if lane.tenant[0] not in leaving]
    is_short = its and all(lane.predictor.longest_s < LONG_TASK_S for lane in its)
    return its[0].tenant[0] if is_short else None
