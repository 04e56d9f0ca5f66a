"""What two runs of a task must agree on."""

import re
from collections.abc import Iterable, Iterator

import xxhash

from lockstep.board import bytes_of
from lockstep.node.core.scheduling.memo import hash_blobs
from lockstep.protocol.arena import aligned
from lockstep.protocol.graph import FORM_BYTES, FORM_INTEGER, FORM_LITERAL, FORM_PICKLE, Blob

_SEARCHED_MAX = 1 << 22  # The agent itself searches.
_NO_NUMBERS = (FORM_BYTES, FORM_INTEGER, FORM_LITERAL)
_TEXT_ROWS = re.compile(rb"'[<>|][US]\d")
_TEXT_ARRAY = re.compile(rb"\x8c[\x02-\x09][US]\d+\x94")  # A pickled dtype's name.
_SET = re.compile(rb"[\x8f\x91]\x94")  # The opcode EMPTY_SET or FROZENSET, and then MEMOIZE.


def digest_of(outputs: Iterable[Blob]) -> bytes:
    return hash_blobs(xxhash.xxh3_128(), outputs)


def digest_of_numbers(outputs: Iterable[Blob]) -> bytes:
    """Only of numeric arrays. Other values may name a host, a process or the time of loading."""
    state = xxhash.xxh3_128()
    for blob in outputs:
        if blob.form.startswith(FORM_PICKLE):
            for part in _numbers_in_pickle(blob):
                state.update(part)
        elif not (blob.form.startswith(_NO_NUMBERS) or _TEXT_ROWS.search(blob.form)):
            hash_blobs(state, [blob])
    return state.digest()


def _numbers_in_pickle(blob: Blob) -> Iterator[memoryview]:
    size, *buffers = map(int, blob.form[1:].split())
    data, at = memoryview(bytes_of(blob)), aligned(size)
    if size <= _SEARCHED_MAX and not _TEXT_ARRAY.search(data[:size]):
        for nbytes in buffers:
            yield data[at : at + nbytes]
            at += aligned(nbytes)


def may_hold_set(outputs: Iterable[Blob]) -> bool:
    """If so, equal outputs can have other bytes. Any data may look like a set, too."""
    pickles = (blob for blob in outputs if blob.form.startswith(FORM_PICKLE))
    sizes = ((blob, int(blob.form[1:].split()[0])) for blob in pickles)
    return any(size > _SEARCHED_MAX or _SET.search(bytes_of(blob), 0, size) for blob, size in sizes)
