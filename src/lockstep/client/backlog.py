"""Kept snapshots follow their lines into an output folder, so that no result waits for one.

A snapshot is *expected*, then noted as `pending` before its line is written, and then downloaded.
See journal/getting-bytes-out.md.
"""

import sys
import threading
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from lockstep.client.copies import Stopped
from lockstep.client.feed import TICK_S
from lockstep.client.kept import Downloader
from lockstep.client.leader import Leader
from lockstep.output import pending, snapshots
from lockstep.output.due import Stretches
from lockstep.output.output import Output
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import Result, asks_to_keep

Digests = dict[int, bytes | None]
"""Of snapshots, by step. A step in a gap has no result that would name it."""


def pending_in(output: Output, record: RunRecord, end: int = sys.maxsize) -> Digests:
    """Those before `end` that the run can give now."""
    steps = range(record.first_result, min(end, record.published + 1, output.next_step))
    return {step: _digest(output, step) for step in pending.steps(output.path) if step in steps}


def _digest(output: Output, step: int) -> bytes | None:
    return bytes.fromhex(seal.snapshot) if (seal := output.seal_at(step)) else None


def _before(end: int, stretches: Stretches) -> Stretches:
    return tuple((first, min(stop, end)) for first, stop in stretches if first < end)


def _steps_in(stretches: Stretches) -> set[int]:
    return {step for each in stretches for step in range(*each)}


class Backlog:
    """Its own thread only downloads. Close it after use."""

    def __init__(
        self, leader: Leader, run: str, output: Output, follows: bool, stays: bool
    ) -> None:
        """One that `follows` waits for a leader, and one that `stays` for silent nodes too."""
        self.trouble = ""  # What that thread waits for.
        self._output, self._run, out = output, run, output.path
        leader = leader.patient(self._say) if follows else leader
        self._downloader = Downloader(leader, run, out, self._go_on, stays)
        self._expected: Digests = {}
        self._requested: Stretches | None = None  # With those that it expects.
        self._due: deque[tuple[int, bytes | None]] = deque()  # The first is under way.
        self._changed = threading.Condition()
        self._is_closed = False
        self._error: BaseException | None = None
        self._thread = threading.Thread(target=self._work, name="snapshots", daemon=True)
        self._presence = pending.Presence(out)
        self._thread.start()

    def take_over(self, record: RunRecord) -> None:
        """What earlier commands have left pending. An earlier run's snapshots count as lost."""
        out = self._output.path
        for step in pending.steps(out):
            if step < record.first_result:
                if not (path := snapshots.path_of(out, step)).exists():
                    why = f"{pending.reason(step)} from the run before {record.id}"
                    snapshots.note_loss(path, why)
                pending.path_of(out, step).unlink()
        self._add(pending_in(self._output, record))
        # Steps whose lines were removed come again with all that they keep.
        self._output.note_due(requested=_before(self._output.next_step, self._output.due.requested))

    def expect(self, result: Result, leader: Leader) -> None:
        """Its snapshot, and any earlier ones that it asks for. Their lines must be written."""
        self._expected[result.step] = result.snapshot
        if asks_to_keep(result.line):
            record = leader.ask(Inspect(self._run)).record  # Results outrun a status.
            self.expect_requested(record, result.step + 1)

    def expect_requested(self, record: RunRecord, end: int) -> None:
        """All before `end` that the run keeps on request, whether or not a line here has asked."""
        output, out = self._output, self._output.path
        assert output.provenance is not None
        self._requested = _before(end, record.requested)
        new = _steps_in(self._requested) - _steps_in(output.due.requested) - self._expected.keys()
        for step in (each for each in new if each >= output.provenance.first_step):
            path = snapshots.path_of(out, step)
            # In the order in which a download under way goes through them.
            if not any(
                map(Path.exists, (pending.path_of(out, step), path, snapshots.note_of(path)))
            ):
                self._expected[step] = _digest(output, step)

    def note(self) -> None:
        """Before the lines of those that it expects."""
        due, self._expected = self._expected, {}
        pending.note(self._output.path, due)
        self._add(due)
        if self._requested is not None:
            self._output.note_due(requested=self._requested)
            self._requested = None

    def _add(self, due: Digests) -> None:
        if not due:
            return
        with self._changed:
            known = {step for step, _ in self._due}
            self._due.extend(each for each in sorted(due.items()) if each[0] not in known)
            self._changed.notify_all()

    def check(self) -> None:
        if self._error:
            raise self._error

    def drain(self, record: RunRecord, wait: Callable[[str], object], end: int) -> None:
        """`wait` is called often meanwhile, and may raise."""
        self._await_due(wait)
        self._add(pending_in(self._output, record, end))  # An earlier command has left them.
        self._await_due(wait)

    def _await_due(self, wait: Callable[[str], object]) -> None:
        while True:
            with self._changed:
                if self._changed.wait_for(lambda: not self._due, TICK_S):
                    return
                step = self._due[0][0]
            self.check()
            wait(self.trouble or f"fetching the snapshot of step {step}")

    def close(self) -> None:
        """What it has not finished stays pending."""
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        self._thread.join()

    def _work(self) -> None:
        try:
            with closing(self._presence), closing(self._downloader), suppress(Stopped):
                while True:
                    with self._changed:
                        self._changed.wait_for(lambda: self._due or self._is_closed)
                    self._say("")
                    self._downloader.download(*self._due[0])
                    with self._changed:
                        self._due.popleft()
                        self._changed.notify_all()
        except BaseException as error:
            self._error = error

    def _go_on(self, trouble: str) -> bool:
        self.trouble = trouble or self.trouble
        return not self._is_closed

    def _say(self, trouble: str) -> None:
        self.trouble = trouble
        if self._is_closed:
            raise Stopped
