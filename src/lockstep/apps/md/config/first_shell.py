"""Measures the input's first shell of neighbours, for the analysis's default distance."""

import dataclasses
import math
from collections.abc import Mapping

import lockstep
from lockstep.apps.analysis.measures.shells import SAMPLE_ATOMS, find_gap
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import System

IDENTITY = "first shell"
"""The identity keeps the result, because a run that resumes no longer has its input."""


def note(gap: float | None) -> dict[str, str]:
    return {} if gap is None else {IDENTITY: repr(gap)}


def recall(identity: Mapping[str, str]) -> float | None:
    return float(identity[IDENTITY]) if IDENTITY in identity else None


def measure(system: System, source: Source) -> float | None:
    if earlier := lockstep.earlier_identity():
        return recall(earlier)
    if system.units == "lj" or source.is_resumed:
        return None
    side = (system.volume * 2 * SAMPLE_ATOMS / max(system.atoms, 1)) ** (1 / 3)
    grid = lockstep.Grid(tuple(math.ceil(round(each / side, 3)) or 1 for each in system.lengths))
    cells = dataclasses.replace(system, grid=grid)
    middle = grid.partition([count // 2 for count in grid.shape])
    for offset in range(grid.size):
        positions = source.atoms_of(cells, (middle + offset) % grid.size).positions
        if len(positions) * grid.size >= system.atoms:
            return find_gap(positions)
    return None
