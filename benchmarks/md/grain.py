"""Lockstep against the ideal peer: tuned LAMMPS under MPI, plus our analysis spread perfectly.

    python -m benchmarks.md.grain snap meam tersoff eam
    python -m benchmarks.md.grain particle@500 front@20000 --repeats 3
    python -m benchmarks.md.grain 'tersoff@1200 grid=[4,2,2]' --shape 2 4

After the @ come the atoms a core, 1,200 by default, and then more keys for the run file. Lockstep
saves two copies and renders; LAMMPS only simulates, with the best of several settings.
Build it first: benchmarks/md/build-tuned-lammps.sh build/tuned-lammps
"""

import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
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


def _tunings(study: Study) -> list[tuple[str, str, str]]:
    """The settings to try: each one's name, LAMMPS's command, and lines for its script."""
    scripts = EVEN if study.shape is crystal and len(study.material.masses) == 1 else UNEVEN
    if study.material.style.startswith("lj/"):
        scripts = scripts | {f"{k}, newton off": f"{v}\nnewton off on" for k, v in scripts.items()}
    return [(f"{b}, {s}", BUILDS[b], scripts[s]) for b in BUILDS for s in scripts]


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
@click.option("--quick", is_flag=True, help="Try only LAMMPS's first setting, once for equal jobs.")
@click.option("--lockstep", type=click.Path(exists=True, path_type=Path), default=BIN / "lockstep")
@click.option("--peer", type=click.Path(exists=True, path_type=Path), default="build/tuned-lammps")
@click.option("--record", type=click.File("a"), help="Also append each job as a JSON line.")
def main(jobs, shape, repeats, quick, lockstep, peer, record) -> None:
    programs = peer.resolve() / "bin"
    cpus, peers = sorted(os.sched_getaffinity(0))[: shape[0] * shape[1]], {}
    for job in jobs:
        size, *more = job.split()
        name, _, grain = size.partition("@")
        study = STUDIES[name]
        tunings = _tunings(study)[: 1 if quick else None]
        with tempfile.TemporaryDirectory(prefix="lockstep-grain-") as scratch:
            folder, runs = Path(scratch), []
            atoms = study.write(folder, int(grain or GRAIN) * len(cpus), len(cpus), more)
            for repeat in range(repeats):
                if not (quick and size in peers):
                    tried = [(_lammps(folder, cpus, programs, *each[1:]), each) for each in tunings]
                    peers[size], tunings = min(tried), [min(tried)[1]]
                (peer_s, pair_s, energy), (tuning, *_) = peers[size]
                ours, results = _lockstep(folder, lockstep.resolve(), shape, f"out-{repeat}")
                last = json.loads(results.splitlines()[-1])["total_energy"]
                if abs(last / energy - 1) > _AGREEMENT or (runs and results != runs[0][-1]):
                    raise click.ClickException(f"{job} ends with {last}, and LAMMPS with {energy}")
                analysis_s = ours["spent"]["analysis"] / len(cpus)
                ratio, true = ((each + analysis_s) / ours["wall_s"] for each in (peer_s, pair_s))
                runs.append((ratio, true, peer_s, ours, results))
        ratios = sorted(each[0] for each in runs)
        _, true, peer_s, ours, _ = sorted(runs, key=lambda each: each[0])[len(runs) // 2]
        shares = {use: s / ours["core_s"] for use, s in ours["spent"].items()}
        uses = " ".join(f"{use[:9]} {share:.2f}" for use, share in shares.items() if share >= 0.03)
        click.echo(
            f"{job}: {statistics.median(ratios):.2f} (worst {ratios[0]:.2f}), true {true:.2f}; "
            f"{ours['wall_s']:.1f} s, LAMMPS {peer_s:.1f} ({tuning}); {uses}"
        )
        if record:
            found = {"study": name, "grain": atoms / len(cpus), "ratios": ratios, "true": true}
            print(json.dumps(found), file=record, flush=True)


if __name__ == "__main__":
    main()
