"""Adds up users' core-hours by period."""

from collections import defaultdict
from datetime import date, timedelta
from typing import Any

from lockstep.client.leader import Leader
from lockstep.errors import LockstepError
from lockstep.protocol.client import ClusterStatus

PERIODS = {"day": "%Y-%m-%d", "week": "%G-W%V", "month": "%Y-%m", "year": "%Y", "all": "all"}
_EPOCH = date(1970, 1, 1)


def report(leader: Leader, since: date | None, until: date | None, by: str) -> list[dict[str, Any]]:
    if by not in PERIODS:
        raise LockstepError(f"a period is one of {', '.join(PERIODS)}, not {by!r}")
    first, last = (e.toordinal() - _EPOCH.toordinal() for e in (since or _EPOCH, until or date.max))
    if last < first:
        raise LockstepError(f"{until} comes before {since}")
    status, hours = leader.survey((first, last)), defaultdict[tuple[str, str], float](float)
    for user, days in status.core_s.items():
        for day, core_s in days.items():
            hours[(_EPOCH + timedelta(day)).strftime(PERIODS[by]), user] += core_s / 3600
    return [
        {"period": period, "user": user, "core_hours": each, "cap": status.caps.get(user)}
        for (period, user), each in sorted(hours.items())
    ]


def cores_within(cap: int, status: ClusterStatus) -> int:
    """Of the whole nodes that it allows, so that a gang has no more ranks than those."""
    cores = 0
    for each in sorted((node.cores for node in status.nodes if node.state == "up"), reverse=True):
        cores += each * (cores + each <= cap)
    return cores or cap
