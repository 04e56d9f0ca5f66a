"""Evaluates a potential on a few atoms in one process, by the same terms as in a run."""

import itertools
import math
from collections.abc import Callable
from typing import Any

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import noise
from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.kernels.terms import Term, Terms
from lockstep.apps.md.forces import Chunks, Potential, cells
from lockstep.apps.md.forces.atoms import Forces, Sample
from lockstep.apps.md.forces.neighbours import WIDTH, in_entries, with_far_points
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, ID, VIRIAL

_FILLED = 0.55


class Small:
    """A `Region` for one worker, which tallies."""

    tally, rows = True, slice(None)
    grid: cells.Grid

    def __init__(self, points: Reals, sources: Array, chunks: list[Any]) -> None:
        """Each point but the far ones is an image of the one that its source names."""
        self.points, self._chunks = points, chunks
        self._sources = np.append(sources, [len(sources)] * WIDTH)
        self.atoms = np.column_stack([points, self._sources + 1])
        self.ids = self.atoms[:, [ID]]
        self._shared: dict[str, Reals] = {}

    def shared(self, name: str, width: int, are_points: bool = False) -> Reals:
        return self._shared.setdefault(name, np.zeros((len(self.points), width)))

    def add_up(self, width: int, make: Callable[..., list[Term]], *given: Any) -> Reals:
        terms, (out, totals) = (
            Terms(make(self, *given)),
            np.zeros((2, len(self.points), width)),
        )
        for firsts, others in self._chunks:
            terms.add(firsts, others, out)
        with np.errstate(all="ignore"):
            np.add.at(totals, self._sources[:-WIDTH], out[:-WIDTH])
        return np.asarray(totals[self._sources])


def usual_spacing(potential: Potential, units: str) -> float:
    return min(max(UNITS[units].spacing, potential.cutoff / 8), potential.cutoff)


def porous(spacing: float, shake: float, types: int, side: int = 7, seed: int = 1) -> Sample:
    """Disordered too, because a dense crystal hides faults. `shake` and `side` are in spacings."""
    sites = np.indices((side,) * 3).reshape(3, -1).T
    kept, kinds, *shakes = (noise.uniform(seed, n, np.arange(len(sites))) for n in range(5))
    positions = (sites + 0.5 + (2 * np.column_stack(shakes) - 1) * shake) * spacing
    chosen = kept < _FILLED
    return Sample(positions[chosen], (kinds[chosen] * types).astype(np.int32) + 1, side * spacing)


def evaluate(
    potential: Potential, sample: Sample, cutoffs: int = 1, shape: tuple[int, ...] = (1, 1, 1)
) -> Forces:
    """If it wants cells, they have that `shape`, and ghosts as far as so many `cutoffs`."""
    count, side, reach = len(sample.types), sample.side, cutoffs * potential.cutoff
    most = math.ceil(reach / side)
    laps = np.array(sorted(itertools.product(range(-most, most + 1), repeat=3), key=any))
    images = sample.positions + laps[:, None] * side
    lap, sources = np.nonzero((np.abs(images - side / 2) < side / 2 + reach).all(axis=2))
    points = np.column_stack([images[lap, sources], sample.types[sources] - 1])
    far, order = len(points), np.argsort(sources, kind="stable")
    if potential.chunks is Chunks.CELLS:
        firsts, others = in_entries(np.array([0, far]), order, far)
        chunks = [(firsts + cell, others) for cell in range(math.prod(shape))]
    else:
        squares: Any = sum((points[order, axis] - points[:count, [axis]]) ** 2 for axis in range(3))
        i, at = np.nonzero(squares < (1.001 * potential.cutoff) ** 2)
        j, is_ahead = order[at], np.array([each > [0, 0, 0] for each in laps.tolist()])
        listed = i != j
        if potential.chunks is Chunks.PAIRS:
            listed = sources[j] + is_ahead[lap[j]] > i
        chunks = [in_entries(i[listed].searchsorted(np.arange(count + 1)), j[listed], far)]
    region = Small(with_far_points(points), sources, chunks)
    box = np.array([[0.0] * 3, [side] * 3])
    region.grid = cells.Grid(np.array([*box, shape, [True] * 3]), reach, box[0], box)
    totals = potential.evaluate(region)[:count]
    return Forces(totals[:, ENERGY], totals[:, :FORCE], totals[:, VIRIAL].sum())


def probe_of(potential: Potential, system: System) -> Callable[[int], Reals]:
    """A pure function of a number, by which machines can compare how they compute the forces."""
    spacing, types = usual_spacing(potential, system.units), len(system.masses)

    def probe(number: int) -> Reals:
        sample = porous(spacing, 0.1, types, 4, number)
        fitted = potential.rounders, potential.coarser_sums  # They follow this rank's last forces.
        potential.rounders, potential.coarser_sums = (0.0, 0.0), 1.0
        try:
            found = evaluate(potential, sample._replace(side=sample.side + potential.cutoff))
        except Exception:  # A table may start at a greater distance, on every machine alike.
            return np.zeros(1)
        finally:
            potential.rounders, potential.coarser_sums = fitted
        return np.nan_to_num(np.append(found.forces, found.energies))

    return probe
