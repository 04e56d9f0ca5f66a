"""Learned potentials without LAMMPS: ACE, MTP and NEP. See journal/md-learned-potentials.md.

Files and commands   styles, ace_files, b_basis, mtp, nep_files, texts
What they say        model, ace, nep, grades, harmonics, polynomials
Computing            tables, blocks, layout, kernel, nodes, functions, bond_code
Checking             check, plain
"""

from collections.abc import Sequence

from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import Chunks, Cost, Potential, Region
from lockstep.apps.md.forces.learned.styles import Part
from lockstep.apps.md.forces.vectorised import lanes, with_dense


class Learned(Potential):
    chunks = Chunks.NEIGHBOURS

    def __init__(self, parts: Sequence[Part], rest: Potential | None = None) -> None:
        """The `rest` of a hybrid style takes the same chunks."""
        self._own, self._rest = [each.terms for each in parts], rest
        self._grades = [each.grades for each in parts if each.grades]
        self.has_grades = bool(self._grades)
        self.cutoff = max(rest.cutoff if rest else 0, *(float(x.cutoffs.max()) for x in self._own))
        costs = [each.cost for each in self._own] + ([rest.cost] if rest else [])
        self.cost = Cost(*map(sum, zip(*costs, strict=True)))
        types = len(self._own[0].cutoffs)
        self.chunk_atoms = 64 if types == 1 else 256  # Each type leaves a batch partly empty.

    def terms(self, region: Region) -> list[Term]:
        own = self._own + self._grades * (region.tally and self.has_grades)
        terms = [lanes.term(each, region.points, True, self.rounders[0], False) for each in own]
        if rest := self._rest:
            rest.rounders, rest.tally_width = self.rounders, self.tally_width
            terms += rest.terms(region)
        return terms

    def evaluate(self, region: Region) -> Reals:
        return with_dense(self, region, super().evaluate(region))
