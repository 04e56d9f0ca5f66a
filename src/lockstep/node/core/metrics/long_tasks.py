"""Finds the tasks that have held their cores for seconds, and those of them that are overdue."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec import structs

from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.node.core.scheduling.ready_queue import (
    GangTurn,
    Item,
    OwnTask,
    ReadyQueue,
    Rerun,
    StolenTask,
    Unfolding,
    WorkerLease,
)
from lockstep.node.core.scheduling.rows import Row
from lockstep.protocol.control import LONG_TASK_S, LongTask
from lockstep.protocol.gang import IN_DOUBT
from lockstep.protocol.work import Straggling

_UNSEEN_S_MAX = 1.0  # In a longer gap between two looks, the whole machine may have stood still.
_FAR_S, _WEIGHTY_S = 2.0, 0.4
_BEGUN_S = 7.5  # Half of the longest step with which a heal must take under 30 s.


@dataclass
class Sighting:
    """One task, for as long as it runs on its row."""

    row: Row
    item: Item
    name: str
    step: int
    partition: int | None
    began_at: float
    serial: int = 0  # Of a task that a worker took from the board.
    away_s: float = 0.0  # The row's, when it began.
    age_s: float = 0.0  # Without the time for which a host has had its core.
    ran_s: float = 0.0  # Of its age: its run was not suspended.
    told_s: float = 0.0
    is_cut_off: bool = False  # It is being ended, so its age says nothing of its length.

    @property
    def run(self) -> str:
        return self.item.lane.tenant[0]

    @property
    def has_far_to_go(self) -> bool:
        return self.item.predicted_s / len(self.row.rows) - self.ran_s > _BEGUN_S

    @property
    def is_weighty(self) -> bool:
        """A node that has restarted knows no costs, and sees that only from the age."""
        return max(self.item.predicted_s, self.ran_s) > _WEIGHTY_S

    def task(self) -> Item | None:
        """The agent takes charge of a task from the board, unless that has just ended."""
        item = self.item
        return item.relieve(self.row.index, self.serial) if isinstance(item, WorkerLease) else item

    def untold_s(self) -> float:
        """How long it has run since the last call."""
        before_s, self.told_s = self.told_s, self.ran_s
        return self.ran_s - before_s


class LongTaskWatch:
    """A worker on a shift takes tasks without a word, so their ages count from the first look."""

    def __init__(self) -> None:
        self._seen: dict[tuple[Item, float], Sighting] = {}

    def look(self, table: CoreTable, now: float) -> list[LongTask]:
        """For each run, the task that is furthest beyond its usual time."""
        before, self._seen = self._seen, {}
        by_run: defaultdict[str, list[LongTask]] = defaultdict(list)
        for row in table.taken():
            assert row.item is not None
            key = row.item, row.started_at
            if (seen := _sight(row, row.item, before.get(key), now)) is None:
                continue
            age_s = now - seen.began_at - row.away_s + seen.away_s
            if not (is_stopped := table.has_suspended(seen.run)):
                seen.ran_s += min(age_s - seen.age_s, _UNSEEN_S_MAX)
            self._seen[key], seen.age_s = seen, age_s
            if seen.age_s >= LONG_TASK_S:
                cores = 0 if is_stopped or row.index in table.hosts else len(row.rows)
                about = (*seen.item.lane.tenant, seen.name, seen.step, seen.partition)
                by_run[seen.run].append(LongTask(*about, seen.age_s, _usual_s(seen), cores))
        return [
            structs.replace(max(tasks, key=LongTask.rank), cores=sum(each.cores for each in tasks))
            for tasks in by_run.values()
        ]

    def forget(self, item: Item) -> float:
        """The item has ended. Returns how long its last task has run, unless that was cut off.

        Until the next look, a sighting would keep its inputs in memory.
        """
        ended = [self._seen.pop(key) for key, seen in [*self._seen.items()] if seen.item is item]
        return max((seen.ran_s for seen in ended if not seen.is_cut_off), default=0.0)

    def sightings(self, run: str) -> list[Sighting]:
        """As of the last look."""
        return [seen for seen in self._seen.values() if seen.run == run]

    def overdue(self, table: CoreTable, speed: float) -> Iterator[Sighting]:
        """As of the last look. A rerun has no usual time."""
        for seen in (each for each in self._seen.values() if not table.has_suspended(each.run)):
            item = seen.item
            if isinstance(item, OwnTask | StolenTask | WorkerLease):
                if seen.ran_s * speed > item.lane.predictor.overdue_s(_kind(seen)):
                    yield seen
            elif isinstance(item, Rerun) and seen.age_s >= LONG_TASK_S:
                yield seen

    def far_from_done(self, table: CoreTable) -> Iterator[Sighting]:
        """As of the last look: the tasks that will hold a core for some seconds more."""
        for seen in self._seen.values():
            item = seen.item
            runs_on = isinstance(item, OwnTask | StolenTask) and not table.has_suspended(seen.run)
            if runs_on and not item.wide and item.predicted_s - seen.ran_s > _FAR_S:
                yield seen

    def just_begun(self, table: CoreTable) -> Iterator[Sighting]:
        """As of the last look: the tasks that would lose little by beginning again."""
        for seen in self._seen.values():
            is_suspended = table.has_suspended(seen.run) or seen.row.index in table.hosts
            if seen.ran_s < _BEGUN_S and not is_suspended:
                yield seen


def shut_out(lane: ReadyQueue, table: CoreTable, overdue: list[Sighting]) -> Straggling | None:
    """For a gang that waits while its run's overdue tasks hold all of its cores.

    A task that is overdue elsewhere, and is only repeated here, says nothing against this node.
    """
    own = (seen for seen in overdue if not isinstance(seen.item, Rerun))
    ages_s = [seen.ran_s for seen in own if seen.run == lane.tenant[0]]
    is_full = table.overdue[lane.tenant[0]] >= sum(table.owned[each] for each in lane.family)
    if ages_s and is_full and lane.heap and isinstance(turn := lane.head(), GangTurn):
        return Straggling(turn.ranks[0], IN_DOUBT * min(ages_s), 0)
    return None


def _sight(row: Row, item: Item, last: Sighting | None, now: float) -> Sighting | None:
    if not isinstance(item, WorkerLease):
        return last or Sighting(row, item, item.name, item.step, _partition(item), row.started_at)
    if (running := item.lane.board.running(row.index)) is None:
        return last if item.task else None
    _, step, partition, serial, name = running
    is_same = last is not None and last.serial == serial
    return last if is_same else Sighting(row, item, name, step, partition, now, serial, row.away_s)


def _partition(item: Item) -> int | None:
    if isinstance(item, GangTurn):
        return item.ranks[0]
    if isinstance(item, Unfolding):
        return item.partition
    return item.part.partition if isinstance(item, OwnTask) else None


def _kind(seen: Sighting) -> str:
    return seen.item.job.kind if isinstance(seen.item, OwnTask) else seen.name


def _usual_s(seen: Sighting) -> float | None:
    if isinstance(seen.item, GangTurn):
        return seen.item.predicted_s or None
    predictor, kind = seen.item.lane.predictor, _kind(seen)
    if seen.partition is None or kind not in predictor.output_bytes:
        return None
    return predictor.cost_s(kind, seen.partition) / len(seen.row.rows)
