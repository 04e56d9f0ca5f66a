"""A batch job: one run on a cluster of its own, which the next job goes on with.

    OUT/              the results
    OUT.checkpoints/  the newest two checkpoints
    OUT.jobs/         a lock, and a state folder for each start of a job

A job may be killed at any moment. The next one needs only those three folders, as it may get other
hosts. If it gets the same ones, it first takes over the steps that were saved on their disks.
"""

import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from msgspec import structs

from lockstep.client import access, checkpoint, continuing, folder, rewind
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.collect import Observer, Progress, require_finished
from lockstep.client.feed import TICK_S
from lockstep.client.leader import Unreachable
from lockstep.client.packing import Packed, pack
from lockstep.client.remote import Cluster, Run, connect
from lockstep.cluster import admin, job_lock, launch, remote, takeover
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.allocation import Allocation
from lockstep.cluster.ending import Ending
from lockstep.cluster.hosts import read_share
from lockstep.cluster.leftovers import Leftovers
from lockstep.cluster.sentinel import Sentinels
from lockstep.cluster.slurm import Start
from lockstep.cluster.step import Step
from lockstep.errors import LockstepError, RunFailed
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.client import ClusterStatus
from lockstep.protocol.record import Phase, RunRecord
from lockstep.words import count, few

KEPT = 2
LOSS_S_MAX = 900.0
_PERIOD_S = (60.0, 600.0)
_DUTY = 0.01
_LOOK_EVERY_S = 0.5
_INQUIRE_AFTER_S = 5.0
_ASK_SLURM_EVERY_S = 60.0
_STUCK_S = 600.0
"""Slurm gives a job no new hosts, so a run that waits this long for one only wastes the others."""


def period_s(took_s: float) -> float:
    """From the start of one checkpoint to the next. Cheap ones are written more often."""
    shortest_s, longest_s = _PERIOD_S
    return min(max(took_s / _DUTY, shortest_s), longest_s)


@dataclass(frozen=True, kw_only=True)
class Job:
    file: Path
    out: Path
    data: str | None
    describe: Callable[[Leftovers], Allocation]
    announce: Callable[[ClusterStatus, Path], None]  # Is also given the state folder.
    say: Callable[[str], None]
    observe: Observer
    ending: Ending
    checkpoint_every_s: float | None = None
    accept_changed_inputs: bool = False
    _drained: set[str] = field(default_factory=set, init=False)

    @property
    def checkpoints(self) -> Path:
        return job_lock.checkpoints_of(self.out)

    def run(self) -> None:
        """Returns if the run has finished, or has a checkpoint of its last published step."""
        jobs, own = job_lock.jobs_of(self.out), job_lock.own_path(self.out)

        def shown(text: str) -> str:
            return text.replace(str(own), str(self.out))

        job = replace(self, out=own, say=lambda text: self.say(shown(text)))
        with self._attending(jobs), job_lock.alone(self.out, own, self.say):
            try:
                finished = job._go_on(jobs / remote.slurm_start())
            except LockstepError as error:
                error.args = (shown(str(error)),)
                if isinstance(error, RunFailed) or not self._requeue_if_preempted(f"{error}. "):
                    raise
            else:
                if not finished and not self._requeue_if_preempted():
                    self.say("The run is not finished. Submit the same job again to go on.")

    @contextmanager
    def _attending(self, jobs: Path) -> Iterator[None]:
        """Meanwhile, keeps the sentinels running and the time that is left up to date."""
        jobs.mkdir(parents=True, exist_ok=True)
        sentinels, done = Sentinels(jobs / "sentinels.log"), threading.Event()

        def attend() -> None:
            while True:
                sentinels.tend()
                left_s = self.ending.ask()
                if done.wait(left_s if 0 < left_s < _ASK_SLURM_EVERY_S else _ASK_SLURM_EVERY_S):
                    return

        threading.Thread(target=attend, daemon=True).start()
        with closing(sentinels):
            try:
                yield
            finally:
                done.set()

    def _requeue_if_preempted(self, trouble: str = "") -> bool:
        """Some releases of Slurm take a job that exits within its grace time for completed."""
        state = Start.this().state()
        if not (state and state.preempted and state.can_requeue):
            return False
        self.say(f"{trouble}The job is preempted, and goes back to the queue.")
        return Start.this().requeue()

    def _go_on(self, state: Path) -> bool:
        """Returns whether the run has finished."""
        packed = pack(self.file, continuing.manifest_of(self.out))
        steps = count(packed.manifest.steps, "step")
        if self._is_complete(packed):
            self.say(f"{self.out} has all {steps}.")
            return True
        unfinished = takeover.unfinished_run(self.out, packed)
        hosts = self.describe(Leftovers(self._earlier_data(state.parent), unfinished))
        shutil.rmtree(state, ignore_errors=True)  # Slurm uses its ids again.
        if hosts.left:
            hosts = self._take_over(unfinished, hosts, state / "takeover")
        if not self._is_complete(packed):
            record = self._compute(packed, hosts, state)
            if record.phase is Phase.PAUSED:
                return False
            require_finished(record)
        self.say(f"All {steps} are in {self.out}")
        return True

    def _compute(self, packed: Packed, hosts: Allocation, state: Path) -> RunRecord:
        if hosts.cluster.data in hosts.left.values():  # Left under the same id.
            hosts.delete_left()
        step, erase = Step(state, self.ending.ask), True
        try:
            status = launch.start_step(hosts.cluster, step, self.say)
            self.announce(status, state)
            if len({node.member.machine for node in status.nodes}) < 2:
                raise LockstepError("the job needs two machines, as each step is saved on two")
            run = self._submit(connect(state / ACCESS_FILE), packed)
            erase = False  # Until the last checkpoint, only the hosts have the last steps.
            follower = self._accompany(run, state, hosts)
            self._checkpoint_last(run)
            record = run.status().record
            erase = record.reach == record.published  # A lone machine may have further steps.
            follower.finish()
            return record
        finally:
            self._stop(step, erase)

    def _is_complete(self, packed: Packed) -> bool:
        """Refuses another program's folder before any host is started."""
        before, written = folder.read_provenance(self.out), folder.last_step(self.out) + 1
        if before is None or not written:
            return False
        if before.local:
            raise LockstepError(f"{self.out} belongs to `lockstep run`: choose another folder")
        any_name = bool(checkpoint.saved_in(self.checkpoints))
        continuing.require_same_run(self.out, before, packed, any_name)
        return written == packed.manifest.steps

    def _earlier_data(self, jobs: Path) -> list[str]:
        """The data folders of earlier starts. Their `$TMPDIR` may not have been this one's."""
        folders = set()
        for start in filter(Path.is_dir, jobs.iterdir()):
            folders.add(remote.slurm_data(self.data, start.name))
            with suppress(StopIteration, LockstepError, OSError):
                folders.add(read_share(next(start.glob("hosts/*.json")).read_bytes()).data)
        return sorted(folders)

    def _take_over(self, run: str, hosts: Allocation, state: Path) -> Allocation:
        """The copies stay unless they become a checkpoint. Returns the hosts that did start."""
        self.say(f"The job takes over the copies of run {run} on {few(list(hosts.left))}.")
        cluster = structs.replace(hosts.cluster, data=next(iter(hosts.left.values())))
        step, erase = Step(state, self.ending.ask), False
        try:
            launch.start_step(cluster, step, self.say)
            deadline = time.monotonic() + _STUCK_S

            def check(reason: str) -> None:
                if time.monotonic() > deadline:
                    raise LockstepError(f"the run does not get on ({reason})")

            try:
                path = takeover.checkpoint_run(
                    state / ACCESS_FILE, run, self.out, self.checkpoints, check
                )
            except Unreachable:
                raise  # That says nothing about the copies.
            except LockstepError as error:
                self.say(f"The job cannot go on from those copies: {error}")
            else:
                erase = True
                self.say(f"Wrote {path}")
                checkpoint.keep_newest(self.checkpoints, KEPT)
        finally:
            self._stop(step, erase)
        return hosts.without(step.failed)

    def _submit(self, cluster: Cluster, packed: Packed) -> Run:
        """From the newest checkpoint that is sound, or from the start if none was written."""
        saved, origin, run = checkpoint.saved_in(self.checkpoints), None, None
        for path in saved:
            try:
                rewind.check(self.out, origin := Checkpoint.find(path))
                accept = self.accept_changed_inputs
                run = cluster.submit(packed, checkpoint=path, accept_changed_inputs=accept)
            except Damaged as error:
                if path == saved[-1]:
                    raise
                self.say(f"{error}, so the checkpoint before it is used.")
            else:
                for damaged in saved[: saved.index(path)]:
                    damaged.rename(damaged.with_name(f"damaged-{damaged.name}-{run.id}"))
                break
        # What was packed for a folder with results lacks the inputs that only step 0 reads.
        run = run or cluster.submit(self.file if continuing.manifest_of(self.out) else packed)
        if origin:
            self.say(f"Run {run.id} goes on from {origin.path}")
        else:
            self.say(f"Run {run.id} begins at step 0, as there is no checkpoint.")
        if moved := rewind.rewind(self.out, origin):
            self.say(str(moved))
        return run

    def _accompany(self, run: Run, state: Path, hosts: Allocation) -> "_Follower":
        """Fetches results and writes checkpoints, until the run stops or the follower fails."""
        follower, over = _Follower(run, self.out, self.observe), threading.Event()
        follower.start()
        while follower.is_alive() and follower.progress is None:
            time.sleep(TICK_S)  # It must have the output folder before any checkpoint takes it.
        if follower.progress:  # The folder is this run's now, so the one before it has ended.
            threading.Thread(target=hosts.delete_left, daemon=True).start()
        threading.Thread(target=self._checkpoint_often, args=(run, over), daemon=True).start()
        try:
            self._watch(run, state, follower, over)
        finally:
            over.set()
        return follower

    def _watch(self, run: Run, state: Path, follower: "_Follower", over: threading.Event) -> None:
        written, moved_at, inquired_at = -1, 0.0, 0.0
        while follower.is_alive() and (progress := follower.progress):
            record, now = progress.status.record, time.monotonic()
            recovering = record.phase is Phase.RECOVERING
            if progress.written != written:
                written, moved_at = progress.written, now
            if recovering and now - max(moved_at, inquired_at) > _INQUIRE_AFTER_S:
                with suppress(Unreachable):
                    self._drain_lost_hosts(state)
                inquired_at = time.monotonic()
            if now - moved_at > _STUCK_S:
                why = f"the run cannot go on here ({progress.trouble or progress.status.reason})"
                if progress.trouble or (recovering and record.attempt):
                    raise LockstepError(f"{why}: submit the same job again")
                if run.status().record.degraded:  # Otherwise the program itself is that slow.
                    self.say(f"The job ends early, as {why}.")
                    over.set()
                moved_at = now
            if self.ending.is_near() and not over.is_set():
                over.set()
                self.say(f"The job writes its last checkpoint, as {self.ending.why}.")
                if self.ending.preempted:  # The steps under way may outlast the grace time.
                    with suppress(LockstepError):
                        run.pause(wait=False)
                        self.say(f"Wrote {run.checkpoint(self.checkpoints, self.out, pause=False)}")
            if over.is_set():
                run.pause(wait=False)
            follower.join(_LOOK_EVERY_S)

    def _drain_lost_hosts(self, state: Path) -> None:
        """The job is its cluster's operator, and a host that has left the job never comes back.

        A host that merely does not answer may return with the only copy of a saved step.
        """
        nodes = connect(state / ACCESS_FILE).status().nodes
        silent = {node.member.name for node in nodes if node.state == "silent"} - self._drained
        for name in sorted(remote.lost_to_slurm(silent)) if silent else ():
            admin.give_up(access.find(state / ACCESS_FILE), name)
            self._drained.add(name)
            self.say(f"The job gives up on {name}, which Slurm has taken out of it.")

    def _checkpoint_often(self, run: Run, over: threading.Event) -> None:
        began, took_s, last = time.monotonic(), 0.0, None
        while not over.wait(
            began + (self.checkpoint_every_s or period_s(took_s)) - time.monotonic()
        ):
            began, took_s = time.monotonic(), 0.0
            try:
                record = run.status().record
                if record.saved < record.first_result or not record.phase.active:
                    continue
                path = run.checkpoint(self.checkpoints, self.out, pause=False)
                checkpoint.keep_newest(self.checkpoints, KEPT)
            except (LockstepError, OSError) as error:
                if not over.is_set():
                    self.say(f"A checkpoint failed, and is tried again later: {error}")
                continue
            took_s = time.monotonic() - began
            if path != last:
                self.say(f"Wrote {(last := path)} in {took_s:.1f} s.")
            if (loss_s := max(period_s(took_s), took_s) + took_s) > LOSS_S_MAX:
                self.say(f"At that speed, a killed job loses up to {loss_s / 60:.0f} minutes.")

    def _checkpoint_last(self, run: Run) -> None:
        try:
            self.say(f"Wrote {run.checkpoint(self.checkpoints, self.out)}")
        except LockstepError:
            if error := run.status().record.error:  # It is the cause.
                raise RunFailed(error) from None
            raise
        checkpoint.keep_newest(self.checkpoints, KEPT)

    def _stop(self, step: Step, erase: bool) -> None:
        step.close()
        try:
            launch.stop(step.state, erase, warn=self.say)
        except LockstepError as error:
            self.say(f"Slurm will end the hosts' processes, as Lockstep {error}.")


class _Follower(threading.Thread):
    def __init__(self, run: Run, out: Path, observe: Observer) -> None:
        super().__init__(daemon=True)
        self.progress: Progress | None = None
        self._run, self._out, self._observe = run, out, observe
        self._error: Exception | None = None

    def run(self) -> None:
        try:
            self._run.fetch(self._out, follow=True, observe=self._note)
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
