"""Chooses the `Layout`'s depth from the times in legs. See journal/md-fewer-exchanges.md.

It goes one *rung* at a time, by a model that knows neither uneven atoms nor this network's width.
So it remembers how far the model was off for the depth that it has left.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.timestep import tile
from lockstep.apps.md.timestep.crew import Crew, Longs
from lockstep.apps.md.timestep.division import HIGH, Layout, has_room

_TIMESTEPS_MIN, _VERDICTS_MAX = 32, 16  # Fewer in so many verdicts are not worth a shell.
_DEEPER = 0.95  # Of a timestep's length: what a deeper shell must promise.
_FADING = 0.997  # For each verdict. Trying a loser again then costs about as much.
_CATCHING_UP = 3  # So many times the bytes, if they have the atoms' motion too.
_BYTES_IN_HOLDING, _BYTES_IN_CROSSING = 0.2, 0.1  # Their shares of those times, without a shell.
_TAKEN_IN, _ROWS_PER_ATOM, _SLACK = 32, 8, 2  # A shell may have all the atoms of so many domains.


class Spent(NamedTuple):
    """The nanoseconds of some timesteps in legs."""

    timesteps: float
    all_ns: float
    terms_ns: float
    holding_ns: float
    """What grows with the atoms that are held."""
    crossing_ns: float


class Depths:
    """Every worker times its legs. The first of each domain chooses, only by what all report."""

    def __init__(self, rows: int) -> None:
        self._limits, self._own = (rows, 1, 1), np.zeros(len(Spent._fields))
        self._spent: Reals | float = 0.0
        self._rounds, self._verdicts, self._left, self._left_ns, self._error = 1, 0, -1, 0.0, 1.0

    def note(self, timesteps: int, clocks: Longs, rounds: int, span_max: int) -> None:
        """Of legs with so many rounds in a timestep, and at most so many of those in a span."""
        renewing = 2 * clocks[tile.LISTING]  # Sorting takes as long, but its clock has waits too.
        terms = clocks[tile.TERMS] + clocks[tile.HELPING]
        holding = clocks[tile.ADDING : tile.WAITING].sum() + renewing
        self._own += timesteps, clocks[: tile.CROSSING].sum(), terms, holding, clocks[tile.CROSSING]
        self._limits = self._limits[0], rounds, span_max

    def report(self, crew: Crew, entries: int) -> list[float]:
        """The domain's limits and entries, and what its mean worker has `Spent` since the last."""
        found = [*self._limits, entries, *(crew.reduce(self._own, np.add) / crew.size).tolist()]
        self.forget()
        return found

    def forget(self) -> None:
        self._own[:] = 0

    def choose(self, reports: Sequence[Sequence[float]], layout: Layout) -> int:
        """From those of all domains. The one that waits least waits only for the network."""
        limits, entries, recent = np.hsplit(np.array(reports), np.add(len(self._limits), [0, 1]))
        room, rounds, span_max = map(int, limits.min(axis=0))
        needs = np.maximum(entries[:, 0], _ROWS_PER_ATOM * layout.survey.atoms // len(reports))
        fits = _SLACK * np.sort(needs)[-_TAKEN_IN:].sum() < room
        here, rows = layout.depth, self._spent + recent
        self._spent, self._verdicts = rows, self._verdicts + 1
        is_known = rows[:, 0].min() >= _TIMESTEPS_MIN
        if fits and not is_known and self._verdicts < _VERDICTS_MAX:
            return here
        self._spent, self._verdicts, self._rounds = 0.0, 0, rounds
        rungs = sorted({0, *range(rounds - 1, rounds * span_max, rounds)})
        if not (fits and is_known and here in rungs):
            self._left, self._left_ns = -1, 0.0
            return 0
        working = (Spent(*row / row[0]) for row in rows[has_room(layout.boxes)])
        spent = min(working, key=lambda each: each.crossing_ns)
        if self._left_ns:
            self._error = self._left_ns / self._expected_ns(spent, layout, self._left)
        self._error, self._left_ns = self._error * _FADING, 0.0
        at, times = rungs.index(here), {here: spent.all_ns}
        for depth in rungs[max(at - 1, 0) : at + 2]:
            error = self._error if depth == self._left else 1.0
            if depth < here:
                times[depth] = self._expected_ns(spent, layout, depth) * min(error, 1.0)
            elif depth > here:
                times[depth] = self._expected_ns(spent, layout, depth) * max(error, 1.0) / _DEEPER
        if (best := min(times, key=times.__getitem__)) != here:
            self._left, self._left_ns = here, spent.all_ns
        return best

    def _expected_ns(self, spent: Spent, layout: Layout, depth: int) -> float:
        """Of a timestep at another depth."""
        factors = self._weights(layout, depth) / self._weights(layout, layout.depth)
        return spent.all_ns + math.fsum(spent[2:] * (factors - 1))

    def _weights(self, layout: Layout, depth: int) -> Reals:
        """Of terms, holding and crossing. Of `depth + 1` rounds, all but one repeat the shell."""
        growth = _growth(layout, depth)
        size = growth * (_CATCHING_UP if depth >= self._rounds else 1)
        holding = growth + _BYTES_IN_HOLDING * (size - growth)
        crossing = 1 + _BYTES_IN_CROSSING * (size - 1)
        return np.array([(depth * growth + 1) / (depth + 1), holding, crossing / (depth + 1)])


def _growth(layout: Layout, depth: int) -> float:
    """A domain's box with its shell over that without, as the mean of all that have room."""
    boxes = layout.boxes.clip(0, 1)
    sides = (boxes[:, HIGH:] - boxes[:, :HIGH])[has_room(boxes)]
    x, y, z = (np.minimum(sides + 2 * depth * layout.stride / layout.space.lengths, 1) / sides).T
    return math.fsum(x * y * z) / max(len(sides), 1) or 1.0
