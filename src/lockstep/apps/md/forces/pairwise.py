"""What the kernels of the bundled pair potentials share. Each takes `WIDTH` pairs at a time.

Such pairs are an *entry*. A kernel takes a batch of entries through one short loop after another:
one that calls `gather`, the potential's own, and `add_forces`. A processor overlaps the turns of
short loops, where in one long loop it waits for each result. So a division or a root comes last in
its loop. See journal/md-pair-kernels.md.
"""

from typing import Any

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Indices, Reals, inlined, signed, unsigned
from lockstep.apps.md.forces import Potential, loads
from lockstep.apps.md.timestep.layout import ENERGY, FULL_TALLY, TALLY

WIDTH, BATCH = simd.DOUBLES, 32

# What is kept for each entry between the loops. The vector to the other point comes first.
# They are NumPy's integers, because Numba compiles a helper again for each plain one.
_X, _Y, _Z, SQUARE, FOURTH, PUSH, PAIR_ENERGY, SPARE = map(signed, range(KEPT := 8))
ROOM = BATCH * KEPT * WIDTH
UNROUNDED = -1.0
"""In place of the energies' rounder: `out` has four columns, and the last gets the energies."""
_AHEAD = 2 * BATCH  # The processor would fetch no entries during a batch's later loops.
_STEEPNESS = 8  # A hard collision's virial is some such multiple of its energy.


class Pairwise(Potential):
    def __init__(self, energy: float, length: float) -> None:
        """Those are its scales."""
        self.scale = energy / length, length
        self.fit(0.0)


@inlined
def is_tallying(out: Reals) -> bool:
    return bool(out.shape[1] > 4)


@inlined
def rounded(a: Any, b: Any, rounder: float) -> Any:
    """Their product."""
    return simd.fma(a, b, rounder) - rounder


@inlined
def get(kept: Reals, n: int, what: int) -> Any:
    return simd.load(kept, (n * KEPT + what) * WIDTH)


@inlined
def put(kept: Reals, n: int, what: int, lanes: Any) -> None:
    simd.store(kept, (n * KEPT + what) * WIDTH, lanes)


@inlined
def gather(points: Reals, firsts: Indices, others: Indices, n: int, kept: Reals) -> tuple[Any, Any]:
    """Keeps an entry's vectors and their squares. Gives those, and the others' fourth column."""
    (x, y, z, fourth), i = simd.load_rows(points, others, n * WIDTH), unsigned(firsts[unsigned(n)])
    simd.prefetch(others, (n + _AHEAD) * WIDTH)
    dx, dy, dz = x - points[i, 0], y - points[i, 1], z - points[i, 2]
    square = simd.fma(dx, dx, simd.fma(dy, dy, dz * dz))
    for what, lanes in enumerate((dx, dy, dz, square)):
        put(kept, n, what, lanes)
    return square, fourth


@inlined
def add_forces(
    out: Reals,
    firsts: Indices,
    others: Indices,
    kept: Reals,
    rounders: tuple[float, float],
    crowd: float,
) -> None:
    """`PUSH` is the repulsion for each unit of distance. Only tallies read `PAIR_ENERGY`.

    Only tallies count every pair's load, which would cost LJ a sixth of its time. Otherwise a pair
    adds none if a `crowd` of such, all pushing one way, would be weaker than the largest term.
    """
    if rounders[1] == UNROUNDED:
        for n in range(len(firsts)):
            (x, y, z), push, half = _apart(kept, n), get(kept, n, PUSH), get(kept, n, PAIR_ENERGY)
            x, y, z, half = x * push, y * push, z * push, half * 0.5
            simd.add_to_rows(out, 0, 4, others, n * WIDTH, firsts[n], -1, x, y, z, half)
        return
    light = (rounders[0] / (3 * crowd)) ** 2
    if not is_tallying(out):  # A known width is faster.
        _add_forces(out, signed(4), firsts, others, kept, rounders[0], light)
        return
    _add_forces(out, out.shape[1], firsts, others, kept, rounders[0], light)
    for n in range(len(firsts)):
        i, at, push = firsts[n], n * WIDTH, get(kept, n, PUSH)
        energy, virial = get(kept, n, PAIR_ENERGY), push * get(kept, n, SQUARE)
        _add_tallies(out, i, others, at, energy, virial, rounders[1])
        x, y, z = _apart(kept, n)
        _add_virials(out, i, others, at, (x, y, z), push, rounders[1])
        size = simd.maximum(simd.absolute(energy) * float(_STEEPNESS), simd.absolute(virial)) * 0.5
        load = loads.of_lanes(loads.size_of(x * push, y * push, z * push), rounders[0])
        _add_load(out, i, others, at, simd.maximum(load, loads.of_lanes(size, rounders[1])))


@inlined
def _add_forces(
    out: Reals,
    width: int,
    firsts: Indices,
    others: Indices,
    kept: Reals,
    rounder: float,
    light: float,
) -> None:
    squares = nothing = simd.doubles(0.0)
    for n in range(len(firsts)):
        (x, y, z), push = _apart(kept, n), get(kept, n, PUSH)
        fx, fy, fz = rounded(x, push, rounder), rounded(y, push, rounder), rounded(z, push, rounder)
        simd.add_to_rows(out, 0, width, others, n * WIDTH, firsts[n], -1, fx, fy, fz, nothing)
        squares = simd.fma(push * push, get(kept, n, SQUARE), squares)
    if width == 4 and simd.less_bits(light, squares):
        for n in range(len(firsts)):
            square = get(kept, n, PUSH) * get(kept, n, PUSH) * get(kept, n, SQUARE)
            load = simd.where_less(light, square, loads.of_lanes(simd.sqrt(square), rounder))
            _add_load(out, firsts[n], others, n * WIDTH, load)


@inlined
def _add_load(out: Reals, i: int, others: Indices, at: int, load: Any) -> None:
    width, nothing = out.shape[1], simd.doubles(0.0)
    simd.add_to_rows(out, width - 4, width, others, at, i, 1, nothing, nothing, nothing, load)


@inlined
def _apart(kept: Reals, n: int) -> tuple[Any, Any, Any]:
    return get(kept, n, _X), get(kept, n, _Y), get(kept, n, _Z)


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
