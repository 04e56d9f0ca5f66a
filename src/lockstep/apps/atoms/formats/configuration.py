"""Atoms from a file, as `conversion` left them: a summary, and records sorted by place."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct, field

from lockstep.apps.atoms.formats.bins import Bins
from lockstep.apps.atoms.formats.held import Held
from lockstep.apps.atoms.formats.shuffle import read_ranges
from lockstep.apps.atoms.formats.source import Atoms, Source
from lockstep.apps.atoms.formats.table import InputError
from lockstep.apps.atoms.periodic_table import MASSES
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array, Reals

FORMAT = 1
INDEX = np.dtype("<i8")


class Summary(Struct, kw_only=True):
    """Besides these, the fields of `Source`. docs/internals/formats.md describes the file."""

    format: int = FORMAT
    bins: Bins
    has_images: bool

    digest: str = ""
    count: int
    types: int
    boundary: str = "ppp"
    timestep: int = 0
    time: float | None = None
    starts_at: int | None = None
    held: Held | None = None
    has_velocities: bool
    momenta: bool = False
    lacks_velocities: bool = False
    velocity_units_vary: bool = False
    units: str | None = None
    masses: dict[int, float] = field(default_factory=dict)
    type_names: dict[int, str] = field(default_factory=dict)
    numbered: bool = True
    pair_style: str | None = None
    has_fixed_atoms: bool = False
    pairs: list[tuple[tuple[int, int], list[float]]] = field(default_factory=list)

    @property
    def record(self) -> np.dtype[Any]:
        return record(self.has_velocities, self.has_images)


def record(has_velocities: bool, has_images: bool, *more: tuple[Any, ...]) -> np.dtype[Any]:
    fields: list[Any] = [("id", "<i8"), ("position", "<f8", 3), *more]
    fields += [("velocity", "<f8", 3)] * has_velocities + [("image", "<i4", 3)] * has_images
    return np.dtype([*fields, ("type", "<i4")])


class Configuration(Source):
    """A partition's atoms are in the order of their ids, so that of the lines changes nothing."""

    def __init__(self, described: Any, path: "os.PathLike[str] | None") -> None:
        """`path` is None once the run has a saved step."""
        summary = msgspec.convert(described, Summary, str_keys=True)
        if summary.format != FORMAT:
            raise InputError(f"the run's input has format {summary.format}, not {FORMAT}")
        self._summary, self._path = summary, path
        self._numbers = np.arange(summary.types + 1, dtype=np.int32)
        known = msgspec.structs.asdict(summary)
        del known["format"], known["bins"], known["has_images"]
        known["pair_coefficients"] = dict(known.pop("pairs"))
        known["is_resumed"] = path is None
        super().__init__(origin=summary.bins.origin, lengths=summary.bins.lengths, **known)

    def name_types(self, names: Sequence[str]) -> None:
        if not self.numbered:
            given, known = {*self.type_names.values()}, [*names]
            if given.isdisjoint(names):  # OVITO writes the numbers of types in place of names.
                known = [str(kind + 1) for kind in range(len(names))]
            if missing := sorted(given - {*known}):
                raise InputError(f"the input has {missing[0]}, which is not in type_names")
            new = {old: known.index(name) + 1 for old, name in self.type_names.items()}
            self._numbers[[*new]] = [*new.values()]
            self.masses = {new[old]: mass for old, mass in self.masses.items()}
        super().name_types(names)

    def starts_of(self, ids: Any) -> Reals | None:
        if self.starts_at is None:
            return None
        assert self._path is not None
        table = np.memmap(Path(self._path), "<f8", "r", self.starts_at, (4, self.count))
        return np.array(table[1:, np.searchsorted(table[0], ids)].T)

    def atoms_of(self, system: System, partition: int) -> Atoms:
        atoms = self.atoms_within(
            system.opened(system.bounds(partition).reshape(1, 6)).reshape(2, 3)
        )
        if self.momenta:
            atoms.velocities[...] /= self._written_masses(system)[atoms.types - 1, None]
        return atoms

    def _written_masses(self, system: System) -> Reals:
        """Those that the momenta were made with. ASE leaves out standard weights."""
        masses, summary = np.array(system.masses), self._summary
        usual = {kind: MASSES[name] for kind, name in summary.type_names.items() if name in MASSES}
        for kind, mass in (usual | summary.masses).items():
            masses[self._numbers[kind] - 1] = mass
        return masses

    def census(self) -> Reals:
        return np.diff(self._index())[self._summary.bins.numbers()].astype(float)

    def _index(self) -> Array:
        """Where each bin's records begin, and where the last end."""
        assert self._path is not None, "a run with a saved step never starts again"
        summary = self._summary
        entries = summary.bins.groups * summary.bins.per_group + 1
        return np.memmap(
            Path(self._path), INDEX, "r", summary.count * summary.record.itemsize, entries
        )

    def atoms_within(self, bounds: Reals) -> Atoms:
        summary = self._summary
        ranges = self._index()[summary.bins.covering(bounds)]
        with Path(self._path or "").open("rb") as file:
            found = read_ranges(file.fileno(), summary.record, ranges)
        inside = ((bounds[0] <= found["position"]) & (found["position"] < bounds[1])).all(axis=1)
        rows = np.flatnonzero(inside)
        found = found.take(rows[np.argsort(found["id"][rows])])
        rest = np.zeros((len(found), 3))
        return Atoms(
            found["id"].copy(),
            self._numbers[found["type"]],
            found["position"].copy(),
            found["velocity"] * self.velocity_scale if summary.has_velocities else rest,
            (found["image"] if summary.has_images else rest).astype(np.int32),
        )
