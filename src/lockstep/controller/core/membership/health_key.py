"""Keeps the nodes' health in one ledger key, for the next leader. No promise depends on it.

It holds durations and no dates, so a change of leader can only lengthen a probation, and by little.
"""

import contextlib

import msgspec
from msgspec import Struct

from lockstep.controller.core.consensus.fenced_key import Entry, LeaderContext
from lockstep.controller.core.membership.health import Case, Health

HEALTH_KEY = "health"
HEALTH_FORMAT = 1
_WRITE_EVERY_S, _REFRESH_EVERY_S = 1.0, 60.0


class _Stored(Struct, frozen=True):
    format: int
    revision: tuple[str, int]  # The term's holder, and how often it has written.
    cases: list[Case]


class HealthKey:
    def __init__(self, context: LeaderContext, health: Health, stored: bytes | None) -> None:
        with contextlib.suppress(msgspec.DecodeError):  # Sick nodes will show themselves again.
            found = msgspec.msgpack.decode(stored or b"", type=_Stored)
            if found.format == HEALTH_FORMAT:
                health.cases = {(case.node, case.run): case for case in found.cases}
        self._health = health
        self._entry = Entry(context, HEALTH_KEY, stored)
        self._holder = context.term.holder
        self._writes = self._changes = 0
        self._has_cases = bool(health.cases)
        self._written_at = 0.0

    def tick(self, now: float) -> None:
        self._entry.tick(now)
        health, age_s = self._health, now - self._written_at
        changed = health.changes != self._changes and age_s >= _WRITE_EVERY_S
        if (changed or (self._has_cases and age_s >= _REFRESH_EVERY_S)) and not self._entry.busy:
            self._changes, self._has_cases = health.changes, bool(health.cases)
            self._writes, self._written_at = self._writes + 1, now
            stored = _Stored(HEALTH_FORMAT, (self._holder, self._writes), [*health.cases.values()])
            self._entry.write(stored, lambda now: None)
