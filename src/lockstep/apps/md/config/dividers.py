"""Makes the cells narrower where an uneven input has its atoms.

One core sorts, saves and searches all atoms of a cell in each step, so the fullest sets the pace.
"""

import json
from collections.abc import Mapping

import numpy as np

import lockstep
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import Dividers, System
from lockstep.apps.kernels.kernel import Reals

_IDENTITY = "cell dividers"
_FULL, _GAIN_MIN = 30_000, 2  # Cells stay equal unless one has more atoms, and sheds half of them.
_CELLS_MAX = 128  # Along one axis. An identity has little room.
_WIDTH_MIN = 3  # In cutoffs.


def note(system: System) -> dict[str, str]:
    return {_IDENTITY: json.dumps(system.dividers)} if system.dividers else {}


def recall(identity: Mapping[str, str]) -> Dividers:
    return tuple(map(tuple, json.loads(identity.get(_IDENTITY, "[]"))))


def choose(system: System, source: Source) -> Dividers:
    if (earlier := lockstep.earlier_identity()) or source.is_resumed:
        shape = tuple(len(each) + 1 for each in recall(earlier))
        return recall(earlier) if shape == system.grid.shape else ()  # Another grid is refused.
    if system.atoms <= _FULL or max(shape := system.grid.shape) > _CELLS_MAX:
        return ()
    census, even = source.census(), [np.arange(count + 1) / count for count in shape]
    uneven = [
        _edges(census.sum(axis=(axis - 2, axis - 1)), even[axis], _WIDTH_MIN * system.cutoff / side)
        for axis, side in enumerate(system.lengths)
    ]
    if _counts(census, even).max() <= max(_FULL, _GAIN_MIN * _counts(census, uneven).max()):
        return ()
    return tuple(tuple(each[1:-1].tolist()) for each in uneven)


def weighted_grid(system: System, source: Source) -> lockstep.Grid:
    """With each cell's atoms, if the run is new and its input says where they lie."""
    if lockstep.earlier_identity() or source.is_resumed or (census := source.census()).size == 1:
        return system.grid
    shape = system.grid.shape
    inner = system.dividers or [np.arange(1, count) / count for count in shape]
    counts = _counts(census, [np.array([0, *each, 1]) for each in inner])
    return lockstep.Grid(shape, tuple(counts.ravel().tolist()))


def _edges(counts: Reals, even: Reals, width_min: float) -> Reals:
    """Half of them follow the atoms. Those may move, so no cell gets over twice its even width."""
    places = np.arange(len(counts) + 1) / len(counts)
    edges = np.interp(even, (np.append(0, counts.cumsum() / counts.sum()) + places) / 2, places)
    room, wanted = max(even[1] - width_min, 0), even[1] - np.diff(edges).min()
    return np.asarray(even + (edges - even) * (room / wanted if room < wanted else 1)).round(6)


def _counts(census: Reals, edges: list[Reals]) -> Reals:
    """The atoms in each cell."""
    for count, each in zip(census.shape, edges, strict=True):
        overlaps = np.diff((each * count - np.arange(count)[:, None]).clip(0, 1))
        census = np.tensordot(census, overlaps, (0, 0))
    return census
