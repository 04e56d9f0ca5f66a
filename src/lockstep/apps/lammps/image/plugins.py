"""Relocates what `plugin load` opens, so that an image holds a plugin as it holds LAMMPS."""

import contextlib
import ctypes
import re
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from lockstep.apps.lammps.image import outside
from lockstep.apps.lammps.image.relocated import Relocated, address_of, library_of

_WITHOUT_STATE = re.compile(r"(lib(c|m|mvec|dl|rt|pthread|gcc_s|gomp|mpi\w*)|ld)[-.].*")

Saved = list[tuple[str, bytes]]
"""The name and the static variables of each, in the order of their addresses."""


def relocate(
    path: Path, entry: str, base: int, libraries: Sequence[Relocated], lammps: Relocated
) -> Relocated:
    """A library that has the function `entry`, and may use LAMMPS."""
    ctypes.CDLL(str(lammps.path), ctypes.RTLD_GLOBAL)
    # The loader runs the original's constructors too, which may write files.
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        original = ctypes.CDLL(str(path))
    if not (function := getattr(original, entry, None)):
        raise OSError(f"{path.name} is no plugin of LAMMPS")
    copy = Relocated(path, library_of(function)[1], base)
    copy.link([*libraries, copy])
    return copy


def redirect_as(lammps: Relocated, copy: Relocated) -> None:
    for name in lammps.redirected.keys() & {*copy.imports()}:
        if copy.redirected.get(name) != (address := lammps.redirected[name]):
            copy.redirect(name, address)  # Some change when the ranks join again.


class Plugins:
    def __init__(self, libraries: Sequence[Relocated], lammps: Relocated, bases: range) -> None:
        self._libraries, self._lammps, self._bases = libraries, lammps, bases
        self._mapped: dict[int, tuple[Relocated, bytes]] = {}  # With their first variables.
        self._open: dict[str, Relocated] = {}

    def __len__(self) -> int:
        return len(self._open)

    def open(self, name: str, path: Path) -> int | str:
        """For `dlopen`: a handle, or else a function that it needs and an image cannot carry."""
        if name not in self._open:
            if len(self._open) == len(self._bases):
                return "dlopen"
            copy = self._map(path)
            if function := self._outside_function(copy):
                return function
            self._open[name] = copy
            copy.construct()
        return self._open[name].base

    def symbol(self, handle: int, name: bytes) -> int:
        """For `dlsym`."""
        for copy in (each for each in self._open.values() if each.base == handle):
            if function := getattr(ctypes.CDLL(str(copy.path)), name.decode(), None):
                return address_of(copy.function(function))
        return 0

    def save(self) -> Saved:
        return [(name, copy.variables().tobytes()) for name, copy in self._open.items()]

    def load(self, saved: Saved, path_of: Callable[[str], Path]) -> None:
        self._open = {}
        for name, variables in saved:
            copy = self._open[name] = self._map(path_of(name))
            copy.variables()[:] = np.frombuffer(variables, np.int64)

    def _map(self, path: Path) -> Relocated:
        base = self._bases[len(self._open)]
        if base in self._mapped and self._mapped[base][0].path != path:
            self._mapped.pop(base)[0].unmap()
        if base not in self._mapped:
            copy = relocate(path, "lammpsplugin_init", base, self._libraries, self._lammps)
            self._mapped[base] = copy, copy.variables().tobytes()
        copy, first = self._mapped[base]
        copy.variables()[:] = np.frombuffer(first, np.int64)
        redirect_as(self._lammps, copy)
        return copy

    def _outside_function(self, copy: Relocated) -> str | None:
        original, carried = ctypes.CDLL(str(copy.path)), {e.original for e in self._libraries}
        for name in sorted({*copy.imports()} - copy.redirected.keys() - {""}):
            if function := getattr(original, name, None):
                path, at = library_of(function)
                is_carried = at in carried or _WITHOUT_STATE.fullmatch(path.name)
                if not is_carried or outside.refused([name]):
                    return name
        return None
