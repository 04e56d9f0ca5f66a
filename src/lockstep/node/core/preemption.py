"""Takes cores from long tasks for more urgent ones: an overdue result's, and the simulation's.

A bundled task is suspended: the urgent one becomes the core's host, and the other goes on
afterwards. A user's task makes way only for an overdue result, by being ended and repeated.
See journal/suspending-tasks.md.
"""

import heapq
from collections.abc import Iterator, Sequence

from lockstep.node.core.effects import Effect, EndTask, SuspendTask
from lockstep.node.core.metrics.long_tasks import Sighting
from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.ready_queue import (
    Item,
    OwnTask,
    ReadyQueue,
    StolenTask,
    Unfolding,
)
from lockstep.node.core.scheduling.rows import Row, Yield
from lockstep.node.core.scheduling.steps import SHORT_S
from lockstep.protocol.graph import Side

_LONG_S = 1.0  # A task is waited for if it is due to end sooner, and has not yet run for so long.
_ENDED_S_MAX = 15.0  # P5 covers no longer steps, and a longer task would lose too much.
_LOOKED_AT_MAX = 64


class Preemption:
    def __init__(self, table: CoreTable, out: list[Effect]) -> None:
        self._table, self._out = table, out
        self._has_asked = False  # Some task has been, and has yet to go on or end.
        self._freed: dict[int, str] = {}  # The cores of tasks that it has ended, with their runs.

    def on_died(self, row: Row) -> None:
        if row.yielding is Yield.ENDING:
            self._freed[row.index] = _run_of(row)

    def fill_freed(
        self, lanes: Sequence[ReadyQueue], step: int, now: float
    ) -> Iterator[tuple[Row, Item]]:
        """Before free cores are given out, or an ended task could get its own again."""
        free = (row.index for row in self._table.free)
        cores = [core for core in free if self._freed.get(core) == lanes[0].tenant[0]]
        for core, task in zip(cores, self._urgent(lanes, step) if cores else (), strict=False):
            task.lane.discard(task)
            yield self._table.host(task, [core], now), task

    def serve_result(
        self,
        lanes: Sequence[ReadyQueue],
        step: int,
        seen: Sequence[Sighting],
        has_volunteers: bool,
        now: float,
    ) -> Iterator[tuple[Row, Item]]:
        """After free cores are given out. Tasks of one run's `lanes` are urgent up to `step`."""
        table, run = self._table, lanes[0].tenant[0]
        urgent = [] if table.free else self._urgent(lanes, step)
        states = (Yield.ASLEEP, Yield.ASKED, Yield.ENDING)
        coming = [row for row in self._rows(*states) if _run_of(row) == run]
        for row, task in zip(coming, urgent[:], strict=False):
            urgent.remove(task)
            if row.yielding is Yield.ASLEEP:
                task.lane.discard(task)
                yield table.host(task, [row.index], now), task
        running = {*self._rows(Yield.NO, Yield.REFUSED)} if urgent else set()
        own = [each for each in seen if each.row in running]
        victims = [each for each in own if each.step > step and _may_make_way(each)]
        victims.sort(key=lambda each: (not _may_sleep(each.row), -each.step, each.ran_s))
        if has_volunteers and not victims and not coming and any(map(_begins_step, urgent)):
            victims = _youngest_analysis(own)
        for victim in victims[: len(urgent)]:
            if _may_sleep(victim.row):
                self._ask(victim.row)
            elif ended := victim.task():
                ended.is_void = ended.has_made_way = True
                victim.row.yielding = Yield.ENDING
                self._out.append(EndTask(run, victim.row.index))

    def recall_loans(self, lanes: Sequence[ReadyQueue], now: float) -> Iterator[tuple[Row, Item]]:
        """After free cores are given out: the simulation takes its own back from the analysis.

        Only while that is not yet due, and no other run waits for a core to come free.
        """
        table, (simulation, analysis) = self._table, lanes
        is_first = simulation.open and simulation.loan > 0 and len(table.granted) == 1
        if table.free or not (is_first and simulation.waiting and table.claim(simulation) > 0):
            return
        coming = [row for row in self._rows(Yield.ASLEEP, Yield.ASKED) if _is_loan(row, analysis)]
        running = [row for row in self._rows(Yield.NO) if _is_loan(row, analysis)]
        if (coming or running) and not any(map(table.shifts, lanes)):
            simulation.claim_head()  # No worker would take it from the board.
        for row in coming:
            if row.yielding is Yield.ASLEEP and self._owed_to(simulation):
                yield table.host(task := simulation.pop(), [row.index], now), task
        count = self._owed_to(simulation) - sum(row.yielding is Yield.ASKED for row in coming)
        for row in heapq.nlargest(count, running, lambda row: (_item(row).step, row.started_at)):
            self._ask(row)

    def resume(self) -> None:
        """Last of all: lets those go on whose cores no urgent task has wanted."""
        self._freed.clear()
        if not self._has_asked:
            return
        for row in self._rows(Yield.ASLEEP):
            row.yielding = Yield.NO
            self._out.append(SuspendTask(_run_of(row), row.index, False))
        self._has_asked = any(row.yielding is not Yield.NO for row in self._table.taken())

    def _urgent(self, lanes: Sequence[ReadyQueue], step: int) -> list[Item]:
        """One that an earlier attempt is still running will get those outputs from the memo."""
        running = self._table.items_of(lanes[0].tenant[0])
        begun = {_call_of(item) for item in running if item.lane not in lanes} - {None}
        return [task for task in _ready_up_to(lanes, step) if _call_of(task) not in begun]

    def _owed_to(self, lane: ReadyQueue) -> int:
        is_narrow = lane.heap and not lane.heap[0][2].wide
        return max(0, min(self._table.claim(lane), len(lane.heap))) if is_narrow else 0

    def _ask(self, row: Row) -> None:
        row.yielding, self._has_asked = Yield.ASKED, True
        self._out.append(SuspendTask(_run_of(row), row.index, True))

    def _rows(self, *states: Yield) -> list[Row]:
        """Those whose cores have no host."""
        rows = [row for row in self._table.rows if row.item and row.index not in self._table.hosts]
        return [row for state in states for row in rows if row.yielding is state]


def _item(row: Row) -> Item:
    assert row.item is not None
    return row.item


def _run_of(row: Row) -> str:
    return _item(row).lane.tenant[0]


def _is_loan(row: Row, analysis: ReadyQueue) -> bool:
    """A short task ends too soon to be worth a signal."""
    task = _item(row)
    is_long = isinstance(task, OwnTask | StolenTask) and task.predicted_s > SHORT_S
    return is_long and task.lane is analysis and task.may_be_guest


def _call_of(item: Item) -> object:
    if isinstance(item, OwnTask):
        return item.lane.side, item.part.partition, item.priority, item.job.kind
    return None


def _may_sleep(row: Row) -> bool:
    return _item(row).is_bundled and row.yielding is Yield.NO


def _may_make_way(seen: Sighting) -> bool:
    if seen.row.item is not seen.item or seen.item.wide:
        return False
    is_long = max(seen.item.predicted_s - seen.ran_s, seen.ran_s) > _LONG_S
    return is_long and (_may_sleep(seen.row) or seen.ran_s < _ENDED_S_MAX)


def _begins_step(item: Item) -> bool:
    return isinstance(item, Unfolding) and item.lane.side is Side.SIMULATION


def _youngest_analysis(seen: Sequence[Sighting]) -> list[Sighting]:
    """It can be done again while a healed node simulates what the same result still lacks."""
    if any(0 < each.item.predicted_s - each.ran_s < _LONG_S for each in seen):
        return []
    found = (each for each in seen if each.item.lane.side is Side.ANALYSIS and _may_make_way(each))
    return heapq.nsmallest(1, found, lambda each: (not _may_sleep(each.row), each.ran_s))


def _ready_up_to(lanes: Sequence[ReadyQueue], step: int) -> list[Item]:
    """A shift might go on to later steps, so a task from the board is taken into the queue."""
    found = []
    for lane in (each for each in lanes if each.open):
        if lane.short.count and lane.short.priority[0] <= step:
            lane.claim_head()
        entries = sorted(lane.heap[:_LOOKED_AT_MAX])
        found += [item for *_, item in entries if item.step <= step and not item.wide]
    return found
