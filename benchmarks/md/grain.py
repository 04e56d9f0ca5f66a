"""Lockstep against the ideal peer: tuned LAMMPS under MPI, plus our analysis spread perfectly.

    python -m benchmarks.md.grain snap meam tersoff eam
    python -m benchmarks.md.grain particle@500 front@20000 --repeats 3
    python -m benchmarks.md.grain 'tersoff@1200 grid=[4,2,2]' --shape 2 4

After the @ come the atoms a core, 1,200 by default, and then more keys for the run file. Lockstep
saves two copies and renders; LAMMPS only simulates, with the best of several settings.
Build it first: benchmarks/md/build-tuned-lammps.sh build/tuned-lammps
"""

import functools
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import click

from benchmarks.md.studies import GRAIN, POTENTIALS, STUDIES, Study, crystal

BIN = Path(sys.executable).parent
ENVIRONMENT = os.environ | {"OMP_NUM_THREADS": "1"}
ENVIRONMENT["LAMMPS_POTENTIALS"] = str(POTENTIALS)

_RCB = "comm_style tiled\nbalance 1.0 rcb\nfix balance all balance 100 1.05 rcb"
_SHIFT = "balance 1.0 shift xyz 20 1.0\nfix balance all balance 100 1.05 shift xyz 10 1.02"
EVEN = {f"skin {skin}": f"neighbor {skin} bin" for skin in (0.5, 0.3, 1, 1.5)}
UNEVEN = {
    "rcb": f"neighbor 1 bin\n{_RCB}",
    "rcb by time": f"neighbor 1 bin\n{_RCB} weight time 0.8",
    "shift by time": f"neighbor 1 bin\n{_SHIFT} weight time 0.8",
}
_INTEL = "-pk intel 0 mode double -sf intel"
BUILDS = {"intel": f"lmp {_INTEL}", "gather": f"lmp-gather {_INTEL}", "opt": "lmp -sf opt"}
_AGREEMENT = 0.01  # LAMMPS draws other velocities.


def call(command: list, folder: Path) -> None:
    done = subprocess.run([*map(str, command)], cwd=folder, env=ENVIRONMENT, capture_output=True)
    if done.returncode:
        raise click.ClickException((done.stdout + done.stderr).decode()[-1500:])


def _scripts(study: Study) -> dict[str, str]:
    """The lines to try in LAMMPS's script, by name."""
    scripts = EVEN if study.shape is crystal and len(study.material.masses) == 1 else UNEVEN
    if study.material.style.startswith("lj/"):
        scripts = scripts | {f"{k}, newton off": f"{v}\nnewton off on" for k, v in scripts.items()}
    return scripts


def _lammps(
    folder: Path, cpus: list[int], peer: Path, command: str, tuning: str
) -> tuple[float, float, float]:
    """The seconds in its loop and in forces, and the last total energy."""
    (folder / "tuning").write_text(tuning + "\n")
    ranks = [peer / "mpiexec", "-n", len(cpus), "-bind-to", f"user:{','.join(map(str, cpus))}"]
    program, *flags = command.split()
    call([*ranks, peer / program, *flags, "-screen", "none", "-nocite", "-in", "in.peer"], folder)
    before, after = (folder / "log.lammps").read_text().split("Loop time of ")
    pair_s = re.search(r"Pair +\| *\S+ *\| *(\S+)", after)[1]
    return float(after.split()[0]), float(pair_s), float(before.split()[-1])


def _tune(scripts: dict[str, str], time: Callable) -> tuple[str, str]:
    """The best script under the first build, and then the best build for that."""
    time, first = functools.cache(time), next(iter(BUILDS))
    script = min(scripts, key=lambda name: time(BUILDS[first], scripts[name]))
    return min(BUILDS, key=lambda name: time(BUILDS[name], scripts[script])), script


def _describe(runs: list[tuple]) -> str:
    ordered = sorted(runs, key=lambda each: each[0])
    _, true, peer_s, ours, _ = ordered[len(runs) // 2]
    shares = {use: s / ours["core_s"] for use, s in ours["spent"].items()}
    uses = " ".join(f"{use[:9]} {share:.2f}" for use, share in shares.items() if share >= 0.05)
    return (
        f"{statistics.median(each[0] for each in runs):.2f} (worst {ordered[0][0]:.2f}), "
        f"true {true:.2f}; {ours['wall_s']:.1f} s, LAMMPS {peer_s:.1f}; "
        f"in tasks {shares['simulation'] + shares['analysis']:.2f}; {uses}"
    )


def _lockstep(folder: Path, command: Path, shape: tuple[int, int], out: str) -> tuple[dict, bytes]:
    call(
        [command, "run", "run.toml", "--nodes", shape[0], "--cores", shape[1], "--out", out], folder
    )
    summary = json.loads((folder / out / "summary.json").read_text())
    return summary, (folder / out / "results.jsonl").read_bytes()


@click.command(epilog=f"The studies are {', '.join(STUDIES)}.")
@click.argument("jobs", nargs=-1, required=True)
@click.option("--shape", type=(int, int), default=(2, 16), help="Local nodes, and cores a node.")
@click.option("--repeats", default=1, help="Runs of each side, in turns.")
@click.option("--quick", is_flag=True, help="Try only LAMMPS's first setting.")
@click.option(
    "--lockstep",
    "commands",
    type=click.Path(exists=True, path_type=Path),
    default=[BIN / "lockstep"],
    multiple=True,
    help="Give it several times to run several releases in turn. The first is recorded.",
)
@click.option("--peer", type=click.Path(exists=True, path_type=Path), default="build/tuned-lammps")
@click.option("--record", type=click.File("a"), help="Also append each job as a JSON line.")
def main(jobs, shape, repeats, quick, commands, peer, record) -> None:
    programs = peer.resolve() / "bin"
    cpus = sorted(os.sched_getaffinity(0))[: shape[0] * shape[1]]
    for job in jobs:
        size, *more = job.split()
        name, _, grain = size.partition("@")
        study, scripts = STUDIES[name], _scripts(STUDIES[name])
        with tempfile.TemporaryDirectory(prefix="lockstep-grain-") as scratch:
            folder, releases = Path(scratch), [[] for _ in commands]
            atoms = study.write(folder, int(grain or GRAIN) * len(cpus), len(cpus), more)
            time = functools.partial(_lammps, folder, cpus, programs)
            build, script = ("intel", next(iter(scripts))) if quick else _tune(scripts, time)
            for repeat in range(repeats):
                peer_s, pair_s, energy = time(BUILDS[build], scripts[script])
                for at, runs in enumerate(releases):
                    ours, results = _lockstep(
                        folder, commands[at].resolve(), shape, f"out-{at}-{repeat}"
                    )
                    last = json.loads(results.splitlines()[-1])["total_energy"]
                    if abs(last / energy - 1) > _AGREEMENT or (runs and results != runs[0][-1]):
                        raise click.ClickException(
                            f"{job} ends with {last}, and LAMMPS with {energy}"
                        )
                    analysis_s = ours["spent"]["analysis"] / len(cpus)
                    ratio, true = (
                        (each + analysis_s) / ours["wall_s"] for each in (peer_s, pair_s)
                    )
                    runs.append((ratio, true, peer_s, ours, results))
        click.echo("\n  ".join([f"{job}, against {build}, {script}:", *map(_describe, releases)]))
        if record:
            ratios, trues = zip(*sorted(each[:2] for each in releases[0]), strict=True)
            found = {"study": name, "grain": atoms / len(cpus), "ratios": ratios}
            print(json.dumps(found | {"true": trues[repeats // 2]}), file=record, flush=True)


if __name__ == "__main__":
    main()
