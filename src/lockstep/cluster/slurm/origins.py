"""A batch job's checkpoints: writing them, and choosing one that can be trusted to go on from."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from lockstep.client import checkpoint, continuing, results_first, rewind, verdicts
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed
from lockstep.client.remote import Cluster, Run
from lockstep.cluster.slurm import job_lock, starts
from lockstep.cluster.slurm.spare_snapshots import Spares
from lockstep.errors import LockstepError
from lockstep.output import folder, steering
from lockstep.output.output import Output
from lockstep.protocol.bulk import Damaged
from lockstep.protocol.record import RunRecord

KEPT = 2


@dataclass(frozen=True)
class Checkpoints:
    """Those of one output folder."""

    out: Path
    say: Callable[[str], None]

    @property
    def path(self) -> Path:
        return job_lock.checkpoints_of(self.out)

    @property
    def last_step(self) -> int:
        return max(map(step_of, checkpoint.saved_in(self.path)), default=-1)

    @property
    def _spares(self) -> Spares:
        return Spares(self.path / "spare", self.out)

    def write(self, run: Run, pause: bool = True) -> Path:
        self._set_damaged_aside()
        try:
            path = run.write_checkpoint(self.path, self.out, pause, self._get_ready)
        except checkpoint.LeftBehind as error:  # An earlier checkpoint has gone past that.
            path = error.path
        checkpoint.keep_newest(self.path, KEPT, run.status().record)
        return path

    def deliver_spares(self) -> None:
        """For a job that ends its run, or reports its failure, perhaps with no last checkpoint."""
        if self.last_step < folder.last_step(self.out):
            with checkpoint.writing(self.path):
                self._spares.deliver_after(self.last_step)

    def submit(
        self,
        cluster: Cluster,
        file: Path,
        packed: Packed,
        jobs: Path,
        accept_changed_inputs: bool,
        repeating: int | None,
        has_all_lines: bool,
    ) -> tuple[Run, Checkpoint | None, dict[Path, str]]:
        """From the newest checkpoint that is sound, or from the start if none was written.

        If it can, the run computes the step `repeating`, although that has a checkpoint.
        Also returns the checkpoints that are of no use, each with what is wrong with it.
        """
        unused, flaws = dict[Path, str](), list[LockstepError]()
        program = file if packed.spec().is_gang else packed  # Only now are its cores known.
        steered = next(self.out.glob(steering.NAME), None)
        for path in sorted(checkpoint.saved_in(self.path), key=lambda p: step_of(p) == repeating):
            if has_all_lines and step_of(path) == folder.last_step(self.out):
                unused[path] = "superseded"  # Only a run's last step brings its last snapshot.
                continue
            try:
                origin = _load(path)
                self._require_leads_to(origin, jobs)
                accept = accept_changed_inputs
                had = origin.head.spec.steering  # The folder vouches for its functions.
                is_whole = steering.has_more(self.out, had) or steering.begins_with(self.out, had)
                later = steered if is_whole else None
                run = cluster.submit(
                    program, checkpoint=path, accept_changed_inputs=accept, steering=later
                )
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
                f"backup, or move {self.path} away to begin at step 0"
            )
        # What was packed for a folder with results lacks the inputs that only step 0 reads.
        run = cluster.submit(
            file if continuing.manifest_of(self.out) else program, steering=steered
        )
        self.say(f"Run {run.id} begins at step 0, as there is no checkpoint.")
        return run, None, unused

    def _get_ready(self, leader: Leader, record: RunRecord, step: int) -> None:
        """The next job must be able to redo a step of which only silent hosts may have all."""
        for lack in filter(verdicts.may_be_on_nodes, results_first.lacks_through(self.out, step)):
            if max(self.last_step + 1, record.first_result) <= min(lack.steps[-1], step):
                raise LockstepError(f"no checkpoint was written, since {lack.text}")
        earlier = [each for each in map(step_of, checkpoint.saved_in(self.path)) if each < step]
        self._spares.hand_on(leader, record, step, earlier)

    def _require_leads_to(self, origin: Checkpoint, jobs: Path) -> None:
        before, step = folder.read_provenance(self.out), origin.head.origin.step
        began_there = before is not None and before.first_step == step + 1
        if (
            folder.last_step(self.out) < 0
            and not began_there
            and starts.of_run(jobs, origin.head.run)
        ):
            raise LockstepError(
                f"{self.out} has lost the results that led to {origin.path}: put them back, "
                f"or move {self.path} away to begin at step 0"
            )
        try:
            rewind.check(self.out, origin, steering.in_folder(self.out))
        except LockstepError:
            with Output(self.out) as output:
                if output.hash_at(step) in (None, origin.head.origin.chain):
                    raise
            # If the folder is the wrong one, it fits no earlier checkpoint either.
            raise Damaged(f"the results in {self.out} did not lead to {origin.path}") from None

    def _set_damaged_aside(self) -> None:
        """So that none blocks the next checkpoint, or is kept in place of a sound one."""
        for path in checkpoint.saved_in(self.path):
            try:
                _load(path)
            except Damaged as error:
                if path.exists():
                    self.say(f"{error}, so it is renamed to {set_aside(path).name}.")
            except (LockstepError, OSError):
                continue  # That says nothing about the checkpoint.


def set_aside(path: Path, why: str = "damaged") -> Path:
    names = (path.with_name(f"{why}-{path.name}-{number}") for number in itertools.count(1))
    return path.rename(next(name for name in names if not name.exists()))


def step_of(path: Path) -> int:
    return int(path.name.removeprefix("step-"))


def _load(path: Path) -> Checkpoint:
    """Raises `Damaged` for any flaw that shows without reading the pieces' contents."""
    try:
        origin = Checkpoint.find(path)
        if origin.head.origin.step != step_of(path):
            raise Damaged(f"{path} holds step {origin.head.origin.step}")
        spec, manifest = origin.head.spec, origin.program().manifest
        if (spec.partitions, spec.identity) != (manifest.partitions, manifest.identity):
            raise Damaged(f"{path} describes another program than it holds")
        origin.copies()
    except (FileNotFoundError, IsADirectoryError, EOFError) as error:
        raise Damaged(f"{path} is damaged: {error}") from None
    return origin
