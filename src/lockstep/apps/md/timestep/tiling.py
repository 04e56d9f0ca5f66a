"""Cuts a domain's box into tiles that take equally long. No other domain needs to know them.

The cuts then follow the costs in small `shifts`, and are made anew with some surveys.
"""

import time
from collections.abc import Sequence

import numpy as np

from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.timestep import cuts, shifts
from lockstep.apps.md.timestep.crew import Crew
from lockstep.apps.md.timestep.division import HIGH, Layout, Survey
from lockstep.apps.md.timestep.tile import COST_NS, TIMED, Tile
from lockstep.apps.md.timestep.tile_boxes import CUT, Tiled

_SAMPLE_PER_TILE = 1024
_UNEVEN, _PAYBACK = 0.05, 5
_NOISE_NS = 1e6  # A core is often away for so long.
_LIFE_MIN = 500  # In prices. Shifted tiles only slowly lose their shapes.


class Tiling:
    def __init__(self, crew: Crew, tile: Tile, cells: Sequence[int] | None, spacing: float) -> None:
        self._crew, self._tile, self._cells, self._spacing = crew, tile, cells, spacing
        self._reports = crew.array("reports", (crew.seats, shifts.REPORT))
        self.forget()

    def forget(self) -> None:
        """For other workers."""
        self.boxes: Reals = np.empty((0, 6))
        """In shares of the whole, as a `Layout` has them."""
        self.cuts = np.empty((0, CUT), np.int64)
        self.is_uneven = False
        """Until the next cut."""
        self._whole: Reals | None = None
        self._survey: Survey | None = None
        self._bisection = cuts.Bisection(np.zeros((self._crew.seats, 3)), self._cells)
        self._price_ns, self._cut_at_ns, self._is_old = 0.0, time.perf_counter_ns(), False
        shifts.forget_costs(self._tile)

    def judge(self, renewal_ns: float) -> None:
        """Whether other cuts would have paid, with the renewal that they need. All workers ask."""
        age_ns = time.perf_counter_ns() - self._cut_at_ns
        own = np.array([self._tile.state[COST_NS], self._price_ns + renewal_ns, age_ns])
        costs_ns, prices_ns, ages_ns = self._crew.show(own).T
        excess_ns, price_ns = costs_ns.max() - costs_ns.mean(), prices_ns.mean() + _NOISE_NS
        is_uneven = excess_ns > max(_UNEVEN * costs_ns.mean(), _PAYBACK * price_ns)
        self.is_uneven = bool(is_uneven and not self._cells)
        self._is_old = bool(ages_ns[0] > _LIFE_MIN * price_ns and not self._cells)

    def fit(self, layout: Layout, atoms: list[Reals], are_own: bool) -> bool:
        """To the domain's box, from each worker's `atoms`. Its `own` are those of its tile.

        Returns whether it has cut.
        """
        whole, began = layout.boxes[layout.here], time.perf_counter_ns()
        is_same = self._whole is not None and np.array_equal(whole, self._whole)
        is_due = self.is_uneven or (self._is_old and layout.survey is not self._survey)
        if is_same and not (is_due and are_own):
            return False
        crew, positions = self._crew, np.concatenate([each[:, :3] for each in atoms])
        is_owned = (layout.owned[:HIGH] <= positions) & (positions < layout.owned[HIGH:])
        rows = np.flatnonzero(is_owned.all(axis=1)).astype(np.int32)
        weights = cuts.weigh(positions, rows, self._spacing)
        cost = weights.sum(keepdims=True)
        if is_same and self._tile.state[TIMED]:
            cost[0] = self._tile.state[COST_NS]
        wanted = _SAMPLE_PER_TILE * crew.size * cost[0] / max(crew.reduce(cost, np.add)[0], 1e-9)
        sample = layout.space.shares(positions[rows[cuts.scattered(weights, round(wanted))]])
        found = None
        if samples := crew.gather(sample.astype(np.float32), for_all=False):
            given = (np.concatenate(samples), [1] * crew.size, layout.space.lengths)
            boxes = self._bisection.boxes(*given, whole)
            found = boxes, self.cuts if self._cells else self._bisection.cuts()
        (self.boxes, self.cuts), self._whole, self.is_uneven = crew.tell(found), whole, False
        self._survey, self._cut_at_ns, self._is_old = layout.survey, time.perf_counter_ns(), False
        self._price_ns = self._cut_at_ns - began
        shifts.forget_costs(self._tile)
        return True

    def tiled(self, layout: Layout) -> Tiled:
        bins = layout.bins_for(self.boxes[self._crew.worker])
        own = self.boxes, self.cuts, self._reports, bins, bins.copy()
        return Tiled(layout.frame, layout.overlaps, layout.places, *own)
