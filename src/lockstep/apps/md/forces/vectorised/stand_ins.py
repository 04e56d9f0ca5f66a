"""Finds the kernels that can take a pair style's place, so that spelling does not decide speed."""

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np

from lockstep.apps.kernels.kernel import Kernel
from lockstep.apps.md.forces import Potential, eam, lennard_jones, neighbours
from lockstep.apps.md.forces.eam import EmbeddedAtom
from lockstep.apps.md.forces.learned import kernel, styles
from lockstep.apps.md.forces.lennard_jones import LennardJones
from lockstep.apps.md.forces.pair_style.engine import PairStyle, Part
from lockstep.apps.md.forces.vectorised import (
    EAM_STYLES,
    MISFITS,
    Vectorised,
    adp,
    clusters,
    meam,
    plain_pairs,
    snap,
    stillinger_weber,
    tersoff,
    vashishta,
    zbl,
)


def kernels_for(style: str) -> list[Kernel[..., Any]]:
    """Those that checking a `pair_style` is likely to compile."""
    modules = {"sw": stillinger_weber, "meam": meam, "snap": snap, "zbl": zbl}
    modules |= {"adp": adp, "vashishta": vashishta, "morse": plain_pairs, "lj/cut": lennard_jones}
    modules |= dict.fromkeys(EAM_STYLES, eam) | dict.fromkeys(tersoff.COLUMNS, tersoff)
    modules |= dict.fromkeys(styles.NAMES, kernel)
    used = [*(modules[word] for word in style.split() if word in modules), neighbours]
    return [each for module in used for each in vars(module).values() if isinstance(each, Kernel)]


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
