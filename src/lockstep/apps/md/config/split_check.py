"""Checks, before a run starts, that a many-body potential gives the same answer when it is split.

A potential that looks further than its cutoff would otherwise be wrong in silence.
"""

from typing import Any

import numpy as np

from lockstep import LockstepError, ProgramError
from lockstep.apps.md.forces import Potential, samples
from lockstep.apps.md.forces.many_body import ManyBody
from lockstep.apps.md.forces.pairwise import Pairwise

_SHAKE = 0.2  # In spacings.
# Spacings in cutoffs, and their shakes. The later ones are for tables that start far out.
_SPARSE = ((0.7, _SHAKE), (0.85, 0.08), (0.95, 0.02), (0.995, 0.002))
_WHOLE, _SPLIT = (1, 1, 1), (3, 2, 2)
_TOLERANCE = 1e-6  # Some potentials compute in single precision.
_STAND_IN_TOLERANCE = 1e-10
_MIXED_TOLERANCE = 1e-3


def check(potential: ManyBody, types: int, units: str, stand_in: Potential | None = None) -> None:
    """The samples' atoms are as far apart as in a solid, and then near the cutoff.

    A `stand_in` is split in its place, and must agree far more closely.
    """
    tolerance = _STAND_IN_TOLERANCE if stand_in else _TOLERANCE
    usual = samples.usual_spacing(potential, units)
    failures: list[str] = []
    sparse = [(share * potential.cutoff, shake) for share, shake in _SPARSE]
    for tried, (spacing, shake) in enumerate([(usual, _SHAKE), *sparse]):
        if tried >= 2 and len(failures) < tried:
            return
        sample = samples.porous(spacing, shake, types)
        try:
            whole = potential.whole(sample) or samples.evaluate(potential, sample, 2, _WHOLE)
        except LockstepError as error:  # A table, for one, may start at a greater distance.
            failures.append(str(error))
            continue
        if not np.isfinite(whole.forces).all():
            failures.append("its forces are not finite")
            continue
        force, used = np.abs(whole.forces).max(), stand_in or potential
        if tried == len(failures) and not isinstance(used, Pairwise):  # Those know their scale.
            used.note_force(force)
        split = samples.evaluate(used, sample, 1, _SPLIT)
        energy = max(abs(whole.energies.sum()), np.abs(whole.forces).sum() * spacing)
        compared: tuple[tuple[str, Any, Any, float], ...] = (
            ("forces", split.forces, whole.forces, force),
            ("energy", split.energies.sum(), whole.energies.sum(), energy),
            ("pressure", split.virial, whole.virial, energy),
        )
        for what, ours, theirs, scale in compared:
            if not (gap := np.abs(np.subtract(ours, theirs)).max()) <= tolerance * scale + 1e-12:
                raise ProgramError(
                    f"{potential.name} cannot be split into partitions: on a sample of "
                    f"{len(sample.types)} atoms, splitting changes the {what} by {gap:.2g}. An "
                    f"atom's energy must depend only on the atoms within {potential.cutoff:.6g}"
                )
    if len(failures) > len(sparse):
        raise ProgramError(f"{potential.name} fails on a small sample: {failures[0]}")


def mix_precision(potential: Potential, types: int, units: str) -> None:
    """Refuses parameters that floats cannot hold."""
    sample = samples.porous(samples.usual_spacing(potential, units), _SHAKE, types)
    exact = samples.evaluate(potential, sample).forces
    if not potential.mix_precision():
        raise ProgramError(
            'precision = "mixed" needs a vectorised sw, tersoff, meam, snap or zbl, or the bundled '
            "stillinger_weber; this potential would gain nothing, so remove it"
        )
    gap = np.abs(samples.evaluate(potential, sample).forces - exact).max()
    if not gap <= _MIXED_TOLERANCE * np.abs(exact).max():
        raise ProgramError(
            f'precision = "mixed" changes this potential\'s forces on a sample by {gap:.2g}, '
            "so remove it"
        )
