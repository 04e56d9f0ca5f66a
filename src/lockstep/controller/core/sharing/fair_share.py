"""How many cores each run can fill, and its fair part of those that there are."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from lockstep.protocol.record import LAG_STEPS_MAX

TASKS_PER_PARTITION = 1 + LAG_STEPS_MAX
"""The guess for a run that has not been measured: one task of each step that may be open."""

_MEMORY_S = 4.0
_DEAD_BAND = 1.25
_HEADROOM = 1.5  # A wide task takes what it is given, so its run never shows a backlog.


@dataclass
class Demand:
    """A run's load average: its tasks that are running or ready.

    Unlike its busy cores, that shows both a run with too many cores and one with too few.
    """

    cores: float  # What it is planned for. It follows the load only in steps.
    reach: float  # The most that it may have a use for, when nobody else has.
    load: float
    sampled_at: float

    def sample(self, tasks: float, step_s: float | None, now: float) -> None:
        """Without a `step_s`, the run is still filling up, and a low count proves nothing."""
        weight = 1 - math.exp((self.sampled_at - now) / max(_MEMORY_S, step_s or 0.0))
        self.sampled_at = now
        if step_s is not None or tasks > self.load:
            self.load += weight * (max(tasks, 1) - self.load)
        if not 1 / _DEAD_BAND < self.load / self.cores < _DEAD_BAND:
            self.cores = self.load
        self.reach = max(self.reach, _HEADROOM * min(tasks, self.load))


def level(wants: Sequence[float], total: float) -> float:
    """The cap at which the wants add up to `total`, or infinity if they all fit."""
    for served, want in enumerate(sorted(wants)):
        even = total / (len(wants) - served)
        if want > even:
            return even
        total -= want
    return math.inf


def fair_shares(
    wants: Mapping[str, float], users: Mapping[str, str], total: float
) -> dict[str, float]:
    """Max-min fair among users, and then among the runs of each."""
    by_user: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for run, want in wants.items():
        by_user[users[run]][run] = want
    per_user = level([sum(runs.values()) for runs in by_user.values()], total)
    shares: dict[str, float] = {}
    for runs in by_user.values():
        per_run = level(list(runs.values()), per_user)
        shares |= {run: min(want, per_run) for run, want in runs.items()}
    return shares


def apportion(cores: int, claims: Sequence[float], turn: int) -> list[int]:
    """One node's cores, in proportion. Each run gets one at least, if need be only in its turn."""
    if cores < len(claims):
        return [int((index - turn) % len(claims) < cores) for index in range(len(claims))]
    counts = [1] * len(claims)
    if len(claims) == 1:
        return [cores]
    for _ in range(cores - len(claims) if claims else 0):
        counts[max(range(len(claims)), key=lambda at: claims[at] / (counts[at] + 0.5))] += 1
    return counts
