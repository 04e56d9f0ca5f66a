"""While a batch job's run goes on: fetches its results, writes checkpoints, and ends it in time."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from lockstep.client import access
from lockstep.client.access import Access
from lockstep.client.collect import Observer, Progress
from lockstep.client.feed import TICK_S
from lockstep.client.leader import Leader, Unreachable
from lockstep.client.remote import Run, connect
from lockstep.client.verdicts import NotOnItsNodes
from lockstep.cluster import admin
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.hosts import remote
from lockstep.cluster.slurm import starts
from lockstep.cluster.slurm.ending import Ending
from lockstep.cluster.slurm.origins import Checkpoints
from lockstep.errors import LockstepError, RunFailed
from lockstep.protocol.client import Pause, RunStatus
from lockstep.protocol.record import Phase, RunRecord

LOSS_S_MAX = 900.0
LOOK_EVERY_S = 0.5
INQUIRE_AFTER_S = 5.0
_PERIOD_S = (60.0, 600.0)
_DUTY = 0.01
STUCK_S = 600.0
"""Slurm gives a job no new hosts, so a run that waits this long for one only wastes the others."""


def period_s(took_s: float) -> float:
    """From the start of one checkpoint to the next. Cheap ones are written more often."""
    shortest_s, longest_s = _PERIOD_S
    return min(max(took_s / _DUTY, shortest_s), longest_s)


def progress_check() -> Callable[[RunStatus], None]:
    """Raises once a run has stood still for long. One that computes may be as slow as it likes."""
    seen, moved_at = None, time.monotonic()

    def check(status: RunStatus) -> None:
        nonlocal seen, moved_at
        record, now = status.record, time.monotonic()
        place = (record.saved, record.published)
        if place != seen or (record.phase is Phase.RUNNING and not record.degraded):
            seen, moved_at = place, now
        if now - moved_at > STUCK_S:
            raise LockstepError(f"the run does not get on ({status.reason})")

    return check


class JobMonitor:
    def __init__(
        self,
        run: Run,
        state: starts.State,
        checkpoints: Checkpoints,
        ending: Ending,
        say: Callable[[str], None],
    ) -> None:
        self._run, self._state, self._checkpoints = run, state, checkpoints
        self._ending, self._say = ending, say
        self._over = threading.Event()
        self._given_up: set[str] = set()

    def accompany(
        self, observe: Observer, every_s: float | None, on_claim: Callable[[], None]
    ) -> RunRecord:
        """Returns once the run has stopped, and has a checkpoint of its last published step.

        `on_claim` runs in the background once the output folder is this run's.
        """
        follower = _Follower(self._run, self._checkpoints.out, observe)
        follower.start()
        while follower.is_alive() and follower.progress is None:
            time.sleep(TICK_S)  # It must have the output folder before any checkpoint takes it.
        if follower.progress:
            threading.Thread(target=on_claim, daemon=True).start()
        threading.Thread(target=self._checkpoint_often, args=(every_s,), daemon=True).start()
        try:
            self._watch(follower)
        finally:
            self._over.set()
        try:
            self._say(f"Wrote {self._checkpoints.write(self._run)}")
        except LockstepError:
            if error := self._last_record().error:  # It is the cause.
                raise RunFailed(error) from None
            raise
        record = self._last_record()
        follower.finish()
        return record

    def _last_record(self) -> RunRecord:
        self._state.note_progress(record := self._run.status().record)
        return record

    def _watch(self, follower: "_Follower") -> None:
        run, over, ending = self._run, self._over, self._ending
        written, moved_at, inquired_at = -1, 0.0, 0.0
        while follower.is_alive() and (progress := follower.progress):
            status, now = progress.status, time.monotonic()
            recovering = status.record.phase is Phase.RECOVERING
            self._state.note_progress(status.record)
            if progress.written != written:
                written, moved_at = progress.written, now
            if recovering and now - max(moved_at, inquired_at) > INQUIRE_AFTER_S:
                self._give_up_hosts()
                inquired_at = time.monotonic()
            if status.alone and over.is_set():  # The checkpoint copies its saved steps.
                self._give_up_hosts(all_silent=True)
            if now - moved_at > STUCK_S:
                why = f"the run cannot go on here ({progress.trouble or status.reason})"
                if progress.trouble or (recovering and status.record.attempt and not status.alone):
                    raise LockstepError(f"{why}: submit the same job again")
                if status.alone or run.status().record.degraded:  # Or the program is that slow.
                    self._say(f"The job ends early, as {why}.")
                    over.set()
                moved_at = now
            if ending.is_near() and not over.is_set():
                over.set()
                self._say(f"The job writes its last checkpoint, as {ending.why}.")
                if ending.preempted:  # The steps under way may outlast the grace time.
                    with suppress(LockstepError):
                        urge_pause(access.find(self._state.path / ACCESS_FILE), run.id)
                        self._say(f"Wrote {self._checkpoints.write(run, pause=False)}")
            if over.is_set():
                urge_pause(access.find(self._state.path / ACCESS_FILE), run.id)
            follower.join(LOOK_EVERY_S)

    def _give_up_hosts(self, all_silent: bool = False) -> None:
        """The job is its cluster's operator, and a host that has left the job never comes back.

        A host that merely does not answer may return with the only copy of a saved step.
        """
        access_file = self._state.path / ACCESS_FILE
        why = "which does not answer" if all_silent else "which Slurm has taken out of it"
        with suppress(Unreachable):
            nodes = connect(access_file).status().nodes
            silent = {each.member.name for each in nodes if each.state == "silent"} - self._given_up
            gone = silent if all_silent or not silent else remote.lost_to_slurm(silent)
            for name in sorted(gone):
                admin.give_up(access.find(access_file), name)
                self._given_up.add(name)
                self._say(f"The job gives up on {name}, {why}.")

    def _checkpoint_often(self, every_s: float | None) -> None:
        run, over = self._run, self._over
        began, took_s, last = time.monotonic(), 0.0, None
        while not over.wait(began + (every_s or period_s(took_s)) - time.monotonic()):
            began, took_s = time.monotonic(), 0.0
            try:
                record = run.status().record
                if record.saved < record.first_result or not record.phase.active:
                    continue
                path = self._checkpoints.write(run, pause=False)
            except (LockstepError, OSError) as error:
                if not over.is_set():
                    self._say(f"A checkpoint failed, and is tried again later: {error}")
                continue
            took_s = time.monotonic() - began
            if path != last:
                self._say(f"Wrote {(last := path)} in {took_s:.1f} s.")
            if (loss_s := max(period_s(took_s), took_s) + took_s) > LOSS_S_MAX:
                self._say(f"At that speed, a killed job loses up to {loss_s / 60:.0f} minutes.")


class _Follower(threading.Thread):
    def __init__(self, run: Run, out: Path, observe: Observer) -> None:
        super().__init__(daemon=True)
        self.progress: Progress | None = None
        self._run, self._out, self._observe = run, out, observe
        self._error: Exception | None = None

    def run(self) -> None:
        try:
            self._run.fetch(self._out, follow=True, observe=self._note, allow_doubts=True)
        except NotOnItsNodes:
            pass  # The job that ends the run names that.
        except Exception as error:
            self._error = error

    def finish(self) -> None:
        """For a run that has stopped."""
        self.join()
        if self._error:
            raise self._error

    def _note(self, progress: Progress) -> None:
        self.progress = progress
        self._observe(progress)


def urge_pause(operator: Access, run: str) -> None:
    """For a loop that asks again. The pause's confirmation may need it to give up a host first."""
    with suppress(LockstepError):  # Also the refusal of a repeat, if someone has resumed the run.
        Leader(operator, patience_s=1).ask(Pause(run))
