"""Kernels that stand in for the commonest of LAMMPS's many-body styles, eight atoms at a time.

LAMMPS still reads the commands, computes the other parts of a hybrid style, and is the reference
against which each run checks these kernels. See journal/md-vectorised-styles.md.
"""

import contextlib
from collections.abc import Callable, Iterable

import numpy as np

from lockstep import LockstepError
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.kernels.terms import Term, of_kernel
from lockstep.apps.md.forces import (
    COARSEST,
    Chunks,
    Cost,
    Forces,
    ManyBody,
    Points,
    Region,
    columns,
)
from lockstep.apps.md.forces.atoms import Atoms
from lockstep.apps.md.forces.pair_style.engine import PairStyle, Part
from lockstep.apps.md.forces.pair_style.shim import Wanted
from lockstep.apps.md.forces.vectorised import clusters, lanes
from lockstep.apps.md.forces.vectorised.adp import EXCESS, AngularDependent
from lockstep.apps.md.forces.vectorised.meam import Meam
from lockstep.apps.md.forces.vectorised.snap import Snap
from lockstep.apps.md.forces.vectorised.stillinger_weber import StillingerWeber
from lockstep.apps.md.forces.vectorised.tersoff import Tersoff
from lockstep.apps.md.forces.vectorised.zbl import Zbl
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, TALLY

EAM_STYLES = ("eam", "eam/opt", "eam/alloy", "eam/alloy/opt", "eam/fs", "eam/fs/opt")
MISFITS = (lanes.Unsuited, LookupError, ValueError, LockstepError)
"""LAMMPS has read the files, so any that cannot be read here is still its to run."""

_STYLES: dict[str, Callable[[Part], lanes.Terms]] = {
    **dict.fromkeys(("adp", *EAM_STYLES), AngularDependent),
    "meam": Meam,
    "sw": StillingerWeber.of,
    "snap": Snap,
    "tersoff": Tersoff,
    "zbl": Zbl,
}
_OPTIONS = {"zbl": 2}  # How many words after its name a kernel reads.


class Vectorised(ManyBody):
    chunks = Chunks.NEIGHBOURS

    def __init__(self, style: PairStyle) -> None:
        """`parts` is empty if it has no kernel for any part of the style."""
        self._style, self._limits, self._left_out = style, {}, 0
        self.parts: dict[str, lanes.Terms] = {}
        for name, kind in _STYLES.items():
            if (part := style.part(name)) and len(part.options) == _OPTIONS.get(name, 0):
                with contextlib.suppress(*MISFITS):
                    clusters.check(terms := kind(part), part)
                    self.parts[name] = terms
                    self._limits[name] = lanes.limits(terms.cutoffs * part.pairs)
                    self._left_out |= part.lists
        self.name, self.cutoff = style.name, style.cutoff
        self.ghost_work = style.ghost_work_without(self.parts)
        self._is_all = self._left_out == style.lists
        self.cost, self._costs = style.costs({name: each.cost for name, each in self.parts.items()})

    def terms(self, region: Region) -> list[Term]:
        rounder = self.rounders[0]
        terms = [
            of_kernel(part.kernel, region.points, self._limits[name], rounder, *part.tables)
            for name, part in self.parts.items()
        ]
        if not self._is_all:
            terms.append(self._style.atom_by_atom(region, rounder, Wanted.FORCES, self._left_out))
        if region.tally and self.tally_width > TALLY:
            terms.append(self._style.atom_by_atom(region, rounder, Wanted.STRESSES))
        return terms

    def evaluate(self, region: Region) -> Reals:
        totals = super().evaluate(region)
        if region.tally and self.counts_dense:
            totals[:, self.tally_width] = totals[:, EXCESS] > 0
        return totals

    def forces(self, points: Points, sums: Reals, tally: bool) -> Reals:
        if self._is_all and not (tally and self.tally_width > TALLY):
            return self._own(points.rows, points.firsts, points.others, tally, self.parts)
        return super().forces(points, sums, tally)

    def forces_on(self, atoms: Atoms) -> Forces:
        assert atoms.listed is not None
        own = self._own(*atoms.listed, False, self.parts)[:-1]
        energies, forces, virials = own[:, ENERGY], own[:, :FORCE], None
        if not self._is_all:
            rest = self._style.forces_on(atoms, self._left_out)
            energies, forces = energies + rest.energies, forces + rest.forces
        if atoms.tally and self.tally_width > TALLY:
            virials = self._style.forces_on(atoms).virials
        return Forces(energies, forces, None, virials)

    def dense(self, points: Points, sums: Reals) -> Reals:
        names = [name for name in self.parts if name.startswith("eam")]
        out = self._own(points.rows, points.firsts, points.others, True, names)
        return (out[:, [EXCESS]] > 0).astype(float)

    def tally_stresses(self) -> None:
        super().tally_stresses()
        self._style.tally_stresses()

    def cost_of(self, types: Indices) -> Cost:
        return Cost(*self._costs[:, types - 1])

    def round_exactly(self, force_max: float) -> bool:
        is_possible = self._is_all and force_max < COARSEST
        self.fit(force_max)
        return is_possible and self.tally_width == TALLY  # Stresses come from LAMMPS's code.

    def _own(
        self, rows: Reals, firsts: Indices, others: Indices, tally: bool, names: Iterable[str]
    ) -> Reals:
        out = np.zeros((len(rows), 8 if tally else 4))
        chunk, rounder = columns.in_entries(firsts, others, len(rows) - 1), self.rounders[0]
        for name in names:
            part = self.parts[name]
            part.kernel(*chunk, out, rows, self._limits[name], rounder * self._is_all, *part.tables)
        return out
