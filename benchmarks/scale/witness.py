"""Follows one run as a user would, and notes when results came and what the leader thought."""

import contextlib
import itertools
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import lockstep
from benchmarks.case import write_case
from benchmarks.workloads import Size, many_nodes
from lockstep.protocol.record import LAG_STEPS_MAX

_SURVEY_EVERY_S = 0.5
_STEPS = 100


@dataclass(frozen=True)
class Sighting:
    at: float
    epoch: int
    out: frozenset[str]  # The nodes that the leader had evicted or set aside.
    recoveries: int
    grants_refused: int
    reason: str


def wait_for(condition: Callable[[], object], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise lockstep.LockstepError(f"the cluster made no progress for {timeout_s:g} s")
        time.sleep(0.1)


def await_nodes(cluster: lockstep.Cluster, nodes: int) -> None:
    def all_up() -> bool:
        time.sleep(nodes / 1000)
        with contextlib.suppress(lockstep.LockstepError):
            return sum(node.state == "up" for node in cluster.status().nodes) >= nodes
        return False

    wait_for(all_up, 180)


class Witness:
    """Submits an even load of 3 s steps. Times are Unix times, as faults may come from afar."""

    def __init__(self, cluster: lockstep.Cluster, nodes: int) -> None:
        workload = many_nodes(Size(0, False), round((8 * nodes) ** (1 / 3)), "even")
        workload.table["steps"] = _STEPS
        with tempfile.TemporaryDirectory() as folder:
            self.run = cluster.submit(write_case(workload, Path(folder)).run_file, nodes_min=nodes)
        self.results: list[tuple[float, str]] = []
        self.sightings: list[Sighting] = []
        self.violations: set[str] = set()
        self._cluster = cluster
        for target in (self._follow, self._survey):
            threading.Thread(target=target, daemon=True).start()

    def await_results(self, count: int) -> None:
        wanted = len(self.results) + count
        wait_for(lambda: len(self.results) >= wanted, 90)

    def digests(self) -> dict[int, str]:
        """Each depends on every byte of every step before it."""
        return {step: each[:8] for step, (_, each) in enumerate(self.results) if step % 5 == 4}

    def since(self, began: float) -> dict[str, Any]:
        times = [at for at, _ in self.results]
        times = times[max(sum(at < began for at in times) - 1, 0) :]
        seen = self.sightings[max(sum(each.at < began for each in self.sightings) - 1, 0) :]
        return {
            "gaps_s": [round(b - a, 1) for a, b in itertools.pairwise(times)],
            "out": sorted(set().union(*(each.out for each in seen))),
            "failovers": len({each.epoch for each in seen}) - 1,
            "recoveries": seen[-1].recoveries - seen[0].recoveries,
            "grants_refused": seen[-1].grants_refused - seen[0].grants_refused,
        }

    def _follow(self) -> None:
        try:
            for result in self.run.results():
                if result["step"] != len(self.results):
                    self.violations.add(f"step {result['step']} came out of order")
                self.results.append((time.time(), result["digest"]))
        except lockstep.LockstepError as error:
            self.violations.add(str(error))

    def _survey(self) -> None:
        while True:
            time.sleep(_SURVEY_EVERY_S)
            with contextlib.suppress(lockstep.LockstepError):
                status = self._cluster.status()
                [run] = [each for each in status.runs if each.record.id == self.run.id]
                if run.record.saved - run.record.published > LAG_STEPS_MAX:
                    self.violations.add("the analysis fell too far behind")
                if any(sum(node.granted) > node.cores for node in status.nodes):
                    self.violations.add("a node was granted more cores than it has")
                out = frozenset(node.member.name for node in status.nodes if node.state != "up")
                refused = sum(node.grants_refused for node in status.nodes)
                counts = (run.record.totals.recoveries, refused)
                self.sightings.append(Sighting(time.time(), status.epoch, out, *counts, run.reason))
