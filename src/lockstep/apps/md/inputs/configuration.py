"""Atoms from a file, checked and wrapped into their box."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from lockstep.apps.md.inputs.source import TYPES_MAX, Atoms, Source
from lockstep.apps.md.inputs.text import InputError, Rows, Text
from lockstep.apps.md.kernel import Reals
from lockstep.apps.md.layout import ID_MAX
from lockstep.apps.md.snapshot import System

Columns = Mapping[str, Reals]
"""By name: `position`, and any of `id`, `type`, `velocity`, `image`, `mass` and `charge`."""

_IMAGE_MAX = 2**30


class Configuration(Source):
    """Its atoms are in the order of their ids, so the order of the lines changes nothing."""

    def __init__(self, rows: Rows, columns: Columns, box: Reals, **known: Any) -> None:
        """`box` is the low and the high corner. `known` are fields of `Source`."""
        count, origin, lengths = len(rows.lines), box[0], box[1] - box[0]
        if not (lengths > 0).all():
            raise InputError(f"{rows.text.name}: the box must have a positive length on each axis")
        ids = columns.get("id", np.arange(1.0, count + 1))
        types = columns.get("type", np.ones(count))
        kinds = known.pop("types", None)
        _require_whole(rows, ids, 0, ID_MAX, "an atom's id")
        _require_whole(rows, types, 1, kinds or TYPES_MAX, "an atom's type")
        if "charge" in columns:
            rows.require(
                columns["charge"] == 0, "this atom has a charge; charges are not supported"
            )
        order, repeated = np.argsort(ids, kind="stable"), np.zeros(count, bool)
        repeated[order[1:]] = np.diff(ids[order]) == 0
        rows.require(~repeated, "an earlier atom has the same id")

        positions, images = _wrap(columns["position"], origin, lengths)
        images += columns.get("image", 0)
        for axis in images.T:
            _require_whole(rows, axis, -_IMAGE_MAX, _IMAGE_MAX, "an atom's periodic image")
        if "mass" in columns:
            known["masses"] = _masses(rows, types.astype(int), columns["mass"])
        self.atoms = Atoms(
            ids[order].astype(np.int64),
            types[order].astype(np.int32),
            positions[order],
            columns.get("velocity", np.zeros((count, 3)))[order],
            images[order].astype(np.int32),
        )
        super().__init__(
            origin=tuple(origin.tolist()),
            lengths=tuple(lengths.tolist()),
            count=count,
            types=kinds or int(types.max()),
            has_velocities=bool(self.atoms.velocities.any()),
            **known,
        )

    def name_types(self, names: Sequence[str]) -> None:
        if not self.numbered:
            if missing := sorted({*self.type_names.values()} - {*names}):
                raise InputError(f"the input has {missing[0]}, which is not in type_names")
            new = {old: names.index(name) + 1 for old, name in self.type_names.items()}
            numbers = np.array([0, *(new[old] for old in sorted(new))], np.int32)
            self.atoms = self.atoms._replace(types=numbers[self.atoms.types])
            self.masses = {new[old]: mass for old, mass in self.masses.items()}
        super().name_types(names)

    def divide(self, system: System) -> None:
        cells = [
            np.searchsorted(system.edges(axis), self.atoms.positions[:, axis], side="right") - 1
            for axis in range(3)
        ]
        owners = np.ravel_multi_index(cells, system.grid.shape)
        self._order = np.argsort(owners, kind="stable")
        self._starts = np.searchsorted(owners[self._order], np.arange(system.grid.size + 1))

    def atoms_of(self, system: System, partition: int) -> Atoms:
        rows = self._order[self._starts[partition] : self._starts[partition + 1]]
        atoms = Atoms._make(each[rows] for each in self.atoms)
        atoms.velocities[...] *= self.velocity_scale
        if self.momenta:
            atoms.velocities[...] /= np.array(system.masses)[atoms.types - 1, None]
        return atoms


class Names:
    """Reads a column of names, such as elements, as numbers in the order of first sight."""

    def __init__(self) -> None:
        self._seen: dict[str, int] = {}

    def __call__(self, word: str) -> float:
        return self._seen.setdefault(word, len(self._seen))

    def describe(self, named: Reals, columns: dict[str, Reals]) -> dict[str, Any]:
        """Names the types. Where `columns` has none, it gets them in alphabetical order."""
        names, numbered = list(self._seen), "type" in columns
        if not numbered:
            ranks = np.array([sorted(names).index(name) + 1.0 for name in names])
            columns["type"] = ranks[named.astype(int)]
        kinds, rows = np.unique(columns["type"], return_index=True)
        found = {int(kind): names[int(named[row])] for kind, row in zip(kinds, rows, strict=True)}
        return {"type_names": found, "numbered": numbered}


def refuse_tilt(text: Text, tilts: Any, line: int | None = None) -> None:
    if np.any(tilts):
        raise text.error("the box is tilted (triclinic); only orthogonal boxes are supported", line)


def _require_whole(rows: Rows, values: Reals, low: int, high: int, what: str) -> None:
    good = (values == np.floor(values)) & (low <= values) & (values <= high)
    rows.require(good, f"{what} must be a whole number from {low} to {high}")


def _wrap(positions: Reals, origin: Reals, lengths: Reals) -> tuple[Reals, Reals]:
    inside = (origin <= positions) & (positions < origin + lengths)
    laps = np.where(inside, 0, np.floor((positions - origin) / lengths))
    wrapped = positions - laps * lengths
    on_far_face = wrapped >= origin + lengths
    return np.where(on_far_face, origin, np.maximum(wrapped, origin)), laps + on_far_face


def _masses(rows: Rows, types: Any, masses: Reals) -> dict[int, float]:
    kinds, firsts, back = np.unique(types, return_index=True, return_inverse=True)
    rows.require(masses > 0, "a mass must be positive")
    rows.require(masses == masses[firsts][back], "atoms of one type must have the same mass")
    return dict(zip(kinds.tolist(), masses[firsts].tolist(), strict=True))
