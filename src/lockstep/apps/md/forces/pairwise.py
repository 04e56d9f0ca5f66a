"""What the kernels of the bundled pair potentials share. Each takes `WIDTH` pairs at a time.

Every term is rounded to a multiple of a fixed power of two, about 1e-11 of the potential's own
scale. Sums of such terms are exact, so neither the order of a list nor the domains change a digit.
Adding a *rounder* and taking it away again does that rounding.

Such pairs are a *chunk*. A kernel takes a batch of chunks through one short loop after another:
`gather`, the potential's own, and `add_forces`. A processor overlaps the turns of short loops,
where in one long loop it waits for each result. See journal/md-pair-kernels.md.
"""

from typing import Any

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Indices, Reals, inlined, signed, unsigned
from lockstep.apps.md.forces import COARSEST, Potential
from lockstep.apps.md.timestep.layout import ENERGY, FULL_TALLY, TALLY

WIDTH, BATCH = simd.DOUBLES, 32

# What is kept for each chunk between the loops. The vector to the other point comes first.
# They are NumPy's integers, because Numba compiles a helper again for each plain one.
_X, _Y, _Z, SQUARE, FOURTH, PUSH, PAIR_ENERGY, SPARE = map(signed, range(_KEPT := 8))
ROOM = BATCH * _KEPT * WIDTH
NEAR_ROOM = BATCH + WIDTH
_STEEPNESS = 8  # A hard collision's virial is some such multiple of its energy.


class Pairwise(Potential):
    def __init__(self, energy: float, length: float) -> None:
        """Those are its scales."""
        self.scale = energy / length, length
        self.fit(0.0)

    def round_exactly(self, force_max: float) -> bool:
        self.fit(force_max)
        return force_max < self.scale[0] * COARSEST

    def no_forces(self, count: int, tally: bool) -> Reals:
        """Kernels add to four columns at a time."""
        return np.zeros((count, 4 if not tally else 8 if self.tally_width == TALLY else 16))


@inlined
def is_tallying(out: Reals) -> bool:
    return bool(out.shape[1] > 4)


@inlined
def rounded(a: Any, b: Any, rounder: float) -> Any:
    """Their product."""
    return simd.fma(a, b, rounder) - rounder


@inlined
def get(kept: Reals, chunk: int, what: int) -> Any:
    return simd.load(kept, ((chunk & BATCH - 1) * _KEPT + what) * WIDTH)


@inlined
def put(kept: Reals, chunk: int, what: int, lanes: Any) -> None:
    simd.store(kept, ((chunk & BATCH - 1) * _KEPT + what) * WIDTH, lanes)


@inlined
def gather(
    points: Reals,
    firsts: Indices,
    others: Indices,
    begin: int,
    limit: float,
    kept: Reals,
    near: Indices,
) -> int:
    """Keeps a batch's vectors, their squares, and the other points' fourth column.

    Lists in `near` the chunks in which some square is below the limit, and returns their number.
    """
    bits = count = 0
    for chunk in range(begin, min(begin + BATCH, len(firsts))):
        i = unsigned(firsts[unsigned(chunk)])
        x, y, z, fourth = simd.load_rows(points, others, chunk * WIDTH)
        dx, dy, dz = x - points[i, 0], y - points[i, 1], z - points[i, 2]
        square = simd.fma(dx, dx, simd.fma(dy, dy, dz * dz))
        for what, lanes in enumerate((dx, dy, dz, square, fourth)):
            put(kept, chunk, what, lanes)
        bits |= int(simd.less_bits(square, limit) != 0) << chunk - begin
    for n in range(0, BATCH, WIDTH):  # In the loop above, each address would be known too late.
        count = simd.append_bits(near, count, bits >> n, begin + n)
    return count


@inlined
def add_forces(
    out: Reals,
    firsts: Indices,
    others: Indices,
    chunks: Indices,
    kept: Reals,
    rounders: tuple[float, float],
) -> None:
    """`PUSH` is the repulsion for each unit of distance. Only tallies read `PAIR_ENERGY`."""
    for n in range(len(chunks)):
        chunk = signed(chunks[n])
        (x, y, z), push = _apart(kept, chunk), get(kept, chunk, PUSH)
        fx, fy = rounded(x, push, rounders[0]), rounded(y, push, rounders[0])
        fz, nothing, i = rounded(z, push, rounders[0]), simd.doubles(0.0), firsts[unsigned(chunk)]
        simd.add_to_rows(out, 0, out.shape[1], others, chunk * WIDTH, i, -1, fx, fy, fz, nothing)
    for n in range(len(chunks) * is_tallying(out)):
        chunk = signed(chunks[n])
        i, at, push = firsts[unsigned(chunk)], chunk * WIDTH, get(kept, chunk, PUSH)
        energy, virial = get(kept, chunk, PAIR_ENERGY), push * get(kept, chunk, SQUARE)
        _add_tallies(out, i, others, at, energy, virial, rounders[1])
        _add_virials(out, i, others, at, _apart(kept, chunk), push, rounders[1])


@inlined
def _apart(kept: Reals, chunk: int) -> tuple[Any, Any, Any]:
    return get(kept, chunk, _X), get(kept, chunk, _Y), get(kept, chunk, _Z)


@inlined
def _add_tallies(
    out: Reals, i: int, others: Indices, at: int, energy: Any, virial: Any, rounder: float
) -> None:
    """Each end gets half."""
    energy, virial = rounded(energy, 0.5, rounder / _STEEPNESS), rounded(virial, 0.5, rounder)
    nothing = simd.doubles(0.0)
    simd.add_to_rows(out, ENERGY, out.shape[1], others, at, i, 1, energy, virial, nothing, nothing)


@inlined
def _add_virials(
    out: Reals, i: int, others: Indices, at: int, apart: Any, push: Any, rounder: float
) -> None:
    """Each end gets half of the pair's virial tensor, if `out` has room for it."""
    if out.shape[1] >= FULL_TALLY:
        (x, y, z), half, width, nothing = apart, push * 0.5, out.shape[1], simd.doubles(0.0)
        xx, yy = rounded(x * x, half, rounder), rounded(y * y, half, rounder)
        zz, xy = rounded(z * z, half, rounder), rounded(x * y, half, rounder)
        xz, yz = rounded(x * z, half, rounder), rounded(y * z, half, rounder)
        simd.add_to_rows(out, TALLY, width, others, at, i, 1, xx, yy, zz, xy)
        simd.add_to_rows(out, TALLY + 4, width, others, at, i, 1, xz, yz, nothing, nothing)
