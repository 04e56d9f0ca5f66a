"""The speed that a run keeps under faults, as a share of its speed before them.

\b
    python -m benchmarks.gang.faults md --shape 12 2            # a fault every 12 s
    python -m benchmarks.gang.faults script --shape 8 4 --loss  # its ranks must then share cores

The faults come in turn: a node is killed, one falls silent for 5 s, a rank or a worker is killed,
and the leader is killed. With `--loss`, one node falls silent for good.
"""

import itertools
import random
import tempfile
import time
from pathlib import Path

import click
import psutil

import lockstep
from benchmarks import jobs
from benchmarks.lammps import ideal_peer
from benchmarks.md.studies import GRAIN, STUDIES
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests import processes

_EVERY_S, _SILENCE_S = 12.0, 5.0
_STEPS_MAX = 2000
_TASKS = """app = "synthetic"
steps = {steps}
partitions = {partitions}
sim = {{ cost = 0.5, task_s = 0.05 }}
analysis = {{ cost = 0.25, task_s = 0.05 }}
"""


def _write(job: str, folder: Path, cores: int) -> Path:
    if job == "tasks":
        (folder / "run.toml").write_text(_TASKS.format(steps=_STEPS_MAX, partitions=4 * cores))
    elif job == "md":
        STUDIES["tersoff"].write(folder, GRAIN * cores, cores, [], _STEPS_MAX)
    else:
        script = ideal_peer.JOBS[{"script": "even"}.get(job, job)]._replace(analysis=None)
        ideal_peer.write(script, folder, cores, _STEPS_MAX)
    return folder / "run.toml"


def _after_steps(run: lockstep.Run, count: int) -> tuple[float, int]:
    """When so many more are saved, and which is the last."""
    wanted = run.status().record.saved + count
    while (record := run.status().record).saved < wanted:
        if record.phase.stopped:
            raise click.ClickException(record.error)
        time.sleep(0.02)
    return time.monotonic(), record.saved


def _step_s(run: lockstep.Run, steps: int) -> float:
    (began, first), (ended, last) = _after_steps(run, 3), _after_steps(run, steps)
    return (ended - began) / (last - first)


def _strike(kind: str, local: LocalCluster, cluster: lockstep.Cluster, node: str) -> None:
    victim = psutil.Process(local.pids()[cluster.status().leader if kind == "leader" else node])
    if kind == "silence":
        with processes.frozen([victim]):
            time.sleep(_SILENCE_S)
    elif kind == "worker":
        leaves = (each for each in victim.children(recursive=True) if not each.children())
        max(
            leaves, key=lambda each: ("lockstep.worker" in each.cmdline(), each.cpu_times().user)
        ).kill()
    else:
        processes.kill([victim])


@click.command(help=__doc__)
@click.argument("job", type=click.Choice(["md", "tasks", "script", *ideal_peer.JOBS]))
@jobs.shape_option
@click.option("--faults", default=8)
@click.option("--loss", is_flag=True)
def main(job: str, shape: tuple[int, int], faults: int, loss: bool) -> None:
    (nodes, cores), chance = shape, random.Random()
    with (
        tempfile.TemporaryDirectory(prefix="lockstep-faults-") as folder,
        LocalCluster(Path(folder, "cluster"), nodes, cores) as local,
    ):
        cluster = lockstep.Cluster(Leader(local.access))
        while len(cluster.status().nodes) < nodes:
            time.sleep(0.1)
        run = cluster.submit(_write(job, Path(folder), nodes * cores), nodes_min=nodes - 2)
        calm_s = _step_s(run, 4)
        if loss:
            node = run.status().record.plan.layouts[-1].nodes[-1]
            with processes.frozen([psutil.Process(local.pids()[node])]):
                step_s = _step_s(run, 4)
        else:
            began, first = _after_steps(run, 1)
            kinds = itertools.cycle(("node", "silence", "worker", "leader"))
            for number, kind in zip(range(faults), kinds, strict=False):
                time.sleep(max(0, began + (number + 0.5) * _EVERY_S - time.monotonic()))
                _strike(
                    kind, local, cluster, chance.choice(run.status().record.plan.layouts[-1].nodes)
                )
            time.sleep(max(0, began + faults * _EVERY_S - time.monotonic()))
            ended, last = _after_steps(run, 1)
            step_s = (ended - began) / (last - first)
        recoveries = run.cancel().record.totals.recoveries
    click.echo(
        f"{job} keeps {calm_s / step_s:.2f} of its speed: {step_s:.2f} s a step in place of "
        f"{calm_s:.2f}, with {recoveries} recoveries"
    )


if __name__ == "__main__":
    main()
