"""Gives no atoms to domains whose cores are often taken away. See journal/md-critical-path.md.

All domains wait for each other in every round, so a step loses the share of its time that the worst
one does. Such a domain is *benched*: it gets an empty box, and goes on timing its stalls.
"""

import math
from collections.abc import Sequence

import numpy as np

from lockstep.apps.md.timestep.tuning import Times

_HORIZON_S, _PRIOR_S = 5.0, 0.5  # Older times fade, and all begin with so long a calm.
_GAIN_MIN = 0.03
_SHARE_MAX = 0.9
_ONE_IN = 4  # So the others get a third more atoms at most.


class Stalls:
    """Every domain has one, so all its arithmetic is the same on any processor."""

    def __init__(self, domains: int) -> None:
        self.benched = frozenset[int]()
        self._away_s, self._all_s = np.zeros(domains), np.full(domains, _PRIOR_S)
        self._work_s = self._wall_s = 0.0

    def note(self, crews: Sequence[Times], cores: Sequence[int]) -> None:
        all_s = np.array([each.all_s for each in crews]) / cores
        kept = _HORIZON_S / (_HORIZON_S + (wall_s := float(all_s.max())))
        away_s = np.array([each.stalled_s + each.absent_s for each in crews]) / cores
        self._away_s, self._all_s = self._away_s * kept + away_s, self._all_s * kept + all_s
        self._work_s = self._work_s * kept + math.fsum(each.cost_s for each in crews)
        self._wall_s = self._wall_s * kept + wall_s

    def choose(self, cores: Sequence[int], price_s: float) -> bool:
        """Returns whether other domains are benched now. That must have been worth its price."""
        shares = np.minimum(self._away_s / self._all_s, _SHARE_MAX).tolist()

        def figures(benched: frozenset[int]) -> tuple[float, float]:
            """The work of each core that is left, and the share of its time that all get."""
            left = [each for each in range(len(cores)) if each not in benched]
            worst = max(shares[each] for each in left)
            return self._work_s / sum(cores[each] for each in left), 1 - worst

        def expected_s(benched: frozenset[int]) -> float:
            work_s, share = figures(benched)
            return (self._wall_s * share_now + work_s - work_now_s) / share

        work_now_s, share_now = figures(self.benched)
        worst = sorted(range(len(cores)), key=lambda each: -shares[each])
        counts = range(len(cores) // _ONE_IN + 1)
        best = min((frozenset(worst[:count]) for count in counts), key=expected_s)
        if self._wall_s - expected_s(best) <= max(price_s, _GAIN_MIN * self._wall_s):
            return False
        self._wall_s, self.benched = expected_s(best), best
        return True
