"""Lights a point on a sphere by tracing one packet of rays against the spheres around it.

Fifteen rays sample the sky, for ambient occlusion, and one goes to the lamp, for shadows. Each
ray is a narrow cone that a sphere can block in part, so there is neither noise nor banding.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.analysis.cells import Cells, find_near, room_for_near
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, inlined, signed, unsigned

F = np.float32
GIRTH = 5
"""A column that only a scene with sticks has: their radius, and 0 for a sphere."""


def _unit(*vector: Any) -> tuple[np.float32, ...]:
    return tuple(F(each / math.hypot(*vector)) for each in vector)


_LAMP = _unit(-0.45, -0.65, -0.6)  # Above the viewer's left shoulder.
_GLINT = _unit(_LAMP[0], _LAMP[1], _LAMP[2] - 1)
_AMBIENT, _DIFFUSE, _SPECULAR = F(0.58), F(0.6), F(0.42)
CONE = 0.5  # Radians.
RIM, BLUR = 0.6, 0.1
"""How much a sphere blocks of a ray that grazes it, and what its cone's sine is widened by."""

Vector = tuple[np.float32, np.float32, np.float32]
Lanes = tuple[Array, Array, Array]


def _rays() -> Array:
    """Rows: three components in the surface's frame, spread by cosine; weights; the lamp's lane."""
    sky = np.arange(simd.FLOATS - 1)
    spread, turn = np.sqrt((sky + 0.5) / len(sky)), sky * math.pi * (3 - math.sqrt(5))
    rays = np.zeros((5, simd.FLOATS))
    rays[:3, 1:] = spread * np.cos(turn), spread * np.sin(turn), np.sqrt(1 - spread**2)
    rays[3, 1:] = 1 / len(sky)
    rays[4, 0] = 1
    return rays.round(5).astype(F)


class Lighting(NamedTuple):
    distance: np.float32  # Spheres whose centres are further apart do not shade each other.
    rays: Array
    found: Array
    blockers: Array  # Rows: x, y and z from the lit sphere's centre, radius, opacity.
    cones: Array


_RAYS = _rays()


def make_lighting(distance: float, spheres: int) -> Lighting:
    return Lighting(
        F(distance),
        _RAYS,
        room_for_near(spheres),
        np.empty((5, spheres + simd.FLOATS), F),
        np.empty((4, spheres + simd.FLOATS), F),
    )


@inlined
def is_stick(spheres: Array, sphere: int) -> bool:
    return spheres.shape[1] > GIRTH and bool(spheres[sphere, GIRTH] > 0)


@inlined
def gather_blockers(lighting: Lighting, cells: Cells, spheres: Array, sphere: int) -> int:
    """Sticks are too thin to cast shade."""
    count, blockers = signed(0), lighting.blockers
    for index in range(find_near(cells, sphere, False, lighting.found)):
        other = lighting.found[index]
        for axis in range(3):
            blockers[axis, unsigned(count)] = spheres[other, axis] - spheres[sphere, axis]
        blockers[3, unsigned(count)] = spheres[other, 3]
        count += not is_stick(spheres, other)
    for start in range(0, count, simd.FLOATS):
        x = simd.load_at(blockers, 0, start)
        y = simd.load_at(blockers, 1, start)
        z = simd.load_at(blockers, 2, start)
        # Opacity reaches zero just short of the halo's edge, so nothing pops in or out.
        left = 0.99 - simd.sqrt(x * x + y * y + z * z) / lighting.distance
        simd.store_at(blockers, 4, start, simd.minimum(left * 5, 1))
    return count


@inlined
def rays_from(lighting: Lighting, normal: Vector) -> Lanes:
    rays, (nx, ny, nz) = lighting.rays, normal
    # The surface's frame turns smoothly everywhere but on the side that faces away.
    bend = F(1) / max(F(1) - nz, F(0.01))
    twist = -nx * ny * bend
    a, b, c = simd.load_at(rays, 0, 0), simd.load_at(rays, 1, 0), simd.load_at(rays, 2, 0)
    lamp = simd.load_at(rays, 4, 0)
    rx = a * (F(1) - nx * nx * bend) + b * twist + c * nx + lamp * _LAMP[0]
    ry = a * twist + b * (F(1) - ny * ny * bend) + c * ny + lamp * _LAMP[1]
    rz = a * nx + b * ny + c * nz + lamp * _LAMP[2]
    return rx, ry, rz


@inlined
def cones_of(blockers: Array, start: int, point: Vector, normal: Vector) -> tuple[Array, ...]:
    """Of sixteen blockers: how far each rises above the horizon, and its cone for `cover`."""
    x = simd.load_at(blockers, 0, start) - point[0]
    y = simd.load_at(blockers, 1, start) - point[1]
    z = simd.load_at(blockers, 2, start) - point[2]
    size = simd.load_at(blockers, 3, start)
    height = x * normal[0] + y * normal[1] + z * normal[2] + size
    inverse = 1 / simd.sqrt(x * x + y * y + z * z + 1e-30)
    sine = simd.minimum(size * inverse, 1)
    sharpness = (1 / CONE) / (sine + BLUR)
    scale = inverse * sharpness
    return height, x * scale, y * scale, z * scale, RIM - simd.sqrt(1 - sine * sine) * sharpness


@inlined
def cover(ray: Any, cone: Any, opacity: Any) -> Any:
    """Of many rays by one blocker, or of one ray by many."""
    x, y, z, offset = cone
    return simd.minimum(ray[0] * x + ray[1] * y + ray[2] * z + offset, opacity)


@inlined
def block(lighting: Lighting, count: int, point: Vector, normal: Vector, rays: Lanes) -> Any:
    """How much the first so many blockers take of each ray. The point is from the lit centre."""
    blockers, cones, found, listed = lighting.blockers, lighting.cones, lighting.found, 0
    for start in range(0, count, simd.FLOATS):
        height, x, y, z, offset = cones_of(blockers, start, point, normal)
        above = simd.less_bits(0, height) & (1 << min(count - start, simd.FLOATS)) - 1
        simd.store_at(cones, 0, start, x)
        simd.store_at(cones, 1, start, y)
        simd.store_at(cones, 2, start, z)
        simd.store_at(cones, 3, start, offset)
        listed = simd.append_bits(found, listed, above, start)
        listed = simd.append_bits(found, listed, above >> 8, start + 8)

    blocked = simd.floats(0)  # A maximum, which unlike a sum does not depend on the order.
    for index in range(listed):
        at = found[index]
        cone = cones[0, at], cones[1, at], cones[2, at], cones[3, at]
        blocked = simd.maximum(blocked, cover(rays, cone, blockers[4, at]))
    return blocked


@inlined
def illuminate(
    lighting: Lighting, normal: Vector, rays: Lanes, blocked: Array
) -> tuple[np.float32, np.float32]:
    """The diffuse light and the highlight."""
    nx, ny, nz = normal
    # The sky is brighter overhead, which rounds off even the unlit side.
    sky = simd.total((1 - blocked) * simd.load_at(lighting.rays, 3, 0) * (1 - rays[1] * 0.3))
    lit = F(1) - simd.lane(blocked, 0)
    facing = max(nx * _LAMP[0] + ny * _LAMP[1] + nz * _LAMP[2], F(0))
    glint = max(nx * _GLINT[0] + ny * _GLINT[1] + nz * _GLINT[2], F(0.5))
    for _ in range(5):
        glint *= glint
    return F(0.03) + _AMBIENT * sky * np.sqrt(
        sky
    ) + _DIFFUSE * facing * lit, _SPECULAR * glint * lit
