"""Runs a run file or a LAMMPS script to its end, and reads what it has left."""

import json
import os
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np

import lockstep
from benchmarks.md.studies import POTENTIALS
from lockstep.client import access
from lockstep.client.leader import Leader
from lockstep.client.logs import save_logs
from lockstep.output.folder import LOGS
from lockstep.output.meter import read_timings
from lockstep.protocol import bulk, uses

BIN = Path(sys.executable).parent
# A copy, since loading LAMMPS confines the MPI of this process's children to one rank.
ENVIRONMENT = os.environ | {"OMP_NUM_THREADS": "1", "LAMMPS_POTENTIALS": str(POTENTIALS)}

shape_option = click.option(
    "--shape", type=(int, int), default=(2, 16), help="Local nodes, and cores a node."
)


def call(command: list, folder: Path) -> str:
    done = subprocess.run([*map(str, command)], cwd=folder, env=ENVIRONMENT, capture_output=True)
    if done.returncode:
        raise click.ClickException((done.stdout + done.stderr).decode()[-1500:])
    return done.stdout.decode()


class Outcome:
    """Of one run, from its output folder."""

    def __init__(self, out: Path, launched_at: float) -> None:
        self.out, self.summary = out, json.loads((out / "summary.json").read_text())
        self.lines = (out / "results.jsonl").read_bytes()
        self.results: list[dict[str, Any]] = [*map(json.loads, self.lines.splitlines())]
        self.timings = [*read_timings(out)]
        self.visible_s = np.array([each.visible_s for each in self.timings])
        self.simulated_s = self.visible_s - [each.latency_s or 0 for each in self.timings]
        self.launched_at = launched_at
        self.start_s = self.summary["admitted_at"] - launched_at + self.simulated_s[0]
        """From the command until the first step is simulated."""

    def core_s(self, side: str) -> np.ndarray:
        """The useful work of each step, by the run's own account."""
        return np.array([getattr(each.stats, f"{side}_core_s") for each in self.timings])

    def step_s(self, first: int = 1) -> float:
        """The mean from that step on. Results would mislead, as all but the last can be late."""
        return float(np.diff(self.simulated_s[first - 1 :]).mean())

    def shares(self, first: int = 1) -> dict[str, float]:
        """Of the cores' time by use, likewise."""
        spent = [each.stats.spent for each in self.timings[first:] if each.stats.spent]
        return uses.by_name((np.sum(spent, axis=0) / np.sum(spent)).tolist())


@dataclass(frozen=True)
class Site:
    """Where jobs run: on some CPUs of this machine, or on some nodes of a standing cluster."""

    nodes: int
    node_cores: int
    cluster: Path | None = None
    command: Path = BIN / "lockstep"

    @classmethod
    def standing(cls, cluster: Path, nodes: int | None = None) -> "Site":
        cores = [node.cores for node in lockstep.connect(cluster).status().nodes if node.cores]
        return cls(nodes or len(cores), min(cores), cluster.resolve())

    @property
    def cores(self) -> int:
        return self.nodes * self.node_cores

    @property
    def cpus(self) -> str:
        if len(allowed := sorted(os.sched_getaffinity(0))) < self.cores:
            raise click.UsageError(f"{self.cores} cores are needed, and {len(allowed)} are here")
        return ",".join(map(str, allowed[: self.cores]))

    def run(self, path: Path, out: Path, policy: str = "auto", trace: bool = False) -> Outcome:
        if self.cluster:
            command = [self.command, "submit", path, "--cluster", self.cluster]
            command += ["--nodes-min", self.nodes, "--nodes-max", self.nodes]
        else:
            command = ["taskset", "-c", self.cpus, self.command, "run", path]
            command += ["--nodes", self.nodes, "--cores", self.node_cores]
        launched_at = time.time()
        call([*command, "--out", out, "--policy", policy, *["--trace"] * trace], path.parent)
        outcome = Outcome(out, launched_at)
        if self.cluster:
            run = outcome.summary["run"]
            save_logs(Leader(access.find(self.cluster)), run, bulk.LOGS, out / LOGS)
            lockstep.connect(self.cluster).run(run).delete()
        return outcome

    def lammps(self, script: Path, programs: Path = BIN, command: str = "lmp") -> list["Loop"]:
        """With a rank on each CPU, and nothing of Lockstep."""
        program, *flags = command.split()
        ranks = [programs / "mpiexec", "-n", self.cores, "-bind-to", f"user:{self.cpus}"]
        quiet = ["-screen", "none", "-nocite"]
        log = script.with_name("log.lammps")
        try:
            call([*ranks, programs / program, *flags, *quiet, "-in", script], script.parent)
        except click.ClickException as error:
            error.message += log.read_text()[-500:] if log.exists() else ""
            raise
        return loops_in(log.read_text())


class Loop(NamedTuple):
    """One `run` of LAMMPS."""

    seconds: float
    pair_s: float
    """In forces, as the mean of the ranks."""
    thermo: np.ndarray


def loops_in(log: str) -> list[Loop]:
    pattern = r"(?s)\n +Step [^\n]*\n(.*?)\nLoop time of (\S+).*?\nPair +\| *\S+ *\| *(\S+)"
    return [
        Loop(float(seconds), float(pair_s), np.loadtxt(re.findall(r"(?m)^ +\d.*", rows), ndmin=2))
        for rows, seconds, pair_s in re.findall(pattern, log)
    ]


def largest(shares: dict[str, float], least: float = 0.01) -> str:
    ordered = sorted(shares.items(), key=lambda each: -each[1])
    return ", ".join(f"{use} {share:.2f}" for use, share in ordered if share >= least)
