"""Runs many seeds: `python -m tests.simulation --seeds 0:20000 --jobs 32`."""

import argparse
import functools
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter

from lockstep.protocol.record import Phase
from tests.promises import history
from tests.simulation.disk_errors import ail
from tests.simulation.faults import FAULTS
from tests.simulation.ordering import give_orders, give_orders_apart, give_orders_with_wrong_dates
from tests.simulation.resting import rest
from tests.simulation.scenario import (
    elastic_gangs,
    gangs,
    heal,
    lasting_gangs,
    malleable_gangs,
    play,
    shuffle,
    waiting_gangs,
)
from tests.simulation.sickness import sicken
from tests.simulation.storage import store, write


def _seeds(text):
    first, _, end = text.partition(":")
    return range(int(first), int(end or int(first) + 1))


def _outcome(options, seed):
    try:
        world, problems = options.play(seed, options.nodes, options.faults)
    except Exception:
        return seed, [traceback.format_exc(limit=-2)], Counter()
    records = world.audit.records.values()
    counts = Counter(
        {
            "simulated seconds": round(world.clock.now),
            "faults": world.faults_begun,
            "steps": sum(record.published + 1 for record in records),
            "starts and recoveries": world.audit.recoveries,
            "tasks shipped": sum(record.totals.tasks_shipped for record in records),
            "partitions moved": sum(record.totals.partitions_moved for record in records),
            "runs finished": sum(record.phase is Phase.FINISHED for record in records),
            "runs that lost every copy": sum("is lost" in record.error for record in records),
        }
    )
    return seed, problems, counts


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", type=_seeds, required=True, help="A:B, or one to tell its story")
    parser.add_argument("--nodes", type=int, help="instead of 2 to 8")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, metavar="NAME", help="only these")
    parser.add_argument(
        "--healing",
        dest="play",
        action="store_const",
        const=heal,
        default=play,
        help="judge P5 in runs that never end",
    )
    parser.add_argument(
        "--storage",
        dest="play",
        action="store_const",
        const=store,
        help="also spread results, keep snapshots and delete a run",
    )
    parser.add_argument(
        "--writing",
        dest="play",
        action="store_const",
        const=write,
        help="the same, with files that the results only name",
    )
    parser.add_argument(
        "--disk-errors",
        dest="play",
        action="store_const",
        const=ail,
        help="drain and lose disks while others cannot answer",
    )
    parser.add_argument(
        "--resting",
        dest="play",
        action="store_const",
        const=rest,
        help="judge the copies of runs that are stopped or queued",
    )
    parser.add_argument(
        "--moving",
        dest="play",
        action="store_const",
        const=shuffle,
        help="move partitions in every step",
    )
    parser.add_argument(
        "--ordering",
        dest="play",
        action="store_const",
        const=give_orders,
        help="judge users' orders among restores of the ledger",
    )
    parser.add_argument(
        "--giving-up",
        dest="play",
        action="store_const",
        const=give_orders_apart,
        help="the same, while machines are given up and return",
    )
    parser.add_argument(
        "--wrong-dates",
        dest="play",
        action="store_const",
        const=give_orders_with_wrong_dates,
        help="the same, with wrong clocks and an emptied disk",
    )
    parser.add_argument(
        "--gangs", dest="kind", action="store_const", const=gangs, help="simulate with gangs"
    )
    parser.add_argument(
        "--elastic", dest="kind", action="store_const", const=elastic_gangs, help="or elastic ones"
    )
    kinds = {"malleable": malleable_gangs, "lasting": lasting_gangs, "waiting": waiting_gangs}
    for name, kind in kinds.items():
        parser.add_argument(
            f"--{name}", dest="kind", action="store_const", const=kind, help=f"or {name} ones"
        )
    parser.add_argument(
        "--sick",
        dest="play",
        action="store_const",
        const=sicken,
        help="also make one node sick",
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--history", help="with one seed: the file to save its history in")
    options = parser.parse_args()
    if options.kind:
        options.play = functools.partial(options.kind, like=options.play)
    if len(options.seeds) == 1:
        world, problems = options.play(options.seeds[0], options.nodes, options.faults)
        if options.history:
            history.save(world.history, options.history)
        print("\n".join([*world.story, *(problems or ["All promises held."])]))
        return bool(problems)
    began, failures, totals = time.monotonic(), 0, Counter()
    # Each seed has a process of its own, so that it plays as it does alone.
    with multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=1) as pool:
        work = functools.partial(_outcome, options)
        for seed, problems, counts in pool.imap_unordered(work, options.seeds):
            totals += counts
            failures += bool(problems)
            if problems:
                print(f"seed {seed}: {problems[0]}", flush=True)
    print(", ".join(f"{count:,} {name}" for name, count in totals.items()))
    print(f"{failures} of {len(options.seeds):,} seeds failed, in {time.monotonic() - began:.0f} s")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
