"""Extended XYZ, as ASE, OVITO and GPUMD write it."""

import math
import re
from collections.abc import Iterator
from typing import Any

import numpy as np

from lockstep.apps.atoms.formats.frame import Columns, Frame, Names, batches, upright_box
from lockstep.apps.atoms.formats.table import Rows, Table, is_number
from lockstep.apps.atoms.formats.text import Text
from lockstep.apps.atoms.periodic_table import by_number
from lockstep.apps.atoms.units import UNITS

_ENTRY = re.compile(
    r"""([\w-]+)\s*=\s*(?:"((?:\\.|[^"\\])*)"|'([^']*)'|\[(.*?\]?)\s*\](?!\s*,)|\{([^}]*)\}|(\S+))"""
)
_KEYS = ("Lattice", "Origin", "Properties", "pbc")
_PERIODIC = dict.fromkeys(("t", "true", "1"), "p") | dict.fromkeys(("f", "false", "0"), "f")
_MASKS = ("move_mask", "selective_dynamics")  # False where an atom, or one of its axes, is fixed.
_AGREEING, _OTHER = ("position", "velocity", "mass", "charge"), "other "  # If a file has two.
_MEANINGS = {
    "position": (3, "pos", "position", "positions"),
    "velocity": (3, "velo", "vel", "velocity", "velocities"),
    "momentum": (3, "momenta"),
    "mass": (1, "masses", "mass"),
    "charge": (1, "initial_charges", "charges", "charge"),
    "id": (1, "id"),
    "type": (1, "type"),
    "name": (1, "species", "element"),
    "number": (1, "z", "numbers"),
}


def read_xyz(text: Text, frame: int) -> Frame:
    comment, line, table = text.pick(_frames(text), frame)
    if not table.spans:
        raise text.error("this frame has no atoms", line - 1)
    found = {key: "".join(value) for key, *value in _ENTRY.findall(comment)}
    # ASE writes the user's own keys here too, such as lattice=fcc beside Lattice="...".
    entries = {key.lower(): found[key] for key in [*found, *_KEYS] if key in found}
    text.line, last = line, text.line
    box, boundary = _box(text, entries)
    places, width = _places(text, entries.get("properties", "species:S:1:pos:R:3"))
    text.line = last

    numbers = places.pop("number", [])
    if has_numbers := bool(numbers) and "name" not in places:
        places["name"] = numbers
    used = {at for place in places.values() for at in place}
    if width - 1 in used - {*places.get("fixed", ())}:
        table.require_ending(always_ends_lines=False)
    if (momenta := "momentum" in places) and "velocity" in places:
        raise text.error(
            "the file has both velocities and ASE's momenta, of which one may be out of date: "
            "remove that one, or rename it in Properties",
            line,
        )

    def parse(rows: Rows) -> Columns:
        names = Names()
        readers: dict[int, Any] = {at: len for at in range(width) if at not in used}
        readers |= dict.fromkeys(places.get("fixed", ()), _is_false)
        code = (lambda word: names[_symbol(word)]) if has_numbers else names.__getitem__
        values = rows.table(width, readers | dict.fromkeys(places.get("name", ()), code))
        columns = {key: values[:, at if len(at) > 1 else at[0]] for key, at in places.items()}
        for key in (each for each in _AGREEING if _OTHER + each in columns):
            are_equal = (columns[key] == columns[_OTHER + key]).reshape(len(values), -1).all(axis=1)
            rows.require(are_equal, f"two properties give this atom's {key}, and they differ")
        if momenta:
            # ASE's unit of time makes an atomic mass unit times a squared velocity an electronvolt.
            columns["velocity"] = columns["momentum"] / math.sqrt(UNITS["metal"].kinetic)
        return columns | {"names": names}

    known: dict[str, Any] = {"numbered": "type" in places or "name" not in places}
    known["boundary"] = boundary
    known |= {"units": "metal", "momenta": True} if momenta else {"velocity_units_vary": True}
    return Frame(text.name, box, batches(table, parse), known=known)


def _is_false(word: str) -> bool:
    return _PERIODIC.get(word.lower()) == "f"


def _symbol(number: str) -> str:
    """Of an atomic number. One that no element has is a name by itself."""
    return (number.isdecimal() and by_number(int(number))) or number


def _frames(text: Text) -> Iterator[tuple[str, int, Table]]:
    for line in text:
        count = text.count(line)
        yield text.raw(), text.line, text.table(count, "atoms")


def _box(text: Text, entries: dict[str, str]) -> Any:
    def words(key: str) -> list[str]:
        return re.sub(r"[][,]", " ", entries.get(key, "")).split()

    if "lattice" not in entries:
        raise text.error('there is no Lattice="..." here, and plain XYZ does not give the box')
    letters = [_PERIODIC.get(word.lower(), "") for word in words("pbc") or "T"]
    if len(boundary := "".join(letters * (3 if len(letters) == 1 else 1))) != 3 or "" in letters:
        raise text.error(f"pbc needs T or F for each axis, not {entries['pbc'][:80]!r}")
    if len(words("lattice")) != 9 or not all(map(is_number, words("lattice"))):
        raise text.error(f"Lattice must be nine numbers, not {entries['lattice'][:80]!r}")
    cell = np.reshape(text.numbers(words("lattice")), (3, 3))
    # Any other origin is a remark, such as where the structure came from.
    is_point = len(words("origin")) == 3 and all(map(is_number, words("origin")))
    origin = np.array(text.numbers(words("origin"))) if is_point else np.zeros(3)
    return upright_box(text, cell, origin), boundary


def _places(text: Text, properties: str) -> tuple[dict[str, list[int]], int]:
    """The columns of each quantity that is used, and how many columns there are."""
    parts, width = properties.split(":"), 0
    places: dict[str, list[int]] = {}
    if len(parts) % 3:
        raise text.error("Properties must consist of name:kind:columns entries")
    for name, kind, size in zip(parts[::3], parts[1::3], map(text.count, parts[2::3]), strict=True):
        for meaning, (columns, *spellings) in _MEANINGS.items():
            if name.lower() in spellings and (meaning != "number" or (kind, size) == ("I", 1)):
                if size != columns:
                    raise text.error(f"the property {name} needs {columns} columns, not {size}")
                if meaning in _AGREEING and meaning in places:
                    places[_OTHER + meaning] = places[meaning]
                named = meaning == "type" and kind == "S"
                places["name" if named else meaning] = list(range(width, width + size))
        if name.lower() in _MASKS and size:
            places.setdefault("fixed", []).extend(range(width, width + size))
        width += size
    if "position" not in places:
        raise text.error("Properties has no pos")
    return places, width
