"""Where md's ranks spend their time, in core-nanoseconds for an atom and a timestep.

    python -m benchmarks.md.phases lj npt eam@30000 --shape 2 4

The jobs are those of `grain`. A phase leaves out those within it. After a + come its waits.
The first step is left out. Last come the tiles' own clocks, which divide the compiled code.
"""

import json
import tempfile
import tomllib
from pathlib import Path

import click
import numpy as np

from benchmarks.jobs import BIN, call, shape_option
from benchmarks.md.studies import GRAIN, STEP_S, STEPS, STUDIES

_CLOCKS = ("terms", "helping", "adding", "links", "moving", "waiting", "sorting", "listing")
_TIMED = """
import collections, json, os, time
from lockstep.apps import md
from lockstep.apps.md.timestep import crew, legs, placement, rounds
from lockstep.apps.md.timestep import simulation, tiling, worker

spent, stack, found = collections.defaultdict(lambda: [0.0, 0.0]), [[0.0, 0.0]], []
waits = [0.0] * 3

def waited():
    if not found:
        return 0.0
    at = found[0]._placement
    now = at.crew.standing.item(crew.WAITED) / 1e9, at._post.waited_s
    waits[2] += sum(x - was * (was <= x) for x, was in zip(now, waits))  # A muster resets them.
    waits[:2] = now
    return waits[2]

def timed(kind, method, name):
    function = getattr(kind, method)

    def wrapper(self, *given):
        stack.append([0.0, 0.0])
        began, before = time.perf_counter(), waited()
        try:
            return function(self, *given)
        finally:
            times, inner = (time.perf_counter() - began, waited() - before), stack.pop()
            for at in (0, 1):
                spent[name][at] += times[at] - inner[at]
                stack[-1][at] += times[at]
            if name == "read":
                found[:] = self, 0
            elif name == "rest" and not given[0].number:
                spent.clear()
                found[1] = self._placement.domain.tile.clocks.copy()
            elif name == "rest":
                clocks = (self._placement.domain.tile.clocks - found[1]) / 1e9
                with open(f"{FOLDER}/rank-{os.getpid()}.json", "w") as file:
                    json.dump([spent, clocks.tolist()], file)

    setattr(kind, method, wrapper)

for each in [
    (simulation.Simulation, "_read", "read"),
    (simulation.Simulation, "_step", "rest"),
    (simulation.Simulation, "_join", "rest"),
    (simulation.Simulation, "_muster", "muster"),
    (simulation.Simulation, "_state", "save"),
    (simulation.Simulation, "_save", "save"),
    (placement.Placement, "begin", "plan"),
    (placement.Placement, "plan", "cut"),
    (placement.Placement, "renew", "renew"),
    (tiling.Tiling, "fit", "tiling"),
    (rounds.Rounds, "evaluate", "forces"),
    (legs.Legs, "run", "legs"),
    (worker.Worker, "_move", "move"),
    (worker.Worker, "_find_forces", "vote"),
    (worker.Worker, "_add_up", "sums"),
]:
    timed(*each)
program = md.build(KEYS)
"""


@click.command(epilog=f"The studies are {', '.join(STUDIES)}.")
@click.argument("jobs", nargs=-1, required=True)
@shape_option
@click.option("--steps", default=STEPS)
@click.option("--step-s", default=STEP_S)
def main(jobs, shape, steps, step_s) -> None:
    cores, options = shape[0] * shape[1], ["--nodes", shape[0], "--cores", shape[1], "--out", "out"]
    for job in jobs:
        name, _, grain = job.partition("@")
        with tempfile.TemporaryDirectory(prefix="lockstep-phases-") as scratch:
            folder = Path(scratch)
            atoms = STUDIES[name].write(
                folder, int(grain or GRAIN) * cores, cores, [], steps, step_s
            )
            keys = tomllib.loads((folder / "run.toml").read_text())
            del keys["app"]
            (folder / "timed.py").write_text(f"KEYS, FOLDER = {keys!r}, {scratch!r}\n{_TIMED}")
            call([BIN / "lockstep", "run", "timed.py", *options], folder)
            summary = json.loads((folder / "out/summary.json").read_text())
            found = [json.loads(each.read_text()) for each in folder.glob("rank-*.json")]
        ranks, clocks = zip(*found, strict=True)
        unit, later = (1e9 / (atoms * keys["timesteps_per_step"] * n) for n in (steps, steps - 1))
        phases = {
            name: np.sum([each.get(name, [0, 0]) for each in ranks], axis=0) * later
            for name in {name: 0 for each in ranks for name in each}
        }
        tiles = (
            f"{name} {x:.0f}" for name, x in zip(_CLOCKS, np.sum(clocks, 0) * later, strict=False)
        )
        shown = (
            f"{name} {whole - waits:.0f}" + f"+{waits:.0f}" * bool(waits >= 1)
            for name, (whole, waits) in phases.items()
            if whole >= 1
        )
        click.echo(
            f"{job}: run {summary['core_s'] * unit:.0f} ({summary['wall_s']:.2f} s), analysis "
            f"{summary['spent']['analysis'] * unit:.0f}, {len(ranks)} ranks "
            f"{sum(phases.values())[0]:.0f}: {', '.join(shown)}; {', '.join(tiles)}"
        )


if __name__ == "__main__":
    main()
