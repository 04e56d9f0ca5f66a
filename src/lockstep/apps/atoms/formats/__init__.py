"""Where the first atoms come from: a data file, a dump, XYZ or a kept snapshot.

In reading order:

    What a run starts from      source, configuration, bins
    Finding a file's tables     lines, text, table, frame, and the formats: data, dump, xyz
    A kept snapshot             kept, branch
    Parsing them on all cores   conversion, shuffle
"""

import functools
import hashlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

import lockstep
from lockstep.apps.atoms.formats.branch import append_starts, read_kept
from lockstep.apps.atoms.formats.configuration import Configuration
from lockstep.apps.atoms.formats.conversion import convert
from lockstep.apps.atoms.formats.data import read_data
from lockstep.apps.atoms.formats.dump import read_dump
from lockstep.apps.atoms.formats.frame import Frame
from lockstep.apps.atoms.formats.table import InputError
from lockstep.apps.atoms.formats.text import Text, reading
from lockstep.apps.atoms.formats.xyz import read_xyz

_BINARY = re.compile(r"[\x00-\x08]")


def read_configuration(
    name: str, frame: int, atom_style: str | None, boundary: str | None = None
) -> Configuration:
    """Only the machine that submits a new run parses the file."""
    more = {"boundary": boundary} if boundary else {}  # So that earlier runs keep their input.
    prepared = lockstep.prepared_input(
        name,
        functools.partial(prepare, name),
        frame=frame,
        atom_style=atom_style,
        may_change=False,
        **more,
    )
    found = Configuration(prepared.summary, prepared.file)
    found.is_snapshot = _is_snapshot(name)
    return found


def _is_snapshot(name: str) -> bool:
    return name.lower().endswith(".snapshot")


def prepare(
    name: str,
    source: Path,
    target: Path,
    frame: int = -1,
    atom_style: str | None = None,
    boundary: str | None = None,
) -> Any:
    with ThreadPoolExecutor(1) as thread, source.open("rb") as file:
        digest = thread.submit(hashlib.file_digest, file, "sha256")
        try:
            found = _find_frame(source, name, frame, atom_style)
            found.known |= {"boundary": boundary} if boundary else {}
            summary = convert(found, target)
            if _is_snapshot(name):
                summary.starts_at = append_starts(source, target, summary.boundary)
        except BaseException:
            file.close()  # That ends the thread.
            raise
        summary.digest = f"sha256:{digest.result().hexdigest()}"
    return msgspec.to_builtins(summary, str_keys=True)


def _find_frame(path: Path, name: str, frame: int, atom_style: str | None) -> Frame:
    """Tells the format by content, because `data.x`, `x.lmp` and `dump.x` are all customary."""
    if _is_snapshot(name):
        return read_kept(path, name)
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
