"""Times the link to another vault, in both directions. See journal/slow-links.md."""

import math

from lockstep.errors import LockstepError
from lockstep.protocol.bulk import ECHO_BYTES_MAX
from lockstep.protocol.record import Member
from lockstep.protocol.vault import Cause, Failed, Rate
from lockstep.vault.transfer.links import Dialer
from lockstep.vault.util import threads

_FIRST_BYTES, _GROWTH = 1 << 18, 2  # A shaped link lets a smaller burst pass at full speed.
_LASTS_S, _TIMEOUT_S = 0.25, 2.0


def measure(dialer: Dialer, peer: Member, enough: float) -> Rate | Failed:
    """The best of ever larger echoes. Most links show `enough` bytes a second in the first."""
    try:
        with dialer.connect(peer, _TIMEOUT_S) as client:
            best, nbytes, until = 0.0, _FIRST_BYTES, threads.now() + _LASTS_S
            while best < enough and nbytes <= ECHO_BYTES_MAX and (began := threads.now()) < until:
                try:
                    client.echo(nbytes)
                except TimeoutError:
                    until = -math.inf
                best = max(best, 2 * nbytes / max(threads.now() - began, 1e-6))
                nbytes *= _GROWTH
            return Rate(best)
    except (OSError, LockstepError) as error:
        return Failed(Cause.UNREACHABLE, str(error))
