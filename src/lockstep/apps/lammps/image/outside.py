"""Sorts the functions by which LAMMPS can reach state that is not in its memory.

Each is carried, in that `hooks` puts a function of `Files` or of native.c in its place, or refused.
"""

import re

OPENERS = [
    form.format(bits)
    for form in (
        *("open{}", "openat{}", "__open{}_2", "__openat{}_2", "creat{}"),
        *("mkstemp{}", "mkstemps{}", "mkostemp{}", "mkostemps{}"),
    )
    for bits in ("", "64")
] + ["dup3", "memfd_create", "fdopen"]
"""They give a bare descriptor, or a stream for one. Many plugins import one and never call it."""
OF_DESCRIPTORS = (
    *("close", "read", "readv", "pread", "pread64"),
    *("write", "writev", "pwrite", "pwrite64"),
)
_FAILURE = {
    # Other processes and machines, the environment, and files under another name than their own.
    **dict.fromkeys(("system", "fork", "socket", "pipe", "chdir", "setenv", "unsetenv"), -1),
    **dict.fromkeys(("shm_open", "statvfs", "statvfs64", "rmdir"), -1),
    **dict.fromkeys(("posix_spawn", "posix_spawnp", "vfork"), -1),
    **dict.fromkeys(("dup", "dup2", "mmap", "mmap64"), -1),
    **dict.fromkeys(OPENERS, -1),
    **dict.fromkeys(("dlopen", "rand", "random", "drand48", "freopen", "freopen64", "fdopen"), 0),
}
OF_MPI = ("MPI_Type_vector", "MPI_Type_create_hvector", "MPI_File_open")
"""LAMMPS keeps their handles, which a restored rank could not make again."""
MPI_OF_LIBRARIES = ("MPI_Comm_split_type",)
HANDLES_OF_LIBRARIES = ("ompi_mpi_comm_self",)
"""What they use, although LAMMPS may not. The order of the second is a stored format."""
CARRIED = ("KIM_", "plumed_")
"""Among installed libraries, these names are those of others."""
_LIBRARIES_WITH_STATE = re.compile(r"(KIM_|plumed_|ZSTD_|curl_|MDI_|H5|h5md_|nc_|ncmpi_|adios2_).*")


def refused(imports: list[str]) -> dict[str, int]:
    """With the value by which each reports a failure."""
    return {
        name: _FAILURE.get(name, 0)
        for name in imports
        if name in _FAILURE or _LIBRARIES_WITH_STATE.fullmatch(name)
    }
