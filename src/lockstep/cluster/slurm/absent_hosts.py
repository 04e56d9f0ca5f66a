"""What a batch job does when hosts that it was not given may have later steps than its checkpoint.

It asks Slurm for those hosts. If it cannot, it goes on only once every step that is known has come
out the same again. Anything else takes the user's order.
"""

from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec import structs

from lockstep.client.feed import Feed
from lockstep.client.leader import Leader
from lockstep.client.remote import Run
from lockstep.cluster.hosts import remote
from lockstep.cluster.slurm import job_monitor, slurm, starts
from lockstep.cluster.slurm.ending import Ending
from lockstep.cluster.slurm.slurm import Start
from lockstep.errors import LockstepError, RunFailed
from lockstep.output import folder
from lockstep.output.output import Output
from lockstep.words import few, span


class Elsewhere:
    """The copies of the `earlier` start's run on `hosts`, which this job has not searched."""

    def __init__(
        self, earlier: starts.State, hosts: set[str], out: Path, say: Callable[[str], None]
    ) -> None:
        self._earlier, self._hosts, self._out, self._say = earlier, hosts, out, say

    @property
    def last_step(self) -> int:
        """The last that is known to be saved."""
        return max([folder.last_step(self._out), *self._earlier.seen().snapshots])

    @property
    def may_have_gone_on(self) -> bool:
        """Whether those hosts are enough to have saved steps without any that the job has."""
        return len(self._hosts) >= max(2, len(self._earlier.note.holders) - len(self._hosts))

    @property
    def may_have_gone_on_unseen(self) -> bool:
        """If the job has just the earlier one's first host, nothing shows if that is behind."""
        present = set(self._earlier.note.holders) - self._hosts
        return self.may_have_gone_on and present == {self._earlier.seen().first_host}

    def ask_slurm(self) -> bool:
        """Once for each run, and not for hosts that it might never be given."""
        note, start = self._earlier.note, Start.this()
        if note.asked_for or not (state := start.state()) or not state.can_requeue:
            return False
        if state.chose_hosts and not starts.chose_hosts(self._earlier.path.parent, start.job):
            return False
        if note.needs not in ("", state.needs):
            return False
        hosts = slurm.in_service(note.holders, state)
        if len(hosts) > len(remote.read_allocation(None).hosts) or self._hosts.isdisjoint(hosts):
            return False
        self._earlier.change(asked_for=start.job)
        self._say(f"The job goes back to the queue, to wait for the copies on {few(hosts)}.")
        return start.requeue(hosts)

    def repeat(self, leader: Leader, id: str, ending: Ending) -> None:
        """Gives the folder to a new run, once that has made the very same steps again."""
        status, require_progress = Run(leader, id).status(), job_monitor.progress_check()
        record = status.record
        steps = range(record.first_result, min(self.last_step + 1, record.spec.steps))
        if not steps:
            raise self._refusal("the job has no step to compare its own with")
        results, snapshots = self._result_hashes(steps.start), self._earlier.seen().snapshots
        self._say(f"The job computes {span(steps)} again, and compares them with the earlier ones.")
        with Feed(leader, status, steps.start, None) as feed:
            for batch in feed.batches(follow=True):
                for result, digest in batch:
                    known = results if result.step in results else snapshots
                    ours = (digest if known is results else result.snapshot).hex()
                    if known.get(result.step, ours) != ours:
                        raise self._refusal(f"step {result.step} comes out differently now")
                    if result.step == steps[-1]:
                        return self._claim(id)
                require_progress(feed.status)
                if ending.is_near():
                    raise self._refusal(f"the job ends before it has repeated {span(steps)}")
        record = feed.status.record
        raise RunFailed(record.error or f"run {id} is {record.phase} before step {steps[-1]}")

    def _result_hashes(self, first: int) -> dict[int, str]:
        last, hashes = folder.last_step(self._out), {}
        for line, _ in folder.lines_backwards(self._out / folder.SEALS):
            if (step := folder.step_of(line)) is not None and step <= last:
                if step < first:
                    break
                hashes[step] = msgspec.json.decode(line, type=folder.Seal).hash
        return hashes

    def _claim(self, id: str) -> None:
        with Output(self._out) as output:
            assert output.provenance
            output.claim(structs.replace(output.provenance, run=id))
        self._say("They came out the same.")

    def _refusal(self, problem: str) -> LockstepError:
        holders = self._earlier.note.holders
        wanted = ",".join(slurm.in_service(holders) or holders)
        return LockstepError(
            f"{problem}, and {few(sorted(self._hosts))} may still have copies of the saved steps. "
            f"Submit the job with `sbatch --nodelist={wanted}` to go on from those, "
            "or add --give-up-copies to have those steps replaced, and their results moved aside"
        )
