"""Orientations of crystals, as quaternions (x, y, z, w) from the lattice's frame to the box's.

Sums are written out, since those of BLAS are rounded differently on different processors.
"""

import functools
import itertools
import math

import numpy as np

from lockstep.apps.analysis.materials.templates import NAMES
from lockstep.apps.kernels.kernel import Array

HEXAGONAL = ("hcp", "hexagonal_diamond", "graphene")
_HEXAGONAL = [*map(NAMES.index, HEXAGONAL)]


def dot(a: Array, b: Array) -> Array:
    return np.asarray(functools.reduce(np.add, np.moveaxis(a * b, -1, 0)))


def unit(vectors: Array) -> Array:
    return np.asarray(vectors / np.sqrt(dot(vectors, vectors))[..., None])


def multiply(a: Array, b: Array) -> Array:
    vector = a[:, 3:] * b[:, :3] + b[:, 3:] * a[:, :3] + np.cross(a[:, :3], b[:, :3])
    return np.column_stack([vector, a[:, 3] * b[:, 3] - dot(a[:, :3], b[:, :3])])


@functools.cache
def _symmetries(is_hexagonal: bool) -> Array:
    if is_hexagonal:
        root = math.sqrt(3) / 2
        turns = [(0, 1), (0.5, root), (root, 0.5), (1, 0), (root, -0.5), (0.5, -root)]
        return np.array([each for s, c in turns for each in ((0, 0, s, c), (c, s, 0, 0))])
    signs = itertools.product((1.0, 0.0, -1.0), repeat=4)
    return unit(np.array([q for q in signs if q > (0,) * 4 and q.count(0) != 1]))


def nearest_equivalents(orientations: Array, targets: Array, templates: Array) -> Array:
    """The same lattices, each described by the quaternion that is nearest to its target."""
    nearest = orientations.copy()
    is_far = np.abs(dot(orientations, targets)) < 0.97  # No symmetry turns by under 60 degrees.
    for is_hexagonal in (False, True):
        rows = np.flatnonzero(is_far & (np.isin(templates, _HEXAGONAL) == is_hexagonal))
        symmetries = _symmetries(is_hexagonal)
        wanted = multiply(orientations[rows] * [-1, -1, -1, 1], targets[rows])
        best = np.abs([dot(wanted, each) for each in symmetries]).argmax(axis=0)
        nearest[rows] = multiply(orientations[rows], symmetries[best])
    return np.asarray(nearest * np.sign(dot(nearest, targets))[:, None])


def pole_colours(orientations: Array, templates: Array) -> Array:
    """Red, green and blue from 0 to 1: the inverse pole figure of the box's z axis.

    They stand for [001], [011] and [111], or for the c axis and two directions at 30 degrees.
    """
    x, y, z, w = orientations.T
    pole = np.abs([2 * (x * z - w * y), 2 * (y * z + w * x), 1 - 2 * (x * x + y * y)])
    low, middle, high = np.sort(pole, axis=0)
    cubic = [high - middle, (middle - low) * math.sqrt(2), low * math.sqrt(3)]
    (a, b, c), root = pole, math.sqrt(3)
    across = np.minimum(b, np.abs(b - root * a) / 2)
    hexagonal = [c, np.maximum(a, (a + root * b) / 2) - root * across, 2 * across]
    shares = np.where(np.isin(templates, _HEXAGONAL), hexagonal, cubic).clip(0)
    return np.asarray(np.sqrt(shares / shares.max(axis=0)).T)
