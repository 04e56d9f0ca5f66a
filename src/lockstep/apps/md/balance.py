"""Plans domains of equal work.

A plan is made during the step before it applies, so no timestep waits for it. It follows the data
alone, because the cuts decide the order in which forces add up. Each axis takes one pass: every
partition makes a histogram of its work within the parts so far, and `histogram_tree` adds those up
and cuts the parts. A piece keeps only what its own partition needs to know of the plan.
"""

import itertools
import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.md import domains, grouping, histogram_tree, snapshot
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.kernel import In2, IndicesOut, Kernel, Reals
from lockstep.apps.md.snapshot import System

_TIMESTEPS_A_PLAN = 30  # At least. Density changes slowly.
_BINS_MAX = 1 << 14
_WIDTH_MIN = 2.5  # In cutoffs. Narrower domains have too many ghosts.
_GAIN_MIN = 1.15
_DEALING_S = 1e-6  # What it is worth to take an atom to its domain and back, with the waits.

Load = tuple[float, float]
"""The cost of a timestep in some cells, and in the busiest of them."""


class Plan(NamedTuple):
    """One partition's part in a plan. The tables are of boxes."""

    partners: Reals
    domains: Reals
    """Those that overlap its cell."""
    cells: Reals
    """Those that overlap its domain."""
    cost_s: float

    def saved(self) -> Reals:
        head = np.array([[len(self.partners), len(self.domains), self.cost_s, 0, 0, 0, 0]])
        return np.concatenate([head, self.partners, self.domains, self.cells])

    @classmethod
    def read(cls, saved: Reals) -> "Plan":
        tables, (first, second) = saved[1:].copy(), saved[0, :2].cumsum().astype(int)
        return cls(tables[:first], tables[first:second], tables[second:], float(saved[0, 2]))


class Balancer:
    def __init__(self, system: System, cost: Cost) -> None:
        self._system, self._cost = system, cost
        self._axes = [axis for axis in range(3) if system.grid.shape[axis] > 1]
        # Bins are half a cutoff wide, and the work within one counts as evenly spread.
        self._bins = [min(math.ceil(2 * x / system.cutoff), _BINS_MAX) for x in system.lengths]
        self._weigh = lockstep.task(outputs=2)(self.weigh)
        self._count, self._divide = lockstep.task(self.count), lockstep.task(self.divide)
        self._excerpt = lockstep.task(self.excerpt)

    def load(self) -> None:
        _descend.load()

    def declare(self, step: lockstep.SimulationStep, positions: Any) -> None:
        """Saves the plan for the next step."""
        if not self._axes:
            return
        every = math.ceil(_TIMESTEPS_A_PLAN / self._system.timesteps_per_step)
        if snapshot.DOMAIN in step.names and (step.number + 1) % every:
            step.save(snapshot.DOMAIN, step.previous(snapshot.DOMAIN))
            return
        weights, own = self._weigh(positions)
        load = step.allreduce(_add_loads, own)
        passes: list[Any] = []
        for axis in self._axes:
            histogram = self._count(positions, weights, load, passes)
            keys = math.prod(self._system.grid.shape[:axis]), self._bins[axis]
            passes.append(histogram_tree.share_out(step, axis, histogram, keys, self._divide))
        step.save(snapshot.DOMAIN, self._excerpt(step.partition, load, passes))

    def planned(self, step: lockstep.SimulationStep) -> Plan | None:
        """This step's plan, unless every partition simulates its own cell."""
        if snapshot.DOMAIN in step.names and len(saved := step.previous(snapshot.DOMAIN).value):
            return Plan.read(saved)
        return None

    def weigh(self, positions: Reals) -> tuple[Reals, Load]:
        weights = self._cost.of(1, grouping.pairs_of(positions, self._system.cutoff))
        return weights, (float(weights.sum()),) * 2

    def count(self, positions: Reals, weights: Reals, load: Load, passes: list[Reals]) -> Reals:
        """The next pass's histogram, which is empty if no plan could beat the cells."""
        system, axis = self._system, self._axes[len(passes)]
        if load[0] / system.grid.size >= self._to_beat(*load):
            return np.empty((0, 2))
        parts = np.zeros(len(positions), np.int32)
        for earlier, found in zip(self._axes, passes, strict=False):
            _descend(positions, earlier, found, parts)
        across = (positions[:, axis] - system.origin[axis]) / system.lengths[axis]
        bins = np.minimum(across * self._bins[axis], self._bins[axis] - 1).astype(np.int64)
        return histogram_tree.merged(
            np.column_stack([parts * float(self._bins[axis]) + bins, weights])
        )

    def divide(self, histogram: Reals, axis: int, parts: range) -> Reals:
        """For each part, a row of its edges and then the costs between them."""
        system, bins = self._system, self._bins[axis]
        edges, count = system.edges(axis), system.grid.shape[axis]
        found = np.tile(np.concatenate([edges, np.zeros(count)]), (len(parts), 1))
        keys, weights = histogram[np.argsort(histogram[:, 0])].T
        starts = np.searchsorted(keys, np.arange(parts.start, parts.stop + 1) * bins)
        width = min(_WIDTH_MIN * system.cutoff, edges[1] - edges[0])
        for row, (begin, end) in zip(found, itertools.pairwise(starts), strict=True):
            if begin < end:
                corners = np.add.outer(keys[begin:end] % bins, [0, 1]).ravel()
                places = edges[0] + corners * (system.lengths[axis] / bins)
                reached = np.append(0, weights[begin:end].cumsum()).repeat(2)[1:-1]
                row[1:count] = _cuts(places, reached, edges, width)
                row[count + 1 :] = np.diff(np.interp(row[: count + 1], places, reached))
        return found

    def excerpt(self, partition: int, load: Load, passes: list[Reals]) -> Reals:
        """A saved `Plan`, or nothing if the cells do as well."""
        system, shape = self._system, self._system.grid.shape
        costs = passes[-1][:, shape[self._axes[-1]] + 1 :]
        if not 0 < costs.max() < self._to_beat(*load):
            return np.empty((0, 7))
        cuts = [domains.regular_cuts(system, axis) for axis in range(3)]
        for axis, found in zip(self._axes, passes, strict=True):
            cuts[axis] = found[:, : shape[axis] + 1]
        planned, cells = domains.Domains(system, cuts), domains.cells(system)
        partners, [cell] = planned.partners(partition), cells.boxes([partition])
        overlaps = planned.overlapping(cell), cells.overlapping(partners[0])
        return Plan(partners, *overlaps, costs.flat[partition]).saved()

    def _to_beat(self, total_s: float, busiest_s: float) -> float:
        simulating_s = total_s * self._system.timesteps_per_step
        return busiest_s / _GAIN_MIN / (1 + _DEALING_S * self._system.atoms / simulating_s)


def _add_loads(one: Load, other: Load) -> Load:
    return one[0] + other[0], max(one[1], other[1])


def _cuts(places: Reals, reached: Reals, edges: Reals, width: float) -> Reals:
    """The inner edges that share the cost equally, as far as the least width allows."""
    count = len(edges) - 1
    steps = np.arange(1, count)
    wanted = np.interp(reached[-1] * steps / count, reached, places)
    slack = wanted - steps * width  # It must not fall, so crowded cuts spread both ways.
    slack = (np.maximum.accumulate(slack) + np.minimum.accumulate(slack[::-1])[::-1]) / 2
    cuts: Reals = slack.clip(edges[0], edges[-1] - count * width) + steps * width
    return cuts


@Kernel
def _descend(positions: In2, axis: int, found: In2, parts: IndicesOut) -> None:
    """From each atom's part before a pass to its part after it."""
    count = found.shape[1] // 2
    for i in range(len(positions)):
        low, high = 0, count
        while high - low > 1:
            middle = (low + high) // 2
            is_above = positions[i, axis] >= found[parts[i], middle]
            low, high = (middle, high) if is_above else (low, middle)
        parts[i] = parts[i] * count + low
