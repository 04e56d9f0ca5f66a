"""Folds each deleted run's record into one small set, which the ledger and every node keep.

A node that was off during a deletion hears of it from that set, even if the ledger has been lost
since. A run that is merely absent from the ledger is in no such set, and nothing deletes it.
"""

import functools

import msgspec
from msgspec import Struct

from lockstep.controller.core.consensus.fenced_key import Entry, LeaderContext
from lockstep.controller.core.membership.nodes import Membership
from lockstep.controller.core.runs.registry import RunRegistry
from lockstep.errors import check_format
from lockstep.protocol.control import Forget, Hello
from lockstep.protocol.deletions import Deletions
from lockstep.protocol.record import Phase, RunRecord

DELETIONS_KEY = "deletions"
DELETIONS_FORMAT = 1
_RECENT_MAX = 8


class _Stored(Struct, frozen=True):
    format: int = DELETIONS_FORMAT
    revision: int = 0
    deletions: Deletions = Deletions()
    recent: tuple[str, ...] = ()  # Ids, so that a repeated request still gets a true answer.


class Tombstones:
    def __init__(
        self,
        context: LeaderContext,
        membership: Membership,
        registry: RunRegistry,
        stored: bytes | None,
    ) -> None:
        self._stored = msgspec.msgpack.decode(stored, type=_Stored) if stored else _Stored()
        check_format(self._stored.format, DELETIONS_FORMAT, "the ledger's set of deleted runs")
        self.known = self._stored.deletions  # With those that only nodes remember.
        self._epoch = context.term.epoch
        self._membership = membership
        self._registry = registry
        self._entry = Entry(context, DELETIONS_KEY, stored)
        self._swept: Deletions | None = None

    def covers(self, record: RunRecord) -> bool:
        return record.serial in self.known

    def is_recent(self, run: str) -> bool:
        return run in self._stored.recent

    def greet(self, hello: Hello) -> None:
        self.known |= hello.deletions
        if self.known != hello.deletions:
            self._membership.tell(hello.member.name, Forget(self._epoch, self.known))

    def tick(self, now: float) -> None:
        self._entry.tick(now)

    def settle(self) -> None:
        if self._swept != self.known:
            self._swept = self.known
            for run in self._registry.runs.values():  # A restored ledger brings deleted runs back.
                if self.covers(run.record) and run.record.phase is not Phase.DELETED:
                    run.edit(_delete)
                    self._registry.touch(run)
        fresh = []
        for run in list(self._registry.deleted.values()):
            if run.record.serial in self._stored.deletions:
                self._registry.erase(run)
            else:
                fresh.append(run.record)
        if (fresh or self.known != self._stored.deletions) and not self._entry.busy:
            deletions = self.known | Deletions.of(record.serial for record in fresh)
            recent = (*self._stored.recent, *(record.id for record in fresh))[-_RECENT_MAX:]
            stored = _Stored(revision=self._stored.revision + 1, deletions=deletions, recent=recent)
            self._entry.write(stored, functools.partial(self._landed, stored))

    def _landed(self, stored: _Stored, now: float) -> None:
        self._stored = stored
        self.known |= stored.deletions
        for name in self._membership.nodes:
            self._membership.tell(name, Forget(self._epoch, stored.deletions))


def _delete(record: RunRecord) -> RunRecord:
    return record if record.phase is Phase.DELETED else record.tombstone()
