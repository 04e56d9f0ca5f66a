"""What a run has published, reduced to what its plots need. Steps may come in any order.

Evenly spaced samples would miss a spike, a step that is not a number, and every value whose own
period falls between them. So each step that is read counts towards the extremes of its stretch.
"""

import math
from collections.abc import Iterator, Mapping
from typing import Any

from msgspec import Struct

SERIES_MAX = 48
POINTS_MAX = 400
_EARLIER_MAX = 4
_UNREAD, _OTHER = 0, 255
_GOLDEN = (5**0.5 - 1) / 2

Point = tuple[int, float | None]
"""A step and its value. NaN and infinity are published as null."""


def stride(steps: int) -> int:
    """A power of two, so that the samples of a growing run are only ever thinned."""
    return 1 << (max(steps - 1, 0) // POINTS_MAX).bit_length()


class Plot(Struct):
    name: str
    xs: list[int]
    ys: list[float | None]
    nulls: int


class _Series:
    def __init__(self) -> None:
        self.nulls = 0
        self._width = 1
        self._ends: list[Point] = []
        self._stretches: dict[int, list[Point]] = {}

    def add(self, point: Point) -> None:
        self.nulls += point[1] is None
        self._ends = [min([point, *self._ends]), max([point, *self._ends])]
        if (width := 2 * stride(point[0] + 1)) > self._width:
            self._width, kept, self._stretches = width, self._stretches, {}
            for points in kept.values():
                self._merge(points)
        self._merge([point])

    def plot(self, name: str) -> Plot:
        points = dict(self._ends)
        for stretch in self._stretches.values():
            points.update(stretch)
        steps = sorted(points)
        return Plot(name, steps, [points[step] for step in steps], self.nulls)

    def _merge(self, points: list[Point]) -> None:
        """Keeps a stretch's lowest and highest number, and its first and last null."""
        index = points[0][0] // self._width
        points = points + self._stretches.get(index, [])
        if len(points) > 2:
            numbers = sorted((value, step) for step, value in points if value is not None)
            nulls = sorted(point for point in points if point[1] is None)
            extremes = [(step, value) for value, step in numbers[:1] + numbers[1:][-1:]]
            points = [*extremes, *nulls[:1], *nulls[1:][-1:]]
        self._stretches[index] = points


class History:
    """Takes a byte for each step, and a bounded amount for each plot."""

    def __init__(self, first: int) -> None:
        self.count = 0  # Of the steps that have been added.
        self._first = first
        self._series: dict[str, _Series] = {}
        self._name_sets: dict[frozenset[str], int] = {}  # Numbered from 1.
        self._steps = bytearray()  # From `first` on: the number of each step's set of names.

    @property
    def newest(self) -> int | None:
        return self._first + len(self._steps) - 1 if self._steps else None

    def lacks(self, step: int) -> bool:
        index = step - self._first
        return index >= len(self._steps) or (index >= 0 and self._steps[index] == _UNREAD)

    def lacking(self, last: int) -> Iterator[int]:
        """In an order of which any beginning is spread over the run, and over any period in it."""
        gap = self._steps.find(_UNREAD)
        start = self._first + (gap if gap >= 0 else len(self._steps))
        length = last + 1 - start
        jump = round(length * _GOLDEN)
        while math.gcd(jump, length) > 1:
            jump += 1
        return filter(self.lacks, (start + turn * jump % length for turn in range(length)))

    def add(self, step: int, values: Mapping[str, Any]) -> None:
        if not self.lacks(step):
            return
        names, index = frozenset(values), step - self._first
        if len(self._name_sets) + 1 < _OTHER:
            self._name_sets.setdefault(names, len(self._name_sets) + 1)
        self._steps += bytes(max(0, index + 1 - len(self._steps)))
        self._steps[index] = self._name_sets.get(names, _OTHER)
        self.count += 1
        for name, value in values.items():
            if name != "step" and (value is None or type(value) in (int, float)):
                if name not in self._series and len(self._series) < SERIES_MAX:
                    self._series[name] = _Series()
                if name in self._series:
                    self._series[name].add((step, value))

    def plots(self) -> list[Plot]:
        return [series.plot(name) for name, series in self._series.items()]

    def earlier(self, step: int) -> list[int]:
        """The nearest steps before this one that have a name which the later ones lack."""
        end, found = step - self._first + 1, []
        places = {self._steps.rfind(each, 0, end): names for names, each in self._name_sets.items()}
        seen: set[str] = set()
        for index in sorted(places.keys() - {-1}, reverse=True):
            if places[index] - seen and index < end - 1:
                found.append(self._first + index)
            seen |= places[index]
        return found[:_EARLIER_MAX]
