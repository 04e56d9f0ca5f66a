"""Decides from measured times when to cut the box again, and how thick a skin to use."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Reals

_MEMORY = 0.8  # The weight of a step, relative to the next.
_UNEVEN, _NOISE = 0.04, 0.15  # Of the mean cost. The second is that of a single step.
_SKIN_FACTORS = np.array([1.0, 0.6, 0.8, 1.25, 1.6])
_GAIN_MIN = 0.02
_RENEWALS_MIN, _RARE = 3, 0.03  # Fewer tell nothing, unless they took under this share of the time.


class Times(NamedTuple):
    """Of one worker in one step."""

    all_s: float = 0.0
    for_crew_s: float = 0.0
    for_post_s: float = 0.0
    renewing_s: float = 0.0
    renewals: int = 0

    @property
    def busy_s(self) -> float:
        return self.all_s - self.for_crew_s - self.for_post_s


class Record(NamedTuple):
    """Fading sums over the steps since the division last changed."""

    costs_s: Reals
    """Of each domain."""
    steps: float = 0.0
    renewing_s: float = 0.0
    renewals: float = 0.0

    def after(self, crews: Sequence[Sequence[Times]]) -> "Record":
        costs_s = np.array([sum(each.busy_s for each in crew) for crew in crews])
        renewing_s = sum(each.renewing_s for crew in crews for each in crew)
        return Record(
            self.costs_s * _MEMORY + costs_s,
            self.steps * _MEMORY + 1,
            self.renewing_s * _MEMORY + renewing_s,
            self.renewals * _MEMORY + crews[0][0].renewals,
        )

    def is_uneven(self, cores: Sequence[int]) -> bool:
        mean = self.costs_s.sum() / sum(cores)
        return bool((self.costs_s / cores).max() > mean * (1 + _UNEVEN + _NOISE / self.steps**2))

    def best_skin(self, skin: float, cutoff: float) -> float:
        """All work grows with the lists' volume, and a list lasts as long as its skin is thick."""
        share = min(self.renewing_s / self.costs_s.sum(), 1.0)
        if self.renewals < _RENEWALS_MIN and share > _RARE:
            return skin
        growth = (cutoff + skin * _SKIN_FACTORS) / (cutoff + skin)
        costs = growth * growth * growth * (1 - share + share / _SKIN_FACTORS)
        return float(skin * _SKIN_FACTORS[costs.argmin()]) if costs.min() < 1 - _GAIN_MIN else skin
