"""A system that has more than the atoms' arrays, such as bonds, as LAMMPS itself writes it.

A memory image will not do for `lockstep export`: it is code, fits one build, and ends with the
script. See journal/exporting-whole-states.md.
"""

import contextlib
from collections.abc import Collection
from pathlib import Path
from typing import Any

from lockstep import LockstepError
from lockstep.apps.lammps import atoms, interpreter, library
from lockstep.apps.lammps.image import Instance

BLOCK = "whole state"
"""`None`, or this rank's files by their suffixes, or else why LAMMPS could write none."""

_NAME = "lockstep-whole-state"
_DATA, _FAILURE = "data", "failure"
_WITH_SECTIONS = ("fix property/atom", "fix cmap", "atom_style template")
"""Their values come out of a restart file only for the script that has defined them."""


def read(instance: Instance, features: Collection[str]) -> dict[str, Any] | None:
    """The block. LAMMPS forgets the writing, for which it sets up again and reorders its atoms."""
    lammps, has_sections = instance.lammps, any(each in features for each in _WITH_SECTIONS)
    is_plain = lammps.extract_global("atom_style") == "atomic" and not has_sections
    if not lammps.get_natoms() or (is_plain and not atoms.obstacle_to_analysis(lammps)):
        return None
    write = f"write_data {_NAME}.{_DATA} pair ij" if has_sections else f"write_restart {_NAME}.%"
    undo = instance.undoer()
    try:
        with instance.files.unwritten(), instance.files.passing():
            lammps.command(write)
            return {
                e.name.partition(".")[2]: e.read_bytes() for e in sorted(Path().glob(f"{_NAME}.*"))
            }
    except Exception as error:
        if not interpreter.is_from_lammps(error):
            raise
        return {_FAILURE: str(error).partition("\n")[0]}  # The script itself may well go on.
    finally:
        undo()


def write_data(block: dict[str, Any], path: Path) -> None:
    """`block` joins those of all ranks. It may start LAMMPS, so call it in a child process."""
    if _FAILURE in block:
        raise LockstepError(f"LAMMPS could not write the state of that step: {block[_FAILURE]}")
    if _DATA in block:
        path.write_bytes(block[_DATA])
        return
    with library.instance({}, 1) as lammps, contextlib.chdir(path.parent):
        for suffix in filter(str.isalnum, block):
            Path(f"{_NAME}.{suffix}").write_bytes(block[suffix])
        try:
            # Without `noinit` it would ask for what only the script has, such as a kspace style.
            lammps.commands_list(
                ["suffix off", f"read_restart {_NAME}.%", f"write_data {path.name} pair ij noinit"]
            )
        except Exception as error:  # LAMMPS raises no narrower one.
            raise LockstepError(f"this LAMMPS cannot convert the saved state: {error}") from None
