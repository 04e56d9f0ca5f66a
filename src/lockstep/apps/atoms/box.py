"""The box of a step, where it is open or has changed its size.

A box changes about its centre, and its cells with it. Along an open axis the cells stay as they
were at the start, and the outermost ones take all atoms beyond the faces.
"""

import dataclasses
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.snapshot import System, Vector
from lockstep.apps.kernels.kernel import Reals

_CLEARANCE = 1e-4  # Between a face that follows the atoms and the outermost one, as in LAMMPS.

# The variables of a stage whose box or timestep changes begin with these.
LENGTHS, DT, AHEAD, BOX_VARIABLES = slice(0, 3), 3, 4, 5


class Box(NamedTuple):
    lengths: Reals
    """Along an open axis, always those of the input."""
    before: Reals
    """The lengths a step earlier."""
    first: Reals
    """The lengths where the stage began."""
    low: Reals
    high: Reals
    """The atoms' extent along the open axes."""
    ahead: float = 0.0
    """How far the time is ahead of that of `Stage`, after timesteps that have adapted."""

    @classmethod
    def read(cls, block: Reals | None, system: System) -> "Box":
        if block is not None:
            return cls._make([*block[:-1].reshape(-1, 3), float(block[-1])])
        lengths, origin = np.array(system.lengths), np.array(system.origin)
        return cls(lengths, lengths, lengths, origin, origin + lengths)

    def block(self) -> Reals:
        return np.append(self[:-1], self.ahead)

    def after(self, variables: Reals | None, extent: Reals | None) -> "Box":
        """Later in the step that began with this one. `variables` are given if they change it."""
        box = self._replace(before=self.lengths)
        if variables is not None:
            box = box._replace(lengths=variables[LENGTHS].copy(), ahead=float(variables[AHEAD]))
        # Zeros of either sign count as equal, so the order of the atoms would choose one.
        return box if extent is None else box._replace(low=0.0 - extent[0], high=extent[1] + 0.0)

    def frame(self, system: System) -> System:
        """The system with the part of the box that its grid divides."""
        origin = system.origin + (system.lengths - self.lengths) / 2
        return dataclasses.replace(system, origin=_vector(origin), lengths=_vector(self.lengths))

    def enclosing(self, system: System) -> System:
        """With the outermost cells widened, so that every atom is inside."""
        if all(system.periodic):
            return self.frame(system)
        frame, (origin, lengths) = self.frame(system), self._faces(system, "m")
        gridded = (frame.origin, frame.lengths)
        return dataclasses.replace(
            frame, origin=origin, lengths=lengths, gridded=gridded, faces=self.reported(system)
        )

    def reported(self, system: System) -> tuple[Vector, Vector]:
        """The origin and the lengths as LAMMPS has them, which give the volume."""
        return self._faces(system, None)

    def _faces(self, system: System, open_as: str | None) -> tuple[Vector, Vector]:
        frame = self.frame(system)
        origin, lengths = [*frame.origin], [*frame.lengths]
        for axis, letter in enumerate(system.boundary):
            if letter != "p" and (letter := open_as or letter) != "f":
                given = system.clearance
                clearance = given[axis] if given else _CLEARANCE * lengths[axis]
                low, high = self.low[axis] - clearance, self.high[axis] + clearance
                if letter == "m":
                    low, high = min(low, origin[axis]), max(high, origin[axis] + lengths[axis])
                origin[axis], lengths[axis] = low, high - low
        return _vector(origin), _vector(lengths)


def saved(step: lockstep.AnalysisStep, system: System) -> Box:
    has_box = snapshot.BOX in step.names
    return Box.read(step.snapshot(snapshot.BOX).value if has_box else None, system)


def extent(positions: Reals) -> Reals:
    """Minus the low corner, and the high one, so that the larger of two extents holds both."""
    return np.array(
        [-positions.min(axis=0, initial=np.inf), positions.max(axis=0, initial=-np.inf)]
    )


def stretch(positions: Reals, old: System, new: System) -> None:
    """From one box into another, in place."""
    for axis in np.flatnonzero(np.not_equal(old.lengths, new.lengths)).tolist():
        x = (positions[:, axis] - old.origin[axis]) * (new.lengths[axis] / old.lengths[axis])
        low, high = new.edges(axis, 1)
        positions[:, axis] = (x + low).clip(low, np.nextafter(high, -np.inf))


def _vector(values: Any) -> Vector:
    x, y, z = map(float, values)
    return x, y, z
