"""A running cluster and its runs, from Python. The command line is a thin layer over this."""

import functools
import json
import logging
import math
import operator
import os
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
    claiming,
    collect,
    continuing,
    exports,
    results_first,
    stores,
    usage,
)
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.collect import Collector, Incomplete, Observer
from lockstep.client.continuing import Verdict
from lockstep.client.feed import TICK_S, Feed, Unconfirmed
from lockstep.client.leader import Leader, Unreachable, warn_of_wait
from lockstep.client.logs import read_log, save_logs
from lockstep.client.packing import Packed, Source, pack, with_arguments
from lockstep.client.rank_count import Offer
from lockstep.client.steering import (
    change_of,
    require_known_resets,
    require_no_code,
    warn_of_steering,
    with_files,
)
from lockstep.client.steering import check as check_steering
from lockstep.client.steering import note as note_steering
from lockstep.client.written import Files
from lockstep.errors import LockstepError, whole_number
from lockstep.net.authority import read_identity
from lockstep.net.vault_client import Unavailable
from lockstep.output import doubts, folder, joining, versions
from lockstep.output.file_errors import own_errors
from lockstep.output.output import Output
from lockstep.output.steering import read as read_steering
from lockstep.protocol import client as ask
from lockstep.protocol.bulk import TRACE_LOGS
from lockstep.protocol.client import ClusterStatus, RunStatus
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Phase, RunRecord, RunSpec, steps_if_ended_by
from lockstep.protocol.steering import at_once
from lockstep.words import count, few, span

log = logging.getLogger(__name__)

Place = str | os.PathLike[str]

_SETTLE_S = 30.0  # Longer than the leader waits for a holder that it can do without.
_UNDO_S = 5.0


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
        if program is not None:
            status, user = self.status(), read_identity(self._leader.access.credential.path).name
            offer = Offer.of_cluster(status, chosen, nodes_max)._replace(is_remote=True)
            if cap := status.caps.get(user):
                offer = offer._replace(ranks=min(offer.ranks, usage.cores_within(cap, status)))
            packed = pack(program, origin.program().manifest if origin else None, offer)
        elif origin:
            packed = origin.program() if self._is_own(origin) else origin.program().as_foreign()
        else:
            raise LockstepError("give a program, a checkpoint, or both")
        spec = packed.spec(
            policy=chosen, trace=bool(trace), nodes_min=nodes_min, nodes_max=nodes_max
        )
        spec = structs.replace(spec, name=name or spec.name, steering=read_steering(steering))
        if origin:
            given, spec = len(spec.steering), _going_on(origin, packed, spec, accept_changed_inputs)
            if steering is not None and (rest := spec.steering[given:]):
                raise LockstepError(
                    f"{steering} lacks the checkpoint's change from step {rest[0].step} on: "
                    "keep it, and add one that takes it back"
                )
        if program is not None or not (origin and self._is_checked(origin, spec, steering)):
            if packed.is_foreign:
                raise LockstepError(
                    "to check further steering would load the checkpoint's program on this "
                    "machine, and it may be another user's: if you trust it, name its file"
                )
            if origin and steering is None and not self._is_own(origin):
                require_no_code(spec.steering, "the checkpoint")
            check_steering(packed, spec.steering, origin.head.origin.step + 1 if origin else 0)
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

    def _is_checked(self, origin: Checkpoint, spec: RunSpec, steering: Place | None) -> bool:
        """Whether the checkpoint's run has had those changes. A check would load its program."""
        head, status = origin.head, find_run(self._leader, origin.head.run)
        had = [head.spec.steering, status.record.spec.steering if status else ()]
        beside = folder.read_provenance(Path(steering).parent) if steering else None
        had += [beside.steering or ()] if beside and beside.run == head.run else []
        return any(each[: len(spec.steering)] == spec.steering for each in had)

    def _is_own(self, origin: Checkpoint) -> bool:
        """Anybody can write a checkpoint, so only the cluster can say whose program it has."""
        if not (status := find_run(self._leader, origin.head.run)):
            return False
        record, user = status.record, read_identity(self._leader.access.credential.path).name
        bundles = {record.spec.bundle, *(each.bundle for each in record.programs)}
        return record.user == user and origin.head.spec.bundle in bundles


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
            closing(Files(leader, self.id, lambda _: True)) as files,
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
        snapshot_of_stop: bool = False,
        allow_doubts: bool = False,
    ) -> dict[str, Any]:
        """Adds the steps that the folder lacks, and returns its summary.

        A new folder begins at the step `start`, if that is given. If something cannot be had, it
        gets the rest and then raises. It stops at results that a silent node may still have,
        unless it may `allow_gaps`. A program with `keep_last` gives its last snapshot once it has
        finished, and with `snapshot_of_stop` also if it is paused, cancelled or failed.
        Steps in doubt are written too, and then raise `RunFailed` unless it may `allow_doubts`.
        """
        summary = self._fetch(Path(out), follow, observe, start, allow_gaps, snapshot_of_stop)
        if not allow_doubts:
            doubts.require_none(Path(out))
        return summary

    def _fetch(
        self,
        out: Path,
        follow: bool,
        observe: Observer,
        start: int | None,
        allow_gaps: bool,
        snapshot_of_stop: bool,
    ) -> dict[str, Any]:
        status = self.status()
        if start is not None:
            _check_start(start := whole_number("start", start), status.record, follow)
        with Output(out) as output:
            try:
                claiming.adopt(self._leader, output, status, start)
            except LockstepError:
                collector = Collector(self._leader, status, output, follow=False)
                if not collector.fill_in_for_successor(observe):
                    raise
                collector.require_all()
                return folder.read_summary(output.path) or collector.summary()
            collector = Collector(self._leader, status, output, follow, allow_gaps)

            def keep_last() -> None:
                if snapshot_of_stop or collector.phase is Phase.FINISHED:
                    collector.keep_last(collector.leader)

            try:
                collector.collect(observe, stop=lambda: False)
            except Unconfirmed as doubt:
                with suppress(Incomplete):  # This may be the last chance, on a last machine.
                    keep_last()
                raise LockstepError(f"{doubt}. All that the ledger knows is in {out}") from None
            try:
                keep_last()
            except Incomplete:
                collector.summarise()
                raise
            summary = collector.summarise()
            collector.require_all()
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
        changes = program is not None or policy is not None
        record = self._leader.ask(ask.Inspect(self.id, to_change=changes)).record
        if program is None or record.first_result:
            self._require_uploaded(record)
        if not changes:
            return self._resume_unchanged(record)
        chosen, packed = Policy.parse(policy) if policy else None, None
        if program is not None:
            packed = self._next_program(program, record, accept_changed_inputs)
        # Packing takes time, in which someone else may have stopped, resumed or changed the run.
        found = self._leader.ask(ask.Inspect(self.id, to_change=True)).record
        was_under_way, halted = not found.phase.stopped, None
        try:
            # Whatever the record shows, since a later one may have another program or policy.
            halted = self._leader.ask(ask.Cancel(self.id, to_change=True)).record
            was_under_way |= halted.obeyed.resumed != found.obeyed.resumed
            was_under_way &= halted.phase is Phase.CANCELLED
            old = halted.spec
            spec = structs.replace(old, policy=chosen or old.policy)
            if packed:
                kept = ("policy", "trace", "nodes_min", "nodes_max")
                spec = packed.spec(**{name: getattr(spec, name) for name in kept})
                spec = structs.replace(spec, name=old.name)
            bundle = record.spec.bundle if packed else old.bundle  # It was checked against that.
            return self._go_on(
                halted, packed, ask.Resume(self.id, spec, replaces=(bundle, old.policy))
            )
        except BaseException as error:
            is_refusal = isinstance(error, LockstepError) and not isinstance(error, Unreachable)
            leader = self._leader if is_refusal else Leader(self._leader.access, _UNDO_S)
            may_be_halted = halted is not None or isinstance(error, KeyboardInterrupt)
            if was_under_way and may_be_halted:  # No refusal or Ctrl-C leaves the run cancelled.
                with suppress(LockstepError):
                    now = leader.ask(ask.Inspect(self.id)).record
                    if halted is None or now.obeyed.resumed <= halted.obeyed.resumed:
                        leader.ask(ask.Resume(self.id))
            raise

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
            fetch = functools.partial(self.fetch, allow_doubts=True)  # A checkpoint names them.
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
        if origin:
            submit = structs.replace(submit, doubts=origin.doubts(self._leader))
        stores.upload(self._leader, self._leader.ask(submit), packed, copies, is_new)
        return self._leader.ask(ask.Resume(self.id, topology=packed.topology, first=True))

    def restart(self, packed: Packed | None, spec: RunSpec) -> RunStatus:
        """The steps of `resume`, for a program that is already packed."""
        if not (record := self.status().record).phase.stopped:
            self._leader.ask(ask.Cancel(self.id, to_change=spec.after(record.spec) != record.spec))
        return self._go_on(record, packed, ask.Resume(self.id, spec))

    def _go_on(self, record: RunRecord, packed: Packed | None, order: ask.Resume) -> RunStatus:
        if packed:
            warn_of_steering(record)
            stores.upload(self._leader, self._leader.ask(ask.Prepare(self.id)), packed)
            order = structs.replace(order, topology=packed.topology)
        return self._leader.ask(order)

    def _resume_unchanged(self, record: RunRecord) -> RunStatus:
        """A run that is about to stop ignores a resume. A restored ledger shows that only late."""
        if record.phase.stopped or record.stop_after is None:
            record = (status := self._leader.ask(ask.Resume(self.id))).record
            is_paused_since = record.obeyed.paused > record.obeyed.resumed
            if record.stop_after is None or record.error or is_paused_since:
                return status
        self._await_stop(record)
        return self._leader.ask(ask.Resume(self.id))

    def _await_stop(self, seen: RunRecord) -> None:
        """For a resume, which must undo no cancel or failure that its user has not seen."""
        log.warning("Run %s is about to stop, and is resumed once it has.", self.id)
        now = self._until(lambda it: it.record.stop_after is None or it.record.phase.stopped).record
        if now.phase is Phase.CANCELLED or now.error not in ("", seen.error):
            raise LockstepError(f"run {self.id} is {now.phase} now, so it was not resumed")

    def _require_uploaded(self, record: RunRecord) -> None:
        never_began = record.phase is Phase.CANCELLED and not record.attempt
        if record.phase is Phase.UPLOADING or (never_began and self._program() is None):
            raise LockstepError(
                f"the upload of run {self.id} has not ended, or its nodes do not answer: "
                "if its `submit` was stopped, delete the run and submit it again"
            )

    def _program(self) -> Packed | None:
        with suppress(Unavailable):
            return stores.download_bundle(self._leader, self.id)
        return None

    def _next_program(self, program: Source, record: RunRecord, accept: bool) -> Packed | None:
        """The bundle to resume with. None if this very program has made all the steps."""
        old, before = record.spec, self._program()
        manifest = before.manifest if before and record.published >= 0 else None
        swept = before.manifest.parameters if before else json.loads(old.parameters or "{}")
        if callable(program) and not before:
            swept = {}  # A factory brings its own.
        offer = Offer(old.partitions, is_final=True, is_remote=True)
        packed = pack(program, manifest, offer, swept)
        before = before or (packed if packed.digest == old.bundle else None)
        record = self.status().record  # Packing takes time.
        accept |= record.reach < 0 and record.phase.stopped and record.settled
        if before is None and not accept:
            _require_comparable(record, packed)
        made = versions.updated((), 0, record, (before.manifests if before else {}).get)
        earlier = continuing.in_record(record, made)
        verdict = continuing.verdict_on(earlier, packed, accept)
        if verdict is Verdict.COMPLETE and earlier.published == old.steps:  # Or it cuts the run.
            return None
        if before and before.is_foreign:
            require_no_code(old.steering, f"run {self.id}")
        check_steering(packed, old.steering, record.published + 1)
        return packed.after(before) if before else packed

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


def find_run(leader: Leader, id: str) -> RunStatus | None:
    """None only if there is no such run. Unlike the list, this waits for the nodes to tell."""
    try:
        return leader.ask(ask.Inspect(id))
    except Unreachable:
        raise
    except LockstepError:
        if any(each.record.id == id for each in leader.survey().runs):
            raise
        return None


def _warn_of_doubt() -> Callable[[RunStatus], None]:
    """Says once why a run that seems to have stopped is still waited for."""
    warn = functools.cache(warn_of_wait)

    def hear(status: RunStatus) -> None:
        if status.record.phase.stopped and status.incomplete:
            warn(status.incomplete)

    return hear


def _check_start(start: int, record: RunRecord, follow: bool) -> None:
    steps = range(record.first_result, record.spec.steps)
    if start not in steps:
        raise LockstepError(f"run {record.id} has {span(steps)}, and no step {start}")
    if start > record.published + 1 and (record.phase.stopped or not follow):
        raise LockstepError(
            f"run {record.id} has published {count(record.published + 1, 'step')}, "
            f"so a folder cannot begin at step {start} yet"
        )


def _going_on(origin: Checkpoint, packed: Packed, spec: RunSpec, accept: bool) -> RunSpec:
    """For a run from a checkpoint. Steering that it is given may go beyond the checkpoint's."""
    old, step = origin.head.spec, origin.head.origin.step
    if old.cut_from and old.steps > steps_if_ended_by(step):  # A later result has asked for that.
        old = structs.replace(old, steps=old.cut_from, cut_from=0)
    made = folder.Version(0, old.bundle.hex(), origin.program().manifest)
    earlier = continuing.after_step(old, step, (made,))
    if continuing.verdict_on(earlier, packed, accept, spec.steering) is Verdict.COMPLETE:
        raise LockstepError(f"all {step + 1:,} steps are published, so the program has none left")
    return structs.replace(spec.after(old), steering=max(old.steering, spec.steering, key=len))


def _require_comparable(record: RunRecord, packed: Packed) -> None:
    """For a run whose program no node can give: its record must tell enough."""
    if record.spec.parameters is None:
        unknown = "the values that a sweep may have given it are not known"
    elif not all(each.may_change for each in packed.manifest.inputs.values()):
        unknown = "its input files cannot be compared with these"
    else:
        return
    raise LockstepError(
        f"cannot get the program of run {record.id}. So {unknown}: try again when its nodes are "
        f"back, or go on regardless with {continuing.HOW_TO_ACCEPT}"
    )
