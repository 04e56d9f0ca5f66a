"""Plans domains of equal work.

A plan is made during the step before it applies, so no timestep waits for it. It follows the data
alone, because the cuts decide the order in which forces add up. Each axis takes one pass: every
partition makes a histogram of its work within the parts so far, and `histogram_tree` adds those up
and cuts the parts. A piece keeps only the boxes that its own partition needs to know.
"""

import functools
import itertools
import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels import grouping
from lockstep.apps.kernels.kernel import In2, Indices, IndicesOut, Kernel, Reals
from lockstep.apps.md.domains import charts, histogram_tree
from lockstep.apps.md.domains.domains import Division
from lockstep.apps.md.domains.shapes import Shape
from lockstep.apps.md.forces import Potential, columns

_TIMESTEPS_A_PLAN = 30  # At least. Density changes slowly.
_BINS_A_DOMAIN = 128  # So fine that a cut can share a plane of a warm crystal.
_BINS_MAX = 1 << 14
_PROFILE_BINS = 32
_GAIN_MIN = 1.1
_DEALING_S = 3e-7  # To take an atom to a domain on another node, and back.


class Load(NamedTuple):
    """The cost of a timestep in some cells."""

    total_s: float
    busiest_s: float
    """Of their regular domains."""
    profiles: Reals
    """Along each axis of the box."""


class Balancer:
    def __init__(self, division: Division, potential: Potential) -> None:
        self._division, self._system, self._potential = division, division.system, potential
        self._domains = division.count * division.system.grid.size
        self._weigh = lockstep.task(outputs=2)(self.weigh)
        self._count, self._divide = lockstep.task(outputs=2)(self.count), lockstep.task(self.divide)
        self._excerpts = lockstep.task(self.excerpts)

    def load(self) -> None:
        _descend.load()

    def declare(
        self, step: lockstep.SimulationStep, positions: Any, types: Any, afresh: bool
    ) -> None:
        """Saves the plan for the next step. `afresh` makes a new one even if none is due."""
        if self._domains == 1:
            return
        every = math.ceil(_TIMESTEPS_A_PLAN / self._system.timesteps_per_step)
        is_due = step.when(lambda number: (number + 1) % every == 0)
        if snapshot.DOMAINS in step.names and not is_due and not afresh:
            step.save(snapshot.DOMAINS, step.previous(snapshot.DOMAINS))
            return
        weights, own = self._weigh(step.partition, positions, types)
        load = step.allreduce(_add_loads, own)
        passes: list[Any] = []

        def cut(axis: int, *excerpts: Callable[[list[int], Any], Any]) -> Any:
            histogram, size = self._count(positions, weights, load, passes)
            divide = functools.partial(self._divide, axis=axis, load=load)
            return histogram_tree.share_out(step, axis, histogram, size, divide, *excerpts)

        def boxes(partitions: list[int], last: Any) -> Any:
            task = self._excerpts.options(outputs=len(partitions))
            return task(partitions, load, [*passes, last])

        for axis in range(2):
            passes.append(cut(axis))
        step.save(snapshot.DOMAINS, cut(2, boxes))

    def weigh(self, cell: int, positions: Reals, types: Indices) -> tuple[Reals, Load]:
        system = self._system
        pairs = _neighbours(positions, system.bounds(cell), system.cutoff) / 2
        weights = self._potential.cost_of(types).of(1, pairs)
        shape = self._division.shape(system.lengths)
        places = [self._bins_of(positions, axis, shape[axis]) for axis in range(3)]
        keys = np.ravel_multi_index(places, shape)
        costs = np.bincount(grouping.number(keys)[0], weights, 1)
        profiles = [
            np.bincount(self._bins_of(positions, axis, _PROFILE_BINS), weights, _PROFILE_BINS)
            for axis in range(3)
        ]
        return weights, Load(float(weights.sum()), float(costs.max()), np.array(profiles, float))

    def count(
        self, positions: Reals, weights: Reals, load: Load, passes: list[Reals]
    ) -> tuple[Reals, tuple[int, int]]:
        """The next pass's histogram, which is empty if no plan could pay, and its size."""
        axis, shape = len(passes), self._shape(load)
        bins = _bins_for(shape[axis])
        size = math.prod(shape[:axis]), bins
        if load.total_s / self._domains >= self._to_beat(load):
            return np.empty((0, 2)), size
        parts = np.zeros(len(positions), np.int32)
        for earlier, found in enumerate(passes):
            _descend(positions, earlier, found, parts)
        keys = parts * float(bins) + self._bins_of(positions, axis, bins)
        return histogram_tree.merged(np.column_stack([keys, weights])), size

    def divide(self, histogram: Reals, parts: range, axis: int, load: Load) -> Reals:
        """For each part, a row of its edges and then the costs between them."""
        system, count = self._system, self._shape(load)[axis]
        edges, bins = system.edges(axis, count), _bins_for(count)
        found = np.tile(np.concatenate([edges, np.zeros(count)]), (len(parts), 1))
        keys, weights = histogram[np.argsort(histogram[:, 0])].T
        starts = np.searchsorted(keys, np.arange(parts.start, parts.stop + 1) * bins)
        width = min(system.cutoff, edges[1] - edges[0])  # Narrower domains have too many partners.
        for row, (begin, end) in zip(found, itertools.pairwise(starts), strict=True):
            if begin < end:
                corners = np.add.outer(keys[begin:end] % bins, [0, 1]).ravel()
                places = edges[0] + corners * (system.lengths[axis] / bins)
                reached = np.append(0, weights[begin:end].cumsum()).repeat(2)[1:-1]
                row[1:count] = _cuts(places, reached, edges, width)
                row[count + 1 :] = np.diff(np.interp(row[: count + 1], places, reached))
        return found

    def excerpts(self, partitions: list[int], load: Load, passes: list[Reals]) -> list[Reals]:
        """The boxes that each partition needs, or none if regular domains do as well."""
        shape = self._shape(load)
        if not 0 < passes[-1][:, shape[-1] + 1 :].max() < self._to_beat(load):
            return [np.empty((0, charts.BOX))] * len(partitions)
        cuts = [found[:, : count + 1] for found, count in zip(passes, shape, strict=True)]
        return [self._division.excerpt(cuts, each) for each in partitions]

    def _shape(self, load: Load) -> Shape:
        """A film or a wire fills little of the box along some axes, and gets few cuts there."""
        squares = (load.profiles * load.profiles).sum(axis=1)
        filled = np.round(load.total_s * load.total_s / squares) / _PROFILE_BINS
        return self._division.shape((filled * self._system.lengths).tolist())

    def _bins_of(self, positions: Reals, axis: int, count: int) -> Any:
        across = (positions[:, axis] - self._system.origin[axis]) / self._system.lengths[axis]
        return np.minimum(across * count, count - 1).astype(np.int64)

    def _to_beat(self, load: Load) -> float:
        simulating_s = load.total_s * self._system.timesteps_per_step
        return load.busiest_s / _GAIN_MIN / (1 + _DEALING_S * self._system.atoms / simulating_s)


def _neighbours(positions: Reals, bounds: Reals, cutoff: float) -> Reals:
    """What lies beyond a face of the cell is taken to be like what lies before it."""
    gaps = (np.abs(positions[:, None] - bounds) / cutoff).clip(max=1)
    caps = (1 - gaps) * (1 - gaps) * (2 + gaps) / 4  # The shares of a sphere beyond the faces.
    seen = (1 - caps.sum(axis=1)).clip(min=0.1)
    counts: Reals = columns.crowds(positions, cutoff) / (seen[:, 0] * seen[:, 1] * seen[:, 2])
    return counts


def _bins_for(count: int) -> int:
    return 1 if count == 1 else min(_BINS_A_DOMAIN * count, max(_BINS_MAX, 8 * count))


def _add_loads(one: Load, other: Load) -> Load:
    busiest_s = max(one.busiest_s, other.busiest_s)
    return Load(one.total_s + other.total_s, busiest_s, one.profiles + other.profiles)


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
