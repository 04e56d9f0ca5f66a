"""Libraries of Lockstep's own that lie in an image with their code.

So a snapshot goes on with the very code that it had, under any later release.
"""

import ctypes
import functools
import os
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import llvmlite.binding as llvm  # type: ignore[import-untyped, unused-ignore]
import numpy as np

from lockstep import ProgramError
from lockstep.apps.lammps.image import plugins
from lockstep.apps.lammps.image.relocated import Relocated, address_of, libc

_process = (ctypes.c_int64 * 512)()
"""`Process` in vectorised/process.h, with room to grow."""
_CLOSE_ON_EXEC = 1
_AVX512 = ("avx512f", "avx512vl", "avx512dq", "avx512bw", "avx512cd")
_AVX2 = ("avx2", "fma", "bmi", "bmi2", "lzcnt", "movbe")

Saved = list[tuple[str, bytes, bytes]]
"""The name, the static variables and the file of each, in the order of their addresses."""


@functools.cache
def _features() -> set[str]:
    return {name for name, is_there in llvm.get_host_cpu_features().items() if is_there}


def has_avx2() -> bool:
    return _features().issuperset(_AVX2)


def has_avx512() -> bool:
    return _features().issuperset(_AVX512)


class _Mapped(NamedTuple):
    file: bytes
    original: ctypes.CDLL
    copy: Relocated
    first: bytes  # Its variables before its constructors.


class Carried:
    def __init__(self, libraries: Sequence[Relocated], lammps: Relocated, bases: range) -> None:
        self._libraries, self._lammps, self._bases = libraries, lammps, bases
        self._mapped: dict[int, _Mapped] = {}
        self._open: dict[str, _Mapped] = {}

    def __contains__(self, name: str) -> bool:
        return name in self._open

    def add(self, name: str, file: bytes) -> None:
        if name not in self:
            self._open_next(name, file, None).construct()

    def has(self, name: str, function: str) -> bool:
        return hasattr(self._open[name].original, function)

    def address_of(self, name: str, function: str) -> int:
        _, original, copy, _ = self._open[name]
        return address_of(copy.function(getattr(original, function)))

    def save(self) -> Saved:
        return [(name, e.copy.variables().tobytes(), e.file) for name, e in self._open.items()]

    def load(self, saved: Saved) -> None:
        if saved and not has_avx2():
            raise ProgramError(
                f"{os.uname().nodename} has no AVX2, which this run's kernels need. Leave it out, "
                "or start a new run with vectorised = false"
            )
        self._open = {}
        for name, variables, file in saved:
            self._open_next(name, file, variables)

    def _open_next(self, name: str, file: bytes, variables: bytes | None) -> Relocated:
        base = self._bases[len(self._open)]
        if base in self._mapped and self._mapped[base].file != file:
            self._mapped.pop(base).copy.unmap()
        if base not in self._mapped:
            self._mapped[base] = self._map(file, base)
        mapped = self._open[name] = self._mapped[base]
        mapped.copy.variables()[:] = np.frombuffer(variables or mapped.first, np.int64)
        plugins.redirect_as(self._lammps, mapped.copy)
        _process[0] = has_avx512()
        return mapped.copy

    def _map(self, file: bytes, base: int) -> _Mapped:
        """From memory, since a scratch folder may forbid executing. The loader wants a new name."""
        descriptor = libc.memfd_create(b"kernels", _CLOSE_ON_EXEC)  # conda's `os` lacks it.
        with os.fdopen(descriptor, "wb") as memory, tempfile.TemporaryDirectory() as at:
            memory.write(file)
            memory.flush()
            (path := Path(at, "kernels.so")).symlink_to(f"/proc/self/fd/{descriptor}")
            copy = plugins.relocate(path, "lockstep_library", base, self._libraries, self._lammps)
            original = ctypes.CDLL(str(path))
        copy.redirect("lockstep_process", ctypes.addressof(_process))
        return _Mapped(file, original, copy, copy.variables().tobytes())
