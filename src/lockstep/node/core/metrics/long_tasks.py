"""Finds the tasks that have held their cores for seconds, and those of them that are overdue."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec import structs

from lockstep.node.core.scheduling.core_table import CoreTable, Row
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
from lockstep.protocol.control import LONG_TASK_S, LongTask
from lockstep.protocol.gang import IN_DOUBT
from lockstep.protocol.work import Straggling

_UNSEEN_S_MAX = 1.0  # In a longer gap between two looks, the whole machine may have stood still.
_FAR_S = 2.0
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
    age_s: float = 0.0
    ran_s: float = 0.0  # Of its age: it was not suspended.
    told_s: float = 0.0

    @property
    def run(self) -> str:
        return self.item.lane.tenant[0]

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
            if row.index in table.hosted:  # A guest gets an unknown part of this time.
                seen.began_at, self._seen[key] = now - seen.age_s, seen
                continue
            if not table.has_suspended(seen.run):
                seen.ran_s += min(now - seen.began_at - seen.age_s, _UNSEEN_S_MAX)
            self._seen[key], seen.age_s = seen, now - seen.began_at
            if seen.age_s >= LONG_TASK_S:
                cores = 0 if table.has_suspended(seen.run) else len(row.rows)
                about = (*seen.item.lane.tenant, seen.name, seen.step, seen.partition)
                by_run[seen.run].append(LongTask(*about, seen.age_s, _usual_s(seen), cores))
        return [
            structs.replace(max(tasks, key=LongTask.rank), cores=sum(each.cores for each in tasks))
            for tasks in by_run.values()
        ]

    def forget(self, item: Item) -> None:
        """The item has ended. Until the next look, a sighting would keep its inputs in memory."""
        self._seen = {key: seen for key, seen in self._seen.items() if seen.item is not item}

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
        """As of the last look: the long tasks that would lose little by beginning again."""
        for seen in self._seen.values():
            left_s = seen.item.predicted_s / len(seen.row.rows) - seen.ran_s
            if seen.ran_s < _BEGUN_S < left_s and not table.has_suspended(seen.run):
                yield seen


def shut_out(lane: ReadyQueue, table: CoreTable, overdue: list[Sighting]) -> Straggling | None:
    """For a gang that waits while its run's overdue tasks hold all of its cores."""
    ages_s = [seen.ran_s for seen in overdue if seen.run == lane.tenant[0]]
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
    return last if is_same else Sighting(row, item, name, step, partition, now, serial)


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
