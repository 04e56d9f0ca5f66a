"""One core: what an atom costs in the forces, in one listing, and in a whole timestep.

    python -m benchmarks.md.kernels lj eam sw tersoff@20000 --peer build/tuned-lammps
    NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES= python -m benchmarks.md.kernels lj

After the @ come the atoms. The second line measures AVX2. Our parts are the fastest tenth of their
calls in the run's second half, so a busy machine spoils them little. Forces include adding up.
"""

import contextlib
import dataclasses
import io
import mmap
import os
import tempfile
import time
from pathlib import Path
from unittest import mock

import click
import numpy as np

import lockstep
from benchmarks.jobs import Site
from benchmarks.md import grain
from benchmarks.md.studies import POTENTIALS, STUDIES
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.bundle import loading

ATOMS = 8_000
_STEP_S = 0.3


@contextlib.contextmanager
def _timing(method: str):
    """Rows of a call's start and length. The rank is a forked process, so they are shared."""
    times, plain = np.frombuffer(mmap.mmap(-1, 1 << 24)).reshape(-1, 2), getattr(Rounds, method)
    rows = iter(times)

    def timed(*arguments):
        began, result = time.perf_counter(), plain(*arguments)
        next(rows)[:] = began, time.perf_counter() - began
        return result

    with mock.patch.object(Rounds, method, timed):
        yield times


def _lockstep(folder: Path, atoms: int) -> str:
    with _timing("evaluate") as forces, _timing("make_lists") as lists:
        program = loading.load(folder / "run.toml")
        [*lockstep.run_inline(dataclasses.replace(program, analyse=lambda step: None))]
    forces, lists = (each[each[:, 1] > 0] for each in (forces, lists))
    late = [each[len(each) // 2 :] / atoms * 1e9 for each in (forces, lists)]
    forces_ns, lists_ns = (np.quantile(each[:, 1], 0.1) for each in late)
    return (
        f"forces {forces_ns:.0f} ns, lists {lists_ns:.0f} every {len(forces) / len(lists):.0f}, "
        f"timestep {np.diff(late[0][:, 0]).mean():.0f}"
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
