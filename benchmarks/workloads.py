"""The benchmark workloads. A seed picks the noise, the places of hot spots, and the shape."""

import functools
import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

STEP_S = 0.55
"""The mean step on a cluster that wastes nothing: 60 steps last 33 s."""

SNAPSHOT_BYTES = 26_000_000
TLS_CORE_S_PER_BYTE = 3.5 / 1.5e9  # Both ends together, measured over loopback.
SLOW_TIMES = 4
SHAPES = [(24, 1.0), (32, 0.75), (48, 1.25), (16, 1.0)]
"""By seed: partitions, and the analysis's base cost as a multiple of the simulation's."""

_PER_NODE = ("mb", "descriptors", "packets_per_s", "millicores")

Table = dict[str, Any]


@dataclass(frozen=True)
class Slowdown:
    """Strangers share one node's cores from one published step to another."""

    node: int
    times: int
    first_step: int
    last_step: int


@dataclass(frozen=True)
class Workload:
    table: Table  # A synthetic run file with schedules.
    goal: float | None  # Efficiency.
    nodes: int = 4
    cores: int = 6
    step_s: float | None = STEP_S  # Costs are scaled to this mean step.
    bytes_per_sim_core_s: float | None = None  # Makes each piece's size follow its cost.
    slowdown: Slowdown | None = None
    virtual: bool = False
    slow_nodes: tuple[int, ...] = ()  # Virtual nodes that are slow throughout.
    in_memory: bool = False
    extras: tuple[str, ...] = ()  # Further columns of the report.

    @property
    def full_cores(self) -> float:
        """A slow node's cores count as their fraction."""
        return (self.nodes - len(self.slow_nodes) * (1 - 1 / SLOW_TIMES)) * self.cores

    def on(self, nodes: int, cores: int) -> "Workload":
        """The same workload on another cluster, where its goal does not apply."""
        slow = self.slowdown and replace(self.slowdown, node=self.slowdown.node % nodes)
        slow_nodes = tuple({node % nodes for node in self.slow_nodes})
        return replace(
            self, nodes=nodes, cores=cores, slowdown=slow, slow_nodes=slow_nodes, goal=None
        )


@dataclass(frozen=True)
class Size:
    seed: int
    quick: bool

    @property
    def steps(self) -> int:
        return 20 if self.quick else 60

    def pick(self, count: int) -> int:
        return random.Random(self.seed).randrange(count)


def _table(size: Size, sim: list[Table], analysis: list[Table], task_s: float = 0.02) -> Table:
    partitions, ratio = SHAPES[size.seed % len(SHAPES)]
    noise = {"kind": "noise", "sigma": 0.05}
    return {
        "steps": size.steps,
        "partitions": partitions,
        "seed": size.seed,
        "sim": {"cost": 1.0, "task_s": task_s, "serial": 0.002, "schedule": [*sim, noise]},
        "analysis": {
            "cost": ratio,
            "task_s": task_s,
            "serial": 0.005,
            "schedule": [*analysis, noise],
        },
        "piece": {"bytes": SNAPSHOT_BYTES // partitions},
    }


def _drift(kind: str, steps: int) -> list[list[Table]]:
    """Four phases: jumps between their quarters, or ramps between their middles."""
    at = [(steps * (2 * phase + (kind == "ramp"))) // 8 for phase in range(4)]
    return [[{"kind": kind, "at": at, "factors": each}] for each in ([1, 5, 5, 1], [1, 1, 3, 3])]


def _spot(size: Size) -> list[list[Table]]:
    """An eighth of the partitions are hot, and the spot goes half way round in 60 steps."""
    spot = {"kind": "spot", "start": size.pick(64) / 64, "speed": 0.5 / 60}
    return [[spot | {"times": times}] for times in (5, 3)]


def even(size: Size) -> Workload:
    return Workload(_table(size, [], []), 0.95)


def drift(size: Size, kind: str = "steps", task_s: float = 0.02, markers: int = 0) -> Workload:
    table = _table(size, *_drift(kind, size.steps), task_s) | {"markers": markers}
    return Workload(table, 0.95 if task_s >= 0.02 else None)


def flip(size: Size, every: int) -> Workload:
    sim, analysis = ([{"kind": "periodic", "every": every, "factors": f}] for f in ([1, 5], [3, 1]))
    return Workload(_table(size, sim, analysis), 0.95)


def spot(size: Size) -> Workload:
    return Workload(_table(size, *_spot(size)), 0.90, nodes=8, cores=3)


def heavy_spot(size: Size) -> Workload:
    """Sending a simulation task's slice costs 65% of running the task, in each of 3 rounds."""
    density = 0.65 / TLS_CORE_S_PER_BYTE / 3
    return replace(spot(size), goal=0.88, bytes_per_sim_core_s=density, in_memory=True)


def zipf(size: Size) -> Workload:
    skew = [{"kind": "zipf", "exponent": 1.15}]  # The first has over a quarter of the cost.
    table = _table(size, skew, skew)
    table["piece"]["schedule"] = skew
    return Workload(table, 0.90)


def sharp(size: Size) -> Workload:
    """Three spots of one partition in 32 cost ten times as much. They move, meet and part."""
    draw = random.Random(size.seed)
    spots = [
        {"kind": "spot", "times": 10, "share": 1 / 32, "start": draw.random(), "speed": speed}
        for speed in (0.02, -0.01, 0.005)
    ]
    return Workload(_table(size, spots, spots[:1]), 0.92)


def slow(size: Size) -> Workload:
    slowdown = Slowdown(size.pick(4), SLOW_TIMES, size.steps // 6, size.steps - size.steps // 6)
    return replace(even(size), goal=0.90, slowdown=slowdown)


def many_nodes(size: Size, side: int, load: str) -> Workload:
    """Steps of 3 to 13 s on virtual cores. Each node has 8 cells of a grid with this side."""
    nodes, steps = side**3 // 8, 4 if size.quick else 16
    schedules = {"drift": _drift("steps", steps), "spot": _spot(size)}.get(load, [[], []])
    slow_nodes = random.Random(size.seed).sample(range(nodes), max(nodes // 64, 1))
    table = _table(size, *schedules, task_s=0.5)
    table |= {"steps": steps, "partitions": side**3, "grid": [side] * 3, "mode": "sleep"}
    table |= {"halo_bytes": 1024, "gather_halos": True, "piece": {"bytes": 65_536}}
    table["sim"]["cost"], table["analysis"]["cost"] = 8.0, 4.0
    return Workload(
        table,
        0.93 if load == "drift" else 0.85,
        nodes,
        cores=32,
        step_s=None,
        virtual=True,
        slow_nodes=tuple(slow_nodes) if load == "slow" else (),
        in_memory=True,
        extras=("ready_s", "leader_cores", *(f"node_{each}" for each in _PER_NODE)),
    )


def snapshots(size: Size, nodes: int, cores: int, nbytes: float) -> Workload:
    table = _table(size, [], [], task_s=0.05) | {"steps": 4 if size.quick else 12}
    table["piece"]["bytes"] = int(nbytes / table["partitions"])
    extras = ("saving_core_s_per_gb", "overhead_core_s_per_gb")
    return Workload(table, 0.88, nodes, cores, step_s=3.0, in_memory=True, extras=extras)


def disk_bound(size: Size) -> Workload:
    """Steps so short that they ask the disk for 15 GB/s."""
    workload = snapshots(size, 4, 6, 1.5e9)
    workload.table["steps"] = size.steps
    extras = (*workload.extras, "disk_share", "disk_gb_per_s")
    return replace(workload, goal=None, step_s=0.2, in_memory=False, extras=extras)


def one_block(size: Size) -> Workload:
    """One partition's piece is a single block above 2 GiB."""
    workload = snapshots(size, 2, 16, 0)
    first = {"kind": "spot", "share": 1e-6, "times": 2200}
    workload.table["piece"] = {"bytes": 1_000_000, "schedule": [first]}
    return replace(workload, goal=None)


def small_tasks(
    size: Size, task_s: float, grid: bool, nodes: int, cores: int, goal: float | None = None
) -> Workload:
    """Four partitions a core, one task a round in each, and a fifth of the work in analysis."""
    partitions = 4 * nodes * cores
    tasks = max(round(STEP_S / 4 / task_s), 2)
    rounds = min(round(0.8 * tasks), tasks - 1)
    table = _table(size, [], [], task_s) | {"partitions": partitions, "rounds": rounds}
    table |= {"halo_bytes": 4096, "piece": {"bytes": 65_536}}
    table["sim"] |= {"cost": rounds * task_s, "serial": 0.0}
    table["analysis"] |= {"cost": (tasks - rounds) * task_s, "serial": 0.0}
    if grid:
        table |= {"grid": [partitions // 16, 4, 4], "halo_bytes": 1024}
    return Workload(table, goal, nodes, cores, step_s=None)


def long_run(size: Size) -> Workload:
    table = {"steps": 2000 if size.quick else 100_000, "partitions": 4, "seed": size.seed}
    table |= {"rounds": 1, "halo_bytes": 64, "tile_bytes": 64, "result_bytes": 0}
    extras = ("steps_per_s", "memory_mb", "descriptors", "disk_mb")
    return Workload(table | {"piece": {"bytes": 1024}}, None, cores=2, step_s=None, extras=extras)


_with = functools.partial
WORKLOADS: dict[str, Callable[[Size], Workload]] = {
    "even": even,
    "drift": drift,
    "drift-ramps": _with(drift, kind="ramp"),
    "drift-markers": _with(drift, markers=2),
    "drift-2ms": _with(drift, task_s=0.002),
    **{f"flip-{every}": _with(flip, every=every) for every in (1, 2, 5, 10)},
    "spot": spot,
    "spot-heavy": heavy_spot,
    "zipf": zipf,
    "sharp": sharp,
    "slow": slow,
    **{
        f"nodes-{side**3 // 8}-{load}": _with(many_nodes, side=side, load=load)
        for side in (4, 8, 10, 16, 20)
        for load in ("even", "drift", "spot", "slow")
    },
    "snapshot-cluster": _with(snapshots, nodes=4, cores=6, nbytes=1.5e9),
    "snapshot-node": _with(snapshots, nodes=2, cores=16, nbytes=3e9),
    "snapshot-disk": disk_bound,
    "snapshot-block": one_block,
    **{
        f"small-{'grid' if grid else 'ring'}-{ms}ms-{nodes}x{cores}": _with(
            small_tasks, task_s=ms / 1000, grid=grid, nodes=nodes, cores=cores, goal=goal
        )
        for nodes, cores in ((4, 6), (2, 16))
        for grid, ms, goal in ((False, 1, 0.85), (True, 5, 0.90), (True, 1, 0.75))
    },
    "long": long_run,
}
