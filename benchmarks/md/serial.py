"""The serial work of a run, and the check of its answers, from some of its snapshots.

For each, LAMMPS takes a step on one core, and the analysis runs as one undivided partition. Their
energy, frame and measurements must be the run's.
"""

import dataclasses
import json
import multiprocessing
import re
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

import lockstep
from benchmarks.md import scenes
from benchmarks.md.scenes import BIN, Table
from lockstep.bundle import loading

ATOMS_MAX = 5_000_000
"""A larger crystal keeps no snapshots, and a small one stands in for it."""

_STAND_IN_ATOMS = 128_000
_EXACT = ("frame", "rdf", "mean_coordination", "cluster_sizes")
_STATE = ("input", "lattice", "initial_temperature")


class Work(NamedTuple):
    """Core-seconds of each step."""

    simulation: np.ndarray
    analysis: np.ndarray

    @property
    def total(self) -> np.ndarray:
        return self.simulation + self.analysis


def measure(table: Table, out: Path, cpus: list[int]) -> Work:
    results = [json.loads(line) for line in (out / "results.jsonl").read_text().splitlines()]
    identity = json.loads((out / "run.json").read_text())["identity"]
    if not table.get("keep_every"):
        sample = _stand_in(table, identity, out, results)
        return Work(*(np.full(len(results), each) for each in sample))
    steps = range(0, len(results), table["keep_every"])
    # Far apart, because neighbouring CPUs may be threads of one core.
    workers = min(len(steps), max(len(cpus) // 4, 2))
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        jobs = [pool.submit(_sample, table, identity, out, results[step]) for step in steps]
        samples = np.array([job.result() for job in jobs])
    return Work(*(np.interp(range(len(results)), steps, each) for each in samples.T))


def slowdown(table: Table, folder: Path, cpus: list[int]) -> float:
    """How much longer LAMMPS takes on one core while all the others do the same."""
    small = scenes.without(table, *_STATE, "thermostat") | {"timesteps_per_step": 6}
    small["lattice"] = {"kind": "bcc", "constant": 3.0, "cells": 11 if "snap" in str(table) else 24}
    script = _script(small, folder / "busy.lmp")
    with ThreadPoolExecutor(len(cpus)) as threads:
        busy = threads.map(lambda cpu: _lammps(script, "taskset", "-c", cpu)[0], cpus)
        return np.mean([*busy]) / np.median([_lammps(script)[0] for _ in range(3)])


def _sample(table: Table, identity: Table, out: Path, result: Table) -> tuple[float, float]:
    step = result["step"]
    data = out.parent / f"sample-{step}.data"
    export = [BIN / "lockstep", "export", out, "--step", str(step), data]
    subprocess.run(export, check=True, capture_output=True)
    table = scenes.without(table, *_STATE) | {"input": str(data)}
    simulation_s, energy, _ = _lammps(_script(table, data.with_suffix(".lmp")))
    if abs(result["potential_energy"] / energy - 1) > 1e-9:
        raise click.ClickException(f"step {step}: LAMMPS finds the energy {energy}")
    analysis_s, whole = _analyse(scenes.analysis_only(table, identity), data.with_suffix(".toml"))
    result = result | {"frame": (out / result["frame"]).read_bytes()}
    if wrong := [key for key in _EXACT if result[key] != whole[key]]:
        raise click.ClickException(f"step {step}: the undivided analysis differs in {wrong}")
    data.unlink()
    return simulation_s, analysis_s


def _stand_in(table: Table, identity: Table, out: Path, results: list[Table]) -> list[float]:
    """Work grows with the atoms, except for the frame's, which is counted as it is."""
    small, path = scenes.resized(table, _STAND_IN_ATOMS), out.parent / "sample.toml"
    times = (table["lattice"]["cells"] / small["lattice"]["cells"]) ** 3
    simulation_s, _, energy = _lammps(_script(small, path.with_suffix(".lmp")))
    for result in results:
        if abs(result["total_energy"] / times / energy - 1) > 1e-6:
            raise click.ClickException(f"step {result['step']}: the total energy is not LAMMPS's")
    small = scenes.analysis_only(small, identity)
    framed_s, _ = _analyse(small, path)
    plain_s, _ = _analyse(small | {"analysis": small["analysis"] | {"frame_every": 0}}, path)
    return [simulation_s * times, framed_s + plain_s * (times - 1)]


def _script(table: Table, path: Path) -> Path:
    path.write_text(
        f"""{scenes.for_lammps(table)}
        compute each all pe/atom
        compute sum all reduce sum c_each
        thermo_style custom step c_sum etotal
        thermo_modify format float %.15g
        run {table.get("timesteps_per_step", 1)}
        """
    )
    return path


def _lammps(script: Path, *launcher: object) -> list[float]:
    """The seconds of one step, and the potential and the total energy before it."""
    command = [*launcher, BIN / "lmp", "-sf", "opt", "-log", "none", "-nocite", "-in", script]
    output = subprocess.check_output(
        [*map(str, command)], env=scenes.lammps_environment(), text=True
    )
    [found] = re.findall(r"TotEng\s+0\s+(\S+)\s+(\S+).*Loop time of (\S+)", output, re.DOTALL)
    potential, total, seconds = map(float, found)
    return [seconds, potential, total]


def _analyse(table: Table, path: Path) -> tuple[float, Table]:
    """The least core-seconds of a step in which nothing moves, and its result."""

    def stand_still(step: lockstep.SimulationStep) -> None:
        for name in {*step.names} - {"energies"}:
            step.save(name, step.previous(name))
        step.save("energies", lockstep.task(np.negative)(step.previous("ids")))

    program = loading.load(scenes.write(path, table | {"grid": [1, 1, 1]}))
    program = dataclasses.replace(program, simulate=stand_still, steps=3)
    timed = [(time.thread_time(), result) for result in lockstep.run_inline(program)]
    return min(np.diff([at for at, _ in timed])), timed[0][1]
