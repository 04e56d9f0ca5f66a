"""Loads the LAMMPS library."""

import contextlib
import ctypes
import functools
import importlib.metadata
import os
import sys
import types
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lockstep import ProgramError

INSTALL = 'pip install "lammps[mpi]==2025.7.22.*"'
"""Lockstep uses LAMMPS's internals, so it names the release against which those are tested."""

PLUGIN_PATH = "LAMMPS_PLUGIN_PATH"

_ENVIRONMENT = {
    # Each instance is one MPI rank, which needs no network and no signal handlers of its own.
    "MPIR_CVAR_CH4_NETMOD": "ucx",
    "UCX_TLS": "self",
    "UCX_HANDLE_ERRORS": "no",
    "UCX_DEBUG_SIGNO": "0",
}
_LAUNCHERS = ("SLURM_STEP_ID", "SLURM_STEPID", "PMI_", "PMIX_")
"""With these variables, MPI takes a process for a rank of the step that `srun` has launched."""


@functools.cache
def load() -> Any:
    """The `lammps` module. No instance starts, so it is safe to fork afterwards."""
    for name in [name for name in os.environ if name.startswith(_LAUNCHERS) and "MCA" not in name]:
        del os.environ[name]
    os.environ.setdefault("OMPI_MCA_ess_singleton_isolated", "1")  # Open MPI 4 starts no daemon.
    try:
        with _without_entry_points():
            import lammps
    except ImportError:
        raise ProgramError(f"this run needs LAMMPS 22 Jul 2025: {INSTALL}") from None
    is_old = 0 < lammps.__version__ < 20250722  # It is 0 unless the module is installed.
    if is_old or not hasattr(lammps.lammps, "addstep_compute_all"):
        raise ProgramError(
            f"LAMMPS {lammps.__version__} is too old; 22 Jul 2025 or later is needed"
        )
    # The wheel of LAMMPS does not find the MPI library of the wheel that it depends on.
    # Its first one brings its own, and would hang beside another.
    has_own = any(Path(lammps.__file__).parent.with_name("lammps.libs").glob("libmpi*"))
    if not has_own and (mpi := mpich_file("libmpi.so.12", "libmpi.12.dylib")):
        for name, value in _ENVIRONMENT.items():
            os.environ.setdefault(name, value)
        # UCX would lock each `mmap`, so a fork beside another thread could leave MPI_Init waiting.
        # Nodes ask for the hooks, which serve InfiniBand. They fork only without other threads.
        with _variables({"UCX_MEM_EVENTS": os.environ.get("UCX_MEM_EVENTS", "no")}):
            ctypes.CDLL(str(mpi), ctypes.RTLD_GLOBAL)
    return lammps


@contextlib.contextmanager
def _without_entry_points() -> Iterator[None]:
    """The wheel runs those of packages with plugins, and DeePMD's imports all of TensorFlow."""
    if "lammps" in sys.modules:
        yield
        return
    found = (each.dist for each in importlib.metadata.entry_points(group="lammps.plugins"))
    files = (file for package in found if package for file in package.files or ())
    folders = [str(Path(str(e.locate())).parent) for e in files if e.name.endswith("plugin.so")]
    if folders:
        folders += filter(None, os.environ.get(PLUGIN_PATH, "").split(os.pathsep))
        os.environ[PLUGIN_PATH] = os.pathsep.join(dict.fromkeys(folders))
    sys.modules["lammps.executable"] = types.ModuleType("lammps.executable")
    try:
        yield
    finally:
        del sys.modules["lammps.executable"]


@contextlib.contextmanager
def _variables(values: dict[str, str]) -> Iterator[None]:
    """Sets them in the environment meanwhile."""
    before = {name: os.environ[name] for name in values if name in os.environ}
    os.environ.update(values)
    try:
        yield
    finally:
        for name in values:
            del os.environ[name]
        os.environ.update(before)


def mpich_file(*names: str) -> Path | None:
    """Of MPICH's wheel, which `pip install --user` puts outside `sys.prefix`."""
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("mpich") or ():
            if file.name in names:
                return Path(str(file.locate())).resolve()
    return None


def shared_folder() -> Path:
    """Where the wheel keeps its potentials and benchmarks."""
    return Path(load().__file__).parent / "share" / "lammps"


def quiet_instance() -> Any:
    with starting_mpi():
        return load().lammps(cmdargs=["-screen", "none", "-log", "none", "-nocite"])


@contextlib.contextmanager
def starting_mpi() -> Iterator[None]:
    """MPICH waits for good if a dead process with this one's id has left its segment behind.

    Open MPI would leave a segment too, and listen on TCP, even in a process that is no rank.
    """
    _remove_mpi_segments()
    with _variables({} if "PMIX_RANK" in os.environ else {"OMPI_MCA_btl": "self"}):
        yield
    _remove_mpi_segments()


def _remove_mpi_segments() -> None:
    """MPICH removes them only in MPI_Finalize, which a worker never reaches. They stay mapped."""
    folder = os.environ.get("LOCKSTEP_GANG_FOLDER") or os.environ.get("LOCKSTEP_SHM_FOLDER")
    for segment in Path(folder or "/dev/shm").glob(f"mpich_shm_{os.getpid():x}_*"):
        with contextlib.suppress(OSError):  # Another account's process once had this id.
            segment.unlink()
