"""A run's statuses and results, in order, through the loss of any leader or store."""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Self

import msgspec

from lockstep import beats
from lockstep.client import gaps
from lockstep.client.leader import PATIENCE_S, Leader, Unreachable
from lockstep.errors import LockstepError
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol import result
from lockstep.protocol.bulk import ALIVE_EVERY_S, Alive
from lockstep.protocol.client import Inspect, RunStatus
from lockstep.protocol.record import Key, Member, Phase, RunRecord
from lockstep.protocol.result import RESULT_FORMAT, Result

TICK_S = 0.1
_STORE_SILENCE_S = 1.75 * ALIVE_EVERY_S
_RETRY_S = (0.02, 0.5)
_SEARCH_AFTER_S = 3.0
"""For how long no store gives a result before, and between, searches for the next that one has."""
_EARLIER_S = 5.0  # Beyond a leader's lease.
_BATCH_STEPS_MAX = 256
_BATCH_BYTES_MAX = 64 << 20

Batch = list[tuple[Result, bytes]]
"""Consecutive results, each with its hash."""


class _Behind(Unavailable):
    """A store has not heard that the step is published, so it may well have the result."""


class Unconfirmed(LockstepError):
    """The reader has all that the ledger knows of, which may not be all that was published."""


def unpack(packed: bytes) -> Result:
    if (found := result.unpack(packed)).format > RESULT_FORMAT:
        raise LockstepError(f"the results have format {found.format}: upgrade Lockstep")
    return found


def put_back(record: RunRecord) -> LockstepError:
    return LockstepError(
        f"run {record.id} has gone back to step {record.published}, or has other results up to it "
        "than this reader was given: the cluster was put back to a backup"
    )


def stranger(step: int) -> LockstepError:
    return LockstepError(
        f"the run's step {step} does not follow from the results before it, "
        "which must come from another run, or from before the cluster was put back to a backup: "
        "use an empty folder"
    )


def result_at(leader: Leader, status: RunStatus, step: int) -> tuple[Result, bytes]:
    """One published result, and its hash."""
    with Feed(leader, status, step, None) as feed:
        for batch in filter(None, feed.batches(follow=False)):
            return batch[0]
    raise put_back(feed.status.record)


class Feed:
    """One thread listens to the leader and one reads from a store, at most a batch ahead."""

    def __init__(
        self,
        leader: Leader,
        status: RunStatus,
        step: int,
        chain: bytes | None,
        on_status: Callable[[RunStatus], None] = lambda status: None,
        gives_up: Callable[[gaps.Gap, float], bool] = lambda gap, waited_s: not gap.silent,
        lags_status: bool = False,
    ) -> None:
        """`chain` is the hash of the result before `step`, if the caller has that result.

        It never passes a gap: it raises `Missing` once the caller `gives_up` on one.
        If it `lags_status`, a result comes only once `status` has all steering of its step.
        """
        self._lags_status = lags_status
        self._gives_up = gives_up
        self.status = status
        self._leader = leader
        self._on_status = on_status
        self._step, self._chain = step, chain if step else b""
        self._changed = threading.Condition()
        self._closed = threading.Event()
        self._batch: Batch = []
        self._batch_bytes = 0
        self._error: Exception | None = None
        self._leader_trouble = self._store_trouble = ""
        self._failed_at = -math.inf
        self._retry_s = _RETRY_S[0]
        self._strangers: set[str] = set()
        self._last_store: Member | None = None
        self._gap: gaps.Gap | None = None
        self._search_at = self._searching_since = self._earlier_since = math.inf

    def __enter__(self) -> Self:
        for work in (self._listen, self._read):
            threading.Thread(target=self._guard, args=(work,), daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    @property
    def trouble(self) -> str:
        """What the client itself is waiting for."""
        doubt = self.status.incomplete if self.status.record.phase.stopped else ""
        return self._leader_trouble or self._store_trouble or doubt

    def batches(self, follow: bool) -> Iterator[Batch]:
        """Ends with what is published now or, to `follow`, when the run stops.

        It does not end while other readers may have seen results that the record lacks.
        An empty batch comes at least every `TICK_S`, so that the caller is never stuck.
        Afterwards `status` no longer changes. If it says that the run has stopped, every step
        that it published was yielded.
        """
        goal: int | None = None if self.status.incomplete else self.status.record.published
        stalled_at = time.monotonic()
        while True:
            with self._changed:
                if not self._batch:
                    self._changed.wait(beats.wait_s(TICK_S))
                batch, self._batch, self._batch_bytes = self._batch, [], 0
                step, error = self._step, self._error
                self._changed.notify_all()
            yield batch
            with self._changed:
                record, doubt = self.status.record, self.status.incomplete
                stopped = record.phase.stopped and not doubt
                if stopped or (goal is None and not doubt):
                    goal = record.published
                waits = follow and not stopped
                if not waits and goal is not None and step > goal:
                    self._closed.set()
                    is_level = self._step == record.published + 1
                    if is_level and self._chain not in (None, record.chain):
                        raise put_back(record)
                    return
            if error:
                raise error
            trouble = self._store_trouble or (doubt if goal is None else "")
            if batch or waits or not trouble:
                stalled_at = time.monotonic()
            elif self._tried_until(step) - stalled_at > PATIENCE_S:
                if gap := self._gap:
                    raise gaps.Missing(gap)
                raise (LockstepError if self._store_trouble else Unconfirmed)(trouble)

    def _tried_until(self, step: int) -> float:
        """Only a try that has failed counts: the one under way may be a long download."""
        is_due = step <= self.status.record.published
        return self._failed_at if is_due else time.monotonic()

    def _guard(self, work: Callable[[], None]) -> None:
        try:
            while not self._closed.is_set():
                work()
        except Exception as error:
            self._error = error

    def _listen(self) -> None:
        try:
            for status in self._leader.watch(self.status.record.id):
                if self._closed.is_set():
                    return
                if status.record.mark < self.status.record.mark:
                    self._on_earlier(status)
                    break
                self._earlier_since = math.inf
                self._leader_trouble = ""
                self._on_status(status)
                with self._changed:
                    if self._closed.is_set():
                        return
                    self.status = status
                    self._changed.notify_all()
        except Unreachable as error:
            self._leader_trouble = str(error)
        self._closed.wait(beats.wait_s(TICK_S))

    def _on_earlier(self, status: RunStatus) -> None:
        """A leader may not know yet that it was replaced, or that the nodes know more."""
        now = time.monotonic()
        doubt = status.incomplete or status.record.published >= self.status.record.published
        self._earlier_since = math.inf if doubt else min(self._earlier_since, now)
        if now - self._earlier_since > _EARLIER_S:
            raise put_back(status.record)

    def _read(self) -> None:
        """Tries each store until one gives results, with more patience for the silent ones."""
        troubles, step, behind, began = [], self._step, False, time.monotonic()
        stores = sorted(self.status.stores, key=lambda each: each == self._last_store)
        waiting = deque((each, _STORE_SILENCE_S) for each in stores)
        while waiting and step == self._step and not self._closed.is_set():
            store, timeout_s = waiting.popleft()
            if store not in self.status.stores:
                continue
            self._last_store = store
            try:
                self._read_from(store, timeout_s)
            except Unavailable as error:
                troubles.append(str(error))
                behind |= isinstance(error, _Behind)
            except OSError as error:
                troubles.append(f"node {store.name}: {error.strerror or error}")
                if isinstance(error, TimeoutError) and timeout_s == _STORE_SILENCE_S:
                    waiting.append((store, 4 * timeout_s))
        if self._strangers and step == self._step:
            raise stranger(step)
        if step == self._step <= self.status.record.published:
            why = "; ".join(troubles[:4]) or "no node that keeps its results is up"
            self._search(began, in_flux=behind)
            self._store_trouble = str(self._gap or f"cannot get the result of step {step} ({why})")
            self._failed_at = time.monotonic()
        else:
            self._gap, self._search_at = None, math.inf
        self._retry_s = min(self._retry_s * 1.3, _RETRY_S[1]) if step == self._step else _RETRY_S[0]
        self._closed.wait(self._retry_s)

    def _search(self, since: float, in_flux: bool) -> None:
        """Asks all nodes that ever kept results, and twice before it gives up on any."""
        status, before, now = self.status, self._gap, time.monotonic()
        if in_flux or self._leader_trouble:
            self._gap, self._search_at = None, math.inf
        elif self._search_at == math.inf:  # Frozen nodes make a single round last that long.
            self._searching_since, self._search_at = now, since + _SEARCH_AFTER_S
        if now >= self._search_at:
            try:
                status = self._leader.ask(Inspect(status.record.id))
            except Unreachable:
                return
            search = gaps.Search(self._leader.access.credential, status)
            gap = search.gap(range(self._step, status.record.published + 1))
            if gap and not gap.silent and status.record.phase is Phase.RECOVERING:
                gap = None  # The nodes may be about to name other keepers.
            self._gap, self._search_at = gap, time.monotonic() + _SEARCH_AFTER_S
            if (
                gap
                and before
                and gap.silent == before.silent
                and self._gives_up(gap, now - self._searching_since)
            ):
                raise gaps.Missing(gap)

    def _read_from(self, store: Member, timeout_s: float) -> None:
        with VaultClient(self._leader.access.credential, store, timeout_s) as vault:
            for item in vault.follow_copies(self.status.record.id, self._step):
                if self._closed.is_set():
                    return
                if not isinstance(item, Alive):
                    self._accept(store, *item)
                elif self._step <= self.status.record.published:
                    raise _Behind(f"node {store.name} is behind the leader")

    def _accept(self, store: Member, key: Key, packed: bytes) -> None:
        try:
            found = unpack(packed)
        except msgspec.DecodeError as error:
            raise Unavailable(f"node {store.name} sent a damaged result: {error}") from None
        hash, record = result.hash_of(packed), self.status.record
        if found.step != self._step or (found.step == record.published and hash != record.chain):
            raise Unavailable(f"node {store.name} sent a result that was not the published one")
        if self._chain not in (None, found.previous):
            self._strangers.add(store.name)
            raise Unavailable(f"node {store.name} sent a result of another trajectory")
        self._strangers.clear()
        self._store_trouble = ""
        with self._changed:
            while not self._closed.is_set() and (
                len(self._batch) >= _BATCH_STEPS_MAX
                or self._batch_bytes >= _BATCH_BYTES_MAX
                # Only a later status has that attempt's program, and says which steps it keeps.
                or key.generation > self.status.record.attempt
                or (self._lags_status and found.step > self.status.record.last_credited)
            ):
                self._changed.wait(beats.wait_s(TICK_S))
            self._batch.append((found, hash))
            self._batch_bytes += len(packed)
            self._step, self._chain = found.step + 1, hash
            self._changed.notify_all()
