"""A binding is what the plugin needs to compute one style: compiled kernels, and their tables."""

import json
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

EAM = ("eam", "eam/alloy", "eam/fs")
LEARNED = ("pace", "mlip", "nep")
"""These work even if LAMMPS lacks them."""
CHARGED = ("buck/coul/long", "lj/charmm/coul/long", "lj/cut/coul/long")
"""The plugin has these itself, and needs no binding."""
STYLES = (*EAM, "meam", "snap", "sw", "tersoff", "tersoff/mod", "tersoff/mod/c", "vashishta", "zbl")

_UNFORESEEN = "arguments that the rehearsal has not met"
_NO_STRESSES = (
    "As in plain LAMMPS, MLIP 3 adds nothing to `compute stress/atom`, so a heat flux lacks its "
    "virial part. With MLIP 2's `pair_style mlip mlip.ini` it has it"
)


class Style(NamedTuple):
    """One of LAMMPS's objects, alone or within a hybrid, with the words that it was given."""

    name: str
    types: int
    units: str
    is_stock: bool
    options: list[str]
    coefficients: list[list[str]]
    files: list[tuple[str, str]]
    """The names among those words, with digests of what they held at that command."""

    @classmethod
    def read(cls, key: str) -> "Style":
        """From the plugin's description, which is also the key of its binding."""
        head, *lines = (each.split("\x1f") for each in key.split("\x1e"))
        name, types, units, origin = head[0].split()
        files = [each for line in lines for each in json.loads(line[0] or "{}").items()]
        options, *coefficients = (line[1:] for line in lines)
        return cls(name, int(types), units, origin == "stock", options, coefficients, files)


class Table(Struct, frozen=True):
    data: bytes
    shape: tuple[int, ...]
    links: dict[int, int] = {}
    """The words that are to hold the address of a kernel, with that kernel's number."""


Argument = int | float | Table


class Binding(Struct, frozen=True):
    library: str  # Its digest.
    terms: list[list[Argument]]
    """For each of the library's first kernels, the arguments after those for the atoms."""
    cutoffs: list[float]  # For each two types.
    tolerance: float  # Of a difference from the stock style, as a share of the largest force.
    density_max: float = 0


class Catalogue(Struct):
    """All that a run's rehearsals have made. The ranks compile nothing."""

    plugin: bytes = b""
    lacking: str = ""  # Why there is no plugin, if a script could have used one.
    bindings: dict[str, Binding | str] = {}  # Or why there is none.
    libraries: dict[str, bytes] = {}
    charged: list[str] = []  # Those of them that a script has named.

    def get_plugin(self, names: Sequence[str]) -> bytes:
        return self.plugin

    def note_files(self, paths: Mapping[str, Path]) -> None:
        """By their digests."""

    def get(self, key: str) -> tuple[Binding, bytes] | str:
        found = self.bindings.get(key, _UNFORESEEN)
        return found if isinstance(found, str) else (found, self.libraries[found.library])

    def notes(self, takes_stresses: bool) -> list[str]:
        """For the start of a run."""
        found = [(Style.read(key).name, each) for key, each in self.bindings.items()]
        names = dict.fromkeys(name for name, each in found if isinstance(each, Binding))
        names |= dict.fromkeys(self.charged if self.plugin else ())
        left = dict.fromkeys((name, why) for name, why in found if isinstance(why, str))
        notes = [f"Lockstep's kernels compute {', '.join(names)}"] * bool(names)
        notes += [f"LAMMPS's own code computes {name}, because of {why}" for name, why in left]
        options = (word for key in self.bindings for word in Style.read(key).options)
        notes += [_NO_STRESSES] * (takes_stresses and any("load_from=" in e for e in options))
        lacking = f"LAMMPS's own, slower code computes the forces: {self.lacking}"
        return notes + [lacking] * bool(self.lacking)
