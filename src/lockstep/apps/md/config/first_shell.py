"""Measures the input's first shell of neighbours, for the analysis's default distance."""

import dataclasses
from collections.abc import Mapping

import numpy as np

import lockstep
from lockstep.apps.analysis.measures import shells
from lockstep.apps.atoms.formats.source import Atoms, Source
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Reals

IDENTITY = "first shell"
"""The identity keeps the result, because a run that resumes no longer has its input."""

_WHOLE_ATOMS_MAX = 150_000  # Of a larger system, only some small cells are read.
_CELLS, _CELL_SPACINGS = 64, 10
_STRIDES = (0.8191725, 0.6710436, 0.5497005)  # Their multiples fill a cube evenly.


def note(gap: float | None) -> dict[str, str]:
    return {} if gap is None else {IDENTITY: repr(gap)}


def recall(identity: Mapping[str, str]) -> float | None:
    return float(identity[IDENTITY]) if IDENTITY in identity else None


def measure(system: System, source: Source) -> float | None:
    if earlier := lockstep.earlier_identity():
        return recall(earlier)
    if system.units == "lj" or source.is_resumed:
        return None
    if system.atoms <= _WHOLE_ATOMS_MAX:
        parts = [source.atoms_of(system, each) for each in range(system.grid.size)]
        atoms = Atoms(*map(np.concatenate, zip(*parts, strict=True)))
        return shells.find_gap(atoms.positions, atoms.ids, system.prism, system.imaged)
    side = system.spacing * _CELL_SPACINGS
    shape = tuple(max(int(each / side), 1) for each in system.lengths)
    cells = dataclasses.replace(system, grid=lockstep.Grid(shape))
    found = []
    for partition in cells.partitions_of(_places_among_atoms(system, source)).tolist():
        positions = source.atoms_of(cells, partition).positions
        away = np.abs(positions - cells.bounds(partition).mean(axis=0)).max(axis=1)
        centres = positions[np.argsort(away, kind="stable")[: shells.CENTRES // _CELLS]]
        found.append(shells.nearest_distances(centres, positions, system.prism, system.imaged))
    return shells.gap_among(np.concatenate(found))


def _places_among_atoms(system: System, source: Source) -> Reals:
    """They are scattered as the atoms are."""
    census, turns = source.census(), np.arange(_CELLS) + 0.5
    bins = census.cumsum().searchsorted(turns / _CELLS * system.atoms)
    places = np.column_stack(np.unravel_index(bins, census.shape)) + np.outer(turns, _STRIDES) % 1
    return np.asarray(system.origin + places / census.shape * system.lengths)
