"""Decides from measured times when to cut the box again, and how thick a skin to use."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Reals

_MEMORY = 0.8  # The weight of a step, relative to the next.
_UNEVEN, _NOISE = 0.04, 0.2  # Of the mean cost: the error of a cut, and that of a single step.
_SKIN_FACTORS = np.array([1.0, 0.6, 0.8, 1.25, 1.6])
_SKIN_MIN = 0.02  # In cutoffs.
_GROWING, _GROWING_IF_SIFTED = 0.6, 0.08  # Shares of all work.
_GROWING_WAITS = 0.12  # Larger halos take longer, and have more partners.
_GAIN_MIN = 0.02
_CHEAP = 0.1  # Of a step.
_PAYBACK = 2  # Other cuts must have been worth so many times what the last cut took.
_RENEWALS_MIN, _RARE = 3, 0.03  # Fewer tell nothing, unless they took under this share of the time.


class Times(NamedTuple):
    """Of one worker in one step, or the sums over a crew."""

    all_s: float = 0.0
    for_crew_s: float = 0.0
    for_post_s: float = 0.0
    renewing_s: float = 0.0
    renewals: float = 0.0
    cutting_s: float = 0.0
    saving_s: float = 0.0
    last_renewal_s: float = 0.0
    """Perhaps in an earlier step."""
    stalled_s: float = 0.0
    """What a few timesteps took beyond the usual. With fewer atoms they would take as long."""
    absent_s: float = 0.0
    """Of its waits: for so long, something else had its core."""

    @property
    def busy_s(self) -> float:
        return self.all_s - self.for_crew_s - self.for_post_s

    @property
    def cost_s(self) -> float:
        """What other cuts could give to other domains."""
        return max(self.busy_s - self.saving_s - self.stalled_s, 1e-9)


class Record(NamedTuple):
    """Fading sums over the steps since the cuts, or the skin, last changed.

    Every domain keeps one, so all its arithmetic is the same on any processor.
    """

    costs_s: Reals
    """Of each domain that is not benched."""
    steps: float = 0.0
    missed_s: float = 0.0
    """What other cuts would have saved since the last. It does not fade."""
    price_s: float = 0.0
    all_s: float = 0.0
    renewing_s: float = 0.0
    renewals: float = 0.0
    last_renewal_s: float = 0.0
    waited_s: float = 0.0
    """Besides `all_s`. Renewals have some of both."""

    def after(self, crews: Sequence[Times], cores: Sequence[int]) -> "Record":
        costs_s = np.array([each.cost_s for each in crews])
        price_s = _PAYBACK * crews[0].cutting_s / cores[0] or self.price_s
        return Record(
            self.costs_s * _MEMORY + costs_s,
            self.steps * _MEMORY + 1,
            max(self.missed_s + self._missed_s(costs_s, cores, price_s), -price_s),
            price_s,
            self.all_s * _MEMORY + math.fsum(costs_s),
            self.renewing_s * _MEMORY + math.fsum(each.renewing_s for each in crews),
            self.renewals * _MEMORY + crews[0].renewals / cores[0],
            math.fsum(each.last_renewal_s for each in crews),
            self.waited_s * _MEMORY + math.fsum(each.all_s - each.busy_s for each in crews),
        )

    @property
    def cut_s(self) -> float:
        """What the last one took."""
        return self.price_s / _PAYBACK

    def for_other_cuts(self, domains: int) -> "Record":
        return self._replace(costs_s=np.zeros(domains), steps=0.0, missed_s=0.0)

    def for_another_skin(self) -> "Record":
        return self._replace(all_s=0.0, waited_s=0.0, renewing_s=0.0, renewals=0.0)

    def is_renewal_cheap(self) -> bool:
        return self.last_renewal_s < _CHEAP * self.all_s

    def is_uneven(self, cores: Sequence[int]) -> bool:
        excess = (self.costs_s / cores).max() * sum(cores) / math.fsum(self.costs_s) - 1
        return bool(self.missed_s > self.price_s and excess > _UNEVEN)

    def _missed_s(self, costs_s: Reals, cores: Sequence[int], price_s: float) -> float:
        """What a cut by the earlier steps' costs would have saved. Noise makes that negative."""
        if not self.steps:  # Only the first cut, which was a guess, is given up after one step.
            tolerated_s = (1 + _NOISE) * math.fsum(costs_s) / sum(cores)
            return max(float((costs_s / cores).max()) - tolerated_s, 0.0) * (not price_s)
        evened_s = costs_s / self.costs_s * (math.fsum(self.costs_s) / sum(cores))
        return float((costs_s / cores).max() - evened_s.max())

    def best_skin(self, skin: float, cutoff: float, sifts: bool = False) -> float:
        """Some work grows with the lists' volume, and a list lasts as long as its skin is thick.

        A potential that `sifts` drops the pairs beyond its cutoff before it works on any.
        """
        whole_s = self.all_s + self.waited_s
        share = min(self.renewing_s / whole_s, 1.0)
        if self.renewals < _RENEWALS_MIN and share > _RARE:
            return skin
        growth = (cutoff + skin * _SKIN_FACTORS) / (cutoff + skin)
        growing_s = self.all_s * (_GROWING_IF_SIFTED if sifts else _GROWING)
        growing_s += self.waited_s * _GROWING_WAITS
        work = 1 + (growth * growth * growth - 1) * (growing_s / whole_s)
        costs = work * (1 - share + share / _SKIN_FACTORS)
        return float(skin * _SKIN_FACTORS[costs.argmin()]) if costs.min() < 1 - _GAIN_MIN else skin


def within_limits(skin: float, cutoff: float) -> float:
    return min(max(skin, _SKIN_MIN * cutoff), cutoff)
