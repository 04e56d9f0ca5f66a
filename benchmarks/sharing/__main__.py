"""python -m benchmarks.sharing crowd bursts flood first viewers"""

import itertools
import json
import os
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.sharing import viewers
from benchmarks.sharing.crowd import Crowd, Sample, arrivals, bursts, figures
from benchmarks.sharing.lab import Job, Lab, running_lab
from lockstep.protocol.record import Phase

SMALL = Job(partitions=4, steps=5, task_s=0.05)


def crowd(lab: Lab, people: Crowd) -> dict:
    began, samples = time.monotonic(), []

    def arrive(user: str):
        at_s, job = people[user]
        time.sleep(max(0.0, began + at_s - time.monotonic()))
        return lab.submit(user, job)

    with ThreadPoolExecutor(len(people)) as pool:
        futures = {user: pool.submit(arrive, user) for user in people}
        while not samples or samples[-1].ended < len(people):
            time.sleep(0.5)
            records = [each.record for each in lab.admin.status().runs]
            samples.append(Sample(time.monotonic() - began, records))
            for future in futures.values():
                if future.done():
                    future.result()
    for user, future in futures.items():
        lab.check(future.result(), people[user][1])
    return figures(people, samples, lab.cores)


def flood(lab: Lab, draw: random.Random) -> dict:
    """The time to a newcomer's first result, before and after another user submits 20 runs."""
    alone = _first_results_s(lab, "early", 3)
    for _ in range(20):
        job = Job(32, 10_000, tasks=4, task_s=0.3, noise=0.15, seed=draw.randrange(99))
        lab.submit("eager", job)
    time.sleep(8)
    behind, status = _first_results_s(lab, "late", 3), lab.admin.status()
    return {
        "alone_s": alone,
        "behind_20_runs_s": behind,
        "queued": sum(run.record.phase is Phase.QUEUED for run in status.runs),
        "busy": round(statistics.fmean(node.busy for node in status.nodes), 3),
    }


def _first_results_s(lab: Lab, group: str, users: int) -> list[float]:
    """From the call of `submit` to the first result in hand."""
    return [round(lab.first_result_s(f"{group}{n}", SMALL), 3) for n in range(users)]


CASES = {
    "crowd": lambda lab, draw: crowd(lab, arrivals(draw)),
    "bursts": lambda lab, draw: crowd(lab, bursts(draw)),
    "flood": flood,
    "first": lambda lab, draw: {"first_result_s": _first_results_s(lab, "user", 7)},
    "viewers": lambda lab, draw: viewers.compare(lab),
}


@click.command()
@click.argument("cases", nargs=-1, required=True, type=click.Choice(list(CASES)))
@click.option("--cluster", nargs=2, default=(32, 16), metavar="NODES CORES")
@click.option("--seed", "seeds", multiple=True, default=[0])
@click.option("--data", type=click.Path(path_type=Path), help="Where the nodes save.")
def main(cases: list[str], cluster: tuple[int, int], seeds: list[int], data: Path | None) -> None:
    """Prints a JSON line for each case and seed. It needs about three idle cores."""
    for case, seed in itertools.product(cases, seeds):
        with running_lab(*cluster, data) as lab:
            found = CASES[case](lab, random.Random(seed))
        labels = ["virtual cores", "sleeping tasks"]
        head = {"case": case, "seed": seed, "labels": labels, "load": round(os.getloadavg()[1])}
        click.echo(json.dumps(head | found))


main()
