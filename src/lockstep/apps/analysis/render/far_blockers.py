"""Spares a ray the far blockers that cannot darken it further. No digit of the shade changes.

Long shadows give a sphere thousands of blockers. The far ones are sorted into shells by distance,
and in each shell by direction, into leaves of sixteen. The more a ray is blocked already, the
closer to it must a blocker lie to matter. So from shell to shell it tries fewer leaves, or none.

Angles are measured as chords between unit vectors, which obey the triangle inequality.
"""

from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.analysis.render.shading import (
    BLUR,
    CONE,
    RIM,
    F,
    Lanes,
    Lighting,
    Vector,
    cones_of,
    cover,
)
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, called, inlined, signed, unsigned

NEAR = 128
"""About so many blockers are quicker to try than to avoid."""
_PIXELS_MIN = 16  # Sorting costs as much as trying all blockers for so many.
_SHELLS_MAX, _SHRINK = 5, 0.5
_SIDE = 16
_DIRECTIONS = 2 * _SIDE * _SIDE
_LEAF = _RAYS = simd.FLOATS
_LEAF_COLUMNS = 5
_ROUNDING = 1e-5  # Of a cosine. Its square root covers that of a chord.


def _curve() -> Array:
    """The places of directions on a Hilbert curve that runs over one hemisphere and back."""
    places = np.zeros((1, 1), np.int32)
    while len(places) < _SIDE:
        size, turned = places.size, places[::-1, ::-1].T
        places = np.block([[places.T, places + size], [turned + 3 * size, places + 2 * size]])
    return np.append(places, _DIRECTIONS - 1 - places).astype(np.int32)


class Far(NamedTuple):
    near: int
    shells: Array  # Their number, and then the leaf at which each begins, and the last one's end.
    sines: Array  # For each shell, the most that one of its blockers can subtend.
    blockers: Array  # As in `Lighting`.
    # For each: a direction, and the chord from it within which the leaf lies as seen from any
    # point. The fifth number is what `_choose` needs of their squares.
    leaves: Array
    curve: Array
    keys: Array
    starts: Array
    chosen: Array
    cones: Array  # Of the chosen leaves.
    pairs: Array  # Of a chosen leaf and a ray.
    rays: Array
    shades: Array  # For each ray, by a leaf's lanes.


_CURVE = _curve()


def make_room(spheres: int) -> Far:
    room = _LEAF * (spheres // _LEAF + _SHELLS_MAX + 3)
    return Far(
        NEAR,
        np.zeros(_SHELLS_MAX + 3, np.int64),
        np.empty(_SHELLS_MAX, F),
        simd.aligned(5 * room, F).reshape(5, room),
        np.empty(room // _LEAF * _LEAF_COLUMNS, F),
        _CURVE,
        np.empty((2, room), F),
        np.empty((_SHELLS_MAX + 1) * _DIRECTIONS, np.int32),
        np.empty(room // _LEAF, np.int64),
        simd.aligned(5 * room, F),
        np.empty(room, np.int32),
        simd.aligned(3 * _RAYS, F),
        simd.aligned(_RAYS * _LEAF, F),
    )


@inlined
def set_apart(far: Far, lighting: Lighting, count: int, radius: F, pixels: int) -> int:
    """Takes the far ones from a sphere's blockers, if that pays. Returns how many are left."""
    shells, inner = 0, F(count)
    while inner > far.near and shells < _SHELLS_MAX:
        shells, inner = shells + 1, inner * F(_SHRINK**3)
    far.shells[0] = shells = shells * (pixels >= _PIXELS_MIN and count > 2 * far.near)
    if not shells:
        return count
    near = _sort(far, lighting, count, shells)
    for shell in range(shells):
        far.sines[shell] = _bound(far, far.shells[shell + 1], far.shells[shell + 2], radius)
    return near


@called
def _sort(far: Far, lighting: Lighting, count: int, shells: int) -> int:
    """The near ones count as a first shell, and go back to the `lighting`."""
    given, keys, starts = lighting.blockers, far.keys, far.starts
    for start in range(0, count, simd.FLOATS):
        x, y = simd.load_at(given, 0, start), simd.load_at(given, 1, start)
        z = simd.load_at(given, 2, start)
        scale = (0.499 * _SIDE) / (simd.absolute(x) + simd.absolute(y) + simd.absolute(z) + 1e-30)
        u, v = simd.floor((x + y) * scale + _SIDE / 2), simd.floor((x - y) * scale + _SIDE / 2)
        simd.store_at(keys, 0, start, simd.if_less(z, 0, _SIDE * _SIDE, 0) + u * _SIDE + v)
        square, edge, shell = x * x + y * y + z * z, lighting.distance, simd.floats(0)
        for _ in range(shells):
            edge *= F(_SHRINK)
            shell = shell + simd.if_less(edge * edge, square, _DIRECTIONS, 0)
        simd.store_at(keys, 1, start, shell)

    for key in range((shells + 1) * _DIRECTIONS):
        starts[key] = 0
    for index in range(count):
        key = far.curve[unsigned(signed(keys[0, index]))] + signed(keys[1, index])
        lighting.found[index] = key
        starts[unsigned(key)] += 1
    place = near = 0
    for shell in range(shells + 1):
        for key in range(shell * _DIRECTIONS, (shell + 1) * _DIRECTIONS):
            place, starts[key] = place + starts[key], place
        near = near if shell else place
        far.shells[shell + 1] = (place + _LEAF - 1) // _LEAF
        place = far.shells[shell + 1] * _LEAF
    for index in range(count):
        to = unsigned(starts[lighting.found[index]])
        starts[lighting.found[index]] = to + 1
        for row in range(5):
            far.blockers[row, to] = given[row, index]

    for row in range(5):
        for start in range(0, near, simd.FLOATS):
            simd.store_at(given, row, start, simd.load_at(far.blockers, row, start))
        for shell in range(1, shells + 1):  # To try a blocker twice changes nothing.
            end = starts[(shell + 1) * _DIRECTIONS - 1]
            for index in range(end, far.shells[shell + 1] * _LEAF):
                far.blockers[row, index] = far.blockers[row, end - 1]
    return near


@called
def _bound(far: Far, first: int, end: int, radius: F) -> F:
    """Measures a shell's leaves, as seen from within `radius`. Returns the shell's sine."""
    sine, radius = simd.floats(0), radius * F(1.01)
    for leaf in range(first, end):
        x = simd.load_at(far.blockers, 0, leaf * _LEAF)
        y = simd.load_at(far.blockers, 1, leaf * _LEAF)
        z = simd.load_at(far.blockers, 2, leaf * _LEAF)
        distance = simd.sqrt(x * x + y * y + z * z)
        inverse, closest = 1 / distance, 1 / simd.maximum(distance - radius, 1e-30)
        sine = simd.maximum(sine, simd.load_at(far.blockers, 3, leaf * _LEAF) * closest)
        x, y, z = x * inverse, y * inverse, z * inverse
        a, b, c = simd.total(x / _LEAF), simd.total(y / _LEAF), simd.total(z / _LEAF)
        x, y, z = x - a, y - b, z - c
        chord = simd.sqrt(x * x + y * y + z * z) + simd.minimum(radius * closest, 2)
        width, at = simd.largest(chord) + F(_ROUNDING**0.5), leaf * _LEAF_COLUMNS
        far.leaves[at], far.leaves[at + 1], far.leaves[at + 2], far.leaves[at + 3] = a, b, c, width
        far.leaves[at + 4] = (width * width - a * a - b * b - c * c) / 2
    return min(simd.largest(sine) * F(1.01), F(1))


@inlined
def block(far: Far, point: Vector, normal: Vector, rays: Lanes, blocked: Array) -> Array:
    """How much is taken of each ray, of which the near blockers have `blocked` so much."""
    if not far.shells[0]:
        return blocked
    shrink = 1 / simd.sqrt(rays[0] * rays[0] + rays[1] * rays[1] + rays[2] * rays[2] + 1e-30)
    units = rays[0] * shrink, rays[1] * shrink, rays[2] * shrink
    for axis in range(3):
        simd.store(far.rays, axis * _RAYS, rays[axis])
    for shell in range(far.shells[0]):
        # The least cosine with which a blocker does more. It is concave in the sine.
        sine, excess = far.sines[shell], (blocked - RIM) * CONE
        widest = np.sqrt(F(1) - sine * sine) + excess * (sine + BLUR)
        cosine = (simd.minimum(widest, 1 + excess * BLUR) - _ROUNDING) * shrink
        count = _choose(
            far.leaves, far.shells[shell + 1], far.shells[shell + 2], units, cosine, far.chosen
        )
        blocked = _try(far, count, point, normal, blocked)
    return blocked


@inlined
def _choose(leaves: Array, first: int, end: int, units: Lanes, cosine: Array, chosen: Array) -> int:
    """Lists the leaves that reach into some rays' cones, each with bits for those.

    That is where |unit - direction| < chord + width, which is squared and halved here.
    """
    chord = simd.sqrt(simd.maximum(2 - 2 * cosine, 0))
    limit, count = simd.if_less(cosine, 1, cosine - 0.5, np.inf), unsigned(0)
    for leaf in range(unsigned(first), unsigned(end)):
        at = leaf * unsigned(_LEAF_COLUMNS)
        x, y, z, width = simd.spread_row(leaves, at)
        reach = simd.fma(chord, width, leaves[at + unsigned(4)])
        reach = simd.fma(units[0], x, simd.fma(units[1], y, simd.fma(units[2], z, reach)))
        bits = simd.less_bits(limit, reach)
        chosen[count] = signed(leaf) << _RAYS | bits
        count += unsigned(bits != 0)
    return signed(count)


@inlined
def _try(far: Far, leaves: int, point: Vector, normal: Vector, blocked: Array) -> Any:
    """So many chosen leaves, each against its rays. Lists keep it free of branches."""
    cones, pairs, rays, shades, count = far.cones, far.pairs, far.rays, far.shades, 0
    for index in range(leaves):
        bits, at = far.chosen[unsigned(index)], index * 5 * _LEAF
        start = (bits >> _RAYS) * _LEAF
        height, x, y, z, offset = cones_of(far.blockers, start, point, normal)
        simd.store(cones, at, x)
        simd.store(cones, at + _LEAF, y)
        simd.store(cones, at + 2 * _LEAF, z)
        simd.store(cones, at + 3 * _LEAF, offset)
        opacity = simd.load_at(far.blockers, 4, start)
        simd.store(cones, at + 4 * _LEAF, simd.where_less(0, height, opacity))
        count = simd.append_bits(pairs, count, bits, index * _RAYS)
        count = simd.append_bits(pairs, count, bits >> 8, index * _RAYS + 8)
    for ray in range(_RAYS):
        simd.store(shades, ray * _LEAF, simd.floats(0))
    for index in range(count):
        pair = signed(pairs[unsigned(index)])
        ray, at = pair % _RAYS, pair // _RAYS * 5 * _LEAF
        x, y = simd.load(cones, at), simd.load(cones, at + _LEAF)
        cone = x, y, simd.load(cones, at + 2 * _LEAF), simd.load(cones, at + 3 * _LEAF)
        direction = rays[ray], rays[ray + _RAYS], rays[ray + 2 * _RAYS]
        covered = cover(direction, cone, simd.load(cones, at + 4 * _LEAF))
        simd.store(shades, ray * _LEAF, simd.maximum(simd.load(shades, ray * _LEAF), covered))
    return simd.maximum(blocked, simd.largest_of_rows(shades))
