"""One fetch into an output folder: claims it, collects the results, and sums them up."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from lockstep.client import claiming
from lockstep.client.collect import Collector, Incomplete, Observer
from lockstep.client.feed import Unconfirmed
from lockstep.client.leader import Leader
from lockstep.errors import LockstepError, whole_number
from lockstep.output import folder
from lockstep.output.output import Output
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Phase, RunRecord
from lockstep.words import count, span


def fetch(
    leader: Leader,
    status: RunStatus,
    out: Path,
    follow: bool,
    observe: Observer,
    start: int | None,
    allow_gaps: bool,
    snapshot_of_stop: bool,
) -> dict[str, Any]:
    """See `Run.fetch`."""
    if start is not None:
        _check_start(start := whole_number("start", start), status.record, follow)
    with Output(out) as output:
        try:
            claiming.adopt(leader, output, status, start)
        except LockstepError:
            collector = Collector(leader, status, output, follow=False)
            if not collector.fill_in_for_successor(observe):
                raise
            collector.require_all()
            return folder.read_summary(output.path) or collector.summary()
        collector = Collector(leader, status, output, follow, allow_gaps)

        def keep_last() -> None:
            if snapshot_of_stop or collector.phase is Phase.FINISHED:
                collector.keep_last(collector.leader)

        try:
            collector.collect(observe, stop=lambda: False)
        except Unconfirmed as doubt:
            with suppress(Incomplete):  # This may be the last chance, on a last machine.
                keep_last()
            raise LockstepError(f"{doubt}. All that the ledger knows is in {out}") from None
        try:
            keep_last()
        except Incomplete:
            collector.summarise()
            raise
        summary = collector.summarise()
        collector.require_all()
        return summary


def _check_start(start: int, record: RunRecord, follow: bool) -> None:
    steps = range(record.first_result, record.spec.steps)
    if start not in steps:
        raise LockstepError(f"run {record.id} has {span(steps)}, and no step {start}")
    if start > record.published + 1 and (record.phase.stopped or not follow):
        raise LockstepError(
            f"run {record.id} has published {count(record.published + 1, 'step')}, "
            f"so a folder cannot begin at step {start} yet"
        )
