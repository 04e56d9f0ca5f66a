"""A large data file goes in, and a snapshot of that size comes out.

    python -m benchmarks.md.large_files start --cells 168 --nodes 2 --cores 16
    python -m benchmarks.md.large_files keep --cells 100 --nodes 2 --cores 16

`start` writes a jostled fcc crystal with velocities and every digit; 168 cells are 19 million atoms
in 2.6 GB. It times `lockstep run` to the first result, and then an export of that step. `keep`
times the same run with and without `keep_every`.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import msgspec
import numpy as np
import psutil

import lockstep

_LOCKSTEP = Path(sys.executable).parent / "lockstep"
_CONSTANT = (4 / 0.8442) ** (1 / 3)
_PERFECT_ENERGY = -6.7733681  # For each atom, as in LAMMPS's bench/in.lj.
_BASIS = np.array([[0, 0, 0], [1, 1, 0], [1, 0, 1], [0, 1, 1]]) / 2


def write_crystal(path: Path, cells: int) -> float:
    """Returns the kinetic energy."""

    def layer(job: tuple[bool, int]) -> tuple[bytes, float]:
        moving, x = job
        corners = np.indices((1, cells, cells)).reshape(3, -1).T + np.array([x, 0, 0])
        sites = (corners[:, None] + _BASIS + 0.25).reshape(-1, 3) * _CONSTANT
        ids = np.arange(len(sites)) * cells + x + 1
        noise = np.random.default_rng(job).normal(size=sites.shape)
        zero = np.zeros_like(ids)
        columns = (
            [ids, *noise.T] if moving else [ids, zero + 1, *(sites + 1e-6 * noise).T, *[zero] * 3]
        )
        rows = msgspec.json.Encoder().encode_lines(zip(*(c.tolist() for c in columns), strict=True))
        heading = b"" if x else b"\nVelocities\n\n" if moving else b"\nAtoms # atomic\n\n"
        text = heading + rows.translate(bytes.maketrans(b",", b" "), b"[]")
        return text, moving * float(np.square(noise).sum()) / 2

    sides = "".join(f"0 {cells * _CONSTANT} {axis}lo {axis}hi\n" for axis in "xyz")
    jobs, kinetic = [(moving, x) for moving in (False, True) for x in range(cells)], 0.0
    with path.open("wb") as file:
        file.write(f"crystal\n\n{4 * cells**3} atoms\n1 atom types\n{sides}".encode())
        for text, energy in lockstep.parallel_map(layer, jobs, "Writing the input"):
            file.write(text)
            kinetic += energy
    return kinetic


def _watch(arguments: list[object], results: Path | None = None) -> tuple[list[float], float]:
    """When each result came and the command ended, and the most private memory of a process.

    Once a run is under way, its nodes hold their partitions, so memory counts only until then.
    """
    began, times, most = time.monotonic(), [], 0
    process = psutil.Popen([_LOCKSTEP, *map(str, arguments)], stdout=subprocess.DEVNULL)
    while process.poll() is None:
        lines = results.read_bytes().count(b"\n") if results and results.exists() else 0
        times += [time.monotonic() - began] * (lines - len(times))
        if not (results and (results.parent / "run.json").exists()):
            try:
                uses = [each.memory_info() for each in (process, *process.children(recursive=True))]
                most = max(most, *(use.rss - use.shared for use in uses))
            except psutil.Error:
                pass
        time.sleep(0.1)
    if process.returncode:
        raise click.ClickException(f"lockstep {arguments[0]} failed")
    return [*times, time.monotonic() - began], most / 1e6


def _run(folder: Path, out: str, keys: str, nodes: int, cores: int) -> tuple[list[float], float]:
    (folder / "run.toml").write_text(f'app = "md"\n{keys}\n')
    cluster = ["--nodes", nodes, "--cores", cores, "--out", folder / out]
    return _watch(["run", folder / "run.toml", *cluster], folder / out / "results.jsonl")


@click.command()
@click.argument("what", type=click.Choice(["start", "keep"]))
@click.option("--cells", default=168, show_default=True)
@click.option("--nodes", default=2, show_default=True)
@click.option("--cores", default=16, show_default=True)
@click.option("--steps", default=201, show_default=True, help="For `keep`.")
@click.option("--every", default=100, show_default=True, help="For `keep`.")
@click.option("--export/--no-export", default=True, help="For `start`.")
def main(what, cells, nodes, cores, steps, every, export) -> None:
    with tempfile.TemporaryDirectory(prefix="lockstep-md-") as scratch:
        folder = Path(scratch)
        if what == "keep":
            keys = f"steps = {steps}\ninitial_temperature = 1.44\n"
            keys += f"lattice = {{cells = {cells}, density = 0.8442}}\n"
            for out, more in {"plain": "", "kept": f"keep_every = {every}"}.items():
                times, _ = _run(folder, out, keys + more, nodes, cores)
                click.echo(f"{out}: {times[-2] - times[0]:.2f} s from the first result to the last")
            plain, kept = (
                (folder / out / "results.jsonl").read_bytes() for out in ("plain", "kept")
            )
            if plain != kept:
                raise click.ClickException("keeping snapshots changed the results")
            return

        kinetic = write_crystal(folder / "start.data", cells)
        keys = 'input = "start.data"\nsteps = 1\ndt = 1e-9\n' + "keep_every = 1" * export
        times, memory = _run(folder, "out", keys, nodes, cores)
        result = json.loads((folder / "out/results.jsonl").read_text())
        found = result["kinetic_energy"], result["potential_energy"]
        if not np.allclose(found, (kinetic, _PERFECT_ENERGY * 4 * cells**3), rtol=1e-7):
            raise click.ClickException(f"the run simulated something else: {found}")
        size = (folder / "start.data").stat().st_size / 1e9
        click.echo(f"{size:.2f} GB: first result after {times[0]:.1f} s, {memory:.0f} MB a process")
        if export:
            (folder / "start.data").unlink()
            times, memory = _watch(["export", folder / "out", "--step", 0, folder / "end.data"])
            click.echo(f"export: {times[0]:.1f} s, {memory:.0f} MB a process")


if __name__ == "__main__":
    main()
