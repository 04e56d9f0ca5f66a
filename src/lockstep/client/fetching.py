"""One fetch into an output folder: claims it, collects the results, and sums them up."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from lockstep.client import claiming
from lockstep.client.collect import Collector, Observer
from lockstep.client.feed import Unconfirmed
from lockstep.client.leader import Leader, find_run
from lockstep.client.verdicts import Incomplete
from lockstep.errors import LockstepError, whole_number
from lockstep.output import folder, lacking
from lockstep.output.output import Output
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import RunRecord
from lockstep.words import count, span


def fetch(
    leader: Leader,
    status: RunStatus,
    out: Path,
    follow: bool,
    observe: Observer,
    start: int | None,
    allow_gaps: bool,
    snapshot_of_stop: bool | None,
) -> dict[str, Any]:
    """See `Run.fetch`."""
    if start is not None:
        _check_start(start := whole_number("start", start), status.record, follow)
    with Output(out) as output:
        _fill_in_from_predecessor(leader, output, status.record, observe)
        try:
            claiming.adopt(leader, output, status, start)
        except LockstepError:
            collector = Collector(leader, status, output, follow=False)
            is_later_runs = output.provenance and output.provenance.run != status.record.id
            if not (is_later_runs and collector.fill_in(observe)):
                raise
            collector.require_all()
            return folder.read_summary(output.path) or collector.summary()
        collector = Collector(leader, status, output, follow, allow_gaps, snapshot_of_stop)
        try:
            collector.collect(observe, stop=lambda: False)
        except Unconfirmed as doubt:
            with suppress(Incomplete):  # This may be the last chance, on a last machine.
                collector.keep_last(collector.leader)
            raise LockstepError(f"{doubt}. All that the ledger knows is in {out}") from None
        try:
            collector.keep_last(collector.leader)
        except Incomplete:
            collector.summarise()
            raise
        summary = collector.summarise()
        collector.require_all()
        return summary


def _fill_in_from_predecessor(
    leader: Leader, output: Output, record: RunRecord, observe: Observer
) -> None:
    """Before a run continues a folder, while that still names the run that has the rest."""
    before = output.provenance
    if before and before.run != record.id and record.first_result and lacking.of(output.path):
        with suppress(LockstepError):  # What it cannot give is named at the end.
            if earlier := find_run(leader, before.run):
                Collector(leader, earlier, output, False).fill_in(observe, record.first_result)


def _check_start(start: int, record: RunRecord, follow: bool) -> None:
    steps = range(record.first_result, record.spec.steps)
    if start not in steps:
        raise LockstepError(f"run {record.id} has {span(steps)}, and no step {start}")
    if start > record.published + 1 and (record.phase.stopped or not follow):
        raise LockstepError(
            f"run {record.id} has published {count(record.published + 1, 'step')}, "
            f"so a folder cannot begin at step {start} yet"
        )
