"""Which nodes are too slow to work beside the others."""

import statistics
from collections.abc import Collection, Mapping

_BENCH_BELOW, _RETURN_ABOVE = 0.35, 0.5  # Of the median speed.


def too_slow(speeds: Mapping[str, float], before: Collection[str]) -> frozenset[str]:
    """The nodes that get no partition: even one task of theirs would hold up every halo round."""
    typical = statistics.median_high(speeds.values())
    return frozenset(
        name
        for name, speed in speeds.items()
        if speed < typical * (_RETURN_ABOVE if name in before else _BENCH_BELOW)
    )
