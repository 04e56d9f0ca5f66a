"""SNAP with a snapshot and a 4K frame on every timestep: the true efficiency of a local cluster.

    python -m benchmarks.md.snap uniform --atoms 250000 --cluster 2 16
    python -m benchmarks.md.snap clusters --atoms 250000 --cluster 2 16

Serial work is what LAMMPS needs on one core for a timestep with energies, plus the analysis of one
undivided partition. Cores that share a chip slow each other, so a second figure takes the serial
work as LAMMPS's ranks find it under MPI. `steady` leaves out the first and the last steps.
"""

import dataclasses
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np

import lockstep
from lockstep.apps.md.forces.pair_style import library
from lockstep.model import loading

_BIN = Path(sys.executable).parent
_CONSTANT, _MASS = 3.316, 180.88
_STYLE = "hybrid/overlay zbl 4.0 4.8 snap"
_COEFFICIENTS = ["1 1 zbl 73 73", "* * snap Ta06A.snapcoeff Ta06A.snapparam Ta"]
_BALLS = {
    (0.3, 0.3, 0.3): 0.68,
    (0.8, 0.7, 0.4): 0.22,
    (0.2, 0.8, 0.8): 0.08,
    (0.7, 0.2, 0.9): 0.02,
}
_FILLED = 0.05
_ENDS = 4
_ENVIRONMENT = dict(os.environ)  # Before loading LAMMPS confines MPI to one process.


def _crystal(cells: int) -> np.ndarray:
    corners = np.indices((cells,) * 3).reshape(3, -1).T
    return (corners[:, None] + [[0.25], [0.75]]).reshape(-1, 3) * _CONSTANT


def uniform(atoms: int) -> tuple[np.ndarray, float]:
    cells = round((atoms / 2) ** (1 / 3))
    return _crystal(cells), cells * _CONSTANT


def clusters(atoms: int) -> tuple[np.ndarray, float]:
    """Four balls of crystal, from 68% of the atoms down to 2%, that fill 5% of the box."""
    side, balls = (atoms / 2 / _FILLED) ** (1 / 3) * _CONSTANT, []
    for centre, share in _BALLS.items():
        radius = (3 * atoms * share / (8 * np.pi)) ** (1 / 3) * _CONSTANT
        sites = _crystal(int(2 * radius / _CONSTANT) + 1) - radius
        balls.append(sites[np.linalg.norm(sites, axis=1) < radius] + np.multiply(centre, side))
    return np.concatenate(balls), side


def _write(path: Path, positions: np.ndarray, side: float) -> Path:
    bounds = "".join(f"0 {side} {axis}lo {axis}hi\n" for axis in "xyz")
    head = f"Ta\n\n{len(positions)} atoms\n1 atom types\n{bounds}\nMasses\n\n1 {_MASS}\n\nAtoms\n"
    shaken = positions + np.random.default_rng(1).normal(0, 0.03, positions.shape)
    rows = np.column_stack([np.arange(len(positions)) + 1, np.ones(len(positions)), shaken % side])
    np.savetxt(path, rows, "%d %d %.6f %.6f %.6f", header=head, comments="")
    return path


def _lammps(data: Path, timesteps: int, cpus: list[int], balanced: bool = False) -> list[float]:
    """Seconds for a timestep, the ranks' mean seconds in forces, and the last potential energy."""
    lines = ["units metal", f"read_data {data}", f"pair_style {_STYLE}", "neighbor 0.3 bin"]
    lines += [f"pair_coeff {each}" for each in _COEFFICIENTS]
    lines += ["comm_style tiled", "balance 1.02 rcb"] * balanced
    lines += [
        "thermo 1",
        "fix nve all nve",
        "timestep 0.0005",
        f"run {timesteps}",
        'print "E=$(pe)"',
    ]
    (script := data.with_suffix(f".{len(cpus)}.lmp")).write_text("\n".join(lines))
    ranks = [_BIN / "mpiexec", "-n", len(cpus), "-bind-to", f"user:{','.join(map(str, cpus))}"]
    command = [*ranks, _BIN / "lmp", "-log", "none", "-nocite", "-in", script]
    variables = {"LAMMPS_POTENTIALS": str(library.shared_folder() / "potentials")}
    output = subprocess.check_output(
        list(map(str, command)), env=_ENVIRONMENT | variables, text=True
    )
    patterns = (r"time of (\S+)", r"Pair +\| \S+ +\| (\S+)", r"E=(\S+)")
    loop_s, pair_s, energy = (float(re.findall(each, output)[-1]) for each in patterns)
    return [loop_s / timesteps, pair_s / timesteps, energy]


def _analysis_s(run_file: Path) -> float:
    path = run_file.with_name("whole.toml")
    path.write_text("grid = [1, 1, 1]\n" + run_file.read_text())

    def stand_still(step: lockstep.SimulationStep) -> None:
        for name in {*step.names} - {"energies"}:
            step.save(name, step.previous(name))
        step.save("energies", lockstep.task(np.negative)(step.previous("ids")))

    program = dataclasses.replace(loading.load(path), simulate=stand_still, steps=4)
    times = [time.thread_time() for _ in lockstep.run_inline(program)]
    return min(np.diff(times))


def _run(run_file: Path, out: Path, cpus: list[int], *arguments: object) -> list[float]:
    """When each result appeared."""
    command = ["taskset", "-c", ",".join(map(str, cpus)), _BIN / "lockstep", "run", run_file]
    with out.with_suffix(".log").open("w+") as log:
        words = list(map(str, [*command, "--out", out, *arguments]))
        process, times, ended = subprocess.Popen(words, stdout=log, stderr=log), [], False
        while not ended:
            time.sleep(0.01)
            ended, results = process.poll() is not None, out / "results.jsonl"
            lines = results.read_bytes().count(b"\n") if results.exists() else 0
            times += [time.monotonic()] * (lines - len(times))
        if process.returncode:
            log.seek(0)
            raise click.ClickException(log.read()[-1500:])
    return times


@click.command()
@click.argument("scene", type=click.Choice(["uniform", "clusters"]))
@click.option("--atoms", default=250_000, show_default=True)
@click.option("--steps", default=40, show_default=True, type=click.IntRange(2 * _ENDS + 2))
@click.option("--cluster", type=(int, int), default=(2, 16), show_default=True)
@click.option("--set", "extras", multiple=True, default=[""], help="A line more; one run for each.")
@click.option("--keep", type=click.Path(path_type=Path), help="Work here, with traces, and stay.")
def main(scene, atoms, steps, cluster, extras, keep) -> None:
    cpus = sorted(os.sched_getaffinity(0))[: cluster[0] * cluster[1]]
    with tempfile.TemporaryDirectory(prefix="lockstep-snap-") as scratch:
        (folder := (keep or Path(scratch)).resolve()).mkdir(exist_ok=True)
        data = _write(folder / "start.data", *globals()[scene](atoms))
        run_file, text = (
            folder / "run.toml",
            (
                f'app = "md"\ninput = "start.data"\nsteps = {steps}\ndt = 0.0005\n'
                f'pair_style = "{_STYLE}"\npair_coeff = {json.dumps(_COEFFICIENTS)}\n'
                "analysis = { width = 3840, height = 2160 }\n"
            ),
        )
        run_file.write_text(text)
        with ThreadPoolExecutor() as threads:
            alone = threads.submit(_lammps, data, 1, cpus[-1:])
            analysis_s, (forces_s, _, energy) = _analysis_s(run_file), alone.result()
        mpi_s, pair_s, _ = _lammps(data, 8, cpus, scene == "clusters")
        slowdown, share_s = pair_s * len(cpus) / forces_s, (forces_s + analysis_s) / len(cpus)
        click.echo(f"serial {forces_s:.2f} + {analysis_s:.2f} s, x{slowdown:.3f} on busy cores")
        click.echo(f"LAMMPS under MPI, without analysis or saving: {mpi_s:.3f} s a timestep")
        for number, extra in enumerate(extras):
            run_file.write_text(f"{extra}\n{text}")
            out, traced = folder / f"out{number}", ["--trace"] * bool(keep)
            times = _run(run_file, out, cpus, "--nodes", cluster[0], "--cores", cluster[1], *traced)
            first = json.loads((out / "results.jsonl").read_text().splitlines()[0])
            if abs(first["potential_energy"] / energy - 1) > 1e-9:
                raise click.ClickException(f"LAMMPS has the energy {energy}, not {first}")
            summary = json.loads((out / "summary.json").read_text())
            step_s = (times[-_ENDS] - times[_ENDS]) / (steps - 2 * _ENDS)
            steady, overall = share_s / step_s, share_s * steps / summary["wall_s"]
            click.echo(
                f"{scene} {extra}: {step_s:.3f} s a step, in tasks {summary['efficiency']:.3f}; "
                f"true {overall:.3f}, steady {steady:.3f}; "
                f"on busy cores {overall * slowdown:.3f}, steady {steady * slowdown:.3f}"
            )


if __name__ == "__main__":
    main()
