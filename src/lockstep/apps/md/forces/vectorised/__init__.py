"""Kernels that stand in for the commonest of LAMMPS's many-body styles, eight atoms at a time.

LAMMPS still reads the commands, computes the other parts of a hybrid style, and is the reference
against which each run checks these kernels. See journal/md-vectorised-styles.md.
"""

import contextlib
from collections.abc import Callable, Iterable

import numpy as np

from lockstep import LockstepError
from lockstep.apps.kernels.kernel import Indices, Reals
from lockstep.apps.md.forces import Cost, Forces, ManyBody, Points, pairwise
from lockstep.apps.md.forces.atoms import Atoms
from lockstep.apps.md.forces.pair_style.engine import PairStyle, Part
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
    "sw": StillingerWeber,
    "snap": Snap,
    "tersoff": Tersoff,
    "zbl": Zbl,
}
_OPTIONS = {"zbl": 2}  # How many words after its name a kernel reads.


class Vectorised(ManyBody):
    def __init__(self, style: PairStyle) -> None:
        """`terms` is empty if it has no kernel for any part of the style."""
        self._style, self._limits, self._left_out, self._rounder = style, {}, 0, 0.0
        self.terms: dict[str, lanes.Terms] = {}
        for name, kind in _STYLES.items():
            if (part := style.part(name)) and len(part.options) == _OPTIONS.get(name, 0):
                with contextlib.suppress(*MISFITS):
                    clusters.check(terms := kind(part), part)
                    self.terms[name] = terms
                    self._limits[name] = terms.cutoffs * terms.cutoffs * part.pairs
                    self._left_out |= part.lists
        self.name, self.cutoff = style.name, style.cutoff
        self.ghost_work = style.ghost_work_without(self.terms)
        self._is_all = self._left_out == style.lists
        self.cost, self._costs = style.costs({name: each.cost for name, each in self.terms.items()})

    def forces(self, points: Points, sums: Reals, tally: bool) -> Reals:
        if self._is_all and not (tally and self.tally_width > TALLY):
            return self._own(points.rows, points.firsts, points.others, tally, self.terms)
        return super().forces(points, sums, tally)

    def forces_on(self, atoms: Atoms) -> Forces:
        assert atoms.listed is not None
        own = self._own(*atoms.listed, False, self.terms)[:-1]
        energies, forces, virials = own[:, ENERGY], own[:, :FORCE], None
        if not self._is_all:
            rest = self._style.forces_on(atoms, self._left_out)
            energies, forces = energies + rest.energies, forces + rest.forces
        if atoms.tally and self.tally_width > TALLY:
            virials = self._style.forces_on(atoms).virials
        return Forces(energies, forces, None, virials)

    def dense(self, points: Points, sums: Reals) -> Reals:
        names = [name for name in self.terms if name.startswith("eam")]
        out = self._own(points.rows, points.firsts, points.others, True, names)
        return (out[:, [EXCESS]] > 0).astype(float)

    def tally_stresses(self) -> None:
        super().tally_stresses()
        self._style.tally_stresses()

    def cost_of(self, types: Indices) -> Cost:
        return Cost(*self._costs[:, types - 1])

    def round_exactly(self, force_max: float) -> bool:
        is_possible = self._is_all and force_max < pairwise.COARSEST
        self._rounder = pairwise.rounder(pairwise.exact_up_to(force_max, 1.0)) * self._is_all
        return is_possible and self.tally_width == TALLY  # Stresses come from LAMMPS's code.

    def _own(
        self, rows: Reals, firsts: Indices, others: Indices, tally: bool, names: Iterable[str]
    ) -> Reals:
        out = np.zeros((len(rows), 8 if tally else 4))
        for name in names:
            terms = self.terms[name]
            heads, table = lanes.batches(rows, firsts, others, self._limits[name])
            terms.kernel(rows, heads, table, *terms.tables, out, self._rounder)
        return out
