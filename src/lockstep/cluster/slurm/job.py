"""A batch job: one run on a cluster of its own, which the next job goes on with.

    OUT/              the results
    OUT.checkpoints/  the newest two checkpoints
    OUT.jobs/         a lock, and a state folder for each start of a job

A job may be killed at any moment. The next one needs only those three folders, as it may get other
hosts. If it gets the same ones, it first takes over the steps that were saved on their disks.

Two rules protect those steps. Copies are deleted only once the output folder has gone on without
them. And while a host that was not searched may have them, no step is replaced: see `elsewhere`.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from lockstep.client import access, continuing, rewind
from lockstep.client.access import Access
from lockstep.client.claiming import adopt, require_unowned
from lockstep.client.collect import Observer, require_finished
from lockstep.client.continuing import Verdict
from lockstep.client.leader import Leader, Unreachable
from lockstep.client.packing import Packed, pack
from lockstep.client.remote import Cluster, Run
from lockstep.client.steering import require_no_other_text
from lockstep.cluster import launch
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.hosts import remote
from lockstep.cluster.hosts.left_data import LeftData
from lockstep.cluster.slurm import job_lock, origins, prints, starts, steering_notes, takeover
from lockstep.cluster.slurm.absent_hosts import Elsewhere
from lockstep.cluster.slurm.allocation import Allocation
from lockstep.cluster.slurm.ending import Ending
from lockstep.cluster.slurm.job_monitor import JobMonitor
from lockstep.cluster.slurm.sentinel import Sentinels
from lockstep.cluster.slurm.slurm import Start
from lockstep.cluster.slurm.step import Step
from lockstep.errors import LockstepError, RunFailed
from lockstep.output import doubts, folder, lacking, snapshots, steering
from lockstep.output.output import Output, mend
from lockstep.protocol.client import ClusterStatus
from lockstep.protocol.record import Phase, RunRecord
from lockstep.words import count, few, span

_ASK_SLURM_EVERY_S = 60.0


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

    @property
    def checkpoints(self) -> origins.Checkpoints:
        return origins.Checkpoints(self.out, self.say)

    def run(self) -> None:
        """Returns if the run has finished, has a checkpoint of its last step, or is requeued."""
        jobs, own = job_lock.jobs_of(self.out), job_lock.own_path(self.out)

        def shown(text: str) -> str:
            return text.replace(str(own), str(self.out))

        job = replace(self, out=own, say=lambda text: self.say(shown(text)))
        with self._attending(jobs), job_lock.alone(self.out, own, self.say):
            try:
                is_paused = job._go_on(jobs / remote.slurm_start())
            except LockstepError as error:
                error.args = (shown(str(error)),)
                if isinstance(error, RunFailed) or not self._requeue_if_preempted(f"{error}. "):
                    raise
            else:
                if is_paused and not self._requeue_if_preempted():
                    self.say("The run is not finished. Submit the same job again to go on.")
                    doubts.require_none(self.out)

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

    def _go_on(self, path: Path) -> bool:
        """Returns whether the run is paused, for another job to go on with."""
        steering_notes.take(path.parent, self.out)
        packed, unfinished = self._program()
        jobs, has_lines = path.parent, self._has_all_lines(packed)
        if not self.give_up_copies:
            starts.require_known_owner(jobs, unfinished)
        if unfinished and folder.last_step(self.out) > self.checkpoints.last_step:
            starts.note_old_release(jobs, unfinished, only_if_killed=has_lines)
        earlier = starts.of_run(jobs, unfinished)
        lacks_last = self._lacks_last_snapshot(packed)
        # Once a run has ended well, a snapshot that is missing is one that its user has deleted.
        is_open = earlier and (earlier.note.holders or (earlier.note.owes_snapshot and lacks_last))
        if has_lines and not is_open:
            self.say(f"{self.out} has {self._whole()}.")
            return False
        starts_over = self.checkpoints.last_step < 0 <= folder.last_step(self.out)
        if starts_over and not starts.have_made(jobs, unfinished):
            raise LockstepError(
                f"{self.out} has results of run {unfinished}, of which {self.checkpoints.path} "
                f"and {jobs} know nothing. If the folder has moved, replace those two with its "
                "own. To begin at step 0, choose another folder"
            )
        state = starts.State.make(path)
        try:
            return self._advance(packed, unfinished, state)
        except RunFailed:
            if folder.failure_of(self.out):
                self.checkpoints.deliver_spares()
                state.change(failed_at=folder.last_step(self.out))
            raise

    def _advance(self, packed: Packed, unfinished: str, state: starts.State) -> bool:
        path, jobs = state.path, state.path.parent
        has_lines, lacks_last = self._has_all_lines(packed), self._lacks_last_snapshot(packed)
        self._report_failure(packed, jobs)
        if ours := Start.this().state():
            state.change(needs=ours.needs)
        earlier = starts.of_run(jobs, unfinished)  # Its folder may have had this start's name.
        hosts = self.describe(starts.left_data(jobs, unfinished))
        if earlier:
            earlier.change(owes_snapshot=has_lines and lacks_last)
            earlier.hold(set(earlier.note.holders) - (hosts.searched - hosts.holders.keys()))
        elsewhere = self._elsewhere(earlier, hosts)
        if elsewhere and elsewhere.may_have_gone_on and not has_lines and elsewhere.ask_slurm():
            return False
        if hosts.holders and (has_lines or not (elsewhere and elsewhere.may_have_gone_on_unseen)):
            hosts = self._take_over(unfinished, packed, hosts, path / starts.TAKEOVER, earlier)
            steering_notes.take(jobs, self.out)
            self._report_failure(packed, jobs)
        lacks_results = earlier and earlier.note.holders and folder.read_gaps(self.out)
        if not self._has_all_lines(packed) or self._lacks_last_snapshot(packed) or lacks_results:
            unsearched = set(earlier.note.holders) - hosts.searched if earlier else set()
            if (elsewhere := self._elsewhere(earlier, hosts)) and elsewhere.ask_slurm():
                return False
            left = starts.left_data(jobs, unfinished)

            def on_claim() -> None:
                self._name_stale(unsearched)
                hosts.delete(left)

            record = self._compute(packed, hosts, state, elsewhere, on_claim)
            if record.phase is Phase.PAUSED:
                return True
            require_finished(record)
        elif earlier:
            earlier.change(owes_snapshot=False)
        steps = self._whole()
        self.say(
            f"{steps.capitalize()} {'is' if steps.startswith('step ') else 'are'} in {self.out}"
        )
        return False

    def _report_failure(self, packed: Packed, jobs: Path) -> None:
        """No requeue gets past a result that fails the run. One job must end with that error."""
        failure, before = folder.failure_of(self.out), folder.read_provenance(self.out)
        if not (failure and before and before.versions):
            return
        is_same = packed.is_same_program(before.versions[-1].bundle, before.versions[-1].manifest)
        reported = {each.note.failed_at for each in starts.earlier(jobs)}
        if is_same and folder.last_step(self.out) not in reported:
            raise RunFailed(failure)

    def _elsewhere(self, earlier: starts.State | None, hosts: Allocation) -> Elsewhere | None:
        unsearched = set(earlier.note.holders) - hosts.searched if earlier else set()
        if earlier and unsearched and not self.give_up_copies:
            return Elsewhere(earlier, unsearched, self.out, self.say)
        return None

    def _compute(
        self,
        packed: Packed,
        hosts: Allocation,
        state: starts.State,
        elsewhere: Elsewhere | None,
        on_claim: Callable[[], None],
    ) -> RunRecord:
        """`on_claim` is called once the folder is the new run's, which ends the one before."""
        step, erase = Step(state.path, self.ending.ask, is_jobs=True), True
        try:
            status = launch.start_step(hosts.cluster, step, self.say)
            self.announce(status, state.path)
            if len({node.member.machine for node in status.nodes}) < 2:
                raise LockstepError("the job needs two machines, as each step is saved on two")
            leader = Leader(_own_access(state.path))
            run, origin, unused = self.checkpoints.submit(
                Cluster(leader),
                self.file,
                packed,
                state.path.parent,
                self.accept_changed_inputs,
                repeating=elsewhere.last_step if elsewhere else None,
                has_all_lines=self._has_all_lines(packed),
            )
            state.change(run=run.id, holders=tuple(sorted(hosts.cluster.hosts)))
            if elsewhere:
                elsewhere.repeat(leader, run.id, self.ending)
            elif moved := rewind.rewind(self.out, origin):
                self.say(str(moved))
            for path, why in unused.items():
                origins.set_aside(path, why)
            erase = False  # Until the last checkpoint, only the hosts have the last steps.
            with Output(self.out) as output:
                adopt(leader, output, run.status())
            steering_notes.invite(state.path)  # Whoever sees a result can steer.
            monitor = JobMonitor(run, state, self.checkpoints, self.ending, self.say)
            with prints.relayed(leader, run.id, self.say):
                try:
                    record = monitor.accompany(self.observe, self.checkpoint_every_s, on_claim)
                except RunFailed:  # With saved steps that it cannot publish.
                    self._fetch_snapshot_of_stop(run, packed)
                    raise
            erase = record.reach == record.published  # A lone machine may have further steps.
            if erase:
                state.hold(())
            if record.phase is not Phase.FINISHED:
                self._fetch_snapshot_of_stop(run, packed)
            return record
        finally:
            if erase:
                state.hold(())
            self._stop(step, erase)
            with suppress(LockstepError, OSError):  # Or the next job does.
                steering_notes.take(state.path.parent, self.out)

    def _fetch_snapshot_of_stop(self, run: Run, packed: Packed) -> None:
        """After the last checkpoint, which has the first call on the time that is left."""
        try:
            if packed.spec().keep_last and not self.ending.preempted:  # Or it must requeue soon.
                run.fetch(self.out, snapshot_of_stop=True, allow_doubts=True)
        except (LockstepError, OSError) as error:
            self.say(f"The output folder gets no snapshot of the stop: {error}")

    def _name_stale(self, hosts: set[str]) -> None:
        if hosts:
            self.say(
                f"The copies that an earlier job left on {few(sorted(hosts))} are no longer "
                "needed. They stay until a job for this folder gets that host."
            )

    def _program(self) -> tuple[Packed, str]:
        """Also returns the run that it goes on with, if any. A refusal starts no host."""
        packed = pack(self.file, continuing.manifest_of(self.out))
        before, earlier = folder.read_provenance(self.out), continuing.in_folder(self.out)
        if before is None or earlier is None:
            rewind.check(self.out, None, steering.in_folder(self.out))
            return packed, ""
        if before.local:
            raise LockstepError(f"{self.out} belongs to `lockstep run`: choose another folder")
        if not earlier.published:
            require_unowned(self.out)
            unseen = replace(earlier, saved=1)  # Only the hosts can tell that they have no step.
            packed = continuing.with_ranks_of(unseen, packed, self.file, self.accept_changed_inputs)
        if self._verdict(packed) is Verdict.NEW:
            return packed, ""
        require_no_other_text(packed, steering.in_folder(self.out), earlier.published)
        return packed, before.run

    def _verdict(self, packed: Packed) -> Verdict:
        if (earlier := continuing.in_folder(self.out)) is None:
            return Verdict.NEW
        return continuing.verdict_on(earlier, packed, self.accept_changed_inputs)

    def _has_all_lines(self, packed: Packed) -> bool:
        return self._verdict(packed) is Verdict.COMPLETE

    def _lacks_last_snapshot(self, packed: Packed) -> bool:
        last = snapshots.path_of(self.out, folder.last_step(self.out))
        return packed.spec().keep_last and not (self._has_all_lines(packed) and last.exists())

    def _whole(self) -> str:
        """What the folder of a finished run has. Raises if that is less than it should."""
        self.checkpoints.deliver_spares()
        if failure := folder.failure_of(self.out):
            raise RunFailed(failure)
        doubts.require_none(self.out)
        mend(self.out)
        if lacks := lacking.of(self.out):
            raise LockstepError(
                f"the run has ended, but {lacks[0].text}. `lockstep verify` lists all gaps"
            )
        provenance, steps = folder.read_provenance(self.out), folder.last_step(self.out) + 1
        if provenance and provenance.first_step:  # It began at a checkpoint from elsewhere.
            return span(range(provenance.first_step, steps))
        return f"all {count(steps, 'step')}"

    def _take_over(
        self, id: str, packed: Packed, hosts: Allocation, state: Path, earlier: starts.State | None
    ) -> Allocation:
        """The copies stay unless they become a checkpoint. Returns the hosts that are left."""
        self.say(f"The job takes over the copies of run {id} on {few(list(hosts.holders))}.")
        cluster = hosts.on_left_data()
        step, erase = Step(state, self.ending.ask, is_jobs=True), False
        holders = set(earlier.note.holders if earlier else ())
        hold, moved_to = earlier.hold if earlier else lambda _: None, set[str]()

        def note(record: RunRecord) -> None:
            moved_to.update(takeover.alone_with_copies(record, holders))
            if earlier:
                earlier.note_progress(record)

        # The run saves a few more steps, on any of them, and may do so before all have started.
        hold(holders.union(cluster.hosts))
        try:
            with takeover.reining_in(state / ACCESS_FILE, id, packed, self.out):
                launch.start_step(cluster, step, self.say)
            try:
                started = set(cluster.hosts).difference(step.failed)
                seen = earlier.seen() if earlier and holders - hosts.searched else None
                steering_notes.invite(state)
                operator = _own_access(state)
                run = takeover.bring_to_rest(operator, id, packed, self.out, started, seen, note)
                choices = (self.checkpoints, started, seen, self.give_up_copies)
                self.say(f"Wrote {takeover.save(operator, run, *choices)}")
            except (Unreachable, OSError):
                raise  # That says nothing about the copies.
            except LockstepError as error:
                if isinstance(error, RunFailed) and not self.give_up_copies:
                    raise RunFailed(
                        f"{error}\nThe saved steps stay on their hosts. If they are the cause, "
                        "add --give-up-copies to go back to the newest checkpoint"
                    ) from None
                is_lost = isinstance(error, takeover.Lacking)
                # With a holder missing, what follows replaces no step either.
                if not (is_lost or holders - hosts.searched or self.give_up_copies):
                    raise LockstepError(
                        f"the job cannot take over those copies, which stay on their hosts: "
                        f"{error}. To go on without them, add --give-up-copies"
                    ) from None
                self.say(f"The job cannot go on from those copies: {error}")
                hold(holders | moved_to.intersection(cluster.hosts))
            else:
                record = run.status().record
                prints.relay(Leader(operator), id, self.say)
                if erase := record.reach == record.published:  # Or a lone machine has more.
                    hold(())
                    self._name_stale(holders - hosts.searched)
        finally:
            self._stop(step, erase, rest=False)  # A run that lacks hosts never gets there.
        return hosts.without(set(cluster.hosts).difference(started).union(step.failed))

    def _stop(self, step: Step, erase: bool, rest: bool = True) -> None:
        step.close()
        try:
            launch.stop(step.state, erase, self.say, rest)
        except LockstepError as error:
            self.say(f"Slurm will end the hosts' processes, as Lockstep {error}.")


def _own_access(state: Path) -> Access:
    return replace(access.find(state / ACCESS_FILE), is_jobs=True)
