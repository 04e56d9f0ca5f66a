"""Makes periodic work fall on the same instants in every process. See journal/gang-noise.md.

All ranks of a gang wait for one that a service preempts. Services that wake one after the other
cost it the sum of their times, and those that wake together only the longest.
"""

import time


def until_beat_s(every_s: float) -> float:
    """To the next multiple on the wall clock, which machines share. Nothing else relies on that."""
    least_s = every_s / 10  # A timer may fire just before its beat.
    return least_s + -(time.time() + least_s) % every_s
