"""Brings a run's results from the cluster into an output folder."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import msgspec

from lockstep.client import folder, histories
from lockstep.client.feed import Batch, Feed
from lockstep.client.folder import Provenance, Version
from lockstep.client.kept import Downloader, Stopped
from lockstep.client.leader import Leader
from lockstep.client.meter import Meter
from lockstep.client.output import Output
from lockstep.durable import replace_file
from lockstep.errors import LockstepError, RunFailed
from lockstep.model.manifest import Manifest
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from lockstep.words import span


@dataclass(frozen=True)
class Progress:
    status: RunStatus
    written: int  # How many steps the folder has, counted from step 0.
    trouble: str  # What the client itself waits for, if anything.


Observer = Callable[[Progress], None]


class Collector:
    def __init__(self, leader: Leader, status: RunStatus, output: Output) -> None:
        self.status = status
        self._leader = leader
        self._output = output
        self._meter = Meter(output.path, status.record.published)

    def collect(self, follow: bool, observe: Observer, stop: Callable[[], bool]) -> None:
        output, meter = self._output, self._meter
        access_path = self._leader.access.credential.path.resolve()
        replace_file(output.path / folder.ACCESS_PATH, bytes(access_path))
        histories.reconcile(output, self.status.record)
        began = output.next_step
        meter.heard(self.status)
        feed = Feed(self._leader, self.status, output.next_step, output.chain, meter.heard)

        def go_on(trouble: str) -> bool:
            self.status = feed.status
            observe(Progress(self.status, output.next_step, trouble or feed.trouble))
            return not stop()

        downloader = Downloader(self._leader, output.path, go_on)
        with feed, suppress(Stopped):
            for batch in feed.batches(follow):
                record, start = feed.status.record, 0
                for index in downloader.kept_among(record, [each.step for each, _ in batch]):
                    self._append(batch[start:index])
                    downloader.download(record.id, batch[index][0], follow)
                    start = index
                self._append(batch[start:])
                if not go_on(""):
                    break
        histories.note_fork(output, self.status.record, output.next_step > began)
        downloader.require_all()

    def _append(self, batch: Batch) -> None:
        if batch:
            self._output.append(batch)
        self._meter.saw(each.step for each, _ in batch)

    def summarise(self, cores: float | None = None, **more: object) -> dict[str, Any]:
        """Writes summary.json and the timeline, unless they already describe this very state."""
        output = self._output
        summary = self._meter.summary(self.status, output.next_step, cores) | more
        before = folder.read_summary(output.path)
        same = all(before.get(key) == summary[key] for key in ("run", "phase", "steps"))
        if same and self.status.record.phase is Phase.FINISHED:
            return before
        from lockstep.client import timeline  # Matplotlib takes half a second to import.

        output.table.rebuild()
        timeline.draw(output.path, self.status.record.spec.name, summary)
        output.write_json(folder.SUMMARY, summary)  # Last, as it marks the folder as complete.
        return folder.read_summary(output.path)


def require_finished(record: RunRecord) -> None:
    if record.phase is Phase.FAILED:
        raise RunFailed(record.error)
    if record.phase is not Phase.FINISHED:
        raise RunFailed(
            f"run {record.id} is {record.phase}, with {record.published + 1:,} "
            f"of {record.spec.steps:,} steps published"
        )


def describe(
    output: Output, run: str, spec: RunSpec, manifest: Manifest | None, **more: Any
) -> Provenance:
    """What the folder's record becomes once it takes results of this run and program."""
    before = output.provenance
    versions = before.versions if before and output.last else ()
    if not versions or versions[-1].bundle != spec.bundle.hex():
        versions += (Version(output.next_step, spec.bundle.hex(), manifest),)
    fields: Mapping[str, Any] = {"first_step": before.first_step if before else 0} | more
    return Provenance(
        run=run,
        name=spec.name,
        partitions=spec.partitions,
        steps=spec.steps,
        identity=spec.identity,
        versions=versions,
        **fields,
    )


def adopt(
    output: Output, record: RunRecord, manifest: Manifest | None, start: int | None = None
) -> None:
    """Gives the folder to a run on a shared cluster, unless that would mix or skip results."""
    before, first = output.provenance, record.first_result
    if before and before.run == record.id:
        histories.reconcile(output, record)
    if before and before.local:
        raise LockstepError(f"{output.path} belongs to `lockstep run`: choose another folder")
    if before is None or output.last is None:
        if start is None:
            start = before.first_step if before and before.run == record.id else first
        provenance = describe(output, record.id, record.spec, manifest, first_step=start)
        versions = (Version(start, record.spec.bundle.hex(), manifest),)
        return output.claim(msgspec.structs.replace(provenance, versions=versions))
    continues = first > 0 and before.identity == record.spec.identity
    differs = output.last.step == record.published and output.chain != record.chain
    if differs or not (before.run == record.id or continues):
        raise LockstepError(
            f"{output.path} holds the results of run {before.run}, not of {record.id}: "
            "choose another folder"
        )
    if start is not None and not before.first_step <= start <= output.next_step:
        raise LockstepError(
            f"{output.path} holds {span(range(before.first_step, output.next_step))}, and a folder "
            f"has no gaps: choose a new one to start from step {start}"
        )
    if output.next_step < first:
        raise LockstepError(
            f"{output.path} ends at step {output.last.step}, but run {record.id} begins at "
            f"{first}: fetch the rest of run {before.run} first, or use the folder of results "
            "that was made with the checkpoint"
        )
    return output.claim(describe(output, record.id, record.spec, manifest))
