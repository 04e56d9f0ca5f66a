"""Finds the tasks that have held their cores for seconds, so that a hung one can be named."""

from collections import defaultdict

from msgspec import structs

from lockstep.node.core.scheduling.core_table import CoreTable, Row
from lockstep.node.core.scheduling.ready_queue import Item, OwnTask, Unfolding, WorkerLease
from lockstep.protocol.control import LONG_TASK_S, LongTask


class LongTaskWatch:
    """A worker on a shift takes tasks without a word, so their ages count from the first look."""

    def __init__(self) -> None:
        self._seen_at: dict[tuple[float, int, object], float] = {}

    def look(self, table: CoreTable, now: float) -> list[LongTask]:
        """For each run, the task that is furthest beyond its usual time."""
        before, self._seen_at = self._seen_at, {}
        by_run: defaultdict[str, list[LongTask]] = defaultdict(list)
        partition: int | None
        for row in table.taken():
            if isinstance(item := row.item, WorkerLease):
                if (running := item.lane.board.running(row.index)) is None:
                    continue
                _, step, partition, _, name = running
                key = (row.started_at, row.index, running)
                began = self._seen_at[key] = before.get(key, now)
            elif item is not None:
                step, partition, name, began = (
                    item.step,
                    _partition(item),
                    item.name,
                    row.started_at,
                )
            else:
                continue
            if now - began >= LONG_TASK_S:
                run, side = item.lane.tenant
                times = (now - began, _usual_s(item, row, name, partition))
                cores = 0 if table.has_suspended(run) else len(row.rows)
                by_run[run].append(LongTask(run, side, name, step, partition, *times, cores))
        return [
            structs.replace(max(tasks, key=LongTask.rank), cores=sum(each.cores for each in tasks))
            for tasks in by_run.values()
        ]


def _partition(item: Item) -> int | None:
    if isinstance(item, Unfolding):
        return item.partition
    return item.part.partition if isinstance(item, OwnTask) else None


def _usual_s(item: Item, row: Row, name: str, partition: int | None) -> float | None:
    predictor, kind = item.lane.predictor, item.job.kind if isinstance(item, OwnTask) else name
    if partition is None or kind not in predictor.output_bytes:
        return None
    return predictor.cost_s(kind, partition) / len(row.rows)
