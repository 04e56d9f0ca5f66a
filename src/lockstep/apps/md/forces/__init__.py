"""Potentials: pure functions of the points in and around one domain.

Each term of the energy is computed in one domain only, which gives the forces of that term on all
its points. `halo` adds up what the domains have found for an atom.
"""

import dataclasses
import enum
import math
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any, ClassVar, NamedTuple, Protocol

import numpy as np

from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import atoms, cells, columns
from lockstep.apps.md.forces.atoms import Atoms, Sample
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, FULL_TALLY, TALLY, VIRIAL

# The largest forces that stay exact, as multiples of the potential's own scale.
FINEST, _HARDEST, COARSEST = 2**9, 2**12, 2**16
_LIMBS = (1.5 * 2.0**32, 1.5 * 2.0**-12)  # The rounders of a sum whose scale is not known.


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


class Form(NamedTuple):
    """Of a round's results."""

    width: int
    """As the kernels write them."""
    used: int


FORCES = Form(4, FORCE)


class Region(Protocol):
    """The points on which one worker evaluates a potential."""

    points: Reals
    """The last one is far from all others, and stands for no atom."""
    atoms: Reals
    """The same rows with more columns, such as the id."""
    rows: slice
    """This worker's."""
    tally: bool
    """Whether energies and virials are wanted."""

    @property
    def grid(self) -> cells.Grid: ...

    def shared(self, name: str, width: int) -> Reals:
        """A row for each point. All workers can read in a round what each has written before it."""

    def add_up(self, form: Form, make: Callable[..., list[Term]], *given: Any) -> Reals:
        """One round: for the `rows`, the totals of some terms over all chunks and images.

        The terms are `make(region, *given)`, and are kept for as long as the lists.
        """


class Cost(NamedTuple):
    """Typical core-seconds in one timestep. The graph must not depend on real timings."""

    atom_s: Any
    pair_s: Any

    def of(self, atoms: Any, pairs: Any) -> Any:
        return atoms * self.atom_s + pairs * self.pair_s


class Points(NamedTuple):
    rows: Reals
    """The last one is far from all others, and stands for no atom."""
    owned: Indices
    firsts: Indices
    others: Indices
    """As from `columns.pairs` or `columns.neighbours`. They include pairs beyond the cutoff."""
    atoms: Reals
    sources: Indices
    """The row of `atoms` for each point."""
    box: Reals


class Potential(ABC):
    cutoff: float
    cost: Cost
    is_pairwise: ClassVar[bool] = True
    """Its terms are those of pairs, and not of whole neighbourhoods."""
    rounds = 0
    """How many times it needs `partial_sums` added up before it can give forces."""
    ghost_work = 0.0
    """The work that it repeats at a border, as the thickness of a layer of atoms, in cutoffs."""
    tally_width = TALLY
    counts_dense = False
    """Whether a tally has `dense` as one more column."""

    chunks = Chunks.PAIRS
    chunk_atoms = 64
    is_halved = False
    """Whether it ignores the neighbours that an atom does not take: see lists.cpp."""
    scale = (1.0, 1.0)
    """A usual force, and a usual length."""
    rounders = (0.0, 0.0)
    """For forces, and for energies and virials."""

    @abstractmethod
    def terms(self, region: Region) -> list[Term]:
        """Those that give the forces."""

    def evaluate(self, region: Region) -> Reals:
        """For each of the region's `rows`: the force, and in a tally the further columns."""
        if not region.tally:
            return region.add_up(FORCES, self.terms)
        width = 8 if self.tally_width == TALLY else 16  # Kernels add to four columns at a time.
        return region.add_up(
            Form(width, width if self.counts_dense else self.tally_width), self.terms
        )

    def note_force(self, strongest: float) -> None:
        """In a sample. A potential whose forces are all weak then gets a finer grid."""
        if 0 < strongest < 1:
            self.scale = math.ldexp(1, math.frexp(strongest)[1]), 1.0

    def fit(self, force_max: float, coarser: float = 1.0) -> float:
        """Chooses the grid to which terms are rounded. Returns the force up to which it is exact.

        That is `force_max` or more, if a grid that fine exists, times `coarser`.
        """
        force, length = self.scale
        largest = max(force * FINEST, force_max)
        if force_max >= force * COARSEST:
            largest = force * (_HARDEST if force_max < math.inf else FINEST)
        self.rounders = rounder(largest * coarser), rounder(largest * coarser * length)
        return largest * coarser

    @abstractmethod
    def forces(self, points: Points, sums: Reals, tally: bool) -> Reals:
        """A row for each point, of at least `FORCE` columns, or `tally_width` when tallying.

        `sums` has a row for each atom, with the totals of the rounds.
        """

    def partial_sums(self, points: Points, sums: Reals) -> Reals:
        """A row for each point."""
        raise NotImplementedError

    def dense(self, points: Points, sums: Reals) -> Reals:
        """A column with 1 for each owned point whose density lies beyond an EAM table."""
        return np.zeros((len(points.rows), 1))

    def tally_stresses(self) -> None:
        """From now on, tallies share out the virial tensor as LAMMPS's `stress/atom` does."""
        self.tally_width = FULL_TALLY

    def round_exactly(self, force_max: float) -> bool:
        """Makes all sums of its terms exact, if it can do that for forces up to this."""
        return False

    def cost_of(self, types: Indices) -> Cost:
        """For each of these atoms, where that depends on its type."""
        return self.cost

    def load(self) -> None:
        """Compiles its kernels."""
        columns.load(self.is_pairwise)


class Forces(NamedTuple):
    energies: Reals
    """Of the owned atoms, or of the ghosts too. Only tallies read them."""
    forces: Reals
    virial: float | None = None
    """The sum of r . f, which by default is taken from the forces."""
    virials: Reals | None = None
    """For each position, once `tally_stresses` has been called."""


class ManyBody(Potential):
    """It is given owned atoms and ghosts, as docs/reference/potentials.md describes."""

    name: str
    is_pairwise = False
    chunks = Chunks.CELLS
    widths: tuple[int, ...] = ()
    """Of each of the sums that it needs before it can give forces."""

    def evaluate(self, region: Region) -> Reals:
        done = 0
        for width in self.widths:
            limbs = region.add_up(Form(2 * width, 2 * width), self._sums, done)
            sums = region.shared("sums", sum(self.widths))[region.rows]
            sums[:, done : done + width], done = limbs[:, :width] + limbs[:, width:], done + width
        return super().evaluate(region)

    def terms(self, region: Region) -> list[Term]:
        def add(given: Atoms, rows: Indices, out: Reals) -> None:
            energies, forces, virial, virials = self.forces_on(given)
            cells.add(out, rows, 0, forces, self.rounders[0])
            if given.tally:
                is_shared = len(energies) > given.owned
                cells.add(out, rows, ENERGY, energies, self.rounders[1] * is_shared)
                arms = given.positions - given.positions[0]  # Short arms lose fewer digits.
                out[rows[0], VIRIAL] += (arms * forces).sum() if virial is None else virial
            if virials is not None:
                cells.add(out, rows, TALLY, virials, self.rounders[1])

        return self._for_each_cell(region, sum(self.widths), add)

    def _sums(self, region: Region, done: int) -> list[Term]:
        def add(given: Atoms, rows: Indices, out: Reals) -> None:
            values = self.sums_of(dataclasses.replace(given, tally=False))
            high = values + _LIMBS[0] - _LIMBS[0]
            cells.add(out, rows, 0, high, 0.0)
            cells.add(out, rows, values.shape[1], values - high, _LIMBS[1])

        return self._for_each_cell(region, done, add)

    def _for_each_cell(
        self, region: Region, done: int, add: Callable[[Atoms, Indices, Reals], None]
    ) -> list[Term]:
        sums = (region.shared("sums", sum(self.widths)) if done else region.points)[:, :done]

        def term(firsts: Indices, others: Indices, out: Reals) -> None:
            grid = region.grid
            rows, owned = grid.rows_of(firsts[0], others, region.points, region.atoms)
            if owned:
                parts = cells.take_apart(region.points, region.atoms, rows, grid.shift)
                given = Atoms(*parts, owned, region.tally, self.cutoff, grid.box, sums[rows])
                add(given, rows, out)

        return [terms.of_function(term)]

    @abstractmethod
    def forces_on(self, atoms: Atoms) -> Forces: ...

    def sums_of(self, atoms: Atoms) -> Reals:
        """A row for each atom and ghost. The totals over all copies of an atom join its `sums`."""
        raise NotImplementedError

    def whole(self, sample: Sample) -> Forces | None:
        """The answer for an undivided periodic system, if it has a way of its own to find it."""
        return None

    def forces(self, points: Points, sums: Reals, tally: bool) -> Reals:
        if not len(points.owned):
            return np.zeros((len(points.sources), self.tally_width))
        given = self._atoms(points, sums, tally)
        energies, forces, virial, virials = self.forces_on(given)
        if not tally:
            return np.ascontiguousarray(forces, float)
        values = np.zeros((len(forces), self.tally_width))
        values[:, :FORCE], values[: len(energies), ENERGY] = forces, energies
        arms = given.positions - given.positions[0]  # Short arms lose fewer digits.
        values[0, VIRIAL] = (arms * values[:, :FORCE]).sum() if virial is None else virial
        if virials is not None:
            values[:, TALLY:] = virials
        return values

    def partial_sums(self, points: Points, sums: Reals) -> Reals:
        return np.ascontiguousarray(self.sums_of(self._atoms(points, sums, False)))

    def load(self) -> None:
        super().load()
        atoms.load()
        cells.load()

    def _atoms(self, points: Points, sums: Reals, tally: bool) -> Atoms:
        columns = atoms.take_apart(points.rows, points.atoms, points.sources)
        listed = (points.rows, points.firsts, points.others)
        sums = sums.take(points.sources, axis=0) if sums.shape[1] else columns[0][:, :0]
        return Atoms(*columns, len(points.owned), tally, self.cutoff, points.box, sums, listed)
