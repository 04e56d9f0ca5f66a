"""What a run has published, reduced to what its plots need. Steps may come in any order.

Evenly spaced samples would miss a spike, a step that is not a number, and every value whose own
period falls between them. So each step that is read counts towards the extremes of its stretch.
"""

import math
import secrets
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from msgspec import Struct

SERIES_MAX = 48
POINTS_MAX = 400
_NAMES_MAX = 250  # And as many again for images.
_EARLIER_MAX = 64  # Of the steps that stand in for anything but images.
_GOLDEN = (5**0.5 - 1) / 2

Point = tuple[int, float]
"""A step and its value."""


def stride(steps: int) -> int:
    """A power of two, so that the samples of a growing run are only ever thinned."""
    return 1 << (max(steps - 1, 0) // POINTS_MAX).bit_length()


class Plot(Struct):
    name: str
    xs: list[int]
    ys: list[float | None]  # None stands for NaN and infinity.
    signs: dict[int, int]  # Of the infinite ones, by step.
    nulls: int  # Steps with NaN.
    infinite: int
    vague: int  # Steps with a null that may stand for NaN or for no value.
    is_sparse: bool  # Some steps between its points have no such value.


class _Series:
    def __init__(self, first: int) -> None:
        self._first = first
        self.nulls = self.infinite = self.vague = self._count = 0
        self._width = 1
        self._ends: list[Point] = []
        self._stretches: dict[int, list[Point]] = {}

    def add(self, point: Point) -> None:
        self.nulls += math.isnan(point[1])
        self.infinite += math.isinf(point[1])
        self._count += 1
        self._ends = [min([point, *self._ends]), max([point, *self._ends])]
        if (width := 2 * stride(point[0] + 1 - self._first)) > self._width:
            self._width, kept, self._stretches = width, self._stretches, {}
            for points in kept.values():
                self._merge(points)
        self._merge([point])

    def plot(self, name: str, added: bytearray) -> Plot:
        """`added` says of each step whether it has been read."""
        points = dict(self._ends)
        for stretch in self._stretches.values():
            points.update(stretch)
        steps = sorted(points)
        read = added.count(True, steps[0] - self._first, steps[-1] + 1 - self._first)
        ys = [points[step] if math.isfinite(points[step]) else None for step in steps]
        signs = {step: 1 if each > 0 else -1 for step, each in points.items() if math.isinf(each)}
        counts = self.nulls, self.infinite, self.vague
        return Plot(name, steps, ys, signs, *counts, read > self._count)

    def _merge(self, points: list[Point]) -> None:
        """Keeps a stretch's lowest and highest number, and its first and last null."""
        index = (points[0][0] - self._first) // self._width
        points = points + self._stretches.get(index, [])
        if len(points) > 2:
            numbers = sorted((value, step) for step, value in points if math.isfinite(value))
            nulls = sorted(point for point in points if not math.isfinite(point[1]))
            extremes = [(step, value) for value, step in numbers[:1] + numbers[1:][-1:]]
            points = [*extremes, *nulls[:1], *nulls[1:][-1:]]
        self._stretches[index] = points


class _Steps:
    """A set of indices, at a bit each."""

    def __init__(self) -> None:
        self._bits = bytearray()

    def add(self, index: int) -> None:
        self._bits += bytes(max(0, index // 8 + 1 - len(self._bits)))
        self._bits[index // 8] |= 1 << index % 8

    def last(self, index: int) -> int:
        """The highest one up to `index`, or -1."""
        if index // 8 < len(self._bits) and self._bits[index // 8] >> index % 8 & 1:
            return index
        return (int.from_bytes(self._bits, "little") & (2 << index) - 1).bit_length() - 1


class _Name:
    """Which steps have published a name, and as what."""

    def __init__(self, first: int) -> None:
        self.has_numbers = self.has_images = False
        self.series = _Series(first)
        self.steps = _Steps()
        self._first = first

    def add(self, step: int, value: Any, is_vague: bool) -> None:
        if value is None:
            self.series.vague += is_vague
            return
        self.steps.add(step - self._first)
        self.has_images |= _is_image(value)
        if _is_number(value):
            self.has_numbers = True
            is_huge = abs(value) > sys.float_info.max  # An integer may be.
            self.series.add((step, (math.inf if value > 0 else -math.inf) if is_huge else value))


class History:
    """Takes a byte for each step, a bit more for each name, and a bounded plot for each."""

    def __init__(self, first: int) -> None:
        self.count = 0  # Of the steps that have been added.
        self.edition = secrets.token_hex(4)  # Tells the page that a new history has begun.
        self.first = first
        self.has_more_names = False  # Than it keeps track of.
        self._names: dict[str, _Name] = {}
        self._steps = bytearray()  # From `first` on: whether each has been added.

    @property
    def newest(self) -> int | None:
        return self.first + len(self._steps) - 1 if self._steps else None

    def lacks(self, step: int) -> bool:
        index = step - self.first
        return index >= len(self._steps) or (index >= 0 and not self._steps[index])

    def lacking(self, last: int) -> Iterator[int]:
        """In an order of which any beginning is spread over the run, and over any period in it."""
        gap = self._steps.find(0)
        start = self.first + (gap if gap >= 0 else len(self._steps))
        length = last + 1 - start
        jump = round(length * _GOLDEN)
        while math.gcd(jump, length) > 1:
            jump += 1
        return filter(self.lacks, (start + turn * jump % length for turn in range(length)))

    def add(self, step: int, values: Mapping[str, Any], is_vague: bool = False) -> None:
        """`is_vague` says that the step's result was stored with NaN and `None` alike."""
        if not self.lacks(step):
            return
        index = step - self.first
        self._steps += bytes(max(0, index + 1 - len(self._steps)))
        self._steps[index] = True
        self.count += 1
        for name, value in values.items():
            if name == "step":
                continue
            if name not in self._names:
                if len(self._names) >= _NAMES_MAX * (1 + _is_image(value)):
                    self.has_more_names = True
                    continue
                self._names[name] = _Name(self.first)
            self._names[name].add(step, value, is_vague)

    def plots(self) -> list[Plot]:
        return [
            self._names[name].series.plot(name, self._steps) for name in self.plotted()[:SERIES_MAX]
        ]

    def plotted(self) -> list[str]:
        return [name for name, each in self._names.items() if each.has_numbers]

    def earlier(self, step: int) -> list[int]:
        """For each value that a step lacks, the nearest earlier step with it. Nearest first."""
        index = step - self.first
        places = [(each.steps.last(index), each.has_images) for each in self._names.values()]
        lacking = sorted({at for at, _ in places} - {-1, index}, reverse=True)
        images = {at for at, is_image in places if is_image}
        kept = (at for rank, at in enumerate(lacking) if rank < _EARLIER_MAX or at in images)
        return [self.first + at for at in kept]


def _is_number(value: Any) -> bool:
    return type(value) in (int, float)


def _is_image(value: Any) -> bool:
    return isinstance(value, str) and value.startswith("frames/")
