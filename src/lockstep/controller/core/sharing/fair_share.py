"""How many cores each run can fill, and its fair part of those that there are."""

import math
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence

from lockstep.protocol.record import LAG_STEPS_MAX

TASKS_PER_PARTITION = 1 + LAG_STEPS_MAX
"""The guess for a run that has not been measured: one task of each step that may be open."""

_MEMORY_S = 4.0
_DEAD_BAND = 1.25
_HEADROOM = 1.5  # A wide task takes what it is given, so its run never shows a backlog.


class Demand:
    """A run's load average: its tasks that are running or ready.

    Unlike its busy cores, that shows both a run with too many cores and one with too few. It is
    the mean over whole steps, so the phases within a step leave no ripple in it.
    """

    def __init__(self, guess: float, now: float) -> None:
        self.cores = guess  # What it is planned for. It follows the load only in steps.
        self.reach = guess  # The most that it may have a use for, when nobody else has.
        self.load = guess
        self.sampled_at = now
        # The run's seconds so far, the task-seconds until then, and the tasks just before.
        self._samples = deque([(0.0, 0.0, guess)])

    def sample(self, tasks: float, step_s: float | None, now: float) -> None:
        """Without a `step_s`, the run is still filling up, and a low count proves nothing."""
        elapsed_s, self.sampled_at = now - self.sampled_at, now
        counted = max(tasks, self.load if step_s is None else 1)
        at, area, _ = self._samples[-1]
        at, area = at + elapsed_s, area + counted * elapsed_s
        self._samples.append((at, area, counted))
        span_s = step_s * math.ceil(_MEMORY_S / step_s) if step_s else _MEMORY_S
        while self._samples[0][0] < at - span_s:
            self._samples.popleft()
        first_at, first_area, before = self._samples[0]
        self.load = (area - first_area + before * (span_s - (at - first_at))) / span_s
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
