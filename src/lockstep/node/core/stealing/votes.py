"""Judges the digests of a task on which machines have differed. See journal/comparing-nodes.md.

A task may be random, so a node is called wrong only if it is outvoted many times, and no other
ever is. Each vote has all the machines of the first: a missing answer proves nothing.
"""

from collections import Counter
from collections.abc import Mapping
from enum import Enum, auto

_VOTES = 16  # A random task passes for a wrong node once in 30,000 times at worst.
_TIES = 4
_CALM_MAX = 64  # Votes in a row without a difference, after which nothing says what it was.


class Verdict(Enum):
    OPEN = auto()  # It needs another vote.
    WRONG = auto()  # The `odd` nodes are, or without a majority one of them is.
    RANDOM = auto()
    UNKNOWN = auto()  # They have stopped differing.


class Votes:
    def __init__(self, outvoted: Counter[frozenset[str]]) -> None:
        """`outvoted` counts each group of nodes that a majority has outvoted, in any trial."""
        self.first: dict[str, bytes] = {}
        self.last: dict[str, bytes] = {}
        self.odd = frozenset[str]()
        self.has_majority = False
        self._outvoted = outvoted
        self._changed: set[str] = set()  # The nodes that have given two digests.
        self._votes = self._differences = self._calm = 0

    @property
    def is_steady(self) -> bool:
        return self._votes == self._differences

    @property
    def is_suspicious(self) -> bool:
        """Whether the votes so far point to a node. Any three coins have a majority once."""
        return self._differences > 1

    @property
    def is_calm(self) -> bool:
        return self._calm > 0

    def add(self, digests: Mapping[str, bytes], is_dear: bool) -> Verdict:
        """A tie that `is_dear` to repeat counts sooner, if no node has ever wavered."""
        self.first, self.last = self.first or dict(digests), dict(digests)
        self._changed.update(node for node in digests if digests[node] != self.first[node])
        self._votes += 1
        [(usual, count)] = Counter(digests.values()).most_common(1)
        if count == len(digests):
            self._calm += 1
        else:
            has_majority = 2 * count > len(digests)
            odd = frozenset(node for node in digests if digests[node] != usual or not has_majority)
            if (count == 1 and len(digests) > 2) or self.odd not in (frozenset(), odd):
                return Verdict.RANDOM
            self.odd, self.has_majority = odd, has_majority
            self._differences, self._calm = self._differences + 1, 0
            if has_majority:
                self._outvoted[odd] += 1
        if self._wavers() or len(self._outvoted) > 1:
            return Verdict.RANDOM
        if self._calm:
            return Verdict.OPEN if self._calm < _CALM_MAX else Verdict.UNKNOWN
        times = self._outvoted[self.odd] if self.has_majority else self._differences
        needed = _TIES if is_dear and not (self.has_majority or self._changed) else _VOTES
        # The first vote compares an earlier run with later ones, and a task may read a clock.
        return Verdict.WRONG if self._votes > 1 and times >= needed else Verdict.OPEN

    def _wavers(self) -> bool:
        """Whether a node that cannot be the wrong one has changed its answer."""
        return not self._changed <= self.odd if self.has_majority else self._changed >= self.odd
