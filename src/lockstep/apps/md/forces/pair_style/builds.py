"""Tells builds of a shared library apart. All updates of a LAMMPS release give one version."""

import ctypes
import os
from pathlib import Path
from typing import Any

import xxhash

_HEAD_BYTES = 1 << 20  # They have the linker's checksum of the whole, and the table of symbols.


def library_of(function: Any) -> tuple[Path, int]:
    """The file that a loaded function is from, and the address at which that file starts."""
    info = (ctypes.c_size_t * 4)()
    ctypes.CDLL(None).dladdr(function, info)
    return Path(os.fsdecode(ctypes.string_at(info[0]))), info[1]


def build_of(function: Any) -> tuple[str, int]:
    """The same for every copy of the library that the function is from, and for no other."""
    with library_of(function)[0].open("rb") as file:
        return xxhash.xxh3_64_hexdigest(file.read(_HEAD_BYTES)), file.seek(0, os.SEEK_END)
