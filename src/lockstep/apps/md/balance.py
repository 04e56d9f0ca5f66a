"""Plans domains of equal work, from a sample of the atoms.

The plan for a step is made during the step before, so no timestep waits for it. It follows the
data alone, because the cuts decide the order in which forces add up.
"""

import itertools
import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.md import snapshot
from lockstep.apps.md.domains import Domains, cut_shapes
from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.snapshot import System

ATOM_COST = 20
"""In Lennard-Jones pairs, of which a core does about 200,000 in a millisecond."""

_PARTITIONS = range(2, 1025)  # One core makes the plan, and every piece holds it.
_TIMESTEPS_MIN = 8
_SAMPLES = 512  # For each partition.
_WIDTH_MIN = 2.5  # In cutoffs. Narrower domains have too many ghosts.
_GAIN_MIN = 1.15
_DEALING_TIMESTEPS = 4  # What taking the atoms to their domains and back is worth.


class Plan(NamedTuple):
    domains: Domains
    costs: Reals


class Balancer:
    def __init__(self, system: System, pair_cost: float) -> None:
        self._system, self._pair_cost = system, pair_cost
        self._sample, self._plan = lockstep.task(self.sample), lockstep.task(self.plan)

    def declare(self, step: lockstep.SimulationStep, positions: Any) -> None:
        """Saves the plan for the next step."""
        if step.partitions in _PARTITIONS and self._system.timesteps_per_step >= _TIMESTEPS_MIN:
            plan = self._plan(step.gather(self._sample(positions)))
            step.save(snapshot.PLAN, step.broadcast(plan))

    def planned(self, step: lockstep.SimulationStep) -> Plan | None:
        """This step's plan, unless every partition simulates its own cell."""
        if snapshot.PLAN not in step.names or not len(flat := step.previous(snapshot.PLAN).value):
            return None
        shapes = cut_shapes(self._system)
        *cuts, costs = np.split(flat.copy(), list(itertools.accumulate(map(math.prod, shapes))))
        return Plan(Domains(self._system, list(map(np.reshape, cuts, shapes))), costs)

    def sample(self, positions: Reals) -> Reals:
        """Rows of a position and a cost. The costs add up to the cell's."""
        system = self._system
        x, y, z = ((positions - system.origin) / system.cutoff).astype(np.int64).T
        _, cube, crowds = np.unique(x << 42 ^ y << 21 ^ z, return_inverse=True, return_counts=True)
        # A cutoff sphere is 4 pi / 3 of such a cube, and two atoms share a pair.
        costs = ATOM_COST + (crowds[cube] - 1) * (2 * math.pi / 3 * self._pair_cost)
        chosen = slice(None, None, system.atoms // (_SAMPLES * system.grid.size) + 1)
        scale = costs.sum() / costs[chosen].sum() if len(costs) else 1.0
        return np.column_stack([positions[chosen], costs[chosen] * scale])

    def plan(self, samples: list[Reals]) -> Reals:
        """The cuts along each axis and the domains' costs, or nothing if cells do as well."""
        costs = [each[:, 3].sum() for each in samples]
        to_beat = max(costs) / _GAIN_MIN
        to_beat /= 1 + _DEALING_TIMESTEPS / self._system.timesteps_per_step
        if np.mean(costs) >= to_beat:
            return np.empty(0)
        parts, cuts = [np.concatenate(samples)], []
        for axis in range(3):
            divided = [self._divide(part, axis) for part in parts]
            cuts += [edges for edges, _ in divided]
            parts = [part for _, smaller in divided for part in smaller]
        costs = [part[:, 3].sum() for part in parts]
        return np.concatenate([*cuts, costs]) if max(costs) < to_beat else np.empty(0)

    def _divide(self, rows: Reals, axis: int) -> tuple[Reals, list[Reals]]:
        """Edges that share the cost equally, as far as the least width allows, and the parts."""
        edges, count = self._system.edges(axis), self._system.grid.shape[axis]
        if count == 1 or not len(rows):
            return edges, [rows] * count
        rows = rows[np.argsort(rows[:, axis], kind="stable")]
        reached, steps = np.cumsum(rows[:, 3]), np.arange(1, count)
        wanted = rows[np.searchsorted(reached, reached[-1] * steps / count), axis]
        width = min(_WIDTH_MIN * self._system.cutoff, edges[1] - edges[0])
        slack = wanted - steps * width  # It must not fall, so crowded cuts spread both ways.
        slack = (np.maximum.accumulate(slack) + np.minimum.accumulate(slack[::-1])[::-1]) / 2
        edges[1:-1] = slack.clip(edges[0], edges[-1] - count * width) + steps * width
        return edges, np.split(rows, np.searchsorted(rows[:, axis], edges[1:-1]))
