"""Learned potentials without LAMMPS: ACE, MTP and NEP. See journal/md-learned-potentials.md.

Files and commands   styles, ace_files, mtp, nep
What they say        model, ace, harmonics, polynomials
Computing            tables, layout, kernel, nodes, functions, bond_code
Checking             check, plain
"""

from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import Chunks, Cost, Potential, Region
from lockstep.apps.md.forces.vectorised import lanes


class Learned(Potential):
    chunks = Chunks.NEIGHBOURS

    def __init__(self, own: lanes.Terms, overlaid: Potential | None = None) -> None:
        """The `overlaid` potential takes the same chunks."""
        self._own, self._overlaid = own, overlaid
        self.cutoff, self.cost = float(own.cutoffs.max()), own.cost
        self.chunk_atoms = 64 * min(len(own.cutoffs), 2)  # Each type leaves a batch partly empty.
        if overlaid:
            self.cutoff = max(self.cutoff, overlaid.cutoff)
            self.cost = Cost(*map(sum, zip(own.cost, overlaid.cost, strict=True)))

    def terms(self, region: Region) -> list[Term]:
        terms = [lanes.term(self._own, region.points, True, self.rounders[0], False)]
        if other := self._overlaid:
            other.rounders, other.tally_width = self.rounders, self.tally_width
            terms += other.terms(region)
        return terms
