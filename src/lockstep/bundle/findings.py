"""What a program finds out where it is submitted, and the nodes then need not."""

import zlib
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
import xxhash

from lockstep import __version__
from lockstep.bundle import loading

T = TypeVar("T")


def computed_once(key: Any, compute: Callable[[], T], kind: type[T]) -> T:
    """For a small value that is costly to compute while the program loads.

    Each submission calls `compute`, and the nodes get its value, which msgspec decodes as `kind`.
    A node computes it itself if it has another `key`, or another release of Lockstep.
    """
    if not loading.under_way:
        return compute()
    origin, name = loading.origin, xxhash.xxh3_128_hexdigest(_encoded([__version__, key]))
    sent = origin.earlier.findings if origin.earlier and origin.has_travelled else {}
    origin.findings[name] = sent.get(name) or zlib.compress(_encoded(compute()))
    return msgspec.msgpack.decode(zlib.decompress(origin.findings[name]), type=kind)


def _encoded(value: Any) -> bytes:
    """With sets and dicts sorted, so that the same program gives the same bundle."""
    return msgspec.msgpack.encode(value, order="deterministic")
