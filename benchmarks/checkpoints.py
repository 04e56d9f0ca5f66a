"""What a checkpoint costs a run that is not paused for it.

    python -m benchmarks.checkpoints --gb 1.5 --cores 8

One run on two nodes fills its cores. Windows of steps take turns with and without a checkpoint,
whose writer shares those cores, as a batch job's does.
"""

import itertools
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import click

from lockstep.client import checkpoint
from lockstep.client.leader import Leader
from lockstep.client.remote import Cluster
from lockstep.cluster.local.local import LocalCluster
from lockstep.cluster.slurm.job_monitor import period_s
from lockstep.cluster.slurm.origins import KEPT
from lockstep.linux.cpus import usable_cpus


@click.command(help=__doc__)
@click.option("--gb", default=1.5, help="A snapshot's size.")
@click.option("--cores", default=8, help="For each node.")
@click.option("--step-s", default=3.0)
@click.option("--window", default=5, help="Its steps, which must outlast a checkpoint.")
@click.option("--pairs", default=5, help="Of windows.")
@click.option("--data", type=Path, help="The folder for nodes' disks and checkpoints.")
def main(gb: float, cores: int, step_s: float, window: int, pairs: int, data: Path | None) -> None:
    os.sched_setaffinity(0, list(usable_cpus())[: 2 * cores])
    partitions = 8 * cores
    with tempfile.TemporaryDirectory(dir=data) as scratch, ThreadPoolExecutor(2) as pool:
        folder = Path(scratch)
        (folder / "job.toml").write_text(
            f'app = "synthetic"\nsteps = 100000\npartitions = {partitions}\n'
            f"[piece]\nbytes = {round(gb * 1e9 / partitions)}\n"
            f"[sim]\ncost = {step_s / 4 * 0.6}\ntask_s = 0.05\n"
            f"[analysis]\ncost = {step_s / 4 * 0.4}\ntask_s = 0.05\n"
        )
        with LocalCluster(folder / "cluster", 2, cores) as local, ExitStack() as ending:
            run = Cluster(Leader(local.access)).submit(folder / "job.toml")
            follower = pool.submit(run.fetch, folder / "out", follow=True)
            ending.callback(follower.result)
            ending.callback(run.cancel)
            arrivals = (time.monotonic() for _ in run)

            def write() -> tuple[float, float]:
                began, cpu_s = time.monotonic(), time.process_time()
                run.checkpoint(folder / "saved", folder / "out", pause=False)
                checkpoint.keep_newest(folder / "saved", KEPT)
                return time.monotonic() - began, time.process_time() - cpu_s

            def window_end() -> float:
                return max(itertools.islice(arrivals, window))

            window_end()
            began, delays, durations = window_end(), [], []
            for _ in range(pairs):
                middle, writing = window_end(), pool.submit(write)
                end = window_end()
                if not writing.done():
                    raise click.ClickException("a checkpoint outlasted its window: raise --window")
                took_s, cpu_s = writing.result()
                delays.append((end - middle) - (middle - began))
                durations.append(took_s)
                click.echo(
                    f"without {middle - began:.2f} s, with {end - middle:.2f} s; "
                    f"it took {took_s:.2f} s, and {cpu_s:.2f} core-s in the writer"
                )
                began = end
    every_s = period_s(statistics.mean(durations))
    click.echo(
        f"A checkpoint delays the run by {statistics.mean(delays):.2f} s (worst {max(delays):.2f})."
        f" Every {every_s:.0f} s, that costs {100 * statistics.mean(delays) / every_s:.3f}%."
    )


if __name__ == "__main__":
    main()
