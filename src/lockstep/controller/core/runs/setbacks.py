"""Notices a run that recovers again and again without finishing a step."""

from collections import Counter

from lockstep.protocol.record import RunRecord

_SHOWN_FROM = 3
_OWN_MAX, _OWN_S = 5, 120.0
_ANY_MAX, _ANY_S = 30, 900.0
"""Far beyond any burst of faults, after which a run must go on by itself."""


class Setbacks:
    def __init__(self) -> None:
        self._at: tuple[int, int] | None = None
        self._since = 0.0
        self._causes = Counter[str]()
        self._last = ""

    def add(self, record: RunRecord, cause: str, own: bool, now: float) -> str:
        """Returns the run's error, if it is to stop. An `own` cause arose within the run."""
        if self._at != _progress(record):
            self._at, self._since, self._causes = _progress(record), now, Counter()
        self._causes[cause] += 1
        self._last, lasted_s = cause, now - self._since
        repeats = own and self._causes[cause] >= _OWN_MAX and lasted_s >= _OWN_S
        endless = self._causes.total() >= _ANY_MAX and lasted_s >= _ANY_S
        return f"the run cannot go on: {self.describe(record)}" if repeats or endless else ""

    def describe(self, record: RunRecord) -> str:
        count = self._causes.total()
        if count < _SHOWN_FROM or self._at != _progress(record):
            return ""
        return f"it has recovered {count} times without finishing a step, last because {self._last}"


def _progress(record: RunRecord) -> tuple[int, int]:
    return record.saved, record.published
