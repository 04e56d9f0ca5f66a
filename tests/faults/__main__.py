"""Long campaigns of faults on real processes: python -m tests.faults --help"""

import functools
import itertools
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from lockstep.cluster.hosts.hosts import read_share
from tests.faults import chaos, elsewhere, sandbox
from tests.faults.catalogue import FAULTS, MOMENTS
from tests.faults.loads import SLEEPING
from tests.faults.scenario import LASTS_S, Scenario, play

_jobs = click.option("--jobs", default=4, show_default=True, help="Clusters at a time.")
_seed = click.option("--seed", default=0, show_default=True)
_loads = click.option("--loads", default="uneven,random", show_default=True, help="Or md, dot.")


@click.group()
def main():
    """Each line of output names a scenario, which `replay` takes."""


@main.command()
@click.argument("names", nargs=-1, type=click.Choice(sorted(FAULTS)))
@click.option("--lasts", default=LASTS_S, show_default=True, help="Seconds.")
@_loads
@_seed
@_jobs
def alone(names, lasts, loads, seed, jobs):
    """Each fault by itself, at a random moment."""
    rng = random.Random(seed)
    _campaign([_draw((name,), lasts, loads, rng) for name in names or FAULTS], jobs)


@main.command()
@click.option("--count", default=100, show_default=True)
@_loads
@_seed
@_jobs
def pairs(count, loads, seed, jobs):
    """Overlapping pairs of faults, without repeats."""
    rng = random.Random(seed)
    chosen = rng.sample(list(itertools.product(FAULTS, repeat=2)), count)
    _campaign([_draw(pair, rng.choice([1, 3, LASTS_S]), loads, rng) for pair in chosen], jobs)


@main.command()
@click.argument("scenarios", nargs=-1, required=True, type=Scenario.parse)
@_jobs
def replay(scenarios, jobs):
    """The same faults on the same victims. The timing is never quite the same."""
    _campaign(scenarios, jobs)


@main.command("chaos")
@click.argument("folder", type=Path)
@click.argument("names", nargs=-1, type=click.Choice(sorted(FAULTS)))
@click.option("--rounds", default=len(FAULTS), show_default=True)
@click.option("--overlap", default=1, show_default=True, help="Faults in each round.")
@click.option("--load", default="random", show_default=True)
@click.option("--scale", default=1.0, show_default=True, help="Stretches the load's steps.")
@click.option("--host", type=Path, help="A host's file: strike only there, until SIGTERM.")
@click.option("--turn", type=(int, int), metavar="I N", help="With --host: it is the Ith of N.")
@click.option("--every", default=45.0, show_default=True, help="With --host: seconds a turn.")
@_seed
def chaos_command(folder, names, host, turn, every, seed, **options):
    """Fault after fault on one cluster. FOLDER gets the history.

    By itself, it starts a cluster on this machine, and judges the run at the end. With --host, it
    is one of the commands for a cluster on separate machines: see `watch`, `follow` and `judge`.
    """
    if host is None:
        folder.mkdir(parents=True)
        faults = names or tuple(FAULTS)
        strike = functools.partial(
            chaos.on_one_machine, folder.absolute(), faults, seed=seed, **options
        )
        record = sandbox.call(strike)
        print(f"every promise held: {record.published + 1} steps; {record.totals}")
        return
    if names or not (turn and 1 <= turn[0] <= turn[1]):
        raise click.UsageError("--host takes no fault's name, and needs a turn such as --turn 2 5")
    share = read_share(host.read_bytes())
    folder.mkdir(parents=True, exist_ok=True)
    with elsewhere.recording(folder / f"chaos-{share.name}.jsonl") as note:
        chaos.on_this_host(share, *turn, every, seed, note, elsewhere.until_sigterm())


def _draw(faults, lasts_s, loads, rng):
    needs_etcd = any("etcd" in FAULTS[name].needs for name in faults)
    ledger = "etcd" if needs_etcd else rng.choice(["etcd", "sqlite"])
    load = rng.choice(loads.split(","))
    moments = [m for m in MOMENTS if m != "full_lag" or load in SLEEPING]
    shared = ledger == "etcd" and rng.random() < 0.3
    return Scenario(faults, rng.choice(moments), load, ledger, lasts_s, shared, rng.randrange(1000))


def _campaign(scenarios, jobs):
    with ThreadPoolExecutor(jobs) as pool:
        outcomes = list(pool.map(_try, scenarios))
    counts = (f"{outcomes.count(word)} {word}" for word in ("passed", "failed", "skipped"))
    print(", ".join(counts))
    sys.exit("failed" in outcomes)


def _try(scenario):
    if scenario.needs_sandbox and not sandbox.available():
        return "skipped"
    folder, began = Path(tempfile.mkdtemp(prefix="faults-")), time.monotonic()
    try:
        record = sandbox.call(play, scenario, folder)
    except AssertionError as error:
        print(f"FAILED {scenario}\n{error}", flush=True)
        return "failed"
    shutil.rmtree(folder)
    took = f"{time.monotonic() - began:.0f} s, {record.totals.recoveries} recoveries"
    print(f"passed {scenario} ({took})", flush=True)
    return "passed"


for command in (elsewhere.watch, elsewhere.follow, elsewhere.judge):
    main.add_command(command)
main()
