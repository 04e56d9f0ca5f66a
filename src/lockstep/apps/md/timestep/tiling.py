"""Cuts a domain's rows into tiles that take equally long. No other domain needs to know."""

import numpy as np

from lockstep.apps.kernels.kernel import In2, Kernel
from lockstep.apps.md.timestep.chunks import BLOCK, HELPED_NS
from lockstep.apps.md.timestep.crew import LINE, Crew
from lockstep.apps.md.timestep.tile import ADDING, LINKS, MOVING, TERMS, Tile

_END, _COST, _CUTS, _LISTING, _NOTE = range(5)
"""A tile's note: the share of the rows at which it ends, its nanoseconds, and how often it has
been cut, which is 0 if it is new. Then come the nanoseconds in which it made its lists."""

_TRUSTED_NS, _TRUST_MAX = 5e7, 0.7  # Shorter times are mostly noise.
_UNEVEN, _PAYBACK = 0.04, 4


class Tiling:
    def __init__(self, crew: Crew, tile: Tile, is_measured: bool) -> None:
        """Tiles are `measured` if their work follows from their rows."""
        self._crew, self._tile, self._is_measured = crew, tile, is_measured
        self._notes = crew.array("tiles", (crew.seats, LINE))
        self._charged_ns = 0
        self.forget()

    def forget(self) -> None:
        """For other workers."""
        self._end, self._cuts, self.listing_ns = 0.0, 0, 0.0

    def post(self) -> None:
        """A meeting must follow before either of the next two, and another before the next."""
        cost_ns, cuts = self._total_ns() - self._charged_ns, self._cuts * self._is_measured
        self._notes[self._crew.worker, :_NOTE] = self._end, cost_ns, cuts, self.listing_ns

    def is_uneven(self) -> bool:
        """Whether other cuts would have paid for making lists again."""
        notes = self._notes[: self._crew.size]
        mean_ns, price_ns = notes[:, _COST].mean(), _PAYBACK * notes[:, _LISTING].max()
        excess_ns = notes[:, _COST].max() - mean_ns
        return bool(notes[0, _CUTS] and excess_ns > max(_UNEVEN * mean_ns, price_ns))

    def cut(self, count: int) -> tuple[int, int]:
        """This worker's rows."""
        first, end, self._end = _cut(self._notes[: self._crew.size], self._crew.worker, count)
        self._cuts += 1
        self._tile.lists.queues[self._crew.worker, HELPED_NS] = 0
        self._charged_ns = self._total_ns()
        return first, end

    def _total_ns(self) -> int:
        clocks = self._tile.clocks.tolist()
        helped_ns = self._tile.lists.queues.item(self._crew.worker, HELPED_NS)
        return int(clocks[TERMS] + clocks[ADDING] + clocks[LINKS] + clocks[MOVING] + helped_ns)


@Kernel
def _cut(notes: In2, worker: int, count: int) -> tuple[int, int, float]:
    """It takes each tile's cost to be spread evenly over its rows."""
    size, cuts, total = len(notes), np.inf, 0.0
    for tile in range(size):
        cuts, total = min(cuts, notes[tile, _CUTS]), total + notes[tile, _COST] + 1
    trust = max(1 / cuts, min(total / size / _TRUSTED_NS, _TRUST_MAX))
    share, row, before = 0.0, 0, 0
    for edge in range(worker, worker + 2):
        share, tile, left = edge / size, 0, total * edge / size
        if cuts and 0 < edge < size:
            while left > notes[tile, _COST] + 1 and tile < size - 1:
                tile, left = tile + 1, left - notes[tile, _COST] - 1
            low = notes[tile - 1, _END] if tile else 0.0
            even = low + (notes[tile, _END] - low) * min(left / (notes[tile, _COST] + 1), 1.0)
            share = notes[edge - 1, _END] * (1 - trust) + even * trust
        before, row = row, min(round(share * -(-count // BLOCK)) * BLOCK, count)
    return before, row, share
