"""Traces some rows of the frame through one partition's spheres.

Spheres are sorted near to far into squares of the screen. In a square, camera rays travel in
packets of 4 x 4 pixels, and a packet that is already covered skips the spheres behind it. What
remains visible is lit afterwards, sphere by sphere, and once for each of its pixels.

The halo's spheres block rays like any other but are not drawn, because their owners draw them.
So a partition inside a liquid finds itself hidden, and lights almost nothing.

A stick, which is a cylinder with round ends, is sorted and composited as the sphere around it.
"""

import itertools
from typing import NamedTuple

import numpy as np

from lockstep.apps.analysis.cells import Cells, counting_sort, sort_into_cells
from lockstep.apps.analysis.render import far_blockers
from lockstep.apps.analysis.render.camera import Camera
from lockstep.apps.analysis.render.fragments import HEADING, PACKET, SAMPLE_OFFSETS
from lockstep.apps.analysis.render.shading import (
    GIRTH,
    F,
    Lighting,
    block,
    gather_blockers,
    illuminate,
    is_stick,
    make_lighting,
    rays_from,
)
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, Kernel, frozen, inlined, signed, unsigned

X, Y, Z, RADIUS, COLOUR = range(5)
"""The float32 columns of a sphere, in camera space. The colour is 0xRRGGBB, or `UNDRAWN`."""
UNDRAWN = -1
AXIS, STICK_COLUMNS = GIRTH + 1, 4
"""A scene with sticks also has `GIRTH`, and the vector from a stick's centre to one end."""

SQUARE = 32
_ACROSS = SQUARE // PACKET
_FIRST_COLUMN = sum(1 << _ACROSS * row for row in range(_ACROSS))  # As bits of packets.
_DEPTH_BUCKETS = 1024
_SPHERE, _COLUMN, _ROW, _FIRST, _MASKS = range(5)
"""A patch is what shows of a sphere in a packet. Until it is lit, it has its place in the tiles,
bits for those pixels, and then for each sample."""
_LANE_PIXELS = np.array(np.divmod(np.arange(simd.FLOATS), PACKET)[::-1], F)


class Look(NamedTuple):
    samples: int
    occlusion_distance: float
    background: int
    fog: float
    bond_radius: float = 0
    line_radius: float = 0


class _Lens(NamedTuple):
    width: int
    top: int  # The rows to trace.
    bottom: int
    centre_x: np.float32
    centre_y: np.float32
    pixel: np.float32
    perspective: np.float32  # 1 or 0.
    near: np.float32
    fog_per_depth: np.float32
    background: int
    offsets: Array
    lane_pixels: Array


class _Square(NamedTuple):
    """Scratch space, with a row for each packet."""

    depth: Array
    nearest: Array  # For each ray, its sphere's place in the square's list.
    furthest: Array
    seen: Array  # For each place in the list, whether any ray ended there.


def place(
    camera: Camera, positions: Array, types: Array, radii: tuple[float, ...], spheres: Array
) -> None:
    """Fills in the spheres' centres and radii."""
    axes, eye, sizes = (frozen(each, np.float64) for each in (camera.axes, camera.eye, radii))
    _place(frozen(positions, np.float64), frozen(types, np.int32), axes, eye, sizes, spheres)


def place_sticks(
    camera: Camera, girth: float, starts: Array, vectors: Array, colours: Array | int
) -> Array:
    spheres = np.empty((len(starts), GIRTH + STICK_COLUMNS), F)
    centres, (x, y, z) = camera.transform(starts + vectors / 2), np.square(vectors).T
    spheres[:, :RADIUS], spheres[:, AXIS:] = centres, centres - camera.transform(starts)
    spheres[:, RADIUS] = np.sqrt(x + y + z) / 2 + girth
    spheres[:, COLOUR], spheres[:, GIRTH] = colours, girth
    return spheres


def trace(spheres: Array, camera: Camera, look: Look, cuts: list[int]) -> list[Array]:
    """A tile between each two consecutive rows. Inner cuts are multiples of `SQUARE`."""
    top, bottom = cuts[0], cuts[-1]
    lens = _Lens(
        *(camera.width, top, bottom, F(camera.centre[0]), F(camera.centre[1])),
        *(F(1 / camera.focal), F(camera.perspective), F(camera.near)),
        *(F(look.fog / (camera.far - camera.near)), look.background),
        *(frozen(SAMPLE_OFFSETS[look.samples], F), _LANE_PIXELS),
    )
    cells = sort_into_cells(spheres, look.occlusion_distance)
    spheres = spheres.take(cells.order, axis=0)
    boxes = np.empty((len(spheres), 4), np.int16)
    buckets = np.empty(len(spheres), np.int32)
    scale = _DEPTH_BUCKETS / (camera.far - camera.near)
    entries = _bound(spheres, lens, scale, boxes, buckets)

    columns = -(-camera.width // SQUARE)
    rows = range(top // SQUARE, -(-bottom // SQUARE))
    members, squares = np.empty((2, entries), np.int32)
    _list(boxes, counting_sort(buckets, _DEPTH_BUCKETS)[0], columns, rows.start, members, squares)
    order, starts = counting_sort(squares, columns * len(rows))
    members = members[order]

    rays = np.empty((2, _ACROSS**2, look.samples * simd.FLOATS), F)
    seen = np.empty(np.diff(starts).max(initial=0), np.bool_)
    square = _Square(rays[0], rays[1], np.empty(_ACROSS**2, F), seen)
    most = columns * SQUARE**2 * look.samples + 1  # A patch is begun before it proves empty.
    room = np.empty((most, _MASKS + 1 + look.samples), np.int32)
    found, ends = [room[:0]], [0]
    for first, last in itertools.pairwise(cuts):
        end = ends[-1]
        for row in range(first // SQUARE, -(-last // SQUARE)):
            listed = members, starts[(row - rows.start) * columns :]
            count, end = _trace_row(spheres, boxes, lens, square, *listed, row * SQUARE, room, end)
            found.append(room[:count].copy())
        ends.append(end)

    patches, tiles = np.concatenate(found), np.empty(ends[-1], np.uint32)
    by_sphere = counting_sort(patches[:, _SPHERE].copy(), len(spheres))
    lighting = make_lighting(look.occlusion_distance, len(spheres))
    far = far_blockers.make_room(len(spheres))
    _light_all(spheres, cells, lens, lighting, far, patches, *by_sphere, tiles)
    return np.split(tiles, ends[1:-1])


@Kernel
def _place(
    positions: Array, types: Array, axes: Array, eye: Array, radii: Array, spheres: Array
) -> None:
    for index in range(len(positions)):
        x = positions[index, 0] - eye[0]
        y = positions[index, 1] - eye[1]
        z = positions[index, 2] - eye[2]
        for axis in range(3):
            spheres[index, axis] = x * axes[axis, 0] + y * axes[axis, 1] + z * axes[axis, 2]
        spheres[index, RADIUS] = radii[types[index] - 1]


@Kernel
def _bound(spheres: Array, lens: _Lens, scale: float, boxes: Array, buckets: Array) -> int:
    """Finds the packets that each sphere may cover. Returns the total of the squares covered."""
    entries = 0
    for index in range(len(spheres)):
        x, y, z, r = spheres[index, X], spheres[index, Y], spheres[index, Z], spheres[index, RADIUS]
        front = back = 1.0 / lens.pixel
        if lens.perspective:
            front, back = front / (z - r), back / (z + r)
        left = max(min((x - r) * front, (x - r) * back) + lens.centre_x, 0.0)
        right = min(max((x + r) * front, (x + r) * back) + lens.centre_x, lens.width - 0.01)
        top = max(min((y - r) * front, (y - r) * back) + lens.centre_y, lens.top + 0.0)
        bottom = min(max((y + r) * front, (y + r) * back) + lens.centre_y, lens.bottom - 0.01)
        buckets[index] = min(max(int((z - lens.near) * scale), 0), _DEPTH_BUCKETS - 1)
        if left > right or top > bottom or z < 2 * r * lens.perspective:
            boxes[index, 0] = -1
            continue
        boxes[index, 0], boxes[index, 1] = int(left) // PACKET, int(right) // PACKET
        boxes[index, 2], boxes[index, 3] = int(top) // PACKET, int(bottom) // PACKET
        across = int(right) // SQUARE - int(left) // SQUARE + 1
        entries += across * (int(bottom) // SQUARE - int(top) // SQUARE + 1)
    return entries


@Kernel
def _list(
    boxes: Array, order: Array, columns: int, first_row: int, members: Array, squares: Array
) -> None:
    entry = 0
    for index in range(len(order)):
        sphere = order[index]
        if boxes[sphere, 0] < 0:
            continue
        for row in range(boxes[sphere, 2] // _ACROSS, boxes[sphere, 3] // _ACROSS + 1):
            for column in range(boxes[sphere, 0] // _ACROSS, boxes[sphere, 1] // _ACROSS + 1):
                members[entry], squares[entry] = sphere, (row - first_row) * columns + column
                entry += 1


@Kernel
def _trace_row(
    spheres: Array,
    boxes: Array,
    lens: _Lens,
    square: _Square,
    members: Array,
    starts: Array,
    top: int,
    patches: Array,
    end: int,
) -> tuple[int, int]:
    """Returns the number of patches, and where the tiles `end` with them."""
    count = signed(0)
    rays = len(lens.offsets) * simd.FLOATS
    for column in range((lens.width + SQUARE - 1) // SQUARE):
        first, listed = starts[column], starts[column + 1] - starts[column]
        if listed == 0:
            continue
        for packet in range(_ACROSS**2):
            square.furthest[packet] = np.inf
            for ray in range(0, rays, simd.FLOATS):
                simd.store_at(square.depth, packet, ray, simd.floats(np.inf))
                simd.store_at(square.nearest, packet, ray, simd.floats(-1))
        x0, y0 = column * _ACROSS, top // PACKET
        for is_traced in range(2):
            for place in range(listed):
                sphere = signed(members[first + place])
                if not is_traced:
                    square.seen[place] = False
                elif not square.seen[place] or spheres[sphere, COLOUR] == UNDRAWN:
                    continue
                front = spheres[sphere, Z] - F(1.01) * spheres[sphere, RADIUS]
                packets = _open_packets(square, boxes, sphere, x0, y0, front)
                while packets:
                    packet = simd.lowest_bit(packets)
                    packets &= ~(1 << packet)
                    x, y = x0 + packet % _ACROSS, y0 + packet // _ACROSS
                    if not is_traced:
                        _intersect(spheres, members, first, place, lens, square, packet, x, y)
                        continue
                    patches[count, _SPHERE], patches[count, _FIRST] = sphere, end
                    patches[count, _COLUMN], patches[count, _ROW] = x * PACKET, y * PACKET
                    pixels = _find_pixels(square, lens, packet, place, patches, count)
                    count, end = count + (pixels > 0), end + pixels + HEADING * (pixels > 0)
    return count, end


@Kernel
def _light_all(
    spheres: Array,
    cells: Cells,
    lens: _Lens,
    lighting: Lighting,
    far: far_blockers.Far,
    patches: Array,
    order: Array,
    starts: Array,
    tiles: Array,
) -> None:
    for sphere in range(len(spheres)):
        pixels = 0
        for at in range(starts[sphere], starts[sphere + 1]):
            pixels += _count_bits(patches[order[at], _MASKS])
        if pixels:
            count = gather_blockers(lighting, cells, spheres, sphere)
            near = far_blockers.set_apart(far, lighting, count, spheres[sphere, RADIUS], pixels)
            for at in range(starts[sphere], starts[sphere + 1]):
                _light(spheres, sphere, lens, (lighting, near, far), patches, order[at], tiles)


@inlined
def _open_packets(square: _Square, boxes: Array, sphere: int, x0: int, y0: int, front: F) -> int:
    """A bit for each packet in the sphere's box that is not covered in `front` of it."""
    left, right = max(boxes[sphere, 0] - x0, 0), min(boxes[sphere, 1] - x0, _ACROSS - 1)
    top, bottom = max(boxes[sphere, 2] - y0, 0), min(boxes[sphere, 3] - y0, _ACROSS - 1)
    column = _FIRST_COLUMN >> _ACROSS * (_ACROSS - 1 - bottom + top) << _ACROSS * top
    bits = signed(unsigned(column) * unsigned((2 << right) - (1 << left)))
    for at in range(0, _ACROSS**2, simd.FLOATS):
        bits &= ~(simd.less_bits(simd.load(square.furthest, at), front) << at)
    return bits


@inlined
def _aim(spheres: Array, sphere: int, lens: _Lens, x: Array, y: Array) -> tuple[Array, ...]:
    """Where the rays through points of the screen pass a sphere's centre, and their slopes."""
    x, y = (x - lens.centre_x) * lens.pixel, (y - lens.centre_y) * lens.pixel
    # Starting in the plane of the centre keeps single precision exact enough far from the eye.
    stretch = spheres[sphere, Z] * lens.perspective + (F(1) - lens.perspective)
    a, b = x * stretch - spheres[sphere, X], y * stretch - spheres[sphere, Y]
    return a, b, x * lens.perspective, y * lens.perspective


@inlined
def _on_axis(spheres: Array, stick: int, rays: tuple[Array, ...]) -> tuple[Array, ...]:
    """A stick is a row of spheres. This finds the centre of the one that each ray meets first."""
    a, b, u, v = rays
    x, y, z = spheres[stick, AXIS], spheres[stick, AXIS + 1], spheres[stick, AXIS + 2]
    inverse = F(1) / (x * x + y * y + z * z)
    start, pace = a * x + b * y, u * x + v * y + z
    slope = simd.maximum(1 + u * u + v * v - pace * inverse * pace, 1e-6)
    along = a * u + b * v - start * inverse * pace
    outside = a * a + b * b - start * inverse * start - spheres[stick, GIRTH] ** 2
    depth = (0 - along - simd.sqrt(simd.maximum(along * along - slope * outside, 0))) / slope
    share = simd.clamp((start + depth * pace) * inverse, -1, 1)
    return share * x, share * y, share * z


@inlined
def _cast(spheres: Array, sphere: int, lens: _Lens, x: Array, y: Array) -> tuple[Array, ...]:
    """Casts rays through points of the screen. Gives the hits relative to the sphere's centre.

    The fourth value is negative for a miss, and the "hit" is then the ray's closest point.
    A stick's hits are relative to points on its axis, and the fifth value is their depth.
    """
    radius, depth = spheres[sphere, RADIUS], simd.floats(spheres[sphere, Z])
    a, b, u, v = _aim(spheres, sphere, lens, x, y)
    if is_stick(spheres, sphere):
        dx, dy, dz = _on_axis(spheres, sphere, (a, b, u, v))
        a, b, radius, depth = a + dz * u - dx, b + dz * v - dy, spheres[sphere, GIRTH], depth + dz
    slope, along = 1 + u * u + v * v, a * u + b * v
    inside = along * along - slope * (a * a + b * b - radius * radius)
    z = (0 - along - simd.sqrt(simd.maximum(inside, 0))) / slope
    return a + z * u, b + z * v, z, inside, depth


@inlined
def _intersect(
    spheres: Array,
    members: Array,
    first: int,
    place: int,
    lens: _Lens,
    square: _Square,
    packet: int,
    x: int,
    y: int,
) -> None:
    sphere = signed(members[first + place])
    xs = simd.load_at(lens.lane_pixels, 0, 0) + x * PACKET
    ys = simd.load_at(lens.lane_pixels, 1, 0) + y * PACKET
    furthest = simd.floats(0)
    won = 0
    for sample in range(len(lens.offsets)):
        ray = sample * simd.FLOATS
        dx, dy = lens.offsets[sample, 0], lens.offsets[sample, 1]
        _, _, z, inside, base = _cast(spheres, sphere, lens, xs + dx, ys + dy)
        depth = simd.if_less(0, inside, z + base, np.nan)
        before, nearest = simd.load_at(square.depth, packet, ray), square.nearest
        simd.store_at(
            nearest,
            packet,
            ray,
            simd.if_less(depth, before, place, simd.load_at(nearest, packet, ray)),
        )
        ties = simd.equal_bits(depth, before)
        won |= ties | simd.less_bits(depth, before)
        while ties:  # Every partition must break a tie the same way, whatever its list's order.
            at = ray + simd.lowest_bit(ties)
            ties &= ties - 1
            rival, axis = members[first + int(nearest[packet, at])], 0
            while axis < Z and spheres[sphere, axis] == spheres[rival, axis]:
                axis += 1
            if spheres[sphere, axis] < spheres[rival, axis]:
                nearest[packet, at] = place
        depth = simd.minimum(depth, before)
        simd.store_at(square.depth, packet, ray, depth)
        furthest = simd.maximum(furthest, depth)
    if won:
        square.seen[place] = True
        square.furthest[packet] = simd.largest(furthest)


@inlined
def _find_pixels(
    square: _Square, lens: _Lens, packet: int, place: int, patches: Array, patch: int
) -> int:
    """Fills in a patch's masks, and counts its pixels."""
    pixels = 0
    for sample in range(len(lens.offsets)):
        bits = simd.equal_bits(simd.load_at(square.nearest, packet, sample * simd.FLOATS), place)
        patches[patch, _MASKS + 1 + sample] = bits
        pixels |= bits
    xs, ys = _corners(lens, patches, patch)
    pixels &= simd.less_bits(xs, lens.width) & simd.less_bits(ys, lens.bottom)
    patches[patch, _MASKS] = pixels = pixels & ~simd.less_bits(ys, lens.top)
    return _count_bits(pixels)


@inlined
def _corners(lens: _Lens, patches: Array, patch: int) -> tuple[Array, Array]:
    """Of the pixels in a patch's packet."""
    xs = simd.load_at(lens.lane_pixels, 0, 0) + patches[patch, _COLUMN]
    return xs, simd.load_at(lens.lane_pixels, 1, 0) + patches[patch, _ROW]


@inlined
def _count_bits(bits: int) -> int:
    count, left = 0, signed(bits)
    while left:
        count, left = count + 1, left & (left - 1)
    return count


@inlined
def _light(
    spheres: Array,
    sphere: int,
    lens: _Lens,
    light: tuple[Lighting, int, far_blockers.Far],
    patches: Array,
    patch: int,
    tiles: Array,
) -> None:
    lighting, near, far = light
    pixels, place = signed(patches[patch, _MASKS]), signed(patches[patch, _FIRST])
    xs, ys = _corners(lens, patches, patch)
    # The mean normal of all samples on the sphere, hidden or not: what hides them may be unknown.
    nx = ny = nz = simd.floats(0)
    for sample in range(len(lens.offsets)):
        dx, dy = lens.offsets[sample, 0], lens.offsets[sample, 1]
        a, b, c, inside, _ = _cast(spheres, sphere, lens, xs + dx, ys + dy)
        hit = simd.if_less(0, inside, 1, 0)
        nx, ny, nz = nx + a * hit, ny + b * hit, nz + c * hit
    scale = 1 / simd.sqrt(nx * nx + ny * ny + nz * nz + 1e-30)
    nx, ny, nz = nx * scale, ny * scale, nz * scale

    cx, cy, cz, r = spheres[sphere, X], spheres[sphere, Y], spheres[sphere, Z], spheres[sphere, 3]
    # Of two spheres that do not touch, the one with the shorter tangent from the eye is in front.
    distance = np.sqrt(cx * cx + cy * cy + cz * cz - r * r) if lens.perspective else cz
    fog = min(max((cz - lens.near) * lens.fog_per_depth, F(0)), F(1))
    colour = int(spheres[sphere, COLOUR])
    px, py, pz = nx * r, ny * r, nz * r
    if is_stick(spheres, sphere):
        px, py, pz = _on_axis(spheres, sphere, _aim(spheres, sphere, lens, xs + 0.5, ys + 0.5))
        girth = spheres[sphere, GIRTH]
        px, py, pz = px + nx * girth, py + ny * girth, pz + nz * girth
    tiles[place] = patches[patch, _ROW] * lens.width + patches[patch, _COLUMN]
    tiles[place + 1], tiles[place + 2] = F(distance).view(np.uint32), pixels
    place += HEADING
    while pixels:
        at = simd.lowest_bit(pixels)
        pixels &= pixels - 1
        point = simd.lane(px, at), simd.lane(py, at), simd.lane(pz, at)
        normal = simd.lane(nx, at), simd.lane(ny, at), simd.lane(nz, at)
        rays = rays_from(lighting, normal)
        blocked = far_blockers.block(
            far, point, normal, rays, block(lighting, near, point, normal, rays)
        )
        diffuse, glint = illuminate(lighting, normal, rays, blocked)
        word = 0
        for shift in (16, 8, 0):  # Colours are stored as the square root of the light.
            paint = F(colour >> shift & 255)
            shade = np.sqrt(min(paint * paint * diffuse + F(255**2) * glint, F(255**2)))
            shade += (F(lens.background >> shift & 255) - shade) * fog
            word |= int(shade + F(0.5)) << shift + 8
        for sample in range(len(lens.offsets)):
            word |= (patches[patch, _MASKS + 1 + sample] >> at & 1) << sample
        tiles[place] = word
        place += 1
