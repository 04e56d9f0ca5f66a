"""An atom's *anchor* is where the lists take it to be. They hold while it is within half the skin.

An anchor with a *lead* lies ahead of its atom, which can then fly nearly twice as far. But atoms
that swing to and fro are better off without, so both ways are tried. See journal/md-anchors.md.
"""

import math
from typing import NamedTuple

import numpy as np

from lockstep.apps.atoms.snapshot import Vector
from lockstep.apps.kernels.kernel import In2, Kernel, Reals, inlined, unsigned
from lockstep.apps.md.timestep.division import HIGH
from lockstep.apps.md.timestep.layout import ANCHOR, VELOCITY

_LEAD_MAX = 0.45  # Of the skin.


class Trial(NamedTuple):
    """For how many timesteps the last lists of each kind have held. It is the same everywhere."""

    plain: float = math.inf
    led: float = math.inf
    speed: float | None = None
    """That of the fastest atom when a lead was first tried."""

    @property
    def leads(self) -> bool:
        return self.led > self.plain

    def after(self, timesteps: int) -> "Trial":
        return self._replace(led=timesteps) if self.leads else self._replace(plain=timesteps)

    def lead(self, skin: float) -> Reals:
        """Anchors lie so much time ahead, but no further than such a length."""
        if not (self.leads and self.speed):
            return np.zeros(2)
        return np.array([_LEAD_MAX * skin / self.speed, _LEAD_MAX * skin])


@Kernel
def top_speed(atoms: In2) -> float:
    most = 0.0
    for i in range(len(atoms)):
        u, v, w = _three(atoms, i, VELOCITY)
        square = u * u + v * v + w * w
        most = square if most < square < np.inf else most
    return math.sqrt(most)


@inlined
def new(atoms: Reals, i: int, lead: Reals) -> Vector:
    """It rounds alike for an atom and its images, as a move does."""
    (x, y, z), (u, v, w), time = _three(atoms, i, 0), _three(atoms, i, VELOCITY), lead[0]
    square = u * u + v * v + w * w
    if not square < np.inf:
        return x, y, z
    if square * time * time > lead[1] * lead[1]:
        time = lead[1] / math.sqrt(square)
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
def _three(atoms: Reals, i: int, column: int) -> Vector:
    row = unsigned(i)
    return atoms[row, column], atoms[row, column + 1], atoms[row, column + 2]
