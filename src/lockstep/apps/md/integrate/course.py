"""What an integrator's compiled calls are given, so that they need not be bound again."""

from typing import Annotated, NamedTuple

from lockstep.apps.kernels.kernel import IndicesOut, Out1, Out2, Reals, inlined
from lockstep.apps.md.timestep.crew import Longs, Out3, fields_of

WINDOW = 512
"""Compiled code returns before each timestep that is a multiple of this."""
TIMESTEP, IS_TROUBLED, OWNED, CLOCK = range(4)
"""The entries of `Course.clock`: from which a move starts, whether anything has gone wrong, and how
many of the `owned` rows there are."""


class Course(NamedTuple):
    rows: IndicesOut
    """The bounds of the tile's atoms among the points, their first among the atoms, their side."""
    sides: Out3
    forces: Out2
    points: Out2
    clock: Longs
    strays: Out1
    """The largest square of a distance from an anchor, after any of the leg's moves."""
    owned: IndicesOut
    """Those of the tile's atoms that count in sums."""
    variables: Out1
    """All that the integrator's calls change, apart from the atoms."""
    virial: Out2
    sums: Out1
    """`measure` writes the tile's own from the second on, and a move finds those of all there."""


CourseIn = Annotated[Course, fields_of(Course)]


@inlined
def rows_of(course: Course) -> tuple[Reals, Reals, Reals]:
    """The tile's atoms, forces and points."""
    base, end, first, side = course.rows[0], course.rows[1], course.rows[2], course.rows[3]
    atoms = course.sides[side][first : first + end - base]
    return atoms, course.forces[base:end], course.points[base:end]


@inlined
def note_move(course: Course, outcome: tuple[int, tuple[float, float, float]]) -> None:
    runaway, strays = outcome
    course.clock[IS_TROUBLED] |= runaway >= 0
    course.strays[0] = max(course.strays[0], strays[0])
