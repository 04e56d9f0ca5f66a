"""Measures a run as its reader sees it, in constant memory: the figures of summary.json."""

import math
import re
import threading
import time
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from lockstep.output import folder, spending
from lockstep.protocol import uses
from lockstep.protocol.client import RunStatus, StepStats
from lockstep.protocol.record import Phase

SUMMARY_FORMAT = 1
_PENDING_MAX = 10_000
_BIN_RATIO = 1.01
_LATENCY_MIN_S = 1e-4


class Timing(Struct, frozen=True, array_like=True):
    step: int
    admitted_at: float  # Tells one start or resume from the next.
    visible_s: float  # Since then.
    latency_s: float | None  # From computed to visible.
    stats: StepStats | None  # A leader that dies takes the last few with it.


def read_timings(path: Path) -> Iterator[Timing]:
    for line in folder.whole_lines(path / folder.TIMINGS):
        try:
            yield msgspec.json.decode(line, type=Timing)
        except msgspec.DecodeError:
            continue  # The file is never fsynced.


class Meter:
    """Joins the leader's figures for each step with the moment that it became visible here.

    No clocks are compared. The leader says how long the run has lasted, and the status that
    took the least time to arrive gives the moment of admission on this clock.
    """

    def __init__(self, path: Path, published: int) -> None:
        """Steps up to `published` came before this reader, and count as visible at once."""
        self._path = path
        self._history = published
        self._lock = threading.Lock()
        self._admitted_at = 0.0
        self._began = math.inf
        self._offsets: deque[float] = deque(maxlen=16)  # Only recent ones, as a failover shifts it.
        self._stats: dict[int, tuple[StepStats, float]] = {}
        self._visible: deque[tuple[int, float]] = deque(maxlen=_PENDING_MAX)
        self._last_visible: float | None = None
        self._diagnoses: Counter[str] = Counter()  # By kind: the statuses that gave it.
        self._lines: dict[str, str] = {}  # The latest of each kind.

    def heard(self, status: RunStatus) -> None:
        now, totals = time.monotonic(), status.record.totals
        if status.record.phase in (Phase.UPLOADING, Phase.QUEUED) or not totals.admitted_at:
            return
        with self._lock:
            if totals.admitted_at != self._admitted_at:
                self._admitted_at, self._began = totals.admitted_at, math.inf
                self._offsets.clear()
                self._diagnoses.clear()
            if line := status.diagnosis:
                self._diagnoses[kind := re.split("[:,]", line)[0]] += 1
                self._lines[kind] = line
            self._offsets.append(now - totals.wall_s)
            offset = min(self._offsets)
            self._began = min(self._began, offset)
            for each in status.steps:
                self._stats.setdefault(each.step, (each, offset + each.published_s))
            while len(self._stats) > _PENDING_MAX:
                del self._stats[next(iter(self._stats))]

    def saw(self, steps: Iterable[int]) -> None:
        now = time.monotonic()
        for step in steps:
            self._visible.append((step, now))
            if step > self._history:
                self._last_visible = now
        self._note(everything=False)

    def summary(self, status: RunStatus, steps: int, cores: float | None) -> dict[str, Any]:
        """`cores` is the whole cluster's, where the run had one to itself."""
        self._note(everything=True)
        record, totals = status.record, status.record.totals
        wall_s = totals.wall_s
        if self._last_visible is not None and self._admitted_at == totals.admitted_at > 0:
            seen_s = self._last_visible - self._began
            wall_s = seen_s if record.phase is Phase.FINISHED else max(seen_s, wall_s)
        if cores is None:
            cores = spending.held_s(totals) / totals.wall_s if totals.wall_s else 0.0
        figures = {
            "format": SUMMARY_FORMAT,
            "run": record.id,
            "phase": record.phase,
            "policy": str(record.spec.policy),
            "steps": steps,
            "cores": cores,
            "efficiency": totals.useful_core_s / (cores * wall_s) if cores * wall_s else 0.0,
        }
        figures |= msgspec.structs.asdict(totals) | {"wall_s": wall_s}
        figures["spent"] = uses.by_name(totals.spent)
        figures["services_cpu_s"] = uses.by_name(totals.services_cpu_s, uses.SERVICES)
        figures["diagnosis"] = next((self._lines[k] for k, _ in self._diagnoses.most_common()), "")
        figures |= _delays(
            t for t in read_timings(self._path) if t.admitted_at == totals.admitted_at
        )
        return figures | ({"error": record.error} if record.error else {})

    def _note(self, everything: bool) -> None:
        timings = []
        with self._lock:
            newest = next(reversed(self._stats), -1)
            while self._admitted_at and self._visible:
                step, seen = self._visible[0]
                if step > newest and not everything:
                    break
                self._visible.popleft()
                stats, published = self._stats.pop(step, (None, 0.0))
                if step > self._history:
                    at_s = seen - self._began
                    latency_s = stats.latency_s if stats else None
                    if latency_s is not None:
                        latency_s += max(seen - published, 0)
                    timings.append(Timing(step, self._admitted_at, at_s, latency_s, stats))
                elif stats:
                    at_s, latency_s = stats.published_s, stats.latency_s
                    timings.append(Timing(step, self._admitted_at, at_s, latency_s, stats))
        if timings:
            with (self._path / folder.TIMINGS).open("ab") as file:
                file.write(msgspec.json.Encoder().encode_lines(timings))


def _delays(timings: Iterable[Timing]) -> dict[str, float | None]:
    bins: Counter[int] = Counter()
    gap_s, before = 0.0, None
    for each in timings:
        if each.latency_s is not None:
            bins[round(math.log(max(each.latency_s, _LATENCY_MIN_S), _BIN_RATIO))] += 1
        if before is not None and each.step == before.step + 1:
            gap_s = max(gap_s, each.visible_s - before.visible_s)
        before = each
    return {
        "latency_median_s": _quantile(bins, 0.5),
        "latency_p99_s": _quantile(bins, 0.99),
        "gap_max_s": round(gap_s, 4),
    }


def _quantile(bins: Counter[int], share: float) -> float | None:
    wanted = math.ceil(share * bins.total())
    for index in sorted(bins):
        wanted -= bins[index]
        if wanted <= 0:
            return round(_BIN_RATIO**index, 4)
    return None
