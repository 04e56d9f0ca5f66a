"""Turns the nodes' saved logs into a trace for Perfetto, or a cost table that replays the run."""

import json
from array import array
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from lockstep.client.logs import saved_logs
from lockstep.errors import LockstepError
from lockstep.output.folder import whole_lines
from lockstep.protocol.graph import Side

T = TypeVar("T")


class _Span(Struct, array_like=True):
    name: str
    side: Side
    step: int
    partition: int
    row: int
    start_s: float
    wall_s: float


class _Waits(Struct, array_like=True):
    end_s: float
    core_s: dict[str, float]  # By use, since the entry before.
    senders: dict[str, float]


class _Cost(Struct):
    generation: int
    side: Side
    step: int
    partition: int
    cost_s: float
    tasks: int
    rounds: int
    nbytes: int


def write_trace(logs: Path, target: Path) -> int:
    """Shows each node as a process, and each core as its thread. Returns the number of tasks."""
    files = saved_logs(logs, "trace")
    starts = (span.start_s for path in files.values() for span in _entries(path, _Span))
    if (origin_s := min(starts, default=None)) is None:
        raise LockstepError("the run has no trace: start it with --trace")
    tasks = 0
    with target.open("wb") as file:
        file.write(b'{"displayTimeUnit":"ms","traceEvents":[')
        for count, event in enumerate(_events(files, saved_logs(logs, "waits"), origin_s)):
            file.write((b",\n" if count else b"\n") + msgspec.json.encode(event))
            tasks += event["ph"] == "X"
        file.write(b"\n]}\n")
    return tasks


def _events(
    files: dict[str, Path], waits: dict[str, Path], origin_s: float
) -> Iterator[dict[str, Any]]:
    for pid, (node, path) in enumerate(files.items(), 1):
        yield {"ph": "M", "name": "process_name", "pid": pid, "args": {"name": node}}
        if node in waits:
            yield from _counters(waits[node], pid, origin_s)
        threads: dict[int, int] = {}
        for span in _entries(path, _Span):
            if span.row not in threads:
                threads[span.row] = tid = pid * 10_000 + span.row  # Unique across processes.
                label = {"name": f"core {span.row}"}
                yield {"ph": "M", "name": "thread_name", "pid": pid, "tid": tid, "args": label}
            yield {
                "ph": "X",
                "name": span.name,
                "cat": str(span.side),
                "pid": pid,
                "tid": threads[span.row],
                "ts": round((span.start_s - origin_s) * 1e6, 1),
                "dur": round(span.wall_s * 1e6, 1),
                "args": {"step": span.step, "partition": span.partition},
            }


def _counters(path: Path, pid: int, origin_s: float) -> Iterator[dict[str, Any]]:
    """A track for each use of a node's cores, and for each node that they waited for."""
    tracks: dict[str, float] = {}
    began_s = origin_s
    for waits in _entries(path, _Waits):
        if waits.end_s > began_s:
            core_s = waits.core_s | {f"waiting for {node}": s for node, s in waits.senders.items()}
            cores = {name: round(s / (waits.end_s - began_s), 2) for name, s in core_s.items()}
            tracks = dict.fromkeys(tracks, 0.0) | cores
            at = round((began_s - origin_s) * 1e6, 1)
            yield {"ph": "C", "name": "cores", "pid": pid, "ts": at, "args": tracks}
            began_s = waits.end_s


class _Column:
    """One program's costs in one step. Of several attempts, the last one counts."""

    def __init__(self, partitions: int) -> None:
        self.generations = array("q", [-1]) * partitions
        self.costs = array("d", [0]) * partitions
        self.tasks = array("q", [0]) * partitions
        self.nbytes = array("q", [0]) * partitions

    def add(self, cost: _Cost) -> None:
        at = cost.partition
        if cost.generation >= self.generations[at]:
            self.generations[at], self.costs[at] = cost.generation, round(cost.cost_s, 6)
            self.tasks[at], self.nbytes[at] = cost.tasks, cost.nbytes

    def row(self, rounds: int) -> dict[str, Any]:
        tasks = [max(1, round(each / rounds)) for each in self.tasks]
        return {"costs": self.costs.tolist(), "tasks": tasks, "serial": 0}


def replay_file(table: Path) -> Path:
    return table.with_suffix(".replay.toml")


def write_costs(logs: Path, partitions: int, target: Path) -> list[int]:
    """Writes the table and its `replay_file`, and returns the run's steps that its lines show.

    Logs are bounded and nodes get lost, so only the steps with every cost known are in it.
    """
    columns: dict[tuple[int, Side], _Column] = {}
    seen_rounds: Counter[int] = Counter()
    for path in saved_logs(logs, "costs").values():
        for cost in _entries(path, _Cost):
            if (key := (cost.step, cost.side)) not in columns:
                columns[key] = _Column(partitions)
            columns[key].add(cost)
            if cost.side is Side.SIMULATION and cost.step >= 0:
                seen_rounds[cost.rounds] += 1
    whole = {key for key, column in columns.items() if -1 not in column.generations}
    steps = sorted({step for step, _ in whole if all((step, side) in whole for side in Side)})
    if not steps:
        raise LockstepError("the nodes have all the costs of none of the run's steps")
    [(rounds, _)] = seen_rounds.most_common(1)
    with target.open("wb") as file:
        for number, step in enumerate(steps):
            simulation, analysis = (columns[step, side] for side in Side)
            row = {
                "step": number,
                "sim": simulation.row(max(rounds, 1)),
                "analysis": analysis.row(1),
                "piece_bytes": simulation.nbytes.tolist(),
            }
            file.write(msgspec.json.encode(row) + b"\n")
    name = json.dumps(target.name, ensure_ascii=False)
    settings = f'app = "synthetic"\ncosts = {name}\nrounds = {rounds}\n'
    replay_file(target).write_text(settings, "utf-8")
    return steps


def _entries(path: Path, kind: type[T]) -> Iterator[T]:
    decoder = msgspec.json.Decoder(kind)
    for line in whole_lines(path):
        try:
            yield decoder.decode(line)
        except msgspec.DecodeError:
            continue  # A crash, or the log's bound, can cut a line.
