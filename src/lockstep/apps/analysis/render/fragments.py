"""What tiles are made of, and how they are composited.

A fragment is one sphere's part of one pixel, as a uint32: 0xRRGGBB followed by eight bits for the
samples that it covers. A tile is a row of patches, each with one sphere's fragments in a packet of
4 x 4 pixels. Three words precede those: the number of the packet's first pixel, the bits of a
positive float32 distance, and a bit for each pixel that follows.
For each sample the nearest fragment wins, so tiles may be merged in any order and grouping.
"""

import functools
from typing import NamedTuple

import numpy as np

from lockstep.apps.analysis.render.camera import CORNERS, Camera
from lockstep.apps.analysis.render.png import TRANSPARENT
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, Kernel, frozen, inlined, signed

SAMPLE_OFFSETS = {
    len(rows): (np.column_stack([np.arange(len(rows)), rows]) + 0.5) / len(rows)
    for rows in ([0], [0, 1], [2, 0, 3, 1], [3, 6, 0, 7, 4, 1, 5, 2])
}
"""Where a pixel is sampled: no two samples share a row or a column."""

PACKET, HEADING = 4, 3
_EMPTY = np.uint64(2**64 - 1)


class Band(NamedTuple):
    """Rows of the frame that are composited and compressed together."""

    top: int
    bottom: int
    width: int
    samples: int


def merge(tiles: list[Array], band: Band) -> Array:
    """One tile without the fragments that are wholly hidden."""
    tile = np.concatenate(tiles)
    return tile[: _keep_visible(tile, band.top * band.width, band.width, _nearest([tile], band))]


def resolve(tiles: list[Array], band: Band, background: int) -> Array:
    """The band's pixels, with shape (rows, width, 3 or 4)."""
    image = np.empty(((band.bottom - band.top) * band.width, 3), np.uint8)
    _average(
        nearest := _nearest(tiles, band), 0 if background == TRANSPARENT else background, image
    )
    if background == TRANSPARENT:  # Black has added nothing, so only the weights are left to mend.
        cover = (nearest != _EMPTY).mean(axis=1, keepdims=True)
        colours = np.minimum(image / np.sqrt(np.where(cover, cover, 1)), 255)
        image = np.rint(np.hstack([colours, 255 * cover])).astype(np.uint8)
    return image.reshape(-1, band.width, image.shape[1])


def _nearest(tiles: list[Array], band: Band) -> Array:
    nearest = np.full(((band.bottom - band.top) * band.width, band.samples), _EMPTY)
    for tile in tiles:
        _draw(frozen(tile, np.uint32), band.top * band.width, band.width, nearest)
    return nearest


@inlined
def _rank(distance: int, fragment: int) -> np.uint64:
    return np.uint64(signed(distance) << 24 | signed(fragment) >> 8)


@Kernel
def _draw(tile: Array, first: int, width: int, nearest: Array) -> None:
    at = 0
    while at < len(tile):
        corner, distance, pixels = tile[at] - first, tile[at + 1], signed(tile[at + 2])
        at += HEADING
        while pixels:
            lane = simd.lowest_bit(pixels)
            pixel, rank = corner + lane // PACKET * width + lane % PACKET, _rank(distance, tile[at])
            for sample in range(nearest.shape[1]):
                covering = rank if tile[at] >> sample & 1 else _EMPTY
                nearest[pixel, sample] = min(nearest[pixel, sample], covering)
            at, pixels = at + 1, pixels & (pixels - 1)


@Kernel
def _keep_visible(tile: Array, first: int, width: int, nearest: Array) -> int:
    """Moves them to the tile's front, and returns where they end."""
    at = end = 0
    while at < len(tile):
        corner, distance, pixels = tile[at], tile[at + 1], signed(tile[at + 2])
        at, to, kept = at + HEADING, end + HEADING, 0
        while pixels:
            lane = simd.lowest_bit(pixels)
            pixel, shows = corner - first + lane // PACKET * width + lane % PACKET, False
            for sample in range(nearest.shape[1]):
                shows |= nearest[pixel, sample] == _rank(distance, tile[at])
            tile[to] = tile[at]
            at, to, pixels = at + 1, to + shows, pixels & (pixels - 1)
            kept |= signed(shows) << lane
        if kept:
            tile[end], tile[end + 1], tile[end + 2] = corner, distance, kept
            end = to
    return end


@Kernel
def _average(nearest: Array, background: int, image: Array) -> None:
    share = np.float32(1 / nearest.shape[1])
    for pixel in range(len(nearest)):
        red = green = blue = np.int64(0)
        for sample in range(nearest.shape[1]):
            rank = nearest[pixel, sample]
            colour = np.int64(background) if rank == _EMPTY else np.int64(rank)
            red += (colour >> 16 & 255) * (colour >> 16 & 255)
            green += (colour >> 8 & 255) * (colour >> 8 & 255)
            blue += (colour & 255) * (colour & 255)
        image[pixel, 0] = int(np.sqrt(np.float32(red) * share) + np.float32(0.5))
        image[pixel, 1] = int(np.sqrt(np.float32(green) * share) + np.float32(0.5))
        image[pixel, 2] = int(np.sqrt(np.float32(blue) * share) + np.float32(0.5))


@functools.lru_cache(maxsize=4)
def outline(camera: Camera, prism: Prism, samples: int, colour: int) -> Array:
    """The box's twelve edges, as patches of one pixel, each in a row, and in order."""
    corners = camera.transform(prism.origin + prism.shifts(CORNERS))
    edges = [corners[[a, a | bit]] for a in range(8) for bit in (1, 2, 4) if not a & bit]
    fragments = np.concatenate([_line(camera, ends, samples, colour) for ends in edges])
    return frozen(fragments[np.argsort(fragments[:, 0])], np.uint32)


def _line(camera: Camera, ends: Array, samples: int, colour: int) -> Array:
    size = (camera.width, camera.height)
    half = max(0.5, min(size) / 1200)
    start, end = camera.project(ends)
    run = end - start
    length = np.sqrt(np.square(run).sum())
    if length < 1:
        return np.empty((0, HEADING + 1), np.uint32)

    # Candidates: for each pixel along the longer direction, a few across.
    major = int(abs(run[1]) > abs(run[0]))
    low, high = sorted((start[major], end[major]))
    along = np.arange(max(int(low), 0), min(int(high) + 1, size[major]))
    middle = start[1 - major] + (along + 0.5 - start[major]) * run[1 - major] / run[major]
    spread = np.arange(-int(1.5 * half) - 2, int(1.5 * half) + 3)
    across = (np.floor(middle).astype(int)[:, None] + spread).ravel()
    pixels = np.column_stack([along.repeat(len(spread)), across])[:, :: 1 - 2 * major]
    pixels = pixels[((pixels >= 0) & (pixels < size)).all(axis=1)]

    x, y = np.moveaxis(pixels[:, None] + SAMPLE_OFFSETS[samples] - start, -1, 0)
    masks = (abs(x * run[1] - y * run[0]) < half * length) @ (1 << np.arange(samples))
    part = ((x[:, 0] * run[0] + y[:, 0] * run[1]) / length**2).clip(0, 1)
    if camera.perspective:
        part = part * ends[0, 2] / (part * ends[0, 2] + (1 - part) * ends[1, 2])
    points = ends[0] + part[:, None] * (ends[1] - ends[0])
    distances = np.sqrt(np.square(points).sum(axis=1)) if camera.perspective else points[:, 2]
    numbers = pixels[:, 1] * camera.width + pixels[:, 0]
    depths = distances.astype(np.float32).view(np.uint32)
    columns = [numbers, depths, np.ones_like(numbers), colour << 8 | masks]
    return np.column_stack(columns).compress(masks > 0, axis=0).astype(np.uint32)
