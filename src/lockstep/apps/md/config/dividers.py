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
    if _fullest(census, even) <= max(_FULL, _GAIN_MIN * _fullest(census, uneven)):
        return ()
    return tuple(tuple(each[1:-1].tolist()) for each in uneven)


def _edges(counts: Reals, even: Reals, width_min: float) -> Reals:
    """Half of them follow the atoms. Those may move, so no cell gets over twice its even width."""
    places = np.arange(len(counts) + 1) / len(counts)
    edges = np.interp(even, (np.append(0, counts.cumsum() / counts.sum()) + places) / 2, places)
    room, wanted = max(even[1] - width_min, 0), even[1] - np.diff(edges).min()
    return np.asarray(even + (edges - even) * (room / wanted if room < wanted else 1)).round(6)


def _fullest(census: Reals, edges: list[Reals]) -> float:
    """The most atoms in a cell."""
    for count, each in zip(census.shape, edges, strict=True):
        overlaps = np.diff((each * count - np.arange(count)[:, None]).clip(0, 1))
        census = np.tensordot(census, overlaps, (0, 0))
    return float(census.max())
