"""Potentials: pure functions of the points in and around one domain.

Each term of the energy is computed in one domain only, which gives the forces of that term on all
its points. `halo` adds up what the domains have found for an atom.
"""

from abc import ABC, abstractmethod
from typing import Any, ClassVar, NamedTuple

import numpy as np

from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces import atoms, columns
from lockstep.apps.md.forces.atoms import Atoms, Sample
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, FULL_TALLY, TALLY, VIRIAL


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

    def _atoms(self, points: Points, sums: Reals, tally: bool) -> Atoms:
        columns = atoms.take_apart(points.rows, points.atoms, points.sources)
        listed = (points.rows, points.firsts, points.others)
        sums = sums.take(points.sources, axis=0) if sums.shape[1] else columns[0][:, :0]
        return Atoms(*columns, len(points.owned), tally, self.cutoff, points.box, sums, listed)
