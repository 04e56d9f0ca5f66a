"""Where a traced run's time goes: when each node finishes, what its cores do, and who is last."""

import json
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.jobs import Outcome, largest
from benchmarks.main_job.scenario import Phase
from lockstep.client.logs import saved_logs
from lockstep.output.folder import LOGS
from lockstep.protocol.graph import Side

_GROUPS = {
    "computing": ("simulation", "analysis"),
    "sending": ("links", "wait_network", "wait_copy"),
    "disk": ("vault", "wait_disk"),
    "waiting for ranks": ("wait_ranks",),
    "idle": ("wait_", "no_partition"),
    "taken by others": ("other_processes",),
    "the runtime": ("",),
}
"""A use belongs to the first group that has the beginning of its name."""


class Trace:
    """Its arrays have the axes side, step and node. Times are Unix times."""

    def __init__(self, logs: Path, steps: int) -> None:
        self.nodes = [*saved_logs(logs, "trace")]
        shape = (len(Side), steps, len(self.nodes))
        self.began, self.ended = np.full(shape, np.nan), np.full(shape, np.nan)
        self.work_s, self.last_task = np.zeros(shape), np.full(shape, "", object)
        self.longest_s = np.zeros(shape)
        for node, (name, side, step, _, _, began, wall_s) in self._entries(logs, "trace"):
            if 0 <= step < steps:
                at = side, step, node
                self.began[at] = np.fmin(self.began[at], began)
                self.work_s[at] += wall_s * (side == Side.ANALYSIS)  # Shipped tasks count here.
                self.longest_s[at] = max(self.longest_s[at], wall_s)
                if not began + wall_s < self.ended[at]:
                    self.ended[at], self.last_task[at] = began + wall_s, name.split(" (")[0]
        for node, cost in self._entries(logs, "costs"):
            if 0 <= cost["step"] < steps and cost["side"] == Side.SIMULATION:  # Without its waits.
                self.work_s[cost["side"], cost["step"], node] += cost["cost_s"]

    def _entries(self, logs: Path, log: str) -> Iterator[tuple[int, list | dict]]:
        for name, path in saved_logs(logs, log).items():
            if name in self.nodes:
                node = self.nodes.index(name)
                yield from ((node, json.loads(line)) for line in path.read_text().splitlines())


def describe(outcome: Outcome, phases: list[Phase], node_cores: int) -> str:
    """In Markdown. The first step belongs to the start, and counts nowhere else."""
    trace = Trace(outcome.out / LOGS, len(outcome.results))
    lines = ["", "| Phase | Seconds until this is done | Half | 90% | Last | Who is last |"]
    lines += ["|---" * 6 + "|", *_start(outcome, trace)]
    for phase in phases[1:]:
        lines += _phase(outcome, trace, phase, node_cores)
    latencies_s = [each.latency_s for each in outcome.timings[1:] if each.latency_s is not None]
    lines += [
        "",
        f"From simulated to visible, a result takes {np.median(latencies_s):.1f} s, "
        f"and the slowest {max(latencies_s):.1f} s.",
        _tail(trace),
        "",
        "| The cores' time | Share | By use |",
        "|---" * 3 + "|",
    ]
    shares = outcome.shares()
    for group, beginnings in _GROUPS.items():
        own = {use: shares.pop(use) for use in [*shares] if use.startswith(beginnings)}
        lines.append(f"| {group} | {sum(own.values()):.3f} | {largest(own)} |")
    return "\n".join([*lines, ""])


def _start(outcome: Outcome, trace: Trace) -> list[str]:
    rows = {
        "loading the program": trace.began[Side.SIMULATION, :1],
        "the simulation": trace.ended[Side.SIMULATION, :1],
        "the analysis": trace.ended[Side.ANALYSIS, :1],
    }
    return [_row("start", what, times - outcome.launched_at) for what, times in rows.items()]


def _phase(outcome: Outcome, trace: Trace, phase: Phase, node_cores: int) -> list[str]:
    """Times count from the moment at which the first node begins the step."""
    steps, beginnings = phase.steps, trace.began[Side.SIMULATION, phase.steps]
    began = np.nanmin(beginnings, axis=1, keepdims=True)
    rows = [_row(phase.name, "the ranks have their cores", beginnings - began)]
    for side in Side:
        work_s, ended = trace.work_s[side, steps] / node_cores, trace.ended[side, steps]
        rows.append(_row("", f"the {side}'s work alone", work_s, _busiest(work_s)))
        who = _last(trace, side, steps) if side is Side.ANALYSIS else ""
        rows.append(_row("", f"the {side}", ended - began, who))
    visible = outcome.summary["admitted_at"] + outcome.visible_s[steps, None]
    return [*rows, _row("", "the result, at the client", visible - began)]


def _row(phase: str, what: str, seconds: np.ndarray, who: str = "") -> str:
    """As means over the steps."""
    quantiles = np.nanquantile(seconds, [0.5, 0.9, 1], axis=1, method="inverted_cdf").mean(axis=1)
    return f"| {phase} | {what} | {' | '.join(f'{each:.1f}' for each in quantiles)} | {who} |"


def _busiest(work_s: np.ndarray) -> str:
    [(_, times)] = Counter(work_s.argmax(axis=1).tolist()).most_common(1)
    ratio = (work_s.max(axis=1) / work_s.mean(axis=1)).mean()
    return f"{ratio:.2f} times the mean; one node in {times} of {len(work_s)} steps"


def _last(trace: Trace, side: Side, steps: range) -> str:
    at = side, steps, np.nanargmax(trace.ended[side, steps], axis=1)
    ratio = (trace.work_s[at] / trace.work_s[side, steps].mean(axis=1)).mean()
    [(task, _)] = Counter(trace.last_task[at]).most_common(1)
    longest_s = trace.longest_s[side, steps].max(axis=1).mean()
    return (
        f"{ratio:.2f} times the mean work, ends with `{task}`; the longest task {longest_s:.1f} s"
    )


def _tail(trace: Trace) -> str:
    """No rank gets past its first timestep before all have begun."""
    began, ended = trace.began[Side.SIMULATION, 1:], trace.ended[Side.SIMULATION]
    most, last = np.nanquantile(began, [0.9, 1], axis=1, method="inverted_cdf")
    share = (last - most).sum() / (np.nanmax(ended[-1]) - np.nanmax(ended[0]))
    return f"For {share:.2f} of the time, the simulation waits for a tenth of the nodes to begin."
