"""A kept snapshot of this program, read a few atoms at a time."""

import contextlib
import functools
import json
from collections.abc import Callable, Collection
from typing import Any

import msgspec
import numpy as np
from msgspec import UNSET, Struct, UnsetType

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.formats.held import Held
from lockstep.apps.atoms.formats.source import Atoms, Source
from lockstep.apps.atoms.formats.table import InputError
from lockstep.apps.atoms.prism import UPRIGHT, Prism
from lockstep.apps.atoms.snapshot import System, Vector, periodic_axes
from lockstep.apps.kernels.kernel import Reals

HEADER = "header"
_COEFFICIENTS = ("epsilon", "sigma", "pairs")
"""A block of partition 0, so that a snapshot means something without its run file."""

BATCH_ATOMS = 50_000

_POTENTIAL_KEYS = ("potential files", "pair_style", "force", "potential")

Slice = tuple[int, int, int]
"""A partition, and the first and the last-plus-one of some of its atoms."""


class Header(Struct, frozen=True, kw_only=True):
    timestep: int
    origin: Vector
    lengths: Vector
    units: str
    masses: tuple[float, ...]
    type_names: dict[int, str]
    pair_style: str | None
    pairs: list[tuple[tuple[int, int], list[float]]]  # From a data file, for a branch to inherit.
    boundary: str = "ppp"
    tilts: Vector | UnsetType = UNSET  # Set if LAMMPS has a triclinic box, even an upright one.
    time: float | None = None  # Releases before 0.3.0 did not note it.
    gridded: tuple[Vector, Vector] | None = None  # As in `System`.
    faces: tuple[Vector, Vector] | None = None  # Likewise. Not noted before 0.8.0.
    first: tuple[Vector, Vector] | None = None  # The run's first box. Not noted before 0.4.0.
    held: Held | UnsetType = UNSET  # Not before 0.10.0, which noted only more than `dt`.

    @property
    def prism(self) -> Prism:
        """The true box, but with an `f` face moved out to any atoms beyond it, for LAMMPS."""
        enclosing, is_fixed = (self.origin, self.lengths), [each == "f" for each in self.boundary]
        origin, lengths = np.where(is_fixed, enclosing, self.faces or enclosing).tolist()
        return Prism(tuple(origin), tuple(lengths), self.tilts or UPRIGHT)

    @property
    def is_triclinic(self) -> bool:
        return self.tilts is not UNSET

    @property
    def periodic(self) -> tuple[bool, bool, bool]:
        return periodic_axes(self.boundary)


def header_of(system: System, source: Source) -> Header:
    names = enumerate(system.type_names, 1)
    return Header(
        timestep=0,
        origin=system.origin,
        lengths=system.lengths,
        units=system.units,
        masses=system.masses,
        type_names={kind: name for kind, name in names if name != str(kind)},
        pair_style=source.pair_style,
        pairs=[*source.pair_coefficients.items()],
        boundary=system.boundary,
        tilts=UPRIGHT if source.is_triclinic else UNSET,
        first=(system.origin, system.lengths),
    )


def dated(
    header: Header,
    system: System,
    timestep: int,
    time: float,
    box: Reals | None,
    held: Held | None = None,
) -> Any:
    """The block. Its box has all atoms inside."""
    found = Box.read(box, system)
    system, time = found.enclosing(system), time + found.ahead
    header = msgspec.structs.replace(
        header,
        timestep=timestep,
        time=time,
        origin=system.origin,
        lengths=system.lengths,
        gridded=system.gridded,
        faces=system.faces,
        held=held or UNSET,
    )
    return np.frombuffer(msgspec.json.encode(header), np.uint8)


def held_in(stored: lockstep.Snapshot) -> Held:
    if held := header_in(stored, stored.path.name).held:
        return held
    has_more = not {snapshot.VARIABLES, snapshot.GROUPS}.isdisjoint(stored.piece(0))
    has_more |= any(key.startswith("stage from step") for key in stored.identity)
    return Held(float(stored.identity["dt"]), is_untold=has_more and not _would_tell(stored))


def _would_tell(stored: lockstep.Snapshot) -> bool:
    """Whether its folder says that a release has made it which notes what a run holds."""
    with contextlib.suppress(OSError, ValueError, LookupError):
        releases = json.loads((stored.path.parents[1] / "run.json").read_bytes())["computed_by"]
        names = [
            each["lockstep"]
            for each in releases
            if each.get("simulated_from_step", each["from_step"]) <= stored.step
        ]
        return not names[-1].startswith("0.9.")
    return False


def header_in(stored: lockstep.Snapshot, name: str) -> Header:
    if "md format" not in stored.identity or HEADER not in stored.piece(0):
        raise InputError(f'{name} is not a snapshot that a run with app = "md" has kept')
    return msgspec.json.decode(stored.piece(0)[HEADER].tobytes(), type=Header)


class Kept:
    def __init__(self, stored: lockstep.Snapshot, name: str) -> None:
        self.header = header_in(stored, name)
        self._stored, self.names = stored, {*stored.piece(0)}
        self._blocks = functools.lru_cache(maxsize=1)(self._read)

        self.batches: list[list[Slice]] = [[]]
        self.count = 0
        for partition in range(stored.partitions):
            lockstep.show_progress(f"Counting the atoms of {name}", partition / stored.partitions)
            first, count = 0, len(stored.piece(partition)[snapshot.TYPES])
            while first < count:
                if self.count == len(self.batches) * BATCH_ATOMS:
                    self.batches.append([])
                end = min(count, first + len(self.batches) * BATCH_ATOMS - self.count)
                self.batches[-1].append((partition, first, end))
                self.count, first = self.count + end - first, end

    @property
    def has_own_potential(self) -> bool:
        """The run file chose it, so the header's `pairs` were not used."""
        identity = self._stored.identity
        table = identity.get("lj", "{}")
        return (
            any(key in identity for key in _POTENTIAL_KEYS)
            or table.startswith("sha256:")  # Only coefficients make it that long.
            or any(msgspec.json.decode(table).get(key) not in (None, []) for key in _COEFFICIENTS)
        )

    def atoms(self, batch: list[Slice]) -> Atoms:
        return Atoms._make(self.rows(Atoms._fields, batch))

    def rows(self, names: Collection[str], batch: list[Slice]) -> list[Any]:
        """Of each of those blocks."""
        parts = [
            [self._blocks(partition)(name)[first:end] for name in names]
            for partition, first, end in batch
        ]
        return [*map(np.concatenate, zip(*parts, strict=True))]

    def _read(self, partition: int) -> Callable[[str], Any]:
        return functools.cache(self._stored.piece(partition).__getitem__)
