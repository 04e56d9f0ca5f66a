"""A system with all that the atoms' arrays lack, such as bonds, as LAMMPS itself writes it.

A memory image will not do for `lockstep export`: it is code, fits one build, and ends with the
script. See journal/exporting-whole-states.md.
"""

import contextlib
import re
import shutil
import tempfile
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from lockstep import LockstepError
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import interpreter
from lockstep.apps.lammps.image import Instance
from lockstep.apps.lammps.system import atoms

BLOCK = "whole state"
"""`None`, or this rank's files by their suffixes, or else why LAMMPS could write none."""

_NAME = "lockstep-whole-state"
_DATA, FAILURE = "data", "failure"
ONLY_RESTART = "only restart"
"""Among those suffixes, if the atoms' arrays are enough for a data file."""
_WITH_SECTIONS = ("fix property/atom", "fix cmap", "atom_style template")
"""Their values come out of a restart file only for the script that has defined them."""
_SET_BY_INIT = re.compile("(lj|buck)/long/")
"""Pair styles that restore their coefficients into other arrays than they write."""


def read(instance: Instance, features: Collection[str]) -> dict[str, Any] | None:
    """The block. LAMMPS forgets the writing, for which it sets up again and reorders its atoms."""
    lammps, has_sections = instance.lammps, any(each in features for each in _WITH_SECTIONS)
    if not lammps.get_natoms():
        return None
    is_plain = lammps.extract_global("atom_style") == "atomic" and not has_sections
    block = _written(instance, f"write_restart {_NAME}.%")
    if is_plain and not atoms.obstacle_to_analysis(lammps):
        return block | {ONLY_RESTART: b""}
    if has_sections or _SET_BY_INIT.match(lammps.extract_global("pair_style")):
        block.pop(FAILURE, None)
        block |= _written(instance, f"write_data {_NAME}.{_DATA} pair ij")
    return block


def _written(instance: Instance, command: str) -> dict[str, Any]:
    undo = instance.undoer()
    try:
        with (
            instance.files.streams.unwritten(),
            instance.files.passing(_NAME),
            instance.without_outputs(),
        ):
            instance.settle_time()
            instance.lammps.command(command)
            return {
                e.name.partition(".")[2]: e.read_bytes() for e in sorted(Path().glob(f"{_NAME}.*"))
            }
    except Exception as error:
        if not interpreter.is_from_lammps(error):
            raise
        return {FAILURE: str(error).partition("\n")[0]}  # The script itself may well go on.
    finally:
        undo()


@contextlib.contextmanager
def shrink_wrapped(instance: Instance) -> Iterator[None]:
    """Meanwhile the box is as a run's set-up will leave it. That run reports any error."""
    undo = instance.undoer()
    try:
        with (
            instance.files.streams.unwritten(),
            instance.files.passing(_NAME),
            instance.without_outputs(),
            contextlib.suppress(Exception),
        ):
            instance.lammps.command(f"write_restart {_NAME}.%")
        yield
    finally:
        undo()


def write_data(block: dict[str, Any], path: Path) -> None:
    """`block` joins those of all ranks. It may start LAMMPS, so call it in a child process."""
    if FAILURE in block:
        raise LockstepError(f"LAMMPS could not write the state of that step: {block[FAILURE]}")
    if _DATA in block:
        path.write_bytes(block[_DATA])
        return
    tempfile.tempdir = str(path.parent)
    # Under `noinit`, styles mix their coefficients by fields that nothing has set. In an image's
    # heap those are zero, as a set-up would have made them.
    with image.session({}) as instance:
        interpreter.start(instance, {}, instance.has_package("OPENMP"))
        for suffix in filter(str.isalnum, block):
            Path(f"{_NAME}.{suffix}").write_bytes(block[suffix])
        try:
            instance.command(f"read_restart {_NAME}.%")
            if _SET_BY_INIT.match(instance.lammps.extract_global("pair_style")):  # As 0.8.0 saved.
                instance.command("pair_style none")
            # Without `noinit` it would ask for what only the script has, such as a kspace style.
            instance.command(f"write_data {_DATA} pair ij noinit")
        except Exception as error:  # LAMMPS raises no narrower one.
            raise LockstepError(f"this LAMMPS cannot convert the saved state: {error}") from None
        instance.files.flush()
        shutil.move(_DATA, path)
