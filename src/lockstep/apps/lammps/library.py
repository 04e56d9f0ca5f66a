"""Starts an instance of LAMMPS in a scratch folder."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from lockstep.apps.md.forces.pair_style.library import (
    INSTALL,
    load,
    remove_mpi_segments,
    shared_folder,
)

__all__ = ["INSTALL", "end_threads", "instance", "load", "remove_mpi_segments", "shared_folder"]

_OMP_PAUSE_SOFT = 1


def potentials_folder() -> Path:
    return shared_folder() / "potentials"


def end_threads(lib: Any) -> None:
    """The next task may hold other cores, so no thread of this one may stay behind."""
    if hasattr(lib, "omp_pause_resource_all"):
        lib.omp_pause_resource_all(_OMP_PAUSE_SOFT)


@contextlib.contextmanager
def instance(variables: Mapping[str, str], threads: int) -> Iterator[Any]:
    """While it lives, the working directory is an empty folder for whatever LAMMPS writes."""
    module = load()
    os.environ.setdefault("LAMMPS_POTENTIALS", str(potentials_folder()))
    arguments = ["-screen", "none", "-nocite"]
    for name, value in variables.items():
        arguments += ["-var", name, value]
    with (
        tempfile.TemporaryDirectory(prefix="lockstep-lammps-") as scratch,
        contextlib.chdir(scratch),
    ):
        lammps = module.lammps(cmdargs=arguments)
        remove_mpi_segments()
        try:
            if lammps.has_package("OPENMP"):
                lammps.command(f"package omp {threads}")
                lammps.command("suffix omp")
            yield lammps
        finally:
            lammps.close()
            end_threads(lammps.lib)
