"""Runs one program on a local cluster of its own, whose state lives in the output folder."""

import glob
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from msgspec import structs

from lockstep.client import access, claiming, collect, continuing, steering, stores
from lockstep.client.collect import Collector, Observer, Progress
from lockstep.client.continuing import Earlier, Verdict
from lockstep.client.leader import Leader, find_run
from lockstep.client.logs import save_logs
from lockstep.client.packing import Captured, Packed, Source, capture, packing
from lockstep.client.rank_count import Offer
from lockstep.client.remote import Run
from lockstep.client.verdicts import require_whole
from lockstep.cluster import daemon
from lockstep.cluster.admin import ACCESS_FILE, forget_others
from lockstep.cluster.local.local import LocalCluster
from lockstep.cluster.local.prints import Listener, Prints
from lockstep.errors import LockstepError
from lockstep.linux.cpus import usable_cpus
from lockstep.output import data_link, doubts, folder, lacking, ownership
from lockstep.output.file_errors import own_errors
from lockstep.output.folder import LocalShape
from lockstep.output.lacking import Cause
from lockstep.output.output import Output
from lockstep.protocol.bulk import LOGS, TRACE_LOGS
from lockstep.protocol.client import Cancel, RunStatus
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from lockstep.protocol.steering import Steering

START_S = 120.0  # Hundreds of nodes can be starting on a few cores.
_STOP_S = 2.0
_CANCELS_AT_ONCE = 32


@dataclass(frozen=True, kw_only=True)
class Options:
    nodes: int | None = None
    cores: int | None = None
    policy: Policy = field(default_factory=Policy)
    virtual: bool = False
    data: Path | None = None
    ledger: str | None = None
    slow: Mapping[int, float] = field(default_factory=dict)
    trace: bool = False
    accept_changed_inputs: bool = False
    steering: Steering = ()
    parameters: Mapping[str, Any] = field(default_factory=dict)  # They override a run file's keys.

    def shape(self, usable: int, partitions: Callable[[], int] | None = None) -> LocalShape:
        """Fills the machine. One with a single core can only pretend to have two.

        A wide task stays on its partition's node, so few partitions get few and large nodes.
        """
        nodes, cores, last_cores = self.nodes, self.cores, None
        virtual = self.virtual or (usable < 2 and nodes is None and cores is None)
        if nodes is None and cores is None:
            nodes = min(4 if usable >= 16 else 2, partitions() if partitions else 4)
            if nodes == 1:  # The other node keeps the second copies, and is shipped tasks.
                nodes, cores, last_cores = 2, max(usable - 1, 1), 1
        elif nodes is None:
            nodes = max(usable // max(cores or 1, 1), 2)
        if cores is None:
            cores = max(usable // max(nodes, 1), 1)
        if self.policy.name == "static" and self.policy.simulation_cores >= cores >= 1:
            raise LockstepError(
                f"{self.policy} leaves the analysis no core: K must be below the cores "
                f"of a node, which are {cores}"
            )
        if self.slow and not virtual:
            raise LockstepError("only virtual cores can be slowed: add --virtual-cores")
        return LocalShape(nodes, cores, virtual, last_cores)

    def offer(self, out: Path) -> Offer:
        """Stand-in machines share the cores of one, so none is left as a spare."""
        if earlier := continuing.manifest_of(out):
            return Offer(earlier.partitions, is_final=True)
        cores = Options(nodes=self.nodes, cores=self.cores).shape(len(usable_cpus())).node_cores
        return Offer(sum(Offer.of_nodes([each], self.policy).ranks for each in cores))


@own_errors()
def run_local(
    source: "Source | Captured",
    out: Path,
    options: Options,
    observe: Observer,
    printed: Listener,
    stop: threading.Event,
) -> dict[str, Any]:
    """Returns the summary once every step is in the folder, or once `stop` has ended the run."""
    source, earlier = capture(source), continuing.manifest_of(out)
    accept = options.accept_changed_inputs
    offer = options.offer(out)
    with packing(source, earlier, offer, options.parameters) as packed, Output(out) as output:
        shape = options.shape(len(usable_cpus()), lambda: packed().manifest.partitions)
        _require_local(output)
        # A refusal, or a run that is complete, needs no cluster.
        if output.last and (done := complete_summary(output, packed(), accept, options.steering)):
            return done
        used = output.last is not None or folder.has_had_results(out)
        with (
            data_link.using(out, options.data, resuming=used) as data,
            LocalCluster(
                out / folder.CLUSTER,
                shape.nodes,
                shape.cores,
                virtual=shape.virtual,
                slow=options.slow,
                data=data,
                ledger=options.ledger,
                last_cores=shape.last_cores,
                written=out / folder.WRITTEN,
                is_one_off=True,
            ) as cluster,
        ):
            own = cluster.credential.path.read_bytes()  # So that a dashboard can find it.
            access.write(cluster.state / ACCESS_FILE, cluster.controllers, own)
            prints = Prints(cluster.folders, printed)

            def spec_of(packed: Packed) -> RunSpec:
                return packed.spec(
                    policy=options.policy,
                    trace=options.trace,
                    nodes_min=shape.nodes,
                    steering=options.steering,
                )

            def stopped() -> bool:
                cluster.check()
                return stop.is_set()

            def observe_all(progress: Progress) -> None:
                observe(progress)
                prints.poll(progress.status.record.id)

            leader = Leader(cluster.access, START_S, cluster.check)
            await_nodes(leader, shape.nodes, stopped)
            program, submitted_at = packed(), time.time()
            status = admit(leader, output, source, program, spec_of, shape, accept)
            collector = Collector(leader, status, output, follow=True)
            collector.collect(observe=observe_all, stop=stopped)
            wind_up(leader, collector, out)
        output.take_left_step()
        prints.flush(status.record.id)
        cores = sum(each / options.slow.get(node, 1) for node, each in enumerate(shape.node_cores))
        summary = collector.summarise(
            cores if options.slow else round(cores),
            loading_s=max(collector.status.record.totals.admitted_at - submitted_at, 0.0),
            nodes=shape.nodes,
            stand_in_machines=True,
            virtual_cores=shape.virtual,
            labels=labels(shape, program.manifest.sleeping),
        )
        if not stop.is_set():
            collect.require_finished(collector.status.record)
        collector.require_all()
        return summary


def past_parameters(past: Path, file: Path, out: Path, replica: int | None) -> dict[str, Any]:
    """Those that make a run file analyse `past`."""
    if file.suffix.lower() != ".toml":
        raise LockstepError(f"{file} must be a .toml file, with an [analysis] table")
    if past.resolve() == out.resolve():
        raise LockstepError(f"{out} holds the run's own results: choose another output folder")
    place = past.absolute() if past.exists() else Path(glob.escape(str(Path.cwd())), past)
    return {"past": str(place)} | ({} if replica is None else {"replica": replica})


def run_in(out: Path) -> Run:
    """The run that a local cluster is computing in that folder."""
    provenance, state = folder.read_provenance(out), ownership.cluster_of(out)
    if provenance is None or state is None or daemon.holder(state) is None:
        raise LockstepError(f"no run is under way in {out}")
    return Run(Leader(access.find(state / ACCESS_FILE)), provenance.run, out)


def labels(shape: LocalShape, sleeping: bool) -> list[str]:
    """What must be said beside any figure from this cluster."""
    marks = {"stand-in machines": True, "virtual cores": shape.virtual, "sleeping tasks": sleeping}
    return [label for label, applies in marks.items() if applies]


def _require_local(output: Output) -> None:
    before = output.provenance
    if before and before.local is None and output.last is None:
        claiming.require_unowned(output.path)
    elif before and before.local is None:
        raise LockstepError(
            f"{output.path} holds the results of run {before.run}, which no local cluster made: "
            "choose another output folder"
        )


def complete_summary(
    output: Output, packed: Packed, accept_changed_inputs: bool, wanted: Steering = ()
) -> dict[str, Any] | None:
    """`None` if the program has something to add to the folder. One that may not is refused."""
    if not (output.last and (earlier := continuing.in_folder(output.path))):
        return None
    verdict = continuing.verdict_on(earlier, packed, accept_changed_inputs, wanted)
    summary = folder.read_summary(output.path)
    is_summed_up = (summary.get("phase"), summary.get("steps")) == (
        Phase.FINISHED,
        output.next_step,
    )
    if verdict is not Verdict.COMPLETE or not is_summed_up:
        return None
    doubts.inherit(output.path, packed.doubts)
    doubts.require_none(output.path)
    output.table.catch_up()
    lacks = lacking.of(output.path)
    if any(each.cause is not Cause.UNMADE for each in lacks):
        return None
    require_whole(output.path, 0, lacks)
    return summary


def await_nodes(leader: Leader, nodes: int, stopped: Callable[[], bool]) -> None:
    """Also stops the runs that a killed command has left, which would go on with their old code."""
    deadline = time.monotonic() + START_S + nodes
    while not stopped():
        status = leader.survey()
        up = sum(node.state == "up" and node.cores > 0 for node in status.nodes)
        if up >= nodes:
            records = (each.record for each in forget_others(leader, status, ()).runs)
            left = [Cancel(each.id) for each in records if not each.phase.stopped]
            with ThreadPoolExecutor(_CANCELS_AT_ONCE) as pool:
                list(pool.map(leader.ask, left))
            return
        if time.monotonic() > deadline:
            raise LockstepError(f"only {up} of the {nodes} nodes started")
        time.sleep(0.02 + nodes / 1000)
    raise LockstepError("the run was stopped before it began")


def admit(
    leader: Leader,
    output: Output,
    source: Captured,
    packed: Packed,
    spec_of: Callable[[Packed], RunSpec],
    shape: LocalShape | None,
    accept_changed_inputs: bool,
) -> RunStatus:
    """Begins or resumes the folder's run. `shape` is that of a cluster which the folder owns."""
    before, verdict = output.provenance, Verdict.NEW
    may_be_here = before and before.run != folder.INLINE_RUN and bool(before.local) == bool(shape)
    status = find_run(leader, before.run) if before and may_be_here else None
    if status:
        _check_own(output, status.record, packed)
        earlier = _earlier(leader, output, status.record, packed)
        packed = continuing.with_ranks_of(earlier, packed, source, accept_changed_inputs)
        wanted = spec_of(packed).steering
        verdict = continuing.verdict_on(earlier, packed, accept_changed_inputs, wanted)
    elif output.last:
        lacks = "".join(f", and {each.text}" for each in lacking.of(output.path)[:1])
        raise LockstepError(
            f"the saved state of the run in {output.path} is gone, so it cannot be resumed{lacks}"
        )
    spec = spec_of(packed)

    def claim(record: RunRecord) -> None:
        first_step = None if output.last else 0
        claiming.claim(leader, output, record, first_step=first_step, local=shape, packed=packed)

    if status is None or verdict is Verdict.NEW:
        steering.check(packed, spec.steering)
        if status:
            abandoned = Run(leader, status.record.id)  # It has no result to lose.
            abandoned.cancel()
            abandoned.delete()
        run = Run(leader, stores.new_run_id(spec.name))
        claim(RunRecord(id=run.id, user="", submitted_at=0, spec=spec, phase=Phase.UPLOADING))
        return run.begin(packed, spec)
    run = Run(leader, status.record.id)
    if verdict is Verdict.CONTINUE:
        steering.extend(leader, status.record, packed, spec.steering, output.path)
        status = run.restart(packed, spec)
    elif status.record.phase is not Phase.FINISHED:  # It was stopped after its last result.
        status = run.restart(packed, structs.replace(spec, steps=status.record.published + 1))
    claim(status.record)
    data_link.accept(output.path)
    return status


def _earlier(leader: Leader, output: Output, record: RunRecord, packed: Packed) -> Earlier:
    """By the record, since the folder may be behind its nodes, or have lost its lines."""
    made = claiming.describe(leader, output, record, packed=packed).versions
    earlier = continuing.in_record(record, made, output.path)
    if not (earlier.saved or record.settled):  # Only the disks may know of its first step.
        earlier = replace(earlier, saved=1)
    # A ledger that was put back may be behind the folder.
    return replace(earlier, published=max(earlier.published, output.next_step))


def _check_own(output: Output, record: RunRecord, packed: Packed) -> None:
    """Copies of an output folder that was run with `--data` begin with the same nodes' data."""
    assert output.provenance is not None
    bundle, known = record.spec.bundle.hex(), {v.bundle: v for v in output.provenance.versions}
    is_ours = packed.is_same_program(bundle, known[bundle].manifest if bundle in known else None)
    ran_elsewhere = bundle not in known or data_link.is_ahead(output.path)
    if ran_elsewhere and not is_ours and record.published >= output.next_step:
        raise LockstepError(
            f"a copy of {output.path} has taken its run to step {record.published} with another "
            "version of the program: go on in that copy, or choose another output folder"
        )


def wind_up(leader: Leader, collector: Collector, out: Path) -> None:
    """Nothing here is needed to resume, so a cluster in trouble does not hold up the exit."""
    run, hasty = collector.status.record.id, Leader(leader.access, _STOP_S)
    with suppress(LockstepError):
        if not collector.status.record.phase.stopped:
            collector.status = hasty.ask(Cancel(run))
        logs = LOGS if collector.status.record.spec.trace else set(LOGS) - set(TRACE_LOGS)
        save_logs(hasty, run, logs, out / folder.LOGS)
    collector.keep_pending(hasty)
    collector.keep_last(leader if collector.phase is Phase.FINISHED else hasty)
