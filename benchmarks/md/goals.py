"""The true efficiency of many-body runs with 4K frames, beside LAMMPS under MPI.

    python -m benchmarks.md.goals uniform auto lammps
    python -m benchmarks.md.goals drift auto static:11 lammps lammps-rcb --repeats 3
    python -m benchmarks.md.goals lab auto --cluster lab.state/access.pem

A contender is one of Lockstep's policies, or LAMMPS with the same analysis inline. The first must
be a policy: its snapshots give the serial work. benchmarks/README.md has the method.
"""

import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np

import lockstep
from benchmarks.md import scenes, serial
from benchmarks.md.scenes import BIN, Table
from lockstep.output.meter import read_timings

_BALANCE = "fix balance all balance {every} 1.03"
PEERS = {
    "lammps": "",
    "lammps-shift": f"balance 1.0 shift xyz 20 1.0\n{_BALANCE} shift xyz 10 1.02 weight time 0.8\n",
    "lammps-rcb": f"comm_style tiled\nbalance 1.0 rcb\n{_BALANCE} rcb\n",
    "lammps-rcb-time": f"comm_style tiled\nbalance 1.0 rcb\n{_BALANCE} rcb weight time 0.8\n",
    "lammps-rcb-neigh": f"comm_style tiled\nbalance 1.0 rcb\n{_BALANCE} rcb weight neigh 0.8\n",
}
_ENDS = 4  # Steps that fill and drain the pipeline.
_AGREEMENT = 0.02  # LAMMPS draws other random numbers.


@dataclass
class Bench:
    table: Table
    folder: Path
    cpus: list[int]
    shape: tuple[int, int]
    access: Path | None
    traced: bool
    peer_grid: tuple[int, ...] | None

    @property
    def cores(self) -> int:
        if self.access:
            return sum(node.cores for node in lockstep.connect(self.access).status().nodes)
        return len(self.cpus)

    def lockstep(self, policy: str, out: Path) -> Table:
        run_file = scenes.write(self.folder / "run.toml", self.table)
        if self.access:
            command = [BIN / "lockstep", "submit", run_file, "--cluster", self.access]
        else:
            command = ["taskset", "-c", self._cpu_list(), BIN / "lockstep", "run", run_file]
            command += ["--nodes", self.shape[0], "--cores", self.shape[1]]
        _call([*command, "--out", out, "--policy", policy, *["--trace"] * self.traced], out)
        summary = json.loads((out / "summary.json").read_text())
        return summary | {"visible_s": [each.visible_s for each in read_timings(out)]}

    def lammps(self, peer: str, out: Path, identity: Table) -> Table:
        table = scenes.analysis_only(self.table, identity)
        table["grid"] = self.peer_grid or json.loads(identity["grid"])
        run_file, setup = scenes.write(self.folder / "peer.toml", table), self.folder / "peer.lmp"
        setup.write_text(scenes.for_lammps(self.table) + PEERS[peer].format(every=20))
        ranks = [BIN / "mpiexec", "-n", len(self.cpus), "-bind-to", f"user:{self._cpu_list()}"]
        script = ["-m", "mpi4py", "-m", "benchmarks.md.on_lammps", run_file, setup, out]
        _call([*ranks, sys.executable, *script], out, scenes.lammps_environment())
        return json.loads((out / "summary.json").read_text())

    def _cpu_list(self) -> str:
        return ",".join(map(str, self.cpus))


def _call(command: list[object], out: Path, environment: Table = scenes.ENVIRONMENT) -> None:
    with out.with_suffix(".log").open("w+") as log:
        if subprocess.call([*map(str, command)], stdout=log, stderr=log, env=environment):
            log.seek(0)
            raise click.ClickException(log.read()[-1500:])


def digest_of_folder(out: Path) -> str:
    digest = hashlib.sha256((out / "results.jsonl").read_bytes())
    for frame in sorted((out / "frames").iterdir()):
        digest.update(frame.read_bytes())
    return digest.hexdigest()[:8]


def _check_peer(out: Path, first: Path) -> None:
    theirs, ours = (
        json.loads((each / "results.jsonl").read_text().splitlines()[-1]) for each in (out, first)
    )
    for key in ("step", "atoms", "potential_energy", "mean_coordination"):
        if abs(theirs[key] / ours[key] - 1) > _AGREEMENT:
            raise click.ClickException(f"LAMMPS ends with {key} {theirs[key]}, not {ours[key]}")


def _profile(out: Path) -> str:
    """The costliest kinds of task: their core-seconds, their number, and the longest in ms."""
    subprocess.run([BIN / "lockstep", "trace", out], check=True, capture_output=True)
    lengths_s = defaultdict(list)
    for event in json.loads((out / "trace.json").read_text())["traceEvents"]:
        if event["ph"] == "X":
            lengths_s[event["name"].split(" for ")[0]].append(event["dur"] / 1e6)
    costliest = sorted(lengths_s.items(), key=lambda item: -sum(item[1]))[:14]
    return "; ".join(f"{k} {sum(v):.1f}/{len(v)}/{max(v) * 1000:.0f}" for k, v in costliest)


def _describe(work: serial.Work) -> str:
    steps = np.linspace(0, len(work.total) - 1, 8).astype(int)
    lines = [
        f"serial {name}, core-s a step: {' '.join(f'{each:.3g}' for each in costs[steps])}"
        for name, costs in work._asdict().items()
    ]
    return "\n".join([*lines, f"{work.analysis.sum() / work.total.sum():.0%} is analysis"])


def _figures(summary: Table, work: serial.Work, cores: int, busy: float) -> str:
    wall_s, visible_s = summary["wall_s"], summary["visible_s"]
    steady_s, middle = visible_s[-_ENDS - 1] - visible_s[_ENDS - 1], work.total[_ENDS:-_ENDS]
    whole, steady = work.total.sum() / cores / wall_s, middle.sum() / cores / steady_s
    line = f"{wall_s:.2f} s, true {whole:.3f} (steady {steady:.3f}), "
    line += f"on busy cores {whole * busy:.3f} ({steady * busy:.3f}), "
    if "useful_core_s" in summary:
        line += f"in tasks {summary['useful_core_s'] / cores / wall_s:.3f}, "
    else:
        line += f"simulating {summary['simulating_s']:.2f} s, "
    return line + f"{steady_s / len(middle):.3f} s between results ({np.diff(visible_s).max():.2f})"


@click.command(epilog=f"LAMMPS runs as {', '.join(PEERS)}.")
@click.argument("scene", type=click.Choice(scenes.NAMES))
@click.argument("contenders", nargs=-1, required=True)
@click.option("--atoms", type=int, help="Roughly. The default is the example's.")
@click.option("--steps", type=click.IntRange(2 * _ENDS + 1), help="Likewise.")
@click.option("--repeats", default=1, help="Runs of each contender, in turns.")
@click.option("--shape", type=(int, int), default=(2, 16), help="Local nodes, and cores a node.")
@click.option("--cluster", type=click.Path(exists=True, path_type=Path), help="An access file.")
@click.option("--set", "extras", multiple=True, help="Another line for the run file.")
@click.option("--peer-grid", type=(int, int, int), help="The partitions of LAMMPS's analysis.")
@click.option("--keep", type=click.Path(path_type=Path), help="Work in this new folder; leave it.")
@click.option("--trace", is_flag=True, help="Record tasks, and list the costliest.")
def main(
    scene, contenders, atoms, steps, repeats, shape, cluster, extras, peer_grid, keep, trace
) -> None:
    if contenders[0] in PEERS or (cluster and PEERS.keys() & contenders):
        raise click.UsageError("LAMMPS runs only on this machine, and after one of the policies")
    cpus = sorted(os.sched_getaffinity(0))[: shape[0] * shape[1]]
    with tempfile.TemporaryDirectory(prefix="lockstep-goals-") as scratch:
        (folder := (keep or Path(scratch)).resolve()).mkdir(exist_ok=not keep)
        table = scenes.prepare(scene, folder, atoms) | ({"steps": steps} if steps else {})
        if 2 * table.get("lattice", {}).get("cells", 0) ** 3 <= serial.ATOMS_MAX:
            table["keep_every"] = (table["steps"] - 1) // (7 if scene == "drift" else 1)
        table |= tomllib.loads("\n".join(extras))
        bench = Bench(table, folder, cpus, shape, cluster, trace, peer_grid)
        first, work, busy = folder / "out-0", None, 1.0
        for number, contender in enumerate(contenders * repeats):
            out = folder / f"out-{number}"
            if contender in PEERS:
                identity = json.loads((first / "run.json").read_text())["identity"]
                summary = bench.lammps(contender, out, identity)
                _check_peer(out, first)
            else:
                summary = bench.lockstep(contender, out)
                if digest_of_folder(out) != digest_of_folder(first):
                    raise click.ClickException(f"{contender} gave other results or frames")
            if work is None:
                click.echo(
                    f"{scene}: {summary['wall_s']:.2f} s, digest {digest_of_folder(out)}", err=True
                )
                work = serial.measure(table, out, cpus)
                busy = serial.slowdown(table, folder, cpus)
                table.pop("keep_every", None)
                click.echo(f"{_describe(work)}; a core is {busy:.3f} times slower among busy ones")
            click.echo(f"{scene} {contender}: {_figures(summary, work, bench.cores, busy)}")
            if trace and contender not in PEERS:
                click.echo(_profile(out))
            if number and not keep:
                shutil.rmtree(out)


if __name__ == "__main__":
    main()
