"""Follows one run for all its viewers."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import msgspec

from lockstep.dashboard import documents
from lockstep.dashboard.history import History, stride
from lockstep.dashboard.sources import Source, identity, untimed
from lockstep.dashboard.values import named_values
from lockstep.errors import LockstepError
from lockstep.protocol import not_finite
from lockstep.protocol.client import RunStatus, StepStats

_LOOK_BACK_STEPS = 32
_UNWATCHED_S = 30.0
_RETRY_S = 1.0
_TICK_S = 0.2
_QUIET_S = 3.0


class Track:
    """One thread listens to the leader, and one reads the results. Both end when nobody looks."""

    def __init__(self, source: Source, status: RunStatus) -> None:
        self.status = status
        self.results = source.results()
        self.viewed_at = time.monotonic()
        self._source = source
        self._lock = threading.Lock()
        self._stats: dict[int, StepStats] = {}
        self._admitted_at = status.record.totals.admitted_at
        self._history = History(status.record.first_result)
        self._heard_at = time.monotonic()
        self._origin = -1, self.results.origin(status, -1)  # Of the newest step.
        self._document: documents.Document | None = None
        self._ended = threading.Event()
        for work in (self._listen, self._read_results):
            threading.Thread(target=self._repeat, args=(work,), daemon=True).start()

    @property
    def ended(self) -> bool:
        if time.monotonic() - self.viewed_at > _UNWATCHED_S:
            self._ended.set()
        return self._ended.is_set()

    @property
    def edition(self) -> str:
        return self._history.edition

    def offer(self, status: RunStatus, asked_at: float) -> None:
        """Takes the survey's status if its own link had long been quiet when that was asked for."""
        with self._lock:
            if asked_at - self._heard_at > _QUIET_S:
                self.status = status

    def document(self) -> documents.Document:
        with self._lock:
            if self._document is None or self._document.age_s > _TICK_S:
                spent = self.results.spent
                view = documents.run_view(self.status, self._stats, self._history, spent)
                self._document = documents.Document(view)
            return self._document

    def values(self, step: int) -> dict[str, Any]:
        try:
            return named_values(self.results.line(self.status, step))
        except msgspec.DecodeError:
            raise LockstepError(f"the line of step {step} is damaged") from None

    def earlier(self, step: int) -> list[int]:
        """The steps whose images and values stand in for those that this one lacks."""
        self._look_back(step)
        with self._lock:
            return self._history.earlier(step)

    def _repeat(self, work: Callable[[], None]) -> None:
        while not self.ended:
            with suppress(LockstepError, OSError):  # The page shows the survey's trouble.
                work()
            self._ended.wait(_RETRY_S)

    def _listen(self) -> None:
        for status in self._source.watch(self.status.record.id):
            if identity(status) != identity(self.status):
                return
            with self._lock:
                self.status, self._heard_at = status, time.monotonic()
                if (admitted_at := status.record.totals.admitted_at) != self._admitted_at:
                    self._stats = {step: untimed(each) for step, each in self._stats.items()}
                    self._admitted_at = admitted_at
                if status.steps:
                    self._stats = _thinned(self._stats | {each.step: each for each in status.steps})
            if self.ended:
                return

    def _read_results(self) -> None:
        """The newest steps first. The others get half of the time, to spare the keepers."""
        backlog: Iterator[int] = iter(())
        while not self._ended.wait(_TICK_S) and not self.ended:
            last, began = self.results.last_step(self.status), time.monotonic()
            if self._forget_replaced(last):
                backlog = iter(())
            self._look_back(last)
            for step in () if self.results.spent else backlog:
                self._read(step)
                if time.monotonic() - began > _TICK_S:
                    break
            else:
                backlog = self._history.lacking(last)
        self.results.close()

    def _forget_replaced(self, last: int) -> bool:
        """Starts again if a folder was written anew, or a run has replaced its results."""
        status, (step, origin) = self.status, self._origin
        self._origin = last, self.results.origin(status, last)
        same = self.results.origin(status, step) == origin
        if same and status.record.first_result == self._history.first:
            return False
        with self._lock:
            self._history = History(status.record.first_result)
            self._stats = {at: each for at, each in self._stats.items() if at <= last}
        return True

    def _look_back(self, step: int) -> None:
        began = time.monotonic()
        for each in range(step, step - _LOOK_BACK_STEPS, -1):
            self._read(each)
            if time.monotonic() - began > _TICK_S:
                break

    def _read(self, step: int) -> None:
        if (history := self._history).lacks(step):
            # A store may be just behind the leader, so the step stays in the backlog.
            with suppress(LockstepError):
                values = self.values(step)
                is_vague = None in values.values() and (
                    self.results.format(self.status, step) < not_finite.FROM_RESULT_FORMAT
                )
                with self._lock:
                    history.add(step, values, is_vague)


def _thinned(by_step: dict[int, StepStats]) -> dict[int, StepStats]:
    last = max(by_step)
    every = stride(last + 1 - min(by_step))
    return {step: each for step, each in by_step.items() if step % every == 0 or step == last}
