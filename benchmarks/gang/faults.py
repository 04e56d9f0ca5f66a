"""The speed that a run keeps under faults, as a share of its speed before them.

\b
    python -m benchmarks.gang.faults md --shape 12 2            # a fault every 12 s
    python -m benchmarks.gang.faults script --shape 8 4 --loss  # its ranks must then share cores
    python -m benchmarks.gang.faults sleepers --shape 12 2      # a lasting gang that needs no CPUs

The faults come in turn: a node is killed, one falls silent for 5 s, a rank or a worker is killed,
and the leader is killed. With `--loss`, one node falls silent for good. Without, it also says where
the time went.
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
from benchmarks.gang.setbacks import Timeline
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
_SLEEPERS = """import os, time
import lockstep

def main(rank):
    for step in rank.steps():
        until = time.monotonic() + {step_s} * {cores} / rank.count
        while time.monotonic() < until:
            time.sleep(0.02)
            os.sched_yield()
        for partition in rank.pieces:
            step.save("x", step.number, partition=partition)

def analyse(step):
    step.publish("x", step.gather(step.snapshot("x")))

gang = lockstep.Gang(main, mpi=False, ranks_max={cores}, lasting=True, keeps_files=False)
program = lockstep.Program(simulate=gang, analyse=analyse, partitions={cores}, steps={steps})
"""


def _write(job: str, folder: Path, cores: int, step_s: float) -> Path:
    if job == "sleepers":
        text = _SLEEPERS.format(step_s=step_s, cores=cores, steps=_STEPS_MAX)
        (folder / "sleepers.py").write_text(text)
        return folder / "sleepers.py"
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


def _step_s_under_faults(
    local: LocalCluster, cluster: lockstep.Cluster, run: lockstep.Run, faults: int, calm_s: float
) -> float:
    began, first = _after_steps(run, 1)
    kinds = itertools.cycle(("node", "silence", "worker", "leader"))
    with Timeline(lockstep.Cluster(Leader(local.access)).run(run.id)) as timeline:
        for number, kind in zip(range(faults), kinds, strict=False):
            time.sleep(max(0, began + (number + 0.5) * _EVERY_S - time.monotonic()))
            node = random.choice(run.status().record.plan.layouts[-1].nodes)
            timeline.note_fault(kind)
            _strike(kind, local, cluster, node)
        time.sleep(max(0, began + faults * _EVERY_S - time.monotonic()))
        ended, last = _after_steps(run, 1)
    for cause, lost_s in timeline.losses_s(calm_s).items():
        click.echo(f"{lost_s / (ended - began):6.3f}  {cause}")
    return (ended - began) / (last - first)


@click.command(help=__doc__)
@click.argument("job", type=click.Choice(["md", "tasks", "sleepers", "script", *ideal_peer.JOBS]))
@jobs.shape_option
@click.option("--faults", default=8)
@click.option("--loss", is_flag=True)
@click.option("--step", "sleep_s", default=4.9, help="The sleepers' seconds for a step.")
def main(job: str, shape: tuple[int, int], faults: int, loss: bool, sleep_s: float) -> None:
    nodes, cores = shape
    with (
        tempfile.TemporaryDirectory(prefix="lockstep-faults-") as folder,
        LocalCluster(Path(folder, "cluster"), nodes, cores, job == "sleepers") as local,
    ):
        cluster = lockstep.Cluster(Leader(local.access))
        while len(cluster.status().nodes) < nodes:
            time.sleep(0.1)
        run = cluster.submit(_write(job, Path(folder), nodes * cores, sleep_s), nodes_min=nodes - 2)
        calm_s = _step_s(run, 4)
        if loss:
            node = run.status().record.plan.layouts[-1].nodes[-1]
            with processes.frozen([psutil.Process(local.pids()[node])]):
                step_s = _step_s(run, 4)
        else:
            step_s = _step_s_under_faults(local, cluster, run, faults, calm_s)
        recoveries = run.cancel().record.totals.recoveries
    click.echo(
        f"{job} keeps {calm_s / step_s:.2f} of its speed: {step_s:.2f} s a step in place of "
        f"{calm_s:.2f}, with {recoveries} recoveries"
    )


if __name__ == "__main__":
    main()
