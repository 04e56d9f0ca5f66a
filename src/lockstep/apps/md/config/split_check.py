"""Checks, before a run starts, that a many-body potential gives the same answer when it is split.

A potential that looks further than its cutoff would otherwise be wrong in silence. The samples are
porous and disordered, because a dense crystal hides such faults.
"""

import itertools
from typing import Any

import numpy as np

from lockstep import LockstepError, ProgramError
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import noise
from lockstep.apps.md.domains import charts
from lockstep.apps.md.forces import Forces, ManyBody, Potential
from lockstep.apps.md.forces.atoms import Sample
from lockstep.apps.md.timestep.layout import ANCHOR, ATOM, ENERGY, FORCE, ID, TYPE, VIRIAL
from lockstep.apps.md.timestep.neighbour_lists import Lists

_SITES = 7
_FILLED = 0.55
_SHAKE = 0.2  # In spacings.
# Spacings in cutoffs, and their shakes. The later ones are for tables that start far out.
_SPARSE = ((0.7, _SHAKE), (0.85, 0.08), (0.95, 0.02), (0.995, 0.002))
_WHOLE, _SPLIT = (1, 1, 1), (3, 2, 2)
_TOLERANCE = 1e-6  # Some potentials compute in single precision.
_STAND_IN_TOLERANCE = 1e-10


def check(potential: ManyBody, types: int, units: str, stand_in: Potential | None = None) -> None:
    """The samples' atoms are as far apart as in a solid, and then near the cutoff.

    A `stand_in` is split in its place, and must agree far more closely.
    """
    tolerance = _STAND_IN_TOLERANCE if stand_in else _TOLERANCE
    usual = min(max(UNITS[units].spacing, potential.cutoff / 8), potential.cutoff)
    failures: list[str] = []
    sparse = [(share * potential.cutoff, shake) for share, shake in _SPARSE]
    for tried, (spacing, shake) in enumerate([(usual, _SHAKE), *sparse]):
        if tried >= 2 and len(failures) < tried:
            return
        sample = _sample(spacing, shake, types)
        try:
            whole = potential.whole(sample) or _split(potential, sample, 2, _WHOLE)
        except LockstepError as error:  # A table, for one, may start at a greater distance.
            failures.append(str(error))
            continue
        if not np.isfinite(whole.forces).all():
            failures.append("its forces are not finite")
            continue
        split = _split(stand_in or potential, sample, 1, _SPLIT)
        force = np.abs(whole.forces).max()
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


def _sample(spacing: float, shake: float, types: int) -> Sample:
    sites = np.indices((_SITES,) * 3).reshape(3, -1).T
    kept, kinds, *shakes = (noise.uniform(1, n, np.arange(len(sites))) for n in range(5))
    positions = (sites + 0.5 + (2 * np.column_stack(shakes) - 1) * shake) * spacing
    chosen = kept < _FILLED
    return Sample(positions[chosen], (kinds[chosen] * types).astype(np.int32) + 1, _SITES * spacing)


def _split(potential: Potential, sample: Sample, cutoffs: int, shape: tuple[int, ...]) -> Forces:
    """What a grid of domains would find, with ghosts as far as so many `cutoffs`."""
    atoms = np.zeros((len(sample.types), ATOM))
    atoms[:, :3] = atoms[:, ANCHOR:] = sample.positions
    atoms[:, TYPE], atoms[:, ID] = sample.types - 1, np.arange(1, len(atoms) + 1)
    margins, domains = charts.Margins.of(cutoffs * potential.cutoff, potential.is_pairwise), []
    box = np.array([[0.0] * 3, [sample.side] * 3])
    head = charts.head_of(frame := np.append(box, 0), box[1], frame)
    for place in itertools.product(*map(range, shape)):
        corners = np.add(place, [[0], [1]]) / shape * sample.side
        own, others = np.append(corners, 0), np.empty((0, charts.BOX))
        chart = charts.read(charts.chart_of(head, margins, own, others))
        lists = Lists.build(atoms, chart)
        domains.append((lists, lists.points(lists.place(atoms, chart), atoms, box)))

    def total(values: list[Any]) -> Any:
        pairs = zip(domains, values, strict=True)
        return sum(lists.by_atom(each, each.shape[1], len(atoms)) for (lists, _), each in pairs)

    sums = np.empty((len(atoms), 0))
    for _ in range(potential.rounds):
        sums = np.hstack([sums, total([potential.partial_sums(at, sums) for _, at in domains])])
    totals = total([potential.forces(points, sums, True) for _, points in domains])
    return Forces(totals[:, ENERGY], totals[:, :FORCE], totals[:, VIRIAL].sum())
