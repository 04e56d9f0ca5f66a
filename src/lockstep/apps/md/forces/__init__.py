"""Potentials: pure functions of the points in and around one domain.

A potential is some `terms`, which add the forces of a chunk to an array. They round each pair's,
atom's or cell's results to a multiple of a fixed power of two, about 1e-11 of the potential's own
scale. Sums of those are exact, so neither the chunks nor the domains change a digit. Adding a
*rounder* and taking it away again does that rounding, and `loads` show when the grid must be
coarser. See journal/md-terms.md.

    By pairs         pairwise, lennard_jones, eam (with eam_files and splines), custom
    By atoms         vectorised, learned, stillinger_weber, pair_style
    By cells         cells, many_body, atoms, user, pair_style
    Outside a run    samples, neighbours
"""

import enum
import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import cells
from lockstep.apps.md.timestep.layout import FULL_TALLY, TALLY

# The largest forces that stay exact, as multiples of the potential's own scale.
_FINEST, _HARDEST, _COARSEST = 2**9, 2**12, 2**16
_WEAK = 2**-10
_SPARE = 2**6  # In a collision, forces outgrow their grid long before densities do.


def rounder(largest: float) -> float:
    """For terms up to `largest`, and sums up to four times that."""
    return math.ldexp(1.5, math.frexp(largest)[1] + 1)


class Chunks(enum.Enum):
    """What a potential wants in a chunk."""

    PAIRS = enum.auto()
    """Each pair once."""
    NEIGHBOURS = enum.auto()
    """All neighbours of some atoms, in the order of their ids. Each atom has an entry at least."""
    CELLS = enum.auto()
    """The points in and around one of the `cells`, in the order of their ids."""


FORCES = 4
"""The width of a round that gives a force and a load for each atom."""


class Region(Protocol):
    """The points on which one worker evaluates a potential."""

    points: Reals
    """The last few stand for no atom: see `neighbours.with_far_points`."""
    atoms: Reals
    """The same rows with more columns, such as the id. Only potentials by cells get them."""
    ids: Reals
    """That column by itself, which caches hold better. Potentials by pairs do not get it."""
    tally: bool
    """Whether energies and virials are wanted."""

    @property
    def rows(self) -> slice:
        """This worker's."""

    @property
    def grid(self) -> cells.Grid: ...

    def shared(self, name: str, width: int, are_points: bool = False) -> Reals:
        """A row for each point. What a worker now writes to its `rows` reaches the next round.

        One array can do so in a round, and one whose first columns are the points' positions.
        """

    def add_up(self, width: int, make: Callable[..., list[Term]], *given: Any) -> Reals:
        """One round: for the `rows`, the totals of some terms over all chunks and images.

        The terms are `make(region, *given)`, and are kept for later rounds.
        """


class Pass(NamedTuple):
    """A round, as compiled code makes it."""

    width: int
    terms: list[Term]
    points: Reals
    """What the terms read."""
    then: Callable[[Indices, Reals], Term] | None = None
    """Makes the call that follows it, from the bounds of a worker's rows and from all totals."""


class Cost(NamedTuple):
    """Typical core-seconds in one timestep. What decides digits must not follow real timings."""

    atom_s: Any
    pair_s: Any

    def of(self, atoms: Any, pairs: Any) -> Any:
        return atoms * self.atom_s + pairs * self.pair_s


class Potential(ABC):
    cutoff: float
    cost: Cost
    rounds = 1
    """For estimates: how many a timestep usually needs."""
    works_on_ghosts = False
    """Whether it repeats work around each cell, so that small ones are costly."""
    tally_width = TALLY
    counts_dense = False
    """Whether a tally has one more column, with 1 where a density lies beyond an EAM table."""
    has_grades = False
    """Whether that column is there, and has each atom's extrapolation grade."""
    chunks = Chunks.PAIRS
    chunk_atoms = 64
    is_halved = False
    """Whether it ignores the neighbours that an atom does not take: see lists.cpp."""
    scale = (1.0, 1.0)
    """A usual force, and a usual length."""
    rounders = (0.0, 0.0)
    """For forces, and for energies and virials."""
    coarser_sums = 1.0
    """How much coarser than usual the grid of earlier rounds is, such as that of densities."""

    @abstractmethod
    def terms(self, region: Region) -> list[Term]:
        """Those that give the forces."""

    def evaluate(self, region: Region) -> Reals:
        """For each of the region's `rows`: the force, and in a tally the further columns."""
        if not region.tally:
            return region.add_up(FORCES, self.terms)
        width = 8 if self.tally_width == TALLY else 16  # Kernels add to four columns at a time.
        return region.add_up(width, self.terms)

    def passes(self, region: Region) -> list[Pass]:
        """What `evaluate` does outside a tally. There are none if that needs Python."""
        if self.chunks is Chunks.CELLS:
            return []
        return [Pass(FORCES, self.terms(region), region.points)]

    def note_force(self, strongest: float) -> None:
        """In a sample. The usual grid would round away the forces of a very weak potential."""
        if 0 < strongest < _WEAK * self.scale[0]:
            self.scale = math.ldexp(1, math.frexp(strongest)[1]), 1.0

    def fit(self, force_max: float, coarser: float = 1.0) -> float:
        """Chooses the grid to which terms are rounded. Returns the force up to which it is exact.

        That is `force_max` or more, if a grid that fine exists, times `coarser`.
        """
        force, length = self.scale
        largest = max(force * _FINEST, force_max)
        if force_max >= force * _COARSEST:
            largest = force * (_HARDEST if force_max < math.inf else _FINEST)
        self.rounders = rounder(largest * coarser), rounder(largest * coarser * length)
        self.coarser_sums = max(1.0, coarser / _SPARE)
        return largest * coarser

    def mix_precision(self) -> bool:
        """From now on, its kernels compute with floats. Returns whether any of them can."""
        return False

    def tally_stresses(self) -> None:
        """From now on, tallies share out the virial tensor as LAMMPS's `stress/atom` does."""
        self.tally_width = FULL_TALLY

    def load(self) -> None:
        """Compiles the kernels that no check has called."""
        return
