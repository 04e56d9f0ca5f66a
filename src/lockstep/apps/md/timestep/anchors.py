"""An atom's *anchor* is where the lists take it to be. They hold while it is within half the skin.

An anchor with a *lead* lies ahead of its atom, which can then fly nearly twice as far. But atoms
that swing to and fro are better off without, so both ways are tried. See journal/md-anchors.md.
"""

import math

import numpy as np

from lockstep.apps.atoms.snapshot import Vector
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, Kernel, Reals, also_compiled, inlined, unsigned
from lockstep.apps.md.timestep.division import HIGH
from lockstep.apps.md.timestep.layout import ANCHOR, VELOCITY

_LEAD_MAX = 0.45  # Of the skin.

_PLAIN, _LED, _TIME, _LENGTH, TRIAL = range(5)
"""A *trial* is the same everywhere. It says for how many timesteps the last lists of each kind have
held, and that a lead is so much time, but no longer than such a length."""


def begin(trial: Reals) -> None:
    trial[:] = math.inf, math.inf, 0, 0


def is_ready(trial: Reals) -> bool:
    """Whether it knows how far to lead."""
    return bool(trial[_PLAIN] < math.inf)


def set_lead(trial: Reals, skin: float, speed: float) -> None:
    """From that of the fastest atom."""
    trial[_TIME:] = _LEAD_MAX * skin / speed if speed else 0, _LEAD_MAX * skin


@also_compiled
def note_life(trial: Reals, timesteps: float) -> None:
    trial[_LED if _leads(trial) else _PLAIN] = timesteps


@inlined
def expected_life(trial: Reals) -> float:
    """Of new lists, or 1 if it is not known."""
    life = min(trial[_PLAIN], trial[_LED])
    return float(life) if life < np.inf else 1.0


@also_compiled
def _leads(trial: Reals) -> bool:
    return bool(trial[_LED] > trial[_PLAIN])


@Kernel
def top_speed(atoms: In2) -> float:
    most = 0.0
    for i in range(len(atoms)):
        u, v, w = _three(atoms, i, VELOCITY)
        square = u * u + v * v + w * w
        most = square if most < square < np.inf else most
    return math.sqrt(most)


@inlined
def new(atoms: Reals, i: int, trial: Reals) -> Vector:
    """It rounds alike for an atom and its images, as a move does."""
    (x, y, z), (u, v, w) = _three(atoms, i, 0), _three(atoms, i, VELOCITY)
    square, time, most = u * u + v * v + w * w, trial[_TIME] * _leads(trial), trial[_LENGTH]
    if not square < np.inf:
        return x, y, z
    if square * time * time > most * most:
        time = most / math.sqrt(square)
    return x + u * time, y + v * time, z + w * time


@inlined
def old(atoms: Reals, i: int) -> Vector:
    return _three(atoms, i, ANCHOR)


@inlined
def is_in(box: Reals, anchor: Vector) -> bool:
    inside = True
    for axis in range(3):
        inside &= (box[axis] <= anchor[axis]) & (anchor[axis] < box[HIGH + axis])
    return inside


@inlined
def bits_in(box: Reals, table: Reals, first: int) -> int:
    """As `is_in`, for eight anchors of a table with a row for each axis."""
    bits = -1
    for axis in range(3):
        x = simd.load_at(table, axis, first)
        bits &= simd.less_bits(x, box[HIGH + axis]) & ~simd.less_bits(x, box[axis])
    return bits


@inlined
def _three(atoms: Reals, i: int, column: int) -> Vector:
    row = unsigned(i)
    return atoms[row, column], atoms[row, column + 1], atoms[row, column + 2]
