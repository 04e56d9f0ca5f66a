"""What two runs of a task must agree on. Equal sets can be pickled in different orders."""

import contextlib
import pickletools
from collections.abc import Iterable

import xxhash

from lockstep.board import bytes_of
from lockstep.node.core.scheduling.memo import hash_blobs
from lockstep.protocol.arena import aligned
from lockstep.protocol.graph import FORM_PICKLE, Blob

_PARSED_BYTES_MAX = 1 << 16  # The agent reads them itself, and slowly.
_SETS = ("EMPTY_SET", "FROZENSET")
_SET_BEGINS = b"\x8f\x94("
_OF_PLACE = ("BINGET", "LONG_BINGET", "FRAME")  # Their arguments follow the order.


def digest_of(outputs: Iterable[Blob]) -> bytes:
    state = xxhash.xxh3_128()
    for blob in outputs:
        if blob.form.startswith(FORM_PICKLE) and (unordered := _unordered(blob)) is not None:
            state.update(unordered)
        else:
            hash_blobs(state, [blob])
    return state.digest()


def _unordered(blob: Blob) -> bytes | None:
    """What a pickle holds, in an order that no address decides. None if it has no set.

    The hash of `None`, of a class and of a function is its address, which differs between nodes.
    """
    at, parts, data = 0, [], memoryview(bytes_of(blob))
    for size in map(int, blob.form[1:].split()):
        parts.append(data[at : at + size])
        at += aligned(size)
    stream, found = bytes(parts[0]), list[tuple[str, object]]()
    with contextlib.suppress(ValueError):  # A long one is cut short.
        found += ((op.name, arg) for op, arg, _ in pickletools.genops(stream[:_PARSED_BYTES_MAX]))
    has_set = any(name in _SETS for name, _ in found)
    if not has_set and stream.find(_SET_BEGINS, _PARSED_BYTES_MAX) < 0:
        return None
    values = [xxhash.xxh3_128_hexdigest(array) for array in parts[1:]]
    if len(stream) <= _PARSED_BYTES_MAX:
        values += (ascii(each) for each in found if each[0] not in _OF_PLACE)
    return "".join(sorted(values)).encode()
