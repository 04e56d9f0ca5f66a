"""Random numbers that are a function of the seed, the timestep and the atom's id.

No generator has state, so it does not matter where, in which order or how often a task runs.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.md.kernel import Kernel, Reals, inlined, signed, unsigned

# Streams that are no timestep.
TYPES, SPEEDS, DIRECTIONS = -1, -4, -7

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
    start = unsigned(seed)
    return signed(bits(bits(start, start), unsigned(stream)))


def uniform(seed: int, stream: int, ids: NDArray[np.int64]) -> Reals:
    """Above 0 and below 1."""
    drawn = _bits(np.int64(key(seed, stream)).view(np.uint64), ids.astype(np.uint64))
    values: Reals = ((drawn >> np.uint64(12)) + 0.5) / 2**52
    return values


def normal_vectors(seed: int, ids: NDArray[np.int64]) -> Reals:
    speeds, directions = (
        np.stack([uniform(seed, stream + axis, ids) for axis in range(3)], axis=1)
        for stream in (SPEEDS, DIRECTIONS)
    )
    vectors: Reals = np.sqrt(-2 * np.log(speeds)) * np.cos(2 * np.pi * directions)
    return vectors
