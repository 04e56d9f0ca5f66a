"""Fits a domain's arrays into `ulimit -v` and `-f`, which count their untouched pages too."""

import contextlib
import resource
import sys
from collections.abc import Iterator

from lockstep.apps.md.forces.neighbours import WIDTH

# For each row of a `Domain`: a seat's pairs, all else of a seat, and all that is shared.
_PAIR_BYTES, _SEAT_BYTES, _SHARED_BYTES = 32 * WIDTH, 500, 1400
_ADDRESS_SHARE = 3  # Blocks take a quarter, and libraries a few GB.


def rows_allowed(seats: int) -> int:
    row_bytes = {
        resource.RLIMIT_AS: _ADDRESS_SHARE * (seats * (_PAIR_BYTES + _SEAT_BYTES) + _SHARED_BYTES),
        resource.RLIMIT_FSIZE: max(seats, 2) * _PAIR_BYTES,
    }
    return min([sys.maxsize, *(limit // row_bytes[kind] for kind, limit in _limits().items())])


@contextlib.contextmanager
def blamed() -> Iterator[None]:
    """Names the limits if the arrays turn out too short."""
    try:
        yield
    except MemoryError as error:
        if _limits():
            raise MemoryError(f"{error}, or the arrays need a higher `ulimit -v` or `-f`") from None
        raise


def _limits() -> dict[int, int]:
    kinds = (resource.RLIMIT_AS, resource.RLIMIT_FSIZE)
    found = {kind: resource.getrlimit(kind)[0] for kind in kinds}
    return {kind: limit for kind, limit in found.items() if limit != resource.RLIM_INFINITY}
