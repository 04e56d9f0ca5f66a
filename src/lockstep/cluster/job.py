"""A batch job: one run on a cluster of its own, which the next job goes on with.

    OUT/              the results
    OUT.checkpoints/  the newest two checkpoints
    OUT.jobs/         a lock, and a state folder for each start of a job

A job may be killed at any moment. The next one needs only those three folders, as it may get other
hosts. If it gets the same ones, it first takes over the steps that were saved on their disks.

Two rules protect those steps. Copies are deleted only once the output folder has gone on without
them. And while a host that was not searched may have them, no published result is replaced.
"""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from msgspec import structs

from lockstep.client import access, checkpoint, continuing, folder, rewind, snapshots
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.collect import Observer, Progress, require_finished
from lockstep.client.feed import TICK_S
from lockstep.client.leader import Unreachable
from lockstep.client.output import Output
from lockstep.client.packing import Packed, pack
from lockstep.client.remote import Cluster, Run, connect
from lockstep.cluster import admin, job_lock, launch, origins, remote, slurm, starts, takeover
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.allocation import Allocation
from lockstep.cluster.ending import Ending
from lockstep.cluster.left_data import LeftData
from lockstep.cluster.sentinel import Sentinels
from lockstep.cluster.slurm import Start
from lockstep.cluster.step import Step
from lockstep.errors import LockstepError, RunFailed
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.client import ClusterStatus, RunStatus
from lockstep.protocol.record import Phase, RunRecord
from lockstep.words import count, few, span

KEPT = 2
LOSS_S_MAX = 900.0
_PERIOD_S = (60.0, 600.0)
_DUTY = 0.01
_LOOK_EVERY_S = 0.5
_INQUIRE_AFTER_S = 5.0
_ASK_SLURM_EVERY_S = 60.0
_MEND_AFTER_S = 60.0  # A change of the program may be the cure for a task that hangs.
_STUCK_S = 600.0
"""Slurm gives a job no new hosts, so a run that waits this long for one only wastes the others."""


class _Elsewhere(LockstepError):
    """The job can go on only on other hosts, or by an order."""

    def __init__(self, problem: str, earlier: starts.State, searched: set[str]) -> None:
        self.earlier, holders = earlier, earlier.note.holders
        self.unsearched = [name for name in holders if name not in searched]
        holders = tuple(slurm.in_service(holders)) or holders
        super().__init__(
            f"{problem}, and {few(self.unsearched)} may still have copies of the published steps. "
            f"Submit the job with `sbatch --nodelist={','.join(holders)}` to go on from those, "
            "or add --give-up-copies to have their results moved aside and replaced"
        )


def period_s(took_s: float) -> float:
    """From the start of one checkpoint to the next. Cheap ones are written more often."""
    shortest_s, longest_s = _PERIOD_S
    return min(max(took_s / _DUTY, shortest_s), longest_s)


@dataclass(frozen=True, kw_only=True)
class Job:
    file: Path
    out: Path
    data: str | None
    describe: Callable[[LeftData], Allocation]
    announce: Callable[[ClusterStatus, Path], None]  # Is also given the state folder.
    say: Callable[[str], None]
    observe: Observer
    ending: Ending
    checkpoint_every_s: float | None = None
    accept_changed_inputs: bool = False
    give_up_copies: bool = False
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
                if isinstance(error, _Elsewhere) and self._ask_for_holders(error):
                    return
                if isinstance(error, RunFailed) or not self._requeue_if_preempted(f"{error}. "):
                    raise
            else:
                if not finished and not self._requeue_if_preempted():
                    self.say("The run is not finished. Submit the same job again to go on.")

    @contextmanager
    def _attending(self, jobs: Path) -> Iterator[None]:
        """Meanwhile, keeps the sentinels running and the time that is left up to date."""
        jobs.mkdir(parents=True, exist_ok=True)
        sentinels, done = Sentinels(jobs / "sentinels.log", self._is_pinned()), threading.Event()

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
        return Start.this().requeue(() if self._is_pinned() else None)

    def _is_pinned(self) -> bool:
        """If so, a requeue frees the job again, or it would wait for a host that has failed."""
        return starts.chose_hosts(job_lock.jobs_of(self.out), Start.this().job)

    def _ask_for_holders(self, wish: _Elsewhere) -> bool:
        """Once for each run, and not for hosts that are down, which might never come."""
        note, start = wish.earlier.note, Start.this()
        state, hosts = start.state(), slurm.in_service(note.holders)
        if note.asked_for or not state or not state.can_requeue or state.chose_hosts:
            return False
        fits = len(hosts) <= len(remote.read_allocation(None).hosts)
        if not fits or set(hosts).isdisjoint(wish.unsearched):
            return False
        wish.earlier.change(asked_for=start.job)
        self.say(f"The job goes back to the queue, to wait for the copies on {few(hosts)}.")
        return start.requeue(hosts)

    def _go_on(self, path: Path) -> bool:
        """Returns whether the run has finished."""
        packed = pack(self.file, continuing.manifest_of(self.out))
        jobs, has_lines = path.parent, self._has_all_lines(packed)
        unfinished = takeover.unfinished_run(self.out, packed)
        saved = max(map(origins.step_of, checkpoint.saved_in(self.checkpoints)), default=-1)
        if unfinished and folder.last_step(self.out) > saved:
            starts.note_old_release(jobs, unfinished, only_if_killed=has_lines)
        earlier = starts.of_run(jobs, unfinished)
        if has_lines and not (earlier and earlier.note.holders):
            self.say(f"{self.out} has {self._whole(packed)}.")
            return True
        state = starts.State.make(path)
        earlier = starts.of_run(jobs, unfinished)  # Its folder may have had this start's name.
        hosts = self.describe(starts.left_data(jobs, unfinished))
        if earlier:
            earlier.hold(set(earlier.note.holders) - (hosts.searched - hosts.holders.keys()))
        if hosts.holders:
            hosts = self._take_over(unfinished, packed, hosts, path / "takeover", earlier)
        last = snapshots.path_of(self.out, packed.manifest.steps - 1)
        lacks_last = packed.spec().keep_last and not last.exists()
        lacks_results = earlier and earlier.note.holders and folder.read_gaps(self.out)
        if not self._has_all_lines(packed) or lacks_last or lacks_results:
            left = starts.left_data(jobs, unfinished)
            record = self._compute(packed, hosts, state, earlier, lambda: hosts.delete(left))
            if record.phase is Phase.PAUSED:
                return False
            require_finished(record)
        steps = self._whole(packed)
        self.say(
            f"{steps.capitalize()} {'is' if steps.startswith('step ') else 'are'} in {self.out}"
        )
        return True

    def _compute(
        self,
        packed: Packed,
        hosts: Allocation,
        state: starts.State,
        earlier: starts.State | None,
        delete_left: Callable[[], None],
    ) -> RunRecord:
        step, erase = Step(state.path, self.ending.ask), True
        try:
            status = launch.start_step(hosts.cluster, step, self.say)
            self.announce(status, state.path)
            if len({node.member.machine for node in status.nodes}) < 2:
                raise LockstepError("the job needs two machines, as each step is saved on two")
            cluster = connect(state.path / ACCESS_FILE)
            run, origin, unused = self._submit(cluster, packed, state.path.parent)
            state.change(run=run.id, holders=tuple(sorted(hosts.cluster.hosts)))
            elsewhere = set(earlier.note.holders) - hosts.searched if earlier else set()
            if earlier and elsewhere and not self.give_up_copies:
                self._repeat(run, origin, state.path, earlier, hosts.searched)
            elif moved := rewind.rewind(self.out, origin):
                self.say(str(moved))
            for path, why in unused.items():
                origins.set_aside(path, why)
            erase = False  # Until the last checkpoint, only the hosts have the last steps.
            if elsewhere:
                self._name_stale(elsewhere)
            follower = self._accompany(run, state.path, delete_left)
            self._checkpoint_last(run)
            record = run.status().record
            follower.finish()
            erase = record.reach == record.published  # A lone machine may have further steps.
            return record
        finally:
            if erase:
                state.hold(())
            self._stop(step, erase)

    def _repeat(
        self,
        run: Run,
        origin: Checkpoint | None,
        state: Path,
        earlier: starts.State,
        searched: set[str],
    ) -> None:
        """Gives the folder to the run, once that has published the very same results again."""
        first, last = origin.head.origin.step + 1 if origin else 0, folder.last_step(self.out)
        if first > last:
            return
        steps, require_progress = span(range(first, last + 1)), _progress_check()
        self.say(f"The job computes {steps} again, and compares them with the published ones.")

        def check(status: RunStatus) -> None:
            require_progress(status)
            if self.ending.is_near():
                raise _Elsewhere(f"the job ends before it has repeated {steps}", earlier, searched)

        step = takeover.first_difference(state / ACCESS_FILE, run.id, self.out, first, check)
        if step is not None:
            raise _Elsewhere(f"step {step} comes out differently now", earlier, searched)
        with Output(self.out) as output:
            assert output.provenance
            output.claim(structs.replace(output.provenance, run=run.id))
        self.say("They came out the same.")

    def _name_stale(self, hosts: set[str]) -> None:
        self.say(
            f"The copies that an earlier job left on {few(sorted(hosts))} are no longer needed. "
            "They stay until a job for this folder gets that host."
        )

    def _has_all_lines(self, packed: Packed) -> bool:
        """Refuses another program's folder before any host is started."""
        before, written = folder.read_provenance(self.out), folder.last_step(self.out) + 1
        if before is None or not written:
            return False
        if before.local:
            raise LockstepError(f"{self.out} belongs to `lockstep run`: choose another folder")
        any_name = bool(checkpoint.saved_in(self.checkpoints))
        continuing.require_same_run(self.out, before, packed, any_name)
        return written == packed.manifest.steps

    def _whole(self, packed: Packed) -> str:
        """What the folder of a finished run has. Raises if that is less than it should."""
        if gaps := folder.read_gaps(self.out):
            raise LockstepError(f"the run has ended, but {gaps[0].reason}: see `lockstep verify`")
        provenance, steps = folder.read_provenance(self.out), packed.manifest.steps
        if provenance and provenance.first_step:  # It began at a checkpoint from elsewhere.
            return span(range(provenance.first_step, steps))
        return f"all {count(steps, 'step')}"

    def _take_over(
        self, id: str, packed: Packed, hosts: Allocation, state: Path, earlier: starts.State | None
    ) -> Allocation:
        """The copies stay unless they become a checkpoint. Returns the hosts that did start."""
        self.say(f"The job takes over the copies of run {id} on {few(list(hosts.holders))}.")
        cluster = structs.replace(hosts.cluster, data=next(iter(hosts.holders.values())))
        step, erase = Step(state, self.ending.ask), False
        holders = set(earlier.note.holders if earlier else ())
        hold = earlier.hold if earlier else lambda _: None

        def mend(run: Run) -> None:
            if (before := continuing.manifest_of(self.out)) and not self.accept_changed_inputs:
                continuing.require_same_inputs(before, packed.manifest)
            if packed.manifest.steps > run.status().record.reach:
                run.restart(packed, packed.spec())

        try:
            launch.start_step(cluster, step, self.say)
            hold(holders.union(cluster.hosts))  # The run saves a few more steps, on any of them.
            try:
                access_file, check = state / ACCESS_FILE, _progress_check()
                gone = _absence_check(set(cluster.hosts).difference(step.failed))
                before = folder.read_provenance(self.out)
                last = before.versions[-1:] if before else ()
                same = all(packed.is_same_program(each.bundle, each.manifest) for each in last)
                after_s = math.inf if same else _MEND_AFTER_S
                run = takeover.bring_to_rest(access_file, id, self.out, gone, mend, check, after_s)
                self.say(f"Wrote {self._checkpoint(run)}")
            except (Unreachable, OSError):
                raise  # That says nothing about the copies.
            except LockstepError as error:
                if isinstance(error, RunFailed) and not self.give_up_copies:
                    raise RunFailed(
                        f"{error}\nThe saved steps stay on their hosts. If they are the cause, "
                        "add --give-up-copies to go back to the newest checkpoint"
                    ) from None
                is_lost = isinstance(error, takeover.Lacking) or takeover.LOST in str(error)
                # With a holder missing, what follows replaces no result either.
                if not (is_lost or holders - hosts.searched or self.give_up_copies):
                    raise LockstepError(
                        f"the job cannot take over those copies, which stay on their hosts: "
                        f"{error}. To go on without them, add --give-up-copies"
                    ) from None
                self.say(f"The job cannot go on from those copies: {error}")
                hold(holders)
            else:
                record = run.status().record
                if erase := record.reach == record.published:  # Or a lone machine has more.
                    hold(())
                    if stale := holders - hosts.searched:
                        self._name_stale(stale)
        finally:
            self._stop(step, erase, rest=False)  # A run that lacks hosts never gets there.
        return hosts.without(step.failed)

    def _submit(
        self, cluster: Cluster, packed: Packed, jobs: Path
    ) -> tuple[Run, Checkpoint | None, dict[Path, str]]:
        """From the newest checkpoint that is sound, or from the start if none was written.

        Also returns the later checkpoints, each with what is wrong with it.
        """
        unused, flaws = dict[Path, str](), list[LockstepError]()
        for path in checkpoint.saved_in(self.checkpoints):
            if origins.step_of(path) == packed.manifest.steps - 1 == folder.last_step(self.out):
                unused[path] = "superseded"  # Only a run's last step brings its last snapshot.
                continue
            try:
                origin = origins.load(path)
                self._require_leads_to(origin, jobs)
                accept = self.accept_changed_inputs
                run = cluster.submit(packed, checkpoint=path, accept_changed_inputs=accept)
            except Damaged as error:
                unused[path] = "damaged"
                flaws.append(error)
            else:
                for flaw in flaws:
                    self.say(f"{flaw}, so the checkpoint before it is used.")
                self.say(f"Run {run.id} goes on from {origin.path}")
                return run, origin, unused
        if flaws:
            raise LockstepError(
                f"{flaws[0]}, and no earlier checkpoint will do. Restore the folders from a "
                f"backup, or move {self.checkpoints} away to begin at step 0"
            )
        # What was packed for a folder with results lacks the inputs that only step 0 reads.
        run = cluster.submit(self.file if continuing.manifest_of(self.out) else packed)
        self.say(f"Run {run.id} begins at step 0, as there is no checkpoint.")
        return run, None, unused

    def _require_leads_to(self, origin: Checkpoint, jobs: Path) -> None:
        if folder.last_step(self.out) < 0 and starts.of_run(jobs, origin.head.run):
            raise LockstepError(
                f"{self.out} has lost the results that led to {origin.path}: put them back, "
                f"or move {self.checkpoints} away to begin at step 0"
            )
        try:
            rewind.check(self.out, origin)
        except LockstepError:
            step = origin.head.origin.step
            with Output(self.out) as output:
                if output.hash_at(step) in (None, origin.head.origin.chain):
                    raise
            # If the folder is the wrong one, it fits no earlier checkpoint either.
            raise Damaged(f"the results in {self.out} did not lead to {origin.path}") from None

    def _checkpoint(self, run: Run, pause: bool = True) -> Path:
        for line in origins.set_damaged_aside(self.checkpoints):
            self.say(line)
        path = run.checkpoint(self.checkpoints, self.out, pause=pause)
        checkpoint.keep_newest(self.checkpoints, KEPT)
        return path

    def _accompany(self, run: Run, state: Path, delete_left: Callable[[], None]) -> "_Follower":
        """Fetches results and writes checkpoints, until the run stops or the follower fails."""
        follower, over = _Follower(run, self.out, self.observe), threading.Event()
        follower.start()
        while follower.is_alive() and follower.progress is None:
            time.sleep(TICK_S)  # It must have the output folder before any checkpoint takes it.
        if follower.progress:  # The folder is this run's now, so the one before it has ended.
            threading.Thread(target=delete_left, daemon=True).start()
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
            is_alone = recovering and "as a result needs two copies" in progress.status.reason
            if is_alone and over.is_set():  # It has every saved step, and the checkpoint copies it.
                with suppress(Unreachable):
                    self._drain_lost_hosts(state, all_silent=True)
            if now - moved_at > _STUCK_S:
                why = f"the run cannot go on here ({progress.trouble or progress.status.reason})"
                if progress.trouble or (recovering and record.attempt and not is_alone):
                    raise LockstepError(f"{why}: submit the same job again")
                if is_alone or run.status().record.degraded:  # Or the program is that slow.
                    self.say(f"The job ends early, as {why}.")
                    over.set()
                moved_at = now
            if self.ending.is_near() and not over.is_set():
                over.set()
                self.say(f"The job writes its last checkpoint, as {self.ending.why}.")
                if self.ending.preempted:  # The steps under way may outlast the grace time.
                    with suppress(LockstepError):
                        run.pause(wait=False)
                        self.say(f"Wrote {self._checkpoint(run, pause=False)}")
            if over.is_set():
                run.pause(wait=False)
            follower.join(_LOOK_EVERY_S)

    def _drain_lost_hosts(self, state: Path, all_silent: bool = False) -> None:
        """The job is its cluster's operator, and a host that has left the job never comes back.

        A host that merely does not answer may return with the only copy of a saved step.
        """
        nodes = connect(state / ACCESS_FILE).status().nodes
        silent = {node.member.name for node in nodes if node.state == "silent"} - self._drained
        why = "which does not answer" if all_silent else "which Slurm has taken out of it"
        for name in sorted(silent if all_silent or not silent else remote.lost_to_slurm(silent)):
            admin.give_up(access.find(state / ACCESS_FILE), name)
            self._drained.add(name)
            self.say(f"The job gives up on {name}, {why}.")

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
                path = self._checkpoint(run, pause=False)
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
            self.say(f"Wrote {self._checkpoint(run)}")
        except LockstepError:
            if error := run.status().record.error:  # It is the cause.
                raise RunFailed(error) from None
            raise

    def _stop(self, step: Step, erase: bool, rest: bool = True) -> None:
        step.close()
        try:
            launch.stop(step.state, erase, self.say, rest)
        except LockstepError as error:
            self.say(f"Slurm will end the hosts' processes, as Lockstep {error}.")


def _absence_check(hosts: set[str]) -> Callable[[set[str]], set[str]]:
    """Of the silent hosts, picks those that the job does not have. Its own may answer again."""
    inquire_at = 0.0

    def gone(silent: set[str]) -> set[str]:
        nonlocal inquire_at
        if silent & hosts and time.monotonic() >= inquire_at:
            hosts.difference_update(remote.lost_to_slurm(silent & hosts))
            inquire_at = time.monotonic() + _INQUIRE_AFTER_S
        return silent - hosts

    return gone


def _progress_check() -> takeover.Check:
    """Raises once a run has stood still for long. One that computes may be as slow as it likes."""
    seen, moved_at = None, time.monotonic()

    def check(status: RunStatus) -> None:
        nonlocal seen, moved_at
        record, now = status.record, time.monotonic()
        place = (record.saved, record.published)
        if place != seen or (record.phase is Phase.RUNNING and not record.degraded):
            seen, moved_at = place, now
        if now - moved_at > _STUCK_S:
            raise LockstepError(f"the run does not get on ({status.reason})")

    return check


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
