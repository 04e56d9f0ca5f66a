"""Whole runs under ACE, MTP and NEP, against the fastest other code that installs.

    python -m benchmarks.md.learned cu ybco fe16 alloy --files potentials --peers build/learned

Build those first: benchmarks/md/install-learned-peers.sh build/learned. Each core runs a peer on a
periodic crystal of its own, so the peer sends no messages, waits for nobody and saves nothing.
"""

import math
import re
import shutil
import statistics
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import ase.io
import click
import numpy as np
from ase import Atoms
from ase.build import bulk

from benchmarks import jobs
from benchmarks.jobs import Site
from benchmarks.md.studies import GRAIN, POTENTIALS, STEP_S, write_toml

_PEER_S = 2.0
_NEP = """
import sys, time, ase.io
from nep_adapters import NEPCalculator
atoms = ase.io.read("one.data", format="lammps-data")
calculator = NEPCalculator(sys.argv[1], backend="cpu")
atoms.rattle(0.07)
for calls in (2, int(sys.argv[2])):
    began = time.perf_counter()
    for _ in range(calls):
        calculator.predict_structures([atoms])
    print("Loop time of", time.perf_counter() - began)
"""


def _ybco() -> Atoms:
    sites = [("Y", 0.5, 0.5, 0.5), ("Cu", 0, 0, 0), ("O", 0, 0.5, 0)]
    twice = [("Ba", 0.5, 0.5, 0.184), ("Cu", 0, 0, 0.355), ("O", 0.5, 0, 0.378)]
    twice += [("O", 0, 0.5, 0.379), ("O", 0, 0, 0.159)]
    sites += twice + [(name, x, y, 1 - z) for name, x, y, z in twice]
    names, places = [each[0] for each in sites], [each[1:] for each in sites]
    return Atoms(names, scaled_positions=places, cell=[3.85, 3.93, 11.8], pbc=True)


def _titanium() -> Atoms:
    """With oxygen in an eighth of its octahedral holes."""
    host = bulk("Ti", a=2.95, c=4.69, orthorhombic=True) * (2, 1, 1)
    return host + Atoms("O", [[0, 1.703, 1.1725]])


def _cubic(name: str, a: float) -> Callable[[], Atoms]:
    return lambda: bulk(name, a=a, cubic=True)


class Case(NamedTuple):
    file: str
    cell: Callable[[], Atoms]
    ours_us: float
    peer_us: float
    """For an atom and a timestep, roughly. They size the runs."""
    mixed: tuple[str, ...] = ()
    """The elements of a random alloy."""

    def write(self, path: Path, count: int) -> tuple[int, str, str]:
        """Gives the number of atoms, and the `pair_style` and `pair_coeff`."""
        cell = self.cell()
        side = (count / len(cell) * cell.get_volume()) ** (1 / 3)
        atoms = cell * np.rint(side / cell.cell.lengths()).astype(int)
        if self.mixed:
            atoms.symbols = np.random.default_rng(0).choice(self.mixed, len(atoms))
        names = sorted({*atoms.symbols})
        ase.io.write(path, atoms, "lammps-data", specorder=names, masses=True)
        if self.file.endswith(".mtp"):
            return len(atoms), f"mlip load_from={self.file}", "* *"
        style = "nep" if self.file.endswith(".nep") else "pace"
        return len(atoms), style, " ".join(["* *", self.file, *names])


CASES = {
    "cu": Case("Cu-PBE-core-rep.ace", _cubic("Cu", a=3.66), 20, 400),
    "tio": Case("TiO.yace", _titanium, 5, 100),
    "ybco": Case("YBCO.yace", _ybco, 4, 100),
    "fe16": Case("Fe16.mtp", _cubic("Fe", a=2.86), 5, 400),
    "fe22": Case("Fe.mtp", _cubic("Fe", a=2.86), 30, 2000),
    "carbon": Case("C.nep", _cubic("C", a=3.58), 3, 35),
    "al": Case("UNEP.nep", _cubic("Al", a=4.08), 2.5, 30),
    "alloy": Case("UNEP.nep", _cubic("W", a=3.2), 3, 30, ("Mo", "Ta", "V", "W")),
}


def time_peer(case: Case, site: Site, folder: Path, peers: Path) -> float:
    """Core-microseconds for an atom and a timestep, as the mean of the cores."""
    atoms, style, coefficients = case.write(folder / "one.data", GRAIN)
    timesteps = math.ceil(_PEER_S * 1e6 / case.peer_us / atoms)
    lines = ["units metal", "read_data one.data", f"pair_style {style}"]
    lines += [f"pair_coeff {coefficients}", "neighbor 0.5 bin", "velocity all create 900 1"]
    (folder / "in.peer").write_text("\n".join([*lines, "fix 1 all nve", f"run {timesteps}"]))
    command = [peers / "bin/lmp", "-log", "none", "-nocite", "-in", "in.peer"]
    if style == "nep":
        command = [peers / "bin/python", "-c", _NEP, case.file, timesteps]

    def seconds(cpu: str) -> float:
        log = jobs.call(["taskset", "-c", cpu, *command], folder)
        return float(re.findall(r"Loop time of (\S+)", log)[-1])

    with ThreadPoolExecutor(site.cores) as pool:
        return statistics.mean(pool.map(seconds, site.cpus.split(","))) * 1e6 / timesteps / atoms


@click.command(epilog=f"The cases are {', '.join(CASES)}.")
@click.argument("names", nargs=-1, required=True)
@jobs.shape_option
@click.option("--files", type=click.Path(exists=True, path_type=Path), default=POTENTIALS)
@click.option("--peers", type=click.Path(exists=True, path_type=Path))
@click.option("--steps", default=4, type=click.IntRange(2))
@click.option("--step-s", default=STEP_S, help="About the time of a step.")
def main(names, shape, files, peers, steps, step_s) -> None:
    site = Site(*shape)
    for name in names:
        case = CASES[name]
        with tempfile.TemporaryDirectory(prefix="lockstep-learned-") as scratch:
            folder = Path(scratch)
            shutil.copy(
                next(filter(Path.exists, (files / case.file, POTENTIALS / case.file))), folder
            )
            atoms, style, coefficients = case.write(folder / "all.data", GRAIN * site.cores)
            timesteps = math.ceil(step_s * 1e6 / case.ours_us / GRAIN)
            keys = {"app": "md", "input": "all.data", "steps": steps, "initial_temperature": 900}
            keys |= {"pair_style": style, "pair_coeff": coefficients}
            keys |= {"timesteps_per_step": timesteps, "analysis": {"width": 640, "height": 360}}
            ours = site.run(write_toml(folder / "run.toml", keys), folder / "out")
            unit = 1e6 * site.cores / atoms / timesteps
            steady, whole = ours.step_s() * unit, ours.summary["wall_s"] / steps * unit
            line = f"{name}: {steady:.2f} us, {whole:.2f} in all, first step {ours.start_s:.0f} s"
            if peers:
                theirs = time_peer(case, site, folder, peers.resolve())
                line += f"; peer {theirs:.1f}, {theirs / steady:.1f} times"
        click.echo(f"{line}; {jobs.largest(ours.shares(), 0.1)}")


if __name__ == "__main__":
    main()
