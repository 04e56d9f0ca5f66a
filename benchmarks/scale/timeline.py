"""Runs a program on a standing cluster, and gives its start apart from its steady state."""

import itertools
import json
from pathlib import Path
from typing import Any

import numpy as np

import lockstep
from benchmarks.md.goals import digest_of_folder
from benchmarks.scale.witness import await_nodes
from lockstep.output.meter import read_timings
from lockstep.protocol import uses

START_STEPS = 6
"""Until then a run loads its program, opens its links, and keeps its first placement."""

_END_STEPS = 3  # The analysis catches up.
_SUMMARY = ("wall_s", "recoveries", "partitions_moved", "tasks_shipped")


def run(cluster: lockstep.Cluster, program: Path, nodes: int, out: Path) -> None:
    await_nodes(cluster, nodes)
    submitted = cluster.submit(program, nodes_min=nodes)
    try:
        submitted.fetch(out, follow=True)
        submitted.wait()  # Raises if it has failed.
    finally:
        submitted.delete()


def figures(out: Path, cores: float) -> dict[str, Any]:
    summary, timings = json.loads((out / "summary.json").read_text()), [*read_timings(out)]
    visible_s = [each.visible_s for each in timings]
    steady = [each.stats for each in timings[START_STEPS:-_END_STEPS] if each.stats]
    steady_s = visible_s[-_END_STEPS - 1] - visible_s[START_STEPS - 1]
    spent = uses.by_name(np.sum([each.spent for each in steady if each.spent], axis=0).tolist())
    analysis_s = float(np.mean([each.analysis_core_s for each in steady]))
    return {key: summary[key] for key in _SUMMARY} | {
        "digest": digest_of_folder(out),
        "first_result_s": round(visible_s[0], 2),
        "start_s": round(visible_s[START_STEPS - 1], 2),
        "step_s": round(steady_s / (len(timings) - START_STEPS - _END_STEPS), 4),
        "analysis_step_s": round(analysis_s / cores, 4),
        "efficiency": round(summary["useful_core_s"] / cores / summary["wall_s"], 3),
        "steady_in_tasks": round((spent["simulation"] + spent["analysis"]) / cores / steady_s, 3),
        "steady_shares": {
            use: round(share, 3)
            for use, core_s in spent.items()
            if (share := core_s / sum(spent.values())) >= 0.005
        },
        "gaps_s": [round(b - a, 2) for a, b in itertools.pairwise(visible_s)],
    }
