"""Relocates what `plugin load` opens, so that an image holds a plugin as it holds LAMMPS."""

import ctypes
import re
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import numpy as np

from lockstep.apps.lammps.image import outside
from lockstep.apps.lammps.image.relocated import Relocated, address_of, library_of, load_original

_WITHOUT_STATE = re.compile(r"(lib(c|m|mvec|dl|rt|pthread|gcc_s|gomp|mpi\w*)|ld|linux-vdso)[-.].*")

Saved = list[tuple[str, bytes]]
"""The name and the static variables of each, in the order of their addresses."""


def relocate(
    path: Path, entry: str, base: int, libraries: Sequence[Relocated], lammps: Relocated
) -> Relocated:
    """A library that has the function `entry`, and may use LAMMPS."""
    ctypes.CDLL(str(lammps.path), ctypes.RTLD_GLOBAL)
    _, original = load_original(path)
    if not hasattr(ctypes.CDLL(str(path)), entry):
        raise OSError(f"{path.name} is no plugin of LAMMPS")
    copy = Relocated(path, original, base)
    copy.link([*libraries, copy])
    return copy


def redirect_as(lammps: Relocated, copy: Relocated, own: Mapping[str, int] = {}) -> None:
    """But for the functions that it has of its `own`, and those that another copy gives it."""
    due = {**lammps.redirected, **own}
    for name in due.keys() & {*copy.imports()}:
        if copy.redirected.get(name) != due[name] and not (
            own and name.startswith(outside.CARRIED)
        ):
            copy.redirect(name, due[name])  # Some change when the ranks join again.
    copy.hold_thread_locals()


def foreign_functions(copy: Relocated, carried: Sequence[Relocated]) -> list[tuple[str, Path]]:
    """What it imports from libraries that may have state outside an image, with their files."""
    original, inside = ctypes.CDLL(str(copy.path)), {each.original for each in carried}
    functions = {name: getattr(original, name, None) for name in sorted({*copy.imports()} - {""})}
    homes = {name: library_of(function) for name, function in functions.items() if function}
    return [
        (name, path)
        for name, (path, at) in homes.items()
        if at not in inside and not _WITHOUT_STATE.fullmatch(path.name)
    ]


class Plugins:
    def __init__(
        self,
        libraries: Sequence[Relocated],
        lammps: Relocated,
        bases: range,
        adapt: Callable[[Relocated], None],
    ) -> None:
        self._libraries, self._lammps, self._bases, self._adapt = libraries, lammps, bases, adapt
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
        self._adapt(copy)
        return copy

    def _outside_function(self, copy: Relocated) -> str | None:
        names = {name for name, _ in foreign_functions(copy, self._libraries)}
        return min(
            {*names, *outside.refused(copy.imports())} - copy.redirected.keys(), default=None
        )
