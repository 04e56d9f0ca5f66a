"""Measures how fast a node works, whether or not it has work."""

import statistics
from collections import deque

from lockstep.protocol.work import Usage

IDLE_PROBE_S = 0.03
"""A probe must outlast several of the kernel's time slices to notice other processes."""

_MEMORY = 0.6  # Per report.
_EVIDENCE_S = 0.05
_PROBES = 9


class Speedometer:
    """A node's speed is its `share` times its `clock`.

    Tasks cannot show the clock, since a slow CPU and a costly task look alike. A probe does: a
    fixed piece of work. Where tasks are too few to show the share, the probe stands in for them.
    """

    def __init__(self) -> None:
        self.share = 1.0  # Of its cores' time, what tasks get. Other processes lower it.
        self.clock = 1.0  # The work that one second of CPU time does, against a reference CPU.
        self.is_idle = False  # The tasks since the last report say too little.
        self._cost_s = self._wall_s = self._in_tasks_s = 0.0
        self._clocks: deque[float] = deque(maxlen=_PROBES)

    def add(self, usage: Usage) -> None:
        self._cost_s += usage.cost_s
        self._wall_s += usage.wall_s
        self._in_tasks_s += usage.wall_s

    def on_probed(self, wall_s: float, share: float, clock: float) -> None:
        """`wall_s` is how long the probe was asked to last."""
        self._cost_s += wall_s * share
        self._wall_s += wall_s
        self._clocks.append(clock)

    def update(self) -> None:
        """Call it for each report."""
        self.is_idle, self._in_tasks_s = self._in_tasks_s < _EVIDENCE_S, 0.0
        self.clock = statistics.median(self._clocks or [1.0])
        if self._wall_s >= _EVIDENCE_S:
            self.share = min(1.0, max(0.01, self._cost_s / self._wall_s))
            self._cost_s *= _MEMORY
            self._wall_s *= _MEMORY
