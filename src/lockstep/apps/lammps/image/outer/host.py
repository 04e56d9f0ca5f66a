"""What a library outside the image needs of the LAMMPS that calls it."""

import ctypes
from collections.abc import Callable
from ctypes import CFUNCTYPE, c_int64, c_size_t, c_void_p
from pathlib import Path
from typing import Any, Protocol

from lockstep.apps.lammps.image.files import Files


class Host(Protocol):
    files: Files
    native: ctypes.CDLL
    refusal: str | None


def allocate(host: Host, size: int) -> int:
    """Zeros in the image."""
    return int(CFUNCTYPE(c_void_p, c_size_t, c_size_t)(("hook_calloc", host.native))(1, size))


def keep_text(host: Host, text: bytes) -> int:
    ctypes.memmove(address := allocate(host, len(text) + 1), text, len(text))
    return address


def file_named(host: Host, name: str) -> Path:
    """A model's file. `name` starts at the script's own folder."""
    host.files.to_read(name)
    if (path := host.files.contents(name, is_steady=True)) is None:
        raise FileNotFoundError(f"the file {name} does not exist")
    return path.absolute()


def callback(
    host: Host, act: Callable[..., Any], words: int, result: Any = c_int64, failure: int = 0
) -> Any:
    """A C function of so many integers or pointers. An exception refuses the present command."""

    def call(*given: int) -> Any:
        try:
            return act(*given) or 0
        except Exception as error:
            is_plain = isinstance(error, OSError)
            host.refusal = host.refusal or (str(error) if is_plain else repr(error))
            return failure

    return CFUNCTYPE(result, *[c_int64] * words)(call)
