"""What a program finds out where it is submitted, and the nodes then need not."""

import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import xxhash

from lockstep import __version__
from lockstep.bundle import loading
from lockstep.bundle.manifest import ALONG_FOLDER
from lockstep.errors import ProgramError

T = TypeVar("T")
_BINARY = (bytes, bytearray, memoryview)

unzipped: Path | None = None
"""On a node, the run's bundle."""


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


def sent_along(name: str, make: Callable[[], bytes] | None = None) -> Path | None:
    """For a file that only spares the nodes time, such as compiled code. On one, gives its path.

    A submission to a standing cluster calls `make` once the program has loaded. The file is no part
    of the program, so it may be missing, or come from the submission before a resume.
    """
    if not (name.isascii() and name.replace(".", "_").replace("-", "_").isidentifier()):
        raise ProgramError(f"sent_along needs a plain name of a file, not {name!r}")
    if make and loading.under_way:
        loading.origin.along[name] = make
    path = unzipped and unzipped / ALONG_FOLDER / name
    return path if path and path.is_file() else None


def _encoded(value: Any) -> bytes:
    """With sets and dicts sorted, so that the same program gives the same bundle."""
    plain = msgspec.to_builtins(value, builtin_types=_BINARY, order="deterministic")
    return msgspec.msgpack.encode(plain)  # Its own `order` takes only texts as keys.
