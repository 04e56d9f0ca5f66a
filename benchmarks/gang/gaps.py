"""What happens between a gang's turns, from a traced run of one of md's studies or a LAMMPS job.

python -m benchmarks.gang.gaps lj lj@30000 charges --shape 2 16
"""

import itertools
import json
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import click

import lockstep
from benchmarks.jobs import shape_option
from benchmarks.lammps import ideal_peer
from benchmarks.md.studies import GRAIN, STUDIES


def trace(out: Path) -> list[dict]:
    subprocess.run(
        [sys.executable, "-m", "lockstep", "trace", out], check=True, capture_output=True
    )
    events = json.loads((out / "trace.json").read_text())["traceEvents"]
    return sorted((each for each in events if each["ph"] == "X"), key=lambda each: each["ts"])


def _describe(summary: dict, spans: list[dict]) -> str:
    turns = [each for each in spans if (each["name"], each["pid"]) == ("rank", 1)]
    gaps = [b["ts"] - a["ts"] - a["dur"] for a, b in itertools.pairwise([*turns[1:], spans[-1]])]
    times_us = {
        "launch": turns[0]["dur"],
        "first turn": turns[1]["dur"],
        "later": statistics.mean(each["dur"] for each in turns[2:]),
        "first gap": gaps[0],
        "later gaps": statistics.mean(gaps[1:-1]),
        "end": gaps[-1],
    }
    times_us["rest"] = 1e6 * summary["wall_s"] - spans[-1]["ts"]
    tasks_us = Counter()
    for span in (each for each in spans if each["name"] != "rank"):
        tasks_us[span["name"].partition(" (")[0]] += span["dur"] / summary["steps"]
    shares = {use: each / summary["core_s"] for use, each in summary["spent"].items()}
    return (
        f"{summary['wall_s']:.2f} s, efficiency {summary['efficiency']:.2f}; ms: "
        + ", ".join(f"{name} {each / 1e3:.0f}" for name, each in times_us.items())
        + "\n  "
        + ", ".join(f"{use} {each:.1%}" for use, each in shares.items() if each >= 0.004)
        + "\n  core-ms a step: "
        + ", ".join(f"{name} {each / 1e3:.0f}" for name, each in tasks_us.most_common(4))
    )


@click.command(help=__doc__)
@click.argument("jobs", nargs=-1, required=True)
@shape_option
@click.option("--policy", default="auto")
def main(jobs: tuple[str, ...], shape: tuple[int, int], policy: str) -> None:
    options = {"nodes": shape[0], "cores": shape[1], "policy": policy, "trace": True}
    for job in jobs:
        size, *more = job.split()
        (name, _, grain), cores = size.partition("@"), shape[0] * shape[1]
        with tempfile.TemporaryDirectory(prefix="lockstep-gaps-") as scratch:
            folder = Path(scratch)
            if name in STUDIES:
                STUDIES[name].write(folder, int(grain or GRAIN) * cores, cores, more)
            else:
                ideal_peer.write(ideal_peer.JOBS[name], folder, cores, 8)
            summary = lockstep.run(folder / "run.toml", out=folder / "out", **options).wait()
            click.echo(f"{job}: {_describe(summary, trace(folder / 'out'))}")


if __name__ == "__main__":
    main()
