"""Measures what one program's tasks and steps cost, while the steps are still running."""

import math
from collections.abc import Mapping

from lockstep.protocol.graph import Packed

UNKNOWN_TASK_S = 0.02
SHIP_FIXED_S = 0.0004
SHIP_BYTE_S = 2.5e-9
"""Core-seconds for a byte, over both ends of an encrypted link."""

LENGTHY_S = 5.0
"""A few waits for such a task would use up the 30 s in which work must resume after a heal."""

SHIPPABLE_FROM_S = 0.002
_SMOOTHING = 0.3
_FADING, _MOST_FADING = 0.9, 0.998
_NAMES_MAX = 4096
_TRUSTED_FRACTION = 0.1
_OVERDUE_S, _OVERDUE_FACTOR, _OVERDUE_UNKNOWN_S = 1.5, 8, 15.0


class Predictor:
    """Recent cost and output size by task name, and by partition where that is known."""

    def __init__(self) -> None:
        self._by_partition: dict[tuple[str, int], float] = {}
        self._by_name: dict[str, float] = {}
        self._most_by_name: dict[str, float] = {}
        self.output_bytes: dict[str, int] = {}
        self.longest_s = 0.0  # Of its recent tasks.

    def cost_s(self, name: str, partition: int) -> float:
        return self._by_partition.get((name, partition)) or self._by_name.get(name, UNKNOWN_TASK_S)

    def overdue_s(self, name: str) -> float:
        """From which age on a task is far beyond the longest of its name, on a core of its own."""
        most_s = self._most_by_name.get(name)
        return _OVERDUE_UNKNOWN_S if most_s is None else _OVERDUE_S + _OVERDUE_FACTOR * most_s

    def shippable_bytes(self, name: str, cost_s: float) -> int:
        """Up to how many bytes of inputs, shipping a task costs less than running it."""
        if cost_s < SHIPPABLE_FROM_S:
            return -1
        return int((cost_s - SHIP_FIXED_S) / SHIP_BYTE_S) - self.output_bytes.get(name, 0)

    def ship_s(self, name: str, cost_s: float, input_bytes: int) -> float:
        """What shipping a task would cost, or infinity where that is more than running it."""
        if input_bytes > self.shippable_bytes(name, cost_s):
            return math.inf
        return SHIP_FIXED_S + (input_bytes + self.output_bytes.get(name, 0)) * SHIP_BYTE_S

    def learn(self, name: str, partition: int, cost_s: float, output_bytes: int) -> None:
        if len(self._by_partition) > _NAMES_MAX:  # Names that hold a step number never repeat.
            for table in (self._by_partition, self._by_name, self._most_by_name, self.output_bytes):
                table.clear()
        old = self._by_partition.get((name, partition), cost_s)
        self._by_name[name] = self._by_partition[name, partition] = old + _SMOOTHING * (
            cost_s - old
        )
        self.output_bytes[name] = output_bytes
        self._most_by_name[name] = max(cost_s, self._most_by_name.get(name, 0.0) * _MOST_FADING)
        self.longest_s = max(cost_s, _FADING * self.longest_s)


class Tally:
    """How far one partition is through one step, and what that has cost."""

    def __init__(self, graph: Packed, costs: Mapping[str, float]) -> None:
        """The predicted `costs` are by task name."""
        self.predicted_s = sum(costs[name] * count for name, count in graph.counts.items())
        self._weights = {name: cost / (self.predicted_s or 1) for name, cost in costs.items()}
        self.tasks = sum(graph.counts.values())
        self.rounds = graph.rounds
        self.cost_s = 0.0
        self.useful_s = 0.0
        self.nbytes = 0
        self.done = False
        self._finished = 0.0
        self._marked = 0.0
        self._marked_s = 0.0

    def add(self, name: str, count: int, cost_s: float, useful_s: float) -> None:
        self._finished += self._weights[name] * count
        self.cost_s += cost_s
        self.useful_s += useful_s

    def close(self, nbytes: int) -> None:
        self.done, self.nbytes = True, nbytes

    def has(self, name: str) -> bool:
        return name in self._weights

    def mark(self, fraction: float, cost_s: float) -> None:
        """The program's own word that `fraction` of the step took `cost_s`."""
        self._marked += fraction
        self._marked_s += cost_s

    def fraction(self) -> float:
        return 1.0 if self.done else min(1.0, max(self._finished, self._marked))

    def estimate_s(self) -> float:
        """What the whole step will have cost."""
        if self.done:
            return self.cost_s
        if self._marked > 0:
            return self._marked_s / self._marked
        if self._finished >= _TRUSTED_FRACTION:
            return self.cost_s / self._finished
        return self.predicted_s
