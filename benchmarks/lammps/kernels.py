"""Scripts on LAMMPS's ranks with our kernels, against the same LAMMPS under mpiexec.

    python -m benchmarks.lammps.kernels                         # All, on 4 x 8 cores.
    python -m benchmarks.lammps.kernels eam --shape 2 2
    python -m benchmarks.lammps.kernels ace --peer CONDA/bin     # The wheel lacks pace.

Lockstep saves two copies of each step, renders it and measures it. LAMMPS only simulates, and only
for a share of one step's timesteps, whose last temperature the two must agree on.
"""

import shutil
import tempfile
from pathlib import Path
from typing import NamedTuple

import click

from benchmarks import jobs
from benchmarks.jobs import Site
from benchmarks.lammps import ideal_peer
from benchmarks.md.studies import write_toml


class Job(NamedTuple):
    lattice: str
    atoms_per_cell: int
    potential: str
    timesteps_per_step: int  # About two seconds' worth.
    of_the_peer: int


_TUNGSTEN = (
    "mass 1 183.84; pair_style hybrid/overlay zbl 4.0 4.8 snap; pair_coeff 1 1 zbl 74 74; "
    "pair_coeff * * snap W_2940_2017_2.snapcoeff W_2940_2017_2.snapparam W"
)
_ACE = "mass 1 63.546; pair_style pace; pair_coeff * * Cu-PBE-core-rep.ace Cu"
_COPPER = "mass 1 63.546; pair_style meam; pair_coeff * * library.meam Cu Cu.meam Cu"
_SILICON = "mass 1 28.085; pair_style {0}; pair_coeff * * Si.{0} Si"
JOBS = {
    "snap": Job("bcc 3.1803", 2, _TUNGSTEN, 150, 20),
    "ace": Job("fcc 3.63", 4, _ACE, 400, 40),
    "meam": Job("fcc 3.63", 4, _COPPER, 1500, 300),
    "tersoff": Job("diamond 5.44", 8, _SILICON.format("tersoff"), 6000, 1500),
    "sw": Job("diamond 5.44", 8, _SILICON.format("sw"), 6000, 1500),
    "eam": Job("bcc 2.87", 2, "pair_style eam/fs; pair_coeff * * Fe_mm.eam.fs Fe", 3000, 1500),
}
_CHARGED = {"buck": ("charges", 600, 300), "water": ("shear", 500, 250)}
"""Scripts of `ideal_peer`, with their timesteps."""
_SCRIPT = """units metal; boundary p p m; lattice {lattice}; region box block 0 {n} 0 {n} 0 {n}
create_box 1 box; create_atoms 1 box; {potential}; velocity all create 1200 1 loop geom
timestep 0.001; fix 1 all nvt temp 600 600 0.1; variable z equal $(zhi+20)-0.00005*step
fix 2 all indent 10 sphere $(lx/2) $(ly/2) v_z 20 units box
"""
_END = "\nthermo_style custom step temp press etotal; thermo {}; run {}\n"
_WATER = Path(__file__).parents[2] / "tests/apps/lammps/water.mol"


def _job(name: str) -> tuple[Job, str]:
    if name in JOBS:
        return JOBS[name], _SCRIPT
    theirs, *timesteps = _CHARGED[name]
    found = ideal_peer.JOBS[theirs]
    return Job("", round(found.atoms_per_cell), "", *timesteps), found.script


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice([*JOBS, *_CHARGED]))
@click.option("--shape", type=(int, int), default=(4, 8), help="Local nodes, and cores a node.")
@click.option("--grain", default=1200, help="Atoms a core.")
@click.option("--repeats", default=3, help="Runs of each side, in turns.")
@click.option("--steps", default=5, type=click.IntRange(3))
@click.option("--peer", type=Path, default=jobs.BIN, help="The folder of mpiexec and lmp.")
def main(
    names: tuple[str, ...],
    shape: tuple[int, int],
    grain: int,
    repeats: int,
    steps: int,
    peer: Path,
) -> None:
    site = Site(*shape)
    for name in names or [e for e in (*JOBS, *_CHARGED) if e != "ace" or peer != jobs.BIN]:
        job, script = _job(name)
        cells, each = (
            round((grain * site.cores / job.atoms_per_cell) ** (1 / 3)),
            job.timesteps_per_step,
        )
        given = {"lattice": job.lattice, "n": cells, "potential": job.potential}
        with tempfile.TemporaryDirectory(prefix="lockstep-kernels-") as scratch:
            shutil.copy(_WATER, folder := Path(scratch))
            for file, timesteps in (("in.peer", job.of_the_peer), ("in.job", each * steps)):
                text = script.format(**given) + _END.format(job.of_the_peer, timesteps)
                (folder / file).write_text(text.replace("; ", "\n"))
            keys = {"app": "lammps", "input": "in.job", "timesteps_per_step": each}
            write_toml(folder / "run.toml", keys | {"ranks": site.cores})
            for repeat in range(repeats):
                [theirs] = site.lammps(folder / "in.peer", peer)
                ours = site.run(folder / "run.toml", folder / f"out-{repeat}")
                log = (ours.out / "whole/log.lammps").read_text()
                [own] = jobs.loops_in(log)
                if abs(own.thermo[1, 1] / theirs.thermo[1, 1] - 1) > 1e-3 or "own code" in log:
                    raise click.ClickException(f"{name} has {own.thermo}, not {theirs.thermo}")
                step_s = theirs.seconds / job.of_the_peer * each
                click.echo(
                    f"{name}: steady {step_s / ours.step_s(2):.2f}, with the start "
                    f"{step_s * steps / ours.summary['wall_s']:.2f}, in LAMMPS's loop "
                    f"{step_s * steps / own.seconds:.2f}; {ours.step_s(2):.1f} s a step, "
                    f"{own.pair_s / own.seconds:.2f} in forces"
                )


if __name__ == "__main__":
    main()
