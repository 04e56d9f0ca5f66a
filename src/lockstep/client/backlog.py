"""Kept snapshots follow their lines into an output folder, so that no result waits for one.

A snapshot is *expected*, then noted as `pending` before its line is written, and then downloaded.
See journal/getting-bytes-out.md.
"""

import threading
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress

from lockstep.client.copies import Stopped
from lockstep.client.feed import TICK_S
from lockstep.client.kept import Downloader
from lockstep.client.leader import Leader
from lockstep.output import pending, snapshots
from lockstep.output.output import Output
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import Result, asks_to_keep

Digests = dict[int, bytes]
"""Of snapshots, by step."""


def pending_in(output: Output, record: RunRecord) -> Digests:
    """Those that the run can give now."""
    steps = (n for n in pending.steps(output.path) if record.first_result <= n <= record.published)
    return {seal.step: bytes.fromhex(seal.snapshot) for seal in map(output.seal_at, steps) if seal}


class Backlog:
    """Its own thread only downloads. Close it after use."""

    def __init__(self, leader: Leader, record: RunRecord, output: Output, follows: bool) -> None:
        self.trouble = ""  # What that thread waits for.
        self._output, self._run, out = output, record.id, output.path
        leader = leader.patient(self._say) if follows else leader
        self._downloader = Downloader(leader, record.id, out, self._go_on)
        self._expected: Digests = {}
        self._asked_through = -1
        self._due: deque[tuple[int, bytes]] = deque()  # The first is under way.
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

    def expect(self, result: Result, leader: Leader) -> None:
        """Its snapshot, and any earlier ones that it asks for. Their lines must be written."""
        output, step = self._output, result.step
        self._expected[step] = result.snapshot
        if not asks_to_keep(result.line):
            return
        record = leader.ask(Inspect(self._run)).record  # Results outrun a status.
        while record.was_requested(step := step - 1):
            if not (seal := output.seal_at(step)) or step <= self._asked_through:
                break
            if not snapshots.path_of(output.path, step).exists():
                self._expected[step] = bytes.fromhex(seal.snapshot)
        self._asked_through = result.step

    def note(self) -> None:
        """Before the lines of those that it expects."""
        due, self._expected = self._expected, {}
        pending.note(self._output.path, due)
        self._add(due)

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

    def drain(self, record: RunRecord, wait: Callable[[str], object]) -> None:
        """`wait` is called often meanwhile, and may raise."""
        self._await_due(wait)
        self._add(pending_in(self._output, record))  # An earlier command's, whose steps came again.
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
