"""Brings a run's results from the cluster into an output folder."""

import logging
import math
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import msgspec

from lockstep.client import feed, folder, histories, last_snapshot, snapshots
from lockstep.client.feed import Batch, Feed
from lockstep.client.folder import NamedGap, Provenance, Version
from lockstep.client.gaps import Gap, Missing, Search
from lockstep.client.kept import Downloader, Stopped
from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.meter import Meter
from lockstep.client.output import Output
from lockstep.durable import replace_file
from lockstep.errors import LockstepError, RunFailed
from lockstep.model.manifest import Manifest
from lockstep.protocol.client import Inspect, RunStatus
from lockstep.protocol.identity import changed_names
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from lockstep.protocol.result import Result, hash_of
from lockstep.words import span

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Progress:
    status: RunStatus
    written: int  # How many steps the folder has, counted from step 0.
    trouble: str  # What the client itself waits for, if anything.
    line: bytes = b""  # The last result that this reader has seen.
    manifest: Manifest | None = None


Observer = Callable[[Progress], None]


class Incomplete(LockstepError):
    """The folder has everything that could be had, and names what could not."""


class Collector:
    def __init__(
        self, leader: Leader, status: RunStatus, output: Output, allow_gaps: bool = False
    ) -> None:
        """To `allow_gaps` is to go past results that a silent node may yet bring back."""
        self.status = status
        self._leader = leader
        self._output = output
        self._allow_gaps = allow_gaps
        self._meter = Meter(output.path, status.record.published)
        self._downloader = Downloader(leader, status.record.id, output.path, self._go_on)
        self._feed: Feed | None = None
        self._line = b""
        versions = output.provenance.versions if output.provenance else ()
        self._manifest = versions[-1].manifest if versions else None

    def collect(self, follow: bool, observe: Observer, stop: Callable[[], bool]) -> None:
        """Call `require_all` afterwards."""
        output = self._output
        self._observe, self._stop = observe, stop
        access_path = self._leader.access.credential.path.resolve()
        replace_file(output.path / folder.ACCESS_PATH, bytes(access_path))
        histories.reconcile(output, self.status.record)
        began, chain = output.next_step, output.chain
        self._meter.heard(self.status)
        with suppress(Stopped):
            self._fill_gaps()
            while not self._read_feed(follow):
                self._read_past_gaps()
            if follow:
                self._fill_gaps()
        joins = output.seal_at(began) if (output.path / folder.FORKED).exists() else None
        extended = joins is not None and (chain is None or joins.previous == chain.hex())
        histories.note_fork(output, self.status.record, extended)

    def keep_last(self, leader: Leader) -> None:
        """Gets the snapshot at which the run has ended or stopped, if its program wants that."""
        record = self.status.record
        if not (record.spec.keep_last and record.phase.stopped):
            return
        try:
            last_snapshot.download(leader, record, self._output.path, self._go_on)
        except LockstepError as error:
            if record.phase is Phase.FINISHED:
                raise Incomplete(f"{error}. Every result is in {self._output.path}") from None
            log.warning("The last saved step stays on the nodes only: %s", error)

    def require_all(self) -> None:
        """Raises `Incomplete` if the folder lacks anything that this run has published."""
        out, first = self._output.path, self.status.record.first_result
        lacking = [gap.reason for gap in self._output.gaps if gap.last >= first]
        lacking += [why for step, why in snapshots.losses(out).items() if step >= first]
        if lacking:
            more = f"`lockstep verify` lists all {len(lacking):,} gaps. " if lacking[1:] else ""
            raise Incomplete(
                f"{lacking[0]}. {more}Everything else is in {out}. "
                "If the nodes come back with their disks, fetch again"
            )

    def _read_feed(self, follow: bool) -> bool:
        """Returns False at a gap to go past."""
        output = self._output
        place = output.next_step, output.chain
        self._feed = Feed(self._leader, self.status, *place, self._meter.heard, self._gives_up)
        try:
            with self._feed:
                for batch in self._feed.batches(follow):
                    self.status = self._feed.status
                    self._take(batch)
        except Missing as missing:
            self._require_given_up(missing.gap)
            return False
        finally:
            self._feed = None
        return True

    def _read_past_gaps(self) -> None:
        output, search = self._output, self._search()
        for item in self._read(search, range(output.next_step, self.status.record.published + 1)):
            if isinstance(item, Gap):
                self._require_given_up(item)
                self._keep_snapshots(item)
                output.skip(_named(item))
            elif output.chain not in (None, item[0].previous):
                raise feed.stranger(item[0].step)
            else:
                self._take([item])

    def _fill_gaps(self) -> None:
        """Gets what the nodes have now of the things that the folder went past."""
        output, first = self._output, self.status.record.first_result
        for step in snapshots.losses(output.path):
            if first <= step <= self.status.record.published and self._downloader.can_add_to(step):
                seal = output.seal_at(step)
                self._downloader.download(step, bytes.fromhex(seal.snapshot) if seal else None)
        if not output.gaps or output.last is None:
            return
        search, remaining = self._search(), output.gaps_before(first)
        beyond = [gap for gap in output.gaps if gap.first > output.last.step]

        def found() -> Iterator[tuple[Result, bytes]]:
            for hole in output.holes():
                for item in self._read(search, range(max(hole.start, first), hole.stop)):
                    if isinstance(item, Gap):
                        remaining.append(_named(item))
                    else:
                        yield item

        output.insert(found())
        output.name_gaps(remaining + beyond)

    def _search(self) -> Search:
        self.status = self._leader.ask(Inspect(self.status.record.id))
        return Search(self._leader.access.credential, self.status)

    def _read(self, search: Search, steps: range) -> Iterator[tuple[Result, bytes] | Gap]:
        for item in search.read(steps):
            yield item if isinstance(item, Gap) else (feed.unpack(item), hash_of(item))

    def _gives_up(self, gap: Gap, waited_s: float) -> bool:
        """A listed node may come back, and its results would then appear out of order."""
        if self._allow_gaps or not gap.silent:
            return True
        if waited_s < PATIENCE_S:  # A cluster that is starting does not list all its nodes yet.
            return False
        return all(n.forgotten for n in self._leader.survey().nodes if n.member.name in gap.silent)

    def _require_given_up(self, gap: Gap) -> None:
        if not self._gives_up(gap, math.inf):
            raise LockstepError(
                f"{gap}. To get everything else now, and these steps with a later fetch, "
                "add --allow-gaps (in Python, allow_gaps=True)"
            )

    def _keep_snapshots(self, gap: Gap) -> None:
        """They have other homes than their steps' results."""
        for step in filter(self.status.record.keeps, gap.steps):
            if not snapshots.path_of(self._output.path, step).exists():
                self._downloader.download(step, None)

    def _take(self, batch: Batch) -> None:
        start = 0
        for index in self._downloader.kept_among(self.status.record, [r.step for r, _ in batch]):
            self._append(batch[start:index])
            self._downloader.download(batch[index][0].step, batch[index][0].snapshot)
            start = index
        self._append(batch[start:])
        if not self._go_on(""):
            raise Stopped

    def _append(self, batch: Batch) -> None:
        if batch:
            self._output.append(batch)
            self._line = batch[-1][0].line
        self._meter.saw(each.step for each, _ in batch)

    def _go_on(self, trouble: str) -> bool:
        if self._feed:
            self.status, trouble = self._feed.status, trouble or self._feed.trouble
        self._observe(
            Progress(self.status, self._output.next_step, trouble, self._line, self._manifest)
        )
        return not self._stop()

    def summarise(self, cores: float | None = None, **more: object) -> dict[str, Any]:
        """Writes summary.json and the timeline, unless they already describe this very state."""
        output = self._output
        summary = self._meter.summary(self.status, output.next_step, cores) | more
        if output.gaps:
            summary["steps_missing"] = sum(gap.last + 1 - gap.first for gap in output.gaps)
        before = folder.read_summary(output.path)
        keys = ("run", "phase", "steps", "steps_missing")
        same = all(before.get(key) == summary.get(key) for key in keys)
        if same and self.status.record.phase is Phase.FINISHED:
            return before
        from lockstep.client import timeline  # Matplotlib takes half a second to import.

        output.table.rebuild()
        timeline.draw(output.path, self.status.record.spec.name, summary)
        output.write_json(folder.SUMMARY, summary)  # Last, as it marks the folder as complete.
        return folder.read_summary(output.path)


def _named(gap: Gap) -> NamedGap:
    return NamedGap(gap.steps.start, gap.steps.stop - 1, str(gap))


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
    elif versions[-1].manifest is None:  # No keeper gave the program to an earlier fetch.
        versions = (*versions[:-1], msgspec.structs.replace(versions[-1], manifest=manifest))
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
    continues = first > 0 and not changed_names(before.identity, record.spec.identity, first)
    differs = output.last.step == record.published and output.chain != record.chain
    if differs or not (before.run == record.id or continues):
        raise LockstepError(
            f"{output.path} holds the results of run {before.run}, not of {record.id}: "
            "choose another folder"
        )
    if start is not None and not before.first_step <= start <= output.next_step:
        raise LockstepError(
            f"{output.path} holds {span(range(before.first_step, output.next_step))}: "
            f"choose a new one to start from step {start}"
        )
    if output.next_step < first:
        raise LockstepError(
            f"{output.path} ends at step {output.last.step}, but run {record.id} begins at "
            f"{first}: fetch the rest of run {before.run} first, or use the folder of results "
            "that was made with the checkpoint"
        )
    return output.claim(describe(output, record.id, record.spec, manifest))
