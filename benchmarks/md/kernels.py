"""One core: what an atom costs in the forces, in one listing, and in a whole timestep.

    python -m benchmarks.md.kernels lj eam sw tersoff@20000 --peer build/tuned-lammps
    NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES= python -m benchmarks.md.kernels lj

After the @ come the atoms. The second line measures AVX2. Our figures are from the fastest step of
the run's second half. Forces include adding up.
"""

import contextlib
import dataclasses
import io
import mmap
import os
import tempfile
import tomllib
from pathlib import Path
from unittest import mock

import click
import numpy as np

import lockstep
from benchmarks.jobs import Site
from benchmarks.md import grain
from benchmarks.md.studies import POTENTIALS, STEPS, STUDIES
from lockstep.apps.md.timestep import tile
from lockstep.apps.md.timestep.placement import Placement
from lockstep.bundle import loading

ATOMS = 8_000
_STEP_S = 0.3


def _lockstep(folder: Path, atoms: int) -> str:
    """The rank is a forked process, so its figures lie in shared memory."""
    steps, end = np.frombuffer(mmap.mmap(-1, 1 << 16)).reshape(-1, 4), Placement.end
    rows, before = iter(steps), np.zeros(tile.CLOCKS)

    def noting(self) -> None:
        end(self)
        spent, before[:] = self.domain.tile.clocks - before, self.domain.tile.clocks
        parts = spent[tile.TERMS] + spent[tile.ADDING], spent[tile.LISTING], self.times.all_s * 1e9
        next(rows)[:] = *parts, self.times.renewals

    with mock.patch.object(Placement, "end", noting):
        program = loading.load(folder / "run.toml")
        [*lockstep.run_inline(dataclasses.replace(program, analyse=lambda step: None))]
    each = tomllib.loads((folder / "run.toml").read_text())["timesteps_per_step"]
    forces, lists, whole, renewals = min(steps[STEPS // 2 : STEPS], key=lambda row: row[2])
    renewals = max(renewals, 1)
    return (
        f"forces {forces / atoms / each:.0f} ns, lists {lists / atoms / renewals:.0f} every "
        f"{each / renewals:.0f}, timestep {whole / atoms / each:.0f}"
    )


@click.command(epilog=f"The studies are {', '.join(STUDIES)}.")
@click.argument("jobs", nargs=-1, required=True)
@click.option("--peer", type=click.Path(exists=True, path_type=Path), help="Time it as well.")
def main(jobs, peer) -> None:
    os.environ["LAMMPS_POTENTIALS"] = str(POTENTIALS)
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    for job in jobs:
        size, *more = job.split()
        name, _, wanted = size.partition("@")
        with tempfile.TemporaryDirectory(prefix="lockstep-kernels-") as scratch:
            folder = Path(scratch)
            atoms = STUDIES[name].write(folder, int(wanted or ATOMS), 1, more, step_s=_STEP_S)
            with contextlib.redirect_stderr(io.StringIO()):
                line = f"{job}: {_lockstep(folder, atoms)}"
            per_atom = 1e9 / atoms / int((folder / "in.peer").read_text().split()[-1])
            for build, command in grain.BUILDS.items() if peer else ():
                given = (Site(1, 1), folder, peer.resolve() / "bin", command)
                loops = (grain.time_peer(*given, each) for each in grain.EVEN.values())
                loop_s, pair_s, _ = min(loops, key=lambda each: each.seconds)
                line += f"; {build} {pair_s * per_atom:.0f} of {loop_s * per_atom:.0f}"
        click.echo(line)


if __name__ == "__main__":
    main()
