"""Checks, before a run starts, that a many-body potential gives the same answer when it is split.

A potential that looks further than its cutoff would otherwise be wrong in silence. The samples are
porous and disordered, because a dense crystal hides such faults.
"""

from typing import Any

import numpy as np

from lockstep import LockstepError, ProgramError
from lockstep.apps.md import halo, noise, reverse_halo
from lockstep.apps.md.forces import Forces, ManyBody
from lockstep.apps.md.forces.atoms import Sample
from lockstep.apps.md.layout import ATOM, ENERGY, FORCE, ID, TYPE, VIRIAL
from lockstep.apps.md.units import UNITS

_SITES = 7
_FILLED = 0.55
_SHAKE = 0.2  # In spacings.
# Spacings in cutoffs, and their shakes. The later ones are for tables that start far out.
_SPARSE = ((0.7, _SHAKE), (0.85, 0.08), (0.95, 0.02), (0.995, 0.002))
_CHUNKS = 12
_TOLERANCE = 1e-6  # Some potentials compute in single precision.


def check(potential: ManyBody, types: int, units: str) -> None:
    """The samples' atoms are as far apart as in a solid, and then near the cutoff."""
    usual = min(max(UNITS[units].spacing, potential.cutoff / 8), potential.cutoff)
    failures: list[str] = []
    sparse = [(share * potential.cutoff, shake) for share, shake in _SPARSE]
    for tried, (spacing, shake) in enumerate([(usual, _SHAKE), *sparse]):
        if tried >= 2 and len(failures) < tried:
            return
        sample = _sample(spacing, shake, types)
        try:
            whole = potential.whole(sample) or _split(potential, sample, 2 * potential.cutoff, 1)
        except LockstepError as error:  # A table, for one, may start at a greater distance.
            failures.append(str(error))
            continue
        if not np.isfinite(whole.forces).all():
            failures.append("its forces are not finite")
            continue
        split = _split(potential, sample, potential.cutoff, _CHUNKS)
        force = np.abs(whole.forces).max()
        energy = max(abs(whole.energies.sum()), np.abs(whole.forces).sum() * spacing)
        compared: tuple[tuple[str, Any, Any, float], ...] = (
            ("forces", split.forces, whole.forces, force),
            ("energy", split.energies.sum(), whole.energies.sum(), energy),
            ("pressure", split.virial, whole.virial, energy),
        )
        for what, ours, theirs, scale in compared:
            if not (gap := np.abs(np.subtract(ours, theirs)).max()) <= _TOLERANCE * scale + 1e-12:
                raise ProgramError(
                    f"{potential.name} cannot be split into partitions: on a sample of "
                    f"{len(sample.types)} atoms, splitting changes the {what} by {gap:.2g}. An "
                    f"atom's energy must depend only on the atoms within {potential.cutoff:.6g}"
                )
    if len(failures) > len(sparse):
        raise ProgramError(f"{potential.name} fails on a small sample: {failures[0]}")


def _sample(spacing: float, shake: float, types: int) -> Sample:
    sites = np.indices((_SITES,) * 3).reshape(3, -1).T
    kept, kinds, *shakes = (noise.uniform(1, n, np.arange(len(sites))) for n in range(5))
    positions = (sites + 0.5 + (2 * np.column_stack(shakes) - 1) * shake) * spacing
    chosen = kept < _FILLED
    return Sample(positions[chosen], (kinds[chosen] * types).astype(np.int32) + 1, _SITES * spacing)


def _split(potential: ManyBody, sample: Sample, reach: float, chunks: int) -> Forces:
    """What the tasks of one partition would find, with ghosts as far as `reach`."""
    box = np.array([[0.0] * 3, [sample.side] * 3])
    chart = halo.chart_of(box[0], box[1], reach, [[*box.ravel(), 0]])
    atoms = np.zeros((len(sample.types), ATOM))
    atoms[:, :3], atoms[:, TYPE] = sample.positions, sample.types - 1
    atoms[:, ID] = np.arange(1, len(atoms) + 1)
    atoms, *messages = reverse_halo.HALO.send(chart, atoms)
    _, points = reverse_halo.gather(chart, atoms, messages)
    for turn in range(potential.rounds + 1):
        last, (places, parts) = turn == potential.rounds, points.cut(reach, chunks)
        values = [reverse_halo.evaluate(potential, box, part, last, True) for part in parts]
        returned = points.send_home(points.join(places, values))
        points = points.with_totals(reverse_halo.reply(returned))
    totals, _ = reverse_halo.add_up(returned)
    return Forces(totals[:, ENERGY], totals[:, :FORCE], totals[:, VIRIAL].sum())
