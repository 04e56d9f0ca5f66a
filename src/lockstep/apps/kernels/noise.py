"""Random numbers that are a function of the seed, the timestep and the atom's id.

No generator has state, so it does not matter where, in which order or how often a task runs.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.kernels import elementary
from lockstep.apps.kernels.kernel import (
    In1,
    Kernel,
    Reals,
    also_compiled,
    inlined,
    load_all,
    signed,
    unsigned,
)

# Streams that are no timestep.
TYPES, SPEEDS, DIRECTIONS, STAGES = -1, -4, -7, -8  # Stages take all from theirs down.

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)
_FIRST, _SECOND = np.uint64(0xBF58476D1CE4E5B9), np.uint64(0x94D049BB133111EB)


def _bits(key: Any, index: Any) -> Any:
    """Entry `index` of the SplitMix64 sequence that starts at `key`."""
    bits = key + index * _GOLDEN
    bits = (bits ^ bits >> np.uint64(30)) * _FIRST
    bits = (bits ^ bits >> np.uint64(27)) * _SECOND
    return bits ^ bits >> np.uint64(31)


bits = inlined(_bits)


@Kernel
def key(seed: int, stream: int) -> int:
    return compiled_key(seed, stream)


@inlined
def compiled_key(seed: int, stream: int) -> int:
    start = unsigned(seed)
    return signed(bits(bits(start, start), unsigned(stream)))


def uniform(seed: int, stream: int, ids: NDArray[np.int64]) -> Reals:
    """Above 0 and below 1."""
    drawn = _bits(np.int64(key(seed, stream)).view(np.uint64), ids.astype(np.uint64))
    values: Reals = ((drawn >> np.uint64(12)) + 0.5) / 2**52
    return values


def normal_vectors(seed: int, ids: NDArray[np.int64]) -> Reals:
    speeds, directions = (
        np.stack([uniform(seed, stream + axis, ids) for axis in range(3)], axis=1).ravel()
        for stream in (SPEEDS, DIRECTIONS)
    )
    return _box_muller(speeds, directions).reshape(-1, 3)


@inlined
def _uniform(start: int, index: int) -> float:
    return float(((bits(unsigned(start), unsigned(index)) >> np.uint64(12)) + 0.5) / 2**52)


@inlined
def _normal(speed: float, direction: float) -> float:
    """The method of Box and Muller."""
    return float(math.sqrt(-2 * elementary.log(speed)) * elementary.cos(2 * math.pi * direction))


@also_compiled
def compiled_normal_and_gamma(seed: int, timestep: int, shape: float) -> tuple[float, float]:
    """Two independent variates. `shape` is 0, or at least 1."""
    start = compiled_key(seed, timestep)
    mode, at = shape - 1 / 3, 0
    while True:  # The rejection method of Marsaglia and Tsang.
        normal = _normal(_uniform(start, at), _uniform(start, at + 2))
        trial = _normal(_uniform(start, at + 1), _uniform(start, at + 3))
        if shape == 0:
            return normal, 0.0
        root = 1 + trial / math.sqrt(9 * mode)
        cube = root * root * root
        if cube > 0:
            bound = trial * trial / 2 + mode * (1 - cube + elementary.log(cube))
            if elementary.log(_uniform(start, at + 4)) < bound:
                return normal, mode * cube
        at += 5


normal_and_gamma = Kernel(compiled_normal_and_gamma)


def load() -> None:
    load_all(key, _box_muller)


@Kernel
def _box_muller(speeds: In1, directions: In1) -> Reals:
    normals = np.empty(len(speeds))
    for i in range(len(speeds)):
        normals[i] = _normal(speeds[i], directions[i])
    return normals
