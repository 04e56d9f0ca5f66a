"""Compiles our C++ against the user's own LAMMPS, whose classes change between releases."""

import os
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Any

from lockstep import ProgramError
from lockstep.apps.md.forces.pair_style import library


def options_for(lammps: Any) -> list[str]:
    sizes = "BIGBIG" if lammps.extract_setting("tagint") == 8 else "SMALLBIG"
    options = [f"-DLAMMPS_{sizes}", "-DMPICH_SKIP_MPICXX", "-DOMPI_SKIP_MPICXX"]
    for prefix in (Path(library.load().__file__).parent, Path(sys.prefix)):
        # The second is for mpi.h, and comes after CPATH because other libraries have an atom.h too.
        options += [f"-I{prefix / 'include/lammps'}", f"-isystem{prefix / 'include'}"]
    if header := library.mpich_file("mpi.h"):
        options.append(f"-idirafter{header.parent}")
    return [*options, f"-idirafter{Path(__file__).parent}"]  # For json_fwd.h.


def run(arguments: list[str]) -> None:
    compiler = shlex.split(os.environ.get("CXX") or "c++")
    try:
        done = subprocess.run([*compiler, *arguments], capture_output=True, text=True)
    except OSError:
        raise ProgramError(
            f"pair_style needs a C++ compiler once, and {compiler[0]} cannot be run here; "
            "install one, or name it in CXX"
        ) from None
    if done.returncode:
        raise ProgramError(
            "pair_style needs LAMMPS's C++ headers and its mpi.h, which the PyPI package has; for "
            f"another build, put their folders in CPATH. The compiler said:\n{done.stderr[:1500]}"
        )
