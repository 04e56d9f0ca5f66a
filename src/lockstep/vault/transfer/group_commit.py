"""Holds a step's small copies until the last of them is there, to handle them as one batch.

A batch costs a dozen wake-ups and an fsync, whatever it holds. Waiting loses no time, since a
step is not saved before its last piece, and the record says how many this node makes.
"""

import functools
from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field

from lockstep.protocol.layout import Layout
from lockstep.protocol.record import Key, RunRecord
from lockstep.vault.rules import group_of
from lockstep.vault.transfer.job import Job
from lockstep.vault.util import threads

_HELD_BYTES_MAX = 8 << 20

Deliver = Callable[[list[Job]], None]


def share_of(record: RunRecord | None, node: str, holder: str, job: Job) -> int:
    """How many copies like this one the node makes in the step, for one holder."""
    key = job.key
    if record is None or not record.plan.layouts or key.generation != record.generation:
        return 1
    if key.kind.has_homes or job.blobs is None:
        return 1
    return _shares(record.plan.placement(key.step), record.plan.layout(key.step), node)[holder]


@functools.lru_cache(maxsize=8)
def _shares(placement: Layout, layout: Layout, node: str) -> Counter[str]:
    partitions = placement.partitions_of.get(node, ())
    return Counter(holder for partition in partitions for holder in layout.holders(partition))


@dataclass(slots=True)
class _Group:
    deliver: Deliver
    missing: int
    jobs: list[Job] = field(default_factory=list)
    nbytes: int = 0
    overdue: bool = False

    def flush(self) -> None:
        jobs, self.jobs, self.nbytes, self.overdue = self.jobs, [], 0, False
        if jobs:
            self.deliver(jobs)


class GroupCommit:
    def __init__(self) -> None:
        self._lock = threads.lock()
        self._groups: dict[tuple[Key, Hashable], _Group] = {}

    @property
    def is_holding(self) -> bool:
        with self._lock:
            return any(group.jobs for group in self._groups.values())

    def add(self, job: Job, share: int, destination: Hashable, deliver: Deliver) -> None:
        if share <= 1:
            deliver([job])
            return
        name = group_of(job.key), destination
        with self._lock:
            if (group := self._groups.get(name)) is None:
                group = self._groups[name] = _Group(deliver, share)
            group.jobs.append(job)
            group.nbytes += job.nbytes
            group.missing -= 1
            if not group.missing:
                del self._groups[name]
            if not group.missing or group.nbytes >= _HELD_BYTES_MAX:
                group.flush()

    def tick(self) -> None:
        """Nothing is held for two ticks, so a slow or failed partition delays no other."""
        with self._lock:
            for group in self._groups.values():
                if group.overdue:
                    group.flush()
                group.overdue = bool(group.jobs)

    def end(self, is_over: Callable[[Key], bool]) -> None:
        with self._lock:
            for name in [name for name in self._groups if is_over(name[0])]:
                self._groups.pop(name).flush()
