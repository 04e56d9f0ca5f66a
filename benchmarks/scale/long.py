"""Whether a run of near-empty steps costs the same at its end as near its start."""

import contextlib
import json
import os
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

import lockstep
from benchmarks import probes
from benchmarks.case import write_case
from benchmarks.scale.witness import await_nodes, wait_for
from benchmarks.workloads import Size, long_run
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.ledger.rig import Etcd

_FIRST_MARK = 1000
_ROLES = ("lockstep node", "lockstep.vault", "lockstep.worker", "lockstep controller", "etcd --")


def measure(steps: int, virtual: bool, folder: Path) -> Iterator[dict[str, Any]]:
    """A node that keeps the results is killed at the first mark and at the last."""
    workload = long_run(Size(0, False))
    workload.table["steps"] = steps + _FIRST_MARK
    marks = [_FIRST_MARK, *(m for m in range(0, steps + 1, steps // 5) if m > _FIRST_MARK)]
    shape = (workload.nodes, workload.cores, virtual)
    with Etcd(folder) as etcd, LocalCluster(folder, *shape, ledger=etcd.url) as local:
        cluster = lockstep.Cluster(Leader(local.access))
        await_nodes(cluster, workload.nodes)
        run = cluster.submit(write_case(workload, folder).run_file, nodes_min=workload.nodes)
        visible: list[float] = []

        def see(progress: Any) -> None:
            visible.extend([time.monotonic()] * (progress.written - len(visible)))

        fetching = threading.Thread(target=run.fetch, args=(folder / "out", True, see))
        fetching.start()
        for mark in marks:
            wait_for(lambda mark=mark: len(visible) >= mark, steps)
            row = {"step": mark, "steps_per_s": _rate(visible[mark // 2 : mark])}
            row |= _held(folder, local.folders)
            if mark in (marks[0], marks[-1]):
                row["recovery_s"] = _recovery_s(run, local, visible)
            yield row
        fetching.join()
    summary = json.loads((folder / "out" / "summary.json").read_text())
    yield {"steps_per_s": round(summary["steps"] / summary["wall_s"], 1)} | {
        key: summary[key] for key in ("steps", "recoveries", "lag_max", "latency_median_s")
    }


def _rate(times: list[float]) -> float:
    return round(len(times) / (times[-1] - times[0]), 1)


def _held(folder: Path, nodes: Path) -> dict[str, Any]:
    """Megabytes and descriptors, summed over the processes of each role."""
    memory, descriptors = Counter[str](), 0
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            for role in (each for each in _ROLES if each in " ".join(process.cmdline())):
                memory[role.removeprefix("lockstep").strip(" .-")] += process.memory_full_info().pss
                descriptors += process.num_fds()

    def megabytes(parent: Path, *patterns: str) -> float:
        found = [path for pattern in patterns for path in parent.glob(pattern)]
        return round(sum(map(probes.folder_bytes, found)) / 1e6, 1)

    return {
        "memory_mb": {role: round(nbytes / 1e6) for role, nbytes in sorted(memory.items())},
        "descriptors": descriptors,
        "ledger_mb": megabytes(folder, "member-0/**/snap"),
        "ledger_log_mb": megabytes(folder, "member-0/**/wal"),
        "snapshots_mb": megabytes(nodes, "*/runs/*/pieces", "*/runs/*/carried"),
        "results_mb": megabytes(nodes, "*/runs/*/results"),
        "logs_mb": megabytes(nodes, "*/runs/*/logs"),
    }


def _recovery_s(run: lockstep.Run, local: LocalCluster, visible: list[float]) -> float:
    """From the kill until a step that had not yet begun is visible."""
    record = run.status().record
    os.kill(local.pids()[record.keepers[0]], signal.SIGKILL)
    killed_at = time.monotonic()
    step = run.status().record.published + 10
    wait_for(lambda: len(visible) > step, 60)
    return round(visible[step] - killed_at, 2)
