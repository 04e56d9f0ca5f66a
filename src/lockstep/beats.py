"""When periodic work is due. All processes of all machines do theirs at the same moments.

Every rank of a gang waits for one that a service has interrupted. On common beats, those
interruptions overlap in place of adding up. See journal/common-beats.md.
"""

import time

_BEAT_S = 0.102  # So whatever is due some tenths of a second after one beat is due at another.


def wait_s(about_s: float) -> float:
    """Until the beat that is nearest to so much later. A wait under half a beat stays as it is."""
    if about_s < _BEAT_S / 2:
        return about_s
    return about_s + _BEAT_S / 2 - (time.time() + about_s + _BEAT_S / 2) % _BEAT_S
