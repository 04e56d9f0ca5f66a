"""Keeps each user's core-seconds by day in the ledger.

They do not depend on a run's record, so they outlast it. No node has a copy.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping

import msgspec
from msgspec import Struct

from lockstep.controller.core.consensus.fenced_key import Entry, LeaderContext
from lockstep.errors import check_format
from lockstep.protocol.client import DAY_S
from lockstep.protocol.orders import CapOrder

USERS_PREFIX = "users/"
USERS_FORMAT = 1
_CAPS_KEY, _DAYS_PREFIX = f"{USERS_PREFIX}caps", f"{USERS_PREFIX}days/"
_WRITE_EVERY_S = 30.0  # So much may a change of leader lose.
_APART_S = 1.0  # The least time between writes, which also follow the end of a user's grant.
_SILENCE_S = 10.0  # A node that is heard of after longer has lost its grants meanwhile.


class _Stored(Struct, frozen=True):
    format: int
    revision: tuple[str, int]  # The term's holder, and how often it has written.
    by_user: dict[str, float]


class _Key:
    """A number for each user."""

    def __init__(self, context: LeaderContext, key: str, stored: bytes | None) -> None:
        self.by_user: dict[str, float] = {}
        if stored:
            found = msgspec.msgpack.decode(stored, type=_Stored)
            check_format(found.format, USERS_FORMAT, f"the ledger's {key}")
            self.by_user = found.by_user
        self._entry, self._holder = Entry(context, key, stored), context.term.holder
        self._writes = 0
        self._is_due = False

    @property
    def is_at_rest(self) -> bool:
        return not (self._is_due or self._entry.busy)

    def store(self) -> None:
        self._is_due = True

    def tick(self, now: float) -> None:
        self._entry.tick(now)
        if self._is_due and not self._entry.busy:
            self._is_due, self._writes = False, self._writes + 1
            stored = _Stored(USERS_FORMAT, (self._holder, self._writes), self.by_user)
            self._entry.write(stored, lambda now: None)


class Usage:
    def __init__(self, context: LeaderContext, ledger: Mapping[str, bytes], now: float) -> None:
        self._context = context
        caps = _Key(context, _CAPS_KEY, ledger.get(_CAPS_KEY)).by_user  # As 0.10.0 kept them.
        self.earlier_caps = {user: CapOrder(0, int(cores)) for user, cores in caps.items()}
        self._days = {
            int(key.removeprefix(_DAYS_PREFIX)): _Key(context, key, stored)
            for key, stored in ledger.items()
            if key.startswith(_DAYS_PREFIX)
        }
        self._granted: dict[str, tuple[float, Counter[str]]] = {}  # By node: when, and to whom.
        self._changed, self._written = set[int](), set[int]()  # Days.
        self._written_at, self._wait_s = now - _APART_S, _WRITE_EVERY_S
        self._open_runs = 0

    def granted(self, node: str, cores: Counter[str], now: float) -> None:
        """Counts the node's last grant, which has held until this one."""
        (since, before), self._granted[node] = self._granted.get(node, (now, {})), (now, cores)
        if not before or now - since > _SILENCE_S:
            return
        day = int((now + self._context.unix_offset_s) // DAY_S)
        if day not in self._days:
            self._days[day] = _Key(self._context, f"{_DAYS_PREFIX}{day}", None)
        by_user = self._days[day].by_user
        for user, count in before.items():
            by_user[user] = by_user.get(user, 0.0) + count * (now - since)
        self._changed.add(day)
        if before.keys() - cores.keys():
            self._wait_s = _APART_S

    def core_s(self, days: range) -> dict[str, dict[int, float]]:
        found = defaultdict[str, dict[int, float]](dict)
        for day in sorted(filter(days.__contains__, self._days)):
            for user, core_s in self._days[day].by_user.items():
                found[user][day] = core_s
        return dict(found)

    def tick(self, now: float, open_runs: int) -> None:
        """It writes once a run has ended, since an idle cluster may be stopped without a word."""
        has_ended, self._open_runs = open_runs < self._open_runs, open_runs
        if self._changed and (has_ended or now >= self._written_at + self._wait_s):
            self._written_at, self._wait_s = now, _WRITE_EVERY_S
            self.store()
        for day in sorted(self._written):
            self._days[day].tick(now)
        self._written = {day for day in self._written if not self._days[day].is_at_rest}

    def store(self) -> None:
        for day in self._changed:
            self._days[day].store()
        self._changed, self._written = set(), self._written | self._changed
