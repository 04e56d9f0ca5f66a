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
import statistics
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import click

from benchmarks import jobs
from benchmarks.jobs import BIN, Loop, Outcome, Site
from benchmarks.md.studies import GRAIN, STEP_S, STEPS, STUDIES, Study, crystal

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
_TRIAL_S = 0.5  # The one step by which LAMMPS's settings are compared.


class Pair(NamedTuple):
    """A run of each side."""

    peer: Loop
    ours: Outcome

    def ratio(self, peer_s: float | None = None) -> float:
        summary = self.ours.summary
        analysis_s = summary["spent"]["analysis"] / summary["cores"]
        return ((peer_s or self.peer.seconds) + analysis_s) / summary["wall_s"]

    def steady_ratio(self) -> float:
        """Without our first step, in which the ranks start, and without the last analysis."""
        steps = len(self.ours.results)
        return self.ratio() * self.ours.summary["wall_s"] / steps / self.ours.step_s()


def _scripts(study: Study) -> dict[str, str]:
    """The lines to try in LAMMPS's script, by name."""
    scripts = EVEN if study.shape is crystal and len(study.material.masses) == 1 else UNEVEN
    if study.material.style.startswith("lj/"):
        scripts = scripts | {f"{k}, newton off": f"{v}\nnewton off on" for k, v in scripts.items()}
    return scripts


def time_peer(site: Site, folder: Path, programs: Path, command: str, tuning: str) -> Loop:
    (folder / "tuning").write_text(tuning + "\n")
    [loop] = site.lammps(folder / "in.peer", programs, command)
    return loop


def _tune(scripts: dict[str, str], time: Callable) -> tuple[str, str]:
    """The best script under the first build, and then the best build for that."""
    time, first = functools.cache(time), next(iter(BUILDS))
    script = min(scripts, key=lambda name: time(BUILDS[first], scripts[name]).seconds)
    return min(BUILDS, key=lambda name: time(BUILDS[name], scripts[script]).seconds), script


def _describe(pairs: list[Pair]) -> str:
    ratios, middle = [each.ratio() for each in pairs], _middle(pairs)
    steady = [each.steady_ratio() for each in pairs]
    return (
        f"{statistics.median(ratios):.2f} (worst {min(ratios):.2f}), "
        f"steady {statistics.median(steady):.2f} (worst {min(steady):.2f}), "
        f"true {middle.ratio(middle.peer.pair_s):.2f}; {middle.ours.step_s():.1f} s a step; "
        + jobs.largest(middle.ours.shares(), 0.05)
    )


def _middle(pairs: list[Pair]) -> Pair:
    return sorted(pairs, key=Pair.ratio)[len(pairs) // 2]


def _check(job: str, pairs: list[Pair]) -> None:
    peer, ours = pairs[-1]
    last, energy = ours.results[-1]["total_energy"], peer.thermo[-1, 1]
    if abs(last / energy - 1) > _AGREEMENT:
        raise click.ClickException(f"{job} ends with {last}, and LAMMPS with {energy}")
    if ours.lines != pairs[0].ours.lines:
        raise click.ClickException(f"two runs of {job} differ")


@click.command(epilog=f"The studies are {', '.join(STUDIES)}.")
@click.argument("names", nargs=-1, required=True)
@jobs.shape_option
@click.option("--steps", default=STEPS, type=click.IntRange(2))
@click.option("--step-s", default=STEP_S, help="About the least time of a step.")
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
@click.option("--tunings", type=click.Path(path_type=Path), help="Keeps LAMMPS's best settings.")
@click.option("--record", type=click.File("a"), help="Also append each job as a JSON line.")
def main(names, shape, steps, step_s, repeats, quick, commands, peer, tunings, record) -> None:
    tuned = json.loads(tunings.read_text()) if tunings and tunings.exists() else {}
    sites = [Site(*shape, command=each.resolve()) for each in commands]
    cores = sites[0].cores
    for job in names:
        size, *more = job.split()
        name, _, grain = size.partition("@")
        study, scripts = STUDIES[name], _scripts(STUDIES[name])
        with tempfile.TemporaryDirectory(prefix="lockstep-grain-") as scratch:
            folder, releases = Path(scratch), [[] for _ in sites]
            write = functools.partial(study.write, folder, int(grain or GRAIN) * cores, cores, more)
            time = functools.partial(time_peer, sites[0], folder, peer.resolve() / "bin")
            if not quick and job not in tuned:
                write(steps=1, step_s=_TRIAL_S)
                tuned[job] = _tune(scripts, time)
                if tunings:
                    tunings.write_text(json.dumps(tuned))
            build, script = tuned.get(job, ("intel", next(iter(scripts))))
            atoms = write(steps=steps, step_s=step_s)
            for repeat in range(repeats):
                loop = time(BUILDS[build], scripts[script])
                for at, (site, pairs) in enumerate(zip(sites, releases, strict=True)):
                    ours = site.run(folder / "run.toml", folder / f"out-{at}-{repeat}")
                    pairs.append(Pair(loop, ours))
                    _check(job, pairs)
        click.echo("\n  ".join([f"{job}, against {build}, {script}:", *map(_describe, releases)]))
        if record:
            ratios, middle = sorted(each.ratio() for each in releases[0]), _middle(releases[0])
            found = {"study": name, "grain": atoms / cores, "ratios": ratios}
            found["true"] = middle.ratio(middle.peer.pair_s)
            print(json.dumps(found), file=record, flush=True)


if __name__ == "__main__":
    main()
