"""Runs one program on a local cluster of its own, whose state lives in the output folder."""

import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from lockstep.client import access, collect, continuing, steering, stores
from lockstep.client.collect import Collector, Observer, Progress
from lockstep.client.leader import Leader
from lockstep.client.logs import save_logs
from lockstep.client.packing import Packed, Source, differences, packing
from lockstep.client.rank_count import Offer
from lockstep.client.remote import Run
from lockstep.cluster import daemon
from lockstep.cluster.admin import ACCESS_FILE, forget_others
from lockstep.cluster.local.local import LocalCluster
from lockstep.cluster.local.prints import Listener, Prints
from lockstep.errors import LockstepError
from lockstep.node.cpus import usable_cpus
from lockstep.output import data_link, folder, snapshots
from lockstep.output.file_errors import own_errors
from lockstep.output.folder import LocalShape
from lockstep.output.output import Output
from lockstep.protocol.bulk import LOGS, TRACE_LOGS
from lockstep.protocol.client import Cancel, RunStatus
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from lockstep.protocol.steering import Steering

START_S = 120.0  # Hundreds of nodes can be starting on a few cores.
_STOP_S = 2.0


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
    source: "Source | Packed",
    out: Path,
    options: Options,
    observe: Observer,
    printed: Listener,
    stop: threading.Event,
) -> dict[str, Any]:
    """Returns the summary once every step is in the folder, or once `stop` has ended the run."""
    earlier = continuing.manifest_of(out)
    with packing(source, earlier, options.offer(out)) as packed, Output(out) as output:
        shape = options.shape(len(usable_cpus()), lambda: packed().manifest.partitions)
        if output.last:  # A refusal, or a run that is complete, needs no cluster.
            _require_local(output)
            if summary := complete_summary(output, packed(), options.accept_changed_inputs):
                return summary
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
                written=out / "written",
            ) as cluster,
        ):
            own = cluster.credential.path.read_bytes()  # So that a dashboard can find it.
            access.write(cluster.state / ACCESS_FILE, cluster.controllers, own)
            prints = Prints(cluster.folders, printed)
            spec = packed().spec(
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
            runs = await_nodes(leader, shape.nodes, stopped)
            submitted_at = time.time()
            status = admit(
                leader, runs, output, packed(), spec, shape, options.accept_changed_inputs
            )
            collector = Collector(leader, status, output, follow=True)
            collector.collect(observe=observe_all, stop=stopped)
            wind_up(leader, collector, out)
        prints.flush(status.record.id)
        cores = sum(each / options.slow.get(node, 1) for node, each in enumerate(shape.node_cores))
        summary = collector.summarise(
            cores if options.slow else round(cores),
            loading_s=max(collector.status.record.totals.admitted_at - submitted_at, 0.0),
            nodes=shape.nodes,
            stand_in_machines=True,
            virtual_cores=shape.virtual,
            labels=labels(shape, spec.sleeping),
        )
        if not stop.is_set():
            collect.require_finished(collector.status.record)
        collector.require_all()
        return summary


def run_in(out: Path) -> Run:
    """The run that a local cluster is computing in that folder."""
    provenance = folder.read_provenance(out)
    if provenance is None or daemon.holder(out / folder.CLUSTER) is None:
        raise LockstepError(f"no run is under way in {out}")
    return Run(Leader(access.find(out / folder.CLUSTER / ACCESS_FILE)), provenance.run, out)


def labels(shape: LocalShape, sleeping: bool) -> list[str]:
    """What must be said beside any figure from this cluster."""
    marks = {"stand-in machines": True, "virtual cores": shape.virtual, "sleeping tasks": sleeping}
    return [label for label, applies in marks.items() if applies]


def _require_local(output: Output) -> None:
    before = output.provenance
    assert before is not None
    if before.local is None:
        raise LockstepError(
            f"{output.path} holds the results of run {before.run}, which no local cluster made: "
            "choose another output folder"
        )


def _changed_inputs(output: Output, packed: Packed) -> list[str]:
    versions = output.provenance.versions if output.provenance else ()
    before = versions[-1].manifest if versions else None
    return continuing.changed_inputs(before, packed.manifest) if before else []


def complete_summary(
    output: Output, packed: Packed, accept_changed_inputs: bool
) -> dict[str, Any] | None:
    """`None` if the program has steps to add to the folder. One that may not is refused."""
    if not (output.last and output.provenance):
        return None
    continuing.require_same_run(output.path, output.provenance, packed)
    if not accept_changed_inputs:
        continuing.refuse(_changed_inputs(output, packed))
    summary = folder.read_summary(output.path)
    whole = output.next_step == continuing.steps_of(output.path, packed) == summary.get("steps")
    whole = whole and not (output.gaps or snapshots.losses(output.path) or output.holes())
    return summary if whole and summary.get("phase") == Phase.FINISHED else None


def await_nodes(leader: Leader, nodes: int, stopped: Callable[[], bool]) -> list[RunStatus]:
    """Returns the runs that the cluster remembers."""
    deadline = time.monotonic() + START_S + nodes
    while not stopped():
        status = leader.survey()
        up = sum(node.state == "up" and node.cores > 0 for node in status.nodes)
        if up >= nodes:
            return forget_others(leader, status, ()).runs
        if time.monotonic() > deadline:
            raise LockstepError(f"only {up} of the {nodes} nodes started")
        time.sleep(0.02 + nodes / 1000)
    raise LockstepError("the run was stopped before it began")


def admit(
    leader: Leader,
    runs: list[RunStatus],
    output: Output,
    packed: Packed,
    spec: RunSpec,
    shape: LocalShape | None,
    accept_changed_inputs: bool,
) -> RunStatus:
    """Begins or resumes the folder's run. `shape` is that of a cluster which the folder owns."""
    before = output.provenance
    ours = before.run if before and (before.local or not shape) else None
    status = next((each for each in runs if each.record.id == ours), None)
    if before and status and status.record.published >= 0:
        # The folder may be behind its nodes, or have lost its lines.
        _check_own(output, status.record, packed)
        continuing.require_same_run(output.path, before, packed, published=status.record.published)
        if not accept_changed_inputs:
            continuing.refuse(_changed_inputs(output, packed))
    elif status and output.last is None:
        old = status.record.spec
        changed = _changed_inputs(output, packed) or differences(spec, old.partitions, old.identity)
        if changed or status.record.saved >= spec.steps:
            abandoned = Run(leader, status.record.id)  # It has no result to lose.
            abandoned.cancel()
            abandoned.delete()
            status = None
    if status is None and output.last:
        raise LockstepError(
            f"the saved state of the run in {output.path} is gone, so it cannot be resumed"
        )

    def claim(record: RunRecord) -> None:
        first_step = None if output.last else 0
        output.claim(
            collect.describe(
                leader, output, record, first_step=first_step, local=shape, packed=packed
            )
        )

    if status is None:
        steering.check(packed, spec.steering)
        run = Run(leader, stores.new_run_id(spec.name))
        claim(RunRecord(id=run.id, user="", submitted_at=0, spec=spec, phase=Phase.UPLOADING))
        return run.begin(packed, spec)
    if status.record.phase is not Phase.FINISHED or status.record.spec.steps < spec.steps:
        steering.extend(leader, status.record, packed, spec.steering)
        status = Run(leader, status.record.id).restart(packed, spec)
    claim(status.record)
    data_link.accept(output.path)
    return status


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
    collector.keep_last(leader if collector.phase is Phase.FINISHED else hasty)
