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
log = []
import numpy as np, glob
def procs():
    out = {}
    if found[0]._rank.number == 0:
        for f in glob.glob("/proc/[0-9]*/task/*/schedstat"):
            try:
                a = open(f).read().split(); pid = f.split("/")[2]
                out[f] = (open(f"/proc/{pid}/comm").read().strip() + ":" + open(f"/proc/{pid}/cmdline").read().replace(chr(0), " ")[-0:].split("lockstep")[-1][:14], int(a[0]), int(a[2]), pid)
            except OSError: pass
    return out, time.time()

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
            log.append((name, times[0]))
            if name == "save" and function.__name__ == "_state" and len(found) > 2 and self._rank.number == 0:
                json.dump([found[2], procs()], open(f"{FOLDER}/procs.json", "w"))
            if name == "read":
                found[:] = self, 0
            elif name == "rest" and not given[0].number:
                spent.clear(); log.clear()
                self._placement.domain.tile.trace[0, 0] = 0
                self._placement.domain.tile.marks[:15] = 0
                found.append(procs())
                found[1] = self._placement.domain.tile.clocks.copy()
            elif name == "rest":
                clocks = (self._placement.domain.tile.clocks - found[1]) / 1e9
                t = self._placement.domain.tile.trace
                np.save(f"{FOLDER}/trace-{self._rank.number:02}.npy", t[1 : t[0, 0]])
                np.save(f"{FOLDER}/marks-{self._rank.number:02}.npy", self._placement.domain.tile.marks)
                json.dump([log, self._placement.skin, self._placement.boldness], open(f"{FOLDER}/log-{self._rank.number}.json", "w"))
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


def analyse(folder, rounds):
    t = [np.load(f) for f in sorted(folder.glob("trace-*"))]
    t = np.array([x[-min(map(len, t)):] for x in t]).astype(float) / 1e3
    d = np.diff(t[:, :, :9], axis=1); s = t[:, 1:, 9:]
    n = d.shape[1] // rounds * rounds
    fold = lambda a: a[:, :n].reshape(len(a), -1, rounds, a.shape[2]).sum(2)
    d, s = fold(d), fold(s)
    renew = d[:, :, 7].sum(0) > 0
    busy, wall = d[:, :, :5].sum(2), d[:, :, 8].mean(0)
    med = np.median(wall); calm = ~renew & (wall < 1.5 * med)
    f = lambda a: " ".join(f"{x:.0f}" for x in np.ravel(a))
    o = f" us: wall mean {wall.mean():.0f} q10/50/90 {f(np.percentile(wall, [10, 50, 90]))}; slow {(wall - med)[~renew & ~calm].sum() / len(wall):.0f} n {(~renew & ~calm).sum()}/{len(wall)}; renew {(wall - med)[renew].sum() / len(wall):.0f} n {renew.sum()} med sort {np.median(d[:, renew, 6].mean(0)):.0f} list {np.median(d[:, renew, 7].mean(0)):.0f} max {np.median(d[:, renew, 7].max(0)):.0f} rest {f(np.median(d[:, renew, :6].mean(0), 0))}\n"
    b = busy[:, calm]
    o += f" calm: {f(d[:, calm, :6].mean((0, 1)))}; stages {f(s[:, calm].mean((0, 1)))}; maxbusy by window " + " ".join(f"{w}:{b[:, : b.shape[1] // w * w].reshape(len(b), -1, w).mean(2).max(0).mean():.0f}" for w in (1, 4, 16, 64, 256, 1024) if w < b.shape[1]) + f" mean {b.mean():.0f}"
    lag = lambda w: (lambda m: (m[:, 1:] / m[:, :-1] * m[:, :-1].mean(0)).max(0).mean())(b[:, : b.shape[1] // w * w].reshape(len(b), -1, w).mean(2))
    o += f" lagged {lag(1):.0f} {lag(16):.0f}\n"
    mid = np.flatnonzero(calm)[calm.sum() // 2 :][:16]
    o += " terms " + f(d[:16, mid, 0].mean(1)) + "; border " + f(s[:16, mid, 5].mean(1)[::2]) + "; links " + f(d[:16, mid, 3].mean(1)) + "\n"
    m = np.sum([np.load(x) for x in folder.glob('marks-*')], 0)
    o += ' ' + ' '.join(f'{k} {a / n / 1e3:.0f}+{w / n / 1e3:.0f}' for k, (a, w, n) in zip('addr swap deal views fill ghosts list match'.split(), m)) + '\n'
    log, skin, bold = json.loads((folder / "log-1.json").read_text())
    by = {}
    for k, v in log: by.setdefault(k, []).append(v * 1e3)
    o += f" skin {skin:.2f} bold {bold:.2f} ms " + ", ".join(f"{k} {len(v)}x{np.mean(v):.1f}" for k, v in by.items() if sum(v) > 5) + "\n"
    (a, t0), (b, t1) = json.loads((folder / "procs.json").read_text())
    by = {}
    for k in a.keys() & b.keys():
        e = by.setdefault((a[k][3], a[k][0]), [0, 0]); e[0] += (b[k][1] - a[k][1]) / 1e7 / (t1 - t0); e[1] += (b[k][2] - a[k][2]) / (t1 - t0)
    o += " others " + ", ".join(f"{k[1][:22]} {v[0]:.1f}%/{v[1]:.0f}" for k, v in sorted(((k, v) for k, v in by.items() if v[0] < 50), key=lambda e: -e[1][0])[:4])
    return o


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
            more = analyse(folder, 2 if name in ('eam','npt','front') else 1)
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
            f"{sum(phases.values())[0]:.0f}: {', '.join(shown)}; {', '.join(tiles)}\n{more}"
        )


if __name__ == "__main__":
    main()
