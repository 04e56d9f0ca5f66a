"""Chooses the default neighbour distance: the gap behind the first shell of neighbours."""

from typing import Any

import msgspec
import numpy as np

import lockstep
from lockstep.apps.analysis.settings import CUTOFFS_MAX, AnalysisSettings, shortest_side
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array

GAP = "first shell"
"""The gap among the first atoms, or 0. It has a row for each atom, like all blocks beside it."""

SAMPLE_ATOMS = 1500
_CENTRES = 150
_BLUR = 0.08  # Enough to make one shell of the eight and the six in bcc.
_SHELL_ATOMS_MIN = 2.5  # Fewer are a molecule's bonds.


def find_gap(positions: Array) -> float | None:
    """From some atoms that lie together. `None` for a gas, which has no shells."""
    if len(positions) < 8:
        return None
    middle = positions[_nearest_to(np.median(positions, axis=0), positions)[0]]
    sample = positions[_nearest_to(middle, positions)[:SAMPLE_ATOMS]]
    x, y, z = (np.square(each[:_CENTRES, None] - each) for each in sample.T)
    distances = np.sqrt(x + y + z)
    np.fill_diagonal(distances, np.inf)
    if not 0 < (nearest := np.median(distances.min(axis=1))) < np.inf:
        return None
    radii = np.arange(160, 500) / 200 * nearest
    near = np.sort(distances[distances < 3 * nearest])
    counts = near.searchsorted(radii * (1 + _BLUR)) - near.searchsorted(radii * (1 - _BLUR))
    density = counts / (radii * radii * radii)

    peak = density[radii < 1.4 * nearest].argmax()
    behind = (radii > 1.1 * radii[peak]) & (radii < 1.6 * radii[peak])
    least = density[behind].min()
    gap = np.median(radii[behind & (density == least)])
    is_shell = near.searchsorted(gap) >= _SHELL_ATOMS_MIN * len(distances)
    return float(f"{gap:.3g}") if is_shell and least < density[peak] / 2 else None


def _nearest_to(point: Array, positions: Array) -> Array:
    x, y, z = np.square(positions - point).T
    return np.argsort(x + y + z, kind="stable")


def with_gap(settings: AnalysisSettings, system: System, gap: float | None) -> AnalysisSettings:
    """In reduced units the potential sets the scale, even where the atoms start as a lattice."""
    limit = min(CUTOFFS_MAX * system.cutoff, shortest_side(system) / 2)
    if settings.neighbour_distance or system.units == "lj" or gap is None or gap > limit:
        return settings
    return msgspec.structs.replace(settings, neighbour_distance=gap)


def has_gap(step: lockstep.Step) -> bool:
    return GAP in (*step.unlisted, *step.names)


def agree_on_gap(step: lockstep.Step, block: Any) -> Any:
    """The distance in the block `GAP`, which a partition lacks if it had no atoms then."""
    return step.allreduce(max, _largest(block))


def declare_gap(step: lockstep.SimulationStep, system: System, positions: Any) -> Any:
    """The block `GAP`, for a program that shows no atoms while it loads."""
    if has_gap(step):
        return _for_each(agree_on_gap(step, step.previous(GAP)), positions)
    gap = step.broadcast(_gap_of(_declare_sample(step, system, positions)))
    return _for_each(gap, positions)


def carry_gap(step: lockstep.AnalysisStep, system: System, positions: Any) -> Any:
    """The gap among the first atoms that the analysis sees, and `None` until there are any."""
    known = step.carried(GAP)
    sample = _declare_sample(step, system, _unless_known(known, positions))
    step.carry(GAP, gap := step.broadcast(_first_gap(known, sample)))
    return gap


def _declare_sample(step: lockstep.Step, system: System, positions: Any) -> Any:
    middle = [*system.prism.centre]
    # The atoms round a void are one thin layer, so the sample is centred on an atom.
    centre = step.broadcast(_first(step.reduce(_nearest, _sample(positions, middle)), middle))
    return step.reduce(_nearest, _sample(positions, centre))


@lockstep.task
def _unless_known(gap: float | None, positions: Array) -> Array:
    return positions if gap is None else np.empty((0, 3))


@lockstep.task
def _first_gap(known: float | None, sample: Array) -> float | None:
    return find_gap(sample) or 0.0 if len(sample) else known


@lockstep.task
def _largest(gaps: Array) -> float:
    return float(gaps.max(initial=0))


@lockstep.task
def _for_each(gap: float, positions: Array) -> Array:
    return np.full(len(positions), gap)


@lockstep.task
def _sample(positions: Array, middle: list[float]) -> Array:
    return _nearest(positions - middle)


@lockstep.task
def _first(sample: Array, middle: list[float]) -> Any:
    return (sample[0] + middle).tolist() if len(sample) else middle


def _nearest(*parts: Array) -> Array:
    """To the origin, in an order that does not depend on the partitions."""
    x, y, z = (joined := np.concatenate(parts)).T
    return joined[np.lexsort((x, y, z, x * x + y * y + z * z))[:SAMPLE_ATOMS]]


@lockstep.task
def _gap_of(sample: Array) -> float:
    return find_gap(sample) or 0.0
