"""Predicts what cutting the simulation into more or fewer tasks would gain.

Twice as many tasks double the work around them, and halve the waits for them.
See journal/idle-time.md.
"""

from typing import NamedTuple

from lockstep.controller.core.metrics.breakdown import Window
from lockstep.protocol.uses import Use

WORTHWHILE = 1.1
"""A smaller gain is lost in the scatter between runs."""

AROUND_TASKS = (Use.WORKER_OVERHEAD, Use.LINKS)
FOR_TASKS = (Use.SIMULATION, Use.WAIT_TASK, Use.WAIT_HALO, Use.NO_PARTITION)
_TASKS_A_CORE = (2, 4)  # With one, any delay idles a core. More than four hide nothing further.


class Grain(NamedTuple):
    width: int  # How many of the simulation's tasks can run side by side.
    gain: float


def best(window: Window, cores: int) -> Grain:
    """The present width, unless another is worthwhile."""
    width, whole_s = window.width, sum(window.total)
    around_s, waits_s = (sum(window.lost[u] for u in uses) for uses in (AROUND_TASKS, FOR_TASKS))

    def at(other: int) -> Grain:
        saved_s = around_s * (1 - other / width) + waits_s * (1 - width / other)
        return Grain(other, whole_s / (whole_s - saved_s))

    found = max((at(each * max(cores, 1)) for each in _TASKS_A_CORE), key=lambda grain: grain.gain)
    return found if found.gain >= WORTHWHILE else Grain(width, 1.0)
