"""Compares the kernel with a model's plain evaluation, on single atoms amid a few neighbours."""

import itertools
import math
from collections.abc import Sequence

import numpy as np

from lockstep.apps.kernels import noise
from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned.model import Model, Unsupported
from lockstep.apps.md.forces.neighbours import in_entries, with_far_points
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.timestep.layout import ENERGY, FORCE, TALLY

_NEIGHBOURS = 8
_STEP = 1e-6  # Of the finite differences, which leave errors far below the tolerance.
_WIDTH_MIN = 5e-3  # A narrower switch is too steep for those.
_MARGIN = 0.01  # Of the span between the two cutoffs, at either of which the energy may jump.
_ENERGY_TOLERANCE, _FORCE_TOLERANCE = 1e-9, 1e-5


def check(terms: lanes.Terms, model: Model, of_types: Sequence[int | None], factor: float) -> None:
    """Each element meets all the others at usual distances, and then with one bond short."""
    kinds = [*{each: kind for kind, each in enumerate(of_types) if each is not None}.values()]
    for seed, (kind, is_close) in enumerate(itertools.product(kinds, (False, True))):
        types = np.resize(np.roll(kinds, seed // 2), max(_NEIGHBOURS, 2 * len(kinds)))
        centre, others = of_types[kind], np.array([of_types[each] for each in types])
        assert centre is not None
        drawn = np.array([noise.uniform(seed, n, np.arange(len(types))) for n in range(7)]).T
        bonds = [model.bonds(centre, other)[0] for other in others]
        cutoffs = terms.cutoffs[kind, types]
        inner = np.maximum([each.inner for each in bonds], 0.35 * cutoffs)
        lengths = inner + (cutoffs - inner) * (_MARGIN + (1 - 2 * _MARGIN) * drawn[:, 0])
        if is_close:
            switched, is_smooth = (
                bonds[0].inner - bonds[0].inner_width / 3,
                bonds[0].inner_width > _WIDTH_MIN,
            )
            lengths[0] = switched if is_smooth and switched > 0 else 0.2123 * cutoffs[0]
        arms, moves = 2 * drawn[:, 1:4] - 1, 2 * drawn[:, 4:] - 1
        arms *= (lengths / np.sqrt((arms * arms).sum(axis=1)))[:, None]

        out = _evaluate(terms, kind, types, arms)
        energy, forces = out[0, ENERGY], out[1 : len(arms) + 1, :FORCE]
        if model.elements[centre].inverse is not None:
            if not math.isclose(
                out[0, TALLY], model.plain_energy(centre, others, arms), rel_tol=1e-5
            ):
                raise Unsupported("an active set with which it differs from a plain evaluation")
            continue
        before, plain, after = (
            factor * model.plain_energy(centre, others, arms + share * _STEP * moves)
            for share in (-1, 0, 1)
        )
        fall, scale = (before - after) / (2 * _STEP), np.abs(forces).sum() + 1e-3 * abs(plain)
        if not (
            abs(energy - plain) <= _ENERGY_TOLERANCE * (scale + abs(plain)) + 1e-12
            and abs((forces * moves).sum() - fall) <= _FORCE_TOLERANCE * scale + 1e-8
        ):
            raise Unsupported("numbers with which its kernel differs from a plain evaluation")


def _evaluate(terms: lanes.Terms, kind: int, types: Array, arms: Reals) -> Reals:
    """The tally of one atom's term, for that atom and then its neighbours."""
    points = with_far_points(np.vstack([[0, 0, 0, kind], np.column_stack([arms, types])]))
    count, out = len(arms), lanes.room_for_tally(len(points))
    chunk = in_entries(np.array([0, count]), np.arange(count) + 1, count + 1)
    terms.kernel(*chunk, out, points, lanes.limits(terms.cutoffs), 0.0, *terms.tables)
    return out
