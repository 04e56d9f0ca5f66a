"""Every run that a cluster has ever deleted, in a space that does not grow with their number.

Each leader numbers the runs that it admits, in a series of its own. Deleted numbers merge into
ranges, which only the runs that still exist can split. The set only grows, so any two merge.
"""

import bisect
import math
from collections.abc import Iterable

from msgspec import Struct

Serial = tuple[str, int]
"""A series, and a number within it."""

_Ranges = tuple[tuple[int, int], ...]


class Deletions(Struct, frozen=True):
    ranges: dict[str, _Ranges] = {}  # By series: first and last numbers, in order.

    @classmethod
    def of(cls, serials: Iterable[Serial]) -> "Deletions":
        return cls._merged((series, number, number) for series, number in serials)

    def __contains__(self, serial: Serial) -> bool:
        series, number = serial
        ranges = self.ranges.get(series, ())
        index = bisect.bisect(ranges, (number, math.inf))
        return index > 0 and number <= ranges[index - 1][1]

    def __or__(self, other: "Deletions") -> "Deletions":
        if other == self or not other.ranges:
            return self
        both = (*self.ranges.items(), *other.ranges.items())
        return self._merged((series, *each) for series, ranges in both for each in ranges)

    @classmethod
    def _merged(cls, ranges: Iterable[tuple[str, int, int]]) -> "Deletions":
        merged: dict[str, list[tuple[int, int]]] = {}
        for series, first, last in sorted(ranges):
            before = merged.setdefault(series, [])
            if before and first <= before[-1][1] + 1:
                before[-1] = before[-1][0], max(last, before[-1][1])
            else:
                before.append((first, last))
        return cls({series: tuple(each) for series, each in merged.items()})
