"""Finds the kernels that can take a pair style's place, so that spelling does not decide speed."""

import contextlib
from collections.abc import Iterator

import numpy as np

from lockstep.apps.md.forces import Potential
from lockstep.apps.md.forces.eam import EmbeddedAtom
from lockstep.apps.md.forces.lennard_jones import LennardJones
from lockstep.apps.md.forces.pair_style.engine import PairStyle, Part
from lockstep.apps.md.forces.vectorised import EAM_STYLES, MISFITS, Vectorised, adp, clusters


def of(style: PairStyle) -> Iterator[tuple[list[str], Potential]]:
    """The fastest first, each with the names of the parts that it computes."""
    for name in ("lj/cut", "lj/cut/opt", *EAM_STYLES):
        if (part := style.part(name)) and part.lists == style.lists and part.pairs.all():
            with contextlib.suppress(*MISFITS):
                yield [name], _eam(part) if name in EAM_STYLES else _lj(part)
    if (vectorised := Vectorised(style)).parts:
        yield [*vectorised.parts], vectorised


def _lj(part: Part) -> Potential:
    cutoffs = np.sqrt(part.mixed(None))
    potential = LennardJones(
        part.mixed("epsilon"), part.mixed("sigma"), cutoffs, shift=part.is_shifted
    )
    clusters.check_pairwise(potential, cutoffs, part)
    return potential


def _eam(part: Part) -> Potential:
    potential = EmbeddedAtom(*adp.read(part)[:2])
    clusters.check_pairwise(potential, np.full(part.pairs.shape, potential.cutoff), part)
    return potential
