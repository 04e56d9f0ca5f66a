"""LAMMPS's text dumps, of the `atom` and `custom` styles."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.md.inputs.configuration import Configuration, Names, refuse_tilt
from lockstep.apps.md.inputs.text import Rows, Text
from lockstep.apps.md.kernel import Reals

_SCALARS = {"id": "id", "type": "type", "mass": "mass", "q": "charge"}
_FORMS = ("{}", "{}s", "{}u", "{}su", "i{}", "v{}")


class _Frame(NamedTuple):
    box: Reals
    units: str | None
    names: list[str]
    line: int
    rows: Rows


def read_dump(text: Text, frame: int) -> Configuration:
    box, units, names, line, rows = text.pick(_frames(text), frame)
    elements = Names()
    label = next((names.index(key) for key in ("element", "typelabel") if key in names), None)
    first = dict(zip(names, rows.words(0), strict=False))
    if label is None and first.get("type", "1")[0].isalpha():  # From `dump_modify types labels`.
        label = names.index("type")
        names[label] = "typelabel"
    wanted = {*_SCALARS, *(form.format(axis) for form in _FORMS for axis in "xyz")}
    # Columns that are not used may hold anything, such as nan.
    readers: dict[int, Any] = {at: len for at, name in enumerate(names) if name not in wanted}
    table = rows.table(len(names), readers | ({} if label is None else {label: elements}))
    if label == len(names) - 1 or names[-1] in wanted:
        rows.require_ending(always_ends_lines=True)

    def vector(form: str) -> Reals | None:
        keys = [form.format(axis) for axis in "xyz"]
        if not any(key in names for key in keys):
            return None
        if missing := [key for key in keys if key not in names]:
            raise text.error(f"the dump has no column {missing[0]!r}", line)
        return table[:, [names.index(key) for key in keys]]

    columns = {to: table[:, names.index(key)] for key, to in _SCALARS.items() if key in names}
    images, velocities = vector("i{}"), vector("v{}")
    wrapped, unwrapped = ["{}", "{}s"], ["{}u", "{}su"]
    for form in unwrapped + wrapped if images is None else wrapped + unwrapped:
        if (found := vector(form)) is not None:
            columns["position"] = box[0] + found * (box[1] - box[0]) if "s" in form else found
            if images is not None and form in wrapped:
                columns["image"] = images
            break
    else:
        raise text.error(
            "the dump has no positions: x y z, xs ys zs, xu yu zu or xsu ysu zsu", line
        )
    if velocities is not None:
        columns["velocity"] = velocities
    known = {} if label is None else elements.describe(table[:, label], columns)
    return Configuration(rows, columns, box, units=units, **known)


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
                if not count or box is None:
                    raise text.error("this frame has no atoms, or no box")
                at = text.line
                rows = text.rows(count, "atoms", lambda line: line.startswith("ITEM:"))
                yield _Frame(box, units, names, at, rows)
                count, box, started = None, None, False
            case _:
                raise text.error(f"expected an ITEM of a dump of atoms, not {line[:80]!r}")
    if started:
        raise text.error("the file is cut off: it ends before this frame's atoms")


def _box(text: Text, flags: list[str]) -> Reals:
    refuse_tilt(text, "abc" in flags)
    if sides := [flag for flag in flags if flag not in ("xy", "xz", "yz", "pp")]:
        raise text.error(f"the box has a {sides[0]!r} boundary; only periodic ones are supported")
    line, width = text.line, 3 if "xy" in flags else 2
    bounds = np.array([text.numbers(text.expect("the box").split(), width) for _ in range(3)])
    refuse_tilt(text, bounds[:, 2:], line)
    return bounds[:, :2].T
