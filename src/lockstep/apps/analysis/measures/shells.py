"""Chooses the default neighbour distance: the gap behind the first shell of neighbours.

It is measured around some *centres*, which their ids choose from all over the system. So it does
not depend on where the box begins, on how thin it is, on the images or on the partitions.
"""

import itertools
from typing import Any

import msgspec
import numpy as np

import lockstep
from lockstep.apps.analysis.settings import AnalysisSettings, usual_lengths
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array

GAP = "first shell"
"""The gap among the first atoms, or 0. It has a row for each atom, like all blocks beside it."""

CENTRES = 256
_NEAREST = 128  # Of each centre. They reach beyond any gap.
_BLUR = 0.08  # Enough to make one shell of the eight and the six in bcc.
_SHELL_ATOMS_MIN = 2.5  # Fewer are a molecule's bonds.
_CUTOFFS_MAX = 1.5
_VAPOUR = 2.0  # A centre lies in one if its nearest are spread this much wider than the densest.
_SCRAMBLER = np.uint64(0x9E3779B97F4A7C15)  # 2**64 over the golden ratio.
_NO_BOX = Prism((0.0, 0.0, 0.0), (1.0, 1.0, 1.0))

Centres = tuple[Array, Array]
"""Their scrambled ids in order, and their positions."""


def find_gap(
    positions: Array,
    ids: Array | None = None,
    prism: Prism = _NO_BOX,
    imaged: tuple[bool, ...] = (False, False, False),
) -> float | None:
    """From all atoms of a box. `None` for a gas, which has no shells."""
    _, centres = centres_among(np.arange(len(positions)) if ids is None else ids, positions)
    return gap_among(nearest_distances(centres, positions, prism, imaged))


def nearest_distances(
    centres: Array, positions: Array, prism: Prism, imaged: tuple[bool, ...]
) -> Array:
    """A rising row for each centre, to the nearest of those atoms and their images."""
    found = np.full((len(centres), _NEAREST), np.inf)
    if not (len(centres) and len(positions)):
        return found
    from scipy.spatial import KDTree  # Slow to import, and often not needed.

    centres, positions = (prism.wrap(each, imaged)[0] for each in (centres, positions))
    tree = KDTree(positions, balanced_tree=False, compact_nodes=False)
    # An atom's nearest is no farther than its own image, and three times that is beyond the gap.
    widths, edges = np.divide(prism.lengths, prism.slants), np.abs(prism.vectors).sum(axis=1)
    reach = 3 * min(itertools.compress(edges, imaged), default=0)
    spans = (range(-int(n), int(n) + 1) for n in np.ceil(reach / widths) * imaged)
    for laps in sorted(itertools.product(*spans), key=lambda each: max(map(abs, each))):
        points = centres + prism.shifts(np.array(laps, float))
        outside = np.abs(points - points.clip(tree.mins, tree.maxes)).max(axis=1)
        if len(rows := np.flatnonzero(outside < found[:, -1])):
            found[rows] = nearer(found[rows], tree.query(points[rows], _NEAREST)[0])
    return found


def gap_among(distances: Array) -> float | None:
    """From `nearest_distances`, where each centre is one of the atoms."""
    distances = distances[np.isfinite(distances[:, 7]), 1:]
    if not len(distances):
        return None
    spreads = np.where(np.isfinite(distances), distances, 0)[:, : _NEAREST // 8].max(axis=1)
    distances = distances[spreads <= _VAPOUR * np.sort(spreads)[len(spreads) // 10]]
    if not (nearest := np.median(distances[:, 0])):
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


def centres_among(ids: Array, positions: Array) -> Centres:
    return first_centres((ids.astype(np.uint64) * _SCRAMBLER, positions.reshape(-1, 3)))


def first_centres(*parts: Centres) -> Centres:
    keys, positions = map(np.concatenate, zip(*parts, strict=True))
    rows = np.argsort(keys)[:CENTRES]
    return keys[rows], positions[rows]


def nearer(one: Array, other: Array) -> Array:
    return np.ascontiguousarray(np.sort(np.hstack([one, other]))[:, :_NEAREST])


def gap_max(system: System) -> float:
    """A lattice with a wider one is a gas about to start: its atoms do not feel each other."""
    usual = usual_lengths(system)
    return max(_CUTOFFS_MAX * system.cutoff, usual.shell_max if usual else 0)


def with_gap(settings: AnalysisSettings, system: System, gap: float | None) -> AnalysisSettings:
    """In reduced units the potential sets the scale, even where the atoms start as a lattice."""
    if settings.neighbour_distance or system.units == "lj" or not gap or gap > gap_max(system):
        return settings
    return msgspec.structs.replace(settings, neighbour_distance=gap)


def has_gap(step: lockstep.Step) -> bool:
    return GAP in (*step.unlisted, *step.names)


def agree_on_gap(step: lockstep.Step, block: Any) -> Any:
    """The distance in the block `GAP`, which a partition lacks if it had no atoms then."""
    return step.allreduce(max, _largest(block))


def declare_gap(step: lockstep.SimulationStep, system: System, ids: Any, positions: Any) -> Any:
    """The block `GAP`, for a program that shows no atoms while it loads."""
    if has_gap(step):
        return _for_each(agree_on_gap(step, step.previous(GAP)), positions)
    return _for_each(_declare_first_gap(step, system, None, ids, positions), positions)


def carry_gap(step: lockstep.AnalysisStep, system: System, ids: Any, positions: Any) -> Any:
    """The gap among the first atoms that the analysis sees, and `None` until there are any."""
    step.carry(GAP, gap := _declare_first_gap(step, system, step.carried(GAP), ids, positions))
    return gap


def _declare_first_gap(
    step: lockstep.Step, system: System, known: Any, ids: Any, positions: Any
) -> Any:
    centres = step.allreduce(first_centres, _offer_centres(known, ids, positions))
    distances = step.reduce(nearer, _measure_around(centres, positions, system))
    return step.broadcast(_first_gap(known, distances))


@lockstep.task
def _offer_centres(known: float | None, ids: Array, positions: Array) -> Centres:
    rows = slice(None if known is None else 0)
    return centres_among(ids[rows], positions[rows])


@lockstep.task
def _measure_around(centres: Centres, positions: Array, system: System) -> Array:
    return nearest_distances(centres[1], positions, system.prism, system.imaged)


@lockstep.task
def _first_gap(known: float | None, distances: Array) -> float | None:
    return gap_among(distances) or 0.0 if len(distances) else known


@lockstep.task
def _largest(gaps: Array) -> float:
    return float(gaps.max(initial=0))


@lockstep.task
def _for_each(gap: float | None, positions: Array) -> Array:
    return np.full(len(positions), gap or 0.0)
