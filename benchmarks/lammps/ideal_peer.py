"""Scripts as a gang, against the ideal peer: the same LAMMPS under mpiexec, plus our analysis.

    python -m benchmarks.lammps.ideal_peer                      # All, on 4 x 8 cores.
    python -m benchmarks.lammps.ideal_peer charges --shape 2 2 --repeats 1

Lockstep saves two copies of each step, renders it and measures it. LAMMPS only simulates.
Both use LAMMPS's own kernels.
"""

import shutil
import statistics
import tempfile
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

from benchmarks import jobs
from benchmarks.jobs import Site
from benchmarks.md.studies import RICH_FRAMES, write_toml
from lockstep.apps.lammps import library

_AGREEMENT = (1e-6, 0.05)
"""Of the temperature after the first and the last step. Plain MPI adds up in another order."""
_START_STEPS = 2


class Job(NamedTuple):
    atoms_per_cell: float
    grain: int  # Atoms a core.
    timesteps_per_step: int
    script: str  # With `{n}` cells along each axis.
    analysis: dict | None = None


_TANTALUM = """units metal; lattice bcc 3.316; region box block 0 {n} 0 {n} 0 HEIGHT
    processors * * 2; create_box 1 box; region full block 0 {n} 0 {n} 0 $({n}-0.25)
    create_atoms 1 region full; mass 1 180.88; pair_style hybrid/overlay zbl 4.0 4.8 snap
    pair_coeff 1 1 zbl 73 73; pair_coeff * * snap Ta06A.snapcoeff Ta06A.snapparam Ta
    velocity all create 900 1 loop geom; fix 1 all nve"""

JOBS = {
    "even": Job(2, 1200, 20, _TANTALUM.replace("HEIGHT", "{n}"), RICH_FRAMES),
    "half-idle": Job(2, 1200, 10, _TANTALUM.replace("HEIGHT", "$(2*{n}+1)"), RICH_FRAMES),
    "charges": Job(
        8,
        1200,
        200,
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
        250,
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
        1100,
        """units metal; boundary p p m; lattice fcc 3.615; region box block 0 {n} 0 {n} 0 {n}
        create_box 1 box; create_atoms 1 box; pair_style eam; pair_coeff 1 1 Cu_u3.eam
        region base block INF INF INF INF INF 1; group base region base
        group free subtract all base; velocity free create 600 1 loop geom; timestep 0.002
        fix 1 free nvt temp 300 300 0.1; variable z equal 3.615*1.3*{n}-0.00025*step
        fix 2 all indent 10 sphere $(1.8*{n}) $(1.8*{n}) v_z $(3.615*0.3*{n}) units box""",
    ),
    "reaxff": Job(
        58,
        1200,
        15,
        """units real; atom_style charge; read_data data.reax; replicate {n} {n} {n}
        velocity all create 1500 9999; pair_style reaxff NULL; pair_coeff * * ffield.reax C H O N
        timestep 0.1; fix 1 all nve; fix 2 all qeq/reaxff 1 0.0 10.0 1.0e-6 reaxff""",
    ),
}


def write(job: Job, folder: Path, cores: int, steps: int) -> None:
    cells, each = round((job.grain * cores / job.atoms_per_cell) ** (1 / 3)), job.timesteps_per_step
    end = f"thermo_style custom step temp press etotal; thermo {each}; run {each * steps}"
    (folder / "in.job").write_text(f"{job.script.format(n=cells)}; {end}\n".replace("; ", "\n"))
    keys = {"app": "lammps", "input": "in.job", "timesteps_per_step": each, "ranks": cores}
    write_toml(folder / "run.toml", keys | {"analysis": job.analysis or {}, "vectorised": False})
    water = Path(__file__).parents[2] / "tests/apps/lammps/water.mol"
    for path in (water, *library.shared_folder().glob("bench/POTENTIALS/*.reax")):
        shutil.copy(path, folder)


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice([*JOBS]))
@click.option("--shape", type=(int, int), default=(4, 8), help="Local nodes, and cores a node.")
@click.option("--repeats", default=3, help="Runs of each side, in turns.")
@click.option("--steps", default=8, type=click.IntRange(2 * _START_STEPS))
def main(names: tuple[str, ...], shape: tuple[int, int], repeats: int, steps: int) -> None:
    site = Site(*shape)
    for name in names or JOBS:
        whole, steady, outputs = [], [], set()
        with tempfile.TemporaryDirectory(prefix="lockstep-gang-") as scratch:
            write(JOBS[name], folder := Path(scratch), site.cores, steps)
            for repeat in range(repeats):
                [peer] = site.lammps(folder / "in.job")
                ours = site.run(folder / "run.toml", folder / f"out-{repeat}")
                outputs.add(ours.lines)
                own, theirs = [each["Temp"] for each in ours.results], peer.thermo[1:, 1]
                errors = abs(np.divide(own, theirs) - 1)[[0, -1]]
                if any(errors > _AGREEMENT) or len(outputs) > 1:
                    raise click.ClickException(f"{name} has {own}, and LAMMPS {theirs}")
                ideal_s = peer.seconds + ours.summary["spent"]["analysis"] / site.cores
                whole.append(ideal_s / ours.summary["wall_s"])
                steady.append(ideal_s / steps / ours.step_s(_START_STEPS))
        click.echo(
            f"{name}: steady {statistics.median(steady):.2f} (worst {min(steady):.2f}), "
            f"with the start {statistics.median(whole):.2f} (worst {min(whole):.2f}); "
            f"{ours.step_s(_START_STEPS):.1f} s a step; {jobs.largest(ours.shares(), 0.03)}"
        )


if __name__ == "__main__":
    main()
