"""The radial distribution of each pair of types, normalised as by LAMMPS's `compute rdf`."""

import itertools
import math
from typing import Any

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import halo
from lockstep.apps.analysis.cells import Cells, find_near, room_for_near
from lockstep.apps.analysis.measures.pairs import PairRule, shells_of, sort_points, squared_gap
from lockstep.apps.analysis.quantities import Values
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array, Kernel, unsigned

_NUMBERS_MAX = 1_000_000


def check(system: System, bins: int) -> None:
    if (numbers := math.comb(len(system.masses) + 1, 2) * bins) > _NUMBERS_MAX:
        raise ProgramError(
            f"analysis.partial_rdf would publish {numbers:,} numbers a step, and can "
            f"{_NUMBERS_MAX:,} at most; lower rdf_bins"
        )


def declare(step: lockstep.AnalysisStep, system: System, values: Values, rule: PairRule) -> None:
    atoms, kinds = (values[snapshot.POSITIONS], values[snapshot.TYPES]), len(system.masses)
    core = halo.core_of(system, step.partition, rule.rdf_distance)
    border, _ = halo.find_border(*atoms, system.prism, core)
    around = halo.Around.within(system, step.partition, rule.rdf_distance)
    counts = count_by_types(*atoms, around.swap(step, border), around, system.prism, rule, kinds)
    names = system.type_names
    if len(set(names)) != kinds:  # Two types may be one element.
        names = tuple(str(kind + 1) for kind in range(kinds))
    sides = system.true_box.lengths[: system.dimensions]
    step.publish("partial_rdf", normalise(step.reduce(np.add, counts), names, sides, rule))


@lockstep.task
def count_by_types(
    positions: Array,
    types: Array,
    borders: list[Array],
    around: halo.Around,
    prism: Prism,
    rule: PairRule,
    kinds: int,
) -> Array:
    """Each pair counts once, under its types in either order. A last bin counts the atoms."""
    ghosts = halo.collect_halo(borders, around, half=True)
    cells, points = sort_points(positions, ghosts, prism, rule.rdf_distance)
    of_points = (np.concatenate([types, ghosts.types]).astype(np.int64) - 1)[cells.order]
    counts = np.zeros((kinds, kinds, rule.rdf_bins + 1), np.int64)
    scale, room = rule.rdf_bins / rule.rdf_distance, room_for_near(len(points))
    _count(cells, points, of_points, len(positions), scale, room, counts)
    counts[:, :, -1] = np.bincount(types.astype(np.int64) - 1, minlength=kinds)
    return counts


@lockstep.task
def normalise(
    counts: Array, names: tuple[str, ...], sides: tuple[float, ...], rule: PairRule
) -> dict[str, Any]:
    atoms, shares = counts[0, :, -1].tolist(), shells_of(rule, len(sides)) / math.prod(sides)
    curves = {}
    for a, b in itertools.combinations_with_replacement(range(len(names)), 2):
        expected = shares * max(atoms[a] * (atoms[b] - (a == b)), 1)
        curves[f"{names[a]}-{names[b]}"] = ((counts[a, b] + counts[b, a])[:-1] / expected).tolist()
    return curves


@Kernel
def _count(
    cells: Cells,
    points: Array,
    kinds: Array,
    owned: int,
    bins_per_length: float,
    found: Array,
    counts: Array,
) -> None:
    beyond = counts.shape[2] - 1.0
    for i in range(len(points)):
        for index in range(find_near(cells, i, True, found)):
            j = found[unsigned(index)]
            if cells.order[i] < owned or cells.order[j] < owned:
                gap = np.sqrt(squared_gap(points, unsigned(i), j))
                counts[kinds[i], kinds[j], np.uint32(min(gap * bins_per_length, beyond))] += 1
