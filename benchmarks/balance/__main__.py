"""Plays workloads drawn at random: `python -m benchmarks.balance FIRST COUNT`."""

import argparse
import json
import multiprocessing
import os
import statistics
from pathlib import Path

from benchmarks.balance import family, trial


def _play(policy, seed):
    kind, load = family.draw(seed)
    return {"seed": seed, "kind": kind, **trial.play(load, policy)._asdict()}


def _line(label, rows):
    ordered = sorted(row["efficiency"] for row in rows)
    worst = statistics.fmean(ordered[: max(1, len(rows) // 10)])
    moved, shipped = (statistics.fmean(row[key] for row in rows) for key in ("moved", "shipped"))
    mean = statistics.fmean(ordered)
    return f"{label:9} {len(rows):4} {mean:6.3f} {worst:12.3f} {moved:6.0f} {shipped:8.0f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int)
    parser.add_argument("--record", type=Path, help="keeps every run, as JSON")
    parser.add_argument("--policy", default="auto")
    options = parser.parse_args()
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        seeds = range(options.first, options.first + options.count)
        rows = pool.starmap(_play, [(options.policy, seed) for seed in seeds], chunksize=1)
    if options.record:
        options.record.write_text(json.dumps(rows))
    print("kind      runs   mean  worst tenth  moved  shipped")
    for kind in family.KINDS:
        if some := [row for row in rows if row["kind"] == kind]:
            print(_line(kind, some))
    print(_line("all", rows))


if __name__ == "__main__":
    main()
