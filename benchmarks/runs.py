"""Runs one contender on one case, confined to the cluster's cores, and judges it from outside."""

import contextlib
import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from benchmarks import probes
from benchmarks.case import Case
from benchmarks.peers import environment
from benchmarks.strangers import Strangers
from benchmarks.workloads import SLOW_TIMES
from lockstep.errors import LockstepError

SPLITS = ("static", "adios2")
"""Contenders that take simulation cores a node as `NAME:K`. Without K, the best is searched for."""

_POLL_S = 0.02
_MEMORY_FILE_SYSTEM = "/dev/shm"

Figures = dict[str, Any]


@dataclass(frozen=True)
class Options:
    lockstep: str = str(Path(sys.executable).with_name("lockstep"))
    arguments: tuple[str, ...] = ()
    scratch: Path | None = None
    timeout_s: float = 3600
    keep: bool = False


def run(case: Case, contender: str, options: Options) -> Iterator[Figures]:
    """The figures of each run that it takes to measure the contender."""
    if contender not in SPLITS:
        yield run_once(case, contender, options)
        return
    if case.workload.cores < 2:
        raise LockstepError(f"{contender} needs at least 2 cores a node")
    found: list[Figures] = []

    def efficiency(split: int) -> float:
        found.append(run_once(case, f"{contender}:{split}", options))
        return found[-1].get("efficiency", 0.0)

    best_split(case.likely_split(), case.workload.cores, efficiency)
    yield from found


def best_split(first: int, cores: int, speed: Callable[[int], float]) -> int:
    """Of a node's cores for the simulation. It tries neighbours until none is faster."""
    best, tried = first, {}
    while untried := [k for k in (best, best - 1, best + 1) if 0 < k < cores and k not in tried]:
        tried[untried[0]] = speed(untried[0])
        best = max(tried, key=tried.__getitem__)
    return best


def run_once(case: Case, contender: str, options: Options) -> Figures:
    parent = options.scratch or (_MEMORY_FILE_SYSTEM if case.workload.in_memory else None)
    folder = Path(tempfile.mkdtemp(prefix="lockstep-benchmark-", dir=parent))
    try:
        return {"contender": contender} | _measure(case, contender, options, folder)
    except LockstepError as error:
        return {"contender": contender, "error": str(error)}
    finally:
        if options.keep:
            print(f"{contender}: kept {folder}", file=sys.stderr)
        else:
            shutil.rmtree(folder, ignore_errors=True)


def _measure(case: Case, contender: str, options: Options, folder: Path) -> Figures:
    workload, out, cpus = case.workload, folder / "out", _cpus(case)
    command = ["taskset", "-c", ",".join(map(str, cpus)), *_command(case, contender, options, out)]
    with contextlib.ExitStack() as stack:
        strangers = None
        if slow := workload.slowdown:
            theirs = cpus[slow.node * workload.cores :][: workload.cores]
            strangers = stack.enter_context(Strangers(theirs, slow.times))
        log = stack.enter_context((folder / "log.txt").open("w+"))
        began, busy_core_s = time.monotonic(), probes.busy_core_s(cpus)
        launched_at = time.time()
        process = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        stack.callback(_stop, process)
        vaults: dict[int, float] = {}
        footprints = _watch(case, process, out, strangers, vaults, began + options.timeout_s)
        elapsed_s, busy_core_s = time.monotonic() - began, probes.busy_core_s(cpus) - busy_core_s
        if process.returncode != 0:
            log.seek(0)
            ended = "timed out" if process.returncode is None else f"exit {process.returncode}"
            return {"error": f"{ended}: {log.read()[-1500:]}"}

    results = [json.loads(line) for line in (out / "results.jsonl").read_text().splitlines()]
    if [result["step"] for result in results] != list(range(case.steps)):
        return {"error": f"results.jsonl does not hold steps 0 to {case.steps - 1} in order"}
    figures: Figures = json.loads((out / "summary.json").read_text())
    wall_s = figures["wall_s"]
    core_s = workload.full_cores * wall_s - (strangers.lost_core_s if strangers else 0)
    figures |= {
        "reported_efficiency": figures.get("efficiency"),
        "efficiency": case.nominal_core_s / core_s,
        "digest": digest_of(result["digest"] for result in results),
        "steps_per_s": case.steps / wall_s,
        "ready_s": figures.get("admitted_at", launched_at) - launched_at,
        "start_stop_s": elapsed_s - wall_s,
        "overhead_core_s_per_gb": (busy_core_s - case.nominal_core_s) / case.snapshot_bytes * 1e9,
        "saving_core_s_per_gb": sum(vaults.values()) / case.snapshot_bytes * 1e9,
    }
    if strangers:
        figures["slow_fraction"] = strangers.fraction
    if len(footprints) == 2:
        early, late = footprints
        figures |= {name: [early.held[name], late.held[name]] for name in late.held}
        figures |= late.rates_since(early, workload.nodes)
    if "disk_share" in workload.extras:
        limit = probes.disk_bytes_per_s(folder, workload.nodes)
        figures["disk_gb_per_s"] = limit / 1e9
        figures["disk_share"] = 2 * case.snapshot_bytes / wall_s / limit
    return figures


def digest_of(digests: Iterable[str]) -> str:
    return hashlib.sha256("".join(digests).encode()).hexdigest()[:8]


def _cpus(case: Case) -> list[int]:
    allowed = sorted(os.sched_getaffinity(0))
    needed = case.workload.nodes * case.workload.cores
    if case.workload.virtual:
        return allowed
    if needed > len(allowed):
        raise LockstepError(
            f"this workload needs {needed} cores and {len(allowed)} are here; try --cluster"
        )
    return allowed[:needed]


def _command(case: Case, contender: str, options: Options, out: Path) -> list[str]:
    workload = case.workload
    common = [str(case.run_file), "--out", str(out)]
    common += ["--nodes", str(workload.nodes), "--cores", str(workload.cores)]
    if contender.partition(":")[0] in environment.PEERS:
        if workload.virtual:
            raise LockstepError(f"{contender} has no virtual cores")
        return environment.command([contender, *common], home=out.parent)
    virtual = ["--virtual-cores"] if workload.virtual else []
    virtual += [f"--slow={node}={SLOW_TIMES}" for node in workload.slow_nodes]
    return [options.lockstep, "run", *common, "--policy", contender, *virtual, *options.arguments]


def _watch(
    case: Case,
    process: subprocess.Popen,
    out: Path,
    strangers: Strangers | None,
    vaults: dict[int, float],
    deadline: float,
) -> list[probes.Footprint]:
    """Follows the published steps until the run ends. Returns an early and a late footprint.

    `vaults` gets their core-seconds as of the last result that found them alive.
    """
    wanted = {"memory_mb", "node_mb"} & {*case.workload.extras}
    marks = [min(1000, case.steps // 2), case.steps - max(case.steps // 50, 1)] if wanted else []
    footprints, published, offset = [], 0, 0
    while process.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(FileNotFoundError), (out / "results.jsonl").open("rb") as file:
            file.seek(offset)
            published += (news := file.read().count(b"\n"))
            offset = file.tell()
            if news and "saving_core_s_per_gb" in case.workload.extras:
                vaults.update(probes.vault_core_s(process.pid))
        if strangers and (slow := case.workload.slowdown):
            strangers.set_active(slow.first_step <= published < slow.last_step)
        if marks and published >= marks[0]:
            footprints.append(probes.footprint(psutil.Process(process.pid).children(True), out))
            del marks[0]
        time.sleep(_POLL_S)
    if strangers:
        strangers.set_active(False)
    return footprints


def _stop(process: subprocess.Popen) -> None:
    process.terminate()
    try:
        process.wait(10)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
