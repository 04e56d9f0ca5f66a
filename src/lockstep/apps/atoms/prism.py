"""The geometry of a box that may be tilted, in LAMMPS's form.

Its edges are (lx, 0, 0), (xy, ly, 0) and (xz, yz, lz). A point's *upright* position is where it
would be if the box were sheared upright. Cells and faces are given in those.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Vector = tuple[float, float, float]
Array = NDArray[Any]

UPRIGHT = (0.0, 0.0, 0.0)


def is_tilt(tilts: Any, lengths: Any) -> bool:
    """More than the rounding of cos(90 degrees), which a box that was made from angles has."""
    return bool(np.abs(tilts).max(initial=0) > 1e-14 * np.abs(lengths).max())


class Prism(NamedTuple):
    """Its methods take points along the last axis. They avoid `@`, whose rounding varies."""

    origin: Vector
    lengths: Vector
    tilts: Vector = UPRIGHT  # xy, xz and yz.

    @property
    def vectors(self) -> Array:
        """A row for each edge."""
        return self.shifts(np.eye(3))

    @property
    def centre(self) -> Vector:
        x, y, z = (self.origin + self.shifts(np.full(3, 0.5))).tolist()
        return x, y, z

    @property
    def slants(self) -> Vector:
        """How far a step of length 1 can change each upright coordinate."""
        (_, ly, lz), (xy, xz, yz) = self.lengths, self.tilts
        a, b, c = xy / ly, (xy * yz / ly - xz) / lz, yz / lz
        return math.sqrt(1 + a * a + b * b), math.sqrt(1 + c * c), 1.0

    def shifts(self, laps: Array) -> Array:
        """The sum of so many of each edge."""
        shifts: Array = laps * self.lengths
        if any(self.tilts):
            xy, xz, yz = self.tilts
            shifts[..., 0] += laps[..., 1] * xy + laps[..., 2] * xz
            shifts[..., 1] += laps[..., 2] * yz
        return shifts

    def upright(self, points: Array) -> Array:
        if not any(self.tilts):
            return points
        (x, y, z), (xy, xz, yz) = np.moveaxis(points, -1, 0), self.tilts
        up = (z - self.origin[2]) / self.lengths[2]
        y = y - yz * up
        return np.stack([x - xy * (y - self.origin[1]) / self.lengths[1] - xz * up, y, z], axis=-1)

    def tilted(self, upright: Array) -> Array:
        """The inverse of `upright`."""
        if not any(self.tilts):
            return upright
        return np.asarray(self.origin + self.shifts((upright - self.origin) / self.lengths))

    def shares(self, points: Array) -> Array:
        """So many of each edge lead from the origin to the point."""
        return np.asarray((self.upright(points) - self.origin) / self.lengths)

    def carry(self, points: Array, to: "Prism", periodic: tuple[bool, ...]) -> Array:
        """Moves them as the periodic edges move. An open face does not drag atoms along."""
        shares = self.shares(points) * periodic
        moved = np.subtract(to.origin, self.origin) * periodic
        return np.asarray(points + (to.shifts(shares) - self.shifts(shares) + moved))

    def shortest(self, gaps: Array, periodic: tuple[bool, ...]) -> Array:
        """Their images within half a side along each periodic axis, whatever the tilts."""
        for axis in np.flatnonzero(periodic)[::-1]:
            gaps = gaps - np.rint(gaps[..., axis, None] / self.lengths[axis]) * self.vectors[axis]
        return gaps

    def wrap(self, points: Array, periodic: tuple[bool, ...]) -> tuple[Array, Array]:
        """The points inside the periodic faces, to rounding, and the edges taken off each."""
        laps = np.floor(self.shares(points)) * periodic
        return points - self.shifts(laps), laps.astype(np.int32)
