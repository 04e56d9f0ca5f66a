"""What the page is sent. Each document is made and compressed once, for all viewers."""

import gzip
import time
from collections.abc import Mapping
from itertools import islice
from typing import Any

import msgspec

from lockstep.client.outline import outline
from lockstep.protocol.client import ClusterStatus, RunStatus, StepStats

SERIES_MAX = 48
_STOPPED_RUNS_MAX = 30


class Document:
    def __init__(self, content: object) -> None:
        self.plain = msgspec.json.encode(content)
        self.gzipped = gzip.compress(self.plain, compresslevel=1)
        self._made_at = time.monotonic()

    @property
    def age_s(self) -> float:
        return time.monotonic() - self._made_at


def cluster_view(status: ClusterStatus, trouble: str) -> dict[str, Any]:
    stopped = [run for run in status.runs if run.record.phase.stopped]
    runs = [run for run in status.runs if not run.record.phase.stopped]
    return {
        "leader": status.leader,
        "trouble": trouble,
        "nodes": [
            {
                "name": node.member.name,
                "machine": node.member.machine,
                "state": node.state,
                "cores": node.cores,
                "granted": node.granted,
                "busy": round(node.busy, 2),
                "speed": round(node.speed, 2),
                "lag": round(node.lag, 1),
                "runs": node.runs,
            }
            for node in status.nodes
        ],
        "runs": [_summary(run) for run in runs + stopped[::-1][:_STOPPED_RUNS_MAX]],
    }


def run_view(
    status: RunStatus,
    stats: Mapping[int, StepStats],
    points: Mapping[int, Mapping[str, float]],
    framed: list[int],
) -> dict[str, Any]:
    steps = sorted(points)
    names = dict.fromkeys(name for step in steps for name in points[step])
    return _summary(status) | {
        "first": status.record.first_result,
        "error": status.record.error,
        "totals": status.record.totals,
        "stats": [stats[step] for step in sorted(stats)],
        "sampled": steps,
        "series": [
            (name, [points[step].get(name) for step in steps]) for name in islice(names, SERIES_MAX)
        ],
        "framed": framed,
    }


def _summary(status: RunStatus) -> dict[str, Any]:
    return outline(status) | {"cores": status.cores}
