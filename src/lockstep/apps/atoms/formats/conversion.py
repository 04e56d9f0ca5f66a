"""Parses, checks and sorts a frame's atoms on all cores. No process holds more than a few of them.

There are three passes, with a shuffle between each two:

1. Each batch of lines is parsed and wrapped into the box, and its atoms are grouped by id.
2. Each such group finds repeated ids, takes its velocities, and is grouped by place.
3. Each of those is sorted into its bins, and written with its part of the index.
"""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms.formats.bins import Bins
from lockstep.apps.atoms.formats.configuration import INDEX, Summary, record
from lockstep.apps.atoms.formats.frame import Batch, Columns, Frame
from lockstep.apps.atoms.formats.shuffle import (
    Records,
    Run,
    Shuffle,
    group_places,
    places,
    write_at,
)
from lockstep.apps.atoms.formats.source import TYPES_MAX
from lockstep.apps.atoms.formats.table import InputError, Places
from lockstep.apps.atoms.snapshot import ID_MAX
from lockstep.apps.kernels.kernel import Reals

GROUP_ATOMS = 200_000

_IMAGE_MAX, _OPEN_MAX = 2**30, 1e12
_LINE = ("line", "<i8")
_VELOCITY = np.dtype([("id", "<i8"), _LINE, ("velocity", "<f8", 3)])
_SAME_MASS = "atoms of one type must have the same mass"
_SAME_NAME = "atoms of one type must be of the same element"


class _Kind(NamedTuple):
    """What the first atom of a type says about it."""

    line: int
    mass: float | None
    name: str | None


class _Parsed(NamedTuple):
    run: Run
    moving: bool
    has_images: bool = False
    kinds: dict[int, _Kind] = {}  # noqa: RUF012
    names: dict[str, int] = {}  # noqa: RUF012
    has_fixed_atoms: bool = False


def convert(frame: Frame, target: Path) -> Summary:
    return _Conversion(frame).write(target)


class _Conversion:
    def __init__(self, frame: Frame) -> None:
        self._frame, self._origin, self._lengths = frame, frame.box[0], frame.box[1] - frame.box[0]
        if not (self._lengths > 0).all():
            raise InputError(f"{frame.name}: the box must have a positive length on each axis")
        self._count = sum(batch.atoms for batch in frame.atoms)
        self._groups = math.ceil(self._count / GROUP_ATOMS)
        self._atoms = Shuffle(record(not frame.velocities, True, _LINE), self._groups)
        self._velocities = Shuffle(_VELOCITY, self._groups)

    def write(self, target: Path) -> Summary:
        frame, groups = self._frame, range(self._groups)
        jobs = [
            (parse, batch, int(first))
            for parse, each in ((self._parse, frame.atoms), (self._parse_speeds, frame.velocities))
            for batch, first in zip(each, places([batch.atoms for batch in each]), strict=False)
        ]
        parsed = [
            *lockstep.parallel_map(lambda job: job[0](*job[1:]), jobs, f"Parsing {frame.name}")
        ]
        summary, codes = self._summarise(parsed)
        runs = [each.run for each in parsed]
        atoms, velocities = runs[: len(frame.atoms)], runs[len(frame.atoms) :]
        bins, firsts, by_place = (
            summary.bins,
            group_places(atoms),
            Shuffle(summary.record, len(groups)),
        )

        def regroup(group: int) -> Run:
            joined = self._join(summary.record, atoms, velocities, group)
            if codes:
                order = np.argsort(codes)
                joined["type"] = order[np.searchsorted(codes, joined["type"], sorter=order)] + 1
            homes = bins.of(joined["position"]) // bins.per_group
            return by_place.scatter(joined, homes, int(firsts[group]))

        runs = [*lockstep.parallel_map(regroup, groups, f"Checking the ids of {frame.name}")]
        self._atoms.close()
        self._velocities.close()
        starts, width = group_places(runs), summary.record.itemsize

        def sort(group: int) -> None:
            found = by_place.gather(runs, group)
            homes = bins.of(found["position"]) - group * bins.per_group
            index = starts[group] + places(np.bincount(homes, minlength=bins.per_group))
            # Runs are sorted by id, so the file does not depend on the order of the lines.
            found = found.take(np.argsort(homes, kind="stable"))
            write_at(file.fileno(), found, int(starts[group]) * width)
            offset = self._count * width + group * bins.per_group * INDEX.itemsize
            write_at(file.fileno(), index.astype(INDEX), offset)

        with target.open("wb") as file:
            for _ in lockstep.parallel_map(sort, groups, f"Sorting {frame.name}"):
                pass
        by_place.close()
        return summary

    def _parse(self, batch: Batch, first: int) -> _Parsed:
        rows, columns = batch.load()
        ids = columns.get("id", np.arange(first + 1.0, first + batch.atoms + 1))
        _require_whole(rows, ids, 0, ID_MAX, "an atom's id")
        if "type" in columns:
            most = self._frame.known.get("types", TYPES_MAX)
            _require_whole(rows, columns["type"], 1, most, "an atom's type")
        if "charge" in columns:
            rows.require(
                columns["charge"] == 0, "this atom has a charge; charges are not supported"
            )
        positions, images = _wrap(columns["position"], self._origin, self._lengths)
        images += columns.get("image", 0)
        for axis in np.flatnonzero([each != "p" for each in self._frame.known.get("boundary", "")]):
            positions[:, axis], images[:, axis] = columns["position"][:, axis], 0
            rows.require(abs(positions[:, axis]) < _OPEN_MAX, "this atom is too far from the box")
        for axis in images.T:
            _require_whole(rows, axis, -_IMAGE_MAX, _IMAGE_MAX, "an atom's periodic image")

        atoms = np.zeros(batch.atoms, self._atoms.dtype)
        atoms["id"], atoms["line"], atoms["position"] = ids, rows.numbers, positions
        atoms["type"], atoms["image"] = columns.get("type", columns.get("name", 1)), images
        if moving := "velocity" in columns:
            atoms["velocity"], moving = columns["velocity"], bool(columns["velocity"].any())
        run = self._atoms.scatter(atoms, self._group_of(atoms["id"]), first)
        kinds = _kinds(rows, atoms["type"], columns)
        names, is_fixed = dict(columns.get("names", {})), bool(np.any(columns.get("fixed", False)))
        return _Parsed(run, moving, bool(images.any()), kinds, names, is_fixed)

    def _parse_speeds(self, batch: Batch, first: int) -> _Parsed:
        rows, columns = batch.load()
        _require_whole(rows, columns["id"], 0, ID_MAX, "an atom's id")
        found = np.empty(batch.atoms, _VELOCITY)
        found["id"], found["line"], found["velocity"] = (
            columns["id"],
            rows.numbers,
            columns["velocity"],
        )
        run = self._velocities.scatter(found, self._group_of(found["id"]), first)
        return _Parsed(run, bool(columns["velocity"].any()))

    def _group_of(self, ids: Records) -> Records:
        """A multiplicative hash, because ids may have any pattern."""
        mixed = ids.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(33)
        return mixed.astype(np.int64) % self._groups

    def _summarise(self, parsed: list[_Parsed]) -> tuple[Summary, list[int]]:
        """Also the code of each type in turn, where atoms have only names."""
        name, known = self._frame.name, dict(self._frame.known)
        kinds = _merge(name, (each.kinds for each in parsed))
        codes: list[int] = []
        if not known.get("numbered", True):
            names = {word: code for each in parsed for word, code in each.names.items()}
            if len(names) > TYPES_MAX or len(names) != len(kinds):
                raise InputError(f"{name} has too many names of types; give the types numbers")
            are_numbers = all(map(str.isdecimal, names))
            codes = [names[word] for word in sorted(names, key=int if are_numbers else str)]
            kinds = {number: kinds[code] for number, code in enumerate(codes, 1)}
        known.setdefault("types", max(kinds))
        known.setdefault("masses", {at: kind.mass for at, kind in kinds.items() if kind.mass})
        known.setdefault("type_names", {at: kind.name for at, kind in kinds.items() if kind.name})
        origin, lengths = tuple(self._origin.tolist()), tuple(self._lengths.tolist())
        summary = Summary(
            bins=Bins.over(origin, lengths, self._count, self._groups),
            count=self._count,
            has_velocities=any(each.moving for each in parsed),
            has_images=any(each.has_images for each in parsed),
            has_fixed_atoms=any(each.has_fixed_atoms for each in parsed),
            **known,
        )
        return summary, codes

    def _join(self, dtype: Any, atoms: list[Run], velocities: list[Run], group: int) -> Records:
        found = self._atoms.gather(atoms, group)
        found = found.take(np.argsort(found["id"], kind="stable"))
        name, ids = self._frame.name, found["id"]
        Places(name, found["line"][1:]).require(
            np.diff(ids) != 0, "an earlier atom has the same id"
        )
        speeds = found
        if velocities:
            speeds = self._velocities.gather(velocities, group)
            speeds = speeds.take(np.argsort(speeds["id"]))
            if not np.array_equal(ids, speeds["id"]):
                Places(name, speeds["line"]).require(
                    np.isin(speeds["id"], ids), "no atom has this id"
                )
                rows = Places(name, found["line"])
                rows.require(np.isin(ids, speeds["id"]), "this atom has no velocity")
                rows = Places(name, speeds["line"][1:])
                rows.require(np.diff(speeds["id"]) != 0, "another velocity has the same id")
        joined = np.empty(len(found), dtype)
        for column in dtype.names:
            joined[column] = (speeds if column == "velocity" else found)[column]
        return joined


def _kinds(rows: Places, types: Records, columns: Columns) -> dict[int, _Kind]:
    kinds, firsts, back = np.unique(types, return_index=True, return_inverse=True)
    if (masses := columns.get("mass")) is not None:
        rows.require(masses > 0, "a mass must be positive")
        rows.require(masses == masses[firsts][back], _SAME_MASS)
    if (names := columns.get("name")) is not None:
        rows.require(names == names[firsts][back], _SAME_NAME)
    words = {code: word for word, code in columns.get("names", {}).items()}
    return {
        int(kind): _Kind(
            int(rows.numbers[row]),
            None if masses is None else float(masses[row]),
            words[columns["name"][row]] if words else None,
        )
        for kind, row in zip(kinds, firsts, strict=True)
    }


def _merge(name: str, batches: Iterable[dict[int, _Kind]]) -> dict[int, _Kind]:
    merged: dict[int, _Kind] = {}
    for kinds in batches:
        for number, kind in kinds.items():
            if merged.setdefault(number, kind).mass != kind.mass:
                raise Places(name, [kind.line]).error(0, _SAME_MASS)
            if merged[number].name != kind.name:
                raise Places(name, [kind.line]).error(0, _SAME_NAME)
    return dict(sorted(merged.items()))


def _require_whole(rows: Places, values: Reals, low: int, high: int, what: str) -> None:
    good = (values == np.floor(values)) & (low <= values) & (values <= high)
    rows.require(good, f"{what} must be a whole number from {low} to {high}")


def _wrap(positions: Reals, origin: Reals, lengths: Reals) -> tuple[Reals, Reals]:
    inside = (origin <= positions) & (positions < origin + lengths)
    laps = np.where(inside, 0, np.floor((positions - origin) / lengths))
    wrapped = positions - laps * lengths
    on_far_face = wrapped >= origin + lengths
    return np.where(on_far_face, origin, np.maximum(wrapped, origin)), laps + on_far_face
