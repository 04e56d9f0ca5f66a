"""How many ranks an elastic gang has on each node. See journal/elastic-gangs.md.

Every node hears of every change in the nodes' cores, in the same fence. So all decide the same.
"""

import itertools
import struct
from collections.abc import Sequence

_NEWS = struct.Struct("<HH")  # A node's index, and its cores.
_PATIENCE_LAUNCHES = 3
"""Ranks that do not fit the cores stay until they have lost the time of so many launches."""
_LAUNCH_S_MIN = 0.1  # The first step after a launch is slower too.


class Sizing:
    def __init__(self, nodes: int, here: int, ranks_max: int) -> None:
        self.counts: list[int] = []  # Each node's ranks.
        self.spare = False  # This node leaves a core to the rest.
        self._cores, self._here, self._ranks_max = [0] * nodes, here, ranks_max
        self._wanted: list[int] = []
        self._lost_s = 0.0

    @property
    def own(self) -> list[int]:
        first = sum(self.counts[: self._here])
        return [*range(first, first + self.counts[self._here])]

    def news(self, cores: int) -> bytes:
        """What this node tells the others. Mostly that is nothing."""
        return b"" if cores == self._cores[self._here] else _NEWS.pack(self._here, cores)

    def follow(self, news: bytes, turn_s: float, launch_s: float) -> bool:
        """Takes all nodes' `news` after a turn. Returns whether the `counts` have changed."""
        if news:
            for node, cores in _NEWS.iter_unpack(news):
                self._cores[node] = cores
            self._wanted = _within(self._cores, self._ranks_max)
        if self.counts == self._wanted:
            self._lost_s = 0.0
            return False
        if self.counts:
            self._lost_s += turn_s * self._loss()
            if self._lost_s < _PATIENCE_LAUNCHES * max(launch_s, _LAUNCH_S_MIN):
                return False
        self.counts, self._lost_s = self._wanted, 0.0
        return True

    def _loss(self) -> float:
        """The share of a turn that new ranks would spare. The fullest core sets the pace."""
        pace = max(-(-each // cores) for each, cores in zip(self.counts, self._cores, strict=True))
        return max(0.0, 1 - sum(self.counts) / pace / sum(self._wanted))


def _within(cores: Sequence[int], ranks_max: int) -> list[int]:
    """One for each node, and the rest in proportion to their other cores."""
    others = sum(cores) - len(cores)
    rest = min(max(ranks_max - len(cores), 0), others)
    sums = itertools.accumulate((each - 1 for each in cores), initial=0)
    ends = (each * rest // max(others, 1) for each in sums)
    return [1 + end - first for first, end in itertools.pairwise(ends)]
