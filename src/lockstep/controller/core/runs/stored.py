"""A run's record in the ledger. Its plan has a key of its own, which few commits write."""

from collections.abc import Callable, Mapping

import msgspec
import xxhash
from msgspec import Struct, structs

from lockstep.controller.core.consensus.fenced_key import Entry, LeaderContext
from lockstep.errors import LockstepError
from lockstep.protocol.record import RECORD_FORMAT, Plan, RunRecord

RUNS_PREFIX, PLANS_PREFIX = "runs/", "plans/"


class _Head(Struct):
    format: int = 1
    plan_digest: bytes = b""  # Only the ledger's copy has it, from format 10 on.


def fits_plan(record: bytes, plan: bytes | None) -> bool:
    """Whether that is the plan which the record was written beside."""
    head = msgspec.msgpack.decode(record, type=_Head)
    if plan is None:
        return head.format < 4
    return not head.plan_digest or head.plan_digest == xxhash.xxh3_64_digest(plan)


def read_record(ledger: Mapping[str, bytes], run: str) -> RunRecord:
    record = msgspec.msgpack.decode(ledger[RUNS_PREFIX + run], type=RunRecord)
    if not 1 <= record.format <= RECORD_FORMAT:
        raise LockstepError(
            f"the ledger's {RUNS_PREFIX}{run} has format {record.format}: upgrade Lockstep"
        )
    plan = ledger.get(PLANS_PREFIX + run)
    if plan is None or record.plan != Plan():  # Before format 4, the plan was inside.
        return record
    return structs.replace(record, plan=msgspec.msgpack.decode(plan, type=Plan))


class RecordEntry(Entry):
    """A plan is written in the same transaction as its record, so the record's key fences both."""

    def __init__(self, context: LeaderContext, run: str, value: bytes | None) -> None:
        super().__init__(context, RUNS_PREFIX + run, value)
        self._plan_key = PLANS_PREFIX + run
        self._plan: Plan | None = None  # The last that this leader wrote.
        self._plan_digest = b""

    def commit(self, record: RunRecord, landed: Callable[[float], None]) -> None:
        before, self._plan = self._plan, record.plan
        self._can_wait = not record.phase.active
        beside = {}
        if record.plan != before:
            plan = msgspec.msgpack.encode(record.plan)
            beside[self._plan_key] = msgspec.Raw(plan)
            self._plan_digest = xxhash.xxh3_64_digest(plan)
        fields = structs.asdict(record) | {"plan": Plan(), "plan_digest": self._plan_digest}
        self.write(fields, landed, beside)

    def erase(self, landed: Callable[[float], None]) -> None:
        self._plan = None
        self.write(None, landed, {self._plan_key: None})
