"""Judges whether a move would shorten a run's steps by more than it costs.

Uneven costs alone do not show that. Where every node mostly waits, for the network or for a
serial task, a move gains nothing and adds to the traffic.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from lockstep.controller.core.placement.balance import MOVE_BYTE_S, Costs, loads

_GAIN_MIN = 0.05  # Of a step.
_HORIZON_STEPS = 10


class Payoff:
    def __init__(self, owners: Sequence[str], costs: Costs, rates: Mapping[str, float]) -> None:
        """`rates` are the core-seconds of work that each node can do for the run in a second."""
        self._owners = owners
        self._costs = costs.last()
        self._nbytes = costs.nbytes
        self._rates = rates
        self._peak_s = self._longest_s(owners)
        self._step_s = costs.step_s or self._peak_s

    def is_possible(self) -> bool:
        """Whether even a perfect balance would gain enough."""
        level_s = sum(self._costs) / sum(self._rates.values())
        return self._gain_s(level_s) > _GAIN_MIN * self._step_s

    def favours(self, owners: Sequence[str]) -> bool:
        traffic: Counter[str] = Counter()
        for old, new, nbytes in zip(self._owners, owners, self._nbytes, strict=True):
            if old != new:
                traffic.update({old: nbytes, new: nbytes})
        cost_s = MOVE_BYTE_S * max(traffic.values(), default=0)
        gain_s = self._gain_s(self._longest_s(owners))
        return gain_s > max(_GAIN_MIN * self._step_s, cost_s / _HORIZON_STEPS)

    def _gain_s(self, peak_s: float) -> float:
        """The more the fullest node idles, the less often it is the one that others wait for."""
        busy = min(1.0, self._peak_s / self._step_s) if self._step_s else 0.0
        return (self._peak_s - peak_s) * busy**2

    def _longest_s(self, owners: Sequence[str]) -> float:
        return max(load / self._rates[name] for name, load in loads(owners, self._costs).items())
