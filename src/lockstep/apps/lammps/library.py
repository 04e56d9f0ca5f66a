"""Finds LAMMPS's module and its potentials."""

from pathlib import Path
from typing import Any

from lockstep.apps.md.forces.pair_style.library import (
    INSTALL,
    PLUGIN_PATH,
    load,
    shared_folder,
    starting_mpi,
)

__all__ = ["INSTALL", "PLUGIN_PATH", "end_threads", "load", "shared_folder", "starting_mpi"]

_OMP_PAUSE_SOFT = 1


def potentials_folder() -> Path:
    return shared_folder() / "potentials"


def end_threads(lib: Any) -> None:
    """The next task may hold other cores, so no thread of this one may stay behind."""
    if hasattr(lib, "omp_pause_resource_all"):
        lib.omp_pause_resource_all(_OMP_PAUSE_SOFT)
