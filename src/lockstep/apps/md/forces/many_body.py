"""Potentials that are given the atoms of one of the `cells`, and the ghosts around them."""

import dataclasses
from abc import abstractmethod
from collections.abc import Callable

import numpy as np

from lockstep.apps.kernels import terms
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import Chunks, Potential, Region, cells
from lockstep.apps.md.forces.atoms import Atoms, Forces, Sample
from lockstep.apps.md.timestep.layout import ENERGY, TALLY, VIRIAL

_LIMBS = (1.5 * 2.0**32, 1.5 * 2.0**-12)  # The rounders of a sum whose scale is not known.


class ManyBody(Potential):
    name: str
    chunks = Chunks.CELLS
    widths: tuple[int, ...] = ()
    """Of each of the sums that it needs before it can give forces."""

    def evaluate(self, region: Region) -> Reals:
        done, load = 0, np.zeros(1)
        for width in self.widths:
            limbs = region.add_up(2 * width + 1, self._sums, done)
            limbs, load = limbs[:, :-1], np.maximum(load, limbs[:, -1])
            sums = region.shared("sums", sum(self.widths))[region.rows]
            sums[:, done : done + width], done = limbs[:, :width] + limbs[:, width:], done + width
        totals = super().evaluate(region)
        if self.widths:
            totals[:, -1] = np.maximum(totals[:, -1], load)
        return totals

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
            high, low = (each * self.coarser_sums for each in _LIMBS)
            cells.add(out, rows, 0, values, high)
            cells.add(out, rows, values.shape[1], values - (values + high - high), low)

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
