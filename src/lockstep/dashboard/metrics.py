"""A survey of the cluster in Prometheus's text format."""

from collections import Counter
from collections.abc import Callable, Iterator

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lockstep.protocol.client import ClusterStatus, NodeStatus, RunStatus
from lockstep.protocol.record import Phase

_SIDES = ("simulation", "analysis")

# A name that ends in _total is a counter.
_OF_NODE: dict[str, tuple[str, Callable[[NodeStatus], float]]] = {
    "up": ("Whether it is in service.", lambda n: n.state == "up"),
    "cores": ("Its cores.", lambda n: n.cores),
    "busy_ratio": ("The recent share of its cores that ran tasks.", lambda n: n.busy),
    "speed_ratio": ("The share of their cores' time that tasks get.", lambda n: n.speed),
    "lag_steps": ("From its own simulation to its own analysis.", lambda n: n.lag),
    "memory_bytes": ("Held by blocks.", lambda n: n.memory_bytes),
    "disk_free_bytes": ("Free on its data disk.", lambda n: n.disk_free_bytes),
    "grants_refused_total": ("Stale grants that it refused.", lambda n: n.grants_refused),
}
_OF_RUN: dict[str, tuple[str, Callable[[RunStatus], float]]] = {
    "steps": ("The steps that it is to make.", lambda r: r.record.spec.steps),
    "simulated_steps": ("Steps computed on every node.", lambda r: r.simulated + 1),
    "saved_steps": ("Steps on two machines.", lambda r: r.record.saved + 1),
    "published_steps": ("Steps whose result is visible.", lambda r: r.record.published + 1),
    "lag_steps": ("Saved steps not yet published.", lambda r: r.record.saved - r.record.published),
    "nodes": ("The nodes that work for it.", lambda r: r.nodes),
    "held_core_seconds_total": ("Granted cores times time.", lambda r: r.record.totals.core_s),
    "useful_core_seconds_total": ("Accepted tasks.", lambda r: r.record.totals.useful_core_s),
    "repeated_core_seconds_total": ("Lost work.", lambda r: r.record.totals.repeated_core_s),
    "paused_seconds_total": ("Time at the lag limit.", lambda r: r.record.totals.paused_s),
    "cores_moved_total": ("Cores that changed program.", lambda r: r.record.totals.cores_moved),
    "partitions_moved_total": ("Changes of owner.", lambda r: r.record.totals.partitions_moved),
    "tasks_shipped_total": ("Tasks run on other nodes.", lambda r: r.record.totals.tasks_shipped),
    "recoveries_total": ("Returns to the last saved step.", lambda r: r.record.totals.recoveries),
}


def exposition(status: ClusterStatus | None) -> bytes:
    """Without a leader there are no figures, since old ones would hide the outage."""
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    return generate_latest(registry)


class _StatusCollector(Collector):
    def __init__(self, status: ClusterStatus | None) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status = self._status
        yield _family("leader_up", "Whether a controller leads.", [], [([], status is not None)])
        if status is None:
            return
        yield _family("leader_epoch", "It rises with each failover.", [], [([], status.epoch)])
        phases = Counter(run.record.phase for run in status.runs)
        yield _family("runs", "Runs by phase.", ["phase"], [([p], phases[p]) for p in Phase])
        for name, (text, of_node) in _OF_NODE.items():
            samples = [([n.member.name, n.member.machine], of_node(n)) for n in status.nodes]
            yield _family(f"node_{name}", text, ["node", "machine"], samples)
        runs = [run for run in status.runs if not run.record.phase.stopped]
        for name, (text, of_run) in _OF_RUN.items():
            samples = [([run.record.id, run.record.user], of_run(run)) for run in runs]
            yield _family(f"run_{name}", text, ["run", "user"], samples)
        samples = [
            ([run.record.id, run.record.user, side], cores)
            for run in runs
            for side, cores in zip(_SIDES, run.cores, strict=True)
        ]
        yield _family("run_cores", "Granted cores.", ["run", "user", "program"], samples)


def _family(
    name: str, text: str, labels: list[str], samples: list[tuple[list[str], float]]
) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"lockstep_{name}", text, labels=labels)
    for values, value in samples:
        family.add_metric(values, float(value))
    return family
