"""Real cores on many machines: `md` beside LAMMPS under MPI. benchmarks/README.md has the method.

python -m benchmarks.scale.ideal_peer write snap JOB --cores 112
mpiexec -f hosts -n 112 python -m benchmarks.scale.ideal_peer lammps JOB
python -m benchmarks.scale.ideal_peer lockstep JOB --nodes 16 --cluster lab.state/access.pem
"""

import json
import os
import re
import tempfile
import tomllib
from pathlib import Path

import click

import lockstep
from benchmarks.md import scenes
from benchmarks.md.goals import PEERS
from benchmarks.scale import timeline

_GRAIN = 1200  # Atoms a core.
_MELT_ATOMS = 19_000_000
_AGREEMENT = 0.02  # LAMMPS draws other random numbers.
_SMALL = {"initial_temperature": 900, "dt": 0.001, "analysis": {"width": 640, "height": 360}}
_MEAM = {
    "app": "md",
    "steps": 16,
    "timesteps_per_step": 50,
    "pair_style": "meam",
    "pair_coeff": "* * library.meam Ni4 Ni.meam Ni4",
    "masses": [58.69],
}
_EAM = {
    "app": "md",
    "steps": 16,
    "timesteps_per_step": 100,
    "pair_style": "eam",
    "pair_coeff": "1 1 Cu_u3.eam",
    "masses": [63.55],
}
_CRYSTALS = {"meam": (_MEAM, 3.52), "eam": (_EAM, 3.615)}
_MELT = {
    "app": "md",
    "steps": 16,
    "initial_temperature": 1.44,
    "analysis": {"width": 1920, "height": 1080},
}
_JOB = click.argument("job", type=Path)


def _scene(name: str, folder: Path, cores: int, atoms: int | None) -> scenes.Table:
    if name == "snap":
        return scenes.prepare("uniform", folder, atoms or _GRAIN * cores) | _SMALL | {"steps": 60}
    if name == "melt":  # For Lockstep alone.
        lattice = {"cells": round(((atoms or _MELT_ATOMS) / 4) ** (1 / 3)), "density": 0.8442}
        return _MELT | {"lattice": lattice}
    if name in _CRYSTALS:
        table, constant = _CRYSTALS[name]
        cells = round(((atoms or _GRAIN * cores) / 4) ** (1 / 3))
        return table | _SMALL | {"lattice": {"kind": "fcc", "cells": cells, "constant": constant}}
    return scenes.prepare(name, folder, atoms)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("scene", type=click.Choice(["snap", "melt", *_CRYSTALS, *scenes.NAMES]))
@_JOB
@click.option("--cores", default=112, help="Of all machines. It sizes the crystals.")
@click.option("--atoms", type=int, help="Roughly.")
@click.option("--steps", type=click.IntRange(12))
def write(scene: str, job: Path, cores: int, atoms: int | None, steps: int | None) -> None:
    """Make a folder with the run file and its input."""
    job.mkdir(parents=True)
    table = _scene(scene, job.absolute(), cores, atoms) | {"keep_last": False}
    scenes.write(job / "run.toml", table | ({"steps": steps} if steps else {}))


@main.command(name="lammps")
@_JOB
@click.option("--balance", type=click.Choice(list(PEERS)), default="lammps")
@click.option("--steps", type=int, help="Fewer than the job's, if all cost the same.")
def run_lammps(job: Path, balance: str, steps: int | None) -> None:
    """One rank. Only the first reads the folder, and adds a line to its lammps.jsonl."""
    from lammps import lammps
    from mpi4py.MPI import COMM_SELF, COMM_WORLD

    os.environ.update(scenes.lammps_environment())  # Only now: it confines a later MPI to one rank.
    is_first, log = COMM_WORLD.rank == 0, job / "log.lammps"
    table = COMM_WORLD.bcast(tomllib.loads((job / "run.toml").read_text()) if is_first else None)
    each = table.get("timesteps_per_step", 1)
    steps = steps or table["steps"]
    skipped = min(timeline.START_STEPS, steps // 2)
    setup, quiet = scenes.for_lammps(table), ["-screen", "none", "-nocite"]
    if "input" in table:  # A data file goes to the ranks in thousands of small broadcasts.
        reading, restart = f"read_data {table['input']}", job / "restart"
        if is_first:
            alone = lammps(cmdargs=["-log", "none", *quiet], comm=COMM_SELF)
            alone.commands_list(["units metal", reading, "mass 1 1", f"write_restart {restart}"])
            alone.close()
        setup = setup.replace(reading, f"read_restart {restart}")
    engine = lammps(cmdargs=["-sf", "opt", "-log", str(log), *quiet])
    engine.commands_string(
        setup
        + PEERS[balance].format(every=max(each, skipped - 1))
        + f"thermo {each}\n"  # Every snapshot has its energy, which is costly for SNAP.
        + f"run {skipped * each}\nrun {(steps - skipped) * each}\n"
    )
    row = {"peer": balance, "energy": engine.get_thermo("etotal")}
    engine.close()
    if is_first:
        text = log.read_text()
        loop_s = re.findall(r"Loop time of (\S+)", text)[-1]
        pair_s = re.findall(r"\nPair +\| *\S+ *\| *(\S+)", text)[-1]
        row["step_s"], row["pair_s"] = (float(s) / (steps - skipped) for s in (loop_s, pair_s))
        with (job / "lammps.jsonl").open("a") as file:
            click.echo(json.dumps(row), file)
        click.echo(json.dumps(row))


@main.command(name="lockstep")
@_JOB
@click.option("--nodes", required=True, type=int)
@click.option("--cluster", "access", type=Path, help="A running cluster's access file.")
@click.option("--set", "extras", multiple=True, help="Another line for the run file.")
def run_lockstep(job: Path, nodes: int, access: Path | None, extras: list[str]) -> None:
    """Run the job, and compare it with the fastest of LAMMPS's runs so far."""
    cluster, out = lockstep.connect(access), Path(tempfile.mkdtemp(prefix="out-", dir=job))
    table = tomllib.loads((job / "run.toml").read_text())
    table |= tomllib.loads("\n".join(extras))
    timeline.run(cluster, scenes.write(out.with_suffix(".toml"), table), nodes, out)
    row = timeline.figures(out, sum(node.cores for node in cluster.status().nodes))
    if (peers := job / "lammps.jsonl").exists():
        peer = min(map(json.loads, peers.read_text().splitlines()), key=lambda p: p["step_s"])
        energy = json.loads((out / "results.jsonl").read_text().splitlines()[-1])["total_energy"]
        ideal_s = peer["step_s"] + row["analysis_step_s"]
        row["against_ideal_peer"] = round(ideal_s / row["step_s"], 3)
        row["with_start"] = round(ideal_s * table["steps"] / row["wall_s"], 3)
        if abs(energy / peer["energy"] - 1) > _AGREEMENT:
            raise click.ClickException(f"LAMMPS's energy is {peer['energy']}, not {energy}: {row}")
    click.echo(json.dumps(row))


if __name__ == "__main__":
    main()
