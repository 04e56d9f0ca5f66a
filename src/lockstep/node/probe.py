"""Times a fixed piece of work, to compare this node's CPUs with those of others."""

import hashlib
import time

_BLOCK = bytes(1 << 17)
_REFERENCE_S = 0.0002  # For one block. Only the ratios between nodes matter.
_BLOCKS_AT_ONCE = 8


def run(seconds: float) -> tuple[float, float]:
    """Works for so long, or on one block. Returns a `Speedometer`'s share and clock.

    BLAKE2 frees the GIL, and no CPU has instructions of its own for it.
    """
    began, cpu_began, blocks = time.monotonic(), time.thread_time(), 0
    data = _BLOCK * _BLOCKS_AT_ONCE if seconds else _BLOCK  # Each call has to regain the GIL.
    while not blocks or time.monotonic() < began + seconds:
        hashlib.blake2b(data)
        blocks += len(data) // len(_BLOCK)
    cpu_s = time.thread_time() - cpu_began or _REFERENCE_S  # Some kernels count in ticks.
    return cpu_s / (time.monotonic() - began), blocks * _REFERENCE_S / cpu_s
