"""Tells a slow machine from costly atoms, so that its cost does not go to the next that gets them.

Half of what a domain's time differs from its atoms' rough weight is put down to its machine. That
is remembered from cut to cut. See journal/md-balance.md.
"""

from collections.abc import Sequence

import numpy as np

from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.timestep.cuts import scattered

_DEARNESS_MAX = 3.0  # A domain with hardly any atoms still takes some time.


class Paces:
    def __init__(self, domains: int) -> None:
        self._slowness = np.ones(domains)

    def allot(
        self, domains: Sequence[tuple[Reals, float]], cores: Sequence[int]
    ) -> tuple[Reals, list[float]]:
        """Each domain has a sample, which is as long as it was costly, and its atoms' weight.

        Returns a sample in which each row costs any machine the same, and what each can do.
        """
        samples = [sample for sample, _ in domains]
        counts, weights = np.array([*map(len, samples)]), np.array([each for _, each in domains])
        expected = weights * (counts.sum() / max(weights.sum(), 1e-9))
        dearness = ((counts + 1) / (expected + 1)).clip(1 / _DEARNESS_MAX, _DEARNESS_MAX)
        self._slowness = np.sqrt(self._slowness * dearness)
        rows = scattered(np.repeat(1 / self._slowness, counts), counts.sum())
        return np.concatenate(samples)[rows], (cores / self._slowness).tolist()
