"""LAMMPS's text dumps, of the `atom` and `custom` styles."""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.atoms.formats.frame import (
    Columns,
    Frame,
    Names,
    batches,
    refuse_tilt,
    upright_box,
)
from lockstep.apps.atoms.formats.table import Rows, Table
from lockstep.apps.atoms.formats.text import Text
from lockstep.apps.atoms.prism import is_tilt
from lockstep.apps.kernels.kernel import Reals

_SCALARS = {"id": "id", "type": "type", "mass": "mass", "q": "charge"}
_FORMS = ("{}", "{}s", "{}u", "{}su", "i{}", "v{}")


class _Frame(NamedTuple):
    box: Reals
    boundary: str
    units: str | None
    names: list[str]
    line: int
    table: Table


def read_dump(text: Text, frame: int) -> Frame:
    box, boundary, units, names, line, table = text.pick(_frames(text), frame)
    if not table.spans:
        raise text.error("this frame has no atoms", line)
    label = next((names.index(key) for key in ("element", "typelabel") if key in names), None)
    first = dict(zip(names, table.head().words(0), strict=False))
    if label is None and first.get("type", "1")[0].isalpha():  # From `dump_modify types labels`.
        label = names.index("type")
        names[label] = "typelabel"
    wanted = {*_SCALARS, *(form.format(axis) for form in _FORMS for axis in "xyz")}
    if label == len(names) - 1 or wanted.intersection(names[-1:]):
        table.require_ending(always_ends_lines=True)

    def vector(keys: list[str]) -> list[int] | None:
        if not any(key in names for key in keys):
            return None
        if missing := [key for key in keys if key not in names]:
            raise text.error(f"the dump has no column {missing[0]!r}", line)
        return [names.index(key) for key in keys]

    places: dict[str, Any] = {to: names.index(key) for key, to in _SCALARS.items() if key in names}
    keys = _coordinates(names)
    places |= {"name": label, "position": vector(keys), "velocity": vector(["vx", "vy", "vz"])}
    if places["position"] is None:
        raise text.error(
            "the dump has no positions: x y z, xs ys zs, xu yu zu or xsu ysu zsu", line
        )

    def parse(rows: Rows) -> Columns:
        elements = Names()
        # Columns that are not used may hold anything, such as nan.
        readers: dict[int, Any] = {at: len for at, name in enumerate(names) if name not in wanted}
        if label is not None:
            readers[label] = elements.__getitem__
        values = rows.table(len(names), readers)
        columns = {key: values[:, at] for key, at in places.items() if at is not None}
        for axis, key in enumerate(keys):
            if "s" in key:
                low, high = box[:, axis]
                columns["position"][:, axis] = low + columns["position"][:, axis] * (high - low)
            if "u" not in key and (image := f"i{key[0]}") in names:
                images = columns.setdefault("image", np.zeros((len(values), 3)))
                images[:, axis] = values[:, names.index(image)]
        return columns | {"names": elements}

    known = {"units": units, "boundary": boundary, "numbered": label is None or "type" in names}
    return Frame(text.name, box, batches(table, parse), known=known)


def _coordinates(names: list[str]) -> list[str]:
    """For each axis the column that tells most. A missing one is named like the others."""
    found: dict[str, str] = {}
    for axis in "xyz":
        forms = ("", "s", "u", "su") if f"i{axis}" in names else ("u", "su", "", "s")
        if present := [form for form in forms if axis + form in names]:
            found[axis] = present[0]
    return [axis + found.get(axis, next(iter(found.values()), "")) for axis in "xyz"]


def _frames(text: Text) -> Iterator[_Frame]:
    units, count, box, started = None, None, None, False
    for line in text:
        started = True
        match line.split():
            case ["ITEM:", "TIMESTEP" | "TIME"]:
                text.expect("the time")
            case ["ITEM:", "UNITS"]:
                units = text.expect("the units")
            case ["ITEM:", "NUMBER", "OF", "ATOMS"]:
                count = text.count(text.expect("the number of atoms"))
            case ["ITEM:", "BOX", "BOUNDS", *flags]:
                box = _box(text, flags)
            case ["ITEM:", "ATOMS", *names]:
                if count is None or box is None:
                    raise text.error("this frame has no atoms, or no box")
                at = text.line
                table = text.table(count, "atoms", lambda line: line.startswith("ITEM:"))
                yield _Frame(*box, units, names, at, table)
                count, box, started = None, None, False
            case _:
                raise text.error(f"expected an ITEM of a dump of atoms, not {line[:80]!r}")
    if started:
        raise text.error("the file is cut off: it ends before this frame's atoms")


def _box(text: Text, flags: list[str]) -> tuple[Reals, str]:
    sides = [flag for flag in flags if flag not in ("xy", "xz", "yz", "abc", "origin")] or [
        "pp"
    ] * 3
    if len(sides) != 3 or not all(re.fullmatch("pp|[fsm]{2}", each) for each in sides):
        raise text.error(
            f"the box needs three boundaries such as pp or fs, not {' '.join(sides)!r}"
        )
    line, width = text.line, 4 if "abc" in flags else 3 if "xy" in flags else 2
    bounds = np.array([text.numbers(text.expect("the box").split(), width) for _ in range(3)])
    boundary = "".join(low if low == high else "m" for low, high in map(list, sides))
    if "abc" in flags:
        return upright_box(text, bounds[:, :3], bounds[:, 3], line), boundary
    refuse_tilt(text, is_tilt(bounds[:, 2:], np.diff(bounds[:, :2])), line)
    return bounds[:, :2].T, boundary
