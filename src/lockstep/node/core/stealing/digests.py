"""What two runs of a task must agree on."""

from collections.abc import Iterable

import xxhash

from lockstep.board import bytes_of
from lockstep.node.core.scheduling.memo import hash_blobs
from lockstep.protocol.graph import FORM_PICKLE, Blob

_NUMBER_MAX = 32  # Bytes of a pickle.
_MEMOIZE = b"\x94"  # The opcode that follows all but numbers.


def digest_of(outputs: Iterable[Blob]) -> bytes:
    return hash_blobs(xxhash.xxh3_128(), outputs)


def may_hold_objects(outputs: Iterable[Blob]) -> bool:
    """If so, equal outputs can have other bytes. A plain number may look like one, too."""
    pickles = (blob for blob in outputs if blob.form.startswith(FORM_PICKLE))
    sizes = ((blob, int(blob.form[1:].split()[0])) for blob in pickles)
    return any(
        size > _NUMBER_MAX or _MEMOIZE in bytes(bytes_of(blob)[:size]) for blob, size in sizes
    )
