"""What the page is sent. Each document is made and compressed once, for all viewers."""

import gzip
import json
import time
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import msgspec

from lockstep.bundle.parameters import for_display
from lockstep.client.outline import outline
from lockstep.dashboard.history import SERIES_MAX, History
from lockstep.dashboard.offline import Offline, Summed
from lockstep.output import spending
from lockstep.protocol.client import ClusterStatus, RunStatus, StepStats
from lockstep.protocol.record import Phase
from lockstep.protocol.steering import Steering

_STOPPED_RUNS_MAX = 30
_VALUE_CHARS_MAX = 32


class Document:
    def __init__(self, content: object) -> None:
        self.plain = msgspec.json.encode(content)
        self.gzipped = gzip.compress(self.plain, compresslevel=1)
        self._made_at = time.monotonic()

    @property
    def age_s(self) -> float:
        return time.monotonic() - self._made_at


def cluster_view(
    status: ClusterStatus, trouble: str, age_s: float, is_folder: bool, find: str = ""
) -> dict[str, Any]:
    listed = _listed(status.runs)
    listed += _found(status.runs, listed, find.lower().split()) if find else []
    return {
        "folder": is_folder,
        "leader": status.leader,
        "trouble": trouble,
        "age_s": round(age_s, 1),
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
                "virtual": node.is_virtual,
            }
            for node in status.nodes
        ],
        "runs": [_summary(run) for run in listed],
        "unlisted": len(status.runs) - len(listed),
    }


def run_view(
    status: RunStatus, stats: Mapping[int, StepStats], history: History, spent: bool
) -> dict[str, Any]:
    shares = spending.shares(status.record.totals.spent, status.record.totals.repeated_core_s)
    return _summary(status) | {
        "first": status.record.first_result,
        "error": status.record.error,
        "diagnosis": _diagnosis(status),
        "efficiency": _efficiency(status),
        "totals": status.record.totals,
        "uses": [
            {"label": group.label, "colour": group.colour, "share": round(share, 4)}
            for group, share in zip(spending.GROUPS, shares, strict=True)
            if share
        ],
        "stats": [msgspec.structs.replace(stats[step], spent=()) for step in sorted(stats)],
        "doubtful": isinstance(status, Offline) and status.is_doubtful,
        "dropped": _dropped_views(status.record.spec.steering),
        "edition": history.edition,
        "unplotted": history.plotted()[SERIES_MAX:],
        "uncounted": history.has_more_names,
        "newest": history.newest,
        "read": history.count,
        "spent": spent,
        "series": history.plots(),
    }


def _dropped_views(steering: Steering) -> list[tuple[int, str | None]]:
    """From which step on steering may have removed a view. `None` stands for all of them."""
    dropped: list[tuple[int, str | None]] = []
    for change in steering:
        if "views" in (settings := json.loads(change.settings)):
            views = settings["views"] if isinstance(settings["views"], dict) else {}
            names = ["", *(name for name, each in views.items() if not each)] if views else [None]
            dropped += ((change.step, name) for name in names)
    return dropped


def _efficiency(status: RunStatus) -> float | None:
    if isinstance(status, Summed) and status.efficiency is not None:
        return status.efficiency
    totals = status.record.totals
    return totals.useful_core_s / held_s if (held_s := spending.held_s(totals)) else None


def _diagnosis(status: RunStatus) -> str:
    """A summary has the commonest verdict, and the leader only the latest."""
    when = "Most of the time" if isinstance(status, Summed) else "At the last look"
    return status.diagnosis and f"{when}: {status.diagnosis}"


def _listed(runs: list[RunStatus]) -> list[RunStatus]:
    """The open runs, then those that stopped last.

    Others' short runs push out no paused run, no failure, and nobody's latest run.
    """
    stopped = sorted((r for r in runs if r.record.phase.stopped), key=_stopped_at, reverse=True)
    older = stopped[_STOPPED_RUNS_MAX:]
    failed = [run for run in older if run.record.phase is Phase.FAILED][:_STOPPED_RUNS_MAX]
    latest = {run.record.user: run for run in reversed(stopped)}.values()
    kept = {run.record.id for run in (*stopped[:_STOPPED_RUNS_MAX], *failed, *latest)}
    shown = [run for run in stopped if run.record.id in kept or run.record.phase is Phase.PAUSED]
    return [run for run in runs if not run.record.phase.stopped] + shown


def _found(runs: list[RunStatus], listed: list[RunStatus], words: list[str]) -> list[RunStatus]:
    """The latest of the other runs whose name, id, user and phase have all the words."""

    def matches(run: RunStatus) -> bool:
        text = " ".join([_name(run), run.record.id, run.record.user, run.record.phase]).lower()
        return all(word in text for word in words)

    shown = {run.record.id for run in listed}
    found = [run for run in runs if run.record.id not in shown and matches(run)]
    return sorted(found, key=_stopped_at, reverse=True)[:_STOPPED_RUNS_MAX]


def _name(status: RunStatus) -> str:
    swept = _parameters(status.record.spec.parameters)
    return " ".join(
        [status.record.spec.name, *(f"{key}={_cut(each)}" for key, each in swept.items())]
    )


def _cut(value: object) -> str:
    """Keeps both ends, since the members of a sweep may differ in either."""
    text, half = str(value), _VALUE_CHARS_MAX // 2
    return text if len(text) <= _VALUE_CHARS_MAX else f"{text[:half]}…{text[1 - half :]}"


def _stopped_at(status: RunStatus) -> float:
    record = status.record
    return max(record.submitted_at, record.totals.admitted_at + record.totals.wall_s)


def _parameters(text: str | None) -> dict[str, Any]:
    """Of a sweep's member. Any user's client may have written the text."""
    with suppress(ValueError, TypeError, RecursionError):
        return dict(json.loads(text or "{}", object_hook=for_display))
    return {}


def _summary(status: RunStatus) -> dict[str, Any]:
    record = status.record
    phase = status.phase if isinstance(status, Offline) else record.phase
    if phase == Phase.RECOVERING and not record.attempt:  # It has nothing to recover yet.
        phase = "loading"
    return outline(status) | {
        "phase": phase,
        "policy": status.policy if isinstance(status, Offline) else str(record.spec.policy),
        "cores": status.cores,
        "name": _name(status),
        "virtual": isinstance(status, Offline) and status.is_virtual,
        "submitted": record.submitted_at,
    }
