"""What two runs of a task must agree on."""

import contextlib
import pickletools
import re
from collections.abc import Iterable

import xxhash

from lockstep.board import bytes_of
from lockstep.node.core.scheduling.memo import hash_blobs
from lockstep.protocol.arena import aligned
from lockstep.protocol.graph import FORM_INTEGER, FORM_LITERAL, FORM_PICKLE, Blob

_SEARCHED_MAX = 1 << 22  # The agent itself searches.
_PARSED_MAX = 2048
_SET = re.compile(rb"[\x8f\x91]\x94")  # The opcode EMPTY_SET or FROZENSET, and then MEMOIZE.


def digest_of(outputs: Iterable[Blob]) -> bytes:
    return hash_blobs(xxhash.xxh3_128(), outputs)


def digest_of_numbers(outputs: Iterable[Blob]) -> bytes:
    """Without the text and plain integers of small values, which may name a host or a process."""
    state = xxhash.xxh3_128()
    for blob in (each for each in outputs if each.form[:1] not in (FORM_INTEGER, FORM_LITERAL)):
        sizes = [*map(int, blob.form[1:].split())] if blob.form.startswith(FORM_PICKLE) else []
        if not sizes or sizes[0] > _PARSED_MAX:
            hash_blobs(state, [blob])
            continue
        data, at = memoryview(bytes_of(blob)), aligned(sizes[0])
        with contextlib.suppress(ValueError):  # A sick node may have spoilt the pickle.
            for _, value, _ in pickletools.genops(bytes(data[: sizes[0]])):
                if isinstance(value, float | bytes | bytearray):
                    state.update(b"|%a" % value)
        for size in sizes[1:]:
            state.update(data[at : at + size])
            at += aligned(size)
    return state.digest()


def may_hold_set(outputs: Iterable[Blob]) -> bool:
    """If so, equal outputs can have other bytes. Any data may look like a set, too."""
    pickles = (blob for blob in outputs if blob.form.startswith(FORM_PICKLE))
    sizes = ((blob, int(blob.form[1:].split()[0])) for blob in pickles)
    return any(size > _SEARCHED_MAX or _SET.search(bytes_of(blob), 0, size) for blob, size in sizes)
