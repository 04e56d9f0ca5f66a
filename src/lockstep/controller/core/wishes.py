"""What a result can ask of its run: to keep its files or some snapshots, to end, or to fail."""

from msgspec import structs

from lockstep.protocol.client import WITH_SPARES
from lockstep.protocol.record import RunRecord, steps_if_ended_by
from lockstep.protocol.result import Receipt

STRETCHES_MAX = 1000  # They travel with each record.


def as_asked(record: RunRecord, receipt: Receipt) -> RunRecord:
    """`record` has just published that result."""
    failure, step = receipt.failure, receipt.step
    written = record.written.after(step, receipt.has_written, steps_if_ended_by(step) - 1)
    record = structs.replace(record, written=written)
    if count := record.spec.keep_on_request if record.on_request is None else record.on_request:
        record = _with_spare(record, receipt, count)
        if receipt.keeps and len(record.requested) > STRETCHES_MAX:
            failure = (
                failure or f"a run keeps {STRETCHES_MAX:,} stretches of steps on request at most"
            )
    if receipt.ends:
        record = structs.replace(record, spec=record.spec.ended_by(step))
    return (
        structs.replace(record, error=failure, stop_after=record.published) if failure else record
    )


def keeping_by_spec(record: RunRecord) -> RunRecord:
    """For a new attempt, once it has published what the last has stored under its own spec."""
    record = structs.replace(record, on_request=record.spec.keep_on_request)
    first, every = record.published + 1, record.spec.keep_every
    if every == (record.keeping[-1][1] if record.keeping else 0):
        return record
    earlier = (each for each in record.keeping if each[0] < first)
    return structs.replace(record, keeping=(*earlier, (first, every)))


def _with_spare(record: RunRecord, receipt: Receipt, count: int) -> RunRecord:
    """No step up to `released` is ever published again, so none of those can ask again."""
    step, requested = receipt.step, record.requested
    first, end = record.spare
    held = (each.step for name, each in record.holds.items() if name.endswith(WITH_SPARES))
    first = max(first if first <= step <= end else step, min([record.released, *held]) + 2 - count)
    first = min(first, step)
    if receipt.keeps:
        start = max(first, step + 1 - count)
        apart = tuple(each for each in requested if each[1] < start)
        joined = (*requested[len(apart) :], (start, step + 1))
        requested = (*apart, (min(each[0] for each in joined), step + 1))
    return structs.replace(record, spare=(first, step + 1), requested=requested)
