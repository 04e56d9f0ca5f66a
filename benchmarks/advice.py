"""Follows the status line's advice on real runs, and compares the gain with the one it promised.

    python -m benchmarks.advice                  # every case
    python -m benchmarks.advice melt slow-disk --shape 2 4

It reads the advice as a user would, from the line's words.
"""

import contextlib
import os
import re
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import click
import psutil

from benchmarks.jobs import ENVIRONMENT
from benchmarks.md.studies import GRAIN, POTENTIALS, STUDIES, write_toml
from benchmarks.sharing.lab import Lab
from benchmarks.strangers import Strangers
from lockstep.client.remote import Run
from lockstep.cluster.local.local import LocalCluster

_WATCHED_S = 3.0
_SCRIPT = """units metal
read_data start.data
pair_style tersoff
pair_coeff * * Si.tersoff Si
velocity all create 900 1
fix 1 all {fix}
run 100000000
"""
_SLOW_DISK = (
    "import os, time\nos.fdatasync = lambda fd, sync=os.fdatasync: time.sleep(0.3) or sync(fd)"
)


@dataclass(frozen=True)
class Case:
    study: str
    keys: dict[str, Any] = field(default_factory=dict)
    grain: int = GRAIN
    fix: str = ""  # It is a LAMMPS script, with this integrator.
    trouble: str = ""


CASES = {
    "tersoff": Case("tersoff"),
    "eam": Case("eam"),
    "every-timestep": Case("tersoff", {"timesteps_per_step": 1}),
    "melt": Case("lj", {"timesteps_per_step": 1}, grain=60_000),
    "clusters": Case("particles"),
    "coarse-clusters": Case("particles", {"timesteps_per_step": 1}),
    "spread-script": Case("tersoff", {"timesteps_per_step": 5}, fix="nve"),
    "one-node-script": Case("tersoff", {"timesteps_per_step": 20}, fix="nve/limit 1"),
    "two-runs": Case("meam", {"timesteps_per_step": 20}, trouble="another run"),
    "slow-node": Case("meam", {"timesteps_per_step": 20}, trouble="strangers"),
    "slow-disk": Case("meam", {"timesteps_per_step": 5}, trouble="disk"),
}


class Seen(NamedTuple):
    timestep_s: float
    line: str
    steadiness: float  # The share of the time for which the status named that cause.


def _write(case: Case, folder: Path, cores: int) -> dict[str, Any]:
    STUDIES[case.study].write(folder, case.grain * cores, cores, [])
    table = tomllib.loads((folder / "run.toml").read_text()) | {"steps": 10**6}
    if case.fix:
        (folder / "in.script").write_text(_SCRIPT.format(fix=case.fix))
        table = {"app": "lammps", "input": "in.script", "analysis": table["analysis"]}
    return table | case.keys


def _watch(run: Run, timesteps: int) -> Seen:
    def after_next_result() -> tuple[int, float]:
        before = run.status().record.published
        while (record := run.status().record).published == before:
            if record.error:
                raise click.ClickException(record.error)
            time.sleep(0.01)
        return record.published, record.totals.wall_s

    after_next_result()
    first, began_s = after_next_result()
    lines, looks = [], round(_WATCHED_S / 0.1)
    while len(lines) < looks:
        time.sleep(0.1)
        lines += filter(None, [run.status().diagnosis])
    last, ended_s = after_next_result()
    run.cancel()
    kind, times = Counter(re.split("[:,]", line)[0] for line in lines).most_common(1)[0]
    line = next(line for line in reversed(lines) if line.startswith(kind))
    return Seen((ended_s - began_s) / (last - first) / timesteps, line, times / looks)


def _followed(table: dict[str, Any], line: str) -> dict[str, Any] | None:
    if found := re.search(r"make timesteps_per_step (\d+) times", line):
        return table | {"timesteps_per_step": table["timesteps_per_step"] * int(found[1])}
    if "so that it runs across nodes" in line:
        return table | {"input": "in.spread"}
    return None


@contextlib.contextmanager
def _cluster(folder: Path, shape: tuple[int, int], slow_disk: bool) -> Iterator[Lab]:
    (folder / "sitecustomize.py").write_text(_SLOW_DISK * slow_disk)
    path = os.pathsep.join(filter(None, [str(folder), ENVIRONMENT.get("PYTHONPATH")]))
    os.environ |= {"PYTHONPATH": path, "LAMMPS_POTENTIALS": str(POTENTIALS)}
    with LocalCluster(folder / "state", *shape) as local:
        yield Lab(local, folder)


def _try(case: Case, folder: Path, shape: tuple[int, int]) -> Iterator[str]:
    table = _write(case, folder, shape[0] * shape[1])
    (folder / "in.spread").write_text(_SCRIPT.format(fix="nve"))
    with _cluster(folder, shape, case.trouble == "disk") as lab, contextlib.ExitStack() as trouble:

        def submit(user: str, keys: dict[str, Any]) -> Run:
            path = write_toml(folder / "run.toml", keys)
            return lab.user(user).submit(path, nodes_min=shape[0])

        if case.trouble == "another run":
            trouble.callback(submit("bob", table).cancel)
        run = submit("ada", table)
        if case.trouble == "strangers":
            next(iter(run))
            cpus = psutil.Process(lab.local.pids()["node-001"]).cpu_affinity()
            trouble.enter_context(Strangers(cpus, 3)).set_active(True)
        before = _watch(run, table["timesteps_per_step"])
        yield f"{1000 * before.timestep_s:.2f} ms a timestep, {before.steadiness:.0%} steady"
        yield before.line
        trouble.close()
        if keys := _followed(table, before.line) or (table if case.trouble else None):
            after = _watch(submit("ada", keys), keys["timesteps_per_step"])
            yield f"followed: {before.timestep_s / after.timestep_s:.2f} times as fast"
            yield after.line


@click.command()
@click.argument("cases", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--shape", type=(int, int), default=(2, 8), help="Local nodes, and cores a node.")
def main(cases, shape) -> None:
    for name in cases or CASES:
        with tempfile.TemporaryDirectory(prefix="lockstep-advice-") as folder:
            click.echo("\n    ".join([name, *_try(CASES[name], Path(folder), shape)]))


if __name__ == "__main__":
    main()
