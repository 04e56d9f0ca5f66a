"""Brings a run's results from the cluster into an output folder."""

import functools
import logging
import math
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from typing import Any

from msgspec import structs

from lockstep.bundle.manifest import Manifest
from lockstep.client import feed, gaps, steering
from lockstep.client.backlog import Backlog, pending_in
from lockstep.client.claiming import claim, hash_of_result, note_access
from lockstep.client.copies import Stopped
from lockstep.client.feed import Batch, Feed
from lockstep.client.gaps import Gap, Missing, Search
from lockstep.client.interrupts import deferring_interrupts
from lockstep.client.kept import Downloader, has_ended
from lockstep.client.leader import PATIENCE_S, Leader, Unreachable
from lockstep.client.verdicts import Incomplete, require_whole
from lockstep.client.written import Files
from lockstep.errors import LockstepError, RunFailed
from lockstep.output import (
    doubts,
    folder,
    histories,
    lacking,
    losses,
    snapshots,
)
from lockstep.output.folder import NamedGap
from lockstep.output.lacking import Cause
from lockstep.output.meter import Meter
from lockstep.output.output import Output
from lockstep.protocol.client import Inspect, RunStatus
from lockstep.protocol.doubts import spoilt
from lockstep.protocol.record import Phase, RunRecord
from lockstep.protocol.result import Result, asks_to_keep, failure_in, hash_of

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Progress:
    status: RunStatus
    written: int  # How many steps the folder has, counted from step 0.
    trouble: str  # What the client itself waits for, if anything.
    line: bytes = b""  # The last result that this reader has seen.
    manifest: Manifest | None = None


Observer = Callable[[Progress], None]


class Collector:
    _backlog: Backlog

    def __init__(
        self,
        leader: Leader,
        status: RunStatus,
        output: Output,
        follow: bool,
        allow_gaps: bool = False,
        with_stop: bool | None = True,
    ) -> None:
        """To `allow_gaps` is to go past results that a silent node may yet bring back.

        `with_stop` wants the last snapshot of a run that has stopped before its end, too.
        `None` does not fetch that, and leaves the folder owed it.
        """
        self._with_stop, self._stays = with_stop, follow and not allow_gaps
        self.status = status
        self.leader = leader.patient(self._wait) if follow else leader
        self._hasty_leader = leader  # For the feed's threads, which do their own waiting.
        self._output = output
        self._follow = follow
        self._allow_gaps = allow_gaps
        self._meter = Meter(output.path, status.record.published)
        self._downloader = Downloader(self.leader, status.record.id, output.path, self._go_on)
        self._files = Files(self.leader, status.record.id, self._go_on, self._stays)
        self._late_files = Files(self.leader, status.record.id, self._go_on)  # They stop no line.
        self._feed: Feed | None = None
        self._line = b""
        self._described = _programs(status.record)
        self._doubts: object = []
        self._steering: object = None

    def collect(self, observe: Observer, stop: Callable[[], bool]) -> None:
        """Call `require_all` afterwards."""
        output = self._output
        self._observe, self._stop = observe, stop
        hash_at = functools.partial(hash_of_result, self._hasty_leader, self.status)
        histories.reconcile(output, self.status.record, hash_at)
        note_access(self.leader, output)
        began, chain = output.next_step, output.chain
        self._meter.heard(self.status)
        self._note_due()
        with suppress(Stopped), self._fetching():
            output.table.catch_up()
            self._backlog.take_over(self.status.record)
            self._note_requested()
            self._fill_gaps()
            while not self._read_feed():
                self._read_past_gaps()
            self._note_due()
            self._note_requested()
            self._await_snapshots()
            if output.hash_at(self.status.record.published) not in (None, self.status.record.chain):
                raise feed.put_back(self.status.record)
            self._describe()
            if self._follow and (output.gaps or losses.by_step(output.path)):
                self._fill_gaps()
            self._fill_files(lacking.steps_without_files(output.path))
        joins = output.seal_at(began) if (output.path / folder.FORKED).exists() else None
        extended = joins is not None and (chain is None or joins.previous == chain.hex())
        histories.note_fork(output, self.status.record, extended)
        self._note_doubts()
        with suppress(Stopped):
            self._note_steering()

    @contextmanager
    def _fetching(self) -> Iterator[None]:
        run, output = self.status.record.id, self._output
        self._backlog = Backlog(self._hasty_leader, run, output, self._follow, self._stays)
        with ExitStack() as stack:
            for each in (self._backlog, self._downloader, self._files, self._late_files):
                stack.callback(each.close)
            yield

    def _note_due(self) -> None:
        """A command that has itself cut its run short owes no more lines than it has written."""
        record = self.status.record
        due = self._output.due.hearing(record, self._with_stop is not False)
        is_cut_short = record.phase is Phase.CANCELLED and self._stop()
        self._output.note_due(due, steps=None if is_cut_short else due.steps)

    def _note_requested(self) -> None:
        record = self.status.record
        if record.published + 1 >= self._output.next_step:  # Results outrun a status.
            self._backlog.expect_requested(record, self._output.next_step)
            self._backlog.note()

    @property
    def phase(self) -> Phase:
        """The run's, as far as the folder has come: one that lacks steps is not finished."""
        record = self.status.record
        behind = record.phase is Phase.FINISHED and self._output.next_step <= record.published
        return Phase.CANCELLED if behind else record.phase

    def keep_pending(self, leader: Leader) -> None:
        """After a stop, with no patience. What it cannot get stays pending."""
        with suppress(LockstepError), self._downloading(leader, "kept snapshots") as downloader:
            for step, digest in pending_in(self._output, self.status.record).items():
                downloader.download(step, digest, waits=False)

    def _downloading(self, leader: Leader, what: str) -> "closing[Downloader]":
        """It goes on in spite of a stop."""

        def tell(trouble: str) -> bool:
            self._go_on(trouble or f"fetching {what}")
            return True

        self._output.require_in_place()
        return closing(Downloader(leader, self.status.record.id, self._output.path, tell))

    def keep_last(self, leader: Leader) -> None:
        """Gets the snapshot at which the run has ended or stopped, if its program wants that."""
        record, output = self.status.record, self._output
        if (
            record.spec.keep_last
            and record.published < output.next_step - 1 == record.spec.steps - 1
        ):
            self.status = leader.ask(Inspect(record.id))  # Results outrun a status.
            record = self.status.record
        self._note_due()
        if has_ended(record):
            is_due = output.next_step > record.published
        else:
            is_due = record.phase.stopped and bool(self._with_stop)
        if not (record.spec.keep_last and is_due):
            return
        try:
            with self._downloading(leader, f"the snapshot of step {record.saved}") as downloader:
                downloader.download_last(record)
        except LockstepError as error:
            output.require_in_place()
            if record.phase is Phase.FINISHED:
                rest = "" if output.gaps else f". Every result is in {output.path}"
                raise Incomplete(f"{error}{rest}") from None
            log.warning("The last saved step stays on the nodes only: %s", error)
        else:
            output.note_due(snapshot=None, keeps_last=False)

    def require_all(self) -> None:
        """Raises `Incomplete` if the folder lacks anything that this run has published or kept.

        Who has stopped the command before the run's end is told only of losses.
        """
        out, due = self._output.path, self._output.due
        lacks = lacking.of(
            out, structs.replace(due, snapshot=None) if self._with_stop is None else due
        )
        if self._stop() and self.phase is not Phase.FINISHED:
            lacks = [each for each in lacks if each.cause is Cause.LOST]
        require_whole(out, self.status.record.first_result, lacks)

    def _read_feed(self) -> bool:
        """Returns False at a gap to go past."""
        output = self._output
        place = output.next_step, output.chain
        self._feed = Feed(
            self._hasty_leader, self.status, *place, self._meter.heard, self._gives_up, True
        )
        try:
            with self._feed:
                for batch in self._feed.batches(self._follow):
                    self.status = self._feed.status
                    self._take(batch)
            self.status = self._feed.status
        except Missing as missing:
            self._require_given_up(missing.gap)
            return False
        finally:
            self._feed = None
        return True

    def _read_past_gaps(self) -> None:
        output, self.status = self._output, self.leader.ask(Inspect(self.status.record.id))
        search = Search(self.leader.access.credential, self.status)
        self._describe()
        for item in self._read(search, range(output.next_step, self.status.record.published + 1)):
            if isinstance(item, Gap):
                self._require_given_up(item)
                self._keep_snapshots(item)
                output.skip(_named(item))
            elif output.chain not in (None, item[0].previous):
                raise feed.stranger(item[0].step)
            else:
                self._take([item])

    def fill_in(self, observe: Observer, end: int = sys.maxsize) -> bool:
        """Gives a folder that a later run continues what it lacks of this one, if anything."""
        output, record = self._output, self.status.record
        if not output.provenance or output.provenance.local:
            return False
        self._observe, self._stop = observe, lambda: False
        steps = range(record.first_result, min(end, record.published + 1, output.next_step))
        lacks = lacking.of(output.path, with_made=False)
        for last in sorted({each.steps[-1] for each in lacks if each.steps[-1] in steps})[::-1]:
            if output.hash_at(last) == hash_of_result(self._hasty_leader, self.status, last):
                break
        else:
            return False
        with self._fetching():
            self._fill_gaps(last + 1)
            self._await_snapshots(last + 1)
            self._fill_files(n for n in lacking.steps_without_files(output.path) if n <= last)
        if summary := folder.read_summary(output.path):
            summary.pop("steps_missing", None)
            output.write_json(folder.SUMMARY, summary | self._missing())
        return True

    def _missing(self) -> dict[str, int]:
        steps = sum(gap.last + 1 - gap.first for gap in self._output.gaps)
        return {"steps_missing": steps} if steps else {}

    def _fill_gaps(self, end: int = sys.maxsize) -> None:
        """Gets what the nodes have now of the things that the folder went past, before `end`."""
        output, first = self._output, self.status.record.first_result
        for step, reason in snapshots.losses(output.path).items():
            is_ours = first <= step <= self.status.record.published and step < end
            if is_ours and self._downloader.has_news_of(step, reason):
                seal = output.seal_at(step)
                self._downloader.download(step, bytes.fromhex(seal.snapshot) if seal else None)
        self._fill_files(step for step in losses.of_files(output.path) if step < end)
        holes = [range(max(hole.start, first), min(hole.stop, end)) for hole in output.holes()]
        holes = [*filter(None, holes)]
        if not (output.gaps or holes) or output.last is None:
            return
        status = self.leader.ask(Inspect(self.status.record.id))
        search, remaining = Search(self.leader.access.credential, status), output.gaps_before(first)
        beyond = [
            gap for gap in output.gaps if gap.first >= min(max(output.last.step + 1, first), end)
        ]

        def found() -> Iterator[tuple[Result, bytes]]:
            for hole in holes:
                for item in self._read(search, hole):
                    if isinstance(item, Gap):
                        remaining.append(_named(item))
                    else:
                        output.join(item[0], self._late_files.fill)
                        yield item

        output.insert(found())
        output.name_gaps(remaining + beyond)

    def _fill_files(self, steps: Iterable[int]) -> None:
        output, record = self._output, self.status.record
        own = range(record.first_result, min(output.next_step, record.published + 1))
        if not (wanted := [step for step in steps if step in own]):
            return
        status = self.leader.ask(Inspect(record.id))
        search = Search(self.leader.access.credential, status)
        for step in wanted:
            self._wait(f"fetching the files of step {step} again")
            for item in self._read(search, range(step, step + 1)):
                if not isinstance(item, Gap) and item[1] == output.hash_at(step):
                    output.restore(item[0], self._late_files.fill)
        output.rejoin()

    def _describe(self) -> None:
        """Keeps run.json true when the run is resumed with another program meanwhile."""
        record, before = self.status.record, self._output.provenance
        if before and self._described != _programs(record):
            self._described = _programs(record)
            if self._output.next_step >= record.spec.steps:  # It then passes for complete.
                self._await_snapshots()
            claim(self.leader, self._output, record, local=before.local)

    def _read(self, search: Search, steps: range) -> Iterator[tuple[Result, bytes] | Gap]:
        for item in search.read(steps):
            yield item if isinstance(item, Gap) else (feed.unpack(item), hash_of(item))

    def _gives_up(self, gap: Gap, waited_s: float) -> bool:
        """A listed node may come back, and its results would then appear out of order."""
        if self._allow_gaps or not gap.silent:
            return True
        if waited_s < PATIENCE_S:  # A cluster that is starting does not list all its nodes yet.
            return False
        try:
            return gaps.are_forgotten(self._hasty_leader, gap.silent)
        except Unreachable:
            return False

    def _require_given_up(self, gap: Gap) -> None:
        if not self._gives_up(gap, math.inf):
            raise LockstepError(
                f"{gap}. To get everything else now, and these steps with a later fetch, "
                "add --allow-gaps (in Python, allow_gaps=True)"
            )

    def _keep_snapshots(self, gap: Gap) -> None:
        """They have other homes than their steps' results."""
        self._await_snapshots()
        for step in filter(self.status.record.keeps, gap.steps):
            if not snapshots.path_of(self._output.path, step).exists():
                self._downloader.download(step, None)

    def _take(self, batch: Batch) -> None:
        start, record = 0, self.status.record
        self._describe()
        for index, (result, _) in enumerate(batch):
            # A folder with the line that ends its run passes for complete.
            is_last = result.step == record.spec.steps - 1 or failure_in(result.line)
            if result.joined or is_last or asks_to_keep(result.line):
                self._append(batch[start:index])
                start = index
            if record.keeps(result.step) or asks_to_keep(result.line):
                self._backlog.expect(result, self.leader)
            if is_last:
                self._backlog.note()
                self._await_snapshots()
            self._output.join(result, self._files.fill)
        self._append(batch[start:])
        self._wait("")

    def _await_snapshots(self, end: int = sys.maxsize) -> None:
        self._backlog.drain(self.status.record, self._wait, end)

    def _note_doubts(self) -> None:
        if self._doubts != (found := self.status.record.steps_in_doubt):
            self._doubts = found
            doubts.note(self._output.path, self.status.record)

    def _note_steering(self) -> None:
        if self._steering != (found := self.status.record.spec.steering):
            self._steering = found
            steering.note(self.leader, self.status.record, self._output.path)

    def _wait(self, trouble: str) -> None:
        self._backlog.check()
        if not self._go_on(trouble or self._backlog.trouble):
            raise Stopped

    def _append(self, batch: Batch) -> None:
        self._output.require_in_place()
        self._note_due()
        self._backlog.note()
        self._note_steering()
        if batch:
            self._output.append(batch)
            self._line = batch[-1][0].line
        self._meter.saw(each.step for each, _ in batch)

    def _go_on(self, trouble: str) -> bool:
        if self._feed:
            self.status, trouble = self._feed.status, trouble or self._feed.trouble
        output = self._output
        output.require_in_place()
        self._note_doubts()
        known = output.provenance.versions if output.provenance else ()
        manifest = known[-1].manifest if known else None
        self._observe(Progress(self.status, output.next_step, trouble, self._line, manifest))
        return not self._stop()

    def summary(self, cores: float | None = None) -> dict[str, Any]:
        measured = self._meter.summary(self.status, self._output.next_step, cores)
        return measured | {"phase": self.phase} | self._missing()

    def summarise(
        self, cores: float | None = None, with_timeline: bool = True, **more: object
    ) -> dict[str, Any]:
        """Writes summary.json and the timeline, unless they already describe this very state."""
        output = self._output
        output.require_in_place()
        summary = self.summary(cores) | more
        before = folder.read_summary(output.path)
        keys = ("run", "phase", "steps", "steps_missing")
        same = all(before.get(key) == summary.get(key) for key in keys)
        if same and self.phase is Phase.FINISHED:
            return before
        output.table.rebuild()
        if with_timeline:
            with deferring_interrupts():
                from lockstep.output import timeline  # Matplotlib takes half a second to import.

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
    require_no_doubt(record)


def require_no_doubt(record: RunRecord) -> None:
    if error := spoilt(record.steps_in_doubt):
        raise RunFailed(error)


def _programs(record: RunRecord) -> object:
    spec = record.spec
    return record.programs, record.releases, spec.bundle, spec.steps, spec.steering
