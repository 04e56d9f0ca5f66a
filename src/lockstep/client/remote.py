"""A running cluster and its runs, from Python. The command line is a thin layer over this."""

import functools
import logging
import math
import operator
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from datetime import date
from pathlib import Path
from typing import Any

from msgspec import structs

from lockstep.client import (
    access,
    checkpoint,
    collect,
    exports,
    fetching,
    results_first,
    stores,
    submitting,
    usage,
)
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.collect import Observer
from lockstep.client.feed import TICK_S, Feed
from lockstep.client.leader import Leader, Unreachable, find_run, warn_of_wait
from lockstep.client.logs import read_log, save_logs
from lockstep.client.packing import Packed, Source, with_arguments
from lockstep.client.resuming import Resumption
from lockstep.client.steering import (
    change_of,
    require_known_resets,
    require_no_other_text,
    with_files,
)
from lockstep.client.steering import check as check_steering
from lockstep.client.steering import note as note_steering
from lockstep.client.submitting import Place
from lockstep.client.written import Files
from lockstep.errors import LockstepError, whole_number
from lockstep.net.authority import read_identity
from lockstep.output import doubts, folder, joining
from lockstep.output.file_errors import own_errors
from lockstep.output.output import mend
from lockstep.output.steering import read as read_steering
from lockstep.protocol import client as ask
from lockstep.protocol.bulk import TRACE_LOGS
from lockstep.protocol.client import ClusterStatus, RunStatus
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from lockstep.protocol.steering import at_once
from lockstep.words import few

log = logging.getLogger(__name__)


_SETTLE_S = 30.0  # Longer than the leader waits for a holder that it can do without.


@own_errors()
def connect(path: Place | None = None) -> "Cluster":
    """Takes an access file. The default is $LOCKSTEP_CLUSTER, or ~/.config/lockstep/access.pem."""
    return Cluster(Leader(access.find(path)))


class Cluster:
    """Holds no connection, so there is nothing to close."""

    def __init__(self, leader: Leader) -> None:
        self._leader = leader

    def status(self) -> ClusterStatus:
        return self._leader.survey()

    def usage(
        self, since: date | None = None, until: date | None = None, by: str = "month"
    ) -> list[dict[str, Any]]:
        """A row for each period and user, with its `core_hours`. Both days count, in UTC."""
        return usage.report(self._leader, since, until, by)

    def cap(self, user: str, cores: int | None) -> None:
        """For an administrator: limits the cores of a user's runs together. `None` lifts that."""
        if cores is not None and whole_number("cores", cores) < 1:
            raise LockstepError(f"a cap needs at least one core, not {cores}")
        self._leader.call(ask.Cap(user, int(cores or 0)))

    def runs(self) -> list["Run"]:
        """Every user's, oldest first."""
        return [Run(self._leader, each.record.id) for each in self.status().runs]

    def run(self, id: str) -> "Run":
        """By its id, or by its name if only one of your own runs has that."""
        # A name may look like an id, as melt-20270109 does.
        if stores.RUN_ID.fullmatch(id) and find_run(self._leader, id):
            return Run(self._leader, id)
        user = read_identity(self._leader.access.credential.path).name
        records = (each.record for each in self.status().runs)
        ids = [each.id for each in records if (each.user, each.spec.name) == (user, id)]
        if len(ids) > 1:
            raise LockstepError(f"{len(ids)} of your runs are named {id!r}: choose from {few(ids)}")
        return Run(self._leader, ids[0] if ids else id)

    @own_errors()
    def submit(
        self,
        program: "Source | Packed | None" = None,
        *,
        name: str | None = None,
        policy: str = "auto",
        trace: bool = False,
        nodes_min: int = 1,
        nodes_max: int = 0,
        checkpoint: Place | None = None,
        steering: Place | None = None,
        accept_changed_inputs: bool = False,
        **arguments: Any,
    ) -> "Run":
        """Returns once the run is queued. It then needs no client.

        With a `checkpoint` folder it goes on from there, by default with the program saved in it.
        `steering` is the steering.json of a run to repeat.
        Other keywords go to `program`, if that is a factory.
        """
        program = with_arguments(program, arguments, self.submit)
        try:
            nodes_min, nodes_max = operator.index(nodes_min), operator.index(nodes_max)
        except TypeError:
            raise LockstepError("nodes_min and nodes_max must be whole numbers") from None
        if nodes_min < 1 or (nodes_max and nodes_max < nodes_min):
            raise LockstepError(f"a run cannot have from {nodes_min} to {nodes_max} nodes")
        chosen = Policy.parse(policy)
        origin = None if checkpoint is None else Checkpoint.find(Path(checkpoint))
        packed = submitting.packed_for(self._leader, program, origin, chosen, nodes_max)
        spec = packed.spec(
            policy=chosen, trace=bool(trace), nodes_min=nodes_min, nodes_max=nodes_max
        )
        spec = structs.replace(spec, name=name or spec.name, steering=read_steering(steering))
        if origin:
            spec = submitting.going_on(origin, packed, spec, steering, accept_changed_inputs)
        unchanged = origin if program is None else None
        if not (unchanged and submitting.is_checked(self._leader, unchanged, spec, steering)):
            submitting.check(self._leader, origin, packed, spec, steering)
        if origin and not unchanged:
            require_no_other_text(packed, spec.steering, origin.head.origin.step + 1)
        run = Run(self._leader, stores.new_run_id(spec.name))
        try:
            run.begin(packed, spec, origin, is_new=True)
        except Unreachable:
            raise
        except BaseException:
            with suppress(LockstepError):  # A run that someone has cancelled stays.
                hasty = Leader(self._leader.access, patience_s=1)
                if hasty.ask(ask.Inspect(run.id)).record.phase is Phase.UPLOADING:
                    hasty.call(ask.Delete(run.id))
            raise
        return run


class Run:
    """Iterating yields each step's values as it is published, with files as bytes."""

    def __init__(self, leader: Leader, id: str, out: Path | None = None) -> None:
        """`out` is the output folder by which it was named, if any."""
        self.id = id
        self._leader = leader
        self._out = out

    def __repr__(self) -> str:
        return f"<lockstep.Run {self.id}>"

    def __iter__(self) -> Iterator[dict[str, Any]]:
        return self.results()

    def status(self) -> RunStatus:
        return self._leader.ask(ask.Inspect(self.id))

    def results(self, start: int = 0, follow: bool = True) -> Iterator[dict[str, Any]]:
        """To `follow` ends with the run, and raises `RunFailed` if that is before its last step."""
        status, start = self.status(), whole_number("start", start)
        leader = self._leader.patient(lambda _: None) if follow else self._leader
        with (
            Feed(self._leader, status, max(start, status.record.first_result), None) as feed,
            closing(Files(leader, self.id, lambda _: True, follow)) as files,
        ):
            warn = _warn_of_doubt()
            for batch in feed.batches(follow):
                warn(feed.status)
                for each, _ in batch:
                    yield folder.values_of(joining.in_memory(each, files.fill))
        if follow:
            collect.require_finished(feed.status.record)
        collect.require_no_doubt(feed.status.record)

    def wait(self) -> RunStatus:
        """Returns when the run has finished. Raises `RunFailed` if it stops before."""
        self.status()  # Only one who has found the run waits for a leader without end.
        warn = _warn_of_doubt()

        def has_stopped(status: RunStatus) -> bool:
            warn(status)
            return status.record.phase.stopped and not status.incomplete

        status = Run(self._leader.patient(warn_of_wait), self.id)._until(has_stopped)
        collect.require_finished(status.record)
        return status

    @own_errors()
    def fetch(
        self,
        out: Place,
        follow: bool = False,
        observe: Observer = lambda progress: None,
        start: int | None = None,
        allow_gaps: bool = False,
        snapshot_of_stop: bool | None = False,
        allow_doubts: bool = False,
    ) -> dict[str, Any]:
        """Adds the steps that the folder lacks, and returns its summary.

        A new folder begins at the step `start`, if that is given. If something cannot be had, it
        gets the rest and then raises. It stops at results that a silent node may still have,
        unless it may `allow_gaps`. A program with `keep_last` gives its last snapshot once it has
        finished, and with `snapshot_of_stop` also if it is paused, cancelled or failed.
        With `None` it does not, but `verify` misses that snapshot.
        Steps in doubt are written too, and then raise `RunFailed` unless it may `allow_doubts`.
        """
        try:
            status = self.status()
        except LockstepError:  # What is made of parts needs no cluster.
            if (before := folder.read_provenance(Path(out))) and before.run == self.id:
                mend(Path(out))
            raise
        summary = fetching.fetch(
            self._leader,
            status,
            Path(out),
            follow,
            observe,
            start,
            allow_gaps,
            snapshot_of_stop,
        )
        if not allow_doubts:
            doubts.require_none(Path(out))
        return summary

    @own_errors()
    def steer(
        self, settings: Mapping[str, Any], from_step: int | None = None, *, trust: bool = False
    ) -> int:
        """Changes the analysis from a step on, by default as soon as can be, and returns that step.

        `None` resets a setting. The run's program is loaded on this machine to check the change,
        so you must `trust` one that may be another user's.
        """
        record = self._leader.ask(ask.Inspect(self.id, to_change=True)).record
        if record.user != read_identity(self._leader.access.credential.path).name and not trust:
            raise LockstepError(
                f"run {self.id} belongs to {record.user}. An administrator can steer it with "
                "--trust, which loads its program on this machine"
            )
        spec, first = record.spec, record.first_steerable
        step = first if from_step is None else whole_number("from_step", from_step)
        change, known = change_of(step, settings), len(spec.steering)
        if from_step is None:  # A later reset may be meant for a change that is yet to be made.
            require_known_resets(change, spec.steering)
            change = at_once(change, spec.steering)
        packed = stores.download_bundle(self._leader, self.id)
        if packed.is_foreign and not trust:
            raise LockstepError(
                f"run {self.id} has its program from a checkpoint that may be another user's. "
                "You can steer it with --trust, which loads that program on this machine"
            )
        change = with_files(change, packed, spec.steering)
        check_steering(packed, (*spec.steering, change), step)
        order = ask.Steer(self.id, change, packed.digest, known, or_later=from_step is None)
        try:
            record = self._leader.ask(order).record
        except Unreachable:
            raise
        except LockstepError:
            passed = range(step + 1, self.status().record.first_steerable + 1)
            if from_step is None and any(each.step in passed for each in spec.steering):
                return self.steer(settings, trust=trust)  # It now follows that change.
            raise
        try:
            if self._out:
                note_steering(self._leader, record, self._out, racing=True)
        except (OSError, LockstepError) as error:
            log.warning("%s gets this change only with its next fetch: %s", self._out, error)
        return record.spec.steering[known].step

    def pause(self, wait: bool = True) -> RunStatus:
        """Stops the run once the steps under way are published."""
        status = self._stop(ask.Pause(self.id))
        return self._until(lambda now: now.record.phase.stopped) if wait else status

    def cancel(self) -> RunStatus:
        """Stops the run at once. What it saved is kept, so it can be resumed."""
        return self._stop(ask.Cancel(self.id))

    def _stop(self, order: ask.Pause | ask.Cancel) -> RunStatus:
        status = self._leader.ask(order)
        if status.unaware:
            log.warning(
                "The nodes %s of run %s missed this. If the ledger is restored, and they return "
                "while all other machines are off, the run computes on until one of those is up.",
                few(status.unaware),
                self.id,
            )
        return status

    @own_errors()
    def resume(
        self,
        program: "Source | None" = None,
        *,
        policy: str | None = None,
        accept_changed_inputs: bool = False,
    ) -> RunStatus:
        """Queues a stopped run, if you like with a corrected program or one with more steps."""
        return self._resumption().resume(program, policy, accept_changed_inputs)

    def delete(self) -> None:
        """Deletes the run's results and snapshots from every node."""
        self._leader.call(ask.Delete(self.id))

    def logs(self, follow: bool = False) -> Iterator[tuple[str, str]]:
        """What its tasks printed: a node's name and one line at a time."""
        for node, lines in read_log(self._leader, self.id, "output", follow):
            yield from ((node, line) for line in lines.decode(errors="replace").splitlines())

    @own_errors()
    def trace(self, path: Place) -> int:
        """Writes a file that Perfetto opens, and returns the number of tasks in it."""
        with self._saved(*TRACE_LOGS) as logs:
            return exports.write_trace(logs, Path(path))

    @own_errors()
    def costs(self, path: Place) -> list[int]:
        """Writes a synthetic cost table, and returns the steps that it shows."""
        with self._saved("costs") as logs:
            return exports.write_costs(logs, self.status().record.spec.partitions, Path(path))

    @own_errors()
    def checkpoint(self, path: Place, out: Place | None = None, *, pause: bool = True) -> Path:
        """Pauses the run, and writes its state to a new folder in `path`, which it returns.

        The cluster may be gone afterwards, so the results up to that step are fetched first:
        into `out`, or else into `path`/results. Without `pause`, the run goes on meanwhile.
        If silent nodes may have something that those lack, it writes the state and then raises.
        """
        results = Path(path) / "results" if out is None else Path(out)
        return self.write_checkpoint(Path(path), results, pause)

    def write_checkpoint(
        self,
        path: Path,
        results: Path,
        pause: bool,
        save_spares: Callable[[Leader, RunRecord, int], None] | None = None,
    ) -> Path:
        """`save_spares` is given the step, while the nodes hold what its successor may ask for."""

        def complete_results(step: int) -> None:
            # A checkpoint names the doubts, and takes the place of the snapshot of a stop.
            stop = None if step < 0 else False
            fetch = functools.partial(self.fetch, allow_doubts=True, snapshot_of_stop=stop)
            results_first.complete(results, fetch, self.status, step)
            if save_spares and step >= 0:
                save_spares(self._leader, self.status().record, step)

        complete_results(-1)  # Refuses a wrong folder while the run still runs.
        record = seen = self.status().record
        if not pause and not record.phase.stopped:
            written = checkpoint.write_running(
                self._leader, self.id, path, complete_results, with_spares=bool(save_spares)
            )
            return checkpoint.require_nothing_left(written, results, record.first_result)
        record = self._halt()
        while record.reach > record.published and record.phase is not Phase.FAILED:
            if record.obeyed.cancelled > seen.obeyed.cancelled:
                raise LockstepError(
                    f"run {self.id} was cancelled meanwhile, so it has no checkpoint"
                )
            # A saved step is never simulated again, so it is published first.
            log.warning("Run %s goes on until its saved steps are published.", self.id)
            self._leader.ask(ask.Resume(self.id, to_publish=True))
            self._until(lambda now: now.record.phase is Phase.RUNNING or now.record.phase.stopped)
            record = self._halt()
            if record.degraded and record.saved == record.published:
                log.warning("step %d waits for a second machine, and is left out", record.saved + 1)
                break
        if record.reach > record.published and record.phase is Phase.FAILED:
            if save_spares and record.spec.keep_on_request:  # Its last results may ask for some.
                with checkpoint.writing(path):
                    complete_results(record.published)
            raise LockstepError(f"run {self.id} has failed: mend and resume it first")
        if record.published < 0:
            raise LockstepError(f"run {self.id} is stopped, but has saved no step to go on from")

        written = checkpoint.write(self._leader, record, path, complete_results)
        return checkpoint.require_nothing_left(written, results, record.first_result)

    def begin(
        self, packed: Packed, spec: RunSpec, origin: Checkpoint | None = None, is_new: bool = False
    ) -> RunStatus:
        """The steps of `Cluster.submit`, for a program that is already packed."""
        copies = origin.copies() if origin else []
        submit = ask.Submit(self.id, spec, origin.head.origin if origin else None, is_new)
        inherited = origin.doubts(self._leader) if origin else ()
        if not any(each.made_of for each in inherited):
            inherited += (*packed.doubts,)
        submit = structs.replace(submit, doubts=inherited)
        stores.upload(self._leader, self._leader.ask(submit), packed, copies, is_new)
        return self._leader.ask(ask.Resume(self.id, topology=packed.topology, first=True))

    def restart(self, packed: Packed | None, spec: RunSpec) -> RunStatus:
        """The steps of `resume`, for a program that is already packed."""
        return self._resumption().restart(packed, spec)

    def _resumption(self) -> Resumption:
        return Resumption(self._leader, self.id, self._until)

    def _halt(self) -> RunRecord:
        """Pauses. A run that had been cut short may have saved steps that only its disks know."""

        def stopped() -> RunStatus:  # Without an order if it can, since that needs a quorum.
            status = self.status()
            return status if status.record.phase.stopped else self.pause()

        status, hindered_at = stopped(), math.inf
        while not (record := status.record).settled and record.reach == record.published >= 0:
            hindered_at = min(hindered_at, time.monotonic()) if status.unsettled else math.inf
            if time.monotonic() - hindered_at > _SETTLE_S:
                raise LockstepError(f"no checkpoint was written: {status.unsettled}")
            time.sleep(TICK_S)
            status = stopped()
        return record

    def _until(self, reached: Callable[[RunStatus], bool]) -> RunStatus:
        while not reached(status := self.status()):
            for update in self._leader.watch(self.id):
                if reached(update):
                    break
        return status

    @contextmanager
    def _saved(self, *names: str) -> Iterator[Path]:
        with tempfile.TemporaryDirectory() as logs:
            save_logs(self._leader, self.id, names, Path(logs))
            yield Path(logs)


def _warn_of_doubt() -> Callable[[RunStatus], None]:
    """Says once why a run that seems to have stopped is still waited for."""
    warn = functools.cache(warn_of_wait)

    def hear(status: RunStatus) -> None:
        if status.record.phase.stopped and status.incomplete:
            warn(status.incomplete)

    return hear
