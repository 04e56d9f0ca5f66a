"""Compares one kernel with LAMMPS's code for its style, on clusters of four atoms.

A sample of a solid has no short distances, and may lack a pair of types. Here each pair meets at
distances from a hard collision's to its own cutoff, and with every third type beside it.
"""

import math

import numpy as np

from lockstep.apps.kernels import noise
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.forces.neighbours import in_entries, with_far_points
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.pairwise import WIDTH, Pairwise
from lockstep.apps.md.forces.samples import Small
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.timestep.layout import ENERGY, FORCE

_ATOMS = 4
_SHARES = (0.1, 0.15, 0.22, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.88, 0.94, 0.985)  # Of the cutoff.
_TOLERANCE, _NEGLIGIBLE = 1e-8, 1e-9


def check(kernels: list[lanes.Terms], cutoffs: Reals, part: Part) -> None:
    points = _clusters(cutoffs, part)
    atoms = np.arange(len(points) - WIDTH)
    others = (atoms[:, None] ^ np.arange(1, _ATOMS)).ravel()
    chunk = in_entries(np.arange(len(atoms) + 1) * (_ATOMS - 1), others, len(atoms))
    out = lanes.room_for_tally(len(points))
    for each in kernels:
        each.kernel(*chunk, out, points, lanes.limits(each.cutoffs * part.pairs), 0.0, *each.tables)
    _compare(points, out, part)


def check_pairwise(potential: Pairwise, cutoffs: Reals, part: Part) -> None:
    points = _clusters(cutoffs, part)
    atoms = np.arange(len(points) - WIDTH, dtype=np.int32)
    mates = (atoms[:, None] + np.arange(1, WIDTH + 1)).astype(np.int32)
    mates[mates // _ATOMS != atoms[:, None] // _ATOMS] = len(atoms)
    _compare(points, potential.evaluate(Small(points, atoms, [(atoms, mates.ravel())])), part)


def _compare(points: Reals, out: Reals, part: Part) -> None:
    """Each cluster is judged by itself, so that a strong repulsion hides no other's error."""
    ours, theirs = (
        np.column_stack([forces.reshape(-1, _ATOMS * FORCE), energies.reshape(-1, _ATOMS).sum(1)])
        for energies, forces, *_ in (
            (out[:-WIDTH, ENERGY], out[:-WIDTH, :FORCE]),
            part.evaluate(points[:-WIDTH]),
        )
    )
    allowed = _TOLERANCE * np.abs(theirs).max(axis=1) + _NEGLIGIBLE
    if not ((np.abs(ours - theirs).max(axis=1) <= allowed) | ~np.isfinite(allowed)).all():
        raise lanes.Unsuited


def _clusters(cutoffs: Reals, part: Part) -> Reals:
    cutoffs = np.where(cutoffs > 0, cutoffs, cutoffs.max() or part.cutoff)
    kinds, pairs = len(cutoffs), np.argwhere(part.pairs)
    if not len(pairs):
        raise lanes.Unsuited
    turns = max(len(_SHARES), kinds)
    numbers = np.arange(len(pairs) * turns)
    drawn = np.array([noise.uniform(1, stream, numbers) for stream in range(12)]).T
    third = numbers % turns % kinds
    types = np.column_stack([pairs.repeat(turns, axis=0), third, (drawn[:, 0] * kinds).astype(int)])
    shares = np.column_stack([np.take(_SHARES, numbers % len(_SHARES)), 0.4 + 0.55 * drawn[:, 1:3]])
    arms = 2 * drawn[:, 3:].reshape(-1, _ATOMS - 1, 3) - 1
    lengths = shares * cutoffs[types[:, :1], types[:, 1:]]
    arms *= (lengths / np.sqrt((arms * arms).sum(axis=2)))[..., None]
    side = math.ceil(len(numbers) ** (1 / 3)) + 1
    centres = np.column_stack(np.unravel_index(numbers, (side,) * 3)) * 3.1 * part.cutoff
    places = centres[:, None] + np.pad(arms, ((0, 0), (1, 0), (0, 0)))
    return with_far_points(np.column_stack([places.reshape(-1, 3), types.ravel()]))
