"""The whole coupled job: Lockstep beside LAMMPS under MPI with the same analysis inline.

    python -m benchmarks.md.coupled melt lockstep lammps --repeats 3
    python -m benchmarks.md.coupled vapour lockstep lammps lammps-rcb --steps 16 --repeats 3
    python -m benchmarks.md.coupled large lockstep --steps 4 --timesteps 5

The LAMMPS contenders need `mpi4py`. `step_s` is the mean time between results, which leaves out
the start; `wall_s` includes loading the program for Lockstep, but not for LAMMPS.
"""

import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import click
import psutil

from benchmarks.md.cases import BALANCERS, CASES

_BIN = Path(sys.executable).parent
_CHECKED = ("potential_energy", "temperature", "mean_coordination")
_AGREEMENT = 0.02


def _command(contender: str, folder: Path, setup: str, nodes: int, cores: int) -> list[object]:
    run_file, out = folder / "run.toml", folder / "out"
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[: nodes * cores]))
    if contender == "lockstep":
        cluster = ["--nodes", nodes, "--cores", cores, "--out", out]
        return ["taskset", "-c", cpus, _BIN / "lockstep", "run", run_file, *cluster]
    (folder / "setup.lmp").write_text(setup + BALANCERS[contender])
    ranks = [_BIN / "mpiexec", "-n", nodes * cores, "-bind-to", f"user:{cpus}"]
    # Under this launcher, an error on one rank ends the others too.
    script = ["-m", "mpi4py", "-m", "benchmarks.md.on_lammps", run_file, folder / "setup.lmp", out]
    return ["env", "OMP_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1", *ranks, sys.executable, *script]


def _measure(command: list[object], folder: Path) -> dict[str, float]:
    """The run's summary and last result, and how far the machine's free memory fell."""
    shutil.rmtree(folder / "out", ignore_errors=True)
    free = least = psutil.virtual_memory().available
    with (folder / "log.txt").open("w") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
    results, first_at, last_at, size = folder / "out/results.jsonl", 0.0, 0.0, 0
    while process.poll() is None:
        if results.exists() and results.stat().st_size > size:
            size, last_at = results.stat().st_size, time.monotonic()
            first_at = first_at or last_at
        least = min(least, psutil.virtual_memory().available)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(0.02)
    if process.returncode:
        raise click.ClickException((folder / "log.txt").read_text()[-1500:])
    last = json.loads(results.read_text().splitlines()[-1])
    summary = json.loads((folder / "out/summary.json").read_text())
    step_s = (last_at - first_at) / max(last["step"], 1)
    return last | summary | {"step_s": step_s, "memory_gb": (free - least) / 1e9}


@click.command()
@click.argument("case", type=click.Choice(list(CASES)))
@click.argument("contenders", nargs=-1, required=True, type=click.Choice(["lockstep", *BALANCERS]))
@click.option("--steps", default=10, show_default=True)
@click.option("--timesteps", default=50, show_default=True, help="In each step.")
@click.option("--seed", default=1, show_default=True)
@click.option("--repeats", default=1, show_default=True)
@click.option(
    "--cluster", type=(int, int), default=(4, 6), show_default=True, help="Nodes, and cores a node."
)
@click.option("--set", "extra", default="", help="Another line for the run file.")
@click.option("--keep", type=click.Path(path_type=Path), help="Work in this folder, and leave it.")
def main(case, contenders, steps, timesteps, seed, repeats, cluster, extra, keep) -> None:
    with tempfile.TemporaryDirectory(prefix="lockstep-md-") as scratch:
        folder, walls, first = (keep or Path(scratch)).resolve(), defaultdict(list), None
        folder.mkdir(exist_ok=True)
        run_file, setup = CASES[case](folder, seed)
        (folder / "run.toml").write_text(
            f"steps = {steps}\ntimesteps_per_step = {timesteps}\n{extra}\n{run_file}"
        )
        for contender in contenders * repeats:
            figures = _measure(_command(contender, folder, setup, *cluster), folder)
            first = first or figures
            if any(abs(figures[key] / first[key] - 1) > _AGREEMENT for key in _CHECKED):
                raise click.ClickException(f"{contender} simulated something else: {figures}")
            shown = (
                "wall_s",
                "step_s",
                "simulating_s",
                "efficiency",
                "memory_gb",
                "atoms",
                *_CHECKED,
            )
            line = ", ".join(f"{key} {figures[key]:.4g}" for key in shown if key in figures)
            click.echo(f"{contender}: {line}")
            walls[contender].append(figures["wall_s"])
    for contender, times in walls.items():
        click.echo(f"{case} {contender}: {statistics.median(times):.2f} s, worst {max(times):.2f}")


if __name__ == "__main__":
    main()
