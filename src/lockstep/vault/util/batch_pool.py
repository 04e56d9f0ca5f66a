"""Threads that exist only while there is work, and take it in batches."""

import heapq
import itertools
import os
from collections.abc import Callable, Collection
from typing import Generic, TypeVar

from lockstep.vault.util import threads

T = TypeVar("T")

RETRY_S = 0.1
BULK_LANES = min(max(len(os.sched_getaffinity(0)) // 4, 2), 8)
"""Beside a running task, a thread gets half a core at best. These start only for a backlog."""

_LINGER_S = 1.0
"""A new thread costs 0.1 ms, and idle ones would pile up behind many short runs."""

_BATCH_BYTES = 16 << 20
_LANE_BYTES = 8 << 20
_BATCH_ITEMS = 256


class BatchPool(Generic[T]):
    """Hands `work` whatever queued up while it was busy, so that one fsync serves many items.

    `work` returns the items that it wants again in a moment. Until then, others pass them.
    """

    def __init__(
        self,
        work: Callable[[list[T]], Collection[T] | None],
        width: int = 1,
        weigh: Callable[[T], tuple[int, int]] = lambda _: (0, 0),
    ) -> None:
        """`weigh` gives an item's rank, lowest first, and its size in bytes."""
        self._work = work
        self._width = width
        self._weigh = weigh
        self._changed = threads.condition()
        self._queue: list[tuple[int, int, int, T]] = []
        self._queued_bytes = 0
        self._arrivals = itertools.count()
        self._deferred: list[T] = []
        self._retry_at = 0.0
        self._threads = 0
        self._idle = 0

    def put(self, *items: T) -> None:
        with self._changed:
            for item in items:
                self._push(item)
            self._staff()

    def nudge(self, item: T) -> None:
        """Like `put`, for work that needs doing once however often it is asked for."""
        with self._changed:
            if not self._queue:
                self._push(item)
                self._staff()

    def _push(self, item: T) -> None:
        rank, nbytes = self._weigh(item)
        heapq.heappush(self._queue, (rank, next(self._arrivals), nbytes, item))
        self._queued_bytes += nbytes

    def _staff(self) -> None:
        # A second lane hides an fsync behind the next batch. Small items gain more by batching.
        if self._idle:
            self._changed.notify()
        elif self._threads < min(self._width, 1 + self._queued_bytes // _LANE_BYTES):
            self._threads += 1
            threads.spawn(self._serve)

    def _serve(self) -> None:
        while batch := self._take():
            if again := self._work(batch):
                with self._changed:
                    if not self._deferred:
                        self._retry_at = threads.now() + RETRY_S
                    self._deferred += again

    def _take(self) -> list[T]:
        with self._changed:
            if not self._wait():
                self._threads -= 1
                return []
            batch: list[T] = []
            room = _BATCH_BYTES
            while self._queue and len(batch) < _BATCH_ITEMS:
                if batch and self._queue[0][2] > room:
                    break
                _, _, nbytes, item = heapq.heappop(self._queue)
                batch.append(item)
                room -= nbytes
                self._queued_bytes -= nbytes
            if self._queue:
                self._staff()
            return batch

    def _wait(self) -> bool:
        leave_at = threads.now() + _LINGER_S
        while True:
            now = threads.now()
            while self._deferred and now >= self._retry_at:
                self._push(self._deferred.pop())
            if self._queue or (now >= leave_at and not self._deferred):
                return bool(self._queue)
            self._idle += 1
            self._changed.wait((self._retry_at if self._deferred else leave_at) - now)
            self._idle -= 1
