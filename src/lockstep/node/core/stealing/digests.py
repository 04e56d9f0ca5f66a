"""What two runs of a task must agree on."""

import re
from collections.abc import Iterable

import xxhash

from lockstep.board import bytes_of
from lockstep.node.core.scheduling.memo import hash_blobs
from lockstep.protocol.graph import FORM_PICKLE, Blob

_SEARCHED_MAX = 1 << 22  # The agent itself searches.
_SET = re.compile(rb"[\x8f\x91]\x94")  # The opcode EMPTY_SET or FROZENSET, and then MEMOIZE.


def digest_of(outputs: Iterable[Blob]) -> bytes:
    return hash_blobs(xxhash.xxh3_128(), outputs)


def may_hold_set(outputs: Iterable[Blob]) -> bool:
    """If so, equal outputs can have other bytes. Any data may look like a set, too."""
    pickles = (blob for blob in outputs if blob.form.startswith(FORM_PICKLE))
    sizes = ((blob, int(blob.form[1:].split()[0])) for blob in pickles)
    return any(size > _SEARCHED_MAX or _SET.search(bytes_of(blob), 0, size) for blob, size in sizes)
