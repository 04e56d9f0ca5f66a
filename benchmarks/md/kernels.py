"""One core: LAMMPS's own `lj` and `eam` benchmarks, and the same systems in Lockstep.

    python -m benchmarks.md.kernels

Lockstep's time is for whole steps: sorting, ghosts, forces, integration, the graph and packing
the snapshot. LAMMPS's is its loop time, with and without the OPT package.
"""

import dataclasses
import importlib.util
import itertools
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import numpy as np

import lockstep
from lockstep.bundle import loading

ATOMS, TIMESTEPS = 32_000, 100
_COMMON = f'app = "md"\nsteps = 2\ntimesteps_per_step = {TIMESTEPS}\ndt = 0.005\n'
_CASES = {
    "lj": "initial_temperature = 1.44\nlattice = {{cells = 20, density = 0.8442}}",
    "eam": 'initial_temperature = 1600\nlattice = {{cells = 20, constant = 3.615}}\neam = "{}"',
}


def _lammps_s(folder: Path, case: str, suffix: list[str]) -> float:
    command = [Path(sys.executable).with_name("lmp"), "-log", "none", "-in", f"in.{case}", *suffix]
    output = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True).stdout
    return float(re.findall(r"Loop time of (\S+)", output)[0])


def _lockstep_s(folder: Path, case: str, whole: bool) -> float:
    """The second step's time, because the first includes making the lattice."""
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch, "run.toml")
        grid = "grid = [1, 1, 1]\n" if whole else ""
        path.write_text(_COMMON + grid + _CASES[case].format(folder / "Cu_u3.eam"))
        program = loading.load(path)

    def analyse(step: lockstep.AnalysisStep) -> None:
        step.publish("sums", step.reduce(np.add, step.snapshot("sums")))

    results = lockstep.run_inline(dataclasses.replace(program, analyse=analyse))
    first, second = (time.perf_counter() for _ in results)
    return second - first


@click.command()
@click.option("--repeats", default=5, show_default=True)
@click.option("--divided", is_flag=True, help="The default 8 partitions, not one as in LAMMPS.")
def main(repeats: int, divided: bool) -> None:
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    folder = Path(importlib.util.find_spec("lammps").origin).parent / "share/lammps/bench"
    contenders = {
        "Lockstep": lambda case: _lockstep_s(folder, case, not divided),
        "LAMMPS": lambda case: _lammps_s(folder, case, []),
        "LAMMPS OPT": lambda case: _lammps_s(folder, case, ["-sf", "opt"]),
    }
    for case in _CASES:
        times = {name: [] for name in contenders}
        for _, name in itertools.product(range(repeats), contenders):
            times[name].append(contenders[name](case) / ATOMS / TIMESTEPS * 1e9)
        for name, ns in times.items():
            median, worst = statistics.median(ns), max(ns)
            click.echo(f"{case} {name}: {median:.0f} ns per atom and timestep, worst {worst:.0f}")


if __name__ == "__main__":
    main()
