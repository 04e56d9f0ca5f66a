"""Relocates the libraries that a machine has installed, such as PLUMED's and KIM's, on first use.

An image then holds their state as it holds LAMMPS's. Their code does not travel, so it notes each
one's build. See journal/libraries-in-scripts.md.
"""

import contextlib
import ctypes
import os
import re
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import plugins, relocated
from lockstep.apps.lammps.image.relocated import Relocated, address_of, library_of

_ONLY_COMPUTING = re.compile(r"lib(c?blas|lapack|openblas\w*|mkl_\w+|gfortran|quadmath)[-.].*")
_ALIGNMENT = 1 << 21


class Entry(Struct):
    name: str  # From the prefix of Python's environment on, if it lies within that.
    build: bytes
    changed: bytes  # Which words of its variables have, and to what.
    values: bytes
    prefix: str = ""  # Of the names that LAMMPS imports from it.


class _Mapped(NamedTuple):
    name: str
    copy: Relocated
    first: Any  # Its variables before its constructors.


def name_of(path: Path) -> str:
    path = Path(os.path.normpath(path.absolute()))
    return str(path.relative_to(sys.prefix) if path.is_relative_to(sys.prefix) else path)


def path_of(name: str) -> Path:
    return Path(sys.prefix, name)


def differing(saved: Sequence[Entry]) -> str | None:
    """One that this machine lacks, or has in another build."""
    for each in saved:
        with contextlib.suppress(OSError):
            if relocated.build_of(path_of(each.name)) == each.build:
                continue
        return str(path_of(each.name))
    return None


def plugin_names() -> list[str]:
    """Those that `lmp` loads unasked."""
    folders = filter(None, os.environ.get(library.PLUGIN_PATH, "").split(os.pathsep))
    paths = [path for folder in folders for path in sorted(Path(folder).glob("*plugin.so"))]
    return [*dict.fromkeys(map(name_of, paths))]


def find_plugin(given: str) -> Path | None:
    """If `plugin load` means an installed one."""
    folders = [path_of(each).parent for each in plugin_names()] + [path_of("lib")]
    path = Path(given)
    if not path.is_absolute():
        return next((at / given for at in folders if (at / given).is_file()), None)
    is_there = path.is_file() and any(path.parent.samefile(e) for e in folders if e.is_dir())
    return path if is_there else None


class Installed:
    """`adapt` redirects what a new copy imports, given the functions that it cannot carry."""

    def __init__(
        self,
        libraries: Sequence[Relocated],
        lammps: Relocated,
        room: range,
        adapt: Callable[[Relocated, list[str]], None],
    ) -> None:
        self._libraries, self._lammps, self._room, self._adapt = libraries, lammps, room, adapt
        self._mapped: list[_Mapped] = []  # It begins with those that are open.
        self._prefixes: list[str] = []  # One for each of those.
        self._before: dict[str, int] = {}  # What LAMMPS calls while it has not got a library.
        self._serving: dict[str, Relocated] = {}

    def __len__(self) -> int:
        return len(self._prefixes)

    @property
    def _copies(self) -> list[Relocated]:
        return [each.copy for each in self._mapped[: len(self)]]

    def open(self, path: Path, prefix: str = "") -> int:
        """For `dlopen`. A bare name is searched for."""
        ctypes.CDLL(str(self._lammps.path), ctypes.RTLD_GLOBAL)
        path, original = relocated.load_original(path)
        if copy := next((each for each in self._copies if each.original == original), None):
            return copy.base
        copy = self._open_next(name_of(path), prefix)
        copy.construct()
        self._serve()
        return copy.base

    def provide(self, prefix: str) -> None:
        """Lets LAMMPS call the library, if it is linked to one whose names begin so."""
        if prefix not in self._prefixes and (names := self._imported(prefix)):
            self.open(library_of(ctypes.CDLL(str(self._lammps.path))[names[0]])[0], prefix)

    def symbol(self, handle: int | None, name: bytes) -> int:
        """For `dlsym`."""
        for copy in (each for each in self._copies if each.base == handle):
            found = address_of(getattr(ctypes.CDLL(str(copy.path)), name.decode(), None))
            within = (e for e in self._copies if 0 <= found - e.original < e.size)
            return next((found - each.original + each.base for each in within), 0)
        return 0

    def original_address(self, address: int) -> int:
        """For `dladdr`."""
        within = (each for each in self._copies if 0 <= address - each.base < each.size)
        return next((address - each.base + each.original for each in within), address)

    def save(self) -> list[Entry]:
        saved = []
        for (name, copy, first), prefix in zip(self._mapped, self._prefixes, strict=False):
            changed = np.flatnonzero(copy.variables() != first)
            values = copy.variables()[changed].tobytes()
            saved.append(Entry(name, copy.digest, changed.tobytes(), values, prefix))
        return saved

    def load(self, saved: Sequence[Entry]) -> None:
        self._prefixes = []
        for each in saved:
            changed, values = (np.frombuffer(e, np.int64) for e in (each.changed, each.values))
            self._open_next(each.name, each.prefix).variables()[changed] = values
        self._serve()

    def _open_next(self, name: str, prefix: str) -> Relocated:
        at, earlier = len(self), self._copies
        while self._mapped[at:] and self._mapped[at].name != name:
            self._mapped.pop().copy.unmap()
        if not self._mapped[at:]:
            self._mapped.append(self._map(name, earlier))
        _, copy, first = self._mapped[at]
        copy.variables()[:] = first
        self._adapt(copy, [])
        self._prefixes.append(prefix)
        return copy

    def _map(self, name: str, earlier: list[Relocated]) -> _Mapped:
        end = earlier[-1].base + earlier[-1].size if earlier else self._room.start
        if (base := -(-end // _ALIGNMENT) * _ALIGNMENT) not in self._room:
            raise OSError(f"there is no room for {name} beside the other libraries")
        ctypes.CDLL(str(self._lammps.path), ctypes.RTLD_GLOBAL)
        copy = Relocated(*relocated.load_original(path_of(name)), base)
        copy.link(carried := [*self._libraries, *earlier, copy])
        foreign = plugins.foreign_functions(copy, carried)
        self._adapt(copy, [e for e, path in foreign if not _ONLY_COMPUTING.fullmatch(path.name)])
        return _Mapped(name, copy, copy.variables().copy())

    def _imported(self, prefix: str) -> list[str]:
        return [name for name in self._lammps.imports() if name.startswith(prefix)]

    def _serve(self) -> None:
        """Points LAMMPS's imports at the open copies, and the others back."""
        due = {its: copy for its, copy in zip(self._prefixes, self._copies, strict=True) if its}
        for prefix in due.keys() | self._serving.keys():
            copy = due.get(prefix)
            for name in self._imported(prefix) if copy is not self._serving.get(prefix) else ():
                before = self._before.setdefault(name, self._lammps.redirected[name])
                found = self.symbol(copy.base, name.encode()) if copy else before
                self._lammps.redirect(name, found)
        self._serving = due
