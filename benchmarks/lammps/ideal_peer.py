"""Scripts as a gang, against the ideal peer: the same LAMMPS under mpiexec, plus our analysis.

    python -m benchmarks.lammps.ideal_peer                      # All four, on 4 x 8 cores.
    python -m benchmarks.lammps.ideal_peer charges --shape 2 2 --repeats 1

Lockstep saves two copies of each step, renders it and measures it. LAMMPS only simulates.
"""

import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

from benchmarks.lammps import on_ranks
from lockstep.apps.lammps import library
from lockstep.output.meter import read_timings

_AGREEMENT = (1e-6, 0.05)
"""Of the temperature after the first and the last step. Plain MPI adds up in another order."""
_START_STEPS = 4  # With the replay by which a run proves itself.


class Job(NamedTuple):
    atoms_per_cell: float
    grain: int  # Atoms a core.
    timesteps_per_step: int
    script: str  # With `{n}` cells along each axis.


JOBS = {
    "charges": Job(
        8,
        1200,
        100,
        """units metal; atom_style charge; lattice fcc 4.212; region box block 0 {n} 0 {n} 0 {n}
        create_box 2 box; create_atoms 1 box; lattice fcc 4.212 origin 0.5 0 0; create_atoms 2 box
        mass 1 24.305; mass 2 15.999; set type 1 charge 2; set type 2 charge -2
        pair_style buck/coul/long 8; pair_coeff 1 1 0 1 0; pair_coeff 1 2 821.6 0.3242 0
        pair_coeff 2 2 22764 0.149 27.88; kspace_style pppm 1e-4
        velocity all create 2000 1 loop geom; fix 1 all nvt temp 1500 1500 0.1""",
    ),
    "shear": Job(
        3,
        1200,
        100,
        """units real; atom_style full; lattice sc 3.107; region box prism 0 {n} 0 {n} 0 {n} 0 0 0
        create_box 2 box bond/types 1 angle/types 1 extra/bond/per/atom 2 &
            extra/angle/per/atom 1 extra/special/per/atom 2
        mass 1 15.9994; mass 2 1.008; molecule water water.mol; create_atoms 0 box mol water 4242
        pair_style lj/cut/coul/long 9.8; pair_coeff 1 1 0.15535 3.166; pair_coeff * 2 0 0
        bond_style harmonic; bond_coeff 1 1000 1; angle_style harmonic; angle_coeff 1 100 109.47
        kspace_style pppm 1e-4; velocity all create 300 1 loop geom
        fix 1 all shake 1e-4 20 0 b 1 a 1; fix 2 all nvt/sllod temp 300 300 50
        fix 3 all deform 1 xy erate 1e-4 remap v""",
    ),
    "indenter": Job(
        4,
        1200,
        500,
        """units metal; boundary p p m; lattice fcc 3.615; region box block 0 {n} 0 {n} 0 {n}
        create_box 1 box; create_atoms 1 box; pair_style eam; pair_coeff 1 1 Cu_u3.eam
        region base block INF INF INF INF INF 1; group base region base
        group free subtract all base; velocity free create 600 1 loop geom; timestep 0.002
        fix 1 free nvt temp 300 300 0.1; variable z equal 3.615*1.3*{n}-0.0005*step
        fix 2 all indent 10 sphere $(1.8*{n}) $(1.8*{n}) v_z $(3.615*0.3*{n}) units box""",
    ),
    "reaxff": Job(
        58,
        1200,
        10,
        """units real; atom_style charge; read_data data.reax; replicate {n} {n} {n}
        velocity all create 1500 9999; pair_style reaxff NULL; pair_coeff * * ffield.reax C H O N
        timestep 0.1; fix 1 all nve; fix 2 all qeq/reaxff 1 0.0 10.0 1.0e-6 reaxff""",
    ),
}


def write(job: Job, folder: Path, cores: int, steps: int) -> None:
    cells, each = round((job.grain * cores / job.atoms_per_cell) ** (1 / 3)), job.timesteps_per_step
    end = f"thermo_style custom step temp press etotal; thermo {each}; run {each * steps}"
    (folder / "in.job").write_text(f"{job.script.format(n=cells)}; {end}\n".replace("; ", "\n"))
    keys = f'app = "lammps"\ninput = "in.job"\ntimesteps_per_step = {each}\nranks = {cores}\n'
    (folder / "run.toml").write_text(keys)
    water = Path(__file__).parents[2] / "tests/apps/lammps/water.mol"
    for path in (water, *library.shared_folder().glob("bench/POTENTIALS/*.reax")):
        shutil.copy(path, folder)


def _lammps(folder: Path, cpus: list[int]) -> tuple[float, list[float]]:
    """The seconds in its loop, and the temperature after each step."""
    on_ranks.mpiexec(folder, "in.job", len(cpus), "-bind-to", f"user:{','.join(map(str, cpus))}")
    found = re.search(r"(?s)TotEng\s+(.*)\nLoop time of (\S+)", (folder / "log.lammps").read_text())
    return float(found[2]), [*map(float, re.findall(r"\n +\d+ +(\S+)", found[1]))]


def _lockstep(folder: Path, shape: tuple[int, int], out: Path) -> bytes:
    sizes = ["--nodes", str(shape[0]), "--cores", str(shape[1])]
    command = [sys.executable, "-m", "lockstep", "run", "run.toml", *sizes, "--out", out]
    if (done := subprocess.run(command, cwd=folder, capture_output=True, text=True)).returncode:
        raise click.ClickException(done.stderr[-1500:])
    return (out / "results.jsonl").read_bytes()


@click.command(help=__doc__)
@click.argument("jobs", nargs=-1, type=click.Choice([*JOBS]))
@click.option("--shape", type=(int, int), default=(4, 8), help="Local nodes, and cores a node.")
@click.option("--repeats", default=3, help="Runs of each side, in turns.")
@click.option("--steps", default=30, type=click.IntRange(2 * _START_STEPS))
def main(jobs: tuple[str, ...], shape: tuple[int, int], repeats: int, steps: int) -> None:
    cpus = sorted(os.sched_getaffinity(0))[: shape[0] * shape[1]]
    for name in jobs or JOBS:
        whole, steady, outputs = [], [], set()
        with tempfile.TemporaryDirectory(prefix="lockstep-gang-") as scratch:
            write(JOBS[name], folder := Path(scratch), len(cpus), steps)
            for out in (folder / f"out-{repeat}" for repeat in range(repeats)):
                peer_s, theirs = _lammps(folder, cpus)
                outputs.add(lines := _lockstep(folder, shape, out))
                own = [json.loads(each)["Temp"] for each in lines.splitlines()]
                errors = abs(np.divide(own, theirs) - 1)[[0, -1]]
                if any(errors > _AGREEMENT) or len(outputs) > 1:
                    raise click.ClickException(f"{name} has {own}, and LAMMPS {theirs}")
                ours = json.loads((out / "summary.json").read_text())
                ideal_s = peer_s + ours["spent"]["analysis"] / len(cpus)
                visible_s = [each.visible_s for each in read_timings(out)][_START_STEPS - 1 : -1]
                whole.append(ideal_s / ours["wall_s"])
                steady.append(
                    ideal_s / steps * (len(visible_s) - 1) / (visible_s[-1] - visible_s[0])
                )
        shares = {use: s / ours["core_s"] for use, s in ours["spent"].items()}
        uses = ", ".join(f"{use} {share:.2f}" for use, share in shares.items() if share >= 0.01)
        click.echo(
            f"{name}: steady {statistics.median(steady):.2f} (worst {min(steady):.2f}), "
            f"with the start {statistics.median(whole):.2f} (worst {min(whole):.2f}); "
            f"{ours['wall_s']:.1f} s, LAMMPS {peer_s:.1f} s; {uses}"
        )


if __name__ == "__main__":
    main()
