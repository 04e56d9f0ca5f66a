"""What each partition of a run costs, apart from the machine that it ran on."""

from collections import deque
from collections.abc import Mapping

from lockstep.protocol.control import Work
from lockstep.protocol.graph import Side


class Costs:
    def __init__(self, partitions: int) -> None:
        self.nbytes = [0] * partitions
        self.carried_bytes = [0] * partitions
        self.total_bytes = 0  # Of both.
        self.steps_seen = 0
        self._cpu_s = [[0.0] * partitions for _ in Side]
        self._ran_on = [[""] * partitions for _ in Side]
        self._saved_at: deque[float] = deque(maxlen=4)

    @property
    def step_s(self) -> float:
        """The last time between saved steps or their recent mean, whichever is longer, or 0."""
        times = self._saved_at
        if len(times) < 2:
            return 0.0
        return max(times[-1] - times[-2], (times[-1] - times[0]) / (len(times) - 1))

    @property
    def measured_bytes(self) -> int | None:
        return self.total_bytes if self.steps_seen else None

    @property
    def cpu_s(self) -> float:
        """Of a whole step."""
        return sum(map(sum, self._cpu_s))

    @property
    def analysis_s(self) -> float:
        return sum(self._cpu_s[Side.ANALYSIS])

    def on_saved(self, now: float) -> None:
        self.steps_seen += 1
        self._saved_at.append(now)

    def on_recovery(self) -> None:
        self._saved_at.clear()

    def learn(self, side: Side, node: str, work: Work) -> None:
        cpu_s, ran_on = self._cpu_s[side], self._ran_on[side]
        sizes = self.nbytes if side is Side.SIMULATION else self.carried_bytes
        for partition, new, nbytes in zip(work.partitions, work.costs_s, work.nbytes, strict=True):
            cpu_s[partition], ran_on[partition] = new, node
            self.total_bytes += nbytes - sizes[partition]
            sizes[partition] = nbytes

    def on_reference(self, clocks: Mapping[str, float]) -> list[float]:
        """Seconds of the reference CPU. Even a free partition has some.

        Take the rates from the same `clocks`. An error in one then cancels for the partitions
        that stay where they ran, and so cannot make an even load look uneven.
        """
        sides = (
            [cpu_s * clocks.get(node, 1.0) for cpu_s, node in zip(*side, strict=True)]
            for side in zip(self._cpu_s, self._ran_on, strict=True)
        )
        costs = [a + b for a, b in zip(*sides, strict=True)]
        floor = 0.01 * sum(costs) / len(costs) or 1e-6
        return [max(cost, floor) for cost in costs]
