"""Makes runs take turns on a node whose cores are held by tasks that do not end.

A hung task looks just like a valid one that lasts for hours, so neither is killed. Its run's
processes are suspended while another run has its turn. The turn is the first run's in a recent
grant, so that a run on many nodes has it on all of them at once.
"""

from collections.abc import Iterator, Sequence

from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.ready_queue import ReadyQueue
from lockstep.protocol.control import LongTask

_STUCK_S = 30.0
"""The age from which a task can be suspended, and the length of a turn without a grant."""

_OWN_TASKS_MAX = 4


class Turns:
    def __init__(self, table: CoreTable) -> None:
        self.suspended: set[str] = set()
        self._table = table
        self._turn: str | None = None
        self._granted_unix_s = 0.0

    def on_grant(self, unix_s: float) -> None:
        self._granted_unix_s = unix_s

    def may_work(self, run: str) -> bool:
        """While a suspended run has its turn, its cores must come free."""
        return run not in self.suspended and self._turn not in self.suspended

    def tick(
        self,
        lanes: Sequence[ReadyQueue],
        long_tasks: Sequence[LongTask],
        is_handed_over: bool,
        unix_s: float,
    ) -> Iterator[str]:
        """The runs to suspend. `lanes` are those of every run that has its program here."""
        table, runs = self._table, sorted({lane.tenant[0] for lane in lanes} | self.suspended)
        is_led = unix_s - self._granted_unix_s < _STUCK_S
        granted = (run for run in table.granted if run in runs and is_led)
        by_clock = runs[int(unix_s / _STUCK_S) % len(runs)] if runs else None
        self._turn = turn = next(granted, by_clock)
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
        if not (is_handed_over and len(self._table.rows) == 1 and len(self._table.granted) == 2):
            return _STUCK_S
        return min(_STUCK_S, _OWN_TASKS_MAX * max(each.predictor.longest_s for each in own))
