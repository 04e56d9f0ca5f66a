"""What the silent death of a node costs `md`, beyond the step that is lost.

\b
    python -m benchmarks.gang.death --shape 4 8
    python -m benchmarks.gang.death --shape 64 1 --virtual-cores
"""

import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click
import psutil

import lockstep
from benchmarks import jobs
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from lockstep.protocol.record import Phase, RunRecord
from tests.processes import frozen

_RUN_FILE = """app = "md"
steps = 1000
timesteps_per_step = {timesteps}
initial_temperature = 1.44
lattice = {{ cells = {cells}, density = 0.8442 }}
analysis = {{ width = 64, height = 64, samples = 1 }}
"""
_STEPS_TIMED = 3


def _when(run: lockstep.Run, holds: Callable[[RunRecord], bool]) -> tuple[float, RunRecord]:
    while not holds(record := run.status().record):
        time.sleep(0.02)
    return time.monotonic(), record


def _time_a_death(local: LocalCluster, run: lockstep.Run) -> str:
    _, before = _when(run, lambda record: record.saved >= 2)
    victim = before.plan.layouts[-1].nodes[-1]
    with frozen([psutil.Process(local.pids()[victim])]):
        died_at = time.monotonic()
        noticed_at, _ = _when(run, lambda record: record.generation > before.generation)
        running_at, after = _when(run, lambda record: record.phase is Phase.RUNNING)
        first_at, _ = _when(run, lambda record: record.saved > after.reach)
        last_at, _ = _when(run, lambda record: record.saved > after.reach + _STEPS_TIMED)
    step_s = (last_at - first_at) / _STEPS_TIMED
    return (
        f"a death costs {first_at - died_at - step_s:.2f} s: {noticed_at - died_at:.2f} to notice, "
        f"{running_at - noticed_at:.2f} to recover, and {first_at - running_at - step_s:.2f} more "
        f"for the first step than for the next, of {step_s:.2f}"
    )


@click.command(help=__doc__)
@jobs.shape_option
@click.option("--virtual-cores", "virtual", is_flag=True)
@click.option("--atoms", default=1200, help="For each core.")
@click.option("--timesteps", default=2000, help="Of a step.")
def main(shape: tuple[int, int], virtual: bool, atoms: int, timesteps: int) -> None:
    nodes, cores = shape
    with (
        tempfile.TemporaryDirectory(prefix="lockstep-death-") as folder,
        LocalCluster(Path(folder, "cluster"), nodes, cores, virtual) as local,
    ):
        cluster, cells = (
            lockstep.Cluster(Leader(local.access)),
            (atoms * nodes * cores / 4) ** (1 / 3),
        )
        while len(cluster.status().nodes) < nodes:
            time.sleep(0.1)
        (path := Path(folder, "run.toml")).write_text(
            _RUN_FILE.format(timesteps=timesteps, cells=round(cells))
        )
        click.echo(_time_a_death(local, cluster.submit(path, nodes_min=nodes - 1)))


if __name__ == "__main__":
    main()
