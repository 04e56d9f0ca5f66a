"""Where the first atoms come from: a lattice, a LAMMPS data file or dump, or extended XYZ."""

import re
from pathlib import Path

from lockstep.apps.md.inputs.configuration import Configuration
from lockstep.apps.md.inputs.data import read_data
from lockstep.apps.md.inputs.dump import read_dump
from lockstep.apps.md.inputs.text import InputError, Text, reading
from lockstep.apps.md.inputs.xyz import read_xyz

_BINARY = re.compile(r"[\x00-\x08]")


def read_configuration(
    path: Path, frame: int = -1, name: str | None = None, atom_style: str | None = None
) -> Configuration:
    """Tells the format by content, because `data.x`, `x.lmp` and `dump.x` are all customary."""
    with reading(path, name) as text:
        first, second = _opening(text)
    with reading(path, name) as text:
        if first.startswith("ITEM:"):
            return read_dump(text, frame)
        if first.isdigit() and ("=" in second or ".xyz" in text.name.lower()):
            return read_xyz(text, frame)
        return read_data(text, atom_style)


def _opening(text: Text) -> tuple[str, str]:
    first = next(iter(text), None)
    if first is None:
        raise text.error("the file is empty")
    second = text.raw()
    if _BINARY.search(first + second + "".join(text.raw() for _ in range(8))):
        raise InputError(
            f"{text.name} is binary, and not UTF-8 text. A compressed file's name must end in .gz, "
            ".bz2 or .xz. Convert a LAMMPS restart file with `lmp -restart2data`, and a binary "
            "dump with LAMMPS's binary2txt."
        )
    return first, second
