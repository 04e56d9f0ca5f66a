"""Kernels that stand in for the commonest of LAMMPS's many-body styles, eight atoms at a time.

LAMMPS still reads the commands, computes the other parts of a hybrid style, and is the reference
against which each run checks these kernels. See journal/md-vectorised-styles.md.
"""

import contextlib
from collections.abc import Callable

from lockstep import LockstepError
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import Chunks, Potential, Region
from lockstep.apps.md.forces.pair_style.engine import PairStyle, Part
from lockstep.apps.md.forces.pair_style.shim import Wanted
from lockstep.apps.md.forces.vectorised import clusters, lanes, tersoff, vashishta
from lockstep.apps.md.forces.vectorised.adp import EXCESS, AngularDependent
from lockstep.apps.md.forces.vectorised.meam import Meam
from lockstep.apps.md.forces.vectorised.plain_pairs import PlainPairs
from lockstep.apps.md.forces.vectorised.snap import Snap
from lockstep.apps.md.forces.vectorised.stillinger_weber import StillingerWeber
from lockstep.apps.md.forces.vectorised.zbl import Zbl
from lockstep.apps.md.timestep.layout import TALLY

EAM_STYLES = ("eam", "eam/opt", "eam/alloy", "eam/alloy/opt", "eam/fs", "eam/fs/opt")
MISFITS = (lanes.Unsuited, LookupError, ValueError, LockstepError)
"""LAMMPS has read the files, so any that cannot be read here is still its to run."""

_STYLES: dict[str, list[Callable[[Part], lanes.Terms]]] = {
    **{name: [AngularDependent] for name in ("adp", *EAM_STYLES)},
    **{name: [PlainPairs] for name in ("lj/cut", "morse")},
    "meam": [Meam],
    "sw": [StillingerWeber.of],
    "snap": [Snap],
    **{name: [tersoff.Tersoff] for name in tersoff.COLUMNS},
    "vashishta": [vashishta.Pairs, vashishta.Angles],
    "zbl": [Zbl],
}
_OPTIONS = {"zbl": 2, "lj/cut": 1, "morse": 1}  # How many words after its name a kernel reads.


class Vectorised(Potential):
    chunks = Chunks.NEIGHBOURS

    def __init__(self, style: PairStyle) -> None:
        """`parts` is empty if it has no kernel for any part of the style."""
        self._style, self._pairs, self._left_out = style, {}, 0
        self._narrowed: set[str] = set()
        self.parts: dict[str, list[lanes.Terms]] = {}
        for name, kinds in _STYLES.items():
            if (part := style.part(name)) and len(part.options) == _OPTIONS.get(name, 0):
                with contextlib.suppress(*MISFITS):
                    kernels = [each(part) for each in kinds]
                    for each in kernels:
                        clusters.check(kernels, each.cutoffs, part)
                    self.parts[name], self._pairs[name] = kernels, part.pairs
                    self._left_out |= part.lists
        self.cutoff, self._is_all = style.cutoff, self._left_out == style.lists
        self.cost = style.cost_with({name: each[0].cost for name, each in self.parts.items()})

    def mix_precision(self) -> bool:
        self._narrowed = {*self.parts} - {"adp", *EAM_STYLES}
        return bool(self._narrowed)

    def terms(self, region: Region) -> list[Term]:
        rounder = self.rounders[0]
        terms = [
            lanes.term(each, region.points, self._pairs[name], rounder, name in self._narrowed)
            for name, kernels in self.parts.items()
            for each in kernels
        ]
        if not self._is_all:
            terms.append(self._style.atom_by_atom(region, rounder, Wanted.FORCES, self._left_out))
        if region.tally and self.tally_width > TALLY:
            terms.append(self._style.atom_by_atom(region, rounder, Wanted.STRESSES))
        return terms

    def evaluate(self, region: Region) -> Reals:
        return with_dense(self, region, super().evaluate(region))


def with_dense(potential: Potential, region: Region, totals: Reals) -> Reals:
    """For a potential whose terms may include the kernel for embedded atoms."""
    if region.tally and potential.counts_dense:
        totals[:, potential.tally_width] = totals[:, EXCESS] > 0
    return totals
