"""python -m benchmarks.recovery --help"""

import json
import statistics
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.recovery import leader, power_cuts
from benchmarks.recovery.saturation import saturate
from benchmarks.recovery.trials import EVENTS, measure
from tests.faults import sandbox


@click.group()
def main():
    """How long faults hold a run up, with default settings."""


@main.command()
@click.argument("events", nargs=-1, type=click.Choice(list(EVENTS)))
@click.option("--trials", default=20, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--jobs", default=4, show_default=True, help="Clusters at a time.")
@click.option(
    "--burn", is_flag=True, help="Tasks use the CPU, on 4 nodes of 1 core. Else they sleep."
)
@click.option("--record", type=click.File("a"), help="Keeps each trial as a JSON line.")
def run(events, trials, first_seed, jobs, burn, record):
    """Time each event on 4 stand-in machines with virtual cores, 3 controllers and etcd."""
    if not sandbox.available():
        raise click.ClickException("this needs user namespaces, ip and nft")

    def attempt(event, seed):
        with tempfile.TemporaryDirectory() as folder:
            row = sandbox.call(measure, event, seed, burn, Path(folder))
        print(json.dumps(row), file=record or sys.stderr, flush=True)
        return row

    seeds = range(first_seed, first_seed + trials)
    with ThreadPoolExecutor(jobs) as pool:
        rows = [pool.submit(attempt, event, seed) for event in events or EVENTS for seed in seeds]
    _print_table(row.result() for row in rows)


@main.command()
@click.argument("records", nargs=-1, required=True, type=click.File())
def table(records):
    """Print the table of recorded trials."""
    _print_table(json.loads(line) for file in records for line in file)


@main.command()
@click.option("--cluster", type=Path, help="The access file of a running cluster.")
@click.option("--minutes", default=30.0, show_default=True)
def saturation(cluster, minutes):
    """Keep all cores busy. Fails if that causes an eviction or a failover."""
    print(json.dumps(figures := saturate(cluster, minutes)))
    sys.exit(any(figures[name] for name in ("evicted", "recoveries", "failovers")))


def _print_table(rows):
    groups = defaultdict(list)
    for row in rows:
        groups[row["event"], row["burn"]].append(row)
    print("| Event | Tasks | Goal | Trials | Step, s | Median, s | Worst, s | Rolled back |")
    print("|---" * 8 + "|")
    for (event, burn), group in groups.items():
        seconds = [row["seconds"] for row in group]
        step_s = statistics.median(row["step_s"] for row in group)
        times = (f"{each:.2f}" for each in (step_s, statistics.median(seconds), max(seconds)))
        head = (event, "burning" if burn else "sleeping", EVENTS[event].goal, len(group))
        cells = (*head, *times, sum(row["rolled_back"] for row in group))
        print(f"| {' | '.join(map(str, cells))} |")


@main.command(name="leader")
@click.option("--nodes", default=512, show_default=True)
@click.option("--partitions", default=65_536, show_default=True)
@click.option("--lost", default=1, show_default=True, help="Nodes that the run loses.")
def run_leader(nodes, partitions, lost):
    """The longest time for which a recovery holds the leader."""
    with tempfile.TemporaryDirectory() as folder:
        click.echo(json.dumps(leader.measure(nodes, partitions, lost, Path(folder))))


@main.command(name="power-cuts")
@click.argument("sizes", nargs=-1, type=int)
@click.option("--trials", default=20, show_default=True)
def run_power_cuts(sizes, trials):
    """How often a simulated run on each number of machines needs an operator after a power cut."""
    for nodes in sizes:
        click.echo(json.dumps(power_cuts.count(nodes, trials)))


main()
