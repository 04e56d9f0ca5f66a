"""Loads the LAMMPS library, and starts an instance of it in a scratch folder."""

import contextlib
import ctypes
import functools
import importlib.metadata
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from lockstep import ProgramError

_ENVIRONMENT = {
    # Each instance is one MPI rank, which needs no network and no signal handlers of its own.
    "MPIR_CVAR_CH4_NETMOD": "ucx",
    "UCX_TLS": "self",
    "UCX_HANDLE_ERRORS": "no",
    "UCX_DEBUG_SIGNO": "0",
}
_OMP_PAUSE_SOFT = 1

SCREEN = Path("lockstep.screen")


@functools.cache
def load() -> Any:
    """The `lammps` module. No instance starts, so it is safe to fork afterwards."""
    try:
        import lammps
    except ImportError:
        raise ProgramError(
            'app = "lammps" needs LAMMPS 22 Jul 2025 or later: pip install "lammps[mpi]>=2025.7.22"'
        ) from None
    if not hasattr(lammps.lammps, "addstep_compute_all"):
        raise ProgramError(
            f"LAMMPS {lammps.__version__} is too old; 22 Jul 2025 or later is needed"
        )
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        # The wheel of LAMMPS does not find the MPI library of the wheel that it depends on.
        for file in importlib.metadata.files("mpich") or ():
            if file.name in ("libmpi.so.12", "libmpi.12.dylib"):
                for name, value in _ENVIRONMENT.items():
                    os.environ.setdefault(name, value)
                ctypes.CDLL(str(file.locate()), ctypes.RTLD_GLOBAL)
    return lammps


def shared_folder() -> Path:
    """Where the wheel keeps its potentials and benchmarks."""
    return Path(load().__file__).parent / "share" / "lammps"


def word_for(path: Path) -> str:
    """Names an input file in a command of the living instance. LAMMPS garbles all but ASCII."""
    if str(path).isascii():
        return f'"{path}"'
    # Beside the working directory, where it would be published. LAMMPS reads the suffix.
    folder = Path(tempfile.mkdtemp(dir="..")).name
    link = Path("..", folder, path.name.encode("ascii", "replace").decode().replace("?", "_"))
    link.symlink_to(path)
    return f'"{link}"'


def remove_mpi_segments() -> None:
    """MPICH removes them only in MPI_Finalize, which a worker never reaches. They stay mapped."""
    for segment in Path("/dev/shm").glob(f"mpich_shm_{os.getpid():x}_*"):
        with contextlib.suppress(OSError):  # Another account's process once had this id.
            segment.unlink()


def end_threads(lib: Any) -> None:
    """The next task may hold other cores, so no thread of this one may stay behind."""
    if hasattr(lib, "omp_pause_resource_all"):
        lib.omp_pause_resource_all(_OMP_PAUSE_SOFT)


@contextlib.contextmanager
def instance(variables: Mapping[str, str], threads: int) -> Iterator[Any]:
    """While it lives, the working directory is an empty folder for whatever LAMMPS writes."""
    module = load()
    os.environ.setdefault("LAMMPS_POTENTIALS", str(shared_folder() / "potentials"))
    arguments = ["-screen", str(SCREEN), "-nocite"]
    for name, value in variables.items():
        arguments += ["-var", name, value]
    with (
        tempfile.TemporaryDirectory(prefix="lockstep-lammps-") as scratch,
        contextlib.chdir(tempfile.mkdtemp(dir=scratch)),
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
